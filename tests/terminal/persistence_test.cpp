#include "terminal/persistence.hpp"

#include "core/errors.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::IsEmpty;

/// `user` is admitted with sequence 1 and served by region 1, while its tile is in region 0.
class EarlierIncarnation : public GroupFixture {
 public:
  wire::StoredAdmission make_row() {
    admit_user({.min_rate_bps = 64'000});
    send_answer(
        {.user = user, .sequence = 1, .kind = AnswerKind::redirected, .region = RegionId{1}});
    wire::StoredAdmission row;
    encode_admission(group.get_terminal(user), row);
    return row;
  }

 private:
  void TestBody() override {}
};

class Restart : public GroupFixture {
 protected:
  void restore_group() {
    group.restore_admission(row);
    group.complete_restart();
  }

  wire::StoredAdmission row = EarlierIncarnation().make_row();
};

TEST_F(Restart, ReportsToTheServingRegionWithoutARequest) {
  restore_group();
  run_until(100ms);
  EXPECT_THAT(requests, IsEmpty());
  EXPECT_EQ(reports.at(0).region, RegionId{1});
  EXPECT_EQ(context.admissions.at(0).event, AdmissionEvent::admitted);
  EXPECT_EQ(context.admissions.at(0).sequence, 1);
}

TEST_F(Restart, TimeoutRefusalOfAnAcknowledgedRequestIsStillVoid) {
  restore_group();
  send_answer({user, 1, AnswerKind::refused, AdmissionReason::commit_timeout, {}, 500});
  EXPECT_EQ(context.admissions.back().event, AdmissionEvent::voided);
  EXPECT_EQ(group.get_metrics().at("admitted_users"), 1);
}

TEST_F(Restart, ManagedUserKeepsItsSequenceAndSendsNoRequestByRadio) {
  std::vector<AdmissionRequest> forwarded;
  group.set_request_forwarder([&](const auto& each) { forwarded.push_back(each.request); });
  restore_group();
  group.manage_admission(user);
  group.assign_request(user, 7, RegionId{1}, {.min_rate_bps = 32'000}, 0);
  run_until(200ms);
  EXPECT_THAT(requests, IsEmpty());
  EXPECT_EQ(forwarded.at(0).sequence, 7);
  EXPECT_EQ(forwarded.at(0).terms.min_rate_bps, 32'000);
}

TEST_F(Restart, ReleasesAnUnsavedRequestInTheRegionOfTheArrival) {
  group.assume_request(user, {}, second_region_tile);
  group.complete_restart();
  group.release_admission(user);
  run_until(100ms);
  EXPECT_EQ(requests.at(0).region, RegionId{1});
  EXPECT_TRUE(requests.at(0).row.release);
}

TEST_F(Restart, UndecidedRequestGetsATimeoutThatIsNoRefusal) {
  group.assume_request(user, {}, second_region_tile);
  group.complete_restart();
  run_until(2500ms);
  const std::uint32_t sequence = requests.back().row.sequence;
  send_answer({user, sequence, AnswerKind::refused, AdmissionReason::commit_timeout, {}, 2000});
  EXPECT_EQ(context.admissions.back().event, AdmissionEvent::postponed);
  EXPECT_FALSE(group.get_terminal(user).is_refused());
  requests.clear();
  run_until(3s);
  EXPECT_EQ(requests.at(0).row.sequence, sequence);
}

TEST_F(Restart, AcknowledgementOfTheUndecidedRequestGivesItsToken) {
  constexpr ServiceTerms terms{.min_rate_bps = 256'000};
  group.assume_request(user, terms, TileId{0});
  group.complete_restart();
  run_until(50ms);
  send_answer({.user = user, .sequence = 1, .terms = terms});
  EXPECT_TRUE(group.get_terminal(user).is_admitted());
  EXPECT_TRUE(group.get_terminal(user).get_token());
}

TEST_F(Restart, JoinsNoSessionThatBeganBeforeIt) {
  run_until(get_map_time(5));
  sessions[0].make_map(5, {});
  restore_group();
  send_map(0, 6);
  EXPECT_TRUE(decode_message(context.messages.at(0)).message.map_segment().restart_session());
}

TEST_F(Restart, ReportsToRegion0IfTheSavedRegionIsNotInTheLayout) {
  row.set_region(2);
  restore_group();
  run_until(100ms);
  EXPECT_EQ(reports.at(0).region, RegionId{});
  EXPECT_EQ(context.admissions.at(0).event, AdmissionEvent::admitted);
}

TEST_F(Restart, RejectsAnInvalidRow) {
  row.set_user(2);
  EXPECT_THROW(restore_group(), InputError);
}

}  // namespace
}  // namespace skylease::terminal
