// A customer cluster whose host can restart from another disk.
#pragma once

#include "api/customer_cluster.hpp"

namespace skylease {

class RecoveryClusterTest : public CustomerClusterTest {
 protected:
  /// Restarts the customer host as the launcher does, and relays no query for `duration`.
  void restore_host(const std::map<NodeAddress, DiskImage>& backup, Duration duration) {
    cluster.execute_command({Operation::kill, customer_host});
    cluster.run_until(cluster.get_time() + 100ms);
    restored_disks = backup;
    ledger_answers.clear();
    cluster.execute_command({Operation::restart, customer_host});
    cluster.run_until(cluster.get_time() + 1ms);
    dynamic_cast<TerminalHost&>(get_node(customer_host)).start_reconciliation();
    restored_disks.clear();
    cluster.run_until(cluster.get_time() + duration);
  }

  bool try_change(std::uint32_t user, const wire::HostQuery& command) {
    wire::HostQuery query;
    wire::TerminalChange& change = *query.mutable_change_terminals()->add_changes();
    change.set_user(user);
    *change.add_commands() = command;
    return !send_query(query).results(0).awaits_recovery();
  }

  /// Waits as the API does after a change, and returns the duration.
  Duration wait_for_copies(const std::vector<std::uint32_t>& users, bool expects_commit = true) {
    const Time start = cluster.get_time();
    wire::HostQuery query;
    for (const std::uint32_t user : users)
      query.mutable_wait_for_copies()->add_copies()->set_user(user);
    for (std::optional<bool> is_pending = true; is_pending != false; run_for(20ms)) {
      if (!std::exchange(is_pending, std::nullopt)) continue;
      dynamic_cast<TerminalHost&>(get_node(customer_host))
          .handle_query(query, [&](const wire::HostAnswer& answer) {
            is_pending = answer.has_pending_copies() && answer.storage_error().empty();
            if (!*is_pending) {
              EXPECT_EQ(answer.storage_error().empty(), expects_commit);
            }
          });
    }
    return cluster.get_time() - start;
  }

  void command_replicas(RegionId region, Operation operation) {
    for (const NodeAddress replica : list_replicas(region) | std::views::drop(1))
      cluster.execute_command({operation, replica});
  }
};

}  // namespace skylease
