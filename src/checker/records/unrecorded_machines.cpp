#include "checker/records/unrecorded_machines.hpp"

#include <fmt/format.h>

#include <map>
#include <set>

#include "core/timing.hpp"
#include "history/history_reader.hpp"
#include "scenario/host_placement.hpp"

namespace skylease::checker {
namespace {

/// What the links to one access node show.
struct LinkEvidence {
  TimeSet linked_times;
  /// From the last grant map of each link that ended for lack of maps or of a gateway.
  TimeSet silent_times;

  void add_link(const LinkRecord& link) {
    const bool has_failed = link.end_reason == LinkEndReason::map_timeout ||
                            link.end_reason == LinkEndReason::no_gateway;
    linked_times.add_span({link.start, link.end});
    if (has_failed) silent_times.add_span({link.end - map_timeout, link.end + Duration(1)});
  }

  TimeSet get_running_times() const {
    TimeSet times;
    for (const TimeSpan linked : linked_times) {
      // A failure ends all links to the node. Otherwise the last one can have units for its epoch.
      const std::optional<TimeSpan> silence =
          (silent_times & TimeSpan{linked.end - map_timeout, linked.end})
              .find_next_span(Time::min());
      const Time end = silence
                           ? silent_times.find_span(silence->start)->start
                           : std::min(linked.end, infinite_time - epoch_duration) + epoch_duration;
      times.add_span({linked.start, end});
    }
    return times;
  }
};

/// Returns the indexes in `Scenario::hosts` of the machines that are absent from `run.history`.
std::set<std::size_t> find_missing_machines(const RecordedRun& run) {
  const auto& [scenario, world, network, history] = run;
  if (history.summary.simulated || scenario.hosts.size() < 2) return {};
  std::set<NodeAddress> known_nodes;
  for (const RecordFile& file : history.files) known_nodes.insert(file.node);
  for (const std::uint32_t index : history.unrecorded_hosts)
    known_nodes.erase({Role::terminal_host, index});
  for (const FaultRecord& fault : history.summary.faults) {
    if (fault.node && fault.action == "kill") known_nodes.insert(*fault.node);
  }
  std::map<std::size_t, bool> has_history_by_host;
  const auto add_node = [&](Role role, std::uint32_t index) {
    const NodeAddress node{role, index};
    has_history_by_host[find_node_host(scenario, network, node)] |= known_nodes.contains(node);
  };
  for (std::uint32_t index = 0; index < network.controllers.size(); ++index) {
    if (!network.controllers[index].is_removed) add_node(Role::controller, index);
  }
  for (const auto& [role, count] :
       {std::pair<Role, std::size_t>(Role::access_node, network.get_access_node_count()),
        {Role::gateway, network.gateways.size()},
        {Role::terminal_host, network.get_terminal_host_count()}}) {
    for (std::uint32_t index = 0; index < count; ++index) add_node(role, index);
  }
  std::set<std::size_t> host_indexes;
  for (const auto& [host_index, has_history] : has_history_by_host) {
    // A passed machine can have lost the files of all nodes that it had in this window.
    if (!has_history &&
        std::ranges::count(history.summary.machine_names, scenario.hosts[host_index].name) == 0)
      host_indexes.insert(host_index);
  }
  return host_indexes;
}

}  // namespace

std::vector<std::string> describe_missing_machines(const RecordedRun& run) {
  std::vector<std::string> sentences;
  for (const std::size_t host_index : find_missing_machines(run)) {
    sentences.push_back(
        fmt::format("the history of machine {} is missing; pass the directories of all machines",
                    run.scenario.hosts[host_index].name));
  }
  return sentences;
}

std::vector<NodeAddress> list_hosts_of_missing_machines(const RecordedRun& run) {
  const std::set<std::size_t> machines = find_missing_machines(run);
  std::vector<NodeAddress> hosts;
  for (NodeAddress host{Role::terminal_host, 0};
       !machines.empty() && host.index < run.network.get_terminal_host_count(); ++host.index) {
    if (machines.contains(find_node_host(run.scenario, run.network, host))) hosts.push_back(host);
  }
  return hosts;
}

void narrow_outages(std::span<const FaultRecord> outages, RunHistory& history) {
  std::map<NodeAddress, LinkEvidence> evidence_by_node;
  for (const FaultRecord& outage : outages) {
    if (outage.node->role == Role::access_node) evidence_by_node.try_emplace(*outage.node);
  }
  if (evidence_by_node.empty()) return;
  for (const RecordFile& file : history.files) {
    if (file.node.role != Role::terminal_host) continue;
    HistoryReader(file).visit_rows<LinkRecord>([&](const LinkRecord& link) {
      const auto entry = evidence_by_node.find(to_address(link.access_node));
      if (entry != evidence_by_node.end()) entry->second.add_link(link);
    });
  }
  std::vector<FaultRecord>& faults = history.summary.faults;
  for (FaultRecord outage : outages) {
    const auto entry = evidence_by_node.find(*outage.node);
    if (entry == evidence_by_node.end()) continue;
    std::erase(faults, outage);
    for (const TimeSpan dead :
         TimeSet({outage.start, outage.end}) - entry->second.get_running_times()) {
      std::tie(outage.start, outage.end) = std::tie(dead.start, dead.end);
      faults.push_back(outage);
    }
  }
}

}  // namespace skylease::checker
