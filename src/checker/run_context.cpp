#include "checker/run_context.hpp"

#include <fmt/format.h>

#include "checker/ground_truth/quorum.hpp"
#include "checker/ground_truth/tile_owners.hpp"
#include "checker/records/host_records.hpp"

namespace skylease::checker {

RunContext::RunContext(const Scenario& scenario, const Network& network, const World& world,
                       const RunHistory& history, int deadline_percent)
    : scenario(scenario),
      network(network),
      world(world),
      history(history),
      deadline_percent(deadline_percent),
      epochs{round_up_to_epoch(history.summary.start),
             get_epoch(std::clamp(history.summary.end, Time(0), scenario.run.duration))},
      measured_epochs{std::clamp(round_up_to_epoch(scenario.run.warmup), epochs.start, epochs.end),
                      epochs.end},
      final_epochs{epochs.end - epochs_per_second, epochs.end},
      host_files(find_host_files(history, network)),
      instance_files(list_instance_files(history)),
      tenures(read_tenures(history, network)),
      unrecorded_hosts(list_unrecorded_hosts(history, tenures)),
      connectivity(network, history.summary),
      gateway_reach(network, connectivity, epochs),
      backhaul(network, history, instance_files, connectivity, gateway_reach, epochs),
      ephemeris(network, epochs),
      transmissions(instance_files, epochs),
      node_lags(history),
      active_fades(epochs) {
  for (const RecordFile& file : history.files) recorded_nodes.insert(file.node);
  for (const auto& [host, host_tenures] : tenures)
    connectivity.replace_faults(to_address(host), list_duty_faults(host_tenures, history.summary));
  for (const auto& [start, end] : history.unobserved_periods)
    unobserved_epochs |= get_overlapped_epochs(TimeSpan{start, end});
  for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
    active_fades[epoch] = world.get_active_fades(epoch);
  }
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    operating_times.push_back(gateway_reach.get_operating_times(to_id<AccessNodeId>(index)));
    operating_epochs.push_back(get_contained_epochs(operating_times.back()));
  }
  const QuorumHistory registry_quorum =
      replay_quorum(network, history.summary, connectivity, network.get_registry_layout(),
                    read_registry_leaders(history, network), Role::registry);
  const std::vector<LeaderHistory> region_leaders = read_region_leaders(history, network);
  for (const Region& region : network.regions) {
    const auto id = to_id<RegionId>(controller_paths.size());
    const LeaderHistory& leaders = region_leaders[to_index(id)];
    const QuorumHistory quorum =
        replay_quorum(network, history.summary, connectivity, region, leaders);
    no_quorum_times.push_back(quorum.excused_times -
                              find_slow_quorum_times(network, history, region, leaders));
    if (region.parent) {
      const Time split_time = get_epoch_start(std::min(region.first_epoch, epochs.end + 1));
      no_quorum_times.back() = no_quorum_times.back() - TimeSpan{Time(0), split_time};
    }
    no_registry_times.push_back(
        find_no_registry_times(connectivity, region, quorum, registry_quorum));
    controller_paths.push_back(find_controller_paths(network, history, connectivity, id, quorum));
  }
  for (std::size_t index = 0; index < network.regions.size(); ++index) {
    split_end_epochs.push_back(find_split_end(*this, to_id<RegionId>(index)));
  }
}

std::string RunContext::describe_access_node(AccessNodeId node) const {
  return fmt::format("{}:{} (access node {})", network.is_satellite(node) ? "satellite" : "cell",
                     network.get_access_node_name(node), to_index(node));
}

TimeSet find_unrecorded_times(const RunContext& context, AccessNodeId node) {
  TimeSet times;
  if (!context.recorded_nodes.contains(to_address(node))) times = to_times(context.epochs);
  const auto& periods = context.history.missing_file_periods;
  if (const auto entry = periods.find(to_address(node)); entry != periods.end()) {
    for (const auto& [start, end] : entry->second) times.add_span({start, end});
  }
  return times;
}

}  // namespace skylease::checker
