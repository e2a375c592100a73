#include "terminal/restore_sender.hpp"

#include <algorithm>
#include <tuple>

#include "core/large_floor.hpp"
#include "radio/link_budget.hpp"

namespace skylease::terminal {
namespace {

/// The next map arrives within this time.
constexpr Duration grant_timeout = epoch_duration + 30ms;
constexpr Duration slow_grant_timeout = 1s;
constexpr int max_fast_attempt_count = 6;
constexpr int attempts_per_link = 2;
/// Idle terminals leave this many tokens to those with demand.
constexpr int active_token_count = 10'000;
/// An access node ends a restore 30 s after the last request.
constexpr Duration refresh_interval = 10s;
/// A beam and modulation that work for this long are preferred.
constexpr Epoch preferred_epochs = 20;

std::uint16_t get_unit_count(std::uint32_t rate_bps, Cqi cqi) {
  return std::min<std::uint32_t>(get_required_units(rate_bps, cqi), units_per_beam);
}

std::uint16_t get_cap_units(const Terminal& terminal, Cqi cqi) {
  return get_unit_count(std::max(terminal.demand_bps, terminal.get_required_rate_bps()), cqi);
}

bool has_restore_without_units(const Terminal& terminal,
                               const std::optional<ActiveRestore>& restore) {
  return std::ranges::any_of(terminal.links, [&](const Link& link) {
    return link.node == restore->node && link.held && !link.has_units() &&
           link.grant.origin == GrantOrigin::restore;
  });
}

/// True if an idle terminal's restore has had a unit and waits for the next one on a full beam.
/// Asking again, or elsewhere, would only add to the load that makes it wait.
bool is_between_turns(const Terminal& terminal, const std::optional<ActiveRestore>& restore) {
  return terminal.demand_bps == 0 && terminal.admission.terms.min_rate_bps == 0 &&
         terminal.had_recovery_grant && restore->attempt_count == 0 &&
         has_restore_without_units(terminal, restore);
}

/// True if the minimum is carried, but not by the link of the current restore alone. An earlier
/// restore that does not help to carry it can hide a planned grant that would.
bool awaits_restored_minimum(const Terminal& terminal,
                             const std::optional<ActiveRestore>& restore) {
  return restore && terminal.minimum_served &&
         std::ranges::any_of(terminal.links, [&](const Link& link) {
           return link.node == restore->node &&
                  get_rate_bps(link.grant) < terminal.admission.terms.min_rate_bps;
         });
}

bool accepts_restores(const NodeState& node) {
  return node.is_announcing() && !node.probe_missed && !node.beacon_missed;
}

/// True if the restore has slowed its attempts, and the terminal has since got a link to try.
bool has_untried_link(const Terminal& terminal, const std::optional<ActiveRestore>& restore) {
  return restore->attempt_count >= max_fast_attempt_count &&
         std::ranges::any_of(terminal.links, [&](const Link& link) {
           return link.held && link.start > restore->sent && link.received > restore->sent;
         });
}

/// True if `repeat` would only repeat a best-effort request that a map shows as accepted.
bool is_awaiting_turn(const Terminal& terminal, const std::optional<ActiveRestore>& restore,
                      const ActiveRestore& repeat) {
  return repeat.attempt_count > 1 && repeat.node == restore->node &&
         repeat.request == restore->request && repeat.request.floor_units == 0 &&
         has_restore_without_units(terminal, restore);
}

Time get_repeat_time(const ActiveRestore& restore) {
  if (restore.attempt_count == 0) return restore.sent + refresh_interval;
  return restore.sent +
         (restore.attempt_count < max_fast_attempt_count ? grant_timeout : slow_grant_timeout);
}

}  // namespace

/// A restore on the planned link hides the planned grant, so no map shows that it works again.
bool RestoreSender::is_replaced_grant_usable(const Terminal& terminal) {
  return std::ranges::any_of(terminal.links, [&](const Link& link) {
    return link.node == get_state(terminal).restore->node &&
           get_state(terminal).restore->replaces_failing_grant &&
           link.grant.origin == GrantOrigin::restore &&
           assessor_.get_sustained_cqi(link, link.planned_beam, preferred_epochs) >=
               link.planned_cqi;
  });
}

bool RestoreSender::needs_restore(const Terminal& terminal, const Assessment& assessment) {
  if (!terminal.is_active() ||
      std::max(assessment.durable_planned_rate_bps, assessment.durable_dedicated_rate_bps) >=
          terminal.get_required_rate_bps()) {
    return false;
  }
  if (get_state(terminal).restore) return !is_replaced_grant_usable(terminal);
  // New demand, a suspension and waiting for a turn are for the leader to resolve, if it answers.
  if (terminal.report.timeout_count > 0 && assessment.working_rate_bps == 0 &&
      !terminal.admission.suspended && !congestion_.is_congested()) {
    return true;
  }
  const bool may_anticipate =
      terminal.admission.terms.min_rate_bps > 0 || !congestion_.is_congested();
  // The plan for new demand can have gone to the suspected node.
  const bool is_failing = assessment.has_failing_planned_units ||
                          (assessment.has_suspected_link && !assessment.has_planned_units &&
                           !terminal.admission.suspended);
  return (is_failing && may_anticipate) || terminal.recovery_epoch;
}

std::optional<Restore> RestoreSender::make_request(const Terminal& terminal, const Link& link) {
  for (const Epoch epoch_count : {preferred_epochs, durable_epochs + 1}) {
    Restore request{.user = terminal.user};
    const BeamMask beams =
        radio_.get_beams(terminal.user, link.node, clock_.get_current_epoch() + epoch_count);
    for (BeamIndex beam = 0; beam < beams_per_satellite; ++beam) {
      if ((beams & to_beam_mask(beam)) == 0) continue;
      const Cqi cqi = assessor_.get_sustained_cqi(link, beam, epoch_count);
      if (cqi <= request.cqi) continue;
      request.beam = beam;
      request.cqi = cqi;
    }
    if (request.cqi == 0) continue;
    // One CQI is a margin of 2 dB for a fade that deepens. A link that is planned without it has
    // no room for the further units, and a large floor would take them from other minimums.
    const bool is_planned = request.beam == link.grant.beam && request.cqi == link.grant.cqi;
    if (request.cqi > 1 && !is_planned &&
        get_unit_count(terminal.admission.terms.min_rate_bps, request.cqi) < large_floor_units) {
      --request.cqi;
    }
    request.floor_units = get_unit_count(terminal.admission.terms.min_rate_bps, request.cqi);
    request.cap_units = get_cap_units(terminal, request.cqi);
    return request;
  }
  return std::nullopt;
}

std::optional<ActiveRestore> RestoreSender::select_restore(const Terminal& terminal) {
  const std::uint32_t attempt_count =
      get_state(terminal).restore ? get_state(terminal).restore->attempt_count : 0;
  const bool changes_link =
      attempt_count > 0 && (attempt_count % attempts_per_link == 0 ||
                            has_untried_link(terminal, get_state(terminal).restore));
  std::optional<ActiveRestore> best;
  std::tuple<bool, bool, bool, bool, Cqi> best_rank;
  for (const Link& link : terminal.links) {
    const NodeState& node = nodes_.get_node(link.node);
    if (!link.held || !accepts_restores(node)) continue;
    const std::optional<Restore> request = make_request(terminal, link);
    if (!request) continue;
    const bool is_current =
        get_state(terminal).restore && get_state(terminal).restore->node == link.node;
    // The access node grants a floor only where the leader has planned or reserved one, and a
    // standby with CQI 0 has no reservation.
    const std::tuple rank(is_current != changes_link, link.has_units(), link.grant.cqi > 0,
                          !congestion_.is_late(node), request->cqi);
    if (best && rank <= best_rank) continue;
    best_rank = rank;
    best = {.request = *request,
            .node = link.node,
            .replaces_failing_grant =
                link.planned_cqi > 0 &&
                assessor_.get_sustained_cqi(link, link.planned_beam, preferred_epochs) <
                    link.planned_cqi,
            .attempt_count = attempt_count + 1,
            .sent = clock_.get_time()};
  }
  return best;
}

void RestoreSender::undo_restore(Terminal& terminal) {
  if (get_state(terminal).restore &&
      std::ranges::count(terminal.links, get_state(terminal).restore->node, &Link::node) > 0 &&
      radio_.has_signal(terminal.user, get_state(terminal).restore->node,
                        clock_.get_current_epoch())) {
    pending_rows_[get_state(terminal).restore->node].push_back({.user = terminal.user});
  }
  get_state(terminal).restore.reset();
}

/// An undo can be lost, so it is repeated while a map still shows the restore. One without units
/// counts too, because it takes turns on a full beam.
void RestoreSender::repeat_undo(Terminal& terminal) {
  const auto is_obsolete = [&](const Link& link) {
    return link.held && link.grant.origin == GrantOrigin::restore &&
           !(get_state(terminal).restore && get_state(terminal).restore->node == link.node);
  };
  const auto link = std::ranges::find_if(terminal.links, is_obsolete);
  if (link == terminal.links.end() ||
      awaits_restored_minimum(terminal, get_state(terminal).restore)) {
    get_state(terminal).undo_time = infinite_time;
    return;
  }
  if (clock_.get_time() >= get_state(terminal).undo_time) {
    pending_rows_[link->node].push_back({.user = terminal.user});
    get_state(terminal).undo_time = infinite_time;
  }
  get_state(terminal).undo_time =
      std::min(get_state(terminal).undo_time, clock_.get_time() + 2 * grant_timeout);
  reviews_.schedule_review(terminal.user, get_state(terminal).undo_time);
}

bool RestoreSender::take_request_token(const Terminal& terminal) {
  // The start of a recovery has a deadline, and has been paced already.
  return terminal.admission.terms.min_rate_bps > 0 ||
         (terminal.recovery_epoch && !get_state(terminal).restore) ||
         best_effort_requests_.take_tokens(clock_.get_time(), 1,
                                           terminal.demand_bps > 0 ? 0 : active_token_count);
}

/// Returns false if the request must wait for a token.
bool RestoreSender::send_request(const Terminal& terminal, const ActiveRestore& restore) {
  if (!take_request_token(terminal)) return false;
  pending_rows_[restore.node].push_back(restore.request);
  if (restore.request.floor_units > 0) next_flush_ = clock_.get_time();
  ++restore_count_;
  return true;
}

void RestoreSender::maintain_restore(Terminal& terminal, const Assessment& assessment) {
  if (get_state(terminal).restore) {
    ActiveRestore& restore = *get_state(terminal).restore;
    const bool is_served =
        assessment.durable_restored_rate_bps >= terminal.get_required_rate_bps() ||
        is_between_turns(terminal, get_state(terminal).restore);
    if (is_served) restore.attempt_count = 0;
    const bool is_outdated =
        (!is_served && restore.attempt_count == 0) ||
        has_untried_link(terminal, get_state(terminal).restore) ||
        !nodes_.get_node(restore.node).is_announcing() ||
        std::ranges::count(terminal.links, restore.node, &Link::node) == 0 ||
        nodes_.get_node(restore.node).beacon_missed ||
        restore.request.cap_units != get_cap_units(terminal, restore.request.cqi);
    if (!is_outdated && clock_.get_time() < get_repeat_time(restore)) {
      return reviews_.schedule_review(terminal.user, get_repeat_time(restore));
    }
  }
  const std::optional<ActiveRestore> restore = select_restore(terminal);
  if (!restore) {
    if (assessment.has_link)
      reviews_.schedule_review(terminal.user, clock_.get_time() + epoch_duration);
    return;
  }
  // Only a request that is sent takes a token: terminals in tunnels would exhaust the bucket.
  if (!is_awaiting_turn(terminal, get_state(terminal).restore, *restore) &&
      !send_request(terminal, *restore)) {
    return reviews_.schedule_review(terminal.user, clock_.get_time() + slow_grant_timeout);
  }
  // A restore on another link remains until `repeat_undo` ends it, so the two overlap.
  get_state(terminal).restore = restore;
  reviews_.schedule_review(terminal.user, get_repeat_time(*restore));
}

// A leader that does not know of the failure yet can withdraw the grant that carries the minimum,
// because the demand has fallen or the floor is moving to the failed node. A request that repeats
// the grant keeps it. The access node defers that request while a planned floor satisfies it.
void RestoreSender::retain_planned_grant(const Terminal& terminal, const Assessment& assessment) {
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  if (min_rate_bps == 0 || !(assessment.has_suspected_link || terminal.recovery_epoch) ||
      congestion_.is_congested()) {
    return;
  }
  const Link* best = nullptr;
  for (const Link& link : terminal.links) {
    if (link.held && link.grant.origin == GrantOrigin::plan &&
        get_rate_bps(link.grant) >= min_rate_bps && accepts_restores(nodes_.get_node(link.node)) &&
        (!best || assessor_.has_floor(link.grant))) {
      best = &link;
    }
  }
  // The request for a floor was sent before the link dropped, and is still deferred.
  if (!best || (assessor_.has_floor(best->grant) && !assessment.has_suspected_link)) return;
  const Grant& grant = best->grant;
  pending_rows_[best->node].push_back({terminal.user, grant.beam, grant.cqi,
                                       get_unit_count(min_rate_bps, grant.cqi),
                                       get_cap_units(terminal, grant.cqi)});
}

void RestoreSender::update_restore(Terminal& terminal, const Assessment& assessment) {
  if (needs_restore(terminal, assessment)) {
    maintain_restore(terminal, assessment);
  } else {
    undo_restore(terminal);
    retain_planned_grant(terminal, assessment);
  }
  repeat_undo(terminal);
}

void RestoreSender::flush_requests() {
  if (congestion_.is_congested() && clock_.get_time() < next_flush_) return;
  next_flush_ = get_next_uplink_instant(clock_.get_time());
  for (const auto& entry : pending_rows_) {
    wire::Message message;
    split_rows(entry.second, *message.mutable_restore_request()->mutable_restores(),
               [&] { sender_.send_message(entry.first, message); });
  }
  pending_rows_.clear();
}

}  // namespace skylease::terminal
