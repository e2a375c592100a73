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
                           "max_rate_kbps"});
  return keys;
}

void check_rate_limit(const TableReader& table, double min_rate_kbps, double max_rate_kbps) {
  if (const auto problem = find_rate_limit_problem(min_rate_kbps, max_rate_kbps))
    table.reject_key("max_rate_kbps", *problem);
}

std::optional<std::string> find_rate_limit_problem(double min_rate_kbps, double max_rate_kbps) {
  const double lowest_kbps = std::max(min_rate_kbps, 1.0);
  if (max_rate_kbps == 0 || max_rate_kbps >= lowest_kbps) return std::nullopt;
  return fmt::format("expected at least {}{}, or 0 for no limit",
                     min_rate_kbps > 0 ? "min_rate_kbps = " : "", lowest_kbps);
}

void read_service_changes(const Documents& documents, Scenario& scenario) {
  const KeyList terms_keys = add_terms_keys({"min_rate_kbps"});
  for (const TableReader& table : documents.get_entries("service_changes")) {
    table.check_keys(add_terms_keys({"population", "at_s", "share", "min_rate_kbps"}));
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
    change.min_rate_kbps = table.read_number("min_rate_kbps", rate_range_kbps);
    const double min_rate_kbps = change.min_rate_kbps.value_or(0);
    if (min_rate_kbps > 0 && min_rate_kbps < 1)
      table.reject_key("min_rate_kbps", "expected 0, or at least 1");
    read_terms(table, change);
    check_rate_limit(table, min_rate_kbps, change.max_rate_kbps.value_or(0));
  }
}

}  // namespace skylease::input
