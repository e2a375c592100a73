// Cuts between two machines, both of which reach the others.
#include <fmt/format.h>

#include "registry/five_machine_test.hpp"

namespace skylease {
namespace {

class PartialCutTest : public FiveMachineTest {
 protected:
  void cut_path(NodeAddress node, std::string peer) {
    cluster.inject_fault({.action = FaultAction::cut, .peer = {std::move(peer)}}, {node});
  }

  static std::string get_selector(NodeAddress member) {
    return fmt::format("registry:{}", member.index);
  }

  wire::HostAnswer set_demand(std::uint32_t user) {
    wire::TerminalChange change;
    change.set_user(user);
    change.set_demand_bps(1000);
    return send_change(change);
  }
};

TEST_F(PartialCutTest, AgentThatReachesOnlyFollowersCommitsChanges) {
  const std::uint32_t user = create_terminal();
  const NodeAddress leader = cluster.find_leader(std::nullopt).value();
  cut_path(agent, get_selector(leader));
  run_for(1s);
  for (int round = 0; round < 3; ++round, run_for(3s))
    EXPECT_EQ(set_demand(user).error(), wire::HostAnswer::NONE);
  EXPECT_EQ(cluster.find_leader(std::nullopt), leader);
}

TEST_F(PartialCutTest, HostWhoseInstancesReachOnlyFollowersGetsAdmissions) {
  wire::TerminalChange change;
  change.set_user(create_terminal());
  for (std::uint32_t index = 0; index < network.get_instance_count(host); ++index)
    cut_path(get_instance_address(host, index), get_selector(*cluster.find_leader(std::nullopt)));
  change.mutable_requested_terms()->set_min_rate_bps(100'000);
  change.mutable_requested_terms()->set_max_links(1);
  send_change(change);
  run_for(5s);
  const wire::UserSnapshot snapshot = send_query(make_read(change.user())).snapshots().at(0);
  EXPECT_EQ(snapshot.state(), "admitted");
  EXPECT_FALSE(snapshot.is_stale());
}

TEST_F(PartialCutTest, AgentReadsAHostThroughAReplica) {
  const std::uint32_t user = create_terminal();
  cut_path(to_address(host), "api_agent:0");
  wire::HostQuery watch = make_read(user);
  watch.set_watch_after_us(Time::min().count());
  send_query(watch);
  run_for(5s);
  for (int round = 0; round < 3; ++round) {
    run_for(3s);
    EXPECT_EQ(send_query(watch).snapshots_size(), 1);
  }
}

TEST_F(PartialCutTest, MembersElectALeaderIfOnlyAnOutdatedOneReachesAMajority) {
  const std::uint32_t user = create_terminal();
  std::vector<NodeAddress> members = cluster.list_members(std::nullopt);
  const NodeAddress outdated = members.back();
  ASSERT_NE(cluster.find_leader(std::nullopt), outdated);
  members.pop_back();
  cluster.inject_fault({.action = FaultAction::cut, .duration = 3s}, {outdated});
  ASSERT_EQ(set_demand(user).error(), wire::HostAnswer::NONE);
  for (const NodeAddress member : members) {
    for (const NodeAddress peer : members) {
      if (peer < member) cut_path(member, get_selector(peer));
    }
  }
  run_for(8s);
  EXPECT_EQ(set_demand(user).error(), wire::HostAnswer::NONE);
}

}  // namespace
}  // namespace skylease
