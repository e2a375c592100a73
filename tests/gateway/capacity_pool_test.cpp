#include "gateway/capacity_pool.hpp"

#include <gtest/gtest.h>

#include "core/random.hpp"

namespace skylease::gateway {
namespace {

constexpr std::int64_t capacity_bps = 100'000'000;

class CapacityPoolTest : public testing::Test {
 protected:
  /// Returns the rate for the next epoch.
  std::int64_t send_request(int node, const CapacityDemand& demand, std::uint64_t incarnation = 1) {
    wire::CapacityRequest request;
    request.set_incarnation(incarnation);
    request.set_sequence(++sequence_);
    request.set_start_epoch(epoch_ + 1);
    request.set_end_epoch(epoch_ + 100);
    request.set_first_unit_bps(demand.first_unit_bps);
    request.set_minimum_bps(demand.minimum_bps);
    request.set_standby_bps(demand.standby_bps);
    request.set_elastic_bps(demand.elastic_bps);
    request.set_requested_bps(demand.requested_bps);
    request.set_startup_bps(demand.startup_bps);
    request.set_weight(static_cast<float>(demand.weight));
    request.mutable_priority_minimums_bps()->Assign(demand.priority_bps.begin(),
                                                    demand.priority_bps.end());
    const wire::CapacityLease lease =
        pool_.handle_request(to_id<AccessNodeId>(node), request, epoch_).value();
    for (Epoch epoch = lease.start_epoch(); const std::uint64_t rate_bps : lease.rates_bps()) {
      EXPECT_LT(epoch, epoch_ + gateway_lease_epochs);
      std::int64_t& held_bps = held_rates_bps_[epoch++][{node, incarnation}];
      held_bps = std::max(held_bps, static_cast<std::int64_t>(rate_bps));
    }
    return held_rates_bps_[epoch_ + 1][{node, incarnation}];
  }

  /// Returns the last rate of each of `demands`, after `epoch_count` epochs.
  std::vector<std::int64_t> run_epochs(const std::vector<CapacityDemand>& demands,
                                       Epoch epoch_count = 2 * gateway_lease_epochs) {
    std::vector<std::int64_t> rates_bps(demands.size());
    for (const Epoch end_epoch = epoch_ + epoch_count; epoch_ < end_epoch; ++epoch_) {
      for (int node = 0; node < std::ssize(demands); ++node)
        rates_bps[node] = send_request(node, demands[node]);
    }
    return rates_bps;
  }

  std::int64_t get_rate_bps(int node, Epoch epoch) { return held_rates_bps_[epoch][{node, 1}]; }

  void TearDown() override {
    for (const auto& [epoch, rates_bps] : held_rates_bps_) {
      std::int64_t sum_bps = 0;
      for (const auto& [lessee, rate_bps] : rates_bps) sum_bps += rate_bps;
      ASSERT_LE(sum_bps, capacity_bps) << "epoch " << epoch;
    }
  }

  CapacityPool pool_{capacity_bps};
  Epoch epoch_ = 0;
  std::uint64_t sequence_ = 0;
  std::map<Epoch, std::map<std::pair<int, std::uint64_t>, std::int64_t>> held_rates_bps_;
};

constexpr CapacityDemand greedy_demand{.elastic_bps = 10 * capacity_bps, .weight = 1};

TEST_F(CapacityPoolTest, LeasesOfAllIncarnationsFitTheCapacity) {
  Random random(1);
  const auto draw_rate = [&] {
    return static_cast<std::int64_t>(random.draw_index(capacity_bps / 4));
  };
  std::int64_t sum_bps = 0;
  for (int count = 0; count < 20'000; ++count) {
    epoch_ += random.draw_bernoulli(0.2) ? static_cast<Epoch>(random.draw_index(4)) : 0;
    const auto node = static_cast<int>(random.draw_index(6));
    const CapacityDemand demand{draw_rate() / 10,      draw_rate(), draw_rate(), draw_rate(),
                                random.draw_uniform(), {},          draw_rate(), draw_rate()};
    sum_bps += send_request(node, demand, 1 + random.draw_index(2));
  }
  EXPECT_GT(sum_bps, 100 * capacity_bps);
}

TEST_F(CapacityPoolTest, ElasticRatesFollowWeightsAndLeaveHeadroom) {
  CapacityDemand heavy_demand = greedy_demand;
  heavy_demand.weight = 3;
  const auto rates_bps = run_epochs({{.minimum_bps = 9'750'000}, greedy_demand, heavy_demand});
  EXPECT_EQ(rates_bps, (std::vector<std::int64_t>{9'750'000, 20'000'000, 60'000'000}));
  // The minimums of node 0 move to another node, while its own lease lasts.
  EXPECT_EQ(send_request(3, {.minimum_bps = 9'750'000}), 9'750'000);
}

TEST_F(CapacityPoolTest, MinimumsTakeElasticRatesOnlyAfterTheirExpiry) {
  run_epochs({greedy_demand});
  const std::vector<CapacityDemand> demands = {greedy_demand, {.minimum_bps = capacity_bps}};
  EXPECT_LT(run_epochs(demands, 1)[1], capacity_bps / 10);
  EXPECT_EQ(run_epochs(demands, gateway_lease_epochs)[1], capacity_bps);
}

TEST_F(CapacityPoolTest, OnlyFirstUnitsTakeTheRatesOfEarlierMinimums) {
  const CapacityDemand minimum{.minimum_bps = capacity_bps};
  run_epochs({{}, minimum});
  EXPECT_EQ(run_epochs({minimum, minimum}), (std::vector<std::int64_t>{0, capacity_bps}));
  EXPECT_EQ(run_epochs({{.first_unit_bps = 1000}, minimum}),
            (std::vector<std::int64_t>{1000, capacity_bps - 1000}));
}

TEST_F(CapacityPoolTest, SkippedRenewalKeepsItsStandbyCapacity) {
  const CapacityDemand standby_demand{.standby_bps = capacity_bps / 10};
  run_epochs({{}, greedy_demand, standby_demand});
  run_epochs({{}, greedy_demand}, 1);
  run_epochs({{.standby_bps = capacity_bps / 2}, greedy_demand}, 2);
  for (Epoch count = 0; count < gateway_lease_epochs; ++count, ++epoch_)
    ASSERT_EQ(send_request(2, standby_demand), standby_demand.standby_bps);
}

TEST_F(CapacityPoolTest, HeldFloorsOfAFailedGatewayPrecedeEarlierRequests) {
  const CapacityDemand requested{.minimum_bps = capacity_bps, .requested_bps = capacity_bps};
  run_epochs({requested});
  EXPECT_EQ(run_epochs({requested, {.minimum_bps = capacity_bps}}),
            (std::vector<std::int64_t>{0, capacity_bps}));
}

TEST_F(CapacityPoolTest, RecentRequestsLeaveTheStandbyCapacity) {
  const CapacityDemand standby{.standby_bps = capacity_bps / 2};
  const CapacityDemand requested{.minimum_bps = capacity_bps, .requested_bps = capacity_bps};
  run_epochs({{}, standby});
  run_epochs({requested, standby}, 2);
  for (Epoch count = 0; count < 2 * gateway_lease_epochs; ++count)
    ASSERT_EQ(run_epochs({requested, {.minimum_bps = capacity_bps / 2}}, 1)[1], capacity_bps / 2);
}

TEST_F(CapacityPoolTest, LastingRequestTakesTheStandbyCapacity) {
  const CapacityDemand standby{.standby_bps = capacity_bps};
  run_epochs({{}, standby});
  run_epochs({{.minimum_bps = capacity_bps, .requested_bps = capacity_bps}, standby}, 4);
  EXPECT_EQ(get_rate_bps(0, epoch_ + gateway_lease_epochs - 2), capacity_bps);
}

TEST_F(CapacityPoolTest, UnleasedCapacityStartsTheFloorsOfOtherGateways) {
  send_request(0, {.minimum_bps = 1000, .requested_bps = 1000, .startup_bps = 2000});
  EXPECT_EQ(get_rate_bps(0, 1), 3000);
  EXPECT_EQ(get_rate_bps(0, gateway_lease_epochs - 1), 3000);
}

TEST_F(CapacityPoolTest, SmallClockStepsInterruptNoLease) {
  const CapacityDemand demand{.minimum_bps = capacity_bps};
  run_epochs({{}, demand});
  for (const Epoch step_epochs : {3, -1, 1}) {
    pool_.handle_clock_step(epoch_ += step_epochs);
    for (Epoch count = 0; count < 2 * gateway_lease_epochs; ++count)
      ASSERT_EQ(run_epochs({demand, demand}, 1), (std::vector<std::int64_t>{0, capacity_bps}));
  }
}

TEST_F(CapacityPoolTest, LargeStepBackWaitsForTheLeasedEpochs) {
  const CapacityDemand demand{.minimum_bps = capacity_bps};
  run_epochs({demand});
  pool_.handle_clock_step(epoch_ -= gateway_lease_epochs + 3);
  EXPECT_EQ(run_epochs({{}, demand}, 3 * gateway_lease_epochs).back(), capacity_bps);
}

TEST_F(CapacityPoolTest, SilentNodeLosesItsRate) {
  run_epochs({greedy_demand, {.minimum_bps = capacity_bps}});
  EXPECT_GT(run_epochs({greedy_demand})[0], capacity_bps * 9 / 10);
}

TEST_F(CapacityPoolTest, HigherPriorityTakesTheCapacityOfEarlierMinimums) {
  constexpr std::int64_t rate_bps = capacity_bps / 2;
  std::vector<CapacityDemand> demands(3);
  demands[0] = {.minimum_bps = rate_bps, .priority_bps = {rate_bps}};
  demands[1] = {.minimum_bps = rate_bps};
  run_epochs(demands);
  demands[2] = {.minimum_bps = 2 * rate_bps, .priority_bps = {2 * rate_bps}};
  EXPECT_EQ(run_epochs(demands), (std::vector<std::int64_t>{rate_bps, 0, rate_bps}));
  demands[2].priority_bps[1] = 2 * rate_bps;
  EXPECT_EQ(run_epochs(demands), (std::vector<std::int64_t>{0, 0, 2 * rate_bps}));
}

}  // namespace
}  // namespace skylease::gateway
