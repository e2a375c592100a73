#include "radio/lowered_minimums.hpp"

#include <gtest/gtest.h>

#include "forecast/units.hpp"
#include "support/test_network.hpp"

namespace skylease::forecast {
namespace {

AdmissionLoad make_load(double downlink_bps, double uplink_bps, float uplink_loss_db) {
  AdmissionLoad load{.uplink_loss = UplinkLoss::from_db(uplink_loss_db)};
  load.terms.set_rates({.min_downlink_bps = static_cast<std::uint32_t>(downlink_bps),
                        .min_uplink_bps = static_cast<std::uint32_t>(uplink_bps)},
                       default_uplink_ratio);
  return load;
}

class LoweredMinimumsTest : public testing::Test {
 protected:
  const Network network = make_test_network({.shell = {.satellite_count = 1, .plane_count = 1}});
  UnitCosts costs{network, {}};
};

TEST_F(LoweredMinimumsTest, NoLowerMinimumIsChargedMore) {
  Random random(1);
  for (int index = 0; index < 2000; ++index) {
    const double uplink_bps = std::pow(10, random.draw_uniform(5, 8));
    const double downlink_bps = uplink_bps * random.draw_uniform(1, 8);
    const auto loss_db = static_cast<float>(random.draw_uniform(0, 15));
    const AdmissionLoad load = make_load(downlink_bps, uplink_bps, loss_db);
    const AdmissionLoad lowered =
        make_load(downlink_bps * random.draw_uniform(0.5, 1),
                  uplink_bps * std::min(1.0, random.draw_uniform(0.5, 1.5)), loss_db);
    const UserCost cost = costs.get_user_cost(load);
    const std::vector units(cost.satellite_units.begin(), cost.satellite_units.end());
    const UserCost lowered_cost = costs.get_user_cost(lowered);
    ASSERT_LE(lowered_cost.cell_units, cost.cell_units) << index;
    for (int bin = cost.limit.min_bin; bin < snr_bin_count; ++bin)
      ASSERT_LE(lowered_cost.satellite_units[bin], units[bin]) << index << " " << bin;
  }
}

TEST_F(LoweredMinimumsTest, MinimumWithPowerToSpareIsChargedItsOwnFloor) {
  const UplinkChannel channel{.downlink_cqi = get_cqi(reference_snr_db)};
  const ServiceTerms terms = make_load(20e6, 2e6, 0).terms;
  EXPECT_EQ(find_costliest_terms(channel, terms), terms);
}

}  // namespace
}  // namespace skylease::forecast
