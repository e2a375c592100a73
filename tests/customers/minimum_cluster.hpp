// A cluster whose areas are filled with large minimums. Its two regions meet near longitude 10.
#pragma once

#include <fmt/format.h>

#include "customers/customer_cluster.hpp"

namespace skylease {

inline Deployment make_minimum_deployment(const std::string& extra_toml = "") {
  Scenario scenario = parse_scenario(R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }, { lat_deg = -4, lon_deg = -2 }]
populations = [
  { count = 20, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 9, radius_km = 1 } },
  { count = 10, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 11, radius_km = 1 } },
  { count = 10, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 70, radius_km = 1 } },
]
run = { duration_s = 100 }
scheduler = { region_user_count = 20, snapshot_threshold_kib = 4 }
)" + extra_toml);
  set_customer_host_count(scenario, 1);
  return Deployment(std::move(scenario));
}

inline std::string make_split_toml(RegionId region, Time time) {
  return fmt::format("changes = [{{ at_s = {}, action = \"split\", region = {} }}]",
                     to_seconds(time), to_index(region));
}

inline bool has_units(const wire::UserSnapshot& snapshot) {
  return std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::unit_counts_size);
}

struct MinimumCluster : CustomerCluster {
  /// An area holds about 85 of these.
  static constexpr std::uint32_t min_rate_bps = 5'000'000;

  explicit MinimumCluster(const std::string& extra_toml = "")
      : CustomerCluster(make_minimum_deployment(extra_toml)) {}
  explicit MinimumCluster(Deployment source) : CustomerCluster(std::move(source)) {}

  std::vector<std::uint32_t> request_minimums(const LatLon& position, std::size_t count) {
    return create_terminals(count, position, {make_request(min_rate_bps)});
  }

  int count_admitted(const std::vector<std::uint32_t>& users) {
    return std::ranges::count_if(users, [&](std::uint32_t user) {
      const std::string state = get_terminal(user).state();
      return state == "admitted" || state == "suspended";
    });
  }

  /// Returns how many minimums `position` admits, and deletes their terminals.
  int measure_headroom(const LatLon& position) {
    const std::vector<std::uint32_t> users = request_minimums(position, 120);
    run_for(4s);
    const int admitted_count = count_admitted(users);
    for (const std::uint32_t user : users) change_terminal(user, {make_deletion()});
    return admitted_count;
  }

  void fill_area(const LatLon& position) {
    const std::vector<std::uint32_t> users = request_minimums(position, 120);
    run_for(3s);
    for (const std::uint32_t user : users) {
      if (get_terminal(user).state() == "refused") change_terminal(user, {make_deletion()});
    }
    run_for(2s);
  }

  void kill_nodes(const std::vector<NodeAddress>& nodes) {
    for (const NodeAddress node : nodes) cluster.execute_command({Operation::kill, node});
  }

  NodeAddress find_leader(RegionId region) const {
    return std::ranges::max(list_replicas(region), {}, [&](NodeAddress replica) {
      return get_node(replica).get_metrics().at("leader");
    });
  }
};

}  // namespace skylease
