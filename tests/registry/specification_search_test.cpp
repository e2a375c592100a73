// Random changes of the specification during random faults. SKYLEASE_REGISTRY_FIRST_SEED and
// SKYLEASE_REGISTRY_SEED_COUNT select the seeds. See journal/specification.md.
#include <gmock/gmock.h>

#include <ranges>

#include "controller/controller.hpp"
#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "registry/changing_cluster.hpp"
#include "registry/registry_node.hpp"
#include "registry/search_seeds.hpp"
#include "scenario/host_placement.hpp"
#include "specification/layout_policy.hpp"

namespace skylease {
namespace {

using namespace specification;
using Operation = FaultCommand::Operation;

constexpr Time fault_end = 40s;
constexpr Time healing_end = 120s;

class SpecificationSearchTest : public testing::TestWithParam<int> {
 protected:
  /// An operator's change, as a test of whether a scenario has it.
  struct Command {
    std::function<bool(const Scenario&)> is_applied;
    ProposalResult result = ProposalResult::unknown;
    PartKind kind{};
    std::string value;
    std::uint64_t newest_read_version = 0;
  };

  explicit SpecificationSearchTest(bool has_joined_host = false)
      : cluster(random, has_joined_host) {}

  Duration draw_duration(double min_s, double max_s) {
    return from_seconds(random.draw_uniform(min_s, max_s));
  }
  const Network& get_network() const { return cluster.get_newest().network; }

  void propose_value(VirtualMachine& machine, PartKind kind, std::string value,
                     std::function<bool(const Scenario&)> is_applied) {
    const Versions base = get_base_versions(machine.scenario);
    Command& command = commands.emplace_back(
        Command{.is_applied = std::move(is_applied),
                .kind = kind,
                .value = value,
                .newest_read_version =
                    std::max(machine.scenario.network_version, machine.scenario.layout_version)});
    machine.client->propose_value({random.draw_bits(), kind, std::move(value), base,
                                   cluster.get_time() + draw_duration(0.3, 5),
                                   [&command](ProposalResult result) { command.result = result; }});
  }

  /// Adds a cell. A large catalogue makes the value need several slices.
  void start_apply(VirtualMachine& machine) {
    Scenario scenario = machine.scenario;
    const std::string name = "cell" + std::to_string(commands.size());
    scenario.ground_cells.push_back({.name = name,
                                     .position = to_position({40, random.draw_uniform(0, 90)}),
                                     .lifetime = {get_epoch(cluster.get_time() + 20s)},
                                     .revision = ++scenario.revision});
    std::string catalog(random.draw_bernoulli(0.2) ? 2 * max_slice_bytes : 3000, '\0');
    for (char& byte : catalog) byte = static_cast<char>(random.draw_bits());
    propose_value(machine, network_part, encode_network(scenario, catalog),
                  [name](const Scenario& last) {
                    return std::ranges::count(last.ground_cells, name, &GroundCell::name) > 0;
                  });
  }

  void start_layout_change(VirtualMachine& machine) {
    const Network& network = machine.network;
    const std::size_t region = random.draw_index(network.regions.size());
    // The time makes the change unique, and so does the unused address in a split.
    LayoutChange change{.at = cluster.get_time() - Duration(commands.size())};
    if (network.regions.size() < 4 && random.draw_bernoulli(0.3)) {
      change = {.action = LayoutAction::split,
                .region = static_cast<std::uint32_t>(region),
                .address = std::to_string(commands.size())};
    } else if (region > 0 || moves_registry) {
      const std::vector<ControllerId> latest =
          list_latest_replicas(network, network.regions[region]);
      change.replicas = {network.get_controller(latest[random.draw_index(latest.size())]).name};
    } else {
      return;
    }
    propose_layout_change(machine, change);
  }

  void propose_layout_change(VirtualMachine& machine, const LayoutChange& change) {
    Scenario scenario = machine.scenario;
    Network network = machine.network;
    try {
      append_layout_change(change, scenario, network);
    } catch (const InputError&) {
      return;  // The region is not active yet, or has one tile.
    }
    propose_value(machine, layout_part, encode_layout(scenario), [change](const Scenario& last) {
      return std::ranges::count(last.changes, change) > 0;
    });
  }

  void start_random_command() {
    VirtualMachine& machine = machines[random.draw_index(machines.size())];
    if (!machine.client) return;
    const double choice = random.draw_uniform(0, 1);
    if (choice < 0.08) return start_apply(machine);
    if (choice < 0.16) return start_layout_change(machine);
    // Few values, so that the operator also returns to earlier keys.
    if (choice < 0.2) key_file[0] = 1 + random.draw_index(3);
    if (!machine.is_disk_full) machine.disk.keys.begin_rotation(key_file, key_file);
  }

  bool is_voting(NodeAddress replica) const {
    return cluster.find_node(replica) && cluster.find_node(replica)->get_metrics().at("voting") > 0;
  }

  /// Whether no move or split is in progress, and each group has a majority of voters elsewhere.
  bool can_lose_disks(std::size_t machine_index) const {
    for (const Region& region : get_network().regions) {
      if (region.first_epoch == Region::inactive) return false;
      std::size_t member_count = 0;
      std::size_t local_count = 0;
      for (std::size_t index = 0; index < region.replicas.size(); ++index) {
        const NodeAddress node = to_address(region.replicas[index]);
        if (get_network().controllers[node.index].is_removed) continue;
        if (!is_voting(node) || (&region == &get_network().get_registry_layout() &&
                                 !is_voting(get_member_address(Role::registry, region, index))))
          return false;
        ++member_count;
        local_count += cluster.get_newest().get_host_index(node) == machine_index;
      }
      if (member_count > get_network().count_slots(region) || 2 * local_count > member_count)
        return false;
    }
    return true;
  }

  /// The machine returns with the caches of its first start, or of its last backup. Its keys are
  /// current, because `restore --replace-host` copies them.
  void lose_disks(std::size_t index) {
    VirtualMachine& machine = machines[index];
    cluster.stop_machine(index);
    const bool is_empty = random.draw_bernoulli(0.5);
    cluster.execute_command(is_empty ? Operation::erase_disk : Operation::revert_disk,
                            machine.nodes);
    const Parts& parts = is_empty ? first_parts : backup_parts[index];
    machine.disk.parts[network_part] = parts[network_part];
    machine.disk.parts[layout_part] = parts[layout_part];
  }

  void inject_random_fault() {
    const std::size_t index = random.draw_index(machines.size());
    VirtualMachine& machine = machines[index];
    if (!machine.client || repairs.contains(index)) return;
    const double choice = random.draw_uniform(0, 1);
    if (choice < 0.2) {
      backup_parts[index] = machine.disk.parts;
      return cluster.execute_command(Operation::copy_disk, machine.nodes);
    }
    if (choice < 0.5 && index > 0 && repairs.empty() && can_lose_disks(index)) {
      lose_disks(index);
    } else if (choice < 0.6) {
      cluster.stop_machine(index);
    } else if (choice < 0.8) {
      cluster.set_cut(index, true);
    } else {
      machine.is_disk_full = true;
    }
    repairs[index] = cluster.get_time() + draw_duration(0.2, 7);
  }

  void repair_machines() {
    std::erase_if(repairs, [this](const auto& entry) {
      const auto [index, time] = entry;
      if (cluster.get_time() < time) return false;
      machines[index].is_disk_full = false;
      machines[index].client ? cluster.set_cut(index, false) : cluster.start_machine(index);
      return true;
    });
  }

  /// A version has one value, and a later layout or network continues each earlier one.
  void check_single_history() {
    for (const VirtualMachine& machine : machines) {
      if (!machine.client) continue;
      for (const PartKind kind : part_kinds) {
        const wire::SpecificationPart& part = machine.client->get_parts()[kind];
        const auto [entry, is_new] = values.try_emplace({kind, part.version()}, part.value());
        ASSERT_TRUE(entry->second == part.value()) << "version " << part.version();
      }
      ASSERT_TRUE(is_continuation(machine.scenario, cluster.get_newest().scenario));
    }
  }

  /// All machines always place a node on the same one, so that none runs twice or nowhere.
  void check_placement() {
    for (const VirtualMachine& machine : machines) {
      for (const NodeAddress node : list_all_nodes(machine.network)) {
        const std::size_t host_index = find_node_host(machine.scenario, machine.network, node);
        ASSERT_EQ(host_index, host_indexes.try_emplace(node, host_index).first->second)
            << get_node_name(machine.network, node);
      }
    }
  }

  void check_keys() const {
    for (const VirtualMachine& sender : machines) {
      for (const VirtualMachine& receiver : machines)
        ASSERT_TRUE(receiver.disk.keys.accepts_key(sender.disk.keys.get_status().signing_id()));
    }
  }

  /// A machine whose disk is full still answers, so no region or replica that it has not stored
  /// may come into use.
  void check_acknowledgements() {
    const std::vector<LayoutChange>& changes = cluster.get_newest().scenario.changes;
    for (; checked_change_count < changes.size(); ++checked_change_count) {
      const LayoutChange& change = changes[checked_change_count];
      if (change.action != LayoutAction::activate_region || !are_contacts_reliable) continue;
      for (const VirtualMachine& machine : machines) {
        Scenario stored = machine.scenario;
        load_layout(machine.disk.parts[layout_part], stored);
        EXPECT_GT(make_network(stored, cluster.get_newest().world).regions.size(), change.region);
      }
    }
  }

  bool has_converged() const {
    return std::ranges::all_of(machines, [this](const VirtualMachine& machine) {
      const wire::ClusterStatus* const status =
          machine.client ? machine.reporter->find_cluster_status(cluster.get_time()) : nullptr;
      return status && status->unfinished_change().empty() && status->differences().empty() &&
             machine.scenario.layout_version == cluster.get_newest().scenario.layout_version &&
             machine.disk.keys.list_run_keys() == std::vector{key_file};
    });
  }

  /// Returns what a group lacks, or how many users the ledgers have, as one string.
  std::string describe_groups() const {
    std::set<UserId> users;
    for (const Region& region : get_network().regions) {
      for (const ControllerId id : list_latest_replicas(get_network(), region)) {
        const std::size_t index = std::ranges::find(region.replicas, id) - region.replicas.begin();
        if (!is_voting(to_address(id)) ||
            (&region == &get_network().get_registry_layout() &&
             !is_voting(get_member_address(Role::registry, region, index))))
          return get_network().get_controller(id).name + " or its registry replica does not vote";
        const std::optional<LeaderAudit> audit = audit_leader(*cluster.find_node(to_address(id)));
        for (const LedgerRecord& row : audit ? audit->rows : std::vector<LedgerRecord>()) {
          if (row.in_ledger && !users.insert(row.user).second) return "a user is in two ledgers";
        }
      }
    }
    return std::to_string(users.size()) + " users";
  }

  template <typename Injector>
  void run_search(const Injector& inject_fault) {
    const std::string expected_groups = std::to_string(get_network().user_count) + " users";
    while (cluster.get_time() < fault_end ||
           (cluster.get_time() < healing_end &&
            !(has_converged() && describe_groups() == expected_groups))) {
      cluster.run_step();
      repair_machines();
      if (cluster.get_time() > 1s && cluster.get_time() < fault_end - 8s) {
        start_random_command();
        if (random.draw_bernoulli(0.08)) inject_fault();
      } else if (cluster.get_time() >= fault_end - 1s) {
        for (VirtualMachine& machine : machines)
          machine.disk.keys.begin_rotation(key_file, key_file);
      }
      ASSERT_NO_FATAL_FAILURE(check_single_history());
      ASSERT_NO_FATAL_FAILURE(check_placement());
      ASSERT_NO_FATAL_FAILURE(check_keys());
      check_acknowledgements();
    }
    ASSERT_THAT(cluster.list_node_failures(), testing::IsEmpty());
    const wire::ClusterStatus* const status =
        machines[0].client->find_cluster_status(cluster.get_time());
    EXPECT_TRUE(has_converged()) << (status ? status->unfinished_change() : "no leader");
    EXPECT_EQ(describe_groups(), expected_groups);
    for (const Command& command : commands) {
      if (command.result == ProposalResult::unknown) continue;
      EXPECT_EQ(command.is_applied(cluster.get_newest().scenario),
                command.result == ProposalResult::committed);
    }
    EXPECT_GT(std::ranges::count(commands, ProposalResult::committed, &Command::result), 0);
  }

  /// Restarts the registry from earlier disks, as `restore` and `recover` do.
  void roll_back_registry(const std::vector<NodeAddress>& members) {
    cluster.execute_command(Operation::kill, members);
    cluster.execute_command(Operation::revert_disk, members);
    cluster.execute_command(Operation::restart, members);
    cluster.run_step();
    for (const NodeAddress member : members) {
      cluster.call_node(member, [&] {
        dynamic_cast<registry::RegistryNode&>(*cluster.find_node(member))
            .raise_term(cluster.get_time().count());
      });
    }
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  ChangingCluster cluster;
  std::deque<VirtualMachine>& machines = cluster.get_machines();
  Parts first_parts = machines[0].disk.parts;
  std::vector<Parts> backup_parts{machines.size(), first_parts};
  runtime::Key key_file{1};
  bool moves_registry = true;
  bool are_contacts_reliable = false;
  std::deque<Command> commands;
  std::map<std::size_t, Time> repairs;  ///< By machine.
  std::map<std::pair<PartKind, std::uint64_t>, std::string> values;
  std::map<NodeAddress, std::size_t> host_indexes;
  std::size_t checked_change_count = 0;
};

TEST_P(SpecificationSearchTest, FailedMachinesLoseNoChangeAndConverge) {
  run_search([this] { inject_random_fault(); });
}

TEST_P(SpecificationSearchTest, ProceduresWaitForMachinesThatCannotWrite) {
  are_contacts_reliable = true;
  run_search([this] {
    const std::size_t index = random.draw_index(machines.size());
    machines[index].is_disk_full = true;
    repairs[index] = cluster.get_time() + draw_duration(0.2, 7);
  });
}

TEST_P(SpecificationSearchTest, RestoredRegistryImportsTheNewestCache) {
  moves_registry = false;
  std::vector<NodeAddress> members;
  for (std::uint32_t index = 0; index < get_network().get_node_count(Role::registry); ++index)
    members.push_back({Role::registry, index});
  bool has_backup = false;
  run_search([&] {
    if (!std::exchange(has_backup, true))
      return cluster.execute_command(Operation::copy_disk, members);
    // A change that only some caches have can be lost, so all get it first.
    for (int round = 0; round < 2; ++round) {
      for (std::size_t index = 0; index < machines.size(); ++index) {
        machines[(index + 1) % machines.size()].client->merge_cache(
            machines[index].client->describe_cache(Versions{}));
      }
    }
    roll_back_registry(members);
  });
}

class OverlappingCommandSearchTest : public SpecificationSearchTest {
 protected:
  OverlappingCommandSearchTest() : SpecificationSearchTest(/*has_joined_host=*/true) {}

  /// Retires the joined machine, or joins it again.
  void start_host_change(VirtualMachine& machine) {
    HostSpec host = machine.scenario.hosts.back();
    host.roles = {Role::controller, Role::access_node};
    LayoutChange change =
        is_retired(host, machine.scenario.changes)
            ? make_join_change(host)
            : LayoutChange{.action = LayoutAction::retire_host, .host = host.name};
    change.at = cluster.get_time() - Duration(commands.size());
    change.network_revision = machine.scenario.revision;
    propose_layout_change(machine, change);
  }

  void replace_disks(std::size_t index) {
    if (index == 0 || !repairs.empty() || !can_lose_disks(index)) return;
    lose_disks(index);
    repairs[index] = cluster.get_time();
  }

  void start_command(std::size_t index) {
    VirtualMachine& machine = machines[index];
    if (!machine.client) return;
    const double choice = random.draw_uniform(0, 1);
    if (choice < 0.4) return start_apply(machine);
    if (choice < 0.8) return start_host_change(machine);
    choice < 0.9 ? start_layout_change(machine) : replace_disks(index);
  }
};

TEST_P(OverlappingCommandSearchTest, PairsOfCommandsPlaceEachNodeOnce) {
  run_search([this] {
    for (int count = 0; count < 2; ++count) start_command(random.draw_index(machines.size()));
    // This pair conflicts in the placement of the new cell.
    VirtualMachine& first = machines[random.draw_index(machines.size())];
    VirtualMachine& second = machines[random.draw_index(machines.size())];
    if (!first.client || !second.client) return;
    start_host_change(first);
    start_apply(second);
  });
  // All parts get their versions from one counter.
  std::map<std::uint64_t, std::pair<PartKind, std::string>> commits;
  for (const auto& [key, value] : values) {
    if (key.first != keys_part && key.second >= first_committed_version)
      commits[key.second] = {key.first, value};
  }
  for (const Command& command : commands) {
    const auto is_own = [&](const auto& commit) {
      return commit.second.first == command.kind && commit.second.second == command.value;
    };
    if (std::ranges::none_of(commits, is_own)) continue;
    const auto next = commits.upper_bound(command.newest_read_version);
    EXPECT_TRUE(next != commits.end() && is_own(*next)) << "a change has skipped another one";
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingCommandSearchTest, list_search_seeds(),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seeds, SpecificationSearchTest, list_search_seeds(),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace skylease
