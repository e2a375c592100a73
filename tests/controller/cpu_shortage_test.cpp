// Whole simulated networks in which one role is short of CPU time for five seconds.
#include <gtest/gtest.h>

#include <map>

#include "history/history_reader.hpp"
#include "simulator/simulator.hpp"

namespace skylease {
namespace {

constexpr const char* scenario_toml = R"(
run = { duration_s = 16, warmup_s = 2 }
shells = [{ satellites = 400, planes = 20, phasing = 1 }]
gateways = [{ lat_deg = 38, lon_deg = -10, zone = "a" }, { lat_deg = 38, lon_deg = 2, zone = "b" },
            { lat_deg = 38, lon_deg = 14, zone = "c" }]
[[populations]]
count = 3000
area = { lat_deg = 35, lon_deg = 0, radius_km = 2000 }
min_rate_share = 0.1
min_rate_kbps = 256
activity = "exponential"
on_s = 2
off_s = 10
)";

constexpr Time shortage_start = 5s;
constexpr Time shortage_end = 10s;

struct ShortageCase {
  const char* name;
  Role role;
  Duration usual_datagram_time;  ///< The role's busiest node then uses about half of a CPU.
};

class CpuShortageTest : public testing::TestWithParam<ShortageCase> {
 protected:
  CpuShortageTest() {
    SimulationOptions options;
    options.get_processing_time = [](NodeAddress node, Time now, int datagram_count) {
      constexpr int slowdown = 20;
      const bool is_slow = now >= shortage_start && now < shortage_end;
      if (node.role != GetParam().role) return Duration::zero();
      return GetParam().usual_datagram_time * datagram_count * (is_slow ? slowdown : 1);
    };
    options.inspect_cluster = [this](const simulator::VirtualCluster& cluster) {
      for (const auto& process : cluster.get_processes()) {
        for (const auto& [name, value] : process->get_node()->get_metrics()) {
          totals[cluster.get_time()][name] += value;
        }
      }
    };
    history = simulate_deployment(Deployment(parse_scenario(scenario_toml)), options).history;
  }

  /// All access nodes run while a terminal host is short of CPU time, so it has nothing to repair.
  static Time get_stable_time() {
    return GetParam().role == Role::terminal_host ? shortage_start : shortage_end + 3s;
  }

  /// Counts the links that ended from `start` on because their node seemed to have failed.
  int count_failed_links(Time start) const {
    int link_count = 0;
    for (const RecordFile& file : history.files) {
      HistoryReader(file).visit_rows<LinkRecord>([&](const LinkRecord& link) {
        link_count += link.end >= start && (link.end_reason == LinkEndReason::map_timeout ||
                                            link.end_reason == LinkEndReason::no_gateway);
      });
    }
    return link_count;
  }

  double get_increase(const std::string& name, Time start, Time end) const {
    return totals.at(end).at(name) - totals.at(start).at(name);
  }

  std::map<Time, Metrics> totals;
  RunHistory history;
};

TEST_P(CpuShortageTest, ServiceAndLoadReturnToNormal) {
  const Metrics& recovered = totals.at(shortage_end + 2s);
  EXPECT_EQ(recovered.at("min_rate_users"), 300);
  EXPECT_EQ(recovered.at("min_rate_users_served"), 300);
  EXPECT_LT(get_increase("reports_total", shortage_end + 4s, shortage_end + 6s),
            1.25 * get_increase("reports_total", shortage_start - 2s, shortage_start));
  EXPECT_LT(get_increase("restores_total", shortage_end + 3s, shortage_end + 6s), 30);
  EXPECT_EQ(count_failed_links(get_stable_time()), 0);
  if (GetParam().role == Role::access_node || GetParam().role == Role::controller) {
    EXPECT_EQ(get_increase("lost_links_total", get_stable_time(), shortage_end + 6s), 0);
  }
  if (GetParam().role != Role::terminal_host) return;
  EXPECT_GT(recovered.at("withheld_maps_total"), 0);
  EXPECT_EQ(get_increase("map_sessions_total", shortage_start, shortage_end + 6s), 0);
  EXPECT_LT(get_increase("restores_total", shortage_start, shortage_end + 6s), 300);
}

/// An expected failure, which known_issues/test_stored_failures.py runs: single links last until
/// their satellite sets.
TEST_P(CpuShortageTest, DISABLED_NoLinkIsLost) {
  EXPECT_EQ(get_increase("lost_links_total", get_stable_time(), shortage_end + 6s), 0);
}

INSTANTIATE_TEST_SUITE_P(, CpuShortageTest,
                         testing::Values(ShortageCase{"TerminalHost", Role::terminal_host, 400us},
                                         ShortageCase{"Gateways", Role::gateway, 300us},
                                         ShortageCase{"AccessNodes", Role::access_node, 3ms},
                                         ShortageCase{"Controllers", Role::controller, 300us}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace skylease
