// What every part of one registry replica shares.
#pragma once

#include "raft/replica.hpp"
#include "registry/charge_table.hpp"
#include "registry/cluster_clock.hpp"
#include "registry/customer_table.hpp"
#include "registry/unacknowledged_changes.hpp"
#include "rpc/endpoint.hpp"
#include "topology/itinerary.hpp"

namespace skylease::specification {
class Table;
}

namespace skylease::registry {

struct Environment {
  const Network& network;
  NodeContext& context;
  ClusterClock& cluster_clock;
  raft::Replica& replica;
  rpc::Endpoint& endpoint;
  const CustomerTable& table;
  UnacknowledgedChanges& unacknowledged_changes;
  const ChargeTable& charges;
  Tunables tunables;
  Time run_end;
  const specification::Table& specification;
  std::shared_ptr<const RouteTable> routes;  ///< Null if no population has `book_route`.
  std::uint64_t loaded_layout_version = 0;   ///< Of `network`, as far as the launcher has said.

  /// Reads this node's clock, which is only for durations.
  Time get_time() const { return context.get_time(); }
  Epoch get_cluster_epoch() const { return get_epoch(cluster_clock.get_time()); }
  bool is_on_outside_host(std::uint32_t user) const {
    const wire::IdentifierRange* const range = table.find_range(user);
    const auto first_row = range ? find_row(to_id<UserId>(range->first_user())) : std::nullopt;
    return first_row && first_row->has_enrolment();
  }
  std::optional<wire::Customer> find_row(UserId user) const {
    return table.get_rows().find_row(user);
  }
  RegionId get_tile_region(TileId tile) const {
    return network.get_tile_region(tile, get_cluster_epoch());
  }
};

}  // namespace skylease::registry
