#include "core/errors.hpp"
#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using testing::IsEmpty;

/// `user` is admitted with sequence 1 and served by region 1, while its tile is in region 0.
class EarlierIncarnation : public GroupFixture {
 public:
  std::string encode_admissions(bool is_final) {
    admit_user({.min_rate_bps = 64'000});
    send_answer(
        {.user = user, .sequence = 1, .kind = AnswerKind::redirected, .region = RegionId{1}});
    return group.encode_admissions(is_final);
  }

 private:
  void TestBody() override {}
};

class Restart : public GroupFixture {};

TEST_F(Restart, AfterAStopReportsToTheServingRegionWithoutARequest) {
  group.restore_admissions(EarlierIncarnation().encode_admissions(/*is_final=*/true));
  run_until(100ms);
  EXPECT_THAT(requests, IsEmpty());
  EXPECT_EQ(reports.at(0).region, RegionId{1});
  EXPECT_EQ(context.admissions.at(0).event, AdmissionEvent::admitted);
  EXPECT_EQ(context.admissions.at(0).sequence, 1);
}

TEST_F(Restart, TimeoutRefusalOfAnAcknowledgedRequestIsStillVoid) {
  group.restore_admissions(EarlierIncarnation().encode_admissions(/*is_final=*/true));
  send_answer({user, 1, AnswerKind::refused, AdmissionReason::commit_timeout, 0, 500});
  EXPECT_EQ(context.admissions.back().event, AdmissionEvent::voided);
  EXPECT_EQ(group.get_metrics().at("admitted_users"), 1);
}

TEST_F(Restart, AfterACrashRequestsAboveEveryUnsavedSequence) {
  group.restore_admissions(EarlierIncarnation().encode_admissions(/*is_final=*/false));
  run_until(100ms);
  EXPECT_EQ(requests.at(0).region, RegionId{1});
  EXPECT_EQ(requests.at(0).row.terms.min_rate_bps, 64'000);
  EXPECT_GT(requests.at(0).row.sequence, 1000);
}

TEST_F(Restart, JoinsNoSessionThatBeganBeforeIt) {
  run_until(get_map_time(5));
  sessions[0].make_map(5, {});
  group.restore_admissions(EarlierIncarnation().encode_admissions(/*is_final=*/true));
  send_map(0, 6);
  EXPECT_TRUE(decode_message(context.messages.at(0)).message.map_segment().restart_session());
}

TEST_F(Restart, RejectsADamagedFile) {
  std::string bytes = EarlierIncarnation().encode_admissions(/*is_final=*/true);
  EXPECT_THROW(group.restore_admissions(bytes.substr(0, bytes.size() - 1)), InputError);
  bytes.replace(bytes.size() - 8, 8, 8, '\xff');
  EXPECT_THROW(group.restore_admissions(bytes), InputError);
}

}  // namespace
}  // namespace skylease::terminal
