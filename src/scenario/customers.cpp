#include "scenario/customers.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/errors.hpp"

namespace skylease {
namespace {

std::string choose_population_name(const Scenario& scenario) {
  std::string name = "customers";
  for (int suffix = 2; std::ranges::count(scenario.populations, name, &PopulationSpec::name) > 0;
       ++suffix) {
    name = fmt::format("customers-{}", suffix);
  }
  return name;
}

std::uint32_t count_terminal_machines(const Scenario& scenario) {
  return std::ranges::count_if(scenario.hosts, [](const HostSpec& host) {
    return std::ranges::count(host.roles, Role::terminal_host) > 0;
  });
}

}  // namespace

std::uint32_t get_customer_host_count(const Scenario& scenario) {
  return scenario.populations.empty() ? 0 : scenario.populations.back().customer_host_count;
}

std::uint32_t get_default_customer_host_count(const Scenario& scenario) {
  return std::max(2U, count_terminal_machines(scenario));
}

std::uint32_t get_standby_count(const Scenario& scenario) {
  if (get_customer_host_count(scenario) == 0) return 0;
  return std::clamp(count_terminal_machines(scenario), 1U, max_standby_count + 1) - 1;
}

std::uint32_t get_api_agent_count(const Scenario& scenario) {
  if (std::ranges::none_of(scenario.populations, &PopulationSpec::external)) return 0;
  return std::max<std::uint32_t>(1, scenario.hosts.size());
}

void set_customer_host_count(Scenario& scenario, std::uint32_t host_count) {
  const std::uint32_t present_count = get_customer_host_count(scenario);
  if (host_count == present_count) return;
  if (host_count < present_count) {
    throw InputError(fmt::format(
        "--customer-hosts {}: expected at least {}, the number that the cluster already has",
        host_count, present_count));
  }
  if (present_count == 0) {
    scenario.populations.push_back({.name = choose_population_name(scenario), .external = true});
  }
  scenario.populations.back().customer_host_count = host_count;
}

}  // namespace skylease
