// Compares the registry's charges with the ledgers of a `SearchCluster`.
#pragma once

#include "registry/search_cluster.hpp"

namespace skylease {

/// Describes an admitted minimum that the registry does not charge in full, or returns "". It
/// judges only groups whose replicas all run and have their leader's term.
std::string find_uncharged_minimum(const SearchCluster& cluster);

/// Describes a difference between the ledgers' minimums and the registry's table or forecast, or
/// returns "". Requires a leader in each group.
std::string find_charge_difference(const SearchCluster& cluster);

}  // namespace skylease
