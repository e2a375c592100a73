// The review of a move changes only the rank and the reason of the latest admitted minimum.
#include <fmt/format.h>

#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

class MoveReviewTest : public ScriptedClusterTest {
 protected:
  /// Reports that the users below `user_count` have moved out of their tile in `move_epoch`.
  void report_moves(std::uint32_t user_count, Epoch move_epoch, bool needs_token = true) {
    wire::UplinkBatch batch;
    for (std::uint32_t user = 0; user < user_count; ++user) {
      TerminalReport report = make_report(user);
      report.lat_deg += 0.5;
      report.tile = get_tile(to_position({report.lat_deg, report.lon_deg}));
      ASSERT_EQ(network.get_tile_region(report.tile), home_region);
      report.moving = true;
      report.needs_token = needs_token;
      report.move_epoch = move_epoch;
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

TEST_F(MoveReviewTest, NewLeaderKeepsTheChangesThatItInherits) {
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

  const Epoch move_epoch = get_epoch(cluster.get_time());
  std::map<std::pair<ControllerId, std::uint32_t>, std::uint32_t> sequences;
  for (int step = 0; step < 150; ++step, run_for(20ms)) {
    report_moves(user_count, move_epoch);
    for (const ControllerId replica : network.get_region(home_region).replicas) {
      for (std::uint32_t user = 0; to_address(replica) != old_leader && user < user_count; ++user) {
        const std::uint32_t sequence = get_entry(user, to_address(replica)).sequence;
        ASSERT_LE(std::exchange(sequences[{replica, user}], sequence), sequence) << "user " << user;
      }
    }
  }
  for (std::uint32_t user = 0; user < user_count; ++user)
    EXPECT_NE(get_entry(user, find_leader()).admission_tile, make_report(user).tile);
}

TEST_F(MoveReviewTest, NewLeaderReviewsAMoveWhoseTerminalHasStoppedAsking) {
  ASSERT_EQ(request_answer(make_request(0, 1, 256'000)).kind, AnswerKind::admitted);
  apply_operation(FaultCommand::Operation::kill, find_leader());
  run_for(2s);
  report_moves(1, get_epoch(cluster.get_time()), /*needs_token=*/false);
  run_for(2s);
  EXPECT_NE(get_entry(0, find_leader()).admission_tile, make_report(0).tile);
}

TEST_F(MoveReviewTest, ReviewOfARepeatedOlderReportDoesNotLast) {
  ASSERT_EQ(request_answer(make_request(0, 1, 256'000)).kind, AnswerKind::admitted);
  TerminalReport latest = make_report(0);
  latest.moving = true;
  wire::UplinkBatch batch;
  append_row(*batch.mutable_reports(), latest);
  for (const Duration delay : {0ms, 20ms, 1000ms}) {
    report_moves(1, get_epoch(cluster.get_time()));
    run_for(delay);
    host->enqueue_batch(home_region, batch);
    run_for(2s);
    EXPECT_EQ(get_entry(0, find_leader()).admission_tile, latest.tile) << delay / 1ms;
  }
}

TEST_F(MoveReviewTest, MoveThatOnlyARequestStatesIsReviewed) {
  ASSERT_EQ(request_answer(make_request(0, 1, 256'000)).kind, AnswerKind::admitted);
  AdmissionRequest request = make_request(0, 2, 256'000);
  request.report.lat_deg += 0.5;
  request.report.tile = get_tile(to_position({request.report.lat_deg, request.report.lon_deg}));
  request.report.moving = true;
  ASSERT_EQ(request_answer(request).kind, AnswerKind::admitted);
  run_for(2s);
  EXPECT_EQ(get_entry(0, find_leader()).admission_tile, request.report.tile);
}

TEST_F(MoveReviewTest, DelayedAnswerHasTheReasonOfALaterReview) {
  run_for(2s);
  for (std::uint32_t user = 0; user < 40; ++user) {
    send_requests({make_request(user, 1, 256'000)});
    run_for(100ms + user * 10ms);
    TerminalReport report = make_report(user);
    report.lat_deg += 2.5;  // No cell covers it.
    report.tile = get_tile(to_position({report.lat_deg, report.lon_deg}));
    report.moving = report.needs_token = true;
    wire::UplinkBatch batch;
    append_row(*batch.mutable_reports(), report);
    host->enqueue_batch(home_region, batch);
    run_for(2s);
    const std::vector<Answer> answers = host->take_answers();
    ASSERT_FALSE(answers.empty());
    EXPECT_EQ(answers.back().reason, get_entry(user, find_leader()).reason) << "user " << user;
  }
}

TEST_F(MoveReviewTest, NewLeaderMarksAMinimumThatHasLeftACellWithinItsTile) {
  AdmissionRequest request = make_request(0, 1, 256'000);
  const auto count_cells = [&](const TerminalReport& report) {
    return std::ranges::count_if(network.cells, [&](const GroundCell& cell) {
      return cell.covers_point(to_position({report.lat_deg, report.lon_deg}));
    });
  };
  TerminalReport outside = request.report;
  while (count_cells(outside) == 2) outside.lat_deg += 0.001F;
  request.report.lat_deg = outside.lat_deg - 0.002F;
  outside.lat_deg += 0.001F;
  outside.tile = request.report.tile = get_tile(to_position({outside.lat_deg, outside.lon_deg}));
  ASSERT_EQ(request_answer(request).kind, AnswerKind::admitted);
  ASSERT_EQ(get_entry(0, find_leader()).reason, AdmissionReason::none);
  apply_operation(FaultCommand::Operation::kill, find_leader());
  run_for(2s);
  outside.moving = true;
  wire::UplinkBatch batch;
  append_row(*batch.mutable_reports(), outside);
  host->enqueue_batch(home_region, batch);
  run_for(3s);
  EXPECT_EQ(get_entry(0, find_leader()).reason, AdmissionReason::unprotected);
}

}  // namespace
}  // namespace skylease::controller
