#include "registry/takeover_policy.hpp"

#include <gtest/gtest.h>

namespace skylease::registry {
namespace {

constexpr InstanceStatus ready{.readiness = 1min};
constexpr InstanceStatus draining{.readiness = 1min, .is_draining = true};
constexpr InstanceStatus silent{.silence = instance_silence_timeout};

std::optional<Assignment> choose_assignment(Assignment assignment,
                                            std::vector<InstanceStatus> instances) {
  return get_next_assignment({assignment, assignment, 1min, 0, std::move(instances)}, 0);
}

TEST(TakeoverPolicyTest, SilentInstanceIsReplacedByTheFirstReadyStandby) {
  EXPECT_EQ(choose_assignment(0, {ready, ready, ready}), std::nullopt);
  EXPECT_EQ(choose_assignment(0, {silent, ready, ready}), 11);
  EXPECT_EQ(choose_assignment(0, {silent, draining, ready}), 12);
  EXPECT_EQ(choose_assignment(0, {silent, draining, silent}), 11);
  EXPECT_EQ(choose_assignment(11, {silent, silent, ready}), 22);
  EXPECT_EQ(choose_assignment(0, {silent, {.readiness = 100ms}, silent}), std::nullopt);
}

TEST(TakeoverPolicyTest, DrainedInstanceHandsOverOnlyToAnUndrainedOne) {
  EXPECT_EQ(choose_assignment(0, {draining, silent, ready}), 12);
  EXPECT_EQ(choose_assignment(0, {draining, draining, silent}), std::nullopt);
  EXPECT_EQ(choose_assignment(11, {draining, ready, ready}), std::nullopt);
}

TEST(TakeoverPolicyTest, StartingInstanceCanBeSilentForLonger) {
  HostStatus host{11, 0, 2s, 0, {silent, silent, ready}};
  EXPECT_EQ(get_next_assignment(host, 0), std::nullopt);
  host.assignment_age = instance_start_timeout;
  EXPECT_EQ(get_next_assignment(host, 0), 22);
}

TEST(TakeoverPolicyTest, RepeatedFailuresDelayTheReturn) {
  HostStatus host{11, 11, 1min, 1, {{.readiness = min_return_delay}, ready, ready}};
  EXPECT_EQ(get_next_assignment(host, 0), 20);
  host.recent_failure_count = 2;
  EXPECT_EQ(get_next_assignment(host, 0), std::nullopt);
}

TEST(TakeoverPolicyTest, InstanceBehindADetourReturnsOnlyAfterAFailure) {
  constexpr InstanceStatus relayed{.readiness = 1min, .has_detour = true};
  EXPECT_EQ(choose_assignment(11, {relayed, ready, ready}), std::nullopt);
  EXPECT_EQ(choose_assignment(11, {relayed, silent, silent}), 20);
}

TEST(TakeoverPolicyTest, RecoveredRegistryAdoptsALostAssignmentAndExceedsAllOthers) {
  EXPECT_EQ(get_next_assignment({0, 32, 1min, 0, {ready, ready, ready}}, 500), 32);
  EXPECT_EQ(get_next_assignment({0, 0, 1min, 0, {silent, ready, ready}}, 500), 5001);
}

}  // namespace
}  // namespace skylease::registry
