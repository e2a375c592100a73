// Sends all minimums of a scenario from its regions to the registry's replicas, in the simulator.
// The replicas take as much virtual time as their code takes wall time. See benchmarks/README.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "customer/registry_members.hpp"
#include "deployment/fault_schedule.hpp"
#include "deployment/nodes.hpp"
#include "hold_requester.hpp"
#include "measured_node.hpp"
#include "registry/registry_node.hpp"
#include "scenario/terms_schedule.hpp"
#include "simulator/virtual_cluster.hpp"

namespace skylease::benchmarks {
namespace {

struct Options {
  std::filesystem::path scenario_path;
  double duration_s = 20;
  std::optional<double> kill_s;
};

/// The scenario's faults are removed, so no selector reads the cluster.
class EmptyObserver final : public ClusterObserver {
  Metrics read_metrics(NodeAddress) override { return {}; }
  std::vector<std::uint32_t> count_min_rate_users(std::size_t) override { return {}; }
};

std::map<RegionId, std::vector<HoldRequest>> list_requests(const Deployment& deployment) {
  const World& world = deployment.world;
  std::map<RegionId, std::vector<HoldRequest>> requests;
  for (std::uint32_t index = 0; index < world.get_user_count(); ++index) {
    LedgerEntry entry{to_id<UserId>(index), 1};
    entry.terms = list_requested_terms(world, entry.user).front().terms;
    if (entry.terms.min_rate_bps == 0) continue;
    const UserProfile profile = world.get_user(entry.user);
    const Vec3 position = world.get_position(entry.user, get_epoch(profile.arrival));
    entry.tile = get_tile(position);
    entry.lat_deg = static_cast<float>(to_lat_lon(position).lat_deg);
    entry.lon_deg = static_cast<float>(to_lat_lon(position).lon_deg);
    entry.loss_db = round_up_loss(profile.shadowing_db);
    entry.moving = profile.is_moving;
    requests[deployment.network.get_tile_region(entry.tile)].push_back({profile.arrival, entry});
  }
  return requests;
}

std::optional<NodeAddress> find_leader(const Network& network,
                                       const simulator::VirtualCluster& cluster) {
  for (const NodeAddress member : customer::list_registry_members(network)) {
    const Node* const node = cluster.find_process(member)->get_node();
    if (node && node->get_metrics().at("ready") > 0) return member;
  }
  return std::nullopt;
}

std::string describe_delays(std::vector<Duration> delays) {
  if (delays.empty()) return "0 verdicts";
  std::ranges::sort(delays);
  return fmt::format("{} verdicts after {:.2f} s (median), {:.2f} s (p99), {:.2f} s (longest)",
                     delays.size(), to_seconds(delays[delays.size() / 2]),
                     to_seconds(delays[delays.size() * 99 / 100]), to_seconds(delays.back()));
}

std::string describe_times(const NodeTimes& times) {
  return fmt::format(
      "loop {} ms, longest call {} ms; tasks {} ms, longest {} ms; {} datagrams; wrote {} MB, at "
      "once {} MB",
      times.loop_time / 1ms, times.longest_call / 1ms, times.task_time / 1ms,
      times.longest_task / 1ms, times.datagram_count, times.written_bytes / 1'000'000,
      times.largest_write_bytes / 1'000'000);
}

void run_benchmark(const Options& options) {
  Scenario scenario = load_scenario(options.scenario_path);
  remove_faults(scenario);
  const Deployment deployment(std::move(scenario));
  const Network& network = deployment.network;
  auto requests = list_requests(deployment);
  HoldAnswers answers;
  std::map<NodeAddress, NodeTimes> times;
  const auto make_node = [&](NodeOptions node, NodeContext& context) -> std::unique_ptr<Node> {
    node.tunables = deployment.scenario.tunables;
    node.run_end = deployment.scenario.run.duration;
    if (node.address.role == Role::controller) {
      const RegionId region = network.controllers[node.address.index].region;
      return std::make_unique<HoldRequester>(network, node, context, std::move(requests[region]),
                                             answers);
    }
    return std::make_unique<MeasuredNode>(context, times[node.address], [&](NodeContext& inner) {
      return std::make_unique<registry::RegistryNode>(network, node, inner);
    });
  };
  simulator::VirtualCluster cluster(
      {.network = network, .make_node = make_node, .charges_work = true}, -startup_duration, 1);
  EmptyObserver observer;
  FaultSchedule schedule(deployment, observer);
  std::vector<NodeAddress> nodes = customer::list_registry_members(network);
  for (const auto& [region, list] : requests)
    nodes.push_back(to_address(network.get_region(region).replicas.front()));
  for (const NodeAddress node : nodes) cluster.add_process(node, schedule.get_conditions(node));

  std::optional<Time> kill_time;
  if (options.kill_s) kill_time = from_seconds(*options.kill_s);
  for (Time end = 0s; end <= from_seconds(options.duration_s); end += 1s) {
    if (kill_time && *kill_time < end) {
      cluster.run_until(*std::exchange(kill_time, std::nullopt));
      cluster.execute_command(
          {FaultCommand::Operation::kill, find_leader(network, cluster).value()});
    }
    const std::size_t first_index = answers.delays.size();
    cluster.run_until(end);
    const std::optional<NodeAddress> leader = find_leader(network, cluster);
    fmt::print("{:2} s: {}; {}\n", end / 1s,
               describe_delays({answers.delays.begin() + first_index, answers.delays.end()}),
               leader ? fmt::format("leader {}: {}", leader->index, describe_times(times[*leader]))
                      : "no leader");
    for (auto& [address, node_times] : times) node_times = {};
  }
  fmt::print("{} requests, {} admitted; {}\n", answers.request_count, answers.admitted_count,
             describe_delays(answers.delays));
  const Metrics metrics =
      cluster.find_process(find_leader(network, cluster).value())->get_node()->get_metrics();
  fmt::print("term {}; {} bit/s admitted, {} bit/s charged\n", metrics.at("term"),
             answers.admitted_rate_bps, metrics.at("charged_minimum_bps"));
  if (metrics.at("charged_minimum_bps") < answers.admitted_rate_bps)
    throw std::runtime_error("the registry charges less than the regions have admitted");
}

}  // namespace
}  // namespace skylease::benchmarks

int main(int argument_count, char** arguments) try {
  skylease::benchmarks::Options options;
  CLI::App app("Times the holds of all minimums of a scenario, from the regions to the registry");
  app.option_defaults()->always_capture_default();
  app.add_option("scenario", options.scenario_path)->required();
  app.add_option("--duration-s", options.duration_s);
  app.add_option("--kill-s", options.kill_s, "When to kill the registry's leader");
  CLI11_PARSE(app, argument_count, arguments);
  skylease::benchmarks::run_benchmark(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
