#include "access_node/claim_service.hpp"

#include <algorithm>
#include <limits>

#include "access_node/validation.hpp"
#include "core/timing.hpp"
#include "radio/link_budget.hpp"

namespace skylease::access_node {
namespace {

/// Later than every admission. A user that was released meanwhile can so take only spare units.
constexpr std::uint32_t expired_admission_epoch = std::numeric_limits<std::int32_t>::max();

}  // namespace

std::optional<Rank> ClaimService::authorize_claim(const Claim& claim,
                                                  std::span<const AdmissionToken> tokens,
                                                  const NodeStatus& status) {
  if (claim.is_release()) return Rank{};
  if (std::ranges::count(status.fenced_regions, claim.region) == 0) return std::nullopt;
  if (claim.is_share()) {
    const Lease* lease = links_.get_leases().find_lease(claim.region, claim.user);
    if (lease && !lease->tentative) return Rank{};
  }
  const auto token = std::ranges::find(tokens, claim.user, &AdmissionToken::user);
  if (token == tokens.end() ||
      !is_token_authentic(token_key_, *token, status.next_map_epoch, secondary_keys_)) {
    return std::nullopt;
  }
  // Only a leader renews tokens, so an expiry during its absence says nothing about the admission.
  const bool has_expired = status.next_map_epoch >= token->expiry_epoch;
  if (has_expired) {
    expired_token_regions_.insert(claim.region);
    if (std::ranges::count(status.leaderless_regions, claim.region) == 0) return std::nullopt;
  }
  const bool is_minimum = claim.is_minimum();
  const std::uint32_t max_units = is_minimum
                                      ? get_required_units(token->min_rate_bps, claim.floor.cqi,
                                                           links_.get_floors().get_bandwidth())
                                      : 1;
  if (claim.floor.unit_count > max_units) return std::nullopt;
  const FloorKind kind = is_minimum ? FloorKind::confirmed : FloorKind::first_unit;
  if (has_expired) return Rank{kind, 0, expired_admission_epoch, claim.user};
  return Rank{kind, token->priority, std::max(token->admission_epoch, claim.entry_epoch),
              claim.user};
}

bool ClaimService::handle_request(TerminalHostId host, const wire::ClaimRequest& request,
                                  const NodeStatus& status) {
  const std::optional<DecodedClaims> decoded = decode_claims(self_, host, request);
  if (!decoded) return false;
  const Time sent{request.sent_us()};
  const Time now = get_epoch_start(status.next_map_epoch);
  Time& highest_time = request_times_.try_emplace(host, Time::min()).first->second;
  if (sent < std::max(highest_time, now - max_claim_age) || sent > now + max_claim_age) return true;
  const bool is_early = get_last_mapped_epoch(sent) >= status.next_map_epoch;
  if (is_early && !decoded->claims.empty()) {
    if (early_requests_.size() < self_.limits.max_early_request_count)
      early_requests_.emplace_back(host, request);
    return true;
  }
  if (!decoded->claims.empty()) highest_time = sent;

  std::vector<ClaimResult> results;
  BeamMask beam_mask = request.beam_mask();
  visit_prefetched(links_, decoded->claims, &Claim::user, [&](const Claim& claim) {
    const std::optional<Rank> rank = authorize_claim(claim, decoded->tokens, status);
    const ClaimOutcome outcome = rank
                                     ? links_.apply_claim(claim, *rank, get_last_mapped_epoch(sent))
                                     : ClaimOutcome::unauthorized;
    if (outcome == ClaimOutcome::full) beam_mask |= to_beam_mask(claim.floor.beam);
    ++(rank && outcome != ClaimOutcome::full ? granted_count_ : refused_count_);
    // The next map is the result of a granted share or release.
    if (outcome != ClaimOutcome::granted || !claim.floor.is_empty()) {
      results.push_back({claim.user, outcome});
    }
  });
  const auto beam_count = static_cast<BeamIndex>(self_.network.get_beam_count(self_.id));
  for (BeamIndex beam = 0; beam < beam_count; ++beam) {
    // After a pause, the overdue map can show a waiter that it still has a floor.
    if (!is_early && (request.waiting_beam_mask() >> beam & 1) != 0) links_.note_waiter(beam);
  }
  // Behind a backlog, rooms would attract further claims and results would have timed out.
  const bool has_backlog = self_.context.get_input_delay() > room_lifetime;
  if (!has_backlog && (!results.empty() || beam_mask != 0))
    send_reply(host, results, beam_mask, status);
  send_notices(status);
  return true;
}

void ClaimService::handle_map(const NodeStatus& status) {
  // Even an empty deque allocates.
  if (!early_requests_.empty()) {
    for (const auto& [host, request] : std::exchange(early_requests_, {}))
      handle_request(host, request, status);
  }
  send_notices(status);
}

void ClaimService::send_notices(const NodeStatus& status) {
  std::map<TerminalHostId, std::vector<ClaimResult>> notices;
  for (const ClaimResult& notice : links_.take_notices(status.next_map_epoch)) {
    notices[self_.network.get_terminal_host(notice.user)].push_back(notice);
  }
  for (const auto& [host, results] : notices) send_reply(host, results, 0, status);
}

void ClaimService::send_reply(TerminalHostId host, std::span<const ClaimResult> results,
                              BeamMask beam_mask, const NodeStatus& status) {
  if (!status.is_serving) return;
  wire::Message message;
  wire::ClaimReply& reply = *message.mutable_claim_reply();
  const auto request_time = request_times_.find(host);
  if (request_time != request_times_.end()) reply.set_request_us(request_time->second.count());
  reply.set_epoch(status.next_map_epoch);
  reply.set_draining(status.is_draining);
  for (const RegionId region : status.fenced_regions) reply.add_fenced_regions(to_index(region));
  const auto send_message = [&] { router_.send_message(host, message); };

  // The rooms go first, so that a terminal's reaction to its result can use them.
  const FloorTable& floors = links_.get_floors();
  if (floors.get_rates() && beam_mask != 0)
    *reply.mutable_backhaul_room() = encode_backhaul_room(floors.get_rates()->describe_room());
  const auto beam_count = static_cast<BeamIndex>(self_.network.get_beam_count(self_.id));
  for (BeamIndex beam = 0; beam < beam_count; ++beam) {
    if ((beam_mask >> beam & 1) == 0) continue;
    wire::BeamRoom room;
    room.set_beam(beam);
    room.set_reassignable(links_.get_placement().is_reassignable(beam));
    room.set_free_units(floors.get_free_units(beam));
    // Between maps, terminals preempt only for the map after the guarantees.
    for (const RankedUnits& row : floors.list_lowest_ranks(beam, !is_between_maps(status.time))) {
      append_row(*room.mutable_lowest_ranks(), row);
    }
    if (reply.ByteSizeLong() + room.ByteSizeLong() > row_budget_bytes) {
      send_message();
      reply.clear_rooms();
      reply.clear_backhaul_room();
    }
    *reply.add_rooms() = std::move(room);
  }
  if (reply.rooms_size() > 0) send_message();
  reply.clear_rooms();
  reply.clear_backhaul_room();
  reply.clear_fenced_regions();
  split_rows(results, *reply.mutable_results(), send_message);
}

void ClaimService::add_metrics(Metrics& metrics) const {
  metrics["accepted_restores_total"] = granted_count_;
  metrics["refused_restores_total"] = refused_count_;
}

}  // namespace skylease::access_node
