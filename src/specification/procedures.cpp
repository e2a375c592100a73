#include "specification/procedures.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "core/errors.hpp"
#include "scenario/host_placement.hpp"
#include "specification/layout_policy.hpp"

namespace skylease::specification {
namespace {

/// The predicates that the procedures wait for. Each takes a host index.
class Machines {
 public:
  Machines(const Specification& specification, const Observation& observation)
      : specification_(specification), machines_(observation.machines), now_(observation.now) {}

  const wire::MachineStatus& get_status(std::size_t index) const { return machines_[index].status; }
  bool is_answering(std::size_t index) const { return machines_[index].is_answering; }
  bool has_applied(std::size_t index, PartKind kind) const {
    return decode_versions(get_status(index).applied_versions())[kind] ==
           specification_.versions[kind];
  }
  std::string get_name(std::size_t index) const {
    return layout_.hosts.empty() ? "localhost" : layout_.hosts[index].name;
  }

  std::vector<std::size_t> list_matches(bool (Machines::*predicate)(std::size_t) const) const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < machines_.size(); ++index) {
      if ((this->*predicate)(index)) indexes.push_back(index);
    }
    return indexes;
  }

  /// Returns the name of the first match, or an empty string.
  std::string find_match(bool (Machines::*predicate)(std::size_t) const) const {
    const std::vector<std::size_t> indexes = list_matches(predicate);
    return indexes.empty() ? "" : get_name(indexes.front());
  }

  /// A new region could get a replica there, or its nodes could not reach that region.
  bool blocks_split(std::size_t index) const {
    return !is_answering(index) && (takes_replicas(index) || may_serve_without_launcher(index));
  }

  /// Its nodes may serve, and could not reach a new region.
  bool blocks_activation(std::size_t index) const {
    return !has_applied(index, layout_part) &&
           (is_answering(index) || may_serve_without_launcher(index));
  }

  /// Its nodes could not reach a new leader. A failed disk must not block its own retirement.
  bool blocks_replacements(std::size_t index) const {
    return is_answering(index) && !has_applied(index, layout_part) &&
           (!is_host_retired(index) ||
            has_role(layout_.hosts[index], layout_.changes, Role::access_node));
  }

  /// False only for a machine that is stopped and retired, and has no node besides its agent.
  bool is_in_use(std::size_t index) const {
    if (is_answering(index) || !is_host_retired(index)) return true;
    return std::ranges::any_of(
        std::array{Role::controller, Role::gateway, Role::terminal_host, Role::access_node},
        [&](Role role) { return has_node(index, role); });
  }

  /// Its nodes may serve, and would keep the previous network.
  bool blocks_network_change(std::size_t index) const {
    return !is_answering(index) && may_serve_without_launcher(index);
  }

 private:
  bool has_node(std::size_t index, Role role) const {
    const HostSpec& host = layout_.hosts[index];
    if (role != Role::controller && !has_role(host, layout_.changes, role)) return false;
    const Network& network = specification_.network;
    const auto is_on_host = [&](NodeAddress node) {
      return get_end_epoch(network, node) > get_epoch(now_) &&
             find_node_host(layout_, network, node) == index;
    };
    const bool takes_only_added_nodes =
        host.roles.empty() && (role == Role::access_node || role == Role::gateway);
    for (NodeAddress node{role, 0}; node.index < network.get_node_count(role); ++node.index) {
      if (takes_only_added_nodes && get_node_revision(network, node) == 0) continue;
      if (is_on_host(node)) return true;
      if (role != Role::terminal_host) continue;
      for (std::uint32_t instance = 1; instance < network.get_instance_count(get_host_id(node));
           ++instance) {
        if (is_on_host(get_instance_address(get_host_id(node), instance))) return true;
      }
    }
    return false;
  }

  bool takes_replicas(std::size_t index) const {
    return layout_.hosts.empty() || accepts_replicas(layout_.hosts[index], layout_.changes);
  }
  bool is_host_retired(std::size_t index) const {
    return !layout_.hosts.empty() && is_retired(layout_.hosts[index], layout_.changes);
  }

  /// With bundles, a paused launcher cuts its machine off. Without them, its silence says nothing
  /// about its nodes, so only a retirement declares that machine lost.
  bool may_serve_without_launcher(std::size_t index) const {
    const bool has_bundling = get_status(index).has_keys()
                                  ? get_status(index).has_bundling()
                                  : std::ranges::any_of(machines_, [](const ObservedMachine& each) {
                                      return each.status.has_bundling();
                                    });
    return !has_bundling && !is_host_retired(index);
  }

  const Specification& specification_;
  const Scenario& layout_ = specification_.layout;
  const std::vector<ObservedMachine>& machines_;
  Time now_;
};

struct LeaderAnswers {
  LayoutAnswers answers;
  Time time{};  ///< Precedes all of them.
};

LeaderAnswers collect_answers(const Specification& specification, const Observation& observation) {
  LeaderAnswers result{.time = observation.now};
  for (const auto& [is_answering, status] : observation.machines) {
    if (!is_answering || decode_versions(status.loaded_versions())[layout_part] !=
                             specification.versions[layout_part])
      continue;
    for (const auto& [index, answer] : status.leaders()) {
      if (index >= specification.network.controllers.size()) continue;
      result.answers[to_id<ControllerId>(index)] = answer;
      result.time = std::min(result.time, Time(status.time_us()));
    }
  }
  return result;
}

void advance_layout(const Specification& specification, const Observation& observation,
                    Action& action) {
  const Machines machines(specification, observation);
  const Network& network = specification.network;
  const Time now = observation.now;
  if (machines.list_matches(&Machines::blocks_replacements).empty())
    action.approved_replacements = list_due_replacements(specification.layout, network, now);
  const bool may_activate = machines.list_matches(&Machines::blocks_activation).empty();
  // A machine that has had no time to answer this leader blocks the activation.
  const bool may_split = may_activate && !find_scheduled_change(specification.layout, now) &&
                         machines.list_matches(&Machines::blocks_split).empty();
  LayoutAnswers answers = collect_answers(specification, observation).answers;
  while ((action.layout_change = choose_layout_change(network, answers, now, may_activate,
                                                      may_split, observation.registry_members))) {
    const LayoutChange& change = *action.layout_change;
    try {
      if (change.action == LayoutAction::split)
        check_layout_change(change, specification.layout, network, now);
      return;
    } catch (const InputError& error) {
      action.warning = fmt::format("region {} cannot split: {}", change.region, error.what());
      std::erase_if(answers, [&](const auto& entry) {
        return to_index(network.get_controller(entry.first).region) == change.region;
      });
    }
  }
}

/// All nodes accept a key, then sign with it, then drop the others. Each step needs every machine
/// to have applied the previous one, so that its status cannot be from before that.
std::optional<wire::KeyPhase> advance_keys(const Specification& specification,
                                           const Observation& observation) {
  const Machines machines(specification, observation);
  std::set<std::string> newest_ids;
  std::set<std::string> used_ids;
  std::set<std::string> accepted_ids;
  for (const std::size_t index : machines.list_matches(&Machines::is_in_use)) {
    const wire::MachineStatus& status = machines.get_status(index);
    if (!status.has_keys() || !machines.has_applied(index, keys_part)) return std::nullopt;
    newest_ids.insert(status.keys().newest_id());
    used_ids.insert({status.keys().newest_id(), status.keys().signing_id()});
    accepted_ids.insert(status.keys().accepted_ids().begin(), status.keys().accepted_ids().end());
  }
  const wire::KeyPhase& present = specification.keys;
  wire::KeyPhase next;
  next.set_signing_id(present.signing_id());
  // A machine can drop an obsolete key as soon as it has a newer one.
  if (newest_ids.size() == 1 &&
      std::ranges::count(present.obsolete_ids(), *newest_ids.begin()) == 0)
    next.set_signing_id(*newest_ids.begin());
  for (const std::string& id : accepted_ids) {
    if (!used_ids.contains(id)) next.add_obsolete_ids(id);
  }
  if (next.SerializeAsString() == present.SerializeAsString()) return std::nullopt;
  return next;
}

std::string describe_unfinished_change(const Specification& specification,
                                       const Observation& observation) {
  const Machines machines(specification, observation);
  const auto [answers, time] = collect_answers(specification, observation);
  const std::optional<std::string> change =
      find_unfinished_change(specification.network, answers, time, observation.now);
  if (!change) return "";
  if (const std::string host = machines.find_match(&Machines::blocks_replacements); !host.empty()) {
    return fmt::format(
        "{}, because host {} has not applied the layout; if this lasts, see its logs/launcher.log, "
        "or stop it",
        *change, host);
  }
  const std::string host = machines.find_match(&Machines::blocks_activation);
  return host.empty() ? *change
                      : fmt::format("{}; host {} has not confirmed the layout", *change, host);
}

}  // namespace

Action get_next_action(const Specification& specification, const Observation& observation) {
  // After a recovery or an upgrade, a machine can have a part that the registry must import first.
  if (std::ranges::any_of(observation.machines, [&](const ObservedMachine& machine) {
        return machine.is_answering &&
               has_newer_part(decode_versions(machine.status.cached_versions()),
                              specification.versions);
      }))
    return {};
  Action action{.key_phase = advance_keys(specification, observation)};
  advance_layout(specification, observation, action);
  return action;
}

wire::ClusterStatus describe_cluster(const Specification& specification,
                                     const Observation& observation, std::size_t host_index) {
  const Machines machines(specification, observation);
  const wire::MachineStatus& own = machines.get_status(host_index);
  wire::ClusterStatus cluster;
  cluster.set_unfinished_change(describe_unfinished_change(specification, observation));
  cluster.set_key_id(own.keys().newest_id());
  cluster.set_network_blocker(machines.find_match(&Machines::blocks_network_change));
  cluster.set_split_blocker(machines.find_match(&Machines::blocks_split));
  for (const std::size_t index : machines.list_matches(&Machines::is_in_use)) {
    const std::string name = machines.get_name(index);
    const wire::MachineStatus& status = machines.get_status(index);
    if (status.keys().newest_id() != own.keys().newest_id() &&
        (status.has_keys() || !machines.is_answering(index)))
      cluster.add_hosts_without_key(name);
    if (!machines.is_answering(index)) {
      cluster.add_silent_hosts(name);
      continue;
    }
    if (decode_versions(status.loaded_versions())[network_part] !=
        specification.versions[network_part])
      cluster.add_outdated_hosts(name);
    if (!status.has_keys()) continue;
    if (status.customer_host_count() != own.customer_host_count()) {
      cluster.add_differences(fmt::format(
          "host {} has --customer-hosts {}, and this one {}; restart the one with fewer", name,
          status.customer_host_count(), own.customer_host_count()));
    }
    for (const auto& [kind, part_name] :
         {std::pair(network_part, "network"), std::pair(layout_part, "layout")}) {
      if (machines.has_applied(index, kind)) continue;
      cluster.add_differences(fmt::format(
          "host {} has not applied the current {}; if this lasts, see its logs/launcher.log", name,
          part_name));
    }
  }
  return cluster;
}

}  // namespace skylease::specification
