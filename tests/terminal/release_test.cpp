#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

/// `user` has sent request 1 to region 0, and has then moved into region 1.
class Release : public GroupFixture {
 protected:
  Release() {
    group.request_admission(user, {});
    run_until(10ms);
    radio.observation.tile = second_region_tile;
    requests.clear();
  }
};

TEST_F(Release, IsCommittedBeforeTheNextRequestLeaves) {
  group.release_admission(user);
  group.request_admission(user, {});
  run_until(2s);
  ASSERT_GE(requests.size(), 2);
  for (const auto& request : requests) {
    EXPECT_TRUE(request.row.release);
    EXPECT_EQ(request.region, RegionId{0});
  }
  send_answer({.user = user, .sequence = 2, .kind = AnswerKind::released});
  run_until(2200ms);
  EXPECT_FALSE(requests.back().row.release);
  EXPECT_EQ(requests.back().row.sequence, 3);
  EXPECT_EQ(requests.back().region, RegionId{1});
}

TEST_F(Release, CancelsAQueuedRequest) {
  group.release_admission(user);
  group.request_admission(user, {});
  group.release_admission(user);
  run_until(200ms);
  send_answer({.user = user, .sequence = 2, .kind = AnswerKind::released});
  run_until(2s);
  EXPECT_EQ(requests.size(), 1);
}

TEST_F(Release, IgnoresARedirectOfAnEarlierSequence) {
  group.release_admission(user);
  send_answer({.user = user, .sequence = 1, .kind = AnswerKind::redirected, .region = RegionId{1}});
  run_until(200ms);
  EXPECT_EQ(requests.at(0).region, RegionId{0});
}

TEST_F(Release, OnlyACommittedRefusalFreesTheUserForAnotherRegion) {
  send_answer({user, 1, AnswerKind::refused, AdmissionReason::commit_timeout, {}, 100});
  run_until(300ms);
  EXPECT_EQ(requests.at(0).region, RegionId{0});
  send_answer({user, 1, AnswerKind::refused, AdmissionReason::no_capacity, {}, 100});
  run_until(600ms);
  EXPECT_EQ(requests.back().region, RegionId{1});
}

}  // namespace
}  // namespace skylease::terminal
