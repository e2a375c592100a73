#include "core/errors.hpp"
#include "scenario/fixture.hpp"
#include "scenario/network_update.hpp"
#include "topology/backhaul.hpp"
#include "topology/coverage.hpp"

namespace skylease {
namespace {

using testing::HasSubstr;
using PayloadTest = ScenarioFixture;

const std::string payload_toml =
    "[[payloads]]\nname = 'pipe'\nfeeder_gbps = 2.5\ninter_satellite_links = false\n";

Network make_test_network(const Scenario& scenario) {
  return make_network(scenario, make_world(scenario));
}

TEST_F(PayloadTest, LimitsReachTheStoredNetwork) {
  const Scenario scenario = load_text(payload_toml + shell_toml + shell_toml + "payload = 'pipe'" +
                                      gateway_toml + "capacity_gbps = 0.001" + population_toml);
  EXPECT_EQ(deserialize_scenario(serialize_scenario(scenario)), scenario);
  const std::string stored = serialize_network(make_test_network(scenario));
  EXPECT_EQ(parse_network(stored), make_test_network(scenario));
  const Network network = parse_network_excerpt(stored, AccessNodeId{12});
  EXPECT_FALSE(is_bent_pipe(network, AccessNodeId{11}));
  EXPECT_EQ(get_feeder_bps(network, AccessNodeId{11}), std::nullopt);
  EXPECT_TRUE(is_bent_pipe(network, AccessNodeId{12}));
  EXPECT_EQ(get_feeder_bps(network, AccessNodeId{12}), 2'500'000'000);
  EXPECT_EQ(network.gateways[0].capacity_bps, 1'000'000);
}

TEST_F(PayloadTest, StoredCapacityOfAnOlderVersionLimitsNothing) {
  std::string text = serialize_scenario(load_text(minimal_toml));
  const std::string member = "\"capacity_bps\":null";
  text.replace(text.find(member), member.size(), "\"capacity_gbps\":20.0");
  EXPECT_FALSE(has_backhaul_limits(make_test_network(deserialize_scenario(text))));
}

TEST_F(PayloadTest, RejectsUnknownAndConflictingPayloads) {
  EXPECT_THAT(get_error(shell_toml + "payload = 'pipe'"), HasSubstr("has no [[payloads]]"));
  EXPECT_THAT(get_error(payload_toml + shell_toml + "payload = 'other'"), HasSubstr("pipe"));
  EXPECT_THAT(get_error(payload_toml + payload_toml), HasSubstr("name"));
  EXPECT_THAT(get_error("[[payloads]]\nname = 'a'\nfeeder_gbps = 0"), HasSubstr("feeder_gbps"));
  directory_.write_file("one.tle", tle_line_1 + tle_line_2);
  const std::string file_toml = "[[element_files]]\npath = 'one.tle'\n";
  EXPECT_THAT(get_error(payload_toml + file_toml + file_toml + "payload = 'pipe'"),
              HasSubstr("catalogue number 90001 with another payload"));
}

TEST_F(PayloadTest, AppliedShellsCanAddButNotChangePayloads) {
  Scenario scenario = load_text(minimal_toml);
  const auto apply_shells = [&](const std::string& text) {
    NetworkUpdate update;
    update.first_epoch = 1000;
    update.shell_file = directory_.write_file("shells.toml", text);
    return update_scenario(scenario, make_test_network(scenario), update, Time{});
  };
  apply_shells(payload_toml + shell_toml + "name = 'new'\npayload = 'pipe'");
  EXPECT_TRUE(is_bent_pipe(make_test_network(scenario), AccessNodeId{23}));
  EXPECT_EQ(apply_shells(shell_toml + "payload = 'pipe'").skipped_records.at(0).reason,
            "would change the payload of a satellite");
  EXPECT_THROW(apply_shells("[[payloads]]\nname = 'pipe'" + shell_toml), InputError);
}

TEST_F(PayloadTest, AppliedGatewayHasALimitOnlyInANetworkWithLimits) {
  const std::string limited_toml =
      shell_toml + gateway_toml + "capacity_gbps = 1" + population_toml;
  for (const bool has_limits : {false, true}) {
    Scenario scenario = load_text(has_limits ? limited_toml : minimal_toml);
    NetworkUpdate update;
    update.first_epoch = 1000;
    update.gateway_file = directory_.write_file("new.csv", "name,lat,lon,capacity_gbps\nb,1,2,3\n");
    const NetworkChanges changes =
        update_scenario(scenario, make_test_network(scenario), update, Time{});
    EXPECT_EQ(scenario.gateways.at(1).capacity_bps.has_value(), has_limits);
    EXPECT_EQ(changes.skipped_records.empty(), has_limits);
  }
}

TEST_F(PayloadTest, BentPipeCoversOnlyWhileItSeesAGateway) {
  const std::string sites = gateway_toml + population_toml;
  const std::string shell = "[[shells]]\nsatellites = 400\n";
  const Network meshed = make_test_network(load_text(shell + sites));
  const Network bent =
      make_test_network(load_text(payload_toml + shell + "payload = 'pipe'" + sites));
  CoverageCache meshed_coverage(meshed);
  CoverageCache bent_coverage(bent);
  const TileId tile = get_tile(to_position({45, 5}));
  const auto list_satellites = [&](CoverageCache& coverage, Epoch epoch) {
    std::set<AccessNodeId> satellites;
    for (const BeamPass& pass : coverage.get_view(tile, epoch).passes) {
      if (pass.start_epoch <= epoch && epoch < pass.end_epoch) satellites.insert(pass.access_node);
    }
    return satellites;
  };
  std::size_t kept_count = 0;
  std::size_t removed_count = 0;
  for (Epoch epoch = 0; epoch < 6000; epoch += 7) {
    std::set<AccessNodeId> expected = list_satellites(meshed_coverage, epoch);
    removed_count += std::erase_if(expected, [&](AccessNodeId satellite) {
      return list_reachable_gateways(bent, satellite, epoch).empty();
    });
    kept_count += expected.size();
    ASSERT_EQ(list_satellites(bent_coverage, epoch), expected) << epoch;
  }
  EXPECT_GT(kept_count, 100);
  EXPECT_GT(removed_count, 100);
}

}  // namespace
}  // namespace skylease
