#include "terminal/claim_sender.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/hash_tables.hpp"
#include "core/timing.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {
namespace {

bool is_shown_by_map(const Claim& claim, const Link* link) {
  // A release stays pending, because the next map can still show an earlier claim that it ends.
  if (!link || claim.is_release()) return false;
  const Grant& grant = link->grant;
  if (claim.cap_units == 0 && grant.origin != GrantOrigin::restore) {
    return grant.floor.kind <= FloorKind::copy;
  }
  return grant.get_floor() == claim.floor &&
         (claim.floor.is_empty() ? grant.origin == GrantOrigin::restore
                                 : grant.floor.kind >= FloorKind::confirmed) &&
         (grant.region == claim.region || grant.origin != GrantOrigin::restore);
}

/// Returns the units of a contended beam that `claim` gives up, unless a preemption takes them.
int count_freed_units(const ClaimState& state, const Link& link, const Claim& claim) {
  const Floor floor = state.get_held_floor(link);
  if (!link.grant.floor.contended ||
      std::ranges::count(state.notices, link.node, &PreemptionNotice::node) > 0 ||
      !(claim.is_release() || (claim.is_minimum() && claim.floor.beam == floor.beam)))
    return 0;
  return floor.unit_count - claim.floor.unit_count;
}

template <typename Rows, typename Predicate>
void erase_rows(Rows& rows, Predicate predicate) {
  rows.erase(std::remove_if(rows.begin(), rows.end(), predicate), rows.end());
}

}  // namespace

const Claim* ClaimState::find_claim(AccessNodeId node) const {
  const auto pending = std::ranges::find(claims, node, &PendingClaim::node);
  return pending == claims.end() || pending->is_refused ? nullptr : &pending->claim;
}

bool ClaimState::has_first_unit_claim() const {
  return std::ranges::any_of(claims, [](const PendingClaim& pending) {
    return pending.claim.kind == ClaimKind::first_unit;
  });
}

Floor ClaimState::get_held_floor(const Link& link) const {
  const Grant& grant = link.grant;
  const auto pending = std::ranges::find(claims, link.node, &PendingClaim::node);
  const bool is_minimum =
      grant.floor.kind == FloorKind::offered || grant.floor.kind == FloorKind::confirmed;
  const Floor mapped_floor = is_minimum ? grant.get_floor() : Floor{};
  if (pending == claims.end()) return mapped_floor;
  const Floor units{grant.beam, grant.cqi, count_units(grant)};
  const Floor claimed = pending->claim.floor;
  if (pending->claim.is_minimum() && !pending->is_refused &&
      units.get_units_on_beam(claimed.beam) >= claimed.unit_count &&
      (!pending->needs_backhaul || pending->guaranteed_epoch)) {
    return claimed;
  }
  if ((pending->is_granted || pending->is_refused) && link.version > pending->last_unaffected_epoch)
    return mapped_floor;
  Floor floor = pending->previous_floor;
  floor.unit_count = std::min<int>(floor.unit_count, units.get_units_on_beam(floor.beam));
  return floor;
}

bool ClaimSender::exceeds_backhaul(const Link& link, Floor floor) const {
  const BackhaulRoom* room = rooms_.find_backhaul_room(link.node);
  const Bandwidth bandwidth = link.grant.bandwidth;
  return room && floor.cqi > link.grant.cqi &&
         get_rate_bps(floor, bandwidth) - get_rate_bps(link.grant.get_floor(), bandwidth) >
             std::max<std::int64_t>(room->free_bps, 0);
}

void ClaimSender::send_claim(const Terminal& terminal, AccessNodeId node, Claim claim) {
  claim.user = terminal.user;
  claim.region = terminal.admission.region;
  claim.entry_epoch = terminal.admission.entry_epoch;
  claim.weight = terminal.admission.terms.weight;
  spdlog::debug("user {} claims on node {}: kind {}, beam {}, CQI {}, floor {}, cap {}, delay {}",
                to_index(claim.user), to_index(node), to_index(claim.kind), claim.floor.beam,
                claim.floor.cqi, claim.floor.unit_count, claim.cap_units,
                claim.preemption_delay_epochs.value_or(0));
  const Link* link = terminal.find_link(node);
  const bool has_floor = !claim.floor.is_empty();
  const bool is_leased =
      link && link->grant.origin != GrantOrigin::restore && link->grant.region == claim.region;
  const bool needs_token = has_floor || (claim.is_share() && !is_leased);
  queues_[node].claims.push_back({claim, needs_token ? terminal.get_token() : std::nullopt});
  const bool confirms_plan = has_floor && link && claim.floor == link->grant.floor.planned;
  claim_count_ += !claim.is_release() && !confirms_plan;

  const Floor held_floor = link ? link->grant.get_floor() : Floor{};
  if (has_floor || !held_floor.is_empty()) {
    next_flush_ = clock_.get_time();
    if (clock_.get_time() < loss_time_ + loss_memory) set_transmission_count(node, 2);
  }
  if (!held_floor.is_empty() && link->grant.floor.contended)
    rooms_.request_room(node, held_floor.beam, claim.region);
  if (claim.preemption_delay_epochs) rooms_.request_room(node, claim.floor.beam, claim.region);
  const int added_units = claim.floor.unit_count - held_floor.get_units_on_beam(claim.floor.beam);
  if (added_units > 0)
    rooms_.add_claim(node, claim.floor.beam, added_units, get_next_request_time());

  // Under congestion a missing map is late, and a repeat would make it later.
  const Duration share_timeout =
      congestion_.is_congested() ? granted_claim_timeout : share_claim_timeout;
  const Time expiry = clock_.get_time() + (has_floor ? claim_result_timeout : share_timeout) +
                      rooms_.get_round_trips().get_timeout_extension(node);
  ClaimState& state = states_[terminal.user];
  // Waiters can then claim the freed units for the first map that lacks them.
  if (const int unit_count = link ? count_freed_units(state, *link, claim) : 0; unit_count > 0)
    rooms_.add_claim(node, held_floor.beam, -unit_count, get_next_request_time());
  const Floor previous_floor = link && claim.is_minimum() ? state.get_held_floor(*link) : Floor{};
  if (claim.kind == ClaimKind::replacement || claim.floor != previous_floor || !has_floor) {
    erase_rows(state.guarantee_requests,
               [&](const GuaranteeRequest& request) { return request.node == node; });
  }
  if (claim.kind == ClaimKind::replacement)
    state.guarantee_requests.push_back({node, get_next_request_time()});
  auto& claims = state.claims;
  const auto previous = std::ranges::find(claims, node, &PendingClaim::node);
  Epoch outdated_epoch = initial_epoch;
  bool reverses_claim = !has_floor;
  if (previous != claims.end()) {
    outdated_epoch = previous->outdated_epoch;
    reverses_claim |= !previous->is_refused && previous->claim.floor != claim.floor;
    claims.erase(previous);
  }
  const Duration map_advance = nodes_.get_node(node).map_advance;
  if (reverses_claim) outdated_epoch = get_last_unaffected_epoch(clock_.get_time() + map_advance);
  claims.push_back({node, claim, false, get_next_request_time(), expiry, false, outdated_epoch,
                    previous_floor, link && exceeds_backhaul(*link, claim.floor), std::nullopt,
                    get_last_unaffected_epoch(get_next_request_time() + map_advance)});
  reviews_.schedule_review(terminal.user, expiry);
}

void ClaimSender::revoke_modulation(const Terminal& terminal, AccessNodeId node, Floor terms) {
  queues_[node].claims.push_back(
      {{terminal.user, terminal.admission.region, ClaimKind::revocation, {terms.beam, terms.cqi}}});
}

bool ClaimSender::try_claim_standby(const Terminal& terminal, AccessNodeId node) {
  ClaimState& state = states_[terminal.user];
  if (std::ranges::count(state.claims, node, &PendingClaim::node) > 0) return false;
  state.standby_node = node;
  state.standby_expiry = clock_.get_time() + restore_deadline;
  Claim claim{terminal.user, terminal.admission.region, ClaimKind::share};
  claim.weight = terminal.admission.terms.weight;
  queues_[node].claims.push_back({claim, terminal.get_token()});
  return true;
}

void ClaimSender::set_transmission_count(AccessNodeId node, int min_count) {
  int& count = queues_[node].transmission_count;
  count = std::max(count, min_count);
}

void ClaimSender::add_rank_claim(UserId user, AccessNodeId node) {
  std::vector<RankClaim>& rank_claims = states_[user].rank_claims;
  const bool is_repeat =
      std::erase_if(rank_claims, [&](const RankClaim& claim) { return claim.node == node; }) > 0;
  if (!is_repeat) add_redundancy(node);
  rank_claims.push_back({node, get_next_request_time(), clock_.get_time() + rank_claim_timeout});
}

bool ClaimSender::can_use_guarantees(AccessNodeId node) const {
  return rooms_.get_round_trips().get_timeout_extension(node) + 2 * room_query_interval <
         first_map_offset + epoch_duration - last_map_offset;
}

ClaimState ClaimSender::update_state(const Terminal& terminal) {
  const auto stored = states_.find(terminal.user);
  if (stored == states_.end()) return {};
  ClaimState& state = stored->second;
  erase_rows(state.claims, [&](const PendingClaim& pending) {
    const Link* link = terminal.find_link(pending.node);
    const bool is_preempted = link && link->grant.floor.preempted &&
                              !pending.claim.floor.is_empty() &&
                              link->version > get_last_mapped_epoch(pending.request_time);
    if (clock_.get_time() >= pending.expiry && !pending.claim.floor.is_empty() &&
        !pending.is_granted && !pending.is_refused && nodes_.get_node(pending.node).is_announcing())
      loss_time_ = clock_.get_time();
    if (clock_.get_time() >= pending.expiry && pending.claim.is_release() && link &&
        link->grant.floor.kind == FloorKind::confirmed)
      state.overdue_releases.push_back({pending.node, pending.request_time + max_claim_age});
    return clock_.get_time() >= pending.expiry || is_preempted ||
           (get_last_mapped_epoch(clock_.get_time()) > pending.outdated_epoch &&
            is_shown_by_map(pending.claim, link));
  });
  erase_rows(state.notices, [&](const PreemptionNotice& notice) {
    const Link* link = terminal.find_link(notice.node);
    return get_last_mapped_epoch(clock_.get_time()) >= notice.epoch || !link ||
           state.get_held_floor(*link).unit_count <= notice.kept_units;
  });
  erase_rows(state.rank_claims, [&](const RankClaim& claim) {
    const Link* link = terminal.find_link(claim.node);
    return !state.find_claim(claim.node) && (!link || state.get_held_floor(*link).is_empty());
  });
  erase_rows(state.guarantee_requests, [&](const GuaranteeRequest& request) {
    return get_last_mapped_epoch(clock_.get_time()) > get_last_mapped_epoch(request.request_time);
  });
  erase_rows(state.overdue_releases,
             [&](const OverdueRelease& release) { return clock_.get_time() >= release.expiry; });
  for (const OverdueRelease& release : state.overdue_releases)
    reviews_.schedule_review(terminal.user, release.expiry);
  if (!state.guarantee_requests.empty())
    reviews_.schedule_review(terminal.user, get_end_of_maps(clock_.get_time()));
  for (const PendingClaim& pending : state.claims) {
    reviews_.schedule_review(terminal.user, pending.expiry);
  }
  for (const PreemptionNotice& notice : state.notices) {
    reviews_.schedule_review(terminal.user, get_epoch_start(notice.epoch));
  }
  if (clock_.get_time() >= state.standby_expiry) state.standby_node.reset();
  if (state.standby_node) reviews_.schedule_routine_review(terminal.user, state.standby_expiry);
  if (!state.claims.empty() || !state.notices.empty() || !state.rank_claims.empty() ||
      !state.guarantee_requests.empty() || !state.overdue_releases.empty() || state.standby_node)
    return state;
  states_.erase(stored);
  shrink_if_sparse(states_);
  return {};
}

bool ClaimSender::handle_reply(AccessNodeId node, const wire::ClaimReply& reply) {
  const auto results = decode_rows<ClaimResult>(reply.results());
  const auto is_local = [&](const ClaimResult& result) {
    return terminals_.contains_user(result.user);
  };
  const Epoch max_offset = max_claim_age / epoch_duration;
  if (!results || !std::ranges::all_of(*results, is_local) ||
      reply.epoch() > clock_.get_current_epoch() + max_offset || !rooms_.apply_reply(node, reply)) {
    return false;
  }
  unanswered_requests_.erase(node);
  // These outcomes can also be notices, which follow no request.
  const auto is_prompt = [](const ClaimResult& result) {
    return result.outcome != ClaimOutcome::preempted && result.outcome != ClaimOutcome::full;
  };
  if (std::ranges::any_of(*results, is_prompt) && !nodes_.get_node(node).is_suspected())
    rooms_.get_round_trips().add_sample(node, clock_.get_time() - Time{reply.request_us()});
  for (const ClaimResult& result : *results) apply_result(node, reply, result);
  return true;
}

void ClaimSender::apply_result(AccessNodeId node, const wire::ClaimReply& reply,
                               const ClaimResult& result) {
  spdlog::debug("user {} hears from node {}: outcome {}, {} kept units, epoch {}",
                to_index(result.user), to_index(node), to_index(result.outcome), result.kept_units,
                reply.epoch() + result.delay_epochs);
  const auto erase_notice = [&] {
    erase_rows(states_[result.user].notices,
               [&](const PreemptionNotice& notice) { return notice.node == node; });
  };
  if (result.outcome == ClaimOutcome::preempted) {
    erase_notice();
    states_[result.user].notices.push_back(
        {node, result.kept_units, reply.epoch() + result.delay_epochs});
    if (result.kept_units < units_per_beam) {
      states_[result.user].preemption_epoch = reply.epoch() + result.delay_epochs;
      reviews_.note_preemption(result.user, reply.epoch() + result.delay_epochs);
    }
    return reviews_.request_review(result.user, Priority::urgent);
  }
  const auto stored = states_.find(result.user);
  if (stored == states_.end()) return;
  const bool is_in_next_map =
      result.outcome == ClaimOutcome::guaranteed || result.outcome == ClaimOutcome::held;
  const bool is_granted = is_in_next_map || result.outcome == ClaimOutcome::granted;
  for (GuaranteeRequest& request : stored->second.guarantee_requests) {
    if (request.node != node || request.request_time > Time{reply.request_us()}) continue;
    if (result.outcome == ClaimOutcome::full) request.guaranteed_epoch.reset();
    if (result.outcome != ClaimOutcome::guaranteed) continue;
    request.guaranteed_epoch = reply.epoch();
    reviews_.request_review(result.user, Priority::urgent);
  }
  if (is_granted) {
    erase_rows(stored->second.rank_claims, [&](const RankClaim& claim) {
      return claim.node == node && claim.request_time <= Time{reply.request_us()};
    });
  }
  for (PendingClaim& pending : stored->second.claims) {
    if (pending.node != node || pending.request_time > Time{reply.request_us()}) continue;
    // The node repeats a notice that still holds after the claim.
    if (pending.guaranteed_epoch && result.outcome == ClaimOutcome::full) {
      stored->second.preemption_epoch = reply.epoch();
      reviews_.note_preemption(result.user, reply.epoch());
    }
    pending.guaranteed_epoch = is_in_next_map ? std::optional(reply.epoch()) : std::nullopt;
    pending.is_granted = is_granted;
    if (pending.is_granted) {
      erase_notice();
      erase_rows(stored->second.overdue_releases,
                 [&](const OverdueRelease& release) { return release.node == node; });
    }
    if (is_in_next_map && pending.previous_floor.beam != pending.claim.floor.beam)
      pending.previous_floor = {};
    // An unauthorized claim stays pending, so that it is not repeated at once.
    pending.is_refused = result.outcome == ClaimOutcome::full;
    pending.expiry =
        clock_.get_time() + (result.outcome == ClaimOutcome::unauthorized ? share_claim_timeout
                                                                          : granted_claim_timeout);
    if (pending.is_refused || is_in_next_map ||
        (pending.is_granted && terminals_.get_terminal(result.user).has_contended_floor()))
      reviews_.request_review(result.user, Priority::urgent);
  }
}

void ClaimSender::send_request(AccessNodeId node, const NodeQueue& queue) {
  const RoomQuery& query = queue.query;
  wire::Message message;
  const auto send_message = [&] {
    for (int count = 0; count < queue.transmission_count; ++count)
      sender_.send_message(node, message);
  };
  wire::ClaimRequest& request = *message.mutable_claim_request();
  request.set_sent_us(request_time_.count());
  std::size_t byte_count = 0;
  for (const auto& [claim, token] : queue.claims) {
    if (byte_count >= row_budget_bytes) {
      send_message();
      request.clear_claims();
      request.clear_tokens();
      byte_count = 0;
    }
    byte_count += append_row(*request.mutable_claims(), claim);
    if (token) byte_count += append_row(*request.mutable_tokens(), *token);
  }
  // The query is last, so that its answer counts all claims with this `sent_us`.
  request.set_beam_mask(query.beam_mask);
  request.set_waiting_beam_mask(query.waiting_beam_mask);
  for (const RegionId region : query.regions) request.add_regions(to_index(region));
  send_message();
}

// A node that lacks CPU time looks like a failed one, and requests would keep it from catching up.
bool ClaimSender::try_count_request(AccessNodeId node) {
  UnansweredRequests& requests = unanswered_requests_[node];
  const Duration elapsed = clock_.get_time() - requests.last_send_time;
  if (nodes_.get_node(node).is_announcing() || elapsed >= max_claim_age) requests = {};
  if (requests.request_count >= max_unanswered_request_count && elapsed < epoch_duration)
    return false;
  requests = {requests.request_count + 1, clock_.get_time()};
  return true;
}

void ClaimSender::flush_requests() {
  if (congestion_.is_congested() && clock_.get_time() < next_flush_ && !rooms_.has_queries())
    return;
  for (auto& [node, query] : rooms_.take_queries()) {
    queues_[node].query.beam_mask |= query.beam_mask;
    queues_[node].query.waiting_beam_mask |= query.waiting_beam_mask;
    queues_[node].query.regions.merge(query.regions);
  }
  if (queues_.empty()) return;
  next_flush_ = get_next_uplink_instant(clock_.get_time());
  request_time_ = get_next_request_time();
  for (auto& [node, queue] : std::exchange(queues_, {})) {
    if (try_count_request(node)) {
      send_request(node, queue);
    } else {
      queues_[node] = std::move(queue);
    }
  }
}

}  // namespace skylease::terminal
