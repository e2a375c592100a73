#include "checker/ground_truth/quorum.hpp"

#include <map>

#include "history/history_reader.hpp"

namespace skylease::checker {
namespace {

constexpr Epoch planning_lead_epochs = 2;
/// The registry's leader records its term about once per second.
constexpr Duration registry_record_lifetime = 1500ms;

enum class Membership : std::uint8_t { learner, joining, member, replaced };

struct Replica {
  NodeAddress address;
  TimeSet gateway_times;
  std::vector<TimeSet> peer_times;  ///< By rank: when both can replicate to each other.
  std::set<Time> restarts;
  std::set<Time> empty_restarts;  ///< Those of `restarts` with an empty disk.
  std::set<Time> voting_times;    ///< Of its `VotingRecord`s.
  bool votes = true;
  bool has_lost_log = false;
  std::optional<Time> catch_up_start;
  std::size_t slot = 0;
  Membership membership = Membership::member;
  Time move_time = Time::min();  ///< From when a learner receives the log.

  bool is_counted() const {
    return membership == Membership::joining || membership == Membership::member;
  }
};

std::vector<Replica> make_replicas(const Network& network, const RunSummary& summary,
                                   const Connectivity& connectivity, const Region& region,
                                   Role role) {
  std::vector<Replica> replicas;
  for (const ControllerId id : region.replicas) {
    Replica& replica = replicas.emplace_back();
    replica.address = get_member_address(role, region, replicas.size() - 1);
    replica.slot = network.get_slot(region, replicas.size() - 1);
    if (replica.slot != replicas.size() - 1) {
      replica.membership = Membership::learner;
      replica.move_time = get_epoch_start(network.get_controller(id).addition->first_epoch);
    }
    replica.gateway_times = role == Role::registry
                                ? connectivity.get_running_times(replica.address)
                                : connectivity.get_gateway_reach_times(replica.address);
    for (std::size_t rank = 0; rank < region.replicas.size(); ++rank) {
      const NodeAddress peer = get_member_address(role, region, rank);
      replica.peer_times.push_back(connectivity.get_connected_times(replica.address, peer) -
                                   connectivity.get_disk_failure_times(replica.address) -
                                   connectivity.get_disk_failure_times(peer));
    }
    for (const TimeSpan dead : connectivity.get_fault_times(replica.address, "kill")) {
      replica.restarts.insert(dead.end);
      for (const FaultRecord* fault : connectivity.get_faults(replica.address)) {
        if (fault->empties_disk && dead.start <= fault->start && fault->start <= dead.end)
          replica.empty_restarts.insert(dead.end);
      }
    }
    for (const VotingRecord& record : summary.voting_replicas) {
      if (record.replica == replica.address) replica.voting_times.insert(record.time);
    }
  }
  return replicas;
}

bool can_lead(const Replica& candidate, std::span<const Replica> replicas, Time time) {
  // Only the most up-to-date log can win a comparison of all logs, and any replica can have it.
  bool is_fully_connected = true;
  std::set<std::size_t> slots;
  std::set<std::size_t> failed_slots;
  std::set<std::size_t> lost_slots;
  for (std::size_t rank = 0; rank < replicas.size(); ++rank) {
    const Replica& replica = replicas[rank];
    if (!replica.is_counted()) continue;
    is_fully_connected &= std::ranges::all_of(replicas, [&](const Replica& peer) {
      return !peer.is_counted() || peer.peer_times[rank].contains(time);
    });
    slots.insert(replica.slot);
    if (replica.has_lost_log) lost_slots.insert(replica.slot);
    if (!replica.votes || !candidate.peer_times[rank].contains(time))
      failed_slots.insert(replica.slot);
  }
  return candidate.is_counted() && candidate.gateway_times.contains(time) &&
         ((is_fully_connected && 2 * lost_slots.size() <= slots.size()) ||
          (candidate.votes && 2 * failed_slots.size() < slots.size()));
}

void complete_moves(std::span<Replica> replicas, Time time) {
  for (std::size_t rank = 0; rank < replicas.size(); ++rank) {
    Replica& replica = replicas[rank];
    if (replica.membership != Membership::joining || !replica.catch_up_start ||
        time - *replica.catch_up_start < replica_catch_up_time) {
      continue;
    }
    replica.membership = Membership::member;
    for (Replica& earlier : replicas.first(rank)) {
      if (earlier.slot == replica.slot) earlier.membership = Membership::replaced;
    }
  }
}

/// Applies the events at `time` and returns whether the group has a quorum from then on.
bool advance_group(std::span<Replica> replicas, Time time, const LeaderHistory& leaders) {
  const bool starts_term = leaders.term_starts.contains(time);
  for (Replica& replica : replicas) {
    if (replica.catch_up_start && time - *replica.catch_up_start >= replica_catch_up_time) {
      replica.votes = true;
    }
    if (replica.restarts.contains(time)) replica.votes = false;
    if (replica.voting_times.contains(time)) replica.votes = true;
    if (replica.empty_restarts.contains(time)) replica.has_lost_log = true;
    // A new term shows that the lost logs prevent no election, as after `recover`.
    if (replica.votes || starts_term) replica.has_lost_log = false;
  }
  complete_moves(replicas, time);
  std::vector<std::size_t> leader_ranks;
  for (std::size_t rank = 0; rank < replicas.size(); ++rank) {
    if (can_lead(replicas[rank], replicas, time)) leader_ranks.push_back(rank);
  }
  // Only the actual leader replicates its log.
  const auto is_follower = [&](std::size_t rank) {
    return !leaders.leading_times[rank].contains(time);
  };
  if (!std::ranges::all_of(leader_ranks, is_follower)) std::erase_if(leader_ranks, is_follower);
  for (Replica& replica : replicas) {
    const bool reaches_leader = std::ranges::any_of(
        leader_ranks, [&](std::size_t rank) { return replica.peer_times[rank].contains(time); });
    if (!reaches_leader || time < replica.move_time) {
      replica.catch_up_start.reset();
    } else if (!replica.catch_up_start) {
      replica.catch_up_start = time;
      if (replica.membership == Membership::learner) replica.membership = Membership::joining;
    }
  }
  return !leader_ranks.empty();
}

bool has_several_failures(const Network& network, const Connectivity& connectivity,
                          std::span<const Replica> replicas, Time time) {
  const auto has_failed = [&](NodeAddress node) {
    return connectivity.get_disk_failure_times(node).contains(time) ||
           std::ranges::any_of(connectivity.get_faults(node), [&](const FaultRecord* fault) {
             return is_failure(*fault) && TimeSpan{fault->start, fault->end}.contains(time);
           });
  };
  std::vector<ZoneId> zones;
  for (const Replica& replica : replicas) {
    if (replica.is_counted() && (!replica.votes || has_failed(replica.address))) {
      zones.push_back(network.get_controller(*network.find_placement(replica.address)).zone);
    }
  }
  for (std::uint32_t index = 0; index < network.gateways.size(); ++index) {
    if (has_failed({Role::gateway, index})) zones.push_back(network.gateways[index].zone);
  }
  if (network.zones.size() < 3) return zones.size() > 1;
  return std::set(zones.begin(), zones.end()).size() > 1;
}

/// Returns by rank when each replica of `region` planned.
std::vector<TimeSet> read_leading_times(const RunHistory& history, const Region& region) {
  std::vector<TimeSet> leading_times(region.replicas.size());
  if (history.summary.faults.empty()) return leading_times;
  for (const RecordFile& file : history.files) {
    const auto replica = std::ranges::find(region.replicas, to_id<ControllerId>(file.node.index));
    if (file.node.role != Role::controller || replica == region.replicas.end()) continue;
    HistoryReader(file).visit_rows<EpochRecord>([&](const EpochRecord& pass) {
      const Time start = get_epoch_start(pass.epoch - planning_lead_epochs);
      leading_times[replica - region.replicas.begin()].add_span({start, start + epoch_duration});
    });
  }
  return leading_times;
}

TimeSet unite_times(std::span<const TimeSet> sets) {
  TimeSet times;
  for (const TimeSet& set : sets) times |= set;
  return times;
}

std::map<std::pair<RegionId, Term>, Time> find_term_starts(const RunHistory& history) {
  if (std::ranges::none_of(history.summary.faults, &FaultRecord::empties_disk)) return {};
  std::map<std::pair<RegionId, Term>, Time> starts;
  for (const RecordFile& file : history.files) {
    if (file.node.role != Role::access_node) continue;
    HistoryReader(file).visit_rows<PlanRecord>([&](const PlanRecord& plan) {
      if (plan.result != PlanResult::accepted) return;
      Time& start = starts.try_emplace({plan.region, plan.term}, plan.time).first->second;
      start = std::min(start, plan.time);
    });
  }
  return starts;
}

}  // namespace

std::vector<LeaderHistory> read_region_leaders(const RunHistory& history, const Network& network) {
  std::vector<LeaderHistory> leaders;
  leaders.reserve(network.regions.size());
  for (const Region& region : network.regions)
    leaders.push_back({read_leading_times(history, region)});
  for (const auto& [key, start] : find_term_starts(history)) {
    if (const std::size_t index = to_index(key.first); index < leaders.size())
      leaders[index].term_starts.insert(start);
  }
  return leaders;
}

LeaderHistory read_registry_leaders(const RunHistory& history, const Network& network) {
  LeaderHistory leaders{std::vector<TimeSet>(network.get_registry_layout().replicas.size())};
  for (const RecordFile& file : history.files) {
    if (file.node.role != Role::registry || file.node.index >= leaders.leading_times.size())
      continue;
    std::optional<std::uint64_t> term;
    HistoryReader(file).visit_rows<AssignmentRecord>([&](const AssignmentRecord& row) {
      leaders.leading_times[file.node.index].add_span(
          {row.time, row.time + registry_record_lifetime});
      if (std::exchange(term, row.assignment) != row.assignment)
        leaders.term_starts.insert(row.time);
    });
  }
  return leaders;
}

QuorumHistory replay_quorum(const Network& network, const RunSummary& summary,
                            const Connectivity& connectivity, const Region& region,
                            const LeaderHistory& leaders, Role role) {
  std::set<Time> event_times = {summary.end};
  const auto add_event = [&](Time time) {
    if (time < summary.end) event_times.insert({time, time + replica_catch_up_time});
  };
  std::ranges::for_each(leaders.term_starts, add_event);
  for (const TimeSet& times : leaders.leading_times) {
    for (const auto [start, end] : times) std::ranges::for_each(std::array{start, end}, add_event);
  }
  for (const FaultRecord& fault : summary.faults) {
    add_event(fault.start);
    add_event(std::min(fault.end, summary.end) + fault.sync_duration);
  }
  for (const VotingRecord& record : summary.voting_replicas) event_times.insert(record.time);
  std::vector<Replica> replicas = make_replicas(network, summary, connectivity, region, role);
  for (const Replica& replica : replicas) {
    if (replica.membership != Membership::learner) continue;
    for (const Time time : {replica.move_time, replica.move_time + replica_catch_up_time})
      event_times.insert(std::min(time, summary.end));
  }
  QuorumHistory quorum{.eligible_times = std::vector<TimeSet>(replicas.size())};
  for (Time time{}; time < summary.end;) {
    const Time next_time = *event_times.upper_bound(time);
    if (!advance_group(replicas, time, leaders) &&
        has_several_failures(network, connectivity, replicas, time)) {
      quorum.excused_times.add_span({time, next_time});
    }
    for (std::size_t rank = 0; rank < replicas.size(); ++rank) {
      if (can_lead(replicas[rank], replicas, time)) {
        quorum.eligible_times[rank].add_span({time, next_time});
      }
    }
    time = next_time;
  }
  const TimeSet led_times = unite_times(leaders.leading_times);
  for (std::size_t rank = 0; rank < replicas.size(); ++rank) {
    quorum.leader_times.push_back(quorum.eligible_times[rank] -
                                  (led_times - leaders.leading_times[rank]));
  }
  return quorum;
}

TimeSet find_no_registry_times(const Connectivity& connectivity, const Region& region,
                               const QuorumHistory& quorum, const QuorumHistory& registry_quorum) {
  TimeSet times = registry_quorum.excused_times;
  for (std::size_t rank = 0; rank < quorum.leader_times.size(); ++rank) {
    for (std::uint32_t index = 0; index < registry_quorum.leader_times.size(); ++index) {
      const NodeAddress leader = to_address(region.replicas[rank]);
      TimeSet cut_times = quorum.leader_times[rank] & registry_quorum.leader_times[index];
      for (std::uint32_t relay = 0; relay < registry_quorum.leader_times.size(); ++relay) {
        cut_times = cut_times - (connectivity.get_connected_times(leader, {Role::registry, relay}) &
                                 connectivity.get_connected_times({Role::registry, relay},
                                                                  {Role::registry, index}));
      }
      times |= cut_times;
    }
  }
  return times;
}

TimeSet find_slow_quorum_times(const Network& network, const RunHistory& history,
                               const Region& region, const LeaderHistory& leaders) {
  RunSummary summary = history.summary;
  const auto is_slow_disk = [](const FaultRecord& fault) { return fault.action == "slow_disk"; };
  if (std::erase_if(summary.faults, is_slow_disk) == 0) return {};
  return unite_times(leaders.leading_times) -
         replay_quorum(network, summary, Connectivity(network, summary), region, leaders)
             .excused_times;
}

TimeSet find_isolated_times(const Connectivity& connectivity, const Region& region,
                            const QuorumHistory& quorum, NodeAddress access_node) {
  TimeSet quorum_times;
  TimeSet reached_times;
  for (std::size_t rank = 0; rank < region.replicas.size(); ++rank) {
    quorum_times |= quorum.eligible_times[rank];
    reached_times |= quorum.eligible_times[rank] &
                     connectivity.get_relay_times(access_node, to_address(region.replicas[rank]));
  }
  return quorum_times - reached_times;
}

}  // namespace skylease::checker
