#include "terminal/floor_keeper.hpp"

#include <algorithm>
#include <ranges>

#include "core/timing.hpp"
#include "radio/link_budget.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {
namespace {

/// A plan with the default fade margin is at most this far below the channel.
constexpr int max_margin_cqi_steps = 2;

/// True if a restart can have lost the acknowledgement of a higher minimum.
bool may_have_lost_increase(const AdmissionState& admission) {
  return admission.may_have_outdated_terms &&
         admission.get_requested_terms().min_rate_bps > admission.terms.min_rate_bps;
}

}  // namespace

std::optional<Floor> FloorKeeper::find_smaller_floor(const Terminal& terminal,
                                                     const FloorView& view, Floor floor) const {
  if (!view.is_contended()) return std::nullopt;
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  const Cqi channel_cqi = radio_.get_lowest_cqi(terminal.user, view.node, floor.beam, epoch,
                                                epoch + preferred_claim_epochs);
  if (channel_cqi <= floor.cqi + max_margin_cqi_steps) return std::nullopt;
  const Cqi cqi = channel_cqi - 1;
  return Floor{floor.beam, cqi,
               get_beam_units(get_rate_bps(floor, view.bandwidth), cqi, view.bandwidth)};
}

bool FloorKeeper::is_acceptable(const Terminal& terminal, const FloorView& view,
                                Floor proposal) const {
  if (proposal.is_empty() || proposal == view.link->grant.get_floor() ||
      find_smaller_floor(terminal, view, proposal))
    return false;
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  const auto part_bps =
      std::min<std::uint32_t>(get_rate_bps(view.floor, view.bandwidth), min_rate_bps);
  // A whole floor in place of a part, or a change of beam, leaves units unneeded for an epoch.
  const bool may_grow = !view.link->grant.floor.contended;
  if (!may_grow && proposal.beam != view.floor.beam && view.is_durable) return false;
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  return ((may_grow &&
           proposal.unit_count == get_required_units(min_rate_bps, proposal.cqi, view.bandwidth)) ||
          proposal.unit_count == get_required_units(part_bps, proposal.cqi, view.bandwidth)) &&
         radio_.get_lowest_cqi(terminal.user, view.node, proposal.beam,
                               epoch + (proposal.beam != view.floor.beam),
                               epoch + claim_lead_epochs) >= proposal.cqi;
}

void FloorKeeper::update_ranks(Terminal& terminal) {
  const std::uint32_t entry_epoch = terminal.admission.entry_epoch;
  // The token of a change can precede its acknowledgement, which a later change can supersede.
  const bool has_new_priority =
      terminal.admission.token.priority == terminal.admission.terms.priority &&
      std::exchange(terminal.has_new_priority, false);
  const auto is_current = [&](std::uint32_t epoch) {
    return epoch == entry_epoch && !has_new_priority;
  };
  const ClaimState claims = claims_.update_state(terminal);
  for (const PendingClaim& pending : claims.claims) {
    if (pending.is_refused || !pending.claim.is_minimum() || is_current(pending.claim.entry_epoch))
      continue;
    // The node rejects a floor above the token's minimum, which can have fallen with the rank.
    claimer_.claim_floor(terminal, pending.node, pending.claim.floor,
                         pending.claim.preemption_delay_epochs, pending.claim.kind);
    claims_.add_rank_claim(terminal.user, pending.node);
  }
  for (Link& link : terminal.links) {
    const Floor floor = claims.get_held_floor(link);
    if (floor.is_empty() || is_current(std::exchange(link.claimed_entry_epoch, entry_epoch)) ||
        claims.find_claim(link.node))
      continue;
    claimer_.claim_floor(terminal, link.node, floor);
    claims_.add_rank_claim(terminal.user, link.node);
  }
}

void FloorKeeper::repeat_rank_claims(const Terminal& terminal) {
  const ClaimState claims = claims_.update_state(terminal);
  for (const RankClaim& claim : claims.rank_claims) {
    const bool is_due = clock_.get_time() >= claim.expiry;
    reviews_.schedule_review(terminal.user,
                             is_due ? clock_.get_time() + rank_claim_timeout : claim.expiry);
    if (!is_due || claims.find_claim(claim.node) || !nodes_.get_node(claim.node).is_announcing())
      continue;
    claimer_.claim_floor(terminal, claim.node,
                         claims.get_held_floor(*terminal.find_link(claim.node)));
    claims_.add_rank_claim(terminal.user, claim.node);
  }
}

bool FloorKeeper::accept_plans(Terminal& terminal, const ClaimState& claims,
                               const FloorSet& floors) {
  // The leader makes the cap of a planned floor follow the demand.
  const auto is_planned = [](const FloorView& view) {
    return view.working_bps > 0 && view.link->grant.origin == GrantOrigin::plan;
  };
  const bool has_new_demand =
      std::exchange(terminal.claimed_demand_bps, terminal.demand_bps) != terminal.demand_bps &&
      std::ranges::none_of(floors, is_planned);
  bool has_claimed = false;
  for (const FloorView& view : floors) {
    // A refused claim counts, so that it is not repeated before the plan can have changed.
    const bool has_claim = std::ranges::count(claims.claims, view.node, &PendingClaim::node) > 0;
    if (has_claim || !view.link) continue;
    const Grant& grant = view.link->grant;
    const bool is_outdated = grant.origin == GrantOrigin::restore &&
                             (has_new_demand || grant.region != terminal.admission.region);
    const bool has_notice = view.floor != view.held_floor;
    if (!has_notice && is_acceptable(terminal, view, grant.floor.planned)) {
      claimer_.claim_floor(terminal, view.node, grant.floor.planned);
    } else if (view.expected_bps > 0 &&
               (grant.floor.kind == FloorKind::offered || (is_outdated && !has_notice))) {
      claimer_.claim_floor(terminal, view.node, view.held_floor);
    } else if (const auto floor = find_smaller_floor(terminal, view, view.held_floor)) {
      claimer_.claim_floor(terminal, view.node, *floor);
    } else {
      continue;
    }
    has_claimed = true;
  }
  return has_claimed;
}

// Best-effort units that could carry the minimum become a floor if that frees other floors: the
// other parts of a split, or a contended one.
bool FloorKeeper::consolidate_floors(const Terminal& terminal, const ClaimState& claims,
                                     const FloorSet& floors) {
  if (!claims.claims.empty() || !claims.notices.empty() || floors.begin() == floors.end())
    return false;
  const FloorView& largest = *floors.begin();
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  const bool is_split = get_rate_bps(largest.floor, largest.bandwidth) < min_rate_bps;
  if (!is_split && !largest.is_contended()) return false;
  const auto link = std::ranges::find_if(terminal.links, [&](const Link& link) {
    const Floor floor = get_covered_floor(terminal, link.grant);
    const bool frees_floors = link.node == largest.node
                                  ? floor.unit_count > largest.floor.unit_count
                                  : get_rate_bps(floor, link.grant.bandwidth) >= min_rate_bps &&
                                        (is_split || !link.grant.floor.contended);
    return frees_floors && link.held && link.grant.origin != GrantOrigin::protection &&
           floor.unit_count > link.grant.floor.unit_count &&
           nodes_.get_node(link.node).is_healthy() &&
           count_working_epochs(radio_, terminal.user, link.node, floor,
                                get_last_mapped_epoch(clock_.get_time())) == claim_lead_epochs;
  });
  if (link == terminal.links.end()) return false;
  claimer_.claim_floor(terminal, link->node, get_covered_floor(terminal, link->grant));
  return true;
}

// The node would otherwise return with a full table, and grant those units a second time.
void FloorKeeper::release_disconnected_floors(const Terminal& terminal, const FloorParts& parts) {
  for (const Link& link : terminal.links) {
    const NodeState& node = nodes_.get_node(link.node);
    if (!node.has_no_gateway || node.is_serving() || link.grant.floor.kind < FloorKind::offered)
      continue;
    // Nodes that were cut off together return together.
    Time trust_time = initial_time;
    for (const FloorPart& part : parts)
      trust_time =
          std::max(trust_time, nodes_.get_node(part.node).resumption_time + suspicion_duration);
    if (clock_.get_time() < trust_time) return reviews_.schedule_review(terminal.user, trust_time);
    if (!claims_.update_state(terminal).find_claim(link.node))
      claims_.send_claim(terminal, link.node, {.kind = ClaimKind::release});
  }
}

// A node discards a release that arrives after a newer claim.
void FloorKeeper::cancel_overdue_releases(const Terminal& terminal, const FloorSet& floors) {
  for (const FloorView& view : floors) {
    if (view.has_overdue_release && !view.is_pending && !view.has_notice && view.expected_bps > 0 &&
        terminal.get_token())
      claimer_.claim_floor(terminal, view.node, view.held_floor);
  }
}

void FloorKeeper::release_surplus(const Terminal& terminal, const FloorSet& floors) {
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  // A higher modulation of held units counts before its result, but its claim can be lost.
  const auto has_unconfirmed_rate = [&](const FloorView& view) {
    return view.awaits_result && view.is_established() &&
           static_cast<std::int64_t>(get_rate_bps(view.link->grant)) <
               std::min<std::int64_t>(get_rate_bps(view.floor, view.bandwidth), min_rate_bps);
  };
  std::int64_t rate_bps = 0;
  FloorParts parts;
  const auto add_parts = [&](const auto& is_selected) {
    for (const FloorView& view : floors | std::views::filter(is_selected)) {
      if (rate_bps >= min_rate_bps || parts.size() == terminal.admission.terms.max_links) break;
      rate_bps += get_rate_bps(view.floor, view.bandwidth);
      parts.push_back({.node = view.node, .floor = view.floor, .bandwidth = view.bandwidth});
    }
  };
  // Floors that leave the minimum unserved in any case need not wait for the map of their
  // successor.
  const bool needs_floors = floors.carries_owed_rate() || floors.may_need_failing_floors();
  add_parts([&](const FloorView& view) {
    return view.is_established() || (!needs_floors && view.is_pending && !view.awaits_result &&
                                     view.is_durable && !view.is_suspected);
  });
  // On contended beams a floor is replaced only in its last epoch, so it counts until then.
  if (std::ranges::all_of(floors, &FloorView::is_contended)) {
    add_parts([](const FloorView& view) { return !view.is_durable && view.is_confirmed(); });
  }
  if (rate_bps < min_rate_bps) return cancel_overdue_releases(terminal, floors);
  if (std::ranges::any_of(floors, has_unconfirmed_rate)) return;
  if (needs_floors) release_disconnected_floors(terminal, parts);
  trim_parts(parts, min_rate_bps);
  if (std::ranges::equal(floors, parts, {}, &FloorView::floor, &FloorPart::floor)) return;
  // A map that is still due can preempt another floor, and a release could then not be undone.
  if (is_between_maps(clock_.get_time()))
    return reviews_.schedule_review(terminal.user, get_end_of_maps(clock_.get_time()));
  std::int64_t surplus_bps = 0;
  for (const FloorView& view : floors) {
    if (std::ranges::count(parts, view.node, &FloorPart::node) == 0)
      surplus_bps += view.working_bps;
  }
  const bool has_fallback = parts.size() > 1 || surplus_bps >= min_rate_bps;
  // A node that has just been suspected may be failing again. Contended units are kept
  // only after a failure, and only until another would have shown.
  const auto get_trust_time = [&](const FloorView& view) {
    Time time = initial_time;
    if (view.is_contended() && !has_fallback) return time;
    for (const FloorPart& part : parts) {
      const NodeState& node = nodes_.get_node(part.node);
      // A congested host ignores a missed probe, except that each such map renews `alert_time`.
      time = std::max(time,
                      view.is_contended()
                          ? std::max(node.resumption_time + max_drop_detection_time,
                                     node.alert_time + epoch_duration)
                          : std::max(node.resumption_time, node.alert_time) + suspicion_duration);
    }
    return time;
  };
  // Best-effort units keep their short renewal until a map shows them as a floor. Only the maps of
  // contended beams are early enough to rely on.
  const bool awaits_map = std::ranges::any_of(parts, [&](const FloorPart& part) {
    const FloorView& view = *floors.find_floor(part.node);
    return view.link && !view.is_contended() && view.link->grant.floor.unit_count == 0;
  });
  // A notice for the remaining floors could arrive too late to take the others back.
  std::optional<bool> has_guarantees;
  // A much earlier map can replace the grant of a waiting link before its slot is free.
  const auto can_miss_switch = [&](const FloorView& view) {
    return view.link && !view.link->held && view.expected_bps > 0 &&
           nodes_.get_node(view.node).map_advance > epoch_duration - (max_map_lead - min_map_lead);
  };
  const auto may_end = [&](const FloorView& view) {
    if (!needs_floors || view.get_serving_bps() == 0) return true;
    if (view.working_bps > 0 && view.is_durable && std::ranges::any_of(floors, can_miss_switch))
      return false;
    const bool can_stay = view.is_durable && !view.has_notice;
    if (can_stay && awaits_map) return false;
    if (!has_guarantees) has_guarantees = claimer_.require_guarantees(terminal, floors, parts);
    // If a fade starts in the first epoch of a new floor, that floor can be the only working one.
    const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
    if (can_stay && view.link && view.link->start_epoch == epoch &&
        epoch > clock_.get_current_epoch()) {
      reviews_.schedule_review(terminal.user, get_epoch_start(epoch));
      return false;
    }
    return *has_guarantees;
  };
  for (const FloorView& view : floors) {
    const auto part = std::ranges::find(parts, view.node, &FloorPart::node);
    if (part == parts.end()) {
      if (view.is_pending && view.unpreempted_bps > 0 && !view.is_guaranteed)
        continue;  // A plan may be moving the floor there.
      if (clock_.get_time() < get_trust_time(view) && view.working_bps > 0) {
        reviews_.schedule_review(terminal.user, get_trust_time(view));
      } else if (view.working_epochs == 0 && !view.is_suspected && view.link &&
                 view.link->grant.floor.kind == FloorKind::confirmed) {
        claims_.send_claim(terminal, view.node, {.kind = ClaimKind::release});
      } else if (FloorClaimer::is_releasable(terminal, view) && may_end(view)) {
        claimer_.release_floor(terminal, view);
      }
    } else if (part->floor != view.floor) {
      claimer_.claim_floor(terminal, view.node, part->floor);
    }
  }
}

void FloorKeeper::review_floors(Terminal& terminal) {
  const bool has_minimum = terminal.is_admitted() && terminal.admission.terms.min_rate_bps > 0;
  if (!has_minimum) return searcher_.end_search(terminal.user);
  // Every claim and release would reduce the floors to the minimum of the saved token.
  const bool keeps_floors =
      may_have_lost_increase(terminal.admission) &&
      claimer_.read_floors(terminal, claims_.update_state(terminal)).expects_service(true);
  if (!keeps_floors && terminal.admission.entry_epoch > 0 && terminal.get_token()) {
    update_ranks(terminal);
    repeat_rank_claims(terminal);
  }
  const ClaimState claims = claims_.update_state(terminal);
  FloorSet floors = claimer_.read_floors(terminal, claims);
  if ((!keeps_floors && terminal.get_token() &&
       (accept_plans(terminal, claims, floors) || consolidate_floors(terminal, claims, floors))) ||
      !floors.expects_service(false))
    floors = claimer_.update_floors(terminal);
  if (!keeps_floors) release_surplus(terminal, floors);
  const auto is_preempted = [](const Link& link) { return link.grant.floor.preempted; };
  if (floors.is_served() && terminal.minimum_served) {
    if (!is_between_maps(clock_.get_time())) claimer_.set_suspended(terminal, false);
    if (terminal.admission.suspended)
      reviews_.schedule_review(terminal.user, get_end_of_maps(clock_.get_time()));
  } else if (std::ranges::any_of(terminal.links, is_preempted)) {
    claimer_.set_suspended(terminal, true);
  }
  if (floors.is_served() && floors.is_secured(false)) {
    searcher_.end_search(terminal.user);
  } else {
    searcher_.start_search(terminal, floors);
  }
}

}  // namespace skylease::terminal
