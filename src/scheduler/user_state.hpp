// What the planner knows about one user.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/lease.hpp"
#include "core/report.hpp"
#include "core/service.hpp"
#include "core/time.hpp"
#include "scheduler/inline_vector.hpp"

namespace skylease::scheduler {

class TileTable;

/// Counts planning passes. It is compared only for recent passes, so it may wrap.
using PassNumber = std::uint32_t;

struct PlannedLink {
  AccessNodeId node{};
  [[no_unique_address]] Lease lease;  ///< `unconfirmed` takes its padding.
  /// The access node has yet to acknowledge `pass`, in which the link got its units.
  bool unconfirmed = false;
  std::uint16_t pass = 0;  ///< Modulo 2^16.

  bool carries_traffic() const { return lease.cap_units > 0 && !lease.protection; }
  bool carries_minimum() const { return carries_traffic() && lease.floor_units > 0; }
};

/// During a handover a user has its old links besides its new ones.
using PlannedLinks = InlineVector<PlannedLink, max_links_per_user + 2>;

template <typename Links>
auto* find_link(Links& links, AccessNodeId node) {
  const auto found = std::ranges::find(links, node, &PlannedLink::node);
  return found == links.end() ? nullptr : &*found;
}

enum class UserPhase : std::uint8_t {
  absent,
  reserving,  ///< Access nodes have yet to confirm the tentative leases.
  reserved,   ///< The admission is being committed.
  admitted,
};

/// The order in which a pass plans users. The steps before `changed` have a deadline.
enum class Priority : std::uint8_t {
  lost_minimum,
  lost_link,
  handover,     ///< Of a minimum.
  link_expiry,  ///< A link of a best-effort user is about to stop working.
  reservation,  ///< A step of a reserving user, whose tentative leases time out.
  first_link,   ///< The user has reported or requested, and has no link.
  changed,
  review,  ///< Of an idle user that another leader planned.
  none
};

/// Planning is bound by the cache misses on this structure, so it is packed into three lines.
struct alignas(64) UserState {
  UserId id{};
  ServiceTerms terms;
  UserPhase phase = UserPhase::absent;
  Priority queued_priority = Priority::none;
  bool underserved = false;
  bool moving : 1 = false;
  bool inherited : 1 = false;  ///< Another leader planned it, and this one has not yet.
  /// The user is queued for no other reason than a report with another demand.
  bool only_demand_changed : 1 = false;
  bool has_recent_adoption : 1 = false;  ///< `adoption_epoch` is valid.
  /// The user's floor is on a beam or backup cell where another minimum has just found no room.
  bool blocks_minimum : 1 = false;
  bool is_watched : 1 = false;  ///< See `Planner::watch_next_plan`.
  /// While reserving: how often an access node had no room, and how many links were planned.
  std::uint8_t unmet_count : 4 = 0;
  std::uint8_t reserved_link_count : 4 = 0;
  UplinkLoss uplink_loss{};
  /// The access node that delivered the last report, through which notices are sent.
  AccessNodeId uplink_node{};

  std::uint32_t demand_bps = 0;  ///< Limited by `terms`.
  TileId tile{};
  TileId next_tile{};  ///< Equal to `tile` unless the user is about to leave it.
  float lat_deg = 0;
  float lon_deg = 0;
  float satellite_loss_db = 0;
  float cell_loss_db = 0;
  /// 0 until this leader has had a report.
  std::uint64_t report_version = 0;
  TileTable* tile_table = nullptr;  ///< That of `tile`, which the planner owns.

  /// When traffic last moved to another access node, or when the reservation began.
  ShortEpoch last_move_epoch = 0;
  /// When all access nodes in view were last compared, modulo 2^32.
  std::uint32_t last_search_epoch = 0;
  /// When the first link's access node sets, modulo 2^32. In the past unless `FastPath` knows it.
  std::uint32_t first_set_epoch = 0;
  /// `avoided_nodes` are a last resort before this epoch.
  ShortEpoch avoid_until_epoch = 0;
  InlineVector<AccessNodeId, max_links_per_user + 1> avoided_nodes;
  /// When a claim was last adopted, modulo 2^16.
  std::uint16_t adoption_epoch = 0;
  PlannedLinks links;

  int get_required_link_count() const { return std::min<int>(2, terms.max_links); }
  bool avoids_node(AccessNodeId node, Epoch epoch) const {
    return epoch < avoid_until_epoch && std::ranges::count(avoided_nodes, node) > 0;
  }
  Epoch get_search_age(Epoch epoch) const {
    return static_cast<std::uint32_t>(epoch - last_search_epoch);
  }
  bool has_minimum() const { return terms.min_rate_bps > 0; }
  /// Returns the rate that at least one of the minimum's floors has.
  std::uint32_t get_part_rate_bps() const { return terms.min_rate_bps / terms.max_links; }
  std::uint32_t get_offered_rate_bps() const { return std::max(demand_bps, terms.min_rate_bps); }
};

static_assert(sizeof(UserState) == 192);

}  // namespace skylease::scheduler
