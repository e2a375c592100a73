#include "forecast/water_filling.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>
#include <span>

namespace skylease::forecast {
namespace {

constexpr int bisection_step_count = 8;
constexpr int max_newton_step_count = 16;

/// The searches take many passes over the capacities, which is cheaper than sorting them only with
/// vector instructions. The compiler may not reorder a sum of floats by itself.
constexpr std::size_t lane_count = 4;
using Lanes = float __attribute__((vector_size(lane_count * sizeof(float))));

/// The size of `values` is a multiple of `lane_count`.
void visit_lanes(std::span<const float> values, const auto& visit) {
  for (std::size_t index = 0; index < values.size(); index += lane_count) {
    Lanes lanes;
    std::memcpy(&lanes, &values[index], sizeof(lanes));
    visit(lanes);
  }
}

float sum_lanes(Lanes lanes) { return (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]); }

/// A link carries the part of its free capacity that lies between the two levels.
struct WaterLevels {
  float get_load(float capacity) const { return std::max(0.0F, std::min(capacity, upper) - lower); }

  float lower = 0;
  float upper = 0;
};

/// Returns the lower level at which all links but one carry `load`, or 0 if they cannot. At least
/// two `capacities` reach `upper`.
float find_lower_level(std::span<const float> capacities, float upper, float load) {
  // The carried load is convex in the level, so Newton's method rises to the exact result.
  float lower = std::max(0.0F, upper - load);
  float previous_count = 0;
  for (int step = 0; step < max_newton_step_count; ++step) {
    Lanes loads{};
    Lanes counts{};
    visit_lanes(capacities, [&](Lanes lanes) {
      const Lanes excess = (lanes < upper ? lanes : upper) - lower;
      loads += excess > 0 ? excess : 0;
      counts += excess > 0 ? 1.0F : 0;
    });
    const float count = sum_lanes(counts) - 1;
    const float surplus = sum_lanes(loads) - (upper - lower) - load;
    if (surplus <= 0 || count == previous_count) break;
    previous_count = count;
    lower += surplus / count;
  }
  return std::min(lower, std::nextafter(upper, 0.0F));
}

/// A higher upper level moves load to the links above it, and costs as much in failure headroom.
/// Returns the gain over that cost.
float compute_gain(std::span<const float> capacities, const WaterLevels& levels) {
  Lanes gains{};
  visit_lanes(capacities, [&](Lanes lanes) {
    const Lanes excess = lanes > levels.upper ? lanes - levels.upper : 0;
    gains += excess / (excess + levels.lower);
  });
  return sum_lanes(gains);
}

WaterLevels find_water_levels(std::span<const float> capacities, float load) {
  float largest = 0;
  float max_upper = 0;
  for (const float capacity : capacities) {
    max_upper = std::max(max_upper, std::min(largest, capacity));
    largest = std::max(largest, capacity);
  }
  float min_upper = 0;
  std::optional<WaterLevels> best;
  for (int step = 0; step < bisection_step_count && max_upper > 0; ++step) {
    const float upper = (min_upper + max_upper) / 2;
    // The gain is least at the highest possible lower level, which saves most searches for it.
    WaterLevels levels{upper, upper};
    if (compute_gain(capacities, levels) <= 1) {
      levels.lower = find_lower_level(capacities, upper, load);
      if (levels.lower > 0 && compute_gain(capacities, levels) <= 1) best = levels;
    }
    (best && best->upper == upper ? max_upper : min_upper) = upper;
  }
  return best ? *best : WaterLevels{find_lower_level(capacities, max_upper, load), max_upper};
}

}  // namespace

void divide_by_water_filling(std::vector<float>& capacities, float load) {
  const std::size_t link_count = capacities.size();
  capacities.resize((link_count + lane_count - 1) / lane_count * lane_count);
  const WaterLevels levels = find_water_levels(capacities, load);
  Lanes loads{};
  for (float& capacity : capacities) capacity = levels.get_load(capacity);
  visit_lanes(capacities, [&](Lanes lanes) { loads += lanes; });
  capacities.resize(link_count);
  if (levels.lower == 0) return;
  // The levels are large beside a light load, so their rounding errors matter.
  const float scale = load / (sum_lanes(loads) - (levels.upper - levels.lower));
  for (float& part : capacities) part *= scale;
}

}  // namespace skylease::forecast
