#include "terminal_host/terminal_host.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "support/reference_channel.hpp"
#include "support/test_network.hpp"
#include "terminal/scripted_messages.hpp"
#include "terminal_host/world_radio.hpp"
#include "world/channel.hpp"

namespace skylease::terminal {
namespace {

constexpr LatLon town{41.15, -8.61};
constexpr std::uint32_t population_size = 20;
constexpr std::uint32_t user_count = 3 * population_size;

World make_test_world() {
  const PopulationSpec homes{.name = "homes",
                             .count = population_size,
                             .area = {town, 60},
                             .min_rate_share = 0.5,
                             .on_s = 1,
                             .off_s = 2,
                             .arrival_s = {0, 1},
                             .departure_s = Interval{200, 201}};
  const PopulationSpec ships{.name = "ships",
                             .kind = UserKind::ship,
                             .count = population_size,
                             .area = {town, 60},
                             .speed_kmh = 300};
  const PopulationSpec trains{.name = "trains",
                              .kind = UserKind::train,
                              .count = population_size,
                              .routes = {{{41.0, -8.8}, town, {41.4, -8.6}}},
                              .speed_kmh = 300,
                              .vehicle_count = 10};
  return {{homes, ships, trains},
          {{.start = 10'050ms, .end = 90s, .area = {town, 30}, .loss_db = 16, .speed_kmh = 400},
           {.area = {town, 4}, .blocked = true}},
          1};
}

class HostTest : public testing::Test {
 protected:
  /// Runs the host, and admits every request.
  void run_until(Time end) {
    run_node_until(host, context, end);
    for (const SentMessage& sent : std::exchange(context.messages, {})) {
      const DecodedMessage decoded = decode_message(sent);
      if (decoded.batch_id == 0) continue;
      DownlinkContent reply{{decoded.batch_id}};
      for (const TerminalReport& report : decoded.reports) reports[to_index(report.user)] = report;
      for (const AdmissionRequest& request : decoded.requests) {
        reports[to_index(request.report.user)] = request.report;
        reply.answers.push_back({request.report.user, request.sequence,
                                 request.release ? AnswerKind::released : AnswerKind::admitted,
                                 AdmissionReason::none, request.terms});
      }
      deliver_message(make_downlink(decoded.node, reply));
    }
  }

  void run_epochs(Epoch end_epoch) {
    while (context.now < get_epoch_start(end_epoch)) run_until(context.now + epoch_duration);
  }

  void deliver_message(const SentMessage& message) {
    host.handle_message(message.envelope, message.payload);
  }

  bool has_true_signal(UserId user, AccessNodeId node, Epoch epoch) const {
    const Vec3 position = world.get_position(user, epoch);
    const Fade fade = get_fade(world.get_active_fades(epoch), position);
    const float shadowing_db = world.get_user(user).shadowing_db;
    if (!network.is_satellite(node)) {
      return get_true_cell_cqi(network.get_cell(node), position, shadowing_db, fade) > 0;
    }
    for (BeamIndex beam = 0; beam < default_beam_count; ++beam) {
      const double sinr_db = reference.get_sinr_db(get_tile(position), node, beam, epoch);
      if (get_true_satellite_cqi(sinr_db, shadowing_db, fade) > 0) return true;
    }
    return false;
  }

  /// Returns a satellite that is above the town's mask at `visible_time` but not at `hidden_time`.
  AccessNodeId find_satellite(Time visible_time, Time hidden_time) const {
    for (std::size_t index = 0; index < network.satellites.size(); ++index) {
      const auto node = to_id<AccessNodeId>(index);
      const auto is_visible = [&](Time time) {
        return is_above_mask(*compute_satellite_frame(network, node, time), to_position(town));
      };
      if (is_visible(visible_time) && !is_visible(hidden_time)) return node;
    }
    throw std::runtime_error("no satellite is visible at visible_time and not at hidden_time");
  }

  /// Returns a satellite that `user` hears from epoch 0 to 256.
  AccessNodeId find_lasting_satellite(Radio& radio, UserId user) const {
    for (const AccessNodeId node : radio.find_candidate_nodes(user)) {
      if (network.is_satellite(node) && radio.has_lasting_signal(user, node, 0, 256)) return node;
    }
    throw std::runtime_error("user hears no satellite from epoch 0 to 256");
  }

  const World world = make_test_world();
  const Network network = make_test_network({.users_per_town = user_count});
  mutable ReferenceChannel reference{network};
  FakeContext context;
  TerminalHost host{
      network, world, {.address = to_address(TerminalHostId{0}), .first_start = true}, context};
  std::vector<TerminalReport> reports{user_count};  ///< The latest of each user.
};

TEST_F(HostTest, ObservationsThatHaveNotExpiredMatchTheWorld) {
  terminal_host::WorldRadio radio(network, world, {0, user_count});
  std::vector<Observation> observations(user_count);
  int observation_count = 0;
  int announced_tile_count = 0;
  constexpr Epoch epoch_count = 1200;
  for (Epoch epoch = 0; epoch < epoch_count; ++epoch) {
    radio.set_epoch(epoch);
    for (std::uint32_t index = 0; index < user_count; ++index) {
      const UserId user{index};
      Observation& observation = observations[index];
      if (epoch >= observation.expiry_epoch) {
        observation = radio.get_observation(user);
        ++observation_count;
      }
      const Fade fade = get_fade(world.get_active_fades(epoch), world.get_position(user, epoch));
      ASSERT_EQ(observation.tile, world.get_user_tile(user, epoch));
      ASSERT_EQ(observation.faded, fade != Fade{});
      ASSERT_NEAR(observation.satellite_loss_db - observation.cell_loss_db, fade.rain_loss_db,
                  1e-4);
      ASSERT_EQ(observation.next_tile.has_value(),
                world.get_user_tile(user, epoch + 20) != observation.tile);
      announced_tile_count += observation.next_tile.has_value();
    }
  }
  EXPECT_GT(announced_tile_count, 0);
  EXPECT_LT(observation_count, epoch_count * user_count / 10);
}

TEST_F(HostTest, LastingSignalsChangeNoAnswerOfTheRadio) {
  terminal_host::WorldRadio radio(network, world, {0, user_count});
  terminal_host::WorldRadio reference_radio(network, world, {0, user_count});
  const std::vector<AccessNodeId> nodes = radio.find_candidate_nodes(UserId{0});
  ASSERT_GE(nodes.size(), 10);
  int lasting_count = 0;
  int signal_loss_count = 0;
  for (Epoch epoch = 0; epoch < 1000; ++epoch) {
    radio.set_epoch(epoch);
    reference_radio.set_epoch(epoch);
    for (std::uint32_t index = 0; index < user_count; index += index < population_size ? 1 : 10) {
      const UserId user{index};
      for (std::size_t offset = 0; offset < 3; ++offset) {
        const AccessNodeId node = nodes[(index + offset) % nodes.size()];
        if (epoch % 50 == index)
          lasting_count += radio.has_lasting_signal(user, node, epoch, get_test_epoch(epoch, 128));
        const bool has_signal = reference_radio.has_signal(user, node, epoch);
        signal_loss_count += !has_signal;
        ASSERT_EQ(radio.has_signal(user, node, epoch), has_signal) << index << " in " << epoch;
        for (const Epoch test_epoch : {epoch, get_test_epoch(epoch, 32)}) {
          ASSERT_EQ(radio.get_cqi(user, node, all_beams, test_epoch),
                    reference_radio.get_cqi(user, node, all_beams, test_epoch))
              << index << " in " << epoch;
        }
      }
    }
  }
  EXPECT_GT(lasting_count, 100);
  EXPECT_GT(signal_loss_count, 100);
}

TEST_F(HostTest, RetirementOfASatelliteEndsItsLastingSignals) {
  Network changing_network = network;
  terminal_host::WorldRadio radio(changing_network, world, {0, user_count});
  const UserId user{0};
  const AccessNodeId satellite = find_lasting_satellite(radio, user);
  changing_network.satellites[to_index(satellite)].lifetime.end_epoch = 50;
  ++changing_network.revision;
  radio.handle_network_change();
  EXPECT_FALSE(radio.has_lasting_signal(user, satellite, 0, 256));
  EXPECT_TRUE(radio.has_signal(user, satellite, 49));
  EXPECT_FALSE(radio.has_signal(user, satellite, 50));
}

TEST_F(HostTest, NoLastingSignalSpansAnOrbitUpdate) {
  terminal_host::WorldRadio original_radio(network, world, {0, user_count});
  const UserId user{0};
  const AccessNodeId satellite = find_lasting_satellite(original_radio, user);
  Network updated_network = network;
  Satellite& updated = updated_network.satellites[to_index(satellite)];
  CircularOrbit opposite_orbit = std::get<CircularOrbit>(updated.orbit);
  opposite_orbit.argument_of_latitude_deg += 180;
  updated.updates = {{70, opposite_orbit}, {80, updated.orbit}};
  terminal_host::WorldRadio radio(updated_network, world, {0, user_count});
  radio.has_lasting_signal(user, satellite, 0, 256);
  EXPECT_FALSE(radio.has_signal(user, satellite, 75));
}

TEST_F(HostTest, RestartedRadioFindsWhenEachVehicleEnteredItsTileOrCell) {
  const auto get_area = [&](UserId user, Epoch epoch) {
    return std::pair(world.get_user_tile(user, epoch),
                     network.cells.at(0).covers_point(world.get_position(user, epoch)));
  };
  std::vector<Epoch> tile_epochs(user_count);
  std::vector<Epoch> cell_epochs(user_count);
  for (Epoch epoch = 1; epoch < 6000; ++epoch) {
    for (std::uint32_t index = 0; index < user_count; ++index) {
      const auto [tile, is_in_cell] = get_area(UserId{index}, epoch);
      const auto [previous_tile, was_in_cell] = get_area(UserId{index}, epoch - 1);
      if (tile != previous_tile) tile_epochs[index] = epoch;
      if (is_in_cell != was_in_cell) cell_epochs[index] = is_in_cell ? epoch : 0;
    }
    if (epoch % 100 != 0) continue;
    terminal_host::WorldRadio radio(network, world, {0, user_count});
    radio.set_epoch(epoch);
    for (std::uint32_t index = 0; index < user_count; ++index) {
      const Observation observation = radio.get_observation(UserId{index});
      if (observation.next_tile) continue;
      const Epoch expected_epoch = std::max(tile_epochs[index], cell_epochs[index]);
      // The search can skip an excursion of a train that has turned around since.
      const bool is_train = index >= 2 * population_size;
      ASSERT_LE(observation.crossing_epoch, expected_epoch);
      ASSERT_TRUE(is_train || observation.crossing_epoch == expected_epoch) << index;
    }
  }
  EXPECT_GT(std::ranges::max(std::span(tile_epochs).first(2 * population_size)), 0);
}

TEST_F(HostTest, OfferedLinksAreHeldExactlyWhileTheTrueChannelHasSignal) {
  std::vector<MapSession> sessions{
      {find_satellite(10s, 180s)}, {find_satellite(180s, 10s)}, {network.get_cell_id(0)}};
  MapContent standbys;
  for (std::uint32_t index = 0; index < user_count; ++index)
    standbys.grants.push_back({UserId{index}});
  constexpr Epoch first_epoch = 20;
  constexpr Epoch end_epoch = 1900;
  for (Epoch epoch = first_epoch; epoch <= end_epoch; ++epoch) {
    run_until(get_map_time(epoch));
    for (MapSession& session : sessions) {
      deliver_message(session.make_map(epoch, epoch == first_epoch ? standbys : MapContent{}));
    }
  }
  host.handle_stop();

  EXPECT_GT(std::ranges::count(context.links, LinkEndReason::no_signal, &LinkRecord::end_reason),
            20);
  for (const MapSession& session : sessions) {
    for (const Grant& standby : standbys.grants) {
      for (Epoch epoch = first_epoch; epoch < end_epoch; ++epoch) {
        const Time time = get_map_time(epoch + 1);
        const bool is_held = std::ranges::any_of(context.links, [&](const LinkRecord& link) {
          return link.user == standby.user && link.access_node == session.node &&
                 link.start <= time && time < link.end;
        });
        ASSERT_EQ(is_held, has_true_signal(standby.user, session.node, epoch))
            << "user " << to_index(standby.user) << ", node " << to_index(session.node)
            << ", epoch " << epoch;
      }
    }
  }
}

TEST_F(HostTest, ReportedPositionInACellIsWithin350Metres) {
  int checked_count = 0;
  for (Epoch epoch = 20; epoch < 600; ++epoch) {
    run_until(get_epoch_start(epoch) + 60ms);
    for (std::uint32_t index = population_size; index < user_count; ++index) {
      if (epoch < 30 || !has_true_signal(UserId{index}, network.get_cell_id(0), epoch)) continue;
      const Vec3 reported = to_position({reports[index].lat_deg, reports[index].lon_deg});
      ASSERT_LT(get_surface_distance_km(reported, world.get_position(UserId{index}, epoch)), 0.35);
      ++checked_count;
    }
  }
  EXPECT_GT(checked_count, 1000);
}

TEST_F(HostTest, DemandAndDeparturesFollowTheWorldWithinOneStep) {
  run_epochs(2020);
  for (std::uint32_t index = 0; index < population_size; ++index) {
    const UserId user{index};
    std::vector<std::pair<Time, std::uint32_t>> expected;
    const UserProfile profile = world.get_user(user);
    DemandState demand = world.start_demand(user);
    std::uint32_t previous_bps = 0;
    for (Time time{}; time <= context.now; time += 10ms) {
      while (demand.next_change <= time) world.advance_demand(demand);
      const bool is_present = profile.arrival <= time && time < profile.departure;
      const std::uint32_t rate_bps = is_present ? demand.rate_bps : 0;
      if (std::exchange(previous_bps, rate_bps) != rate_bps) expected.emplace_back(time, rate_bps);
    }
    std::vector<std::pair<Time, std::uint32_t>> actual;
    for (const DemandRecord& row : context.demands) {
      if (row.user == user) actual.emplace_back(row.time, row.demand_bps);
    }
    EXPECT_EQ(actual, expected);
  }
  EXPECT_EQ(
      std::ranges::count(context.admissions, AdmissionEvent::released, &AdmissionRecord::event),
      population_size);
  EXPECT_EQ(host.get_metrics().at("min_rate_users"), 0);
}

TEST_F(HostTest, RepeatsTheRequestsOfOnePopulation) {
  run_epochs(20);
  std::set<UserId> expected;
  for (const AdmissionRecord& row : std::exchange(context.admissions, {})) {
    if (world.get_population_index(row.user) == 0) expected.insert(row.user);
  }
  ASSERT_FALSE(expected.empty());
  host.repeat_requests(0);
  run_epochs(21);
  std::set<UserId> actual;
  for (const AdmissionRecord& row : context.admissions) actual.insert(row.user);
  EXPECT_EQ(actual, expected);
}

TEST_F(HostTest, CountsMinimumsWithUnitsOrElseLinks) {
  const AccessNodeId node = find_satellite(-100s, 200s);
  MapContent content;
  std::array<std::uint32_t, 3> expected_counts{};
  for (std::uint32_t index = 0; index < user_count; ++index) {
    const UserProfile profile = world.get_user(UserId{index});
    const GrantOrigin origin = index % 3 == 0 ? GrantOrigin::protection : GrantOrigin::plan;
    content.grants.push_back(
        {.user = UserId{index}, .cqi = 1, .origin = origin, .ranges = {{0, 1}}});
    const bool is_counted = profile.population_index > 0 ||
                            (profile.terms.min_rate_bps > 0 && origin == GrantOrigin::plan);
    expected_counts[profile.population_index] +=
        is_counted && has_true_signal(UserId{index}, node, 19);
  }
  run_until(get_map_time(20));
  deliver_message(MapSession{node}.make_map(20, content));
  for (std::size_t index = 0; index < expected_counts.size(); ++index) {
    const std::vector<std::uint32_t> counts = host.count_min_rate_users(index);
    EXPECT_GT(expected_counts[index], 0);
    EXPECT_EQ(counts.at(to_index(node)), expected_counts[index]);
    EXPECT_EQ(std::reduce(counts.begin(), counts.end()), expected_counts[index]);
  }
}

TEST_F(HostTest, RecordsTheLagOfEveryStepThatAStallDelayed) {
  struct LagContext : FakeContext {
    using FakeContext::add_record;
    void add_record(const GeneratorLagRecord& record) override { lags.push_back(record.lag); }
    std::vector<Duration> lags;
  } lag_context;
  TerminalHost stalled_host(
      network, world, {.address = to_address(TerminalHostId{0}), .first_start = true}, lag_context);
  run_node_until(stalled_host, lag_context, 10ms);
  lag_context.now = 45ms;
  stalled_host.handle_timer();
  EXPECT_THAT(lag_context.lags, testing::ElementsAre(0ms, 25ms, 15ms, 5ms));
}

}  // namespace
}  // namespace skylease::terminal
