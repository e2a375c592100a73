#include "specification/layout_policy.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "scenario/host_placement.hpp"

namespace skylease {
namespace {

/// Lets the nodes reload, and the new region learn its neighbours' loads.
constexpr Duration activation_delay = 3s;
/// A smaller part would not relieve the leader.
constexpr double min_split_share = 0.2;

std::vector<std::string> list_replaced_replicas(const Network& network,
                                                const LayoutAnswers& answers,
                                                std::span<const std::uint32_t> registry_members) {
  std::vector<std::string> names;
  for (const auto& [id, answer] : answers) {
    const Region& region = network.get_region(network.get_controller(id).region);
    for (std::size_t index = 0; answer.is_ready_leader() && index < region.replicas.size();
         ++index) {
      const ControllerReplica& replica = network.get_controller(region.replicas[index]);
      const std::size_t slot = network.get_slot(region, index);
      const bool is_registry_member =
          &region == &network.get_registry_layout() &&
          (slot >= registry_members.size() || index >= registry_members[slot]);
      if (!replica.is_removed && index < answer.committed_members(slot) && !is_registry_member) {
        names.push_back(replica.name);
      }
    }
  }
  return names;
}

std::optional<std::string> find_unfinished_move(const Network& network, const Region& region,
                                                Time now) {
  const std::vector<ControllerId> latest = list_latest_replicas(network, region);
  for (std::size_t index = 0; index < region.replicas.size(); ++index) {
    const ControllerReplica& replica = network.get_controller(region.replicas[index]);
    const ControllerReplica& successor =
        network.get_controller(latest[network.get_slot(region, index)]);
    if (!replica.is_removed && &successor != &replica &&
        successor.addition->first_epoch <= get_epoch(now + max_change_clock_error)) {
      const bool is_mirrored = &region == &network.get_registry_layout();
      return fmt::format(
          "controller:{} has not replaced controller:{} yet{}", successor.name, replica.name,
          is_mirrored ? fmt::format(", or registry:{} is still a member", index) : "");
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::uint32_t> get_split_user_count(const Tunables& tunables) {
  if (tunables.region_split_factor == 0) return std::nullopt;
  return std::min<double>(std::max(tunables.region_split_factor, 1.0) * tunables.region_user_count,
                          UINT32_MAX);
}

topology::HalfSpace decode_half_space(const wire::RegionBisection& bisection) {
  return {{bisection.axis_x(), bisection.axis_y(), bisection.axis_z()}, bisection.offset_km()};
}

std::optional<LayoutChange> choose_layout_change(const Network& network,
                                                 const LayoutAnswers& answers, Time now,
                                                 bool may_activate, bool may_split,
                                                 std::span<const std::uint32_t> registry_members) {
  if (std::vector<std::string> names = list_replaced_replicas(network, answers, registry_members);
      !names.empty()) {
    return LayoutChange{LayoutAction::remove_replicas, now, std::move(names)};
  }
  for (const auto& [id, answer] : answers) {
    if (!answer.is_ready_leader()) continue;
    const RegionId region = network.get_controller(id).region;
    // Until its activation, a group may elect a leader with its latest replicas instead of its
    // members. No user may depend on another membership.
    if (may_activate && network.get_region(region).first_epoch == Region::inactive &&
        !find_unfinished_move(network, network.get_region(region), now)) {
      return LayoutChange{
          LayoutAction::activate_region, now + activation_delay, {}, to_index(region)};
    }
    if (may_split && !answer.is_splitting() && answer.bisection().share() >= min_split_share) {
      return LayoutChange{
          LayoutAction::split, {}, {}, to_index(region), decode_half_space(answer.bisection())};
    }
  }
  return std::nullopt;
}

wire::ControllerList list_due_replacements(const Scenario& scenario, const Network& network,
                                           Time now) {
  const auto get_host = [&](ControllerId id) {
    return find_node_host(scenario, network, to_address(id));
  };
  wire::ControllerList due;
  for (const Region& region : network.regions) {
    // A scheduled replacement counts only from its epoch.
    std::vector<ControllerId> latest(network.count_slots(region));
    for (std::size_t index = 0; index < region.replicas.size(); ++index) {
      const ControllerId id = region.replicas[index];
      if (index < latest.size() ||
          network.get_controller(id).addition->first_epoch <= get_epoch(now))
        latest[network.get_slot(region, index)] = id;
    }
    std::map<ControllerId, std::set<std::size_t>> source_hosts;  // By pending replacement.
    for (std::size_t index = 0; index < region.replicas.size(); ++index) {
      const ControllerId id = region.replicas[index];
      const ControllerId successor = latest[network.get_slot(region, index)];
      if (id < successor && !network.get_controller(id).is_removed)
        source_hosts[successor].insert(get_host(id));
    }
    std::set<std::size_t> occupied_hosts;
    for (auto& [id, hosts] : source_hosts) {
      if (!occupied_hosts.contains(get_host(id))) due.add_controllers(to_index(id));
      hosts.erase(get_host(id));
      occupied_hosts.merge(hosts);
    }
  }
  return due;
}

std::optional<std::string> find_unfinished_change(const Network& network,
                                                  const LayoutAnswers& answers, Time answer_time,
                                                  Time now) {
  for (std::size_t index = 0; index < network.regions.size(); ++index) {
    const Region& region = network.regions[index];
    if (auto move = find_unfinished_move(network, region, now)) return move;
    if (region.first_epoch == Region::inactive) {
      return fmt::format("region {} is not active yet; all of its replicas must run", index);
    }
    const auto confirms_split = [&](const auto& entry) {
      return network.get_controller(entry.first).region == region.parent &&
             entry.second.is_ready_leader() && !entry.second.is_splitting();
    };
    if (region.parent && region.first_epoch <= get_epoch(now + 2 * activation_delay) &&
        (region.first_epoch + 2 > get_epoch(answer_time) ||
         std::ranges::none_of(answers, confirms_split))) {
      return fmt::format("region {} has not transferred all users to region {}",
                         to_index(*region.parent), index);
    }
  }
  return std::nullopt;
}

}  // namespace skylease
