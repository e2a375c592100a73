#include <set>

#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

constexpr std::uint32_t user_count = 20'000;
constexpr std::uint32_t resident_count = 1000;
constexpr ServiceTerms minimum_terms{.min_rate_bps = 16'000};

/// A scripted leader admits each request after `decision_time`, unless that is absent.
class NewcomerThrottleTest : public GroupFixture {
 protected:
  explicit NewcomerThrottleTest(std::uint32_t host_user_count = user_count)
      : GroupFixture({}, host_user_count) {
    radio.valid_epochs = 1000;
    request_backlog = 1ms;
  }

  void request_admissions(std::uint32_t first_index, std::uint32_t end_index,
                          const ServiceTerms& terms = {}) {
    for (std::uint32_t index = first_index; index < end_index; ++index)
      group.request_admission(to_id<UserId>(index), terms);
  }

  /// Once there are residents, node 0 sends a map for each epoch, `map_timer_delay` late.
  void run_for(Duration duration) {
    for (const Time end = context.now + duration; context.now < end; ++epoch_) {
      run_until(get_map_time(epoch_));
      if (has_residents_) send_late_map();
      for (; decision_time && answered_count_ < requests.size() &&
             requests[answered_count_].time + *decision_time <= context.now;
           ++answered_count_) {
        const AdmissionRequest& request = requests[answered_count_].row;
        if (request.terms.min_rate_bps > 0 && !decides_minimums) continue;
        send_answer(
            {.user = request.report.user, .sequence = request.sequence, .terms = request.terms});
      }
    }
  }

  /// Admits `count` users, and gives each a standby link.
  void admit_residents(std::uint32_t count = resident_count) {
    request_admissions(0, count);
    run_for(2s);
    std::vector<Grant> standbys(count);
    for (std::uint32_t index = 0; index < count; ++index)
      standbys[index].user = to_id<UserId>(index);
    send_map(0, epoch_++, {standbys});
    has_residents_ = true;
    run_for(1s);
  }

  double get_metric(const std::string& name) const { return group.get_metrics().at(name); }
  std::size_t count_requested_users() const {
    std::set<UserId> users;
    for (const auto& request : requests) users.insert(request.row.report.user);
    return users.size();
  }

  std::optional<Duration> decision_time = 250ms;
  bool decides_minimums = true;
  Duration map_timer_delay{};
  Duration host_input_delay{};  ///< Of the maps.

 private:
  void send_late_map() {
    SentMessage sent = sessions[0].make_map(epoch_, {});
    wire::Message message;
    ASSERT_TRUE(message.ParseFromString(sent.payload));
    message.mutable_map_segment()->set_lead_ms((get_epoch_start(epoch_) - context.now) / 1ms);
    message.mutable_map_segment()->set_delay_ms(map_timer_delay / 1ms);
    sent.payload = message.SerializeAsString();
    run_until(context.now + host_input_delay);
    context.input_delay = host_input_delay;
    deliver_message(sent);
    context.input_delay = {};
  }

  Epoch epoch_ = 1;
  std::size_t answered_count_ = 0;
  bool has_residents_ = false;
};

TEST_F(NewcomerThrottleTest, IdleClusterAdmitsABurstWithoutARefusalOrARepeat) {
  request_admissions(0, user_count);
  run_for(3s);
  EXPECT_EQ(get_metric("admitted_users"), user_count);
  EXPECT_EQ(get_metric("overload_refusals_total"), 0);
  EXPECT_EQ(requests.size(), user_count);
}

/// The window grows once per decision time, which alone is too slow here.
TEST_F(NewcomerThrottleTest, IdleClusterAdmitsABurstOverALongRoundTripWithoutARefusal) {
  receipt_delay = 160ms;
  decision_time = 500ms;
  request_admissions(0, user_count);
  run_for(3s);
  EXPECT_EQ(get_metric("admitted_users"), user_count);
  EXPECT_EQ(get_metric("overload_refusals_total"), 0);
}

TEST_F(NewcomerThrottleTest, BurstIsNotSentAtItsDeadlineAfterTheDecisionsHaveStopped) {
  request_admissions(0, user_count);
  run_for(500ms);
  decision_time.reset();
  run_for(2s);
  EXPECT_LT(count_requested_users(), user_count / 4);
}

TEST_F(NewcomerThrottleTest, BurstIsNotSentAtItsDeadlineAfterAnOverloadBelowTheLimit) {
  admit_residents();
  map_timer_delay = 12ms;
  request_admissions(resident_count, user_count);
  run_for(2500ms);
  EXPECT_LT(count_requested_users(), user_count / 2);
}

TEST_F(NewcomerThrottleTest, MinimumsWithoutReceiptsDoNotOpenTheWindow) {
  returns_receipts = false;
  decision_time.reset();
  request_admissions(0, user_count, minimum_terms);
  run_for(2300ms);
  EXPECT_LT(count_requested_users(), 1500);
}

TEST_F(NewcomerThrottleTest, BusyHostWithPunctualMapsKeepsAdmitting) {
  admit_residents();
  host_input_delay = 30ms;
  run_for(1s);
  request_admissions(resident_count, 2 * resident_count);
  run_for(2s);
  EXPECT_EQ(get_metric("admitted_users"), 2 * resident_count);
  EXPECT_EQ(get_metric("overload_refusals_total"), 0);
}

TEST_F(NewcomerThrottleTest, MapsThatMissTheirEpochInTheHostStopAdmissions) {
  admit_residents();
  host_input_delay = get_epoch_start(1) - get_map_time(1) + 1ms;
  run_for(1s);
  request_admissions(resident_count, 2 * resident_count);
  run_for(1s);
  EXPECT_EQ(count_requested_users(), resident_count);
}

TEST_F(NewcomerThrottleTest, IdleClusterAdmitsABurstOfMinimumsWithoutARefusal) {
  decision_time = 1100ms;
  request_admissions(0, user_count / 2, minimum_terms);
  run_for(3500ms);
  EXPECT_EQ(get_metric("admitted_users"), user_count / 2);
  EXPECT_EQ(get_metric("overload_refusals_total"), 0);
}

TEST_F(NewcomerThrottleTest, MinimumIsNotRepeatedBeforeItsUsualAnswer) {
  decision_time = 1100ms;
  request_admissions(0, 1, minimum_terms);
  run_for(2s);
  EXPECT_EQ(requests.size(), 1);
}

TEST_F(NewcomerThrottleTest, LeaderThatDecidesNothingGetsOneWindowAndTheOthersAreRefused) {
  decision_time.reset();
  request_admissions(0, user_count);
  run_for(2300ms);
  EXPECT_LE(count_requested_users(), 600);
  EXPECT_EQ(get_metric("overload_refusals_total"), user_count - count_requested_users());
  const Terminal& terminal = group.get_terminal(UserId{user_count - 1});
  EXPECT_TRUE(terminal.is_refused());
  EXPECT_EQ(terminal.admission.reason, AdmissionReason::overloaded);
}

TEST_F(NewcomerThrottleTest, LateMapsStopAdmissionsUntilTheyArePunctualAgain) {
  admit_residents();
  map_timer_delay = 60ms;
  run_for(2s);
  request_admissions(resident_count, user_count);
  run_for(700ms);
  EXPECT_EQ(get_metric("refused_users"), user_count - resident_count);
  run_for(5s);
  EXPECT_EQ(count_requested_users(), resident_count);
  map_timer_delay = 0ms;
  run_for(25s);
  EXPECT_EQ(get_metric("admitted_users"), user_count);
}

TEST_F(NewcomerThrottleTest, FirstUsersAreAdmittedDespiteLateMaps) {
  admit_residents(50);
  map_timer_delay = 60ms;
  run_for(2s);
  request_admissions(50, 100);
  run_for(1s);
  EXPECT_EQ(get_metric("admitted_users"), 100);
}

class SmallClusterTest : public NewcomerThrottleTest {
 protected:
  SmallClusterTest() : NewcomerThrottleTest(3 * resident_count) {}
};

TEST_F(SmallClusterTest, RefusesNobodyForLateMaps) {
  admit_residents();
  map_timer_delay = 60ms;
  run_for(2s);
  request_admissions(resident_count, 3 * resident_count);
  run_for(2s);
  EXPECT_EQ(get_metric("admitted_users"), 3 * resident_count);
}

TEST_F(SmallClusterTest, HostOfTheSameSizeInALargeClusterStopsForLateMaps) {
  network.user_count = 10 * user_count;
  admit_residents(300);
  map_timer_delay = 60ms;
  run_for(2s);
  request_admissions(300, 3 * resident_count);
  run_for(2s);
  EXPECT_EQ(count_requested_users(), 300);
}

TEST_F(SmallClusterTest, HostOfTheSameSizeInALargeClusterStartsWithItsShareOfTheWindow) {
  network.user_count = 10 * user_count;
  admit_residents(300);
  run_for(10s);
  decision_time.reset();
  request_admissions(300, 3 * resident_count);
  run_for(1s);
  EXPECT_LT(count_requested_users(), 400);
}

TEST_F(NewcomerThrottleTest, LateReceiptsStopAdmissions) {
  admit_residents();
  receipt_delay = 500ms;
  decision_time = 700ms;
  request_admissions(resident_count, user_count);
  run_for(4s);
  EXPECT_LT(count_requested_users(), 3 * resident_count);
}

TEST_F(NewcomerThrottleTest, PathThatStaysSlowerAdmitsAgain) {
  admit_residents();
  receipt_delay = 350ms;
  decision_time = 500ms;
  // The reports of admitted users renew the measurement in each epoch.
  for (std::uint32_t index = 0; index < 120; ++index) {
    group.set_demand(to_id<UserId>(index), 1000);
    run_for(50ms);
  }
  request_admissions(resident_count, resident_count + 200);
  run_for(1500ms);
  EXPECT_EQ(get_metric("admitted_users"), resident_count + 200);
}

TEST_F(NewcomerThrottleTest, PathThatBecameSlowerWithoutTrafficRefusesNobody) {
  admit_residents();
  receipt_delay = 350ms;
  decision_time = 500ms;
  run_for(14s);
  request_admissions(resident_count, 3 * resident_count);
  run_for(4s);
  EXPECT_EQ(get_metric("admitted_users"), 3 * resident_count);
  EXPECT_EQ(get_metric("overload_refusals_total"), 0);
}

TEST_F(NewcomerThrottleTest, StalledLeaderStopsAdmissionsAlthoughItsReceiptsAreFast) {
  admit_residents();
  leader_stall_percent = 90;
  request_admissions(resident_count, user_count);
  run_for(4s);
  EXPECT_LT(count_requested_users(), 2 * resident_count);
}

TEST_F(NewcomerThrottleTest, UndecidedMinimumsStopOnlyFurtherMinimums) {
  admit_residents();
  decides_minimums = false;
  request_admissions(1000, 1100, minimum_terms);
  run_for(3s);
  request_admissions(1100, 1200, minimum_terms);
  request_admissions(1200, 3000);
  run_for(2500ms);
  EXPECT_EQ(count_requested_users(), 2900);
  EXPECT_EQ(get_metric("admitted_users"), 2800);
}

TEST_F(NewcomerThrottleTest, MinimumsPrecedeBestEffortThatHasWaitedLonger) {
  request_admissions(0, user_count - 1);
  request_admissions(user_count - 1, user_count, minimum_terms);
  run_for(500ms);
  EXPECT_TRUE(group.get_terminal(UserId{user_count - 1}).is_admitted());
}

TEST_F(NewcomerThrottleTest, PermittedRequestIsRefusedIfAStallLeavesNoTimeForItsAnswer) {
  request_admissions(0, 1);
  context.now += 4s;
  run_until(context.now + 100ms);
  EXPECT_EQ(requests.size(), 0);
  EXPECT_TRUE(group.get_terminal(user).is_refused());
  run_until(context.now + 2100ms);
  EXPECT_FALSE(requests.empty());
}

TEST_F(NewcomerThrottleTest, WaitForASignalCausesNoRefusal) {
  radio.cqis.fill(0);
  request_admissions(0, 1);
  run_for(10s);
  radio.cqis.fill(granted_cqi);
  run_for(1s);
  EXPECT_EQ(get_metric("admitted_users"), 1);
  EXPECT_EQ(get_metric("overload_refusals_total"), 0);
}

TEST_F(NewcomerThrottleTest, ReleaseEndsTheWait) {
  request_admissions(0, 2000);
  group.release_admission(UserId{1999});
  run_for(3s);
  EXPECT_EQ(count_requested_users(), 1999);
}

/// Each admitted user adds to the overload, but only `cost_delay_epochs` later.
TEST(RequestWindowTest, AdmissionsConvergeToTheCapacityAlthoughTheirCostIsDelayed) {
  constexpr std::size_t cost_delay_epochs = 20;
  constexpr double capacity = 50'000;
  RequestWindow window(256);
  std::vector<double> admitted_counts(cost_delay_epochs);
  for (int epoch = 0; epoch < 1200; ++epoch) {
    // At most 5,000 users arrive per second.
    const std::size_t decided_count = std::min<std::size_t>(window.get_size() / 3, 500);
    const double load = admitted_counts[admitted_counts.size() - cost_delay_epochs];
    // An admission costs as much as serving its user for 9 s, and delays rise near saturation.
    const double utilization = (load + 90.0 * static_cast<double>(decided_count)) / capacity;
    window.update_size(std::pow(utilization, 4), decided_count, /*is_limiting=*/true);
    admitted_counts.push_back(admitted_counts.back() + static_cast<double>(decided_count));
  }
  EXPECT_GT(admitted_counts.back(), 0.85 * capacity);
  EXPECT_LT(admitted_counts.back(), 1.02 * capacity);
}

TEST(RequestWindowTest, ShortOverloadsOfABusyMachineDoNotKeepItClosed) {
  RequestWindow window(256);
  for (int epoch = 0; epoch < 600; ++epoch)
    window.update_size(epoch % 30 < 4 ? 2 : 0.5, window.get_size() / 3, /*is_limiting=*/true);
  EXPECT_GE(window.get_size(), 256);
}

TEST(RequestWindowTest, GrowthStaysSlowWhenTheDelaysOfAnOverloadVanish) {
  RequestWindow window(256);
  for (int epoch = 0; epoch < 5; ++epoch) window.update_size(0.6, 0, /*is_limiting=*/true);
  for (int epoch = 0; epoch < 10; ++epoch)
    window.update_size(0, window.get_size() / 3, /*is_limiting=*/true);
  EXPECT_LT(window.get_size(), 3 * 256);
}

TEST(RequestWindowTest, SinglePauseDoesNotShrinkIt) {
  RequestWindow window(256);
  for (const double overload : {0, 0, 0, 9, 9, 0, 0, 0}) {
    window.update_size(overload, 0, /*is_limiting=*/false);
    EXPECT_TRUE(window.is_open());
  }
}

}  // namespace
}  // namespace skylease::terminal
