// The procedure that moves replicas and splits regions. See journal/growth.md.
#pragma once

#include <nlohmann/json.hpp>

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// Commits `change`, and waits until all moves and splits have ended. Returns the `name`, `region`
/// and `host` of each added replica.
nlohmann::json change_layout(const ClusterClient& client, const LayoutChange& change);

/// Without `needs_registry`, it also returns while the registry is silent.
void wait_for_layout(const ClusterClient& client, bool needs_registry = true);

}  // namespace skylease::operations
