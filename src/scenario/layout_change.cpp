#include "scenario/layout_change.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "core/errors.hpp"
#include "scenario/host_placement.hpp"
#include "scenario/names.hpp"

namespace skylease {
namespace {

/// Below `raft::max_member_index`.
constexpr std::size_t max_region_replica_count = 16'000;

template <typename... Arguments>
[[noreturn]] void reject_change(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw InputError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

bool includes_controllers(const std::vector<Role>& roles) {
  return roles.empty() || std::ranges::count(roles, Role::controller) > 0;
}

class LayoutEditor {
 public:
  LayoutEditor(const Scenario& scenario, std::size_t change_index, Network& network)
      : scenario_(scenario),
        earlier_changes_(std::span(scenario.changes).first(change_index)),
        change_(scenario.changes[change_index]),
        network_(network),
        replica_counts_(std::max<std::size_t>(scenario.hosts.size(), 1)) {
    for (std::uint32_t index = 0; index < network.controllers.size(); ++index) {
      hosts_.push_back(find_node_host(scenario, network, {Role::controller, index}));
    }
    for (const ControllerId replica : list_all_latest_replicas())
      ++replica_counts_[get_host(replica)];
  }

  void apply_change() {
    switch (change_.action) {
      case LayoutAction::move:
        for (const std::string& name : change_.replicas) move_named_replica(name);
        return;
      case LayoutAction::split:
        return split_region();
      case LayoutAction::add_host:
        return add_host();
      case LayoutAction::retire_host:
        return retire_host();
      case LayoutAction::activate_region:
        network_.regions[to_index(find_region())].first_epoch = get_first_epoch();
        return;
      case LayoutAction::remove_replicas:
        for (const std::string& name : change_.replicas) {
          network_.controllers[to_index(find_replica(name))].is_removed = true;
        }
    }
  }

 private:
  Epoch get_first_epoch() const { return change_.at ? get_epoch(*change_.at) : Region::inactive; }
  std::size_t get_host(ControllerId replica) const { return hosts_[to_index(replica)]; }

  std::vector<ControllerId> list_all_latest_replicas() const {
    std::vector<ControllerId> replicas;
    for (const Region& region : network_.regions) {
      std::ranges::copy(list_latest_replicas(network_, region), std::back_inserter(replicas));
    }
    return replicas;
  }

  ControllerId find_replica(std::string_view name) const {
    constexpr std::string_view prefix = "controller:";
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
    const auto found = std::ranges::find(network_.controllers, name, &ControllerReplica::name);
    if (found == network_.controllers.end()) reject_change("controller:{} does not exist", name);
    return to_id<ControllerId>(found - network_.controllers.begin());
  }

  std::size_t find_controller_host() const {
    const std::optional<std::size_t> host = find_named_host(scenario_, change_.host);
    if (!host) reject_change("host {} is not in [[hosts]] and was not added", change_.host);
    if (!accepts_replicas(scenario_.hosts[*host], earlier_changes_)) {
      reject_change("host {} takes no controllers, or is retired", change_.host);
    }
    return *host;
  }

  std::ptrdiff_t count_region_replicas(RegionId region, std::size_t host) const {
    return std::ranges::count(list_latest_replicas(network_, network_.get_region(region)), host,
                              std::bind_front(&LayoutEditor::get_host, this));
  }

  /// Prefers the fewest replicas of the same region, then the fewest in all.
  std::size_t choose_host(const ControllerReplica& replica,
                          std::optional<std::size_t> excluded_host) const {
    if (scenario_.hosts.empty()) return 0;
    const std::vector<std::size_t> hosts =
        list_zone_hosts(scenario_, network_, replica.zone, [&](const HostSpec& host) {
          return accepts_replicas(host, earlier_changes_) &&
                 find_named_host(scenario_, host.name) != excluded_host;
        });
    if (hosts.empty()) {
      reject_change("no other host takes controllers of zone {}; add one first",
                    network_.zones[to_index(replica.zone)].name);
    }
    return std::ranges::min(hosts, {}, [&](std::size_t host) {
      return std::pair(count_region_replicas(replica.region, host), replica_counts_[host]);
    });
  }

  /// Adds a replica with the region and site of `replica`.
  void add_replica(ControllerReplica replica, std::size_t slot, std::size_t host) {
    std::vector<ControllerId>& replicas = network_.regions[to_index(replica.region)].replicas;
    if (network_.controllers.size() == input::max_node_count ||
        replicas.size() == max_region_replica_count) {
      reject_change("a cluster can ever have {} replicas, and a region {}", input::max_node_count,
                    max_region_replica_count);
    }
    replica.name = fmt::format("{}.{}", to_index(replica.region), replicas.size());
    replica.addition = {static_cast<std::uint32_t>(slot), get_first_epoch(),
                        static_cast<std::uint32_t>(host)};
    replicas.push_back(to_id<ControllerId>(network_.controllers.size()));
    network_.controllers.push_back(std::move(replica));
    hosts_.push_back(host);
    ++replica_counts_[host];
  }

  void move_replica(ControllerId id, std::size_t host) {
    const ControllerReplica& replica = network_.get_controller(id);
    const std::vector<ControllerId> latest =
        list_latest_replicas(network_, network_.get_region(replica.region));
    const auto found = std::ranges::find(latest, id);
    if (found == latest.end())
      reject_change("controller:{} already has a replacement", replica.name);
    --replica_counts_[get_host(id)];
    add_replica(replica, found - latest.begin(), host);
  }

  void move_to_other_host(ControllerId id) {
    move_replica(id, choose_host(network_.get_controller(id), get_host(id)));
  }

  void move_named_replica(const std::string& name) {
    const ControllerId id = find_replica(name);
    if (change_.host.empty()) return move_to_other_host(id);
    move_replica(id, find_controller_host());
  }

  void retire_host() {
    const std::optional<std::size_t> index = find_named_host(scenario_, change_.host);
    const bool has_joined = index && scenario_.hosts[*index].roles.empty() &&
                            !is_retired(scenario_.hosts[*index], earlier_changes_);
    const std::size_t host = has_joined ? *index : find_controller_host();
    for (const ControllerId id : list_all_latest_replicas()) {
      if (get_host(id) == host) move_to_other_host(id);
    }
  }

  /// Returns by how much a move to `target` evens out the replicas of the region, then all.
  std::pair<std::ptrdiff_t, std::ptrdiff_t> get_balance_gain(ControllerId id,
                                                             std::size_t target) const {
    const RegionId region = network_.get_controller(id).region;
    const std::size_t source = get_host(id);
    return {count_region_replicas(region, source) - count_region_replicas(region, target) - 1,
            replica_counts_[source] - replica_counts_[target] - 1};
  }

  void add_host() {
    const std::size_t target = find_named_host(scenario_, change_.host).value();
    check_added_host(scenario_.hosts[target]);
    if (!includes_controllers(change_.roles)) return;
    std::vector<ControllerId> movable = list_all_latest_replicas();
    std::erase_if(movable, [&](ControllerId id) {
      return change_.zone.empty()
                 ? !scenario_.hosts[get_host(id)].zone.empty()
                 : network_.zones[to_index(network_.get_controller(id).zone)].name != change_.zone;
    });
    const auto get_gain = [&](ControllerId id) { return get_balance_gain(id, target); };
    while (!movable.empty()) {
      const ControllerId best = std::ranges::max(movable, {}, get_gain);
      if (get_gain(best) <= decltype(get_gain(best)){}) return;
      move_replica(best, target);
      std::erase(movable, best);
    }
  }

  void check_added_host(const HostSpec& host) const {
    if (!input::is_valid_name(host.name))
      reject_change("host {}: {}", host.name, input::name_requirement);
    if (accepts_replicas(host, earlier_changes_))
      reject_change("host {} already takes controllers", host.name);
    if (host.address != change_.address || host.zone != change_.zone) {
      reject_change(R"(host {} exists with address "{}" and zone "{}")", host.name, host.address,
                    host.zone);
    }
    // The hosts of one address share its ports, which a further launcher would shift.
    if (host.roles.empty() &&
        std::ranges::count(scenario_.hosts, host.address, &HostSpec::address) > 1) {
      reject_change("host {}: another host has the address {}", host.name, host.address);
    }
    if (!host.roles.empty() && std::ranges::any_of(change_.roles, std::not_fn(is_replica)))
      reject_change("host {} keeps the roles of its [[hosts]] entry", host.name);
    if (!host.zone.empty() && includes_controllers(change_.roles) &&
        std::ranges::none_of(network_.controllers, [&](const auto& replica) {
          return network_.zones[to_index(replica.zone)].name == host.zone;
        })) {
      reject_change("host {}: no controller is in zone {}", host.name, host.zone);
    }
  }

  topology::HalfSpace bisect_subscribers(RegionId region) const {
    std::vector<TileSubscribers> tiles = network_.subscribers;
    std::erase_if(
        tiles, [&](const auto& entry) { return network_.get_tile_region(entry.tile) != region; });
    const std::optional<topology::Bisection> bisection = topology::bisect_tiles(tiles);
    if (!bisection) {
      reject_change("region {} has subscribers in {} tiles; a split needs at least 2",
                    to_index(region), tiles.size());
    }
    return bisection->smaller_part;
  }

  RegionId find_region() const {
    if (change_.region >= network_.regions.size()) {
      reject_change("region {} does not exist; expected 0 to {}", change_.region,
                    network_.regions.size() - 1);
    }
    return to_id<RegionId>(change_.region);
  }

  void split_region() {
    const RegionId parent = find_region();
    if (network_.get_region(parent).first_epoch == Region::inactive) {
      reject_change("region {} does not serve users yet", change_.region);
    }
    const RegionId child = topology::split_region(
        parent, change_.part ? *change_.part : bisect_subscribers(parent), network_);
    network_.regions.back().first_epoch = get_first_epoch();
    // The same sites in rotated order, so that the two regions prefer different leaders.
    const std::vector<ControllerId> sources =
        list_latest_replicas(network_, network_.get_region(parent));
    for (std::size_t slot = 0; slot < sources.size(); ++slot) {
      ControllerReplica replica = network_.get_controller(sources[(slot + 1) % sources.size()]);
      replica.region = child;
      add_replica(replica, slot, choose_host(replica, std::nullopt));
    }
  }

  const Scenario& scenario_;
  std::span<const LayoutChange> earlier_changes_;
  const LayoutChange& change_;
  Network& network_;
  std::vector<std::size_t> hosts_;              ///< By controller.
  std::vector<std::ptrdiff_t> replica_counts_;  ///< Of the latest replicas, by host.
};

}  // namespace

void apply_layout_change(const Scenario& scenario, std::size_t change_index, Network& network) {
  LayoutEditor(scenario, change_index, network).apply_change();
}

void append_layout_change(LayoutChange change, Scenario& scenario, Network& network) {
  if (change.action == LayoutAction::add_host && !find_named_host(scenario, change.host)) {
    if (scenario.hosts.empty())
      reject_change("a host can be added only to a scenario with [[hosts]]");
    scenario.hosts.push_back({change.host, change.address, {}, change.zone});
  }
  scenario.changes.push_back(std::move(change));
  apply_layout_change(scenario, scenario.changes.size() - 1, network);
}

Network check_layout_change(const LayoutChange& change, Scenario scenario, Network network,
                            Time now) {
  if (const std::optional<Time> time = find_scheduled_change(scenario, now)) {
    reject_change("the scenario has a change at {} s; try again after it", to_seconds(*time));
  }
  append_layout_change(change, scenario, network);
  return network;
}

std::optional<Time> find_scheduled_change(const Scenario& scenario, Time now) {
  for (const LayoutChange& change : scenario.changes | std::views::reverse) {
    if (change.action != LayoutAction::activate_region && change.at > now + max_change_clock_error)
      return change.at;
  }
  return std::nullopt;
}

bool accepts_replicas(const HostSpec& host, std::span<const LayoutChange> changes) {
  bool accepts = std::ranges::count(host.roles, Role::controller) > 0;
  for (const LayoutChange& change : changes) {
    if (change.host == host.name)
      accepts = change.action != LayoutAction::retire_host && includes_controllers(change.roles);
  }
  return accepts;
}

LayoutChange make_join_change(const HostSpec& host) {
  return {.action = LayoutAction::add_host,
          .host = host.name,
          .address = host.address,
          .zone = host.zone,
          .roles = host.roles};
}

bool has_joined(const Scenario& scenario, const HostSpec& host) {
  return std::ranges::any_of(scenario.hosts, [&](const HostSpec& each) {
    return std::tie(each.name, each.address, each.zone) ==
               std::tie(host.name, host.address, host.zone) &&
           (includes_controllers(host.roles) ? accepts_replicas(each, scenario.changes)
                                             : !is_retired(each, scenario.changes));
  });
}

std::vector<ControllerId> list_latest_replicas(const Network& network, const Region& region) {
  std::vector<ControllerId> latest(network.count_slots(region));
  for (std::size_t index = 0; index < region.replicas.size(); ++index) {
    latest[network.get_slot(region, index)] = region.replicas[index];
  }
  return latest;
}

}  // namespace skylease
