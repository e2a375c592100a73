#include "terminal/share_keeper.hpp"

#include <algorithm>
#include <tuple>

#include "core/random.hpp"
#include "core/timing.hpp"

namespace skylease::terminal {
namespace {

bool has_admitted_minimum(const Terminal& terminal) {
  return terminal.is_admitted() && terminal.admission.terms.min_rate_bps > 0;
}

/// True if a leader can have admitted a minimum that the terminal has not heard of.
bool awaits_minimum(const Terminal& terminal) {
  const AdmissionState& admission = terminal.admission;
  return admission.phase == Phase::requesting ||
         (terminal.is_admitted() && admission.terms.min_rate_bps == 0 &&
          admission.get_requested_terms().min_rate_bps > 0);
}

/// True if `link` has a claim or a floor that `FloorKeeper` does not manage.
bool is_managed(const Terminal& terminal, const Link& link) {
  const FloorKind kind = link.grant.floor.kind;
  // Before its acknowledgement, a terminal has no claim to a floor that the plan has removed.
  if (kind == FloorKind::offered && awaits_minimum(terminal) &&
      !terminal.admission.may_be_admitted) {
    return link.grant.origin == GrantOrigin::restore && link.grant.floor.planned.is_empty();
  }
  if (kind == FloorKind::offered || kind == FloorKind::confirmed)
    return !awaits_minimum(terminal) && !has_admitted_minimum(terminal);
  return link.grant.origin == GrantOrigin::restore;
}

template <typename Predicate>
bool has_pending_claim(const ClaimState& claims, Predicate predicate) {
  return std::ranges::any_of(claims.claims, [&](const PendingClaim& pending) {
    return !pending.is_refused && predicate(pending.claim);
  });
}

}  // namespace

bool ShareKeeper::is_usable(const Link& link, Floor terms) const {
  const NodeState& node = nodes_.get_node(link.node);
  return link.held && terms.cqi > 0 && node.is_announcing() && !node.is_suspected() &&
         assessor_.get_sustained_cqi(link, terms.beam, durable_epochs) >= terms.cqi;
}

bool ShareKeeper::needs_units(const Terminal& terminal, const Assessment& assessment) const {
  if (!terminal.is_admitted() || assessment.has_durable_units) return false;
  if (terminal.recovery_epoch) return true;
  if (terminal.demand_bps == 0 || has_admitted_minimum(terminal)) return false;
  bool has_claim = false;
  for (const Link& link : terminal.links) {
    if (is_usable(link, link.grant.floor.planned)) return false;  // It can be waiting for a turn.
    has_claim |= is_managed(terminal, link) && link.grant.cqi > 0;
  }
  // New demand is for the leader to place, if it answers. Its plan can have gone to a failed node.
  return has_claim ||
         (!congestion_.is_congested() &&
          (assessment.has_failing_planned_units || assessment.has_suspected_link ||
           terminal.report.timeout_count > 0 || is_plan_overdue(terminal, assessment)));
}

bool ShareKeeper::is_plan_overdue(const Terminal& terminal, const Assessment& assessment) const {
  // After the return of a node, the leader has all of its users to plan again.
  const auto has_returned = [&](const Link& link) {
    return clock_.get_time() < nodes_.get_node(link.node).resumption_time + congestion_lifetime;
  };
  if (!terminal.report.underserved || !assessment.has_link ||
      std::ranges::any_of(terminal.links, has_returned))
    return false;
  const Time due_time =
      get_epoch_start(get_epoch(terminal.demand_change_time - 1us) + 1 + new_demand_plan_epochs);
  if (clock_.get_time() < due_time) reviews_.schedule_review(terminal.user, due_time);
  return clock_.get_time() >= due_time;
}

void ShareKeeper::revoke_failing_modulations(const Terminal& terminal, const ClaimState& claims) {
  const Time now = clock_.get_time();
  for (const Link& link : terminal.links) {
    const NodeState& node = nodes_.get_node(link.node);
    const std::optional<Floor> terms = assessor_.find_failing_terms(link);
    // A fade can end in any epoch, and its start is followed by a claim or a plan.
    if (!terms || !(node.is_serving() || node.has_no_gateway) ||
        (link.held && assessor_.is_faded(terminal)) || !assessor_.has_signal(link))
      continue;
    reviews_.schedule_review(terminal.user,
                             get_next_multiple(now, revocation_repeat_epochs * epoch_duration));
    const bool is_due = link.has_units() || claims.find_claim(link.node) ||
                        get_epoch(now) % revocation_repeat_epochs == 0;
    if (is_due && optional_claims_.take_tokens(now, 1))
      claims_.revoke_modulation(terminal, link.node, *terms);
  }
}

// A whole city can have one running link, whose beam has far fewer units than the city has users.
bool ShareKeeper::try_claim_unlinked_unit(Terminal& terminal) {
  if (!survey_.select_visible_beams(terminal)) {
    reviews_.schedule_review(terminal.user, clock_.get_time() + room_query_interval);
    return true;
  }
  terminal.was_denied_turn = false;
  const std::vector<BeamOption>& options = survey_.list_options(terminal, recovery_claim_epochs);
  const auto best = std::ranges::max_element(options, {}, [&](const BeamOption& option) {
    return std::pair(has_spare_units(option),
                     mix_bits(to_index(terminal.user) * 65'537 + to_index(option.node)));
  });
  if (best == options.end() || !has_spare_units(*best)) return false;
  terminal.claimed_demand_bps = 0;
  claims_.send_claim(
      terminal, best->node,
      {.kind = ClaimKind::recovery, .floor = {best->beam, best->cqi}, .cap_units = 1});
  return true;
}

void ShareKeeper::claim_share(Terminal& terminal, bool needs_units) {
  // Each share delays the maps of its node further, and then causes claims on the other nodes.
  if (needs_units && congestion_.has_overloaded_nodes() &&
      !overload_claims_.take_tokens(clock_.get_time(), 1))
    return reviews_.schedule_review(terminal.user, clock_.get_time() + granted_claim_timeout);
  if (needs_units && terminal.was_denied_turn && terminal.demand_bps == 0 &&
      try_claim_unlinked_unit(terminal))
    return;
  const Time now = clock_.get_time();
  const auto find_best_option = [&]() -> std::optional<BeamOption> {
    for (const Epoch epoch_count : {preferred_claim_epochs, durable_epochs + 1}) {
      const std::vector<BeamOption>& options = survey_.list_options(terminal, epoch_count);
      if (options.empty()) continue;
      return std::ranges::max(options, {}, [&](const BeamOption& option) {
        return std::tuple(option.free_units > 0, !option.is_draining, option.has_units,
                          get_unit_rate_bps(option.cqi, option.bandwidth),
                          mix_bits(to_index(terminal.user) + to_index(option.node)));
      });
    }
    return std::nullopt;
  };
  survey_.select_linked_beams(terminal);
  std::optional<BeamOption> option = find_best_option();
  const bool is_surveyed = option || survey_.select_visible_beams(terminal);
  if (!option && is_surveyed) option = find_best_option();
  if (!option) {
    const Duration delay = survey_.has_beams() ? Duration(epoch_duration) : suspension_timeout;
    return reviews_.schedule_review(terminal.user,
                                    now + (is_surveyed ? delay : room_query_interval));
  }
  if (needs_units && !terminal.recovery_epoch && !optional_claims_.take_tokens(now, 1)) {
    return reviews_.schedule_review(terminal.user, now + suspension_timeout);
  }
  Claim claim{.kind =
                  needs_units && terminal.demand_bps == 0 ? ClaimKind::recovery : ClaimKind::share};
  if (needs_units) {
    claim.floor = {option->beam, option->cqi};
    claim.cap_units =
        get_beam_units(std::max(terminal.demand_bps, 1U), option->cqi, option->bandwidth);
  }
  terminal.claimed_demand_bps = terminal.demand_bps;
  claims_.send_claim(terminal, option->node, claim);
}

void ShareKeeper::claim_first_unit(const Terminal& terminal) {
  const Time now = clock_.get_time();
  const bool is_surveyed = survey_.select_visible_beams(terminal);
  const Duration delay = survey_.has_beams() ? Duration(epoch_duration) : suspension_timeout;
  reviews_.schedule_review(terminal.user, now + (is_surveyed ? delay : room_query_interval));
  if (!is_surveyed) return;
  const FloorNeed need{.rate_bps = 1, .rank = terminal.get_rank(FloorKind::first_unit)};
  const std::vector<BeamOption>& options = survey_.list_options(terminal, durable_epochs + 1);
  FloorParts parts = find_free_floors(need, options);
  if (parts.empty() && now >= terminal.first_unit_wait_start + first_unit_preemption_delay) {
    parts = find_preempting_floors(need, options);
  }
  for (const auto& [node, floor, preempts, needs_lead, bandwidth] : parts) {
    claims_.send_claim(
        terminal, node,
        {.kind = ClaimKind::first_unit,
         .floor = floor,
         .cap_units = 1,
         .preemption_delay_epochs = preempts ? std::optional<std::uint8_t>(1) : std::nullopt});
  }
}

const Link* ShareKeeper::claim_units(Terminal& terminal, const Assessment& assessment,
                                     const ClaimState& claims) {
  const Link* claimed_link = nullptr;
  for (const Link& link : terminal.links) {
    const Claim* claim = claims.find_claim(link.node);
    if (is_managed(terminal, link) && is_usable(link, link.grant.get_floor()) &&
        (!claim || claim->cap_units > 0) && (!claimed_link || link.has_units())) {
      claimed_link = &link;
    }
  }
  // Only a map can show that a beam has no unit to give. A claim that it lacks is late or lost.
  if (terminal.recovery_epoch && !terminal.had_recovery_grant && assessment.renewed_rate_bps == 0 &&
      (claimed_link || has_admitted_minimum(terminal))) {
    const Time escalation_time = terminal.first_unit_wait_start + first_unit_delay;
    if (clock_.get_time() < escalation_time) {
      reviews_.schedule_review(terminal.user, escalation_time);
    } else if (terminal.get_token()) {
      if (!has_pending_claim(claims, [](const Claim& claim) { return !claim.floor.is_empty(); }))
        claim_first_unit(terminal);
      return claimed_link;
    }
  }
  const bool is_current = claimed_link && (terminal.claimed_demand_bps == terminal.demand_bps ||
                                           claimed_link->grant.floor.kind == FloorKind::first_unit);
  const bool is_pending = std::ranges::any_of(claims.claims, [&](const PendingClaim& pending) {
    return !pending.is_refused && pending.claim.cap_units > 0 &&
           !nodes_.get_node(pending.node).is_suspected();
  });
  const bool ends_first_unit = claimed_link && !terminal.recovery_epoch &&
                               claimed_link->grant.floor.kind == FloorKind::first_unit;
  if ((!is_current || ends_first_unit) && !is_pending && !has_admitted_minimum(terminal)) {
    claim_share(terminal, true);
  }
  return ends_first_unit ? nullptr : claimed_link;
}

void ShareKeeper::release_claims(const Terminal& terminal, const ClaimState& claims,
                                 const Link* kept_link, bool is_served) {
  const auto remains = [&](const Link& link) {
    const Claim* claim = claims.find_claim(link.node);
    return link.held &&
           (&link == kept_link || !is_managed(terminal, link) || (claim && !claim->is_release()));
  };
  bool needs_standby = terminal.is_admitted() && std::ranges::none_of(terminal.links, remains);
  for (const Link& link : terminal.links) {
    if (&link == kept_link || !is_managed(terminal, link) || claims.find_claim(link.node) ||
        (claims.standby_node == link.node && link.grant.cqi == 0))
      continue;
    const bool ends_by_itself = terminal.is_admitted() && link.held &&
                                terminal.claimed_demand_bps == 0 && link.grant.cqi > 0 &&
                                link.grant.floor.kind == FloorKind::none &&
                                count_units(link.grant) <= 1 &&
                                clock_.get_current_epoch() <= link.version + recovery_claim_epochs;
    const NodeState& node = nodes_.get_node(link.node);
    const bool is_disconnected = node.has_no_gateway && !node.is_serving();
    if (ends_by_itself ||
        !(node.is_announcing() || (is_disconnected && is_served && !congestion_.is_congested()))) {
      reviews_.schedule_review(terminal.user, clock_.get_time() + max_claim_age);
    } else if (!link.held || !std::exchange(needs_standby, false)) {
      claims_.send_claim(terminal, link.node, {.kind = ClaimKind::release});
    } else if (link.grant.cqi > 0) {
      claims_.send_claim(terminal, link.node, {.kind = ClaimKind::share});
    }
  }
}

bool ShareKeeper::try_revoke_leases(const Terminal& terminal, const ClaimState& claims) {
  const Time due_time = terminal.last_link_end + revocation_delay;
  if (clock_.get_time() < due_time) {
    reviews_.schedule_review(terminal.user, due_time);
    return false;
  }
  for (const Link& link : terminal.links) {
    // A lease without units can still get some, for example as a shared copy.
    if (claims.find_claim(link.node)) continue;
    if (nodes_.get_node(link.node).is_announcing()) {
      claims_.send_claim(terminal, link.node, {.kind = ClaimKind::revocation});
    } else {
      reviews_.schedule_review(terminal.user, clock_.get_time() + max_claim_age);
    }
  }
  return true;
}

void ShareKeeper::review_shares(Terminal& terminal, const Assessment& assessment) {
  const ClaimState claims = claims_.update_state(terminal);
  const Phase phase = terminal.admission.phase;
  if ((phase == Phase::released || phase == Phase::refused) && !terminal.links.empty() &&
      try_revoke_leases(terminal, claims))
    return;
  // The floor of a former minimum could still preempt others before a map shows it.
  for (const PendingClaim& pending : claims.claims) {
    if (!has_admitted_minimum(terminal) && !pending.is_refused && pending.claim.is_minimum())
      claims_.send_claim(terminal, pending.node, {.kind = ClaimKind::release});
  }
  const Link* kept_link = nullptr;
  bool keeps_claims = false;
  if (needs_units(terminal, assessment)) {
    kept_link = claim_units(terminal, assessment, claims);
    // A claim that is about to fail still works until its replacement does.
    keeps_claims = !kept_link && assessment.renewed_rate_bps > 0;
  } else if (terminal.is_admitted() && !assessment.has_link && terminal.report.underserved &&
             !has_pending_claim(claims, [](const Claim& claim) { return !claim.is_release(); })) {
    claim_share(terminal, false);
  }
  if (!keeps_claims &&
      std::ranges::any_of(terminal.links, std::bind_front(is_managed, std::cref(terminal)))) {
    release_claims(terminal, claims_.update_state(terminal), kept_link,
                   assessment.has_link &&
                       (terminal.get_required_rate_bps() == 0 || assessment.renewed_rate_bps > 0));
  }
  if (assessment.has_failing_modulation && !congestion_.is_congested())
    revoke_failing_modulations(terminal, claims_.update_state(terminal));
}

}  // namespace skylease::terminal
