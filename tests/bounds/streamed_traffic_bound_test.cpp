#include "bounds/streamed_traffic_bound.hpp"

#include <gtest/gtest.h>

#include "bounds/allocation_bounds.hpp"
#include "support/test_network.hpp"

namespace skylease::bounds {
namespace {

TEST(StreamedTrafficBound, IsAFewPercentAboveTheLinearProgram) {
  const Network network = make_test_network();
  ChannelSnapshot channel(network, 0);
  for (const std::uint32_t rate_bps : {100'000, 5'000'000, 8'000'000, 12'000'000, 50'000'000}) {
    Random random(rate_bps);
    std::vector<UserDemand> users;
    AllocationProblem problem;
    for (int index = 0; index < 2000; ++index) {
      const UserDemand user{to_position({random.draw_uniform(0, 4), random.draw_uniform(10, 14)}),
                            {},
                            static_cast<float>(random.draw_uniform(0, 3)),
                            rate_bps};
      users.push_back(user);
      problem.add_user(channel.find_options(user.position, user.loss_db, user.fade), {0, rate_bps});
    }
    const double ratio =
        compute_streamed_traffic_bound_bps(channel, users) / compute_traffic_bound_bps(problem);
    EXPECT_GE(ratio, 1 - 1e-9) << rate_bps;
    EXPECT_LE(ratio, 1.06) << rate_bps;
  }
}

}  // namespace
}  // namespace skylease::bounds
