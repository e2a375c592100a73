// Only the owner of a user's tile decides its requests, and charges it at that tile.
#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

class UserLocationTest : public ScriptedClusterTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  }

  /// Tells `region` that user 0 has moved to the location of `report`.
  void report_move(TerminalReport report, RegionId region) {
    report.moving = true;
    wire::UplinkBatch batch;
    append_row(*batch.mutable_reports(), report);
    host->enqueue_batch(region, batch);
    run_for(1s);
  }

  LedgerEntry get_entry(RegionId region) {
    const Node& leader = *cluster.find_process(find_leader(region))->get_node();
    const LedgerEntry* entry = get_replica_ledger(leader).find_entry(UserId{0});
    return entry ? *entry : throw std::runtime_error("user 0 has no ledger entry");
  }

  const TerminalReport home_report = make_report(0);
  const TerminalReport other_report = make_report(0, other_region);
};

TEST_F(UserLocationTest, OwnerOfTheTileDecidesTheRequestOfAUserThatReturnsAfterARelease) {
  report_move(other_report, home_region);
  ASSERT_EQ(request_answer(make_release(0, 2), other_region).kind, AnswerKind::released);
  const auto make_numbered_request = [&](std::uint32_t sequence) {
    return make_request(0, sequence, 256'000);
  };
  ASSERT_EQ(request_answer(make_numbered_request(3)).kind, AnswerKind::redirected);
  const Answer answer = request_answer(make_numbered_request(4), other_region);
  ASSERT_EQ(answer.kind, AnswerKind::redirected);
  EXPECT_EQ(answer.region, home_region);
  EXPECT_EQ(request_answer(make_numbered_request(5)).kind, AnswerKind::admitted);
  EXPECT_EQ(request_answer(make_numbered_request(5), other_region).kind, AnswerKind::redirected);
}

TEST_F(UserLocationTest, LateCopyOfARedirectedRequestIsNotAdmittedAfterTheRelease) {
  report_move(other_report, home_region);
  ASSERT_EQ(request_answer(make_release(0, 2), other_region).kind, AnswerKind::released);
  const AdmissionRequest late_request = make_request(0, 3, 256'000);
  ASSERT_EQ(request_answer(late_request).kind, AnswerKind::redirected);
  // The notice of this redirect makes that of the home region obsolete.
  ASSERT_EQ(request_answer(make_request(0, 4), other_region).kind, AnswerKind::redirected);
  EXPECT_EQ(request_answer(late_request).kind, AnswerKind::redirected);
  EXPECT_FALSE(get_entry(home_region).is_served());
  EXPECT_EQ(request_answer(make_release(0, 5)).kind, AnswerKind::released);
}

TEST_F(UserLocationTest, IncreaseInAForeignTileIsTransferredWithTheCommittedTerms) {
  AdmissionRequest request = make_request(0, 2, 256'000);
  request.report = other_report;
  ASSERT_EQ(request_answer(request).kind, AnswerKind::redirected);
  EXPECT_EQ(get_entry(other_region).terms.min_rate_bps, 0);
  EXPECT_EQ(request_answer(request, other_region).terms, request.terms);
}

TEST_F(UserLocationTest, UserReturnsFromARegionThatLostItsTransferCount) {
  // The other region admits the repeated request from an empty ledger, as after a recovery.
  report_move(other_report, home_region);
  const NodeAddress leader = find_leader(other_region);
  Ledger& ledger =
      const_cast<Ledger&>(get_replica_ledger(*cluster.find_process(leader)->get_node()));
  LedgerEntry entry = get_entry(other_region);
  entry.transfer_count = 0;
  ledger.store_entry(entry);
  report_move(home_report, other_region);
  EXPECT_EQ(get_entry(home_region).state, LedgerState::admitted);
  EXPECT_EQ(get_entry(other_region).state, LedgerState::transferred);
}

TEST_F(UserLocationTest, LedgerHasTheTileOfAMoveWithinTheRegion) {
  TerminalReport report = home_report;
  report.tile = get_tile_neighbours(report.tile).front();
  ASSERT_EQ(network.get_tile_region(report.tile), home_region);
  report_move(report, home_region);
  EXPECT_EQ(get_entry(home_region).tile, report.tile);
}

}  // namespace
}  // namespace skylease::controller
