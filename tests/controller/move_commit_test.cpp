// The commit of a move changes only the location of the latest admitted entry.
#include <fmt/format.h>

#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

class MoveCommitTest : public ScriptedClusterTest {
 protected:
  /// Reports that the users below `user_count` have moved out of their tile.
  void report_moves(std::uint32_t user_count) {
    wire::UplinkBatch batch;
    for (std::uint32_t user = 0; user < user_count; ++user) {
      TerminalReport report = make_report(user);
      report.lat_deg += 0.5;
      report.tile = get_tile(to_position({report.lat_deg, report.lon_deg}));
      ASSERT_EQ(network.get_tile_region(report.tile), home_region);
      report.moving = true;
      append_row(*batch.mutable_reports(), report);
    }
    host->enqueue_batch(home_region, batch);
  }

  LedgerEntry get_entry(std::uint32_t user, NodeAddress replica) {
    const Node& node = *cluster.find_process(replica)->get_node();
    const LedgerEntry* entry = get_replica_ledger(node).find_entry(UserId{user});
    return entry ? *entry : throw std::runtime_error(fmt::format("user {} has no entry", user));
  }
};

TEST_F(MoveCommitTest, NewLeaderKeepsTheChangesThatItInherits) {
  constexpr std::uint32_t user_count = 30;
  for (std::uint32_t user = 0; user < user_count; ++user)
    ASSERT_EQ(request_answer(make_request(user, 1, 256'000)).kind, AnswerKind::admitted);
  const NodeAddress old_leader = find_leader();
  wire::NodeConditions slow_disk;
  slow_disk.set_sync_us(200'000);
  for (const ControllerId replica : network.get_region(home_region).replicas)
    set_conditions(to_address(replica), slow_disk);
  for (std::uint32_t user = 0; user < user_count; ++user, run_for(30ms))
    send_to_current_leader({make_request(user, 2, 64'000)});
  apply_operation(FaultCommand::Operation::kill, old_leader);

  std::map<std::pair<ControllerId, std::uint32_t>, std::uint32_t> sequences;
  for (int step = 0; step < 150; ++step, run_for(20ms)) {
    report_moves(user_count);
    for (const ControllerId replica : network.get_region(home_region).replicas) {
      for (std::uint32_t user = 0; to_address(replica) != old_leader && user < user_count; ++user) {
        const std::uint32_t sequence = get_entry(user, to_address(replica)).sequence;
        ASSERT_LE(std::exchange(sequences[{replica, user}], sequence), sequence) << "user " << user;
      }
    }
  }
  for (std::uint32_t user = 0; user < user_count; ++user)
    EXPECT_NE(get_entry(user, find_leader()).tile, make_report(user).tile);
}

TEST_F(MoveCommitTest, NewLeaderCommitsAMove) {
  ASSERT_EQ(request_answer(make_request(0, 1, 256'000)).kind, AnswerKind::admitted);
  apply_operation(FaultCommand::Operation::kill, find_leader());
  run_for(2s);
  report_moves(1);
  run_for(2s);
  EXPECT_NE(get_entry(0, find_leader()).tile, make_report(0).tile);
}

TEST_F(MoveCommitTest, RepeatedOlderReportDoesNotLast) {
  ASSERT_EQ(request_answer(make_request(0, 1, 256'000)).kind, AnswerKind::admitted);
  TerminalReport latest = make_report(0);
  latest.moving = true;
  wire::UplinkBatch batch;
  append_row(*batch.mutable_reports(), latest);
  for (const Duration delay : {0ms, 20ms, 1000ms}) {
    report_moves(1);
    run_for(delay);
    host->enqueue_batch(home_region, batch);
    run_for(2s);
    EXPECT_EQ(get_entry(0, find_leader()).tile, latest.tile) << delay / 1ms;
  }
}

TEST_F(MoveCommitTest, MoveThatOnlyARequestStatesIsCommitted) {
  ASSERT_EQ(request_answer(make_request(0, 1, 256'000)).kind, AnswerKind::admitted);
  AdmissionRequest request = make_request(0, 2, 256'000);
  request.report.lat_deg += 0.5;
  request.report.tile = get_tile(to_position({request.report.lat_deg, request.report.lon_deg}));
  request.report.moving = true;
  ASSERT_EQ(request_answer(request).kind, AnswerKind::admitted);
  run_for(2s);
  EXPECT_EQ(get_entry(0, find_leader()).tile, request.report.tile);
}

}  // namespace
}  // namespace skylease::controller
