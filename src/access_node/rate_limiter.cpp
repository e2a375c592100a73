#include "access_node/rate_limiter.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <numeric>

#include "core/hash_tables.hpp"
#include "core/random.hpp"
#include "radio/link_budget.hpp"

namespace skylease::access_node {
namespace {

/// Unless capacity is scarce, a node asks for this much more than its links could use, so that most
/// arrivals need no request.
constexpr double demand_margin = 1.05;
/// Every node that is awake holds this many units in reserve.
constexpr int reserve_unit_count = 2;
/// A copy starts only if this multiple of its rate is spare, so that it does not follow each
/// change.
constexpr int copy_start_margin = 4;

LinkShare limit_share(LinkShare share, int unit_count) {
  share.cap_units =
      std::min<int>(share.cap_units, std::max<int>(unit_count, share.floor.unit_count));
  if (share.is_copy && unit_count == 0) share.cap_units = 0;
  return share;
}

}  // namespace

std::int64_t RateLimiter::Link::get_rate_bps(int unit_count) const {
  return std::int64_t{get_unit_rate_bps(share.cqi, bandwidth)} * unit_count;
}

std::int64_t RateLimiter::Link::get_pinned_bps(Epoch epoch) const {
  return std::max(get_floor_bps(), announced_end > epoch ? allowance_bps : 0);
}

void RateLimiter::begin_epoch(Epoch epoch, const RateBudget& budget) {
  // After a step of the clock, the node is silent until all earlier grants have expired.
  const bool has_stepped_back = epoch <= epoch_;
  const Epoch max_count = std::ssize(quarantined_bps_);
  const Epoch count = has_stepped_back ? max_count : std::min(epoch - epoch_, max_count);
  std::fill(std::shift_left(quarantined_bps_.begin(), quarantined_bps_.end(), count),
            quarantined_bps_.end(), 0);
  if (has_stepped_back) {
    for (Link& link : links_) link.announced_end = epoch;
  }
  epoch_ = epoch;
  budget_ = budget;
}

std::optional<LinkShare> RateLimiter::set_link(UserId user, std::optional<LinkShare> share) {
  const auto count_link = [&](const Link& link, int sign) {
    if (link.share.is_copy) return;
    beam_levels_[link.share.beam].change_lease(link.share.floor.unit_count, link.share.cap_units,
                                               link.share.weight, sign);
  };
  auto entry = indexes_.find(user);
  if (entry != indexes_.end()) count_link(links_[entry->second], -1);
  if (share && share->cap_units > 0) {
    if (entry == indexes_.end()) {
      entry = indexes_.emplace(user, links_.size()).first;
      links_.push_back({.user = user, .bandwidth = bandwidth_, .announced_end = epoch_});
    }
    Link& link = links_[entry->second];
    link.share = *share;
    count_link(link, 1);
    return limit_share(*share, link.get_allowed_units());
  }
  if (entry == indexes_.end()) return share;
  const std::size_t index = entry->second;
  lower_allowance(links_[index], 0);
  links_[index] = links_.back();
  indexes_[links_[index].user] = index;
  links_.pop_back();
  indexes_.erase(user);
  return share;
}

void RateLimiter::lower_allowance(Link& link, std::int64_t allowance_bps) {
  if (allowance_bps >= link.allowance_bps) return;
  for (Epoch epoch = epoch_; epoch < link.announced_end; ++epoch)
    quarantined_bps_[epoch - epoch_] += link.allowance_bps - allowance_bps;
  link.allowance_bps = allowance_bps;
}

std::int64_t RateLimiter::get_unquarantined_bps(Epoch offset, const Rates& rates_bps) const {
  std::int64_t rate_bps = std::ranges::min(rates_bps);
  for (Epoch index = offset; index < std::ssize(rates_bps); ++index)
    rate_bps = std::min(rate_bps, rates_bps[index - offset] - quarantined_bps_[index]);
  return rate_bps;
}

std::int64_t RateLimiter::compute_available_bps(Epoch offset, const Rates& rates_bps) const {
  std::int64_t rate_bps = get_unquarantined_bps(offset, rates_bps);
  for (const Link& link : links_) rate_bps -= link.get_pinned_bps(epoch_ + offset);
  return rate_bps;
}

bool RateLimiter::take_rate(UserId user, std::int64_t floor_bps,
                            std::int64_t& available_bps) const {
  const auto entry = indexes_.find(user);
  if (entry != indexes_.end()) floor_bps -= links_[entry->second].get_pinned_bps(epoch_);
  if (floor_bps <= 0) return true;
  if (floor_bps > available_bps) return false;
  available_bps -= floor_bps;
  return true;
}

std::int64_t RateLimiter::get_allowance_bps(UserId user) const {
  const auto entry = indexes_.find(user);
  return entry == indexes_.end() ? 0 : links_[entry->second].allowance_bps;
}

std::uint32_t RateLimiter::count_withheld_shares(BeamIndex beam) const {
  if (!budget_.is_scarce || level_units_ >= beam_levels_[beam].get_level()) return 0;
  const int unused_units = std::max(units_per_beam - target_sums_[beam], 0);
  return static_cast<std::uint32_t>(
      static_cast<float>(unused_units) /
      std::max(level_units_ * (1 + static_cast<float>(tunables_.share_tolerance)), 1.0F));
}

std::int64_t RateLimiter::sum_allowances_bps() const {
  std::int64_t sum_bps = 0;
  for (const Link& link : links_) sum_bps += link.allowance_bps;
  return sum_bps;
}

std::vector<RateLimiter::Link*> RateLimiter::list_demands() {
  boost::container::small_vector<int, default_beam_count> used_units(beam_levels_.size());
  auto copy_units = used_units;
  std::vector<Link*> copies;
  for (Link& link : links_) {
    const LinkShare& share = link.share;
    link.target_units = 0;
    if (share.is_copy) {
      copies.push_back(&link);
    } else {
      used_units[share.beam] +=
          std::clamp<int>(static_cast<int>(tunables_.copy_level_units) * share.weight,
                          share.floor.unit_count, share.cap_units);
    }
  }
  // As on a beam, the copies that have units keep them.
  std::ranges::stable_partition(copies, [](const Link* copy) { return copy->allowance_bps > 0; });
  std::int64_t copy_bps = 0;
  std::erase_if(copies, [&](const Link* copy) {
    const LinkShare& share = copy->share;
    if (used_units[share.beam] + copy_units[share.beam] + share.cap_units > units_per_beam)
      return true;
    copy_units[share.beam] += share.cap_units;
    copy_bps += copy->get_rate_bps(share.cap_units);
    return false;
  });
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(std::ssize(beam_levels_)); ++beam)
    beam_levels_[beam].set_external_load(copy_units[beam], 0);

  shares_.clear();
  share_demand_ = {.standby_bps =
                       std::int64_t{reserve_unit_count} * get_unit_rate_bps(max_cqi, bandwidth_)};
  double elastic_bps = static_cast<double>(copy_bps);
  for (const Link& link : links_) {
    const LinkShare& share = link.share;
    if (share.is_copy) continue;
    const int min_units = std::max<int>(share.floor.unit_count, 1);
    const auto weight = static_cast<float>(share.weight);
    const float beam_units = std::clamp<float>(weight * beam_levels_[share.beam].get_level(),
                                               static_cast<float>(min_units), share.cap_units);
    shares_.push_back({share.beam, static_cast<int>(link.get_rate_bps(1)), min_units,
                       share.cap_units, weight, beam_units, 0, link.get_allowed_units()});
    if (share.floor.unit_count == 0) share_demand_.standby_bps += link.get_rate_bps(1);
    if (share.cap_units > min_units) share_demand_.weight += weight;
    elastic_bps += (static_cast<double>(beam_units) - min_units) * shares_.back().unit_rate_bps;
  }
  share_demand_.elastic_bps =
      static_cast<std::int64_t>(elastic_bps * (budget_.is_scarce ? 1 : demand_margin));
  // Copies alone must also get capacity from a gateway that is not full.
  if (copy_bps > 0) share_demand_.weight = std::max(share_demand_.weight, 1.0);
  return copies;
}

std::int64_t RateLimiter::select_copies(std::span<Link* const> copies, std::int64_t spare_bps,
                                        std::int64_t retainable_bps) {
  std::int64_t sum_bps = 0;
  const bool has_spare_for_all =
      std::accumulate(copies.begin(), copies.end(), std::int64_t{0},
                      [](std::int64_t sum, const Link* copy) {
                        return sum + copy->get_rate_bps(copy->share.cap_units);
                      }) <= spare_bps;
  for (Link* copy : copies) {
    const std::int64_t rate_bps = copy->get_rate_bps(copy->share.cap_units);
    const int margin = has_spare_for_all || copy->allowance_bps > 0 ? 1 : copy_start_margin;
    if (sum_bps + margin * rate_bps > spare_bps) continue;
    // A new copy can be all that serves its minimum, so its terminal must be able to retain it.
    if (copy->allowance_bps == 0) {
      if (rate_bps > retainable_bps) continue;
      retainable_bps -= rate_bps;
    }
    copy->target_units = copy->share.cap_units;
    sum_bps += rate_bps;
  }
  return sum_bps;
}

// A new link goes first: its user can have lost another, and has a deadline for its first unit.
std::vector<RateLimiter::Link*> RateLimiter::assign_turns(std::int64_t rate_bps) {
  std::vector<Link*> waiting;
  for (Link& link : links_) {
    link.target_units = link.share.floor.unit_count;
    rate_bps -= link.get_floor_bps();
    if (link.target_units == 0 && !link.share.is_copy) waiting.push_back(&link);
  }
  std::ranges::stable_sort(waiting, {}, &Link::turn_epoch);
  for (Link* link : waiting) {
    rate_bps -= link->get_rate_bps(1);
    if (rate_bps < 0) break;
    link->target_units = 1;
  }
  std::erase_if(waiting, [](const Link* link) { return link->target_units == 0; });
  return waiting;
}

void RateLimiter::update_allowances(std::int64_t awaited_bps, std::int64_t retainable_bps,
                                    Placement& placement) {
  const std::vector<Link*> copies = list_demands();
  std::int64_t rate_bps = budget_.get_min_bps() - awaited_bps;
  std::vector<Link*> turns;
  if (sum_rates_at_level(shares_, 0) > static_cast<double>(rate_bps)) {
    turns = assign_turns(rate_bps);
    level_units_ = 0;
  } else {
    if (!copies.empty()) {
      const double used_bps =
          sum_rates_at_level(shares_, static_cast<float>(tunables_.copy_level_units));
      rate_bps -= select_copies(copies, rate_bps - static_cast<std::int64_t>(std::ceil(used_bps)),
                                retainable_bps);
    }
    level_units_ = balance_rates(shares_, rate_bps, static_cast<float>(tunables_.share_tolerance),
                                 mix_bits(epoch_));
    for (auto share = shares_.begin(); Link & link : links_) {
      if (!link.share.is_copy) link.target_units = share++->unit_count;
    }
  }
  std::ranges::fill(target_sums_, 0);
  for (const Link& link : links_) target_sums_[link.share.beam] += link.target_units;
  std::vector<int> previous_units(links_.size());
  std::ranges::transform(links_, previous_units.begin(), &Link::get_allowed_units);
  apply_targets(awaited_bps, turns);
  for (auto previous = previous_units.begin(); const Link& link : links_) {
    if (*previous++ != link.get_allowed_units())
      placement.set_link(link.user, limit_share(link.share, link.get_allowed_units()));
  }
}

// Targets fit the budget, but a rate in quarantine is not available yet. Floors do not wait for it.
void RateLimiter::apply_targets(std::int64_t awaited_bps, std::span<Link* const> turns) {
  for (Link& link : links_) {
    lower_allowance(link, link.get_rate_bps(link.target_units));
    link.allowance_bps = std::max(link.allowance_bps, link.get_floor_bps());
  }
  std::int64_t spare_bps = get_unquarantined_bps(0, budget_.rates_bps) - sum_allowances_bps();
  for (const int kept_units : {1, 0}) {
    for (Link& link : links_) {
      if (spare_bps >= 0) break;
      if (link.announced_end > epoch_) continue;
      const std::int64_t previous_bps = link.allowance_bps;
      const std::int64_t kept_bps = std::max(link.get_floor_bps(), link.get_rate_bps(kept_units));
      lower_allowance(link, link.share.is_copy ? 0 : std::max(kept_bps, previous_bps + spare_bps));
      spare_bps += previous_bps - link.allowance_bps;
    }
  }
  const auto raise_allowance = [&](Link& link, int max_units) {
    const std::int64_t missing_bps =
        link.get_rate_bps(std::min(link.target_units, max_units)) - link.allowance_bps;
    if (missing_bps <= 0 || (link.share.is_copy && (max_units == 1 || missing_bps > spare_bps)))
      return;
    const std::int64_t added_bps = std::clamp<std::int64_t>(spare_bps, 0, missing_bps);
    link.allowance_bps += added_bps;
    spare_bps -= added_bps;
  };
  // Each turn leaves a rate in quarantine, so turns would take the awaited rate in every epoch.
  if (!turns.empty()) spare_bps -= awaited_bps;
  for (Link* link : turns) raise_allowance(*link, 1);
  for (const int max_units : {1, units_per_beam}) {
    for (Link& link : links_) raise_allowance(link, max_units);
    spare_bps -= awaited_bps;
  }
}

void RateLimiter::end_epoch(const Placement& placement) {
  for (Link& link : links_) {
    if (link.get_allowed_units() == 0) continue;
    link.turn_epoch = epoch_;
    link.announced_end =
        std::max(link.announced_end, epoch_ + placement.get_renewal_epochs(link.user));
  }
  Rates next_rates_bps;
  next_rates_bps.fill(budget_.next_bps);
  next_available_bps_ = compute_available_bps(1, next_rates_bps);
  shrink_if_sparse(indexes_);
}

}  // namespace skylease::access_node
