#include "scenario/payload_section.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "core/errors.hpp"
#include "scenario/names.hpp"

namespace skylease::input {
namespace {

constexpr Interval feeder_range_gbps{0.001, 1e6};
constexpr std::size_t max_payload_count = 1000;

}  // namespace

std::optional<std::uint64_t> to_limit_bps(std::optional<double> limit_gbps) {
  if (!limit_gbps) return std::nullopt;
  return std::llround(*limit_gbps * 1e9);
}

void read_payloads(const Documents& documents, Scenario& scenario) {
  NameRegistry names;
  for (const TableReader& table : documents.get_entries("payloads")) {
    table.check_keys({"name", "feeder_gbps", "inter_satellite_links"});
    table.require_keys({"name"});
    Payload payload{names.read_name(table, ""),
                    to_limit_bps(table.read_number("feeder_gbps", feeder_range_gbps))};
    assign_present(payload.has_inter_satellite_links, table.read_bool("inter_satellite_links"));
    const auto known = std::ranges::find(scenario.payloads, payload.name, &Payload::name);
    if (known == scenario.payloads.end()) {
      scenario.payloads.push_back(std::move(payload));
    } else if (*known != payload) {
      table.reject_key("name", "the running cluster has a different payload with this name");
    }
    if (scenario.payloads.size() > max_payload_count)
      table.reject_key("name", fmt::format("expected at most {} payloads", max_payload_count));
  }
}

std::uint16_t read_payload_number(const TableReader& table, const Scenario& scenario) {
  const std::optional<std::string> name = table.read_string("payload");
  if (!name) return 0;
  if (scenario.payloads.empty()) table.reject_key("payload", "the scenario has no [[payloads]]");
  std::vector<std::string_view> names(scenario.payloads.size());
  std::ranges::transform(scenario.payloads, names.begin(), &Payload::name);
  return 1 + table.find_name("payload", *name, names);
}

std::uint16_t get_element_payload_number(const Scenario& scenario) {
  std::set<std::uint16_t> numbers;
  for (const Satellite& satellite : scenario.satellites) {
    if (std::holds_alternative<ElementSet>(satellite.orbit))
      numbers.insert(satellite.payload_number);
  }
  if (numbers.size() > 1) {
    throw InputError(fmt::format(
        "the satellites from element files have {} payloads, so that of a new one is ambiguous",
        numbers.size()));
  }
  return numbers.empty() ? 0 : *numbers.begin();
}

}  // namespace skylease::input
