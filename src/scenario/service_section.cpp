#include "scenario/service_section.hpp"

#include <fmt/format.h>

#include <functional>

#include "scenario/population_file.hpp"
#include "scenario/sections.hpp"

namespace skylease::input {
namespace {

constexpr std::size_t max_changes_per_population = 256;

}  // namespace

KeyList add_terms_keys(KeyList keys) {
  keys.insert(keys.end(), {"protection", "require_protection", "max_links", "priority", "weight",
                           "max_rate_kbps", "max_uplink_kbps"});
  return keys;
}

std::optional<double> read_minimum_kbps(const TableReader& table, const RateKeys& keys) {
  const std::optional<double> rate_kbps = table.read_number(keys.minimum, rate_range_kbps);
  if (rate_kbps > 0 && rate_kbps < 1) table.reject_key(keys.minimum, "expected 0, or at least 1");
  return rate_kbps;
}

void check_rate_limit(const TableReader& table, const RateKeys& keys, double min_kbps,
                      double max_kbps) {
  if (!table.has_key(keys.maximum)) return;
  if (const auto problem = find_rate_limit_problem(keys, min_kbps, max_kbps))
    table.reject_key(keys.maximum, *problem);
}

std::optional<std::string> find_rate_limit_problem(const RateKeys& keys, double min_kbps,
                                                   double max_kbps) {
  const double lowest_kbps = std::max(min_kbps, 1.0);
  if (max_kbps == 0 || max_kbps >= lowest_kbps) return std::nullopt;
  return fmt::format("expected at least {}{}, or 0 for no limit",
                     min_kbps > 0 ? fmt::format("{} = ", keys.minimum) : "", lowest_kbps);
}

void read_service_changes(const Documents& documents, Scenario& scenario) {
  const KeyList terms_keys = add_terms_keys({"min_rate_kbps", "min_uplink_kbps"});
  for (const TableReader& table : documents.get_entries("service_changes")) {
    table.check_keys(
        add_terms_keys({"population", "at_s", "share", "min_rate_kbps", "min_uplink_kbps"}));
    table.require_keys({"population", "at_s"});
    const auto population = std::ranges::find(
        scenario.populations, *table.read_string("population"), &PopulationSpec::name);
    if (population == scenario.populations.end() || population->external)
      table.reject_key("population", "expected the name of a population that is not external");
    if (std::ranges::none_of(terms_keys, std::bind_front(&TableReader::has_key, &table))) {
      table.reject_key("population", fmt::format("the entry changes nothing; expected one of {}",
                                                 fmt::join(terms_keys, ", ")));
    }
    if (population->changes.size() == max_changes_per_population) {
      table.reject_key("population", fmt::format("a population can have at most {} changes",
                                                 max_changes_per_population));
    }
    ServiceChange& change = population->changes.emplace_back();
    change.at_s = *table.read_interval("at_s", time_range_s);
    assign_present(change.share, table.read_number("share", probability_range));
    change.min_rate_kbps = read_minimum_kbps(table, downlink_keys);
    change.min_uplink_kbps = read_minimum_kbps(table, uplink_keys);
    read_terms(table, change);
    check_rate_limit(table, downlink_keys, change.min_rate_kbps.value_or(0),
                     change.max_rate_kbps.value_or(0));
    check_rate_limit(table, uplink_keys, change.min_uplink_kbps.value_or(0),
                     change.max_uplink_kbps.value_or(0));
  }
}

}  // namespace skylease::input
