// A successor completes the recoveries that moves have started on the previous instance.
#include "registry/five_machine_test.hpp"

namespace skylease {
namespace {

using HandoverRestoreTest = FiveMachineTest;

TEST_F(HandoverRestoreTest, IdleUsersThatMoveDuringADrainGetAWorkingGrant) {
  std::vector<std::uint32_t> users(30);
  for (std::uint32_t& user : users) {
    wire::TerminalChange request;
    request.set_user(user = create_terminal());
    request.mutable_position()->set_lon_deg(3);
    request.mutable_requested_terms()->set_max_links(1);
    send_change(request);
  }
  run_for(3s);
  for (const std::uint32_t user : users) {
    if (user == users[10]) cluster.inject_fault({.action = FaultAction::drain}, {to_address(host)});
    wire::HostQuery query;
    wire::TerminalChange& move = *query.mutable_change_terminals()->add_changes();
    move.set_user(user);
    move.mutable_position()->set_lon_deg(25);
    cluster.call_node(agent,
                      [&] { cluster.find_agent(agent)->handle_query(query, [](const auto&) {}); });
    run_for(25ms);
  }
  run_for(4s);
  const Verdict verdict = cluster.check_promises();
  EXPECT_EQ(verdict.violation_count, 0) << verdict.text;
}

}  // namespace
}  // namespace skylease
