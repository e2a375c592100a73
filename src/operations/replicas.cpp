#include "operations/replicas.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <thread>

#include "core/errors.hpp"
#include "operations/maintenance.hpp"
#include "runtime/service/restart_intent.hpp"

namespace skylease::operations {
namespace {

/// Longer than an election.
constexpr Duration leaderless_confirmation_time = 2s;
/// Separates the next attempts of two commands that have seen each other's restart intent.
constexpr Duration max_intent_backoff = 400ms;

std::map<GroupId, Group> group_replicas(const Nodes& replicas) {
  std::map<GroupId, Group> groups;
  for (const NodeState& replica : replicas) groups[replica.get_group()].replicas.push_back(replica);
  return groups;
}

Group query_group(const ClusterClient& client, GroupId id) {
  const std::map<GroupId, Group> groups =
      group_replicas(client.select_nodes({id ? "controller:*" : "registry:*"}));
  if (!groups.contains(id)) {
    throw InputError(fmt::format("--region {}: expected a region from 0 to {}",
                                 to_index(id.value()), groups.size() - 1));
  }
  return groups.at(id);
}

std::pair<double, double> get_log_position(const NodeState& replica) {
  return {replica.get_metric("last_log_term"), replica.get_metric("last_log_index")};
}

bool counts_toward_quorum(const NodeState& replica) {
  const auto blocks_replication = [](const std::string& action) {
    return action == "cut" || action == "hold" || action == "full_disk";
  };
  return replica.has_flag("voting") && replica.has_flag("has_leader") &&
         !replica.has_flag("disk_failing") && !replica.has_flag("disk_stalled") &&
         std::ranges::none_of(replica.faults, blocks_replication);
}

bool has_restart_intent(const NodeState& replica) {
  return std::ranges::count(replica.faults, runtime::restart_intent_action) > 0;
}

std::optional<std::string> find_restart_risk(const Group& group, const NodeState& target,
                                             RestartDisk disk, DrainedVoters drained_voters) {
  std::size_t voter_count = 0;
  std::size_t intact_log_count = 0;
  bool has_excluded_voter = false;
  for (const NodeState& replica : group.list_members()) {
    const auto restarts_slot = [&](const NodeState& each) {
      return each.slot == replica.slot && has_restart_intent(each);
    };
    if (replica.slot == target.slot || std::ranges::any_of(group.replicas, restarts_slot)) continue;
    const bool is_excluded = drained_voters == DrainedVoters::excluded &&
                             std::ranges::count(replica.faults, "drain") > 0;
    voter_count += counts_toward_quorum(replica) && !is_excluded;
    has_excluded_voter |= is_excluded;
    intact_log_count += replica.has_answered && !replica.has_flag("data_lost");
  }
  if ((target.has_answered || has_excluded_voter) && voter_count < group.get_majority_count()) {
    return fmt::format(
        "{} would lose its quorum without {}: {} other replicas vote{}, {} are needed",
        get_group_name(target.get_group()), target.name, voter_count,
        drained_voters == DrainedVoters::excluded ? " and are not drained" : "",
        group.get_majority_count());
  }
  if (disk == RestartDisk::empty && intact_log_count < group.get_majority_count()) {
    return fmt::format(
        "{} could lose {} with the disk of {}: {} other replicas run with their log, {} are needed",
        get_group_name(target.get_group()), target.get_group() ? "admissions" : "customers",
        target.name, intact_log_count, group.get_majority_count());
  }
  return std::nullopt;
}

/// Returns the concurrent restart for which that of `replicas` must wait. Throws InputError if
/// another risk for a quorum outlasts an election.
std::optional<std::string> find_restart_blocker(const ClusterClient& client, const Nodes& replicas,
                                                RestartDisk disk) {
  for (bool is_confirmation = false; true; is_confirmation = true) {
    const std::map<GroupId, Group> groups = query_groups(client, replicas);
    std::optional<std::string> risk;
    for (const NodeState& target : replicas) {
      const Group& group = groups.at(target.get_group());
      risk = find_restart_risk(group, target, disk, DrainedVoters::counted);
      if (!risk) continue;
      const Nodes restarting = filter_nodes(group.replicas, [&](const NodeState& each) {
        return has_restart_intent(each) &&
               std::ranges::count(replicas, each.key, &NodeState::key) == 0;
      });
      if (!restarting.empty()) return "another command is restarting " + describe_nodes(restarting);
      break;
    }
    if (!risk) return std::nullopt;
    if (is_confirmation) throw InputError("refused: " + *risk);
    std::this_thread::sleep_for(leaderless_confirmation_time);
  }
}

/// As `find_restart_blocker`. Without a blocker, no other command relies on `replicas` any more.
std::optional<std::string> reserve_restart(const ClusterClient& client, const Nodes& replicas,
                                           RestartDisk disk) {
  client.set_restart_intent(replicas);
  std::optional<std::string> blocker = find_restart_blocker(client, replicas, disk);
  if (blocker) {
    client.set_restart_intent({});
    std::random_device random;
    std::this_thread::sleep_for(Duration(
        std::uniform_int_distribution<Duration::rep>(0, max_intent_backoff.count())(random)));
  }
  return blocker;
}

void wait_until_voting(const ClusterClient& client, const Nodes& replicas) {
  client.wait_for([&]() -> std::optional<std::string> {
    for (const NodeState& replica : client.refresh_nodes(replicas)) {
      if (!replica.has_answered) return replica.name + " does not answer yet";
      if (!replica.is_scheduled && !replica.has_flag("voting"))
        return replica.name + " does not vote yet: " + replica.status;
    }
    return std::nullopt;
  });
}

void restart_and_catch_up(const ClusterClient& client, const Nodes& replicas, RestartDisk disk) {
  if (replicas.empty()) return;
  fmt::print(stderr, "{} {}\n", disk == RestartDisk::empty ? "replacing" : "restarting",
             describe_nodes(replicas));
  try {
    client.restart_nodes(replicas, disk, [&] { return reserve_restart(client, replicas, disk); });
    wait_until_voting(client, replicas);
  } catch (const std::exception&) {
    client.set_restart_intent({});
    throw;
  }
  client.set_restart_intent({});
  // A replica votes only once it has stored every committed entry.
  if (disk == RestartDisk::empty) client.delete_replaced_disks(replicas);
}

std::string describe_recovery_risk(GroupId id, const Nodes& present, const Nodes& absent) {
  const NodeState& source = present.front();
  std::string text = fmt::format(
      "{} would continue from the log of {}, which ends at entry {:.0f} of term {:.0f}.\n{}\n",
      id ? fmt::format("Region {}", to_index(*id)) : "The registry", source.name,
      source.get_metric("last_log_index"), source.get_metric("last_log_term"),
      id ? "Admissions, releases and transfers that were committed after it are lost. Terminals "
           "then "
           "request again, and a user whose admission was acknowledged can be refused."
         : "Changes of customers that were confirmed after it are lost. `skylease status` then "
           "lists "
           "the served users that have no row.");
  for (const NodeState& replica : present) {
    if (get_log_position(replica) <= get_log_position(source)) continue;
    text += fmt::format(
        "{} has a newer log, but its disk writes are failing. Repair that disk first to keep it.\n",
        replica.name);
  }
  if (!absent.empty()) {
    text += fmt::format(
        "The absent replicas ({}) lose their later entries. Disks on this machine are set aside; "
        "the others are overwritten when they return.\n",
        describe_nodes(absent));
  }
  return text;
}

Group query_leaderless_group(const ClusterClient& client, GroupId id) {
  Group group = query_group(client, id);
  if (std::ranges::any_of(group.replicas,
                          [](const auto& each) { return each.has_flag("has_leader"); })) {
    throw InputError(fmt::format(
        "{} has a leader and needs no recovery; use `skylease replace` for a lost replica",
        get_group_name(id)));
  }
  return group;
}

}  // namespace

Nodes Group::list_members() const {
  const auto get_order = [](const NodeState& replica) {
    return std::tuple(replica.has_answered, get_log_position(replica), replica.member_index);
  };
  Nodes members;
  for (const NodeState& replica : replicas) {
    members.resize(std::max(members.size(), replica.slot + 1));
    if (get_order(replica) >= get_order(members[replica.slot])) members[replica.slot] = replica;
  }
  return members;
}

const NodeState* Group::find_leader() const {
  const NodeState* leader = nullptr;
  for (const NodeState& replica : replicas) {
    const bool is_newest = !leader || replica.get_metric("term") > leader->get_metric("term");
    if (replica.has_flag("ready") && is_newest) leader = &replica;
  }
  return leader;
}

std::string Group::describe_wait() const {
  const auto replica = std::ranges::find_if(replicas, &NodeState::has_answered);
  if (replica == replicas.end()) return "no replica is running";
  return replica->name + " reports: " + replica->status;
}

std::map<RegionId, Group> group_by_region(const Nodes& nodes) {
  std::map<RegionId, Group> groups;
  for (const NodeState& node : nodes) {
    if (node.get_address().role == Role::controller) groups[node.region].replicas.push_back(node);
  }
  return groups;
}

std::map<GroupId, Group> query_groups(const ClusterClient& client, const Nodes& replicas) {
  // The launcher that an upgrade is about to stop has no registry.
  SelectorList selectors{"controller:*"};
  if (!filter_nodes(replicas, Role::registry).empty()) selectors.emplace_back("registry:*");
  return group_replicas(client.select_nodes(selectors));
}

std::optional<std::string> find_quorum_risk(const ClusterClient& client, const Nodes& replicas,
                                            RestartDisk disk, DrainedVoters drained_voters) {
  const std::map<GroupId, Group> groups = query_groups(client, replicas);
  for (const NodeState& replica : replicas) {
    if (auto risk =
            find_restart_risk(groups.at(replica.get_group()), replica, disk, drained_voters))
      return risk;
  }
  return std::nullopt;
}

void restart_replicas(const ClusterClient& client, const Nodes& replicas, RestartDisk disk) {
  restart_and_catch_up(client, filter_nodes(replicas, std::not_fn(&NodeState::has_answered)), disk);
  for (Nodes remaining = filter_nodes(replicas, &NodeState::has_answered); !remaining.empty();) {
    remaining = client.refresh_nodes(remaining);  // Omits those that have been moved.
    Nodes round;
    for (const auto& [id, group] : group_replicas(remaining)) {
      round.push_back(std::ranges::min(
          group.replicas, {}, [](const NodeState& each) { return each.has_flag("leader"); }));
      std::erase_if(remaining, [&](const NodeState& each) { return each.key == round.back().key; });
    }
    client.wait_for([&] { return find_restart_blocker(client, round, disk); });
    run_while_drained(client, round, [&] { restart_and_catch_up(client, round, disk); });
  }
}

Recovery recover_group(const ClusterClient& client, GroupId id, bool accepts_data_loss) {
  query_leaderless_group(client, id);
  std::this_thread::sleep_for(leaderless_confirmation_time);
  const Group group = query_leaderless_group(client, id);
  const Nodes members = group.list_members();
  std::vector<std::size_t> indexes;
  for (const NodeState& member : members) indexes.push_back(member.member_index);
  Nodes present = filter_nodes(members, &NodeState::has_answered);
  const Nodes absent = filter_nodes(group.replicas, std::not_fn(&NodeState::has_answered));
  if (present.size() < group.get_majority_count()) {
    throw InputError(
        fmt::format("{} needs {} running replicas, even with empty disks; start more of {} "
                    "with `skylease restart` or `skylease up`",
                    get_group_name(id), group.get_majority_count(), describe_nodes(absent)));
  }
  // A replica cannot vote without storing the term. A slow disk is no reason to lose entries.
  std::ranges::stable_sort(present, std::greater(), [](const NodeState& replica) {
    return std::tuple(!replica.has_flag("disk_failing"), get_log_position(replica),
                      !replica.has_flag("disk_stalled"));
  });
  // Only the first voter's log matters.
  std::stable_partition(present.begin() + 1, present.end(), [](const NodeState& replica) {
    return !replica.has_flag("disk_failing") && !replica.has_flag("disk_stalled");
  });
  const std::string risk = describe_recovery_risk(id, present, absent);
  if (!accepts_data_loss) throw InputError("recovery needs --accept-data-loss.\n" + risk);
  fmt::print(stderr, "{}", risk);

  client.retire_replicas(filter_nodes(absent, &NodeState::is_local));
  // A leader needs the votes of all of an exact majority, so it has the most up-to-date log.
  const auto voters_end = present.begin() + group.get_majority_count();
  client.force_recovery(id, filter_nodes({voters_end, present.end()}, &NodeState::is_local), false,
                        indexes);
  client.force_recovery(id, filter_nodes({present.begin(), voters_end}, &NodeState::is_local), true,
                        indexes);
  const Nodes remote = filter_nodes(present, std::not_fn(&NodeState::is_local));
  if (!remote.empty())
    fmt::print(stderr, "run this command on the hosts of {} too\n", describe_nodes(remote));

  Recovery recovery{.absent_replicas = list_names(absent)};
  client.wait_for([&]() -> std::optional<std::string> {
    const Group current = query_group(client, id);
    const NodeState* const leader = current.find_leader();
    // A restarted replica notices a full disk only at its first write.
    for (const NodeState& voter : client.refresh_nodes(std::span(present.begin(), voters_end))) {
      if (!leader && voter.has_flag("disk_failing") && voters_end != present.end() &&
          !voters_end->has_flag("disk_failing")) {
        throw std::runtime_error(fmt::format(
            "{} cannot write to its disk; repair that, or repeat `recover` to use another replica",
            voter.name));
      }
    }
    if (!leader) return current.describe_wait();
    if (std::ranges::count(client.query_cluster().recovering_regions, id) > 0)
      return "the terminals have not requested again yet";
    recovery.leader = leader->name;
    recovery.term = static_cast<Term>(leader->get_metric("term"));
    return std::nullopt;
  });
  return recovery;
}

}  // namespace skylease::operations
