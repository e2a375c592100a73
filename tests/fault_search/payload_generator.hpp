#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Gives the shells of the scenario `toml` two payloads with random beam grids, bandwidths and
/// powers, its populations terminal types, and half of the seeds the limits of
/// `add_backhaul_limits`. With `has_uplink`, it also draws return carriers, transmit gains and
/// `add_uplink_terms`. Its draws are independent of all others.
std::string add_random_payloads(const std::string& toml, std::uint64_t seed,
                                bool has_uplink = false);

/// The same, always with limits, and without scaling the lowest one to the widest payload. A
/// gateway can then carry as little as five units.
std::string add_payloads_with_small_gateways(const std::string& toml, std::uint64_t seed);

}  // namespace skylease::fault_search
