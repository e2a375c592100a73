// The beams that could serve one user.
#pragma once

#include <span>
#include <vector>

#include "core/timing.hpp"
#include "core/tunables.hpp"
#include "radio/link_budget.hpp"
#include "scheduler/node_load.hpp"
#include "scheduler/satellite_sampler.hpp"
#include "topology/coverage.hpp"

namespace skylease::scheduler {

static_assert(max_handover_lead_epochs < min_view_lookahead_epochs);

/// A plan takes effect one or two epochs after it is sent in `epoch`.
constexpr bool is_plannable(Epoch start_epoch, Epoch end_epoch, Epoch epoch) {
  return start_epoch <= epoch + 1 && end_epoch > epoch + 2;
}

/// With under two satellites in view, the forecast charges a minimum to its nearest cell, and keeps
/// room on another only for a failure. Satellites and the cells of all other users have no role.
enum class CellRole : std::uint8_t { none, nearest, backup };

struct Candidate {
  AccessNodeId node{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
  Cqi margin_cqi = 0;  ///< The modulation that survives a fade of `fade_margin_db`.
  bool responsive = false;
  bool avoided = false;
  bool lacks_uplink = false;  ///< No modulation carries the user's uplink minimum.
  CellRole cell_role = CellRole::none;
  Bandwidth bandwidth;
  float snr_db = 0;
  /// The units that the user would get here without a cap: the inverse of the beam's price.
  float share_units = 0;
  /// These four include what the user itself holds on the beam.
  int free_floor_units = 0;
  int idle_units = 0;
  int free_copy_units = 0;
  int free_copy_share_units = 0;  ///< Of `Tunables::copy_share`.
  int reserved_units = 0;         ///< Free, but omitted from `free_floor_units` for larger floors.
  int node_minimum_count = 0;     ///< The region's minimums on all beams of the access node.
  /// For how long the beam and `cqi` are known to hold.
  int valid_epochs = 0;
  /// For how long the access node stays in view.
  int visible_epochs = 0;
  /// The user's present link to the access node, on any beam.
  const PlannedLink* link = nullptr;
  const BeamLoad* load = nullptr;
  float score = 0;

  bool is_available() const { return responsive && !avoided; }
  bool is_serving() const { return link && link->carries_traffic() && link->lease.beam == beam; }
  /// Positive even on a beam that floors fill.
  float get_share_rate_bps() const {
    return static_cast<float>(get_unit_rate_bps(cqi, bandwidth)) * std::max(share_units, 0.01F);
  }
  bool is_durable() const { return valid_epochs > max_handover_lead_epochs; }
  /// True if the user has no reason to give up a link to the access node.
  bool can_hold_link() const { return !avoided && visible_epochs > max_handover_lead_epochs; }
};

/// The rate per price. A new link is discounted if its satellite forces another link change soon.
inline float score_by_price(const Candidate& candidate) {
  constexpr float link_cost_epochs = 60;
  const auto visible_epochs = static_cast<float>(candidate.visible_epochs);
  const float discount = candidate.link ? 1 : visible_epochs / (visible_epochs + link_cost_epochs);
  return candidate.get_share_rate_bps() * discount;
}

/// Where many satellites are in view, `all_nodes` is a sample unless the user needs more.
enum class SearchScope : std::uint8_t {
  linked_nodes,
  all_nodes,
};

class CandidateFinder {
 public:
  CandidateFinder(const Network& network, const Tunables& tunables, ViewCache& views,
                  const std::vector<NodeLoad>& nodes, RegionId region)
      : network_(network),
        tunables_(tunables),
        views_(views),
        nodes_(nodes),
        sampler_(network, region, tunables.load_limits, views) {}

  /// Returns the beams of connected access nodes that a plan sent in `epoch` can use. The result
  /// is valid until the next search. The user's tile table is that of `epoch`.
  std::span<Candidate> find_candidates(const UserState& user, SearchScope scope, Epoch epoch);
  /// Searches `all_nodes`, but may omit beams on which a newcomer gets at most `min_rate_bps`.
  std::span<Candidate> find_faster_beams(const UserState& user, float min_rate_bps, Epoch epoch);
  /// Searches `node` alone. Returns null unless it is a connected ground cell that covers the user.
  const Candidate* find_cell(const UserState& user, AccessNodeId node, Epoch epoch);
  /// True if the path between `node` and the host of `user` is cut. A host that misses the maps of
  /// all of the user's links is slow or down instead, which no move helps. False for a minimum,
  /// whose terminal keeps its floor until it has seen the replacement.
  bool is_unreachable(const UserState& user, AccessNodeId node) const {
    return !nodes_[to_index(node)].unreachable_hosts.empty() && is_path_cut(user, node);
  }
  SatelliteSampler& get_sampler() { return sampler_; }

 private:
  class Search;

  bool is_path_cut(const UserState& user, AccessNodeId node) const;

  const Network& network_;
  const Tunables& tunables_;
  ViewCache& views_;
  const std::vector<NodeLoad>& nodes_;
  SatelliteSampler sampler_;
  std::vector<Candidate> candidates_;
};

}  // namespace skylease::scheduler
