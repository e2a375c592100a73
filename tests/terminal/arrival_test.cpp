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
    run_until(get_epoch_start(entry_epoch) + 10ms);
    encode_admission(group.get_terminal(user), row);
  }
  void TestBody() override {}

  wire::StoredAdmission row;
};

class RestartedVehicleTest : public GroupFixture {
 protected:
  /// Returns the admission epoch by which `user` ranks in a shortage after a restart in `tile`.
  Epoch measure_rank_epoch(TileId tile) {
    run_until(10s);
    radio.observation.moving = true;
    radio.observation.tile = tile;
    rooms.fill(make_room(0));
    group.restore_admission(ArrivalTest().row);
    group.complete_restart();
    run_until(13s);
    return group.get_terminal(user).admission.get_rank_epoch();
  }
};

TEST_F(RestartedVehicleTest, KeepsItsArrivalInTheSameTile) {
  EXPECT_EQ(measure_rank_epoch(TileId{1}), entry_epoch);
}

TEST_F(RestartedVehicleTest, ArrivesAtTheRestartInAnotherTile) {
  EXPECT_EQ(measure_rank_epoch(TileId{2}), get_epoch(10s));
}

TEST_F(RestartedVehicleTest, RecordsItsArrivalInTheAnswerToAChangeOfPriority) {
  ASSERT_EQ(measure_rank_epoch(TileId{1}), entry_epoch);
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
  radio.observation.tile = TileId{1};
  rooms.fill(make_room(0));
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
