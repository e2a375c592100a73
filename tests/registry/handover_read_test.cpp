// Only one instance of a host answers as current at a time.
#include "registry/five_machine_test.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease {
namespace {

class HandoverReadTest : public FiveMachineTest {
 protected:
  HandoverReadTest()
      : FiveMachineTest("relay = [{ target = 'registry:*', delay_ms = [20, 80] }]\n") {}

  /// Returns the assignments in the answers of the instances that read `user` as current at once.
  std::map<NodeAddress, Assignment> list_current_readers(std::uint32_t user) {
    // An instance keeps the handler while it waits for a lease.
    const auto readers = std::make_shared<std::map<NodeAddress, Assignment>>();
    for (std::uint32_t index = 0; index < network.get_instance_count(host); ++index) {
      const NodeAddress instance = get_instance_address(host, index);
      dynamic_cast<TerminalHost&>(*cluster.find_node(instance))
          .handle_query(make_read(user), [readers, instance](const wire::HostAnswer& answer) {
            if (!answer.is_stale()) readers->emplace(instance, answer.assignment());
          });
    }
    return *readers;
  }

  void expect_single_reader(const FaultSpec& fault) {
    const std::uint32_t user = create_terminal();
    cluster.inject_fault(fault, {to_address(host)});
    std::set<Assignment> assignments;
    for (const Time end = cluster.get_time() + 9s; cluster.get_time() < end; run_for(5ms)) {
      const auto readers = list_current_readers(user);
      ASSERT_LE(readers.size(), 1) << "at " << to_seconds(cluster.get_time()) << " s";
      for (const auto& [instance, assignment] : readers) {
        ASSERT_EQ(instance, get_assigned_address(host, assignment));
        assignments.insert(assignment);
      }
    }
    EXPECT_EQ(assignments.size(), 3);
  }
};

TEST_F(HandoverReadTest, DrainAndReturnHaveOneCurrentReader) {
  expect_single_reader({.action = FaultAction::drain, .duration = 2s});
}

TEST_F(HandoverReadTest, TakeoverAndReturnHaveOneCurrentReader) {
  expect_single_reader({.action = FaultAction::cut, .duration = 3s});
}

}  // namespace
}  // namespace skylease
