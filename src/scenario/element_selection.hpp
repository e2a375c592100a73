// Decides which element sets become satellites.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "scenario/element_file.hpp"
#include "world/specs.hpp"

namespace skylease {

inline constexpr double default_max_age_days = 14;

struct ElementFilter {
  std::string name = "*";  ///< A pattern for `matches_pattern`.
  std::optional<Interval> altitude_km;
  double max_age_days = default_max_age_days;
};

/// Returns the time between the epoch of `elements` and `time`, in either direction.
double get_age_days(const ElementSet& elements, UtcTime time);

/// Returns why `record` gives no credible position at `time`, or nothing if it gives one.
std::optional<SkippedRecord> find_propagation_failure(const ElementRecord& record, UtcTime time);

/// Returns why `record` is not a working satellite that passes `filter` at `time`, if it is not.
std::optional<SkippedRecord> find_skip_reason(const ElementRecord& record,
                                              const ElementFilter& filter, UtcTime time);

/// Judges each satellite by its set whose epoch is nearest to one time, whichever file has it.
class SetSelector {
 public:
  explicit SetSelector(UtcTime time) : time_(time) {}

  /// Call for every file before `select_sets`.
  void add_sets(std::span<const ElementRecord> records);
  /// Returns the `records` that pass `filter`, as does their satellite's nearest set. Appends the
  /// others to `skipped`.
  std::vector<ElementRecord> select_sets(std::span<const ElementRecord> records,
                                         const ElementFilter& filter,
                                         std::vector<SkippedRecord>& skipped) const;

 private:
  UtcTime time_;
  std::map<std::uint64_t, ElementRecord> nearest_by_id_;
};

/// Keeps for each catalogue number the set whose epoch is nearest to `time`, in the order of the
/// numbers' first occurrence, and appends the others to `skipped`.
std::vector<ElementRecord> remove_duplicate_sets(std::span<const ElementRecord> records,
                                                 UtcTime time, std::vector<SkippedRecord>& skipped);

}  // namespace skylease
