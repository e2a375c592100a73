#include "terminal/floor_search.hpp"

#include <algorithm>
#include <tuple>

#include "radio/link_budget.hpp"

namespace skylease::terminal {
namespace {

/// Lowers `unit_count` to what the terminal's floor and a further `rate_bps` of the backhaul carry.
int limit_to_backhaul(const BeamOption& option, int unit_count, std::int64_t rate_bps) {
  const std::int64_t unit_rate_bps = get_unit_rate_bps(option.cqi, option.bandwidth);
  // The node counts the terminal's floor at its own CQI, which can be below `option.cqi`.
  const std::int64_t floor_bps =
      std::int64_t{option.own_units} * get_unit_rate_bps(option.get_own_cqi(), option.bandwidth);
  const std::int64_t own_bps = option.held_bps > 0 ? option.held_bps : floor_bps;
  const std::int64_t added_bps =
      std::max<std::int64_t>(rate_bps - option.claimed_units * unit_rate_bps, 0);
  return static_cast<int>(
      std::min<std::int64_t>(std::max(own_bps + added_bps, floor_bps) / unit_rate_bps, unit_count));
}

/// Returns the units of the terminal's floor that it can keep at `option.cqi` without preemption.
int get_own_units(const BeamOption& option) {
  return option.backhaul ? limit_to_backhaul(option, option.own_units, option.backhaul->free_bps)
                         : option.own_units;
}

int get_unpreempted_units(const BeamOption& option) {
  const int unit_count = option.own_units + std::max(option.free_units, 0);
  return option.backhaul ? limit_to_backhaul(option, unit_count, option.backhaul->free_bps)
                         : unit_count;
}

int get_obtainable_units(const BeamOption& option, const Rank& rank) {
  // Most searches are those of the lowest ranks, so a linear scan is the fastest.
  const auto end = std::ranges::find_if(option.lowest_ranks,
                                        [&](const RankedUnits& row) { return row.rank >= rank; });
  const int lower_units = end == option.lowest_ranks.begin() ? 0 : std::prev(end)->unit_count;
  const int unit_count = option.own_units + std::max(option.free_units + lower_units, 0);
  return option.backhaul
             ? limit_to_backhaul(option, unit_count, option.backhaul->get_obtainable_bps(rank))
             : unit_count;
}

/// Returns the highest rank that a floor of `unit_count` preempts.
Rank find_preempted_rank(const BeamOption& option, int unit_count) {
  const int missing_units = unit_count - option.own_units - option.free_units;
  for (const RankedUnits& row : option.lowest_ranks) {
    if (missing_units > 0 && static_cast<int>(row.unit_count) >= missing_units) return row.rank;
  }
  return {};
}

class PartBuilder {
 public:
  explicit PartBuilder(const FloorNeed& need)
      : rate_bps_(need.rate_bps), missing_bps_(need.rate_bps) {}

  void add_part(const BeamOption& option, int max_units) {
    if (is_complete() || max_units <= 0) return;
    const auto unit_count = static_cast<std::uint16_t>(
        std::min<std::int64_t>({get_required_units(missing_bps_, option.cqi, option.bandwidth),
                                max_units, units_per_beam}));
    parts_.push_back({option.node,
                      {option.beam, option.cqi, unit_count},
                      unit_count > get_unpreempted_units(option),
                      unit_count > option.own_units && !option.is_reassignable,
                      option.bandwidth});
    missing_bps_ -= std::int64_t{unit_count} * get_unit_rate_bps(option.cqi, option.bandwidth);
    if (is_complete()) trim_parts(parts_, rate_bps_);
  }

  /// Adds parts of `get_units(option)`, in descending order of the rate of `get_key_units(option)`.
  template <typename KeyGetter, typename UnitGetter>
  void add_best_parts(std::span<const BeamOption> options, std::size_t max_part_count,
                      KeyGetter get_key_units, UnitGetter get_units) {
    const auto get_rate_bps = [&](const BeamOption& option) {
      return std::ranges::count(parts_, option.node, &FloorPart::node) > 0
                 ? 0
                 : std::int64_t{get_key_units(option)} *
                       get_unit_rate_bps(option.cqi, option.bandwidth);
    };
    while (!is_complete() && parts_.size() < max_part_count) {
      const auto best = std::ranges::max_element(options, {}, get_rate_bps);
      if (best == options.end() || get_rate_bps(*best) == 0) return;
      add_part(*best, get_units(*best));
    }
  }

  bool is_complete() const { return missing_bps_ <= 0; }
  FloorParts get_complete_parts() const { return is_complete() ? parts_ : FloorParts{}; }

 private:
  std::uint32_t rate_bps_;
  std::int64_t missing_bps_;
  FloorParts parts_;
};

/// Keeps the terminal's floors on other nodes, and puts the rest into `max_units` of `option`.
FloorParts complete_on_beam(const FloorNeed& need, std::span<const BeamOption> options,
                            const BeamOption& option, int max_units) {
  PartBuilder builder(need);
  const auto get_kept_units = [&](const BeamOption& other) {
    return other.node == option.node ? 0 : get_own_units(other);
  };
  builder.add_best_parts(options, need.max_part_count - 1, get_kept_units, get_own_units);
  builder.add_part(option, max_units);
  return builder.get_complete_parts();
}

template <typename UnitGetter>
FloorParts split_over_best_beams(const FloorNeed& need, std::span<const BeamOption> options,
                                 UnitGetter get_units) {
  PartBuilder builder(need);
  builder.add_best_parts(options, need.max_part_count, get_units, get_units);
  return builder.get_complete_parts();
}

}  // namespace

void trim_parts(FloorParts& parts, std::uint32_t rate_bps) {
  std::int64_t excess_bps = -std::int64_t{rate_bps};
  for (const FloorPart& part : parts) {
    excess_bps += get_rate_bps(part.floor, part.bandwidth);
  }
  for (auto part = parts.rbegin(); part != parts.rend(); ++part) {
    const std::int64_t unit_rate_bps = get_unit_rate_bps(part->floor.cqi, part->bandwidth);
    const auto removed_units =
        std::clamp<std::int64_t>(excess_bps / unit_rate_bps, 0, part->floor.unit_count);
    part->floor.unit_count -= removed_units;
    excess_bps -= removed_units * unit_rate_bps;
  }
  parts.erase(std::remove_if(parts.begin(), parts.end(),
                             [](const FloorPart& part) { return part.floor.is_empty(); }),
              parts.end());
}

void set_own_floor(BeamOption& option, Floor floor) {
  option.own_units = floor.unit_count;
  option.own_cqi = floor.cqi;
  // At a higher CQI, the whole units within the backhaul could carry less than `floor` does.
  if (option.backhaul && floor.cqi > 0 && floor.cqi < option.cqi &&
      get_rate_bps({option.beam, option.cqi, static_cast<std::uint16_t>(get_own_units(option))},
                   option.bandwidth) < get_rate_bps(floor, option.bandwidth)) {
    option.cqi = floor.cqi;
  }
}

FloorParts find_free_floors(const FloorNeed& need, std::span<const BeamOption> options) {
  FloorParts best_parts;
  std::tuple<bool, bool, bool, bool, bool, bool, bool, std::uint32_t, int> best_key;
  for (const BeamOption& option : options) {
    const int max_units = get_unpreempted_units(option);
    if (max_units == 0) continue;
    const int left_units = max_units - static_cast<int>(get_required_units(
                                           need.rate_bps, option.cqi, option.bandwidth));
    const bool is_whole = left_units >= 0 && !(need.keeps_floors && option.is_reassignable);
    const std::tuple key{is_whole,
                         !option.is_draining,
                         option.has_units,
                         option.own_units > 0,
                         left_units >= contention_threshold_units,
                         option.has_reservation,
                         option.has_link,
                         get_unit_rate_bps(option.cqi, option.bandwidth),
                         left_units};
    if (!best_parts.empty() && key <= best_key) continue;
    const FloorParts parts =
        complete_on_beam(need, options.first(is_whole ? 0 : options.size()), option, max_units);
    if (parts.empty()) continue;
    best_parts = parts;
    best_key = key;
  }
  return best_parts.empty() ? split_over_best_beams(need, options, get_unpreempted_units)
                            : best_parts;
}

FloorParts find_preempting_floors(const FloorNeed& need, std::span<const BeamOption> options) {
  const auto get_units = [&](const BeamOption& option) {
    return get_obtainable_units(option, need.rank);
  };
  FloorParts best_parts;
  std::pair<bool, Rank> best_key;
  for (const BeamOption& option : options) {
    if (get_units(option) == get_unpreempted_units(option)) continue;
    const FloorParts parts = complete_on_beam(need, options, option, get_units(option));
    if (parts.empty()) continue;
    const std::pair key{option.own_units == 0,
                        find_preempted_rank(option, parts.back().floor.unit_count)};
    if (!best_parts.empty() && key >= best_key) continue;
    best_parts = parts;
    best_key = key;
  }
  return best_parts.empty() ? split_over_best_beams(need, options, get_units) : best_parts;
}

}  // namespace skylease::terminal
