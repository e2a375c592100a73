#include "scenario/fixture.hpp"

namespace skylease {
namespace {

using ServiceSectionTest = ScenarioFixture;

const std::string change_toml = "\n[[service_changes]]\npopulation = 'town'\n";

TEST_F(ServiceSectionTest, ChangesAccumulateInOrderOfTime) {
  const Scenario scenario = load_text(minimal_toml + "max_rate_kbps = 100" + change_toml +
                                      "at_s = 9\nmin_rate_kbps = 300" + change_toml +
                                      "at_s = 4\nmin_rate_kbps = 50\nweight = 3");
  const World world = make_world(deserialize_scenario(serialize_scenario(scenario)));
  const ScheduledTerms initial = world.get_scheduled_terms(UserId{}, 3s);
  EXPECT_EQ(initial.terms, ServiceTerms{.max_rate_bps = 100'000});
  EXPECT_EQ(initial.next_change, 4s);
  EXPECT_EQ(world.get_scheduled_terms(UserId{}, 9s).terms,
            (ServiceTerms{.min_rate_bps = 300'000, .weight = 3, .max_rate_bps = 300'000}));
}

TEST_F(ServiceSectionTest, UplinkKeysSetTheContract) {
  const auto get_rates = [&](const std::string& keys) {
    const Scenario scenario =
        deserialize_scenario(serialize_scenario(load_text(minimal_toml + keys)));
    return make_world(scenario).get_scheduled_terms(UserId{}, 9s).terms.get_rates();
  };
  EXPECT_EQ(get_rates("min_uplink_kbps = 64\nmax_uplink_kbps = 512"),
            (ContractRates{0, 0, 64'000, 512'000}));
  const std::string quarter =
      "min_rate_kbps = 256\nmin_uplink_fraction = 0.25" + change_toml + "at_s = 4\n";
  EXPECT_EQ(get_rates(quarter + "min_rate_kbps = 512"), (ContractRates{512'000, 0, 128'000, 0}));
  EXPECT_EQ(get_rates(quarter + "min_uplink_kbps = 0"), (ContractRates{256'000}));
}

TEST_F(ServiceSectionTest, InvalidTermsAndChangesAreRejected) {
  const std::pair<std::string, std::string> cases[] = {
      {"priority = 4", "priority = 4"},
      {"weight = 0", "weight = 0"},
      {"min_rate_kbps = 64\nmax_rate_kbps = 63", "expected at least min_rate_kbps = 64"},
      {"min_uplink_kbps = 64\nmax_uplink_kbps = 63", "expected at least min_uplink_kbps = 64"},
      {"min_uplink_kbps = 0.5", "expected 0, or at least 1"},
      {"min_uplink_kbps = 1\nmin_uplink_fraction = 1", "conflicts with `min_uplink_kbps`"},
      {change_toml + "at_s = 1", "the entry changes nothing"},
      {change_toml + "weight = 2", "at_s"},
      {"[[service_changes]]\npopulation = 'x'\nat_s = 1\nweight = 2", "name of a population"}};
  for (const auto& [keys, expected_error] : cases)
    EXPECT_THAT(get_error(minimal_toml + keys), testing::HasSubstr(expected_error));
}

}  // namespace
}  // namespace skylease
