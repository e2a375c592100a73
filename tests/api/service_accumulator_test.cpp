#include "api/service_accumulator.hpp"

#include <gmock/gmock.h>

#include "core/host_instances.hpp"

namespace skylease::api {
namespace {

using testing::ElementsAre;

/// The samples from `first_s` to `last_s` of a host with one unserved epoch per second.
HostSamples make_samples(std::uint32_t host_index, int start_s, int first_s, int last_s) {
  HostSamples samples{{Role::terminal_host, host_index}};
  for (int time_s = first_s; time_s <= last_s; ++time_s) {
    wire::ServiceSample& sample = *samples.answer.add_samples();
    sample.set_start_time_us(start_s * 1'000'000LL);
    sample.set_time_s(time_s);
    sample.set_unserved_user_epochs(time_s - start_s);
    sample.add_restore_counts(time_s - start_s);
  }
  return samples;
}

class ServiceAccumulatorTest : public testing::Test {
 protected:
  /// Adds `samples` and those of a host without faults. Returns each second's unserved epochs,
  /// negated if it is incomplete.
  std::vector<int> add_samples(const HostSamples& samples, int now_s) {
    const std::vector hosts = {make_samples(0, 0, std::max(0, now_s - 300), now_s), samples};
    timeline = accumulator.add_samples(hosts, Time(now_s * 1s));
    std::vector<int> values;
    for (const auto& [end_s, second] : timeline.seconds) {
      const int epochs = static_cast<int>(second.increments.unserved_user_epochs);
      values.push_back(second.is_complete ? epochs : -epochs);
    }
    return values;
  }

  ServiceAccumulator accumulator{Time()};
  ServiceTimeline timeline;
};

TEST_F(ServiceAccumulatorTest, ASilentHostIsMissingOnlyUntilItAnswers) {
  EXPECT_THAT(add_samples(make_samples(1, 0, 0, 2), 2), ElementsAre(2, 2));
  EXPECT_THAT(add_samples({{Role::terminal_host, 1}}, 4), ElementsAre(2, 2, -1, -1));
  EXPECT_EQ(timeline.totals.unserved_user_epochs, 6);
  EXPECT_THAT(add_samples(make_samples(1, 0, 0, 5), 5), ElementsAre(2, 2, 2, 2, 2));
  EXPECT_EQ(timeline.totals.unserved_user_epochs, 10);
}

TEST_F(ServiceAccumulatorTest, ARestartKeepsWhatWasReadAndALateAnswerAddsNothing) {
  add_samples(make_samples(1, 0, 0, 2), 2);
  EXPECT_THAT(add_samples(make_samples(1, 4, 4, 6), 6), ElementsAre(2, 2, -1, -1, 2, 2));
  add_samples(make_samples(1, 0, 0, 2), 6);
  EXPECT_EQ(timeline.totals.unserved_user_epochs, 10);
  EXPECT_EQ(timeline.totals.restore_counts[0], 10);
}

TEST_F(ServiceAccumulatorTest, OneInstanceOfEachHostCompletesASecond) {
  const NodeAddress standby = get_instance_address(TerminalHostId{0}, 1);
  const std::vector hosts = {make_samples(0, 0, 0, 1), make_samples(standby.index, 2, 2, 4)};
  accumulator.add_samples(hosts, Time(1s));
  timeline = accumulator.add_samples(std::vector{HostSamples{hosts[0].host}, hosts[1]}, Time(4s));
  for (const int end_s : {1, 2, 3, 4})
    EXPECT_EQ(timeline.seconds.at(end_s).is_complete, end_s != 2);
}

TEST_F(ServiceAccumulatorTest, DiscardedSamplesCountOnlyInTheTotals) {
  add_samples(make_samples(1, 0, 0, 2), 2);
  EXPECT_EQ(add_samples(make_samples(1, 0, 700, 1000), 1000), std::vector(300, 2));
  EXPECT_EQ(timeline.totals.unserved_user_epochs, 2000);
}

}  // namespace
}  // namespace skylease::api
