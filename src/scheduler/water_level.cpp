#include "scheduler/water_level.hpp"

#include <algorithm>
#include <array>

namespace skylease {
namespace {

constexpr auto step_levels = [] {
  std::array<int, WaterLevel::cursor_step_count> levels{};
  double level = 0;
  for (int step = 0; step < WaterLevel::cursor_step_count; ++step) {
    if (step < WaterLevel::step_count) level = std::min<double>(level, units_per_beam);
    levels[step] = static_cast<int>(level);
    level = level < 16 ? level + 1 : level * 1.148;
  }
  return levels;
}();
static_assert(step_levels[WaterLevel::step_count - 1] == units_per_beam &&
              step_levels[WaterLevel::step_count - 2] < units_per_beam);

/// Maps a unit count to the lowest step whose level is at least that count.
constexpr auto steps_by_units = [] {
  std::array<std::uint8_t, units_per_beam + 1> steps{};
  std::uint8_t step = 0;
  for (int units = 0; units <= units_per_beam; ++units) {
    if (step_levels[step] < units) ++step;
    steps[units] = step;
  }
  return steps;
}();

constexpr int max_small_cap_units = units_per_beam / 8;

}  // namespace

void WaterLevel::change_lease(int floor_units, int cap_units, int weight, int sign) {
  if (cap_units == 0) return;
  floor_units_ += sign * floor_units;
  if (cap_units > max_small_cap_units) large_lease_count_ += sign;
  if (floor_units == 0) {
    below_.count += sign * weight;  // No level is below step 0, so its bucket is never read.
  } else {
    add_breakpoint(floor_units, weight, sign);
  }
  add_breakpoint(cap_units, weight, -sign);
  const std::int64_t free_units = units_per_beam - get_use(step_count - 1, below_);
  if (step_ + 1 < step_count || large_lease_count_ > 0 || free_units < max_small_cap_units) {
    return update_level();
  }
  // The idle units exceed every cap, so no lease would give up a unit to a newcomer.
  idle_units_ = static_cast<int>(free_units);
  newcomer_share_ = static_cast<float>(free_units);
}

void WaterLevel::set_external_load(int fixed_units, std::uint32_t elastic_count) {
  external_fixed_units_ = fixed_units;
  external_elastic_count_ = elastic_count;
  update_level();
}

inline void WaterLevel::add_breakpoint(int units, int weight, int sign) {
  if (pending_breakpoints_.size() == pending_breakpoints_.capacity()) flush_breakpoints();
  pending_breakpoints_.push_back(
      {static_cast<std::int16_t>(sign * units), static_cast<std::int16_t>(sign * weight)});
  if (units <= weight * step_levels[step_]) {
    below_.count += sign * weight;
    below_.sum += sign * units;
  }
}

void WaterLevel::flush_breakpoints() const {
  for (const auto [units, weight] : pending_breakpoints_) {
    const int level = (std::abs(units) + std::abs(weight) - 1) / std::abs(weight);
    Bucket& bucket = buckets_[steps_by_units[level]];
    bucket.count += weight;
    bucket.sum += units;
  }
  pending_breakpoints_.clear();
}

std::int64_t WaterLevel::get_use(int step, const Bucket& below) const {
  return floor_units_ + external_fixed_units_ - below.sum +
         (std::int64_t{below.count} + external_elastic_count_) * step_levels[step];
}

void WaterLevel::update_level() {
  flush_breakpoints();
  while (step_ > 0 && get_use(step_, below_) > units_per_beam) {
    below_.count -= buckets_[step_].count;
    below_.sum -= buckets_[step_].sum;
    --step_;
  }
  std::int64_t use_above = 0;
  for (; step_ + 1 < step_count; ++step_) {
    const Bucket next{below_.count + buckets_[step_ + 1].count,
                      below_.sum + buckets_[step_ + 1].sum};
    use_above = get_use(step_ + 1, next);
    if (use_above > units_per_beam) break;
    below_ = next;
  }

  const std::int64_t use = get_use(step_, below_);
  const auto free_units = static_cast<float>(std::max<std::int64_t>(units_per_beam - use, 0));
  idle_units_ = step_ + 1 < step_count ? 0 : static_cast<int>(free_units);
  level_ = static_cast<float>(step_levels[step_]);
  if (step_ + 1 < step_count && free_units > 0) {
    const auto step_height = static_cast<float>(step_levels[step_ + 1]) - level_;
    level_ += step_height * free_units / static_cast<float>(use_above - use);
  }

  // The newcomer's share is the level at which the use plus that level fills the beam.
  int step = step_;
  Bucket below = below_;
  float upper_level = level_;
  float upper_total = (step_ + 1 < step_count ? units_per_beam : static_cast<float>(use)) + level_;
  auto total = static_cast<float>(use + step_levels[step]);
  while (step > 0 && total > units_per_beam) {
    upper_level = static_cast<float>(step_levels[step]);
    upper_total = total;
    below.count -= buckets_[step].count;
    below.sum -= buckets_[step].sum;
    --step;
    total = static_cast<float>(get_use(step, below) + step_levels[step]);
  }
  newcomer_share_ = static_cast<float>(step_levels[step]);
  if (total < units_per_beam && upper_total > total) {
    newcomer_share_ +=
        (upper_level - newcomer_share_) * (units_per_beam - total) / (upper_total - total);
  }
}

WaterLevel::Cursor::Cursor(const WaterLevel& water)
    : water_(water), step_(water.step_), below_(water.below_) {
  water.flush_breakpoints();
}

int WaterLevel::Cursor::get_level() const { return step_levels[step_]; }

std::int64_t WaterLevel::Cursor::get_use() const { return water_.get_use(step_, below_); }

bool WaterLevel::Cursor::move_up() {
  if (step_ + 1 == cursor_step_count) return false;
  if (++step_ < step_count) {
    below_.count += water_.buckets_[step_].count;
    below_.sum += water_.buckets_[step_].sum;
  }
  return true;
}

bool WaterLevel::Cursor::move_down() {
  if (step_ == 0) return false;
  if (step_ < step_count) {
    below_.count -= water_.buckets_[step_].count;
    below_.sum -= water_.buckets_[step_].sum;
  }
  --step_;
  return true;
}

}  // namespace skylease
