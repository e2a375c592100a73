#include "scenario/element_selection.hpp"

#include <fmt/format.h>

#include <map>

#include "orbit/orbit.hpp"
#include "scenario/selector.hpp"
#include "scenario/utc_time.hpp"

namespace skylease {
namespace {

/// Far from its epoch, SGP4's drag polynomial can raise an orbit without reporting an error.
/// Periodic perturbations and orbit raising stay well within this height above the apogee.
constexpr double max_height_above_apogee_km = 300;

SkippedRecord make_skipped(const ElementRecord& record, std::string reason, std::string detail) {
  const std::string id = std::to_string(record.elements.catalog_id);
  return {record.location, record.name.empty() ? id : fmt::format("{} {}", id, record.name),
          std::move(reason), std::move(detail)};
}

std::string describe_epoch(const ElementRecord& record) {
  return "epoch " + format_utc_time(record.elements.epoch);
}

}  // namespace

double get_age_days(const ElementSet& elements, UtcTime time) {
  return std::abs(
      std::chrono::duration<double, std::chrono::days::period>(time - elements.epoch).count());
}

std::optional<SkippedRecord> find_propagation_failure(const ElementRecord& record, UtcTime time) {
  const ElementSet& elements = record.elements;
  if (is_deep_space(elements)) {
    return make_skipped(record, "has a deep-space orbit",
                        fmt::format("period {:.0f} min", get_period_s(elements) / 60));
  }
  const std::optional<StateVector> state = propagate_sgp4(elements, time);
  if (!state) return make_skipped(record, "has decayed according to SGP4", describe_epoch(record));
  const double radius_km = get_length(state->position_km);
  const double apogee_radius_km =
      (get_mean_altitude_km(elements) + earth_radius_km) * (1 + elements.eccentricity);
  if (radius_km > apogee_radius_km + max_height_above_apogee_km) {
    return make_skipped(
        record, "diverges under SGP4",
        fmt::format("altitude {:.0f} km, apogee {:.0f} km", radius_km - earth_radius_km,
                    apogee_radius_km - earth_radius_km));
  }
  return std::nullopt;
}

std::optional<SkippedRecord> find_skip_reason(const ElementRecord& record,
                                              const ElementFilter& filter, UtcTime time) {
  if (!matches_pattern(filter.name, record.name)) {
    return make_skipped(record, fmt::format("does not match name = \"{}\"", filter.name), "");
  }
  if (record.is_debris) return make_skipped(record, "is debris or a rocket body", "");
  if (record.decay_time && *record.decay_time <= time) {
    return make_skipped(record, "has decayed according to the catalogue",
                        format_utc_time(*record.decay_time));
  }
  const double altitude_km = get_mean_altitude_km(record.elements);
  if (filter.altitude_km && !filter.altitude_km->contains(altitude_km)) {
    return make_skipped(record,
                        fmt::format("is outside altitude_km = [{}, {}]", filter.altitude_km->low,
                                    filter.altitude_km->high),
                        fmt::format("{:.0f} km", altitude_km));
  }
  if (get_age_days(record.elements, time) > filter.max_age_days) {
    return make_skipped(record,
                        fmt::format("is more than max_age_days = {} from run.start = {}",
                                    filter.max_age_days, format_utc_time(time)),
                        describe_epoch(record));
  }
  return find_propagation_failure(record, time);
}

void SetSelector::add_sets(std::span<const ElementRecord> records) {
  for (const ElementRecord& record : records) {
    ElementRecord& nearest =
        nearest_by_id_.try_emplace(record.elements.catalog_id, record).first->second;
    // A TLE has no decay date, so that of any other set holds.
    const std::optional<UtcTime> decay_time =
        record.decay_time ? record.decay_time : nearest.decay_time;
    if (get_age_days(record.elements, time_) < get_age_days(nearest.elements, time_))
      nearest = record;
    if (!nearest.decay_time) nearest.decay_time = decay_time;
  }
}

std::vector<ElementRecord> SetSelector::select_sets(std::span<const ElementRecord> records,
                                                    const ElementFilter& filter,
                                                    std::vector<SkippedRecord>& skipped) const {
  // Files name a satellite differently, or not at all.
  ElementFilter orbit_filter = filter;
  orbit_filter.name = "*";
  std::vector<ElementRecord> selected;
  for (const ElementRecord& record : records) {
    const ElementRecord& nearest = nearest_by_id_.at(record.elements.catalog_id);
    if (auto reason = find_skip_reason(record, filter, time_)) {
      skipped.push_back(std::move(*reason));
    } else if (const auto nearest_reason = find_skip_reason(nearest, orbit_filter, time_)) {
      skipped.push_back(make_skipped(
          record, "is superseded by a set that " + nearest_reason->reason, nearest.location));
    } else {
      selected.push_back(record);
    }
  }
  return selected;
}

std::vector<ElementRecord> remove_duplicate_sets(std::span<const ElementRecord> records,
                                                 UtcTime time,
                                                 std::vector<SkippedRecord>& skipped) {
  std::vector<ElementRecord> unique_records;
  std::map<std::uint64_t, std::size_t> index_by_id;
  for (ElementRecord record : records) {
    const auto [entry, is_new] =
        index_by_id.emplace(record.elements.catalog_id, unique_records.size());
    if (is_new) {
      unique_records.push_back(std::move(record));
      continue;
    }
    ElementRecord& kept = unique_records[entry->second];
    if (get_age_days(record.elements, time) < get_age_days(kept.elements, time))
      std::swap(record, kept);
    skipped.push_back(
        make_skipped(record, "duplicates a catalogue number", describe_epoch(record)));
  }
  return unique_records;
}

}  // namespace skylease
