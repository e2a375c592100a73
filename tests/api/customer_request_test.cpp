#include "api/customer_cluster.hpp"

namespace skylease {
namespace {

using CustomerRequestTest = CustomerClusterTest;

TEST_F(CustomerRequestTest, RequestWithAMoveIsDecidedAtTheNewPosition) {
  for (Duration offset = 0ms; offset < epoch_duration; offset += 10ms) {
    const std::uint32_t user = create_terminal(west);
    run_for(get_epoch_start(get_epoch(cluster.get_time()) + 2) + offset - cluster.get_time());
    change_terminal(user, {make_move(east), make_request()});
    run_for(2s);
    EXPECT_EQ(find_entry(get_region(west), user), nullptr);
    ASSERT_THAT(list_serving_regions(user), testing::ElementsAre(get_region(east)));
    EXPECT_EQ(find_entry(get_region(east), user)->admission_tile, get_tile(to_position(east)));
  }
}

}  // namespace
}  // namespace skylease
