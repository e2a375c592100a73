#include "forecast/pass_schedule.hpp"

#include <boost/sort/spreadsort/integer_sort.hpp>

namespace skylease::forecast {
namespace {

/// A satellite is within about 4 degrees of the mask for this long before and after a pass.
constexpr Epoch interferer_margin_epochs = 300;

/// `passes` are sorted by `rise_epoch`. Of simultaneous events, sets precede rises.
std::vector<Period> split_into_periods(std::span<const Pass> passes, Epoch start_epoch,
                                       Epoch end_epoch) {
  std::vector<Epoch> set_epochs(passes.size());
  std::ranges::transform(passes, set_epochs.begin(), &Pass::set_epoch);
  boost::sort::spreadsort::integer_sort(set_epochs.begin(), set_epochs.end());
  std::vector<Period> periods;
  int satellite_count = 0;
  int previous_change = 0;
  const auto add_event = [&](Epoch epoch, int change) {
    epoch = std::min(epoch, end_epoch);
    if (epoch > start_epoch) {
      periods.push_back({start_epoch, epoch, satellite_count, previous_change < 0 && change > 0});
      start_epoch = epoch;
    }
    satellite_count += change;
    previous_change = change;
  };
  auto rising = passes.begin();
  for (const Epoch set_epoch : set_epochs) {
    for (; rising != passes.end() && rising->rise_epoch < set_epoch; ++rising)
      add_event(rising->rise_epoch, 1);
    add_event(set_epoch, -1);
  }
  add_event(end_epoch, 0);
  return periods;
}

}  // namespace

std::optional<Pass> find_pass(const Network& network, std::size_t satellite_index, const Arc& arc,
                              const ArcClearances& clearances) {
  const auto [first, middle, last] = clearances;
  Epoch rise_epoch = arc.middle_epoch - arc.interval_epochs;
  Epoch set_epoch = arc.middle_epoch + arc.interval_epochs;
  if (std::ranges::min(clearances) < 0) {
    const double linear = (last - first) / 2;
    const double curvature = 2 * middle - first - last;
    const double discriminant = linear * linear + 2 * curvature * middle;
    if (curvature <= 0 || discriminant <= 0) return std::nullopt;
    const auto get_root_epoch = [&](double sign) {
      const double intervals =
          std::clamp((linear + sign * std::sqrt(discriminant)) / curvature, -2.0, 2.0);
      return arc.middle_epoch + static_cast<Epoch>(intervals * arc.interval_epochs);
    };
    if (first < 0) rise_epoch = std::max(rise_epoch, get_root_epoch(-1) + pass_margin_epochs);
    if (last < 0) set_epoch = std::min(set_epoch, get_root_epoch(1) - pass_margin_epochs);
  }
  const Lifetime& lifetime = network.satellites[satellite_index].lifetime;
  const Pass pass{network.get_satellite_id(satellite_index),
                  std::max(rise_epoch, lifetime.first_epoch),
                  std::min(set_epoch, lifetime.end_epoch)};
  return pass.rise_epoch < pass.set_epoch ? std::optional(pass) : std::nullopt;
}

PassTable::PassTable(std::vector<Pass> passes) : passes_(std::move(passes)) {
  boost::sort::spreadsort::integer_sort(
      passes_.begin(), passes_.end(),
      [](const Pass& pass, unsigned shift) { return pass.rise_epoch >> shift; },
      [](const Pass& first, const Pass& second) { return first.rise_epoch < second.rise_epoch; });
  for (const Pass& pass : passes_)
    max_pass_epochs_ = std::max(max_pass_epochs_, pass.set_epoch - pass.rise_epoch);
}

std::span<const Pass> PassTable::find_candidates(Epoch first_epoch, Epoch last_epoch) const {
  return {std::ranges::lower_bound(passes_, first_epoch - max_pass_epochs_, {}, &Pass::rise_epoch),
          std::ranges::upper_bound(passes_, last_epoch, {}, &Pass::rise_epoch)};
}

std::vector<AccessNodeId> PassTable::find_nearby_satellites(Epoch first_epoch,
                                                            Epoch last_epoch) const {
  first_epoch -= interferer_margin_epochs;
  std::vector<AccessNodeId> satellites;
  for (const Pass& pass : find_candidates(first_epoch, last_epoch + interferer_margin_epochs)) {
    if (first_epoch < pass.set_epoch) satellites.push_back(pass.satellite);
  }
  std::ranges::sort(satellites);
  satellites.erase(std::ranges::unique(satellites).begin(), satellites.end());
  return satellites;
}

bool PassTable::is_in_view(AccessNodeId satellite, Epoch epoch) const {
  return std::ranges::any_of(find_candidates(epoch, epoch), [&](const Pass& pass) {
    return pass.satellite == satellite && epoch < pass.set_epoch;
  });
}

PassSchedule::PassSchedule(std::vector<Pass> unsorted_passes, Epoch start_epoch, Epoch end_epoch)
    : passes(std::move(unsorted_passes)),
      periods(split_into_periods(passes.get_passes(), start_epoch, end_epoch)),
      epoch_count(end_epoch - start_epoch) {
  const auto gap = std::ranges::find(periods, 0, &Period::satellite_count);
  if (gap != periods.end()) gap_epoch = gap->start_epoch;
  std::vector<std::vector<Period>> periods_by_count(1);
  for (const Period& period : periods) {
    periods_by_count.resize(
        std::max<std::size_t>(periods_by_count.size(), period.satellite_count + 1));
    periods_by_count[period.satellite_count].push_back(period);
  }
  periods.clear();
  for (const std::vector<Period>& each : std::span(periods_by_count).subspan(1))
    periods.insert(periods.end(), each.begin(), each.end());
}

}  // namespace skylease::forecast
