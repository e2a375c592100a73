#include "core/service.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "core/random.hpp"

namespace skylease {
namespace {

ServiceTerms make_terms(const ContractRates& rates, double uplink_ratio = 2) {
  ServiceTerms terms;
  terms.set_rates(rates, uplink_ratio);
  return terms;
}

TEST(ServiceTermsTest, RatesWithoutUplinkAreNotPaired) {
  EXPECT_EQ(make_terms({64'000, 128'000}),
            (ServiceTerms{.min_rate_bps = 64'000, .max_rate_bps = 128'000}));
}

TEST(ServiceTermsTest, DirectionThatNeedsMoreUnitsDeterminesEachPairedRate) {
  const ServiceTerms terms = make_terms({100'000, 2'048'000, 64'000, 512'000});
  EXPECT_EQ(terms.min_rate_bps, 128'000);
  EXPECT_EQ(terms.max_rate_bps, 2'048'000);
  EXPECT_EQ(make_terms({256'000, 300'000, 64'000, 512'000}).min_rate_bps, 256'000);
  EXPECT_EQ(make_terms({256'000, 300'000, 64'000, 512'000}).max_rate_bps, 1'024'000);
  EXPECT_EQ(make_terms({256'000, 300'000, 64'000, 0}).max_rate_bps, 0);
}

TEST(ServiceTermsTest, NoMaximumChangesThePairedMinimum) {
  for (const std::uint32_t max_downlink_bps : {0U, 1'000'000U, 4'000'000'000U}) {
    for (const std::uint32_t max_uplink_bps : {0U, 100'000'000U, 4'000'000'000U}) {
      const ServiceTerms terms = make_terms({0, max_downlink_bps, 5'000'000, max_uplink_bps});
      EXPECT_EQ(terms.min_rate_bps, 10'000'000);
      EXPECT_EQ(terms.get_uplink_ratio(), 2);
    }
  }
}

TEST(ServiceTermsTest, DownlinkMaximumDoesNotLimitAHugeUplinkMaximum) {
  EXPECT_EQ(make_terms({0, 1'000'000, 0, 4'000'000'000}).limit_rate(UINT32_MAX), UINT32_MAX);
}

TEST(ServiceTermsTest, EveryContractIsRestoredExactly) {
  Random random(1);
  const auto draw_rate = [&](std::uint32_t lowest_bps) -> std::uint32_t {
    if (random.draw_bernoulli(0.25)) return 0;
    return std::max<double>(lowest_bps, std::pow(4e9, random.draw_uniform()));
  };
  for (int index = 0; index < 20'000; ++index) {
    ContractRates rates{.min_downlink_bps = draw_rate(0), .min_uplink_bps = draw_rate(0)};
    rates.max_downlink_bps = draw_rate(rates.min_downlink_bps);
    rates.max_uplink_bps = draw_rate(rates.min_uplink_bps);
    const ServiceTerms terms = make_terms(rates, random.draw_uniform(0.5, 40));
    ASSERT_EQ(terms.get_rates(), rates);
    ASSERT_GE(terms.min_rate_bps, std::max(rates.min_downlink_bps, rates.min_uplink_bps));
    ASSERT_EQ(terms.limit_rate(terms.min_rate_bps), terms.min_rate_bps);
  }
}

}  // namespace
}  // namespace skylease
