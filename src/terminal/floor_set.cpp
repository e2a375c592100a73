#include "terminal/floor_set.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "core/timing.hpp"
#include "radio/link_budget.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {

FloorSet::FloorSet(const Terminal& terminal, const ClaimState& claims, const NodeTable& nodes,
                   Radio& radio, Epoch epoch)
    : terms_(terminal.admission.terms),
      owed_rate_bps_(terminal.admission.get_owed_rate_bps(epoch + 1)) {
  if (const std::uint32_t requested_bps = terminal.admission.get_requested_terms().min_rate_bps)
    owed_rate_bps_ = std::min(owed_rate_bps_, requested_bps);
  const auto count_epochs = [&](AccessNodeId node, Floor floor) {
    return count_working_epochs(radio, terminal.user, node, floor, epoch);
  };
  // A modulation that the channel is only about to reach has no margin at all.
  const auto works_already = [&](AccessNodeId node, Floor floor) {
    return radio.get_cqi(terminal.user, node, to_beam_mask(floor.beam), epoch) >= floor.cqi;
  };
  for (const Link& link : terminal.links) {
    const NodeState& node = nodes.get_node(link.node);
    const Floor held_floor = claims.get_held_floor(link);
    if (held_floor.is_empty() || node.has_failed(epoch)) continue;
    FloorView view{link.node, &link, held_floor, held_floor, link.grant.bandwidth};
    view.working_epochs = count_epochs(link.node, view.floor);
    view.is_durable = view.working_epochs == claim_lead_epochs;
    view.is_suspected = !node.is_healthy();
    view.is_pending = link.start_epoch > epoch + 1;
    view.has_overdue_release =
        std::ranges::count(claims.overdue_releases, link.node, &OverdueRelease::node) > 0;
    Floor next_floor = view.floor;
    for (const PreemptionNotice& notice : claims.notices) {
      if (notice.node != link.node || notice.kept_units >= held_floor.unit_count) continue;
      view.floor.unit_count = notice.kept_units;
      view.has_notice = true;
      if (notice.epoch == epoch + 1) {
        next_floor = view.floor;
      } else {
        view.working_epochs = std::min(view.working_epochs, notice.epoch - epoch - 1);
      }
    }
    view.is_renewed = node.renewed_epoch >= epoch && works_already(link.node, held_floor);
    if (link.held && view.is_renewed &&
        (view.working_epochs > 0 || (radio.get_observation(terminal.user).faded &&
                                     (radio.get_beams(terminal.user, link.node, epoch + 1) &
                                      to_beam_mask(held_floor.beam)) != 0)))
      view.unfaded_bps = get_rate_bps(held_floor, view.bandwidth);
    const bool can_adopt = link.held || (view.is_renewed && link.version_recorded);
    if (can_adopt && view.working_epochs > 0)
      view.expected_bps = get_rate_bps(held_floor, view.bandwidth);
    view.remaining_bps = std::min(view.expected_bps, get_rate_bps(next_floor, view.bandwidth));
    if (link.held && view.working_epochs > 0) {
      view.working_bps = get_rate_bps(next_floor, view.bandwidth);
      view.unpreempted_bps = get_rate_bps(held_floor, view.bandwidth);
    }
    views_.push_back(view);
  }
  for (const PendingClaim& pending : claims.claims) {
    const NodeState& node = nodes.get_node(pending.node);
    const bool is_monitored = node.has_session && !node.users.empty();
    if (pending.is_refused || !pending.claim.is_minimum() ||
        (is_monitored && node.has_failed(epoch) && epoch > get_epoch(pending.request_time) + 1)) {
      continue;
    }
    auto view = std::ranges::find(views_, pending.node, &FloorView::node);
    if (view == views_.end())
      view = views_.insert(view, {.node = pending.node,
                                  .link = terminal.find_link(pending.node),
                                  .bandwidth = nodes.get_bandwidth(pending.node)});
    const std::int64_t pending_bps = get_rate_bps(pending.claim.floor, view->bandwidth);
    view->has_equal_held_floor =
        view->is_established() && view->held_floor.beam == pending.claim.floor.beam &&
        !view->has_notice &&
        view->working_bps >= std::min<std::int64_t>(pending_bps, terms_.min_rate_bps);
    view->floor = pending.claim.floor;
    for (const PreemptionNotice& notice : claims.notices) {
      if (notice.node == pending.node && view->link && view->link->grant.beam == view->floor.beam &&
          pending.is_granted) {
        view->floor.unit_count = std::min(view->floor.unit_count, notice.kept_units);
      }
    }
    view->is_pending = true;
    view->awaits_result = !pending.is_granted;
    view->is_guaranteed = pending.guaranteed_epoch == epoch + 1 &&
                          works_already(pending.node, view->floor) &&
                          (!is_monitored || node.is_healthy());
    const Epoch epoch_count = count_epochs(pending.node, view->floor);
    view->is_durable = epoch_count == claim_lead_epochs;
    const std::int64_t claimed_bps = epoch_count > 0 ? pending_bps : 0;
    view->expected_bps =
        view->is_guaranteed ? claimed_bps : std::min(view->expected_bps, claimed_bps);
    view->remaining_bps = std::min(
        view->expected_bps,
        view->is_guaranteed ? get_rate_bps(view->floor, view->bandwidth) : view->remaining_bps);
    view->is_suspected = is_monitored && node.is_serving() && !node.is_healthy();
  }
  std::ranges::stable_sort(views_, std::greater{}, [&](const FloorView& view) {
    return std::tuple(
        std::min<std::int64_t>(get_rate_bps(view.floor, view.bandwidth), terms_.min_rate_bps),
        view.link && !view.is_contended(),
        view.link && view.link->grant.origin == GrantOrigin::plan, view.link && view.link->held);
  });
}

const FloorView* FloorSet::find_floor(AccessNodeId node) const {
  const auto view = std::ranges::find(views_, node, &FloorView::node);
  return view == views_.end() ? nullptr : &*view;
}

std::int64_t FloorSet::sum_rates(std::int64_t FloorView::*rate_bps) const {
  std::int64_t sum_bps = 0;
  for (const FloorView& view : views_) sum_bps += view.*rate_bps;
  return sum_bps;
}

bool FloorSet::carries_owed_rate() const {
  return std::max(sum_rates(&FloorView::unpreempted_bps),
                  sum_usable_rates(&FloorView::expected_bps, true)) >= owed_rate_bps_;
}

bool FloorSet::expects_service(bool trusts_suspected_nodes) const {
  return sum_usable_rates(&FloorView::expected_bps, trusts_suspected_nodes) >= terms_.min_rate_bps;
}

bool FloorSet::expects_service_after_preemptions() const {
  return sum_usable_rates(&FloorView::remaining_bps, true) >= terms_.min_rate_bps;
}

std::int64_t FloorSet::sum_usable_rates(std::int64_t FloorView::*rate_bps,
                                        bool trusts_suspected_nodes) const {
  boost::container::small_vector<std::int64_t, 4> rates_bps;
  for (const FloorView& view : views_) {
    if (trusts_suspected_nodes || !view.is_suspected) rates_bps.push_back(view.*rate_bps);
  }
  std::ranges::sort(rates_bps, std::greater{});
  rates_bps.resize(terms_.max_links);
  return std::reduce(rates_bps.begin(), rates_bps.end());
}

bool FloorSet::may_need_failing_floors() const {
  return !is_served_by_maps() && sum_rates(&FloorView::unfaded_bps) >= terms_.min_rate_bps &&
         (!is_secured(true) || std::ranges::any_of(views_, &FloorView::awaits_result));
}

bool FloorSet::is_secured(bool trusts_suspected_nodes) const {
  std::int64_t rate_bps = 0;
  int part_count = 0;
  for (const FloorView& view : views_) {
    if (view.is_durable && (trusts_suspected_nodes || !view.is_suspected) &&
        ++part_count <= terms_.max_links) {
      rate_bps += get_rate_bps(view.floor, view.bandwidth);
    }
  }
  return rate_bps >= terms_.min_rate_bps;
}

Epoch FloorSet::get_served_epochs() const {
  for (Epoch epoch_count = 0;; ++epoch_count) {
    std::int64_t rate_bps = 0;
    for (const FloorView& view : views_) {
      if (view.working_epochs > epoch_count) rate_bps += view.working_bps;
    }
    if (rate_bps < terms_.min_rate_bps) return epoch_count;
  }
}

}  // namespace skylease::terminal
