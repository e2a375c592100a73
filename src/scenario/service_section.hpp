// The keys for service terms that populations, their defaults and service changes have in common.
#pragma once

#include "scenario/population_file.hpp"

namespace skylease::input {

inline constexpr Interval priority_range{0, max_priority};
inline constexpr Interval share_weight_range{1, max_weight};

/// Returns `keys` together with those of `read_terms`.
KeyList add_terms_keys(KeyList keys);

/// Sets the members of a `PopulationSpec` or a `ServiceChange` whose keys are present.
template <typename Spec>
void read_terms(const TableReader& table, Spec& spec) {
  assign_present(spec.protection, table.read_enum<Protection>("protection", protection_names));
  assign_present(spec.require_protection, table.read_bool("require_protection"));
  assign_present(spec.max_links, table.read_integer("max_links", {1, max_links_per_user}));
  assign_present(spec.priority, table.read_integer("priority", priority_range));
  assign_present(spec.weight, table.read_integer("weight", share_weight_range));
  assign_present(spec.max_rate_kbps, table.read_number("max_rate_kbps", rate_range_kbps));
  assign_present(spec.max_uplink_kbps, table.read_number("max_uplink_kbps", rate_range_kbps));
}

/// The keys of the minimum and the maximum in one direction.
struct RateKeys {
  std::string_view minimum;
  std::string_view maximum;
};

inline constexpr RateKeys downlink_keys{"min_rate_kbps", "max_rate_kbps"};
inline constexpr RateKeys uplink_keys{"min_uplink_kbps", "max_uplink_kbps"};

/// Reads a minimum, which is 0 or at least 1.
std::optional<double> read_minimum_kbps(const TableReader& table, const RateKeys& keys);
/// Returns why `max_kbps` is invalid for a user with `min_kbps`, if it is.
std::optional<std::string> find_rate_limit_problem(const RateKeys& keys, double min_kbps,
                                                   double max_kbps);
/// Rejects `keys.maximum` with that problem, if `table` has that key.
void check_rate_limit(const TableReader& table, const RateKeys& keys, double min_kbps,
                      double max_kbps);

}  // namespace skylease::input
