#include "runtime/service/lost_layout.hpp"

#include <fmt/format.h>

#include "runtime/directories/data_directory.hpp"
#include "runtime/launcher/progress_printer.hpp"

namespace skylease::runtime {

void truncate_layout_changes(std::size_t change_count, Scenario& scenario) {
  const auto list_added_hosts = [&] {
    std::set<std::string> names;
    for (const LayoutChange& change : scenario.changes) {
      if (change.action == LayoutAction::add_host) names.insert(change.host);
    }
    return names;
  };
  const std::set<std::string> previous_names = list_added_hosts();
  scenario.changes.resize(change_count);
  const std::set<std::string> kept_names = list_added_hosts();
  std::erase_if(scenario.hosts, [&](const HostSpec& host) {
    return host.roles.empty() && previous_names.contains(host.name) &&
           !kept_names.contains(host.name);
  });
}

void discard_lost_changes(StateDirectory& state, const ClusterDirectory& directory,
                          std::span<const LayoutChange> newest_changes, Scenario& scenario) {
  Scenario stored = state.read_scenario();
  const auto first_lost = std::ranges::mismatch(stored.changes, newest_changes).in1;
  if (first_lost == stored.changes.end()) return;
  for (const LayoutChange& change : std::span(first_lost, stored.changes.end())) {
    print_line("warning: discarding a layout change that a recovery of region 0 has lost: " +
               serialize_layout_change(change));
  }
  const Network previous = Deployment(stored).network;
  truncate_layout_changes(first_lost - stored.changes.begin(), stored);
  const Epoch epoch = get_epoch(RunClock::from_start_time(state.get_start_time()).get_time());
  NodeSet replicas;
  const Network truncated = Deployment(stored).network;
  for (const Role role : {Role::controller, Role::registry}) {
    for (NodeAddress node{role, truncated.get_node_count(role)};
         node.index < previous.get_node_count(role); ++node.index) {
      replicas.insert(node);
      if (std::filesystem::exists(directory.get_data_path(node)))
        archive_data_directory(directory.get_data_path(node),
                               directory.get_archive_path(node, epoch));
    }
  }
  if (state.has_started()) state.record_drains(replicas, /*is_drained=*/false);
  state.store_scenario(stored);
  truncate_layout_changes(stored.changes.size(), scenario);
}

}  // namespace skylease::runtime
