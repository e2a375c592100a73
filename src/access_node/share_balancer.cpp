#include "access_node/share_balancer.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <tuple>
#include <utility>

#include "core/timing.hpp"

namespace skylease::access_node {
namespace {

/// Grants within the tolerance grow once more units than this are unused.
constexpr int max_unused_units = 250;
/// A correction leaves this many units unused, so that the next arrivals change no other grant.
constexpr int headroom_units = 100;
constexpr float max_level_drift = 0.05F;

float scale_level(float level, const ShareRequest& request) {
  return level * static_cast<float>(request.weight);
}

int clamp_units(float units, const ShareRequest& request) {
  return std::clamp<int>(static_cast<int>(units), std::max<int>(request.floor_units, 1),
                         request.cap_units);
}

}  // namespace

ShareIndex ShareBalancer::add_request(const ShareRequest& request) {
  if (unused_indexes_.empty()) {
    unused_indexes_.push_back(entries_.size());
    entries_.emplace_back();
  }
  const ShareIndex index = unused_indexes_.back();
  unused_indexes_.pop_back();
  entries_[index].turn_age = turn_wait_epochs - 1;
  entries_[index].had_turn = false;
  update_request(index, request);
  return index;
}

void ShareBalancer::update_request(ShareIndex index, const ShareRequest& request) {
  Entry& entry = entries_[index];
  count_entry(entry, -1);
  entry.request = request;
  if (!entry.shares_level()) entry.target_units = 0;
  count_entry(entry, 1);
  mark_changed(entry);
  if (entry.shares_level()) levels_.try_emplace(request.region);
}

void ShareBalancer::remove_request(ShareIndex index) {
  update_request(index, {});
  unused_indexes_.push_back(index);
}

void ShareBalancer::set_awaited_units(int unit_count) {
  const int difference = unit_count - std::exchange(awaited_units_, unit_count);
  target_sum_ += difference;
  cap_sum_ += difference;
  copy_level_share_sum_ += difference;
  awaited_units_changed_ |= difference != 0;
}

void ShareBalancer::count_entry(const Entry& entry, int sign) {
  const ShareRequest& request = entry.request;
  target_sum_ += sign * entry.target_units;
  if (!entry.shares_level()) {
    copy_target_sum_ += sign * entry.target_units;
    return;
  }
  cap_sum_ += sign * request.cap_units;
  copy_level_share_sum_ += sign * clamp_units(scale_level(copy_level_units_, request), request);
  if (request.floor_units == 0) best_effort_count_ += sign;
  if (sign > 0) {
    water_level_.add_lease(request.floor_units, request.cap_units, request.weight);
  } else {
    water_level_.remove_lease(request.floor_units, request.cap_units, request.weight);
  }
}

void ShareBalancer::mark_changed(Entry& entry) {
  if (!std::exchange(entry.changed, true)) changed_indexes_.push_back(&entry - entries_.data());
}

void ShareBalancer::set_target(Entry& entry, int target_units) {
  const int difference = target_units - entry.target_units;
  if (difference == 0) return;
  if (entry.request.is_copy) copy_target_sum_ += difference;
  target_sum_ += difference;
  entry.target_units = target_units;
  entry.turn_age = 0;
  entry.had_turn = true;
  mark_changed(entry);
}

float ShareBalancer::get_share(const Entry& entry) const {
  const ShareRequest& request = entry.request;
  return std::clamp<float>(scale_level(levels_.at(request.region).current, request),
                           std::max<int>(request.floor_units, 1), request.cap_units);
}

std::vector<ShareIndex> ShareBalancer::update_targets(const PlanLevelGetter& get_plan_level) {
  update_copies();
  water_level_.set_external_load(copy_target_sum_ + awaited_units_, 0);
  const bool review_all = update_levels(get_plan_level) || taking_turns_;
  const bool has_changes =
      std::exchange(awaited_units_changed_, false) || !changed_indexes_.empty();
  if (!review_all && !has_changes) return {};
  taking_turns_ = get_excess_request_count() > 0;
  if (taking_turns_) {
    rotate_turns();
  } else {
    follow_levels(review_all);
  }
  for (const ShareIndex index : changed_indexes_) entries_[index].changed = false;
  return std::exchange(changed_indexes_, {});
}

bool ShareBalancer::update_levels(const PlanLevelGetter& get_plan_level) {
  const float own_level = water_level_.get_level();
  bool drifted = false;
  for (auto& [region, level] : levels_) {
    // A plan's level is an integer. Without the fraction, up to half of a beam would stay unused.
    const auto plan_level = static_cast<float>(get_plan_level(region));
    level.current = own_level < plan_level + 1 ? own_level : plan_level;
    drifted |= std::abs(level.current - level.reviewed) >
               std::min(max_level_drift, tolerance_) * level.reviewed;
  }
  return drifted;
}

int ShareBalancer::get_headroom_units() const {
  return std::min<int>(entries_.size() - unused_indexes_.size(), headroom_units);
}

void ShareBalancer::follow_levels(bool review_all) {
  if (review_all) {
    for (Entry& entry : entries_) enforce_tolerance(entry);
    for (auto& [region, level] : levels_) level.reviewed = level.current;
  } else {
    for (const ShareIndex index : changed_indexes_) enforce_tolerance(entries_[index]);
  }
  // The level is interpolated, so one round can be too few.
  for (float fraction = 1 - tolerance_ / 2; target_sum_ > units_per_beam; fraction *= 0.97F) {
    shrink_targets(fraction);
  }
  if (target_sum_ <
      std::min<std::int64_t>(
          cap_sum_ + copy_target_sum_,
          units_per_beam - get_headroom_units() * max_unused_units / headroom_units)) {
    grow_targets();
  }
}

void ShareBalancer::enforce_tolerance(Entry& entry) {
  if (!entry.shares_level()) return;
  const float share = get_share(entry);
  const int lowest =
      clamp_units(std::min(share, std::ceil(share * (1 - tolerance_))), entry.request);
  const int highest =
      clamp_units(std::max(std::ceil(share), share * (1 + tolerance_)), entry.request);
  if (entry.target_units >= lowest && entry.target_units <= highest) return;
  // Error diffusion spreads the fraction of the level over the requests.
  rounding_error_ += share - std::floor(share);
  const float carry = std::floor(rounding_error_);
  rounding_error_ -= carry;
  set_target(entry, clamp_units(share + carry, entry.request));
}

template <typename PriorityGetter>
std::vector<ShareBalancer::Entry*> ShareBalancer::rank_entries(PriorityGetter get_priority) {
  std::vector<std::tuple<bool, float, ShareIndex>> keys;
  for (ShareIndex index = 0; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    const float priority = entry.shares_level() ? get_priority(entry) : 0;
    if (priority > 0) keys.emplace_back(!entry.changed, -priority, index);
  }
  std::ranges::sort(keys);
  std::vector<Entry*> ranking;
  ranking.reserve(keys.size());
  for (const auto& key : keys) ranking.push_back(&entries_[std::get<ShareIndex>(key)]);
  return ranking;
}

// Both corrections overshoot the share: a few large changes replace many small ones.
void ShareBalancer::shrink_targets(float share_fraction) {
  const auto get_excess = [&](const Entry& entry) {
    const float level = levels_.at(entry.request.region).current * share_fraction;
    return entry.target_units - clamp_units(scale_level(level, entry.request), entry.request);
  };
  const auto get_priority = [&](const Entry& entry) {
    return get_excess(entry) > 0 ? entry.target_units / get_share(entry) : 0;
  };
  int goal_units = units_per_beam;
  for (Entry* entry : rank_entries(get_priority)) {
    if (target_sum_ <= goal_units) break;
    if (!entry->changed) goal_units = units_per_beam - get_headroom_units();
    set_target(*entry, entry->target_units -
                           std::min<std::int64_t>(get_excess(*entry), target_sum_ - goal_units));
  }
}

void ShareBalancer::grow_targets() {
  const int goal_units = units_per_beam - get_headroom_units();
  const auto get_limit = [&](const Entry& entry) {
    const bool plan_binds = levels_.at(entry.request.region).current < water_level_.get_level();
    const float fraction = plan_binds ? 1 : 1 + tolerance_ / 2;
    return clamp_units(std::ceil(get_share(entry) * fraction), entry.request);
  };
  const auto get_priority = [&](const Entry& entry) {
    return 1 - entry.target_units / get_share(entry);
  };
  for (Entry* entry : rank_entries(get_priority)) {
    if (target_sum_ >= goal_units) break;
    set_target(*entry,
               std::min<int>(get_limit(*entry), entry->target_units + goal_units - target_sum_));
  }
}

void ShareBalancer::rotate_turns() {
  std::vector<Entry*> served;
  std::vector<Entry*> waiting;
  for (Entry& entry : entries_) {
    if (!entry.shares_level()) continue;
    if (entry.request.floor_units > 0) {
      set_target(entry, entry.request.floor_units);
      continue;
    }
    set_target(entry, std::min<int>(entry.target_units, 1));
    if (entry.turn_age < UINT16_MAX) ++entry.turn_age;
    (entry.target_units > 0 ? served : waiting).push_back(&entry);
  }
  std::ranges::stable_sort(served, std::greater{}, &Entry::turn_age);
  // A new request can be that of a user who lost a link, and has a deadline for its first unit.
  std::ranges::stable_sort(waiting, std::greater{}, [](const Entry* entry) {
    return std::pair(!entry->had_turn, entry->turn_age);
  });

  const auto due_count = std::ranges::count_if(
      waiting, [](const Entry* entry) { return entry->turn_age >= turn_wait_epochs; });
  for (Entry* entry : served) {
    if (target_sum_ + due_count <= units_per_beam) break;
    set_target(*entry, 0);
  }
  for (Entry* entry : waiting) {
    if (target_sum_ >= units_per_beam) break;
    set_target(*entry, 1);
  }
}

std::int64_t ShareBalancer::compute_copy_budget() const {
  const std::int64_t free_units = units_per_beam - get_floor_units() - awaited_units_;
  // Two units per request keep the beam well away from turns.
  const std::int64_t share_units =
      std::min(static_cast<std::int64_t>(copy_share_ * static_cast<double>(free_units)),
               free_units - 2 * std::int64_t{best_effort_count_});
  return std::max<std::int64_t>({units_per_beam - copy_level_share_sum_, share_units, 0});
}

void ShareBalancer::update_copies() {
  const std::int64_t budget_units = compute_copy_budget();
  bool has_unmet_priority = false;
  for (const ShareIndex index : changed_indexes_) {
    Entry& entry = entries_[index];
    if (!entry.request.is_copy) continue;
    if (copy_target_sum_ > budget_units) set_target(entry, 0);
    offer_copy_units(entry, budget_units);
    has_unmet_priority |= entry.target_units == 0 && entry.request.weight > 1;
  }
  // The margin keeps a copy from following every small change of demand.
  const std::int64_t spare_units = budget_units - copy_target_sum_;
  if (spare_units < 0 || spare_units >= smallest_waiting_copy_ + headroom_units ||
      has_unmet_priority) {
    review_copies(budget_units);
  }
}

void ShareBalancer::offer_copy_units(Entry& copy, std::int64_t budget_units) {
  if (copy.target_units > 0) return;
  if (copy_target_sum_ + copy.request.cap_units <= budget_units) {
    set_target(copy, copy.request.cap_units);
  } else {
    smallest_waiting_copy_ = std::min<int>(smallest_waiting_copy_, copy.request.cap_units);
  }
}

void ShareBalancer::review_copies(std::int64_t budget_units) {
  smallest_waiting_copy_ = units_per_beam;
  std::vector<Entry*> copies;
  std::int64_t unmet_priority_units = 0;
  for (Entry& entry : entries_) {
    if (!entry.request.is_copy) continue;
    copies.push_back(&entry);
    if (entry.request.weight > 1)
      unmet_priority_units += entry.request.cap_units - entry.target_units;
  }
  // Small copies come first, so that the spare units protect the most users.
  std::ranges::stable_sort(copies, {}, [](const Entry* copy) {
    return std::pair(-copy->request.weight, copy->request.cap_units);
  });
  for (Entry* copy : copies | std::views::reverse) {
    const std::int64_t reserved_units = copy->request.weight > 1 ? 0 : unmet_priority_units;
    if (copy_target_sum_ + reserved_units <= budget_units) break;
    set_target(*copy, 0);
  }
  for (Entry* copy : copies)
    offer_copy_units(*copy, budget_units - (copy->request.weight > 1 ? 0 : headroom_units));
}

RegionLoads ShareBalancer::compute_loads() const {
  RegionLoads loads;
  for (const Entry& entry : entries_) {
    if (!entry.shares_level()) continue;
    const ShareRequest& request = entry.request;
    const float level = scale_level(water_level_.get_level(), request);
    BeamLoad& load = loads[request.region];
    load.floor_units += request.floor_units;
    if (level < request.floor_units) {
      load.fixed_units += request.floor_units;
    } else if (level > request.cap_units || request.floor_units == request.cap_units) {
      load.fixed_units += request.cap_units;
    } else {
      load.elastic_count += request.weight;
    }
  }
  return loads;
}

}  // namespace skylease::access_node
