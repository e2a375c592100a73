#include "scenario/network_update.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "support/fault_scenario.hpp"
#include "support/temporary_directory.hpp"
#include "topology/beams.hpp"
#include "topology/coverage.hpp"
#include "topology/relay_paths.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class NetworkUpdateTest : public testing::Test {
 protected:
  NetworkChanges apply_update(const NetworkUpdate& update) {
    NetworkChanges changes = update_scenario(scenario, network, update, 0s);
    scenario = deserialize_scenario(serialize_scenario(scenario));
    network = make_network(scenario, world);
    return changes;
  }

  std::filesystem::path write_shell(const std::string& name, int satellite_count = 1) const {
    return directory.write_file(
        name + ".toml",
        fmt::format("shells = [{{ name = '{}', satellites = {} }}]", name, satellite_count));
  }

  std::filesystem::path write_sites(const std::string& rows) const {
    return directory.write_file("sites.csv", "name,lat,lon,zone\n" + rows);
  }

  TemporaryDirectory directory;
  Scenario scenario = make_fault_scenario();
  World world = make_world(scenario);
  Network network = make_network(scenario, world);
};

TEST_F(NetworkUpdateTest, IdentifiersFollowTheOrderOfUpdatesAndNotOfTheirEpochs) {
  apply_update(
      {.first_epoch = 900, .shell_file = write_shell("a"), .cell_file = write_sites("b,1,1,")});
  apply_update(
      {.first_epoch = 300, .shell_file = write_shell("c"), .cell_file = write_sites("d,2,2,")});
  const std::string bytes = serialize_network(network);
  EXPECT_EQ(parse_network(bytes), network);
  std::vector<std::string> names;
  for (NodeAddress node{Role::access_node, 399}; node.index < network.get_access_node_count();
       ++node.index) {
    names.push_back(get_node_name(network, node));
    EXPECT_EQ(get_node_name(parse_network_excerpt(bytes, to_id<AccessNodeId>(node.index)), node),
              names.back());
  }
  EXPECT_THAT(names, ElementsAre("satellite:main.19.19", "cell:porto", "satellite:a.0.0", "cell:b",
                                 "satellite:c.0.0", "cell:d"));
  network.added_cell_ids.back() = network.added_satellite_ids.back();
  EXPECT_THROW(parse_network(serialize_network(network)), InputError);
}

TEST_F(NetworkUpdateTest, SatelliteTakesTheSlotOfAnotherBetweenTwoAvoidanceIntervals) {
  apply_update({.first_epoch = 200, .shell_file = write_shell("old")});
  const NetworkUpdate update{
      .first_epoch = 600, .shell_file = write_shell("new"), .retired_nodes = {"satellite:old.*"}};
  for (int repetition = 0; repetition < 2; ++repetition) {
    apply_update(update);
    EXPECT_EQ(network.revision, 2);
    EXPECT_EQ(network.satellites.end()[-2].lifetime.end_epoch, 640);
    EXPECT_EQ(network.satellites.back().lifetime, Lifetime{.first_epoch = 640});
  }
}

TEST_F(NetworkUpdateTest, RepetitionWithAnEarlierEpochAdvancesAReplacementInTheSameSlot) {
  const std::size_t satellite_count = network.satellites.size();
  NetworkUpdate update{
      .first_epoch = 6000, .shell_file = write_shell("a"), .retired_nodes = {"satellite:main.*"}};
  apply_update(update);
  update.first_epoch = 300;
  EXPECT_THAT(apply_update(update).skipped_records, IsEmpty());
  EXPECT_EQ(network.satellites.size(), satellite_count + 1);
  EXPECT_EQ(network.satellites.back().lifetime, Lifetime{.first_epoch = 320});
  EXPECT_EQ(network.satellites[0].lifetime.end_epoch, 320);
  EXPECT_EQ(network.satellites[1].lifetime.end_epoch, 320 + replacement_overlap_epochs);
}

TEST_F(NetworkUpdateTest, AddingANodeAgainCancelsItsRetirementOrCreatesANewOne) {
  const std::filesystem::path cell_file = write_sites("porto,41.15,-8.61,");
  EXPECT_THAT(apply_update({.first_epoch = 300, .cell_file = cell_file}).added_cells, IsEmpty());
  EXPECT_EQ(network.revision, 0);
  apply_update({.first_epoch = 600, .retired_nodes = {"cell:*"}});
  apply_update({.first_epoch = 300, .cell_file = cell_file});
  EXPECT_THAT(network.cells, ElementsAre(testing::Field(&GroundCell::lifetime, Lifetime{})));
  apply_update({.first_epoch = 600, .cell_file = cell_file, .retired_nodes = {"cell:porto"}});
  ASSERT_EQ(network.cells.size(), 2);
  EXPECT_EQ(network.cells[0].lifetime, Lifetime{.end_epoch = 600 + replacement_overlap_epochs});
  EXPECT_EQ(network.cells[1].lifetime, Lifetime{.first_epoch = 600});
}

TEST_F(NetworkUpdateTest, AdditionAtALaterEpochCancelsAPendingRetirement) {
  apply_update({.first_epoch = 200, .shell_file = write_shell("a")});
  const Network original = network;
  apply_update({.first_epoch = 300, .retired_nodes = {"cell:*", "satellite:a.*"}});
  apply_update({.first_epoch = 400,
                .shell_file = write_shell("a"),
                .cell_file = write_sites("porto,41.15,-8.61,")});
  EXPECT_TRUE(network.satellites == original.satellites);
  EXPECT_EQ(network.cells, original.cells);
}

TEST_F(NetworkUpdateTest, CellWithAnotherRadiusReplacesOneThatIsAboutToRetire) {
  apply_update({.first_epoch = 300, .retired_nodes = {"cell:*"}});
  apply_update({.first_epoch = 400,
                .cell_file = directory.write_file(
                    "resized.csv", "name,lat,lon,radius_km\nporto,41.15,-8.61,30\n")});
  ASSERT_EQ(network.cells.size(), 2);
  EXPECT_EQ(network.cells[1].radius_km, 30);
}

TEST_F(NetworkUpdateTest, AdditionAfterARetirementCreatesANewNode) {
  apply_update({.first_epoch = 300, .retired_nodes = {"cell:*"}});
  update_scenario(scenario, network,
                  {.first_epoch = 600, .cell_file = write_sites("porto,41.15,-8.61,")}, 30s);
  ASSERT_EQ(scenario.ground_cells.size(), 2);
  EXPECT_EQ(scenario.ground_cells[0].lifetime.end_epoch, 300);
}

TEST_F(NetworkUpdateTest, LaterRepetitionOfAReplacementChangesNothing) {
  NetworkUpdate update{.first_epoch = 300,
                       .cell_file = write_sites("porto,41.3,-8.61,"),
                       .retired_nodes = {"cell:*"}};
  apply_update(update);
  const auto is_repetition = [&](Epoch epoch) {
    update.first_epoch = epoch;
    return find_repetition(scenario, network, update, 29s).has_value();
  };
  EXPECT_TRUE(is_repetition(300));
  EXPECT_TRUE(is_repetition(590));
  EXPECT_FALSE(is_repetition(299));
  update.cell_file = write_sites("porto,41.5,-8.61,");
  EXPECT_FALSE(is_repetition(590));
}

TEST_F(NetworkUpdateTest, OrbitsAndPositionsInUseWithdrawLaterUpdates) {
  apply_update({.first_epoch = 200, .shell_file = write_shell("a")});
  const Network original = network;
  apply_update({.first_epoch = 600,
                .shell_file = directory.write_file(
                    "wrong.toml", "shells = [{ name = 'a', satellites = 1, altitude_km = 900 }]"),
                .gateway_file = write_sites("g0,5,5,")});
  apply_update({.first_epoch = 300,
                .shell_file = write_shell("a"),
                .gateway_file = write_sites("g0,38,-10,")});
  EXPECT_EQ(network.satellites.back().get_orbit(70s), original.satellites.back().orbit);
  EXPECT_EQ(network.gateways[0].get_position(70s), original.gateways[0].get_position(70s));
}

TEST_F(NetworkUpdateTest, RepeatedReplacementChangesNothing) {
  const NetworkUpdate update{.first_epoch = 300,
                             .shell_file = write_shell("a"),
                             .cell_file = write_sites("porto,45,10,"),
                             .retired_nodes = {"cell:porto", "satellite:*"}};
  apply_update(update);
  const NetworkChanges changes = apply_update(update);
  EXPECT_EQ(network.revision, 1);
  EXPECT_THAT(changes.retired_cells, IsEmpty());
  EXPECT_EQ(changes.skipped_records.size(), 2);
}

TEST_F(NetworkUpdateTest, RepetitionWithAnEarlierEpochAdvancesTheAdditions) {
  NetworkUpdate update{
      .first_epoch = 6000,
      .shell_file = directory.write_file(
          "a.toml", "shells = [{ name = 'a', satellites = 1, anomaly_offset_deg = 9 }]"),
      .cell_file = write_sites("b,1,1,"),
      .gateway_file = write_sites("b,1,1,"),
      .retired_nodes = {"cell:porto", "satellite:main.*"}};
  apply_update(update);
  update.first_epoch = 300;
  EXPECT_THAT(apply_update(update).skipped_records, IsEmpty());
  EXPECT_EQ(network.satellites.back().lifetime, Lifetime{.first_epoch = 300});
  EXPECT_EQ(network.cells.back().lifetime, Lifetime{.first_epoch = 300});
  EXPECT_EQ(network.gateways.back().first_epoch, 300);
  EXPECT_EQ(network.satellites[0].lifetime.end_epoch, 300 + replacement_overlap_epochs);
  EXPECT_EQ(network.cells[0].lifetime.end_epoch, 300 + replacement_overlap_epochs);
}

TEST_F(NetworkUpdateTest, AddingACellAgainWithdrawsItsPendingMove) {
  apply_update({.first_epoch = 300,
                .cell_file = write_sites("porto,41.15,8.61,"),
                .retired_nodes = {"cell:porto"}});
  const NetworkUpdate update{.first_epoch = 300, .cell_file = write_sites("porto,41.15,-8.61,")};
  EXPECT_THAT(apply_update(update).skipped_records, IsEmpty());
  ASSERT_EQ(network.cells.size(), 2);
  EXPECT_EQ(network.cells[0].lifetime, Lifetime{});
  EXPECT_LE(network.cells[1].lifetime.end_epoch, 300 + replacement_overlap_epochs);
  apply_update(update);
  EXPECT_EQ(network.revision, 2);
}

TEST_F(NetworkUpdateTest, RejectsBadRetirements) {
  for (const char* selector : {"gateway:g0", "porto", "*", "cell:lisbon", "satellite:*"}) {
    EXPECT_THROW(apply_update({.first_epoch = 300, .retired_nodes = {selector}}), InputError)
        << selector;
  }
}

TEST_F(NetworkUpdateTest, MovesOnlyNamedGatewaysWithinTheirZone) {
  scenario.gateways[1].name = network.gateways[1].name = "gateway-1";
  const Network original = network;
  const NetworkChanges changes =
      apply_update({.first_epoch = 300,
                    .gateway_file = write_sites(",5,5,\ng0,38,-10,\ng3,0,0,z0\ng4,41,-8,z4\n")});
  EXPECT_THAT(changes.moved_gateways, ElementsAre("g4"));
  EXPECT_EQ(changes.skipped_records.size(), 3);
  EXPECT_EQ(network.controllers, original.controllers);
  network = parse_network(serialize_network(network));
  EXPECT_EQ(rank_gateways(network, network.get_cell_id(0), 29s).front(), GatewayId{0});
  EXPECT_EQ(rank_gateways(network, network.get_cell_id(0), 30s).front(), GatewayId{4});
}

TEST_F(NetworkUpdateTest, GatewayThatVersion2AddedPrecedesLaterAdditions) {
  scenario.gateways.push_back({"added", "z0", to_position({41, -8}), 25});
  nlohmann::json stored = nlohmann::json::parse(serialize_scenario(scenario));
  stored["format_version"] = 2;
  scenario = deserialize_scenario(stored.dump());
  apply_update({.first_epoch = 300, .shell_file = write_shell("a")});
  EXPECT_EQ(get_node_revision(network, {Role::gateway, 5}), 1);
  EXPECT_EQ(get_node_revision(network, {Role::access_node, 401}), 2);
}

TEST_F(NetworkUpdateTest, CachedCoverageEqualsTheExactOneAcrossAnUpdate) {
  const TileId tile = network.subscribers.front().tile;
  CoverageCache cache(network);
  for (Epoch epoch = 0; epoch < 400; ++epoch) {
    if (epoch == 100)
      apply_update({.first_epoch = 230,
                    .shell_file = write_shell("a", 400),
                    .retired_nodes = {"satellite:main.1*"}});
    std::map<AccessNodeId, BeamMask> cached_beams;
    for (const BeamPass& pass : cache.get_view(tile, epoch).passes) {
      if (pass.start_epoch <= epoch && epoch < pass.end_epoch)
        cached_beams[pass.access_node] |= 1U << pass.beam;
    }
    for (std::size_t index = 0; index < network.satellites.size(); ++index) {
      const AccessNodeId id = network.get_satellite_id(index);
      const auto frame = compute_satellite_frame(network, id, get_epoch_start(epoch));
      ASSERT_EQ(cached_beams[id], frame ? get_covering_beams(*frame, get_tile_centre(tile)) : 0)
          << epoch << " " << index;
    }
  }
}

}  // namespace
}  // namespace skylease
