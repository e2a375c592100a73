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

const std::string radio_toml = R"(
[[payloads]]
name = "strips"
beam_columns = 1
beam_rows = 64
bandwidth_mhz = 62.5
zenith_snr_db = 21
[[terminal_types]]
name = "flat"
receive_gain_db = -4
diameter_wavelengths = 20
[[terminal_types]]
name = "dish"
receive_gain_db = 3
)";

TEST_F(PayloadTest, RadioKeysReachTheStoredNetwork) {
  const Scenario scenario = load_text(radio_toml + shell_toml + shell_toml + "payload = 'strips'" +
                                      gateway_toml + population_toml + "terminal_type = 'flat'");
  EXPECT_EQ(deserialize_scenario(serialize_scenario(scenario)), scenario);
  EXPECT_THAT(serialize_scenario(scenario), HasSubstr("\"format_version\":5"));
  const Network network = parse_network(serialize_network(make_test_network(scenario)));
  EXPECT_EQ(network, make_test_network(scenario));
  EXPECT_EQ(network.get_beam_count(AccessNodeId{11}), 16);
  EXPECT_EQ(network.get_beam_count(AccessNodeId{12}), 64);
  EXPECT_EQ(network.get_bandwidth(AccessNodeId{11}).get_mhz(), 144);
  EXPECT_EQ(network.get_bandwidth(AccessNodeId{12}).get_mhz(), 62.5);
  EXPECT_EQ(compute_satellite_frame(network, AccessNodeId{12}, {})->zenith_snr_db, 21 + 3);
  const UserProfile profile = make_world(scenario).get_user(UserId{0});
  EXPECT_FLOAT_EQ(profile.get_lasting_loss_db(network), profile.shadowing_db + 7);
}

TEST_F(PayloadTest, RejectsRadioKeysOutOfRange) {
  const std::string payload = "[[payloads]]\nname = 'a'\n";
  EXPECT_THAT(get_error(payload + "beam_columns = 17"), HasSubstr("68 beams; expected at most 64"));
  EXPECT_THAT(get_error(payload + "beam_rows = 0"), HasSubstr("beam_rows"));
  EXPECT_THAT(get_error(payload + "bandwidth_mhz = 801"), HasSubstr("bandwidth_mhz"));
  EXPECT_THAT(get_error(payload + "bandwidth_mhz = 31.25"), HasSubstr("a multiple of 0.1"));
  EXPECT_THAT(get_error(payload + "zenith_snr_db = 36"), HasSubstr("zenith_snr_db"));
  EXPECT_THAT(get_error("[[terminal_types]]\nname = 'a'\ndiameter_wavelengths = 9"),
              HasSubstr("diameter_wavelengths"));
  EXPECT_THAT(get_error(minimal_toml + "terminal_type = 'a'"),
              HasSubstr("has no [[terminal_types]]"));
}

TEST_F(PayloadTest, ListedUsersHaveTheirOwnTerminalTypes) {
  directory_.write_file(
      "users.csv",
      "name,lat,lon,min_rate_kbps,Terminal Type\na,1,1,64,dish\nb,2,2,64,\nc,3,3,64,horn\n");
  const std::string sections = shell_toml + gateway_toml + "[[populations]]\npath = 'users.csv'\n";
  const Scenario scenario = load_text(radio_toml + sections + "terminal_type = 'flat'");
  const World world = make_world(scenario);
  std::map<std::string_view, int> type_numbers;
  for (const UserId user : {UserId{0}, UserId{1}})
    type_numbers[world.get_user_name(user)] = world.get_user(user).terminal_type_number;
  EXPECT_EQ(type_numbers, (decltype(type_numbers){{"a", 2}, {"b", 1}}));
  EXPECT_EQ(scenario.skipped_records.size(), 1);
  EXPECT_THAT(load_text(sections).warnings,
              testing::Contains(HasSubstr("terminal_type is unused")));
}

TEST_F(PayloadTest, UpdateMustKeepThePlannedInterferenceAndTheCharges) {
  const Scenario original =
      load_text(radio_toml + shell_toml + "payload = 'strips'" + gateway_toml + population_toml);
  const auto get_update_error = [&](const std::string& text) -> std::string {
    Scenario scenario = original;
    NetworkUpdate update;
    update.first_epoch = 1000;
    update.shell_file = directory_.write_file("shells.toml", text);
    try {
      update_scenario(scenario, make_test_network(scenario), update, Time{});
    } catch (const InputError& error) {
      return error.what();
    }
    return scenario.revision == 1 ? "" : "no change";
  };
  const std::string shell = shell_toml + "name = 'new'\n";
  const std::string payload = shell + "payload = 'b'\n[[payloads]]\nname = 'b'\n";
  EXPECT_EQ(get_update_error(payload + "bandwidth_mhz = 62.5\nbeam_rows = 8\nzenith_snr_db = 20"),
            "");
  EXPECT_THAT(get_update_error(shell), HasSubstr("bandwidth_mhz = 144"));
  EXPECT_THAT(get_update_error(payload + "bandwidth_mhz = 62.5\nzenith_snr_db = 22"),
              HasSubstr("payload b: zenith_snr_db = 22"));
  const std::string type = "[[terminal_types]]\nname = 'c'\n";
  EXPECT_EQ(get_update_error(type + "receive_gain_db = -5\ndiameter_wavelengths = 25"), "");
  EXPECT_THAT(get_update_error(type + "diameter_wavelengths = 25"), HasSubstr("terminal type c"));
  EXPECT_THAT(get_update_error(type + "receive_gain_db = 4"), HasSubstr("terminal type c"));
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
