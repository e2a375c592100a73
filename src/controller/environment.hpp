// What every part of one controller replica shares.
#pragma once

#include "controller/incarnation_table.hpp"
#include "controller/ledger.hpp"
#include "core/node.hpp"
#include "core/overload_monitor.hpp"
#include "protocol/messages.pb.h"
#include "raft/replica.hpp"
#include "scheduler/view_cache.hpp"
#include "topology/network.hpp"

namespace skylease::controller {

struct Counters {
  std::uint64_t malformed_messages = 0;
  std::uint64_t dropped_uplinks = 0;
  std::uint64_t timeout_refusals = 0;
  std::uint64_t overload_refusals = 0;
  std::uint64_t reports = 0;
  std::uint64_t advance_fences = 0;
  std::uint64_t planned_users = 0;
  std::uint64_t lease_changes = 0;
  std::uint64_t plan_bytes = 0;
  std::uint64_t session_resets = 0;
  std::uint64_t transfers = 0;
  std::uint64_t load_handovers = 0;
};

struct Environment {
  const Network& network;
  const NodeOptions& options;
  NodeContext& context;
  RegionId region;
  raft::Replica& replica;
  const Ledger& ledger;
  scheduler::ViewCache& views;
  Counters counters;
  IncarnationTable incarnations;
  /// Has this replica's input delays, and the announcements of gateways.
  OverloadMonitor overload;

  const LoadLimits& get_limits() const { return options.tunables.load_limits; }
  Time get_time() const { return context.get_time(); }
  /// Timeouts use this time, up to which all datagrams that arrived have been handled.
  Time get_input_time() const { return get_time() - context.get_input_delay(); }

  bool is_user_of_host(UserId user, TerminalHostId host) const {
    return to_index(user) < network.get_end_user() && network.get_terminal_host(user) == host;
  }

  void send_to_node(AccessNodeId node, GatewayId gateway, const wire::Message& message,
                    bool is_deferrable = false) const {
    context.send_message({options.address, to_address(node), gateway, is_deferrable},
                         message.SerializeAsString());
  }
  void send_to_controller(ControllerId controller, const wire::Message& message) const {
    if (network.get_controller(controller).is_removed) return;
    context.send_message({options.address, to_address(controller)}, message.SerializeAsString());
  }
  /// Sends to every replica, because the other region's leader is not known.
  void send_to_region(RegionId destination, const wire::Message& message) const {
    for (const ControllerId controller : network.get_region(destination).replicas) {
      send_to_controller(controller, message);
    }
  }
};

}  // namespace skylease::controller
