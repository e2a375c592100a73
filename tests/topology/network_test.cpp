#include <gmock/gmock.h>

#include <set>

#include "core/errors.hpp"
#include "support/test_network.hpp"
#include "topology/partition.hpp"
#include "topology/relay_paths.hpp"

namespace skylease {
namespace {

/// 2 million users in 40 clusters of towns, with 40 gateways that have no zones.
Network make_global_network(std::uint64_t seed = 1, std::vector<TileSubscribers> added_tiles = {}) {
  Random random(seed);
  NetworkInputs inputs{.start = UtcTime(480'000h), .subscribers = std::move(added_tiles)};
  inputs.satellites = make_walker_satellites("main", TestNetworkOptions{}.shell);
  inputs.satellites.push_back(
      {"25544", ElementSet{25544, inputs.start, 15.5, 0.001, 51, 1, 2, 3, 1e-4}});
  for (int cluster = 0; cluster < 40; ++cluster) {
    const Vec3 centre = to_position(draw_lat_lon(random));
    inputs.gateways.push_back({std::to_string(cluster), "", centre});
    inputs.cells.push_back({std::to_string(cluster), centre});
    for (int town = 0; town < 250; ++town) {
      inputs.subscribers.push_back(
          {get_tile(centre + to_direction(draw_lat_lon(random)) * 1500), 200});
    }
  }
  return build_network(std::move(inputs), {});
}

std::size_t count_region_components(const Network& network) {
  std::size_t component_count = 0;
  std::vector<bool> visited(tile_count);
  for (std::uint32_t first = 0; first < tile_count; ++first) {
    if (visited[first]) {
      continue;
    }
    ++component_count;
    const RegionId region = network.get_tile_region(TileId{first});
    for (std::vector stack = {TileId{first}}; !stack.empty();) {
      const auto neighbours = get_tile_neighbours(stack.back());
      stack.pop_back();
      for (const TileId tile : neighbours) {
        if (!visited[to_index(tile)] && network.get_tile_region(tile) == region) {
          visited[to_index(tile)] = true;
          stack.push_back(tile);
        }
      }
    }
  }
  return component_count;
}

/// Returns the numbers of replicas, sites and zones of region 0.
std::array<std::size_t, 3> count_placement(int gateway_count, int zone_count) {
  const Network network =
      make_test_network({.gateway_count = gateway_count, .zone_count = zone_count});
  std::set<GatewayId> sites;
  std::set<ZoneId> zones;
  for (const ControllerReplica& controller : network.controllers) {
    sites.insert(controller.site);
    zones.insert(controller.zone);
  }
  return {network.regions.front().replicas.size(), sites.size(), zones.size()};
}

TEST(Tiles, RespectTheRadiusBounds) {
  Random random(1);
  for (int trial = 0; trial < 500'000; ++trial) {
    const Vec3 point = to_position(draw_lat_lon(random));
    const TileId tile = get_tile(point);
    ASSERT_EQ(get_tile(get_tile_centre(tile)), tile);
    ASSERT_LE(get_surface_distance_km(point, get_tile_centre(tile)), max_tile_radius_km);
    ASSERT_LE(get_surface_distance_km(point, get_tile_group_centre(get_tile_group(tile))),
              max_tile_group_radius_km);
  }
}

TEST(NetworkBuilder, MakesContiguousBalancedRegions) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const Network network = make_global_network(seed);
    ASSERT_EQ(network.regions.size(), 10U);
    EXPECT_EQ(count_region_components(network), 10U);
    for (const Region& region : network.regions) {
      EXPECT_NEAR(region.subscriber_count, 200'000, 10'000) << "seed " << seed;
    }
    EXPECT_EQ(network.zones.size(), 10U);
    EXPECT_EQ(network.get_terminal_host_count(), 40U);
  }
}

TEST(NetworkBuilder, SizesRegionsBySubscribersAroundDenseTiles) {
  const auto region_user_count = static_cast<std::uint32_t>(Tunables{}.region_user_count);
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Random random(seed, 1);
    std::vector<TileSubscribers> dense_tiles;
    for (const std::uint32_t count : {1'000'000, 600'000, 400'000}) {
      dense_tiles.push_back({get_tile(to_position(draw_lat_lon(random))), count});
    }
    const Network network = make_global_network(seed, dense_tiles);
    std::vector<Region> regions = network.regions;
    ASSERT_EQ(regions.size(), 20U);
    std::set<RegionId> dense_regions;
    for (const auto& [tile, count] : dense_tiles) {
      const RegionId region = network.get_tile_region(tile);
      EXPECT_TRUE(dense_regions.insert(region).second) << "seed " << seed;
      regions[to_index(region)].subscriber_count -= count;
      EXPECT_LT(regions[to_index(region)].subscriber_count, region_user_count / 10);
    }
    for (const Region& region : regions) {
      EXPECT_LE(region.subscriber_count, region_user_count * 3 / 2) << "seed " << seed;
    }
  }
}

TEST(Partition, AssignsEachTileByItsOwnCentre) {
  std::vector<TileSubscribers> subscribers;
  std::vector<topology::WeightedPoint> points;
  for (const int tile : {1000, 70'000, 150'000}) {
    subscribers.push_back({to_id<TileId>(tile), 1});
    points.push_back({get_tile_centre(to_id<TileId>(tile))});
  }
  const topology::BisectionTree tree(points, 3);
  Network network;
  network.region_runs = topology::partition_tiles(subscribers, 3);
  for (std::uint32_t index = 0; index < tile_count; ++index) {
    const auto tile = to_id<TileId>(index);
    ASSERT_EQ(network.get_tile_region(tile),
              to_id<RegionId>(tree.find_part(get_tile_centre(tile))));
  }
}

TEST(NetworkBuilder, MakesAtMostOneRegionPerPopulatedTile) {
  const Network network =
      make_test_network({.towns = {{0, 0}, {0, 1}, {5, 180}}, .region_count = 6});
  EXPECT_THAT(network.regions,
              testing::AllOf(testing::SizeIs(3),
                             testing::Each(testing::Field(&Region::subscriber_count, 1000))));
}

TEST(NetworkBuilder, SpreadsReplicasOverZonesThenSites) {
  EXPECT_THAT(count_placement(12, 6), testing::ElementsAre(5, 5, 5));
  EXPECT_THAT(count_placement(8, 4), testing::ElementsAre(3, 3, 3));
  EXPECT_THAT(count_placement(4, 2), testing::ElementsAre(3, 3, 2));
  EXPECT_THAT(count_placement(1, 1), testing::ElementsAre(3, 1, 1));
}

TEST(NetworkBuilder, RejectsMissingGatewaysAndExcessSatellites) {
  EXPECT_THROW(make_test_network({.gateway_count = 0}), InputError);
  EXPECT_THROW(make_test_network({.shell = {.satellite_count = 70'000}}), InputError);
}

TEST(NetworkFormat, RoundTripsCompactly) {
  const Network network = make_global_network();
  const std::string bytes = serialize_network(network);
  EXPECT_TRUE(parse_network(bytes) == network);
  EXPECT_LT(bytes.size(), 150'000U);
}

TEST(NetworkFormat, RejectsTruncationOtherVersionsAndBadIndexes) {
  Network network = make_test_network({.shell = {}});
  std::string bytes = serialize_network(network);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_THROW(parse_network(bytes.substr(0, size)), InputError) << size;
    ASSERT_THROW(parse_network_excerpt(bytes.substr(0, size), AccessNodeId{}), InputError) << size;
  }
  bytes.back() = 99;
  EXPECT_THAT([&] { parse_network(bytes); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("format_version is 99")));
  network.controllers.front().site = GatewayId{99};
  EXPECT_THROW(parse_network(serialize_network(network)), InputError);
}

Duration compute_uplink_delay(const Network& network, AccessNodeId node, GatewayId gateway) {
  return AccessLegCache(network, Role::access_node, 0s).get_delay(node, gateway);
}

TEST(NetworkFormat, ExcerptHasBoundedSizeAndGivesTheSameRelayPaths) {
  Network network = make_test_network({.shell = {.satellite_count = 6000, .plane_count = 60}});
  network.cells = {{"first", to_position({10, 20})}, {"second", to_position({30, 40})}};
  const std::string bytes = serialize_network(network);
  for (const int index : {0, 1, 2, 3, 5999, 6000, 6001}) {
    const auto node = to_id<AccessNodeId>(index);
    const Network partial = parse_network_excerpt(bytes, node);
    EXPECT_LE(partial.excerpt.value().satellites.size(), network.is_satellite(node) ? 1600 : 0);
    EXPECT_EQ(partial.get_access_node_count(), 6002);
    EXPECT_EQ(partial.get_access_node_name(node), network.get_access_node_name(node));
    EXPECT_EQ(get_backoff_factor(partial), get_backoff_factor(network));
    EXPECT_EQ(rank_gateways(partial, node, 0s), rank_gateways(network, node, 0s));
    for (const GatewayId gateway : rank_gateways(network, node, 0s)) {
      EXPECT_EQ(compute_uplink_delay(partial, node, gateway),
                compute_uplink_delay(network, node, gateway));
    }
  }
}

TEST(NetworkFormat, ExcerptIgnoresFieldsOfAnotherWireTypeLikeTheFullParser) {
  Network network = make_test_network({.shell = {.satellite_count = 4, .plane_count = 2}});
  network.cells = {{"cell", to_position({10, 20})}};
  const std::string varint_satellite_and_cell = "\x18\x01\x20\x01";
  const std::string bytes = varint_satellite_and_cell + serialize_network(network);
  ASSERT_EQ(parse_network(bytes).get_access_node_count(), 5);
  const AccessNodeId cell = network.get_cell_id(0);
  const Network partial = parse_network_excerpt(bytes, cell);
  ASSERT_EQ(partial.get_access_node_count(), 5);
  EXPECT_EQ(partial.get_access_node_name(cell), "cell");
}

/// Returns the delays from `gateway`, and compares a sample with those of the reverse direction.
std::vector<Duration> compute_symmetric_delays(const Network& network, GatewayId gateway) {
  AccessLegCache downlinks(network, Role::gateway, 0s);
  std::vector<Duration> delays(network.get_access_node_count());
  for (std::size_t index = 0; index < delays.size(); ++index) {
    const auto node = to_id<AccessNodeId>(index);
    delays[index] = downlinks.get_delay(node, gateway);
    if (index % 37 == 0) {
      EXPECT_NEAR(compute_uplink_delay(network, node, gateway).count(), delays[index].count(), 1);
    }
  }
  return delays;
}

TEST(RelayPaths, SharedMeshesGiveTheDelaysOfPrivateMeshes) {
  const Network network{
      .satellites = make_walker_satellites("large", {.satellite_count = 6000, .plane_count = 60}),
      .gateways = {{"only", ZoneId{}, to_position({20, 30})}}};
  topology::SatelliteMeshCache mesh_cache;
  for (int index = 0; index < 40; ++index) {
    const auto node = to_id<AccessNodeId>(index * 149);
    const Time time = index * 3300ms - 2s;
    EXPECT_EQ(
        AccessLegCache(network, Role::access_node, time, &mesh_cache).get_delay(node, GatewayId{}),
        AccessLegCache(network, Role::access_node, time).get_delay(node, GatewayId{}));
  }
  EXPECT_EQ(mesh_cache.get_mesh(network, 120s), mesh_cache.get_mesh(network, 120s));
}

TEST(RelayPaths, AreNeverFasterThanLightWithASubsetOfTransitSatellites) {
  const Network network{
      .satellites = make_walker_satellites("large", {.satellite_count = 6000, .plane_count = 60}),
      .gateways = {{"only", ZoneId{}, to_position({20, 30})}}};
  const std::vector<Duration> delays = compute_symmetric_delays(network, GatewayId{});
  for (std::size_t index = 0; index < delays.size(); ++index) {
    const auto state = propagate_orbit(network.satellites[index].orbit, network.start, 0s);
    const double distance_km = get_length(state.value().position_km - network.gateways[0].position);
    ASSERT_GE(delays[index],
              std::min<Duration>(45ms, 15ms + from_seconds(distance_km / light_speed_km_per_s)));
  }
}

TEST(RelayPaths, AreSymmetricAndWithinTheEndToEndRange) {
  const Network network = make_global_network();
  const GatewayId gateway{3};
  const std::vector<Duration> delays = compute_symmetric_delays(network, gateway);
  const auto [shortest, longest] = std::ranges::minmax(delays);
  EXPECT_GT(longest, shortest + 20ms);
  for (std::size_t index = 0; index < network.controllers.size(); ++index) {
    const Duration backhaul = get_backhaul_delay(network, gateway, to_id<ControllerId>(index));
    EXPECT_GE(shortest + backhaul, 20ms);
    EXPECT_LE(longest + backhaul, 75ms);
  }
}

TEST(RelayPaths, FollowInterSatelliteLinks) {
  const Network network{.satellites = make_walker_satellites("ring", {.satellite_count = 12}),
                        .gateways = {{"below-first", ZoneId{}, to_position({0, 0})}}};
  const double hop_km = 2 * (earth_radius_km + 1000) * std::sin(to_radians(15));
  const Duration expected = 15ms + from_seconds((1000 + 2 * hop_km) / light_speed_km_per_s);
  EXPECT_NEAR(compute_uplink_delay(network, AccessNodeId{2}, GatewayId{}).count(), expected.count(),
              1);
}

TEST(RelayPaths, BackoffStopsGrowingBeforeIdleRenewalsOutlastALease) {
  for (const auto& [satellite_count, expected] : {std::pair(2999, 1), {12'000, 8}, {42'000, 8}}) {
    EXPECT_EQ(get_backoff_factor({.satellites = std::vector<Satellite>(satellite_count)}),
              expected);
  }
}

TEST(RelayPaths, RankTwoZonesFirst) {
  const Network network = make_global_network();
  for (std::size_t cell = 0; cell < network.cells.size(); ++cell) {
    const auto ranking = rank_gateways(network, network.get_cell_id(cell), 0s);
    ASSERT_EQ(std::set(ranking.begin(), ranking.end()).size(), network.gateways.size());
    EXPECT_EQ(to_index(ranking[0]), cell);
    EXPECT_NE(network.get_gateway(ranking[0]).zone, network.get_gateway(ranking[1]).zone);
    EXPECT_GE(get_site_delay(network, ranking[0], ranking[1]), 20ms);
    for (auto end = ranking.begin(); end != ranking.end(); ++end) {
      const std::vector expected(ranking.begin(), end);
      EXPECT_EQ(rank_gateways(network, network.get_cell_id(cell), 0s, expected.size()), expected);
    }
  }
}

}  // namespace
}  // namespace skylease
