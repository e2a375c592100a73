#include "scheduler/hedging.hpp"

#include <optional>
#include <tuple>

namespace skylease::scheduler {
namespace {

/// Bounds the leases that hedges add to the plans of a storm.
constexpr std::size_t max_hedged_user_count = 1024;
/// A terminal that is still unserved reports again within this time.
constexpr Epoch hedge_epochs = 8;
/// The number of access nodes of which any one suffices for the user.
constexpr int path_count = 4;
/// Up to this size, a hedge takes a lower modulation, so that it also survives a fade.
constexpr std::uint32_t max_robust_units = 16;

bool is_path(const UserState& user, const Lease& lease) {
  return (user.has_minimum() ? lease.floor_units : lease.cap_units) > 0;
}

/// A hedge gets a floor only on a beam that stays mostly free, where no minimum lacks the units.
std::optional<Lease> make_hedge(const UserState& user, const Candidate& candidate,
                                const PlannedLink* link) {
  const std::uint32_t rate_bps = std::max(user.terms.min_rate_bps, 1U);
  Lease lease = link ? link->lease : Lease{};
  if (lease.cap_units == 0) {
    lease.beam = candidate.beam;
    lease.cqi = candidate.margin_cqi;
    while (lease.cqi > 1 && get_required_units(rate_bps, lease.cqi - 1) <= max_robust_units) {
      --lease.cqi;
    }
  }
  if (is_path(user, lease) || lease.beam != candidate.beam ||
      candidate.visible_epochs <= 2 * hedge_epochs) {
    return std::nullopt;
  }
  // Within the link limit, a turn on one unit suffices for a user without a minimum.
  if (link && !user.has_minimum()) {
    lease.cap_units = 1;
    return lease;
  }
  const std::int64_t unit_count = get_required_units(rate_bps, lease.cqi);
  const int min_free_units = candidate.shortage ? units_per_beam * 9 / 10 : units_per_beam / 2;
  if (candidate.free_floor_units - unit_count < min_free_units) return std::nullopt;
  lease.floor_units = static_cast<std::uint16_t>(unit_count);
  lease.cap_units = std::max(lease.cap_units, lease.floor_units);
  lease.reserve_units = 0;
  lease.protected_node = {};
  lease.protection = true;
  return lease;
}

/// A node that seems to have failed comes last. It still serves at once if it returns. Among new
/// ones, that of the last report is known to have worked.
auto rank_candidate(const UserState& user, const Candidate& candidate, const PlannedLink* link) {
  return std::tuple(link != nullptr, candidate.responsive, !candidate.avoided,
                    candidate.link != nullptr, candidate.node == user.uplink_node,
                    candidate.is_durable(), candidate.cqi);
}

/// Returns false if no candidate can take a hedge.
bool add_best_hedge(const UserState& user, std::span<const Candidate> candidates,
                    PlannedLinks& links) {
  std::optional<decltype(rank_candidate(user, {}, nullptr))> best_rank;
  PlannedLink best;
  for (const Candidate& candidate : candidates) {
    const PlannedLink* link = find_link(links, candidate.node);
    if (!link && links.size() == PlannedLinks::static_capacity) continue;
    const std::optional<Lease> lease = make_hedge(user, candidate, link);
    if (const auto rank = rank_candidate(user, candidate, link); lease && rank > best_rank) {
      best_rank = rank;
      best = {candidate.node, *lease};
    }
  }
  if (!best_rank) return false;
  if (PlannedLink* link = find_link(links, best.node)) {
    link->lease = best.lease;
  } else {
    links.push_back(best);
  }
  return true;
}

}  // namespace

bool Hedging::update_end_epoch(const UserState& user, bool is_waiting, Epoch epoch) {
  const bool needs_units = user.phase == UserPhase::admitted && user.get_offered_rate_bps() > 0 &&
                           (!user.suspended || user.shortfall);
  const auto found = end_epochs_.find(user.id);
  if (found == end_epochs_.end()) {
    return is_waiting && needs_units && end_epochs_.size() < max_hedged_user_count &&
           end_epochs_.emplace(user.id, epoch + hedge_epochs).second;
  }
  if (is_waiting) found->second = epoch + hedge_epochs;
  if (!needs_units || epoch >= found->second) end_epochs_.erase(found);
  return true;
}

void add_hedges(const UserState& user, std::span<const Candidate> candidates, PlannedLinks& links) {
  auto count = std::ranges::count_if(
      links, [&](const PlannedLink& link) { return is_path(user, link.lease); });
  while (count < path_count && add_best_hedge(user, candidates, links)) ++count;
}

}  // namespace skylease::scheduler
