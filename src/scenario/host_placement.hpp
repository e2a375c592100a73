// Which `[[hosts]]` entry runs a node. All results are indexes into `Scenario::hosts`.
#pragma once

#include <functional>

#include "scenario/scenario.hpp"

namespace skylease {

/// Whether `host` has had `role` from the start, or has ever joined with it.
bool has_role(const HostSpec& host, std::span<const LayoutChange> changes, Role role);

/// Returns the hosts of `zone` that are eligible or, if there are none, those without a zone.
std::vector<std::size_t> list_zone_hosts(const Scenario& scenario, const Network& network,
                                         std::optional<ZoneId> zone,
                                         const std::function<bool(const HostSpec&)>& is_eligible);

/// Returns 0 in a scenario without hosts. Throws `InputError` if no host accepts the node.
std::size_t find_node_host(const Scenario& scenario, const Network& network, NodeAddress address);

/// Describes each region that would lose its quorum with the host.
std::vector<std::string> list_colocation_risks(const Scenario& scenario, const Network& network,
                                               std::size_t host_index);

std::optional<std::size_t> find_named_host(const Scenario& scenario, std::string_view name);

/// Whether `changes` have retired `host`, and not added it again.
bool is_retired(const HostSpec& host, std::span<const LayoutChange> changes);

}  // namespace skylease
