#include "terminal/group_fixture.hpp"
#include "terminal/persistence.hpp"

namespace skylease::terminal {
namespace {

class Tokens : public GroupFixture {
 protected:
  std::optional<AdmissionToken> get_token() const {
    return group.get_terminal(user).admission.get_token();
  }

  void send_token(std::uint32_t admission_epoch, Duration validity, AdmissionReason reason = {}) {
    const auto expiry_epoch = static_cast<std::uint32_t>(get_epoch(context.now + validity));
    const ServiceTerms terms = group.get_terminal(user).admission.terms;
    send_answer({.user = user,
                 .sequence = 1,
                 .reason = reason,
                 .terms = terms,
                 .token = AdmissionToken{user, 1, 0, admission_epoch, expiry_epoch, 2}});
  }

  std::ptrdiff_t count_token_requests(Duration duration) {
    reports.clear();
    run_until(context.now + duration);
    return std::ranges::count_if(reports, [](const auto& sent) { return sent.row.needs_token; });
  }
};

TEST_F(Tokens, KeepsAndRecordsTheLatestRankUntilTheRelease) {
  admit_user({.priority = 2});
  send_token(50, 29min, AdmissionReason::no_capacity);
  send_token(1, 30min);
  EXPECT_EQ(get_token().value().admission_epoch, 50);
  EXPECT_EQ(context.admissions.back().admission_epoch, 50);
  EXPECT_EQ(context.admissions.back().reason, AdmissionReason::no_capacity);

  context.admissions.clear();
  group.record_opening_rows();
  EXPECT_EQ(context.admissions.at(0).admission_epoch, 50);
  EXPECT_EQ(context.admissions.at(0).priority, 2);

  group.release_admission(user);
  send_token(50, 30min);
  EXPECT_FALSE(get_token());
}

TEST_F(Tokens, AnswerWithoutATokenKeepsTheRecordedRank) {
  admit_user({.priority = 2});
  send_token(50, token_lifetime);
  const Answer answer{.user = user, .sequence = 1, .terms = {.priority = 2}};
  deliver_message(make_downlink(AccessNodeId{0}, {.answers = {answer}}));
  EXPECT_EQ(context.admissions.back().admission_epoch, 50);
}

TEST_F(Tokens, RenewedTokenIsSavedAndIsRenewedWithinAMinuteOfARestart) {
  admit_user({.priority = 2});
  group.get_change_tracker().close_batch();
  send_token(1, token_lifetime + 1s);
  EXPECT_THAT(group.get_change_tracker().close_batch(), testing::ElementsAre(user));
  const AdmissionToken token = get_token().value();
  wire::StoredAdmission row;
  encode_admission(group.get_terminal(user), row);

  group.release_admission(user);
  group.restore_admission(row);
  group.complete_restart();
  EXPECT_EQ(get_token(), token);
  EXPECT_GE(count_token_requests(61s), 1);
}

TEST_F(Tokens, RenewalsAreSpreadAndLeaveMoreThan15Minutes) {
  admit_user({.priority = 2});
  std::vector<Duration> delays;
  for (int index = 0; index < 100; ++index) {
    run_until(context.now + epoch_duration);
    send_token(1, token_lifetime);
    delays.push_back(group.get_terminal(user).admission.token_renewal_time - context.now);
  }
  const auto [shortest, longest] = std::ranges::minmax(delays);
  EXPECT_GT(shortest, 5min);
  EXPECT_GT(longest - shortest, 5min);
  EXPECT_LT(longest, 15min);
}

TEST_F(Tokens, MoveAndRedirectNeedNoNewToken) {
  admit_user({.min_rate_bps = 64'000, .priority = 2});
  radio.observation.next_tile = TileId{5};
  EXPECT_EQ(count_token_requests(1s), 0);
  send_answer({.user = user, .sequence = 1, .kind = AnswerKind::redirected, .region = RegionId{1}});
  EXPECT_EQ(count_token_requests(1s), 0);
}

TEST_F(Tokens, AsksWithBackoffUntilANewTokenArrives) {
  group.request_admission(user, {});
  EXPECT_EQ(count_token_requests(1s), 0);
  deliver_message(make_downlink(AccessNodeId{0}, {.answers = {{user, 1}}}));
  ASSERT_FALSE(get_token());
  EXPECT_EQ(count_token_requests(200ms), 1);
  EXPECT_GE(count_token_requests(3s), 3);
  EXPECT_LT(count_token_requests(30s), 15);
  send_answer({user, 1});
  EXPECT_EQ(count_token_requests(20s), 0);
}

}  // namespace
}  // namespace skylease::terminal
