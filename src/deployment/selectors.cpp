#include "deployment/selectors.hpp"

#include <algorithm>
#include <set>

#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "scenario/selector.hpp"

namespace skylease {
namespace {

NodeSet select_terminal_hosts(const Network& network, std::string_view index_pattern) {
  NodeSet hosts;
  for (std::uint32_t index = 0; index < network.get_terminal_host_count(); ++index) {
    if (matches_pattern(index_pattern, std::to_string(index))) {
      hosts.insert(NodeAddress{Role::terminal_host, index});
    }
  }
  return hosts;
}

}  // namespace

bool depends_on_cluster_state(const SelectorList& selectors) {
  return std::ranges::any_of(selectors, [](const std::string& text) {
    const auto [kind, argument] = parse_selector(text).value();
    return kind == SelectorKind::leader || kind == SelectorKind::follower ||
           kind == SelectorKind::busiest || kind == SelectorKind::fault ||
           (kind == SelectorKind::host_of && depends_on_cluster_state({argument}));
  });
}

NodeSet select_host_instances(const Deployment& deployment, const SelectorList& selectors) {
  NodeSet instances;
  for (const NodeAddress node : deployment.nodes) {
    if (node.role != Role::terminal_host || !deployment.network.has_standbys(get_host_id(node)))
      continue;
    const std::string machine =
        "host:" + deployment.scenario.hosts[deployment.get_host_index(node)].name;
    for (const std::string& text : selectors) {
      if (matches_pattern(text, machine)) instances.insert(node);
    }
  }
  return instances;
}

std::size_t get_population_index(const Scenario& scenario, std::string_view name) {
  const auto found = std::ranges::find(scenario.populations, name, &PopulationSpec::name);
  SKYLEASE_ASSERT(found != scenario.populations.end());
  return found - scenario.populations.begin();
}

NodeSet SelectorResolver::select_union(const SelectorList& selectors, Time time, Mode mode) {
  NodeSet nodes;
  for (const std::string& text : selectors) {
    nodes.merge(select_nodes(text, time, mode));
  }
  return nodes;
}

NodeSet SelectorResolver::select_nodes(std::string_view text, Time time, Mode mode) {
  const Scenario& scenario = deployment_.scenario;
  const Network& network = deployment_.network;
  const Selector selector = parse_selector(text).value();
  const std::string& argument = selector.argument;
  switch (selector.kind) {
    case SelectorKind::zone:
      return filter_nodes([&](NodeAddress node) {
        const std::optional<ZoneId> zone = find_zone(network, node);
        return zone && matches_pattern(argument, network.zones[to_index(*zone)].name);
      });
    case SelectorKind::host:
      return filter_nodes([&](NodeAddress node) {
        return !scenario.hosts.empty() &&
               matches_pattern(argument, scenario.hosts[deployment_.get_host_index(node)].name);
      });
    case SelectorKind::host_of:
      return select_colocated_nodes(select_nodes(argument, time, mode));
    case SelectorKind::leader:
    case SelectorKind::follower:
      return select_replica(find_main_region(get_population_index(scenario, argument), time),
                            selector.kind == SelectorKind::leader, mode);
    case SelectorKind::busiest:
      return select_busiest_satellite(get_population_index(scenario, argument), mode);
    case SelectorKind::fault:
      return select_fault_targets(argument, mode);
    case SelectorKind::terminal_host:
      return select_terminal_hosts(network, argument);
    default:
      // The other selectors are patterns of node names.
      return filter_nodes(
          [&](NodeAddress node) { return matches_pattern(text, get_node_name(network, node)); });
  }
}

NodeSet SelectorResolver::filter_nodes(const std::function<bool(NodeAddress)>& predicate) const {
  NodeSet nodes;
  for (const NodeAddress node : list_all_nodes(deployment_.network)) {
    if (node.role != Role::terminal_host && !deployment_.retired_nodes.contains(node) &&
        predicate(node)) {
      nodes.insert(nodes.end(), node);
    }
  }
  return nodes;
}

NodeSet SelectorResolver::select_colocated_nodes(const NodeSet& nodes) const {
  std::set<std::size_t> host_indexes;
  for (const NodeAddress node : nodes) {
    host_indexes.insert(deployment_.get_host_index(node));
  }
  return filter_nodes(
      [&](NodeAddress node) { return host_indexes.contains(deployment_.get_host_index(node)); });
}

NodeSet SelectorResolver::select_replica(RegionId region, bool selects_leader, Mode mode) {
  std::vector<NodeAddress> replicas;
  const Network& network = deployment_.network;
  for (const ControllerId id : network.get_region(region).replicas) {
    if (!network.get_controller(id).is_removed) replicas.push_back(to_address(id));
  }
  if (mode == Mode::candidates) {
    return {replicas.begin(), replicas.end()};
  }
  std::erase_if(replicas, [&](NodeAddress replica) {
    return !is_live_(replica) || observer_.read_metrics(replica)["non_member"] > 0;
  });

  // The current leader also has the highest term in which any replica led.
  NodeSet leader;
  double leader_term = 0;
  for (const NodeAddress replica : replicas) {
    Metrics metrics = observer_.read_metrics(replica);
    const double term = metrics[metrics["leader"] > 0 ? "term" : "last_leader_term"];
    if (term >= leader_term) {
      leader = {replica};
      leader_term = term;
    }
  }
  if (selects_leader) {
    return leader;
  }
  std::erase_if(replicas, [&](NodeAddress replica) { return leader.contains(replica); });
  return replicas.empty() ? NodeSet{} : NodeSet{replicas.front()};
}

NodeSet SelectorResolver::select_busiest_satellite(std::size_t population_index, Mode mode) {
  if (mode == Mode::candidates) {
    return select_nodes("satellite:*", Time::zero(), mode);
  }
  const std::vector<std::uint32_t> user_counts = observer_.count_min_rate_users(population_index);
  NodeSet busiest;
  std::uint32_t max_user_count = 0;
  for (std::uint32_t index = 0; index < user_counts.size(); ++index) {
    const NodeAddress satellite{Role::access_node, index};
    if (user_counts[index] > max_user_count &&
        deployment_.network.is_satellite(to_id<AccessNodeId>(index)) && is_live_(satellite)) {
      busiest = {satellite};
      max_user_count = user_counts[index];
    }
  }
  return busiest;
}

NodeSet SelectorResolver::select_fault_targets(const std::string& name, Mode mode) {
  if (mode == Mode::observed) {
    return fault_targets_[name];
  }
  const auto& faults = deployment_.scenario.faults;
  const auto fault = std::ranges::find(faults, name, &FaultSpec::name);
  SKYLEASE_ASSERT(fault != faults.end());
  return select_union(fault->target, fault->at, mode);
}

RegionId SelectorResolver::find_main_region(std::size_t population_index, Time time) {
  const Population& population = deployment_.world.get_populations()[population_index];
  const Epoch epoch =
      population.is_moving() || deployment_.network.regions.back().parent ? get_epoch(time) : 0;
  const auto [entry, inserted] = main_regions_.try_emplace({population_index, epoch});
  if (inserted) {
    std::vector<std::uint32_t> user_counts(deployment_.network.regions.size());
    for (std::uint32_t user = population.first_user; user < population.get_end_user(); ++user) {
      const TileId tile = deployment_.world.get_user_tile(to_id<UserId>(user), epoch);
      ++user_counts[to_index(deployment_.network.get_tile_region(tile, epoch))];
    }
    entry->second = to_id<RegionId>(std::ranges::max_element(user_counts) - user_counts.begin());
  }
  return entry->second;
}

}  // namespace skylease
