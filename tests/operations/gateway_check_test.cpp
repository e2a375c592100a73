#include "operations/gateway_check.hpp"

#include <gtest/gtest.h>

namespace skylease::operations {
namespace {

constexpr GatewayId west{0};
constexpr GatewayId middle{1};
constexpr GatewayId east{2};

TEST(GatewayCheckTest, SharedGatewayCountsOnce) {
  const GatewayDemands demands_bps = {{{west, middle}, 70}, {{middle, east}, 70}};
  EXPECT_EQ(compute_uncarried_bps(demands_bps, {{west, 50}, {middle, 40}, {east, 50}}), 0);
  EXPECT_EQ(compute_uncarried_bps(demands_bps, {{west, 50}, {middle, 30}, {east, 50}}), 10);
}

TEST(GatewayCheckTest, UnreachableGatewayCarriesNothing) {
  const GatewayDemands demands_bps = {{{west, middle}, 70}};
  EXPECT_EQ(compute_uncarried_bps(demands_bps, {{west, 50}, {east, 500}}), 20);
  EXPECT_EQ(compute_uncarried_bps(demands_bps, {}), 70);
}

}  // namespace
}  // namespace skylease::operations
