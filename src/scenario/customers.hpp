// The population that needs no entry in a scenario file: applications create its terminals
// anywhere.
#pragma once

#include "scenario/scenario.hpp"

namespace skylease {

inline constexpr std::uint32_t max_customer_host_count = 1000;

std::uint32_t get_customer_host_count(const Scenario& scenario);
/// Returns 0 for a scenario without external users, which has no registry either.
std::uint32_t get_api_agent_count(const Scenario& scenario);
/// Returns one host for each machine that runs terminal hosts, and at least 2.
std::uint32_t get_default_customer_host_count(const Scenario& scenario);
/// Returns how many further instances each customer host has, each on a machine of its own.
std::uint32_t get_standby_count(const Scenario& scenario);
/// Adds the population of customers if `host_count` is its first positive count. Throws InputError
/// if `host_count` is below the present count, because each host stores its own customers.
void set_customer_host_count(Scenario& scenario, std::uint32_t host_count);

}  // namespace skylease
