#include "terminal/group_fixture.hpp"
#include "terminal/persistence.hpp"

namespace skylease::terminal {
namespace {

constexpr ServiceTerms terms{.min_rate_bps = 64'000};
constexpr Epoch entry_epoch = 20;

/// `user` is a vehicle that enters tile 1 in `entry_epoch`.
class ArrivalTest : public GroupFixture {
 public:
  ArrivalTest() {
    radio.observation.moving = true;
    admit_user(terms);
    run_until(get_epoch_start(entry_epoch) - 1ms);
    radio.observation.tile = TileId{1};
    radio.observation.crossing_epoch = entry_epoch;
    run_until(get_epoch_start(entry_epoch) + 10ms);
    encode_admission(group.get_terminal(user), row);
  }
  void TestBody() override {}

  wire::StoredAdmission row;
};

class RestartedVehicleTest : public GroupFixture {
 protected:
  /// Returns the epoch by which `user` ranks after a restart from `row`.
  Epoch measure_rank_epoch(Epoch crossing_epoch) {
    run_until(10s);
    radio.observation.moving = true;
    radio.observation.crossing_epoch = crossing_epoch;
    group.restore_admission(row);
    group.complete_restart();
    run_until(13s);
    return group.get_terminal(user).admission.get_rank_epoch();
  }

  wire::StoredAdmission row = ArrivalTest().row;
};

TEST_F(ArrivalTest, RanksByItsEntryWithoutAShortageOrAnAnswer) {
  EXPECT_EQ(group.get_terminal(user).admission.get_rank_epoch(), entry_epoch);
  EXPECT_EQ(context.admissions.back().admission_epoch, entry_epoch);
}

TEST_F(RestartedVehicleTest, EntryEpochOnlyRises) { EXPECT_EQ(measure_rank_epoch(0), entry_epoch); }

TEST_F(RestartedVehicleTest, RanksByAnEntryDuringTheDowntime) {
  EXPECT_EQ(measure_rank_epoch(70), 70);
}

TEST_F(RestartedVehicleTest, StoredMoveThatDidNotLowerTheRankKeepsIt) {
  row.clear_crossing_epoch();
  row.clear_entry_epoch();
  // Fields 16 to 18: it entered tile 1 in epoch 70, and ranks by epoch 20.
  ASSERT_TRUE(row.MergeFromString("\x80\x01\x01\x88\x01\x46\x90\x01\x14"));
  EXPECT_EQ(measure_rank_epoch(70), 20);
}

class HysteresisTest : public GroupFixture {
 protected:
  HysteresisTest() {
    radio.observation.moving = radio.observation.moves_on_command = true;
    radio.observation.position = {earth_radius_km, 0, 0};
    admit_user(terms);
  }

  /// Returns the rank epoch after a move in `epoch` to `offset_km` from an edge.
  Epoch move_user(Epoch epoch, double offset_km) {
    run_until(get_epoch_start(epoch));
    if ((std::exchange(radio.observation.position.y, offset_km) > 0) != (offset_km > 0))
      radio.observation.crossing_epoch = epoch;
    run_until(get_epoch_start(epoch + 5));
    return group.get_terminal(user).admission.get_rank_epoch();
  }
};

TEST_F(HysteresisTest, JitterAcrossAnEdgeIsOneEntry) {
  EXPECT_EQ(move_user(20, 0.02), 20);
  EXPECT_EQ(move_user(30, -0.07), 20);
  EXPECT_EQ(move_user(40, 0.11), 20);
  EXPECT_EQ(move_user(50, -0.09), 50);
}

TEST_F(HysteresisTest, ReturnFromAfarIsAnEntry) {
  EXPECT_EQ(move_user(20, 0.02), 20);
  EXPECT_EQ(move_user(30, 5), 20);
  EXPECT_EQ(move_user(40, -0.02), 40);
}

TEST_F(RestartedVehicleTest, RecordsItsArrivalInTheAnswerToAChangeOfPriority) {
  ASSERT_EQ(measure_rank_epoch(entry_epoch), entry_epoch);
  const ServiceTerms new_terms{.min_rate_bps = terms.min_rate_bps, .priority = 1};
  group.request_admission(user, new_terms);
  AdmissionToken token = group.get_terminal(user).admission.token;
  token.sequence = group.get_terminal(user).admission.sequence;
  token.priority = new_terms.priority;
  ASSERT_LT(token.admission_epoch, entry_epoch);
  send_answer({.user = user, .sequence = token.sequence, .terms = new_terms, .token = token});
  EXPECT_EQ(context.admissions.back().priority, new_terms.priority);
  EXPECT_EQ(context.admissions.back().admission_epoch, entry_epoch);
}

using UndecidedChangeTest = GroupFixture;

TEST_F(UndecidedChangeTest, RestatedAnswerKeepsItsChangeRefusal) {
  admit_user(terms);
  group.request_admission(user, {.min_rate_bps = 128'000});
  send_answer({.user = user,
               .sequence = 2,
               .terms = terms,
               .change_refusal = AdmissionReason::no_capacity});
  group.request_admission(user, {.min_rate_bps = 96'000});
  run_until(1s);
  context.admissions.clear();
  radio.observation.crossing_epoch = get_epoch(1s);
  run_until(2s);
  const auto row =
      std::ranges::find(context.admissions, AdmissionEvent::admitted, &AdmissionRecord::event);
  ASSERT_NE(row, context.admissions.end());
  EXPECT_EQ(row->change_refusal, AdmissionReason::no_capacity);
}

TEST_F(UndecidedChangeTest, FollowsARedirectOfTheAdmissionInForce) {
  admit_user(terms);
  group.request_admission(user, {.min_rate_bps = 32'000});
  send_answer({.user = user, .sequence = 1, .kind = AnswerKind::redirected, .region = RegionId{1}});
  run_until(200ms);
  EXPECT_EQ(requests.back().region, RegionId{1});
}

}  // namespace
}  // namespace skylease::terminal
