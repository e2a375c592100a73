// Sends changes of external terminals to their hosts.
#pragma once

#include <variant>

#include "api/cluster_view.hpp"
#include "api/http.hpp"
#include "api/terminal_registry.hpp"

namespace skylease::api {

/// The durable state after a change, or why the change failed.
using ChangeResult = std::variant<wire::UserSnapshot, HttpError>;

/// A `TerminalCreation.population_index`: the first external population until all of its
/// identifiers are used, then the customers.
inline constexpr std::uint32_t default_population_index = UINT32_MAX;

/// Applies each of `changes` independently, and returns their results in the same order. Throws,
/// before any change, if a user or name occurs twice or if a host cannot look up the names.
std::vector<ChangeResult> apply_changes(ClusterView& view, TerminalRegistry& registry,
                                        const std::vector<wire::TerminalChange>& changes);

// These wait for the recovery of a restarted host, and throw runtime::UnavailableError after 5 s.
/// Returns the answer to a listing or watch.
wire::HostAnswer read_terminals(ClusterView& view, const wire::HostQuery& query);
/// Returns the terminals of this machine that have one of `names`.
std::vector<wire::UserSnapshot> find_named_terminals(ClusterView& view,
                                                     std::span<const std::string> names);

}  // namespace skylease::api
