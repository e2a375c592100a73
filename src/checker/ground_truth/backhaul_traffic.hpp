// The rates that access nodes granted, beside what their feeder links and gateways could carry.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "checker/containers/epoch_vector.hpp"
#include "checker/ground_truth/gateway_reach.hpp"
#include "history/run_history.hpp"

namespace skylease::checker {

/// Stands for no limit. Sums of it cannot overflow.
inline constexpr std::int64_t no_limit_bps = std::int64_t{1} << 46;

std::int64_t to_rate_limit(std::optional<std::uint64_t> limit_bps);

struct NodeTraffic {
  struct Rates {
    std::int64_t granted_bps = 0;
    /// The part of `granted_bps` that carries minimums.
    std::int64_t minimum_bps = 0;
    /// Unexpired, at gateways that the node can use. `no_limit_bps` if its records can be missing.
    std::int64_t leased_bps = 0;
    /// What the feeder link and the leases at working gateways carry.
    std::int64_t carried_bps = 0;
  };

  /// Returns the fraction of the bits beyond minimums that arrives.
  double get_delivered_share(Epoch epoch) const;

  EpochVector<Rates> rates;
  /// Not all minimums are carried, or a bent pipe sees no gateway. No grant works.
  EpochSet failed_epochs;
  EpochSet reduced_epochs;  ///< All minimums are carried, but not all other bits.
  /// When a gateway failed at which the node had a lease.
  std::vector<Time> lease_losses;
};

/// Empty in a network without limits and bent pipes. Immutable.
class BackhaulTraffic {
 public:
  BackhaulTraffic(const Network& network, const RunHistory& history,
                  std::span<const RecordFile* const> host_files, const Connectivity& connectivity,
                  const GatewayReach& reach, EpochSpan epochs);

  /// Returns null for a node that has neither grants nor leases.
  const NodeTraffic* find_traffic(AccessNodeId node) const {
    const auto entry = nodes_.find(node);
    return entry == nodes_.end() ? nullptr : &entry->second;
  }
  const std::map<AccessNodeId, NodeTraffic>& get_nodes() const { return nodes_; }
  /// The sum of the leases of each gateway that has a limit.
  const std::map<GatewayId, EpochVector<std::int64_t>>& get_leased_rates() const {
    return leased_rates_bps_;
  }

 private:
  NodeTraffic& modify_traffic(AccessNodeId node);
  void add_grants(const RecordFile& file);
  void add_leases(AccessNodeId node, std::span<const RecordFile* const> files);
  /// Returns the epochs for which the lease rows of `node` can be lost.
  EpochSet find_unrecorded_epochs(AccessNodeId node, bool has_files) const;
  void classify_epochs(AccessNodeId node, const EpochSet& unrecorded);

  const Network& network_;
  const RunHistory& history_;
  const Connectivity& connectivity_;
  const GatewayReach& reach_;
  EpochSpan epochs_;
  std::map<AccessNodeId, NodeTraffic> nodes_;
  std::map<GatewayId, EpochVector<std::int64_t>> leased_rates_bps_;
};

}  // namespace skylease::checker
