#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// An idle best-effort user with standbys on nodes 0 and 1.
class Reports : public GroupFixture {
 protected:
  Reports() {
    admit_user();
    for (const int node_index : node_indexes) send_map(node_index, epoch, {{make_standby()}});
  }

  void advance_epochs(Epoch epoch_count) {
    renew_links(node_indexes, epoch + 1, epoch + epoch_count);
    epoch += epoch_count;
  }

  /// Advances one epoch, in which node 0 sends `content`.
  void change_map(const MapContent& content) {
    ++epoch;
    for (const int index : node_indexes)
      send_map(index, epoch, index == 0 ? content : MapContent{});
  }

  Epoch epoch = 1;
  std::vector<int> node_indexes{0, 1};
};

TEST_F(Reports, UnchangedTerminalSendsNothing) {
  advance_epochs(100);
  EXPECT_THAT(reports, IsEmpty());
}

TEST_F(Reports, RepeatsAReportThroughAnotherNodeUntilItHasAReceipt) {
  returns_receipts = false;
  group.set_demand(user, 5000);
  change_map({{make_grant()}});
  returns_receipts = true;
  advance_epochs(20);
  ASSERT_EQ(reports.size(), 2);
  EXPECT_LE(reports[1].time - reports[0].time, 350ms);
  EXPECT_NE(reports[0].node, reports[1].node);
  EXPECT_EQ(reports[1].row.demand_bps, 5000);
  EXPECT_THAT(context.demands, ElementsAre(testing::FieldsAre(70ms, user, 5000, 0)));
}

TEST_F(Reports, IdleTerminalReportsALostLinkAndLaterForgetsIt) {
  node_indexes = {0};
  advance_epochs(2);
  run_until(350ms);
  change_map({{make_claimed_grant(claims.at(0).row)}});
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].time, 320ms);  // The first flush after the timeout at 310 ms.
  EXPECT_EQ(reports[0].node, AccessNodeId{0});
  EXPECT_EQ(reports[0].row.demand_bps, 0);
  EXPECT_THAT(reports[0].row.lost_nodes, ElementsAre(AccessNodeId{1}));

  advance_epochs(4);
  change_map({{make_standby()}});
  advance_epochs(20);
  EXPECT_EQ(reports.size(), 1);
  group.set_demand(user, 5000);
  advance_epochs(1);
  ASSERT_EQ(reports.size(), 2);
  EXPECT_THAT(reports[1].row.lost_nodes, IsEmpty());
}

TEST_F(Reports, BestEffortUserWithoutUnitsReportsUnderservedWithBackoff) {
  group.set_demand(user, 5000);
  advance_epochs(65);
  ASSERT_EQ(reports.size(), 5);  // At once, then after 0.4, 1.2, 2.8 and 6 s.
  EXPECT_FALSE(reports[0].row.underserved);
  EXPECT_TRUE(reports[1].row.underserved);
}

TEST_F(Reports, IdleUserWithPlannedUnitsReportsUnderserved) {
  change_map({{make_grant()}});
  advance_epochs(10);
  EXPECT_TRUE(reports.at(0).row.underserved);
}

TEST_F(Reports, ReportsAHigherLossAtOnceAndALowerOneAfterADelay) {
  radio.observation.satellite_loss_db = 8.1F;
  advance_epochs(1);
  EXPECT_EQ(reports.at(0).row.satellite_loss_db, 8.25F);
  radio.observation.satellite_loss_db = 0;
  advance_epochs(9);
  EXPECT_EQ(reports.size(), 1);
  advance_epochs(2);
  EXPECT_EQ(reports.at(1).row.satellite_loss_db, 0);
}

TEST_F(Reports, ReportsPositionOnlyNearACellAndTilesEverywhere) {
  radio.observation.position = to_position({0, 0.003});
  advance_epochs(2);
  EXPECT_THAT(reports, IsEmpty());
  radio.observation.near_cell = true;
  advance_epochs(2);
  radio.observation.position = to_position({0, 0.005});
  advance_epochs(2);
  EXPECT_EQ(reports.size(), 1);
  radio.observation.next_tile = TileId{1};
  advance_epochs(2);
  EXPECT_EQ(reports.at(1).row.next_tile, TileId{1});
}

TEST_F(Reports, OnlyActiveTerminalsReportToANewLeader) {
  advance_epochs(40);
  change_map({.term = receipt_term = 2});
  advance_epochs(2);
  EXPECT_THAT(reports, IsEmpty());

  group.set_demand(user, 5000);
  change_map({{make_grant()}});
  advance_epochs(40);
  change_map({.term = receipt_term = 3});
  advance_epochs(2);
  EXPECT_EQ(reports.size(), 2);
}

TEST_F(Reports, IgnoresAReceiptFromADeposedLeader) {
  change_map({.term = 2});
  advance_epochs(5);
  EXPECT_EQ(reports.size(), 2);
}

TEST_F(Reports, OneTimeoutFindsTheOnlyNodeThatReachesTheLeader) {
  node_indexes = {0, 1, 2};
  send_map(2, epoch, {{make_standby()}});
  advance_epochs(30);
  reaches_leader = {false, false, false, true};
  group.set_demand(user, 5000);
  change_map({{make_grant()}});
  advance_epochs(20);
  // The second report leaves together with the probes.
  ASSERT_EQ(reports.size(), 3);
  EXPECT_EQ(reports.back().node, AccessNodeId{3});
}

class ReportWindow : public GroupFixture {
 protected:
  static constexpr std::uint32_t user_count = 2000;

  ReportWindow() : GroupFixture({}, user_count) {
    for (std::uint32_t index = 0; index < user_count; ++index) {
      group.request_admission(UserId{index}, {.min_rate_bps = index == 0 ? 1000U : 0U});
      group.set_demand(UserId{index}, 1000);
    }
    run_until(0s);
    for (std::uint32_t index = 0; index < user_count; ++index) {
      send_answer({.user = UserId{index}, .sequence = 1, .terms = {index == 0 ? 1000U : 0U}});
    }
  }
};

TEST_F(ReportWindow, ShrinksWithoutReceiptsExceptForMinimumsAndOpensAgain) {
  returns_receipts = false;
  run_until(10s);
  reports.clear();
  run_until(11s);
  const auto minimum_count =
      std::ranges::count_if(reports, [](const auto& report) { return report.row.user == user; });
  EXPECT_GE(minimum_count, 1);
  EXPECT_LE(reports.size() - minimum_count, 4 * (256 + 64));

  returns_receipts = true;
  reports.clear();
  run_until(12s);
  EXPECT_GE(reports.size(), user_count);
}

using MinimumReports = GroupFixture;

TEST_F(MinimumReports, RepeatWhileNoPlanCarriesTheMinimumUntilASuspension) {
  admit_user({.min_rate_bps = 256'000}, 256'000);
  send_map(0, 1, {{make_floor_grant(make_floor(256'000))}});
  renew_links({0}, 2, 10);
  EXPECT_EQ(group.get_metrics().at("min_rate_users_served"), 1);
  ASSERT_THAT(reports, IsEmpty());
  radio.cqis[0] = granted_cqi - 1;
  renew_links({0}, 11, 11);
  EXPECT_EQ(group.get_metrics().at("min_rate_users_served"), 0);
  send_map(0, 12, {{make_claimed_grant(claims.at(0).row)}});
  renew_links({0}, 13, 31);
  ASSERT_EQ(reports.size(), 5);
  EXPECT_TRUE(reports.back().row.underserved);

  rooms.fill(make_room(0));
  claim_outcome = ClaimOutcome::full;
  radio.cqis[0] = 1;
  renew_links({0}, 32, 51);
  EXPECT_TRUE(group.get_terminal(user).admission.suspended);
  EXPECT_EQ(reports.size(), 5);
}

}  // namespace
}  // namespace skylease::terminal
