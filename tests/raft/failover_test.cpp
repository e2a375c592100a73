// Failover times in virtual time. The printed table is the source of the documented figures.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

enum class Successor { healthy, dead, recovering };

struct FailoverCase {
  const char* name;
  std::size_t member_count;
  Successor successor;
  double loss_probability;
  Duration max_median;
  bool delay_per_pair = false;
};

std::ostream& operator<<(std::ostream& stream, const FailoverCase& test_case) {
  return stream << test_case.name;
}

struct FailoverTimes {
  std::vector<Duration> elected;
  std::vector<Duration> ready;
};

void measure_failover(const FailoverCase& test_case, std::uint64_t seed, FailoverTimes& times) {
  TestGroup group({.seed = seed,
                   .member_count = test_case.member_count,
                   .loss_probability = test_case.loss_probability,
                   .delay_per_pair = test_case.delay_per_pair});
  group.start_load(1, seed % 2 == 0 ? 10ms : 100ms);
  group.run_for(from_seconds(group.get_random().draw_uniform(0.3, 0.4)));
  group.get_member(0).kill_process();
  if (test_case.successor == Successor::dead) group.get_member(1).kill_process();
  if (test_case.successor == Successor::recovering) group.get_member(1).restart_process();

  // A leader that is deposed before its first commit does not count as elected.
  const Time kill_time = group.get_time();
  std::map<Term, Time> election_times;
  const auto has_ready_leader = [&] {
    election_times.try_emplace(group.get_highest_leader_term(), group.get_time());
    return group.find_leader().has_value();
  };
  ASSERT_TRUE(group.run_until(has_ready_leader, 3s));
  const Term term = group.get_replica(*group.find_leader()).get_term();
  times.elected.push_back(election_times.at(term) - kill_time);
  times.ready.push_back(group.get_time() - kill_time);
  group.run_for(300ms);
  EXPECT_EQ(group.get_highest_leader_term(), term) << "seed " << seed;
}

std::string format_percentiles(const std::vector<Duration>& sorted) {
  return fmt::format("p50 {} p99 {} max {} ms", sorted[sorted.size() / 2] / 1ms,
                     sorted[sorted.size() * 99 / 100] / 1ms, sorted.back() / 1ms);
}

class FailoverTest : public testing::TestWithParam<FailoverCase> {};

TEST(TimeoutExtensionTest, LeaderOutlastsAShortPartitionAndIsReplacedAfterAKill) {
  TestGroup group({.timeout_extension = 1s});
  ASSERT_TRUE(group.commit_entries(1));
  group.run_for(1s);
  group.set_filter(connect_members({1, 2, 3, 4}));
  group.run_for(900ms);
  group.set_filter({});
  ASSERT_TRUE(group.commit_entries(1));
  EXPECT_EQ(group.get_election_count(), 0);

  group.get_member(0).kill_process();
  EXPECT_TRUE(group.run_until([&] { return group.find_leader().has_value(); }, 2200ms));
}

TEST_P(FailoverTest, ElectsLeaderWithin800Milliseconds) {
  const std::uint64_t trial_count = read_environment_number("SKYLEASE_RAFT_SEED_COUNT", 500);
  FailoverTimes times;
  for (std::uint64_t seed = 0; seed < trial_count; ++seed) {
    ASSERT_NO_FATAL_FAILURE(measure_failover(GetParam(), seed, times)) << "seed " << seed;
  }
  std::ranges::sort(times.elected);
  std::ranges::sort(times.ready);
  fmt::print("{}: elected {}; ready {}\n", GetParam().name, format_percentiles(times.elected),
             format_percentiles(times.ready));
  EXPECT_LT(times.elected[trial_count / 2], GetParam().max_median);
  EXPECT_LT(times.elected.back(), 800ms);
}

INSTANTIATE_TEST_SUITE_P(
    Kills, FailoverTest,
    testing::Values(FailoverCase{"FiveMembers", 5, Successor::healthy, 0, 550ms},
                    FailoverCase{"ThreeMembers", 3, Successor::healthy, 0, 550ms},
                    FailoverCase{"SuccessorDead", 5, Successor::dead, 0, 650ms},
                    FailoverCase{"SuccessorRecovering", 5, Successor::recovering, 0, 650ms},
                    FailoverCase{"Loss", 5, Successor::healthy, 0.01, 550ms},
                    FailoverCase{"LossAndSuccessorDead", 5, Successor::dead, 0.01, 650ms},
                    FailoverCase{"DelayPerPair", 5, Successor::healthy, 0, 550ms, true},
                    FailoverCase{"DelayPerPairAndSuccessorDead", 5, Successor::dead, 0, 650ms,
                                 true}));

}  // namespace
}  // namespace skylease::raft
