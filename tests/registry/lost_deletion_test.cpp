// `recover --registry` while one instance of a host has missed changes.
#include "registry/five_machine_test.hpp"

namespace skylease {
namespace {

using Operation = FaultCommand::Operation;
using LostDeletionTest = FiveMachineTest;

TEST_F(LostDeletionTest, OutdatedInstanceThatPollsFirstRevivesNoCustomer) {
  const std::vector<NodeAddress> members = cluster.list_members(std::nullopt);
  cluster.execute_command(Operation::copy_disk, members);
  wire::TerminalChange deletion;
  deletion.set_user(create_terminal());
  deletion.set_deletes_terminal(true);
  run_for(1s);
  const NodeAddress outdated = get_instance_address(host, 2);
  const std::vector current{to_address(host), get_instance_address(host, 1)};
  cluster.execute_command(Operation::pause, {outdated});
  run_for(1s);
  ASSERT_EQ(send_change(deletion).error(), wire::HostAnswer::NONE);
  run_for(1s);

  cluster.execute_command(Operation::pause, current);
  for (const Operation operation : {Operation::kill, Operation::revert_disk, Operation::restart})
    cluster.execute_command(operation, members);
  run_for(4ms);
  for (const NodeAddress member : members) {
    cluster.call_node(member, [&] {
      dynamic_cast<registry::RegistryNode&>(*cluster.find_node(member))
          .raise_term(cluster.get_time().count());
    });
  }
  cluster.execute_command(Operation::resume, {outdated});
  run_for(3s);
  cluster.execute_command(Operation::resume, current);
  run_for(5s);
  const wire::UserSnapshot snapshot = send_query(make_read(deletion.user())).snapshots().at(0);
  EXPECT_EQ(snapshot.state(), "deleted");
  EXPECT_FALSE(snapshot.is_stale());
}

}  // namespace
}  // namespace skylease
