#include "capacity/gateway_capacity.hpp"

#include <gmock/gmock.h>

#include "support/temporary_directory.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// For 1,000 users with `terms`, and zones of 20, 3 and 1 Gbit/s.
std::vector<std::string> find_shortages(const std::string& terms) {
  const TemporaryDirectory directory;
  directory.write_file("gateways.csv", "zone,lat,lon,Capacity (Gbps)\nb,0,9,3\nc,0,20,\n");
  const Scenario scenario = load_scenario(directory.write_file("scenario.toml", R"(
shells = [{ satellites = 1, planes = 1 }]
gateways = [{ zone = "a", lat_deg = 0, lon_deg = 0, capacity_gbps = 20 },
            { path = "gateways.csv", capacity_gbps = 1 }]
[[populations]]
count = 1000
area = { lat_deg = 0, lon_deg = 10, radius_km = 30 }
min_rate_share = 1
)" + terms));
  const World world = make_world(scenario);
  return find_gateway_shortages(make_network(scenario, world), world, scenario.tunables);
}

TEST(GatewayCapacity, MinimumsMustFitWithoutAnyOneZone) {
  // In whole units, 3,532 kbit/s is the lowest rate that exceeds 90% of 4 Gbit/s.
  EXPECT_THAT(find_shortages("min_rate_kbps = 3531"), ElementsAre());
  EXPECT_THAT(find_shortages("min_rate_kbps = 3532"),
              ElementsAre(HasSubstr("without zone:a, the gateways have 3.6 Gbit/s for 3.60043 ")));
  EXPECT_THAT(find_shortages("min_rate_kbps = 25000"),
              ElementsAre(HasSubstr("even without a failure, the gateways have 21.6 Gbit/s")));
}

TEST(GatewayCapacity, DedicatedCopiesCountOnlyWithoutAFailure) {
  const std::string dedicated = "protection = 'dedicated'\n";
  EXPECT_THAT(find_shortages(dedicated + "min_rate_kbps = 3531"), ElementsAre());
  EXPECT_THAT(find_shortages(dedicated + "min_rate_kbps = 3532"),
              ElementsAre(HasSubstr("without zone:a, the gateways have 3.6 Gbit/s for 3.60043 ")));
  EXPECT_THAT(
      find_shortages(dedicated + "min_rate_kbps = 11000"),
      ElementsAre(HasSubstr("even without a failure, the gateways have 21.6 Gbit/s for 22.1053 ")));
}

}  // namespace
}  // namespace skylease
