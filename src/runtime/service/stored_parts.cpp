#include "runtime/service/stored_parts.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"
#include "raft/log_file.hpp"
#include "runtime/directories/data_directory.hpp"
#include "runtime/directories/first_start.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/service/element_catalog.hpp"
#include "scenario/host_placement.hpp"

namespace skylease::runtime {
namespace {

using namespace specification;

/// Returns the network of `scenario` with only the changes that `next_changes` has too.
Network discard_lost_changes(StateDirectory& state, const ClusterDirectory& directory,
                             const Scenario& scenario, std::span<const LayoutChange> next_changes) {
  Network previous = Deployment(scenario).network;
  const auto first_lost = std::ranges::mismatch(scenario.changes, next_changes).in1;
  if (first_lost == scenario.changes.end()) return previous;
  for (const LayoutChange& change : std::span(first_lost, scenario.changes.end())) {
    print_line("warning: discarding a layout change that a recovery of the registry has lost: " +
               serialize_layout_change(change));
  }
  Scenario truncated = scenario;
  truncated.changes.resize(first_lost - scenario.changes.begin());
  Network shared = Deployment(std::move(truncated)).network;
  const Epoch epoch = get_epoch(RunClock::from_start_time(state.get_start_time()).get_time());
  NodeSet replicas;
  for (const Role role : {Role::controller, Role::registry}) {
    for (NodeAddress node{role, shared.get_node_count(role)};
         node.index < previous.get_node_count(role); ++node.index) {
      replicas.insert(node);
      if (std::filesystem::exists(directory.get_data_path(node)))
        archive_data_directory(directory.get_data_path(node),
                               directory.get_archive_path(node, epoch));
    }
  }
  if (state.has_started()) state.record_drains(replicas, /*is_drained=*/false);
  return shared;
}

}  // namespace

Parts read_parts(const ClusterDirectory& directory, const Scenario& scenario) {
  Parts parts = encode_parts(scenario, read_encoded_catalog(directory));
  parts[keys_part].ParseFromString(directory.read_previous_keys().phase());
  return parts;
}

std::string load_newer_parts(const Parts& parts, Scenario& scenario) {
  if (parts[layout_part].version() > scenario.layout_version)
    load_layout(parts[layout_part], scenario);
  return parts[network_part].version() > scenario.network_version
             ? load_network(parts[network_part], scenario)
             : "";
}

std::vector<NodeAddress> list_restored_replicas(const StateDirectory& state,
                                                const Network& previous, const Network& next,
                                                std::span<const NodeAddress> nodes) {
  if (state.get_min_term() == 0) return {};
  const Epoch restore_epoch = get_epoch(Time(state.get_min_term()));  // See `get_term_bound`.
  std::vector<NodeAddress> replicas;
  for (const NodeAddress node : nodes) {
    if (node.role != Role::controller) continue;
    const RegionId region = next.controllers[node.index].region;
    const Epoch first_epoch = next.get_region(region).first_epoch;
    const bool was_active = to_index(region) < previous.regions.size() &&
                            previous.get_region(region).first_epoch != Region::inactive;
    const bool predates_restore =
        first_epoch == Region::inactive ? state.is_restored() : first_epoch <= restore_epoch;
    if (!was_active && predates_restore) replicas.push_back(node);
  }
  return replicas;
}

void store_parts(const StateDirectory& state, const ClusterDirectory& directory,
                 const Scenario& source, const std::string& element_catalog,
                 std::span<const NodeAddress> restored_replicas) {
  for (const NodeAddress node : restored_replicas) {
    const std::filesystem::path path = directory.get_data_path(node);
    if (!std::filesystem::exists(path / raft::log_file_name)) create_empty_log(path);
  }
  try {
    if (!element_catalog.empty()) extend_element_catalog(directory, element_catalog);
  } catch (const InputError& error) {
    print_line(fmt::format("warning: {}", error.what()));  // The local catalogue is damaged.
  }
  Scenario scenario = state.read_scenario();
  copy_parts(source, scenario);
  state.store_scenario(scenario);
}

void adopt_parts(const Parts& parts, const LaunchOptions& options, Scenario& scenario) {
  Scenario updated = scenario;
  const std::string element_catalog = load_newer_parts(parts, updated);
  if (updated.network_version == scenario.network_version &&
      updated.layout_version == scenario.layout_version)
    return;
  const ClusterDirectory directory(options.output_directory);
  const Deployment next(updated);
  std::vector<NodeAddress> nodes = next.nodes;
  std::erase_if(nodes, [&](NodeAddress node) {
    return options.host &&
           next.get_host_index(node) != find_named_host(updated, options.host->name);
  });
  const Network previous =
      discard_lost_changes(*options.state, directory, scenario, updated.changes);
  store_parts(*options.state, directory, updated, element_catalog,
              list_restored_replicas(*options.state, previous, next.network, nodes));
  scenario = std::move(updated);
}

}  // namespace skylease::runtime
