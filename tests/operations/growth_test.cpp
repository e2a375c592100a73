// Moves and splits in virtual time, and how the checker judges them.
#include <gmock/gmock.h>

#include "checker/checker.hpp"
#include "checker/ground_truth/tile_owners.hpp"
#include "core/errors.hpp"
#include "history/history_reader.hpp"
#include "simulator/simulator.hpp"
#include "support/fault_scenario.hpp"

namespace skylease {
namespace {

constexpr std::string_view move_all =
    "changes = [{ at_s = 2, action = 'move', replica = ['0.0', '0.1', '0.2', '0.3', '0.4'] }]\n";
constexpr std::string_view split = "changes = [{ at_s = 3, action = 'split', region = 0 }]\n";
constexpr std::string_view three_hosts =
    "hosts = [{ name = 'a' }, { name = 'b' }, { name = 'c' }]\n";

/// Also expects that each user ends in the ledger of its tile's region, and in no other.
void expect_no_gap(std::string_view changes, const std::string& faults) {
  SCOPED_TRACE(faults);
  Scenario scenario = make_fault_scenario(fmt::format("{}faults = [{}]", changes, faults));
  scenario.run.warmup = 2s;
  scenario.run.duration = 16s;
  scenario.tunables.protection_grants = false;
  const Deployment deployment(std::move(scenario));
  const RunHistory history = simulate_deployment(deployment, {.thread_count = 1}).history;
  const Verdict verdict = check_history(deployment.scenario, deployment.network, deployment.world,
                                        history, Threading::single_thread);
  EXPECT_THAT(history.summary.invalid_reasons, testing::IsEmpty());
  EXPECT_EQ(verdict.violation_count, 0) << verdict.text;
  EXPECT_EQ(verdict.min_rate_availability, 1);
  std::size_t row_count = 0;
  for (const RecordFile& file : history.files) {
    HistoryReader(file).visit_rows<LedgerRecord>([&](const LedgerRecord& row) {
      ++row_count;
      EXPECT_EQ(row.region,
                deployment.network.get_tile_region(deployment.world.get_user_tile(row.user, 0)));
    });
  }
  EXPECT_EQ(row_count, deployment.network.user_count);
}

TEST(GrowthTest, AllReplicasMoveAndTheOldOnesStop) {
  expect_no_gap(move_all,
                "{ at_s = 7, action = 'kill', target = ['controller:0.0', 'controller:0.1', "
                "'controller:0.2', 'controller:0.3', 'controller:0.4'] }, { at_s = 8, action = "
                "'kill', target = 'leader:town' }");
}

TEST(GrowthTest, SplitSurvivesTheFailureOfEitherLeader) {
  expect_no_gap(split, "");
  for (const int region : {0, 1}) {
    for (const double time_s : {2.9, 3.3, 5.0}) {
      expect_no_gap(
          split, fmt::format("{{ at_s = {}, action = 'kill', target = 'controller:{}.0' }}", time_s,
                             region));
    }
  }
}

/// The ground truth of a run in which controllers are said to be dead.
class PlantedKills {
 public:
  PlantedKills(std::string_view changes, std::initializer_list<std::uint32_t> controllers,
               Time start, Time end)
      : deployment_(make_long_scenario(changes)),
        history_(simulate_deployment(deployment_, {.thread_count = 1}).history) {
    for (const std::uint32_t index : controllers) {
      history_.summary.faults.push_back(
          {start, end, "kill", "", NodeAddress{Role::controller, index}});
    }
  }
  checker::RunContext make_context() const {
    return {deployment_.scenario, deployment_.network, deployment_.world, history_};
  }

 private:
  static Scenario make_long_scenario(std::string_view changes) {
    Scenario scenario = make_fault_scenario(changes);
    scenario.run.duration = 20s;
    return scenario;
  }

  Deployment deployment_;
  RunHistory history_;
};

TEST(GrowthTest, CheckerExcusesOnlyTheLossOfCurrentMembers) {
  const auto is_excused = [](std::initializer_list<std::uint32_t> controllers, Time start) {
    return PlantedKills(move_all, controllers, start, 20s)
        .make_context()
        .no_quorum_times[0]
        .contains(9s);
  };
  EXPECT_TRUE(is_excused({0, 1, 2}, 1s));
  EXPECT_FALSE(is_excused({5, 6, 7}, 1s));
  EXPECT_FALSE(is_excused({0, 1, 2}, 8s));
  EXPECT_TRUE(is_excused({5, 6, 7}, 8s));
}

TEST(GrowthTest, CheckerCountsTheParentUntilBothRegionsHadTimeForTheSplit) {
  const PlantedKills run(split, {5, 6, 7}, 4s, 6s);
  const checker::RunContext context = run.make_context();
  const TileId tile =
      std::ranges::find(context.network.region_runs, RegionId{1}, &RegionRun::region)->first_tile;
  const auto list_owners = [&](Epoch epoch) {
    std::vector<std::uint32_t> regions;
    for (const auto& owner : list_tile_owners(context, tile, {epoch, epoch + 1}))
      regions.push_back(to_index(owner.region));
    return regions;
  };
  EXPECT_THAT(list_owners(29), testing::ElementsAre(0));
  EXPECT_THAT(list_owners(129), testing::ElementsAre(1, 0));
  EXPECT_THAT(list_owners(130), testing::ElementsAre(1));
}

TEST(GrowthTest, HostChangesSpreadTheReplicas) {
  const auto count_replicas = [](std::string_view changes) {
    const Scenario scenario =
        make_fault_scenario(fmt::format("{}changes = [{}]", three_hosts, changes));
    const Deployment deployment(deserialize_scenario(serialize_scenario(scenario)));
    const Network& network = deployment.network;
    EXPECT_EQ(parse_network(serialize_network(network)), network);
    std::vector<int> counts(scenario.hosts.size());
    for (const ControllerId replica : list_latest_replicas(network, network.regions[0])) {
      ++counts[deployment.get_host_index(to_address(replica))];
    }
    return counts;
  };
  const std::string add_host = "{ at_s = 1, action = 'add_host', host = 'd' },";
  EXPECT_THAT(count_replicas(add_host), testing::ElementsAre(1, 2, 1, 1));
  EXPECT_THAT(count_replicas(add_host + "{ at_s = 2, action = 'retire_host', host = 'b' }"),
              testing::ElementsAre(2, 0, 2, 1));
}

TEST(GrowthTest, ImpossibleChangesNameTheirCause) {
  const std::map<std::string, std::string> errors = {
      {"action = 'split', region = 1", "region 1 does not exist"},
      {"action = 'move', replica = '0.5'", "controller:0.5 does not exist"},
      {"action = 'move', replica = ['0.1', '0.1']", "already has a replacement"},
      {"action = 'retire_host', host = 'd'", "host d is not in [[hosts]]"},
      {"action = 'add_host', host = 'a'", "host a already takes controllers"},
      {"action = 'add_host', host = 'd', address = 'a'", "another host has the address a"},
      {"action = 'add_host', host = 'd', zone = 'z9'", "no controller is in zone z9"}};
  for (const auto& error : errors) {
    EXPECT_THAT(
        [&] {
          make_fault_scenario(
              fmt::format("{}changes = [{{ at_s = 1, {} }}]", three_hosts, error.first));
        },
        testing::ThrowsMessage<InputError>(testing::HasSubstr(error.second)));
  }
}

}  // namespace
}  // namespace skylease
