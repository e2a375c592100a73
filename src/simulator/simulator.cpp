#include "simulator/simulator.hpp"

#include <algorithm>
#include <map>

#include "controller/controller.hpp"
#include "deployment/fault_schedule.hpp"
#include "deployment/nodes.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease {
namespace {

using simulator::VirtualCluster;

class VirtualObserver final : public ClusterObserver {
 public:
  explicit VirtualObserver(const VirtualCluster& cluster) : cluster_(cluster) {}

  Metrics read_metrics(NodeAddress address) override {
    const Node* node = cluster_.find_process(address)->get_node();
    return node == nullptr ? Metrics{} : node->get_metrics();
  }

  std::vector<std::uint32_t> count_min_rate_users(std::size_t population_index) override {
    std::vector<std::uint32_t> totals;
    for (const auto& process : cluster_.get_processes()) {
      if (const auto* host = dynamic_cast<const TerminalHost*>(process->get_node())) {
        const std::vector<std::uint32_t> counts = host->count_min_rate_users(population_index);
        totals.resize(counts.size());
        std::ranges::transform(totals, counts, totals.begin(), std::plus{});
      }
    }
    return totals;
  }

 private:
  const VirtualCluster& cluster_;
};

void run_with_faults(VirtualCluster& cluster, FaultSchedule& schedule, Time end) {
  while (schedule.get_next_time() < end) {
    cluster.run_until(schedule.get_next_time());
    for (const FaultCommand& command : schedule.take_commands(cluster.get_time())) {
      cluster.execute_command(command);
    }
  }
  cluster.run_until(end);
}

/// Records the users of each region's latest leader. Returns the regions that have one.
std::vector<RegionId> record_ledgers(const Network& network, const VirtualCluster& cluster) {
  std::map<RegionId, std::pair<simulator::VirtualProcess*, LeaderAudit>> leaders;
  for (const auto& process : cluster.get_processes()) {
    const NodeAddress address = process->get_address();
    if (address.role != Role::controller || process->get_node() == nullptr) continue;
    std::optional<LeaderAudit> audit = audit_leader(*process->get_node());
    if (!audit) continue;
    auto& latest = leaders[network.controllers[address.index].region];
    if (audit->term > latest.second.term) latest = {process.get(), std::move(*audit)};
  }
  std::vector<RegionId> regions;
  for (const auto& [region, leader] : leaders) {
    regions.push_back(region);
    for (const LedgerRecord& row : leader.second.rows) leader.first->add_record(row);
  }
  return regions;
}

CpuCores sum_cpu_cores(const VirtualCluster& cluster) {
  const auto sum_role = [&](Role role) {
    std::chrono::duration<double> total{};
    for (const auto& process : cluster.get_processes()) {
      if (process->get_address().role == role) total += process->get_cpu_time();
    }
    return total / cluster.get_time();
  };
  return {sum_role(Role::controller), sum_role(Role::access_node), sum_role(Role::gateway),
          sum_role(Role::terminal_host)};
}

}  // namespace

SimulationResult simulate_deployment(const Deployment& deployment,
                                     const SimulationOptions& options) {
  const Scenario& scenario = deployment.scenario;
  const auto node_factory = [&](NodeOptions node_options, NodeContext& context) {
    node_options.tunables = scenario.tunables;
    node_options.policy = options.policy;
    node_options.run_end = scenario.run.duration;
    NodeContext& node_context =
        options.wrap_context ? options.wrap_context(node_options.address, context) : context;
    return make_node(deployment.network, &deployment.world, std::move(node_options), node_context);
  };
  const bool has_slow_cpu =
      std::ranges::count(scenario.faults, FaultAction::slow_cpu, &FaultSpec::action) > 0;
  VirtualCluster cluster(
      {deployment.network, node_factory, scenario.run.seed, options.output_directory,
       options.charges_work || has_slow_cpu, options.get_processing_time, options.get_run_time,
       options.cpu_groups, options.added_radio_delay},
      -startup_duration, options.thread_count);
  VirtualObserver observer(cluster);
  FaultSchedule schedule(deployment, observer);
  for (const NodeAddress address : deployment.nodes) {
    cluster.add_process(address, schedule.get_conditions(address));
  }

  while (cluster.get_time() < scenario.run.duration) {
    const Time next_second = std::chrono::floor<std::chrono::seconds>(cluster.get_time()) + 1s;
    run_with_faults(cluster, schedule, std::min(next_second, scenario.run.duration));
    if (options.inspect_cluster) {
      options.inspect_cluster(cluster);
    }
  }

  RunHistory history{
      .summary = {.end = scenario.run.duration,
                  .simulated = true,
                  .policy = options.policy,
                  .invalid_reasons = schedule.list_missed_faults(),
                  .process_count = static_cast<std::uint32_t>(deployment.nodes.size()),
                  .cpu_cores = sum_cpu_cores(cluster),
                  .faults = schedule.get_records(),
                  .models_cpu_time = has_slow_cpu || !options.cpu_groups.empty() ||
                                     options.get_processing_time || options.get_run_time,
                  .audited_regions = record_ledgers(deployment.network, cluster)},
      .files = cluster.stop_nodes()};
  std::vector<std::string> node_failures;
  for (const auto& process : cluster.get_processes()) {
    std::ranges::copy(process->get_failures(), std::back_inserter(node_failures));
  }
  std::ranges::copy(node_failures, std::back_inserter(history.summary.invalid_reasons));
  return {std::move(history), std::move(node_failures)};
}

}  // namespace skylease
