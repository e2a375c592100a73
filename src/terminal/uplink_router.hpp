#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/token_bucket.hpp"
#include "terminal/node_table.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

/// Selects the access node that carries a terminal's uplink. Nearby terminals get the same node,
/// so that their rows share datagrams.
///
/// Trying failed nodes in turn would take one timeout each. After a failure, and until a path has
/// a receipt, the host therefore probes all nodes in a terminal's view at once, with empty batches.
class UplinkRouter {
 public:
  /// The path to the leader of a region through an access node.
  using Path = std::pair<AccessNodeId, RegionId>;

  UplinkRouter(const Network& network, const HostClock& clock, Radio& radio, const NodeTable& nodes,
               std::uint64_t salt, RateLimit probe_limit)
      : network_(network),
        clock_(clock),
        radio_(radio),
        nodes_(nodes),
        salt_(salt),
        probe_tokens_(probe_limit) {}

  /// A hint that `select_node` follows.
  void prefetch_route(const Terminal& terminal) const;
  /// Returns nothing if `terminal` has no signal from any access node.
  std::optional<AccessNodeId> select_node(const Terminal& terminal);
  /// Returns the nodes in view other than `preferred` in turn, or `preferred` if there is none.
  AccessNodeId select_other_node(const Terminal& terminal, AccessNodeId preferred);
  void handle_receipt(Path path) { paths_[path].receipt_time = clock_.get_time(); }
  void handle_timeout(Path path);
  std::vector<Path> take_probes() { return std::exchange(probes_, {}); }

 private:
  /// In order of preference.
  enum class Health : std::uint8_t { working, unknown, failed };

  struct PathState {
    Time receipt_time = initial_time;
    Time timeout_time = initial_time;
    Time probe_time = initial_time;
    Time turn_time = initial_time;  ///< When `select_other_node` last returned the node.
    Time previous_turn_time = initial_time;
  };

  RegionId find_region(const Terminal& terminal) const;
  Time get_failure_time(Path path);
  bool has_recent_receipt(Path path);
  Health get_health(Path path);
  bool keeps_signal(UserId user, AccessNodeId node) const;
  std::vector<AccessNodeId> rank_nodes(UserId user, RegionId region);
  std::optional<AccessNodeId> find_best_node(UserId user, RegionId region,
                                             std::span<const AccessNodeId> ranking);
  void probe_alternatives(UserId user, Path selected, std::vector<AccessNodeId> nodes);
  void request_probe(Path path);

  const Network& network_;
  const HostClock& clock_;
  Radio& radio_;
  const NodeTable& nodes_;
  /// Makes hosts rank equivalent nodes differently.
  std::uint64_t salt_;
  /// By tile group and region.
  boost::unordered_flat_map<std::pair<std::uint32_t, RegionId>, AccessNodeId> routes_;
  /// The results of `rank_nodes` at `ranking_time_`, so one serves all rows of a time slice.
  boost::unordered_flat_map<std::pair<TileId, RegionId>, std::vector<AccessNodeId>> rankings_;
  Time ranking_time_ = initial_time;
  boost::unordered_flat_map<Path, PathState> paths_;
  std::vector<Path> probes_;
  TokenBucket probe_tokens_;
};

}  // namespace skylease::terminal
