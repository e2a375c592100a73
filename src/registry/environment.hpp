// What every part of one registry replica shares.
#pragma once

#include "raft/replica.hpp"
#include "registry/charge_table.hpp"
#include "registry/customer_table.hpp"
#include "registry/unacknowledged_changes.hpp"
#include "rpc/endpoint.hpp"

namespace skylease::specification {
class Table;
}

namespace skylease::registry {

struct Environment {
  const Network& network;
  NodeContext& context;
  raft::Replica& replica;
  rpc::Endpoint& endpoint;
  const CustomerTable& table;
  UnacknowledgedChanges& unacknowledged_changes;
  const ChargeTable& charges;
  Tunables tunables;
  Time run_end;
  const specification::Table& specification;
  std::uint64_t loaded_layout_version = 0;  ///< Of `network`, as far as the launcher has said.

  Time get_time() const { return context.get_time(); }
  std::optional<wire::Customer> find_row(UserId user) const {
    return table.get_rows().find_row(user);
  }
  RegionId get_tile_region(TileId tile) const {
    return network.get_tile_region(tile, get_epoch(get_time()));
  }
};

}  // namespace skylease::registry
