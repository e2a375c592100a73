#pragma once

#include <boost/container/small_vector.hpp>

#include "terminal/claim_sender.hpp"
#include "terminal/node_table.hpp"
#include "terminal/radio.hpp"

namespace skylease::terminal {

/// A terminal's floor on one access node.
struct FloorView {
  AccessNodeId node{};
  const Link* link = nullptr;  ///< Null until a map shows the link.
  /// What the link will hold after its pending claim or preemption.
  Floor floor;
  Floor held_floor;  ///< See `ClaimState::get_held_floor`.
  Bandwidth bandwidth;
  /// What `held_floor` carries in the next epoch, and for how many epochs it does.
  std::int64_t working_bps = 0;
  Epoch working_epochs = 0;
  /// The same if no preemption happens. A notice can prove void, so it justifies no release.
  std::int64_t unpreempted_bps = 0;
  /// The same, with the pending claim and whether or not the terminal has adopted the link.
  std::int64_t expected_bps = 0;
  /// `expected_bps` after the preemptions of the next map.
  std::int64_t remaining_bps = 0;
  /// What `held_floor` carries now, unless it fails in the next epoch even if a fade ends.
  std::int64_t unfaded_bps = 0;
  bool awaits_result = false;
  bool is_renewed = false;  ///< `held_floor` is in the last map, and works in its epoch.
  bool is_pending = false;
  bool is_guaranteed = false;  ///< The next map is certain to have the pending `floor`.
  /// `held_floor` is confirmed and durable, and carries as much as the pending `floor`.
  bool has_equal_held_floor = false;
  bool has_notice = false;
  bool has_overdue_release = false;
  bool is_durable = false;  ///< `floor` works for `claim_lead_epochs`, unless its node has failed.
  bool is_suspected = false;  ///< Its node may have failed.

  /// Returns what the floor carries in the next epoch unless it is preempted.
  std::int64_t get_serving_bps() const { return std::max(unpreempted_bps, expected_bps); }
  /// True if the terminal can give up other floors for this one.
  bool is_established() const { return is_durable && is_confirmed(); }
  bool is_contended() const { return link && link->grant.floor.contended; }
  bool is_confirmed() const {
    return !is_suspected && !has_overdue_release &&
           (is_pending
                ? is_guaranteed || has_equal_held_floor
                : is_renewed && expected_bps > 0 && link->grant.floor.kind == FloorKind::confirmed);
  }
};

/// The floors of one minimum at one instant, without copies and first units.
class FloorSet {
 public:
  FloorSet(const Terminal& terminal, const ClaimState& claims, const NodeTable& nodes, Radio& radio,
           Epoch epoch);

  auto begin() const { return views_.begin(); }
  auto end() const { return views_.end(); }
  const FloorView* find_floor(AccessNodeId node) const;

  std::int64_t sum_rates(std::int64_t FloorView::*rate_bps) const;
  bool is_served() const { return sum_rates(&FloorView::working_bps) >= terms_.min_rate_bps; }
  /// True if the floors of the last maps serve the minimum unless one is preempted.
  bool is_served_by_maps() const {
    return sum_rates(&FloorView::unpreempted_bps) >= terms_.min_rate_bps;
  }
  /// True if the floors carry the rate that is owed now, whether or not a preemption is announced.
  /// During a change of the minimum, that is the lower of the two rates.
  bool carries_owed_rate() const;
  /// True if the next maps will carry the minimum unless a floor is preempted.
  bool expects_service(bool trusts_suspected_nodes) const;
  /// True if the next maps will carry the minimum despite the notices.
  bool expects_service_after_preemptions() const;
  /// True if the floors are about to fail in a fade, which can end, and nothing replaces them yet.
  bool may_need_failing_floors() const;
  /// True if durable floors, pending ones included, carry the minimum within the link limit.
  bool is_secured(bool trusts_suspected_nodes) const;
  /// Returns the number of epochs, from the next one, for which the minimum is still served.
  Epoch get_served_epochs() const;

 private:
  /// Sums the highest rates within the link limit.
  std::int64_t sum_usable_rates(std::int64_t FloorView::*rate_bps,
                                bool trusts_suspected_nodes) const;

  ServiceTerms terms_;
  std::uint32_t owed_rate_bps_;
  /// In the order in which the terminal keeps them: by rate, then uncontended, planned and held.
  boost::container::small_vector<FloorView, 4> views_;
};

}  // namespace skylease::terminal
