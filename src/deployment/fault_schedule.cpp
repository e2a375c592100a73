#include "deployment/fault_schedule.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/range/iterator_range.hpp>
#include <set>
#include <utility>

#include "deployment/nodes.hpp"
#include "deployment/time_window.hpp"
#include "scenario/selector.hpp"

namespace skylease {
namespace {

using Operation = FaultCommand::Operation;

std::string get_action_name(FaultAction action) {
  return std::string(fault_action_names[to_index(action)]);
}

wire::RelayCondition make_relay_condition(const RelaySpec& spec) {
  wire::RelayCondition condition;
  *condition.mutable_window() = make_time_window(spec.start, spec.end);
  const auto to_microseconds = [](double value_ms) { return from_seconds(value_ms / 1e3).count(); };
  if (spec.delay_ms) {
    condition.set_min_delay_us(to_microseconds(spec.delay_ms->low));
    condition.set_max_delay_us(to_microseconds(spec.delay_ms->high));
  }
  if (spec.loss) {
    condition.set_loss(*spec.loss);
  }
  if (spec.radio_loss) {
    condition.set_radio_loss(*spec.radio_loss);
  }
  if (spec.duplicate) {
    condition.set_duplicate(*spec.duplicate);
  }
  if (spec.reorder) {
    condition.set_reorder(*spec.reorder);
  }
  if (spec.reorder_ms) {
    condition.set_reorder_us(to_microseconds(*spec.reorder_ms));
  }
  return condition;
}

}  // namespace

FaultSchedule::FaultSchedule(const Deployment& deployment, ClusterObserver& observer)
    : deployment_(deployment),
      resolver_(deployment, observer, [this](NodeAddress node) { return is_live(node); }) {
  for (const FaultSpec& spec : deployment.scenario.faults) {
    faults_.push_back({spec, faults_.size(), resolver_.find_candidates(spec.target, spec.at)});
  }
  for (Fault& fault : faults_) {
    schedule_fault(fault);
  }
  for (std::size_t index = 0; index < deployment.scenario.relay.size(); ++index) {
    schedule_relay_entry(index);
  }
}

wire::NodeConditions FaultSchedule::get_conditions(NodeAddress node) const {
  wire::NodeConditions conditions;
  for (const auto& [index, condition] : relay_conditions_) {
    *conditions.add_relay() = condition;
  }
  for (const Fault& fault : faults_) {
    if (fault.spec.action == FaultAction::replay && fault.candidates.contains(node)) {
      *conditions.add_capture_windows() =
          make_time_window(fault.spec.window_start, fault.spec.window_end);
    }
  }
  for (const auto& [address, effect] : boost::make_iterator_range(effects_.equal_range(node))) {
    const FaultSpec& spec = effect.fault->spec;
    if (spec.action == FaultAction::cut) {
      wire::CutCondition& cut = *conditions.add_cuts();
      *cut.mutable_peers() = effect.fault->peer_filter;
      cut.set_inbound(spec.direction != CutDirection::out);
      cut.set_outbound(spec.direction != CutDirection::in);
    } else if (spec.action == FaultAction::hold) {
      wire::HoldCondition& hold = *conditions.add_holds();
      *hold.mutable_window() = make_time_window(spec.at, effect.scheduled_end);
      hold.set_delivery_us(std::max(spec.deliver_at, effect.scheduled_end).count());
    } else if (spec.action == FaultAction::clock_step) {
      conditions.set_clock_offset_us(conditions.clock_offset_us() + spec.clock_offset.count());
    } else if (spec.action == FaultAction::slow_disk) {
      conditions.set_sync_us(std::max(conditions.sync_us(), spec.sync_duration.count()));
    } else if (spec.action == FaultAction::full_disk) {
      conditions.set_disk_full(true);
    } else if (spec.action == FaultAction::drain) {
      conditions.set_draining(true);
    } else if (spec.action == FaultAction::slow_cpu) {
      wire::CpuLimit& limit = *conditions.add_cpu_limits();
      limit.set_share(spec.cpu_share);
      limit.set_end_us(effect.scheduled_end.count());
    }
  }
  std::ranges::stable_sort(*conditions.mutable_cpu_limits(), {}, &wire::CpuLimit::share);
  return conditions;
}

std::vector<FaultCommand> FaultSchedule::take_commands(Time now) {
  now_ = now;
  steps_.extract(steps_.begin()).mapped()();
  return std::exchange(commands_, {});
}

NodeSet FaultSchedule::inject_fault(FaultSpec spec, Time now) {
  Fault& fault = append_fault(std::move(spec), now);
  if (fault.spec.action == FaultAction::rerequest) return repeat_requests(fault.spec);
  return start_fault(fault, resolve_targets(fault.spec, now));
}

NodeSet FaultSchedule::inject_fault(FaultSpec spec, const NodeSet& targets, Time now) {
  return start_fault(append_fault(std::move(spec), now), targets);
}

void FaultSchedule::add_fault(FaultSpec spec, Time now) {
  Fault& fault = append_fault(std::move(spec), now);
  fault.candidates = find_candidates(fault.spec, fault.spec.at);
  if (fault.spec.action == FaultAction::replay) {
    steps_.emplace(now, [this, &fault] {
      for (const NodeAddress node : fault.candidates)
        send_control(node, make_conditions_control(node));
    });
  }
  schedule_fault(fault);
}

NodeSet FaultSchedule::end_faults(const NodeSet& nodes,
                                  const std::function<bool(FaultAction)>& matches, Time now) {
  NodeSet affected;
  for (const auto& entry : effects_) {
    if (!nodes.contains(entry.first) || !matches(entry.second.fault->spec.action)) continue;
    steps_.emplace(now, [this, entry] { end_effect(*entry.second.fault, entry.first); });
    affected.insert(entry.first);
  }
  return affected;
}

/// The cut of a machine includes its terminal hosts.
NodeSet FaultSchedule::resolve_selectors(const FaultSpec& spec, const SelectorList& selectors,
                                         Time time) {
  NodeSet nodes;
  std::set<std::size_t> host_indexes;
  for (const std::string& text : selectors) {
    NodeSet matches = resolver_.resolve_selectors({text}, time);
    const SelectorKind kind = parse_selector(text).value().kind;
    if (spec.action == FaultAction::cut &&
        (kind == SelectorKind::host || kind == SelectorKind::host_of)) {
      for (const NodeAddress node : matches) host_indexes.insert(deployment_.get_host_index(node));
    }
    nodes.merge(matches);
  }
  for (const NodeAddress node : deployment_.nodes) {
    if (node.role == Role::terminal_host && !host_indexes.empty() &&
        host_indexes.contains(deployment_.get_host_index(node)))
      nodes.insert(node);
  }
  return nodes;
}

NodeSet FaultSchedule::resolve_targets(const FaultSpec& spec, Time time) {
  NodeSet targets = resolve_selectors(spec, spec.target, time);
  if (spec.action == FaultAction::drain)
    targets.merge(select_host_instances(deployment_, spec.target));
  for (const NodeAddress node : resolve_selectors(spec, spec.except, time)) {
    targets.erase(node);
  }
  return targets;
}

std::vector<std::string> FaultSchedule::list_actions(NodeAddress node) const {
  std::vector<std::string> actions;
  for (const auto& [address, effect] : boost::make_iterator_range(effects_.equal_range(node))) {
    actions.push_back(get_action_name(effect.fault->spec.action));
  }
  return actions;
}

FaultSchedule::Fault& FaultSchedule::append_fault(FaultSpec spec, Time now) {
  now_ = now;
  for (Time* const time :
       {&spec.at, &spec.disk_at, &spec.deliver_at, &spec.window_start, &spec.window_end}) {
    *time += now;
  }
  return faults_.emplace_back(
      Fault{.spec = std::move(spec), .index = faults_.size(), .host_index = injection_host_index_});
}

void FaultSchedule::schedule_fault(Fault& fault) {
  const FaultSpec& spec = fault.spec;
  if (spec.action == FaultAction::rerequest) {
    steps_.emplace(spec.at, [this, &spec] { repeat_requests(spec); });
    return;
  }
  if (spec.action == FaultAction::kill && spec.disk == RestartDisk::old) {
    steps_.emplace(spec.disk_at, [this, &fault] { copy_disks(fault); });
  }
  steps_.emplace(
      spec.at, [this, &fault] { start_fault(fault, resolve_targets(fault.spec, fault.spec.at)); });
}

void FaultSchedule::schedule_relay_entry(std::size_t index) {
  const RelaySpec& spec = deployment_.scenario.relay[index];
  const Time start = std::max(spec.start, Time::zero());
  if (!depends_on_cluster_state(spec.target)) {
    start_relay_entry(index, start);
    return;
  }
  steps_.emplace(start, [this, index, start] {
    start_relay_entry(index, start);
    for (const NodeAddress node : deployment_.nodes) {
      send_control(node, make_conditions_control(node));
    }
  });
}

void FaultSchedule::start_relay_entry(std::size_t index, Time time) {
  const RelaySpec& spec = deployment_.scenario.relay[index];
  wire::RelayCondition& condition = relay_conditions_[index] = make_relay_condition(spec);
  if (std::ranges::count(spec.target, "*") > 0) {
    return;
  }
  const NodeSet targets = resolver_.resolve_selectors(spec.target, time);
  *condition.mutable_targets() = make_node_filter(targets);
  if (targets.empty()) {
    add_miss(fmt::format("relay entry {} at {} s: target = {} matched no node", index + 1,
                         to_seconds(time), spec.target),
             resolver_.find_candidates(spec.target, time));
  }
}

/// The target is not known yet, so every candidate's disk is copied.
void FaultSchedule::copy_disks(const Fault& fault) {
  for (const NodeAddress node : fault.candidates) {
    if (is_replica(node.role)) {
      add_command({Operation::copy_disk, node, fault.index});
    }
  }
}

/// Returns the terminal hosts of the populations.
NodeSet FaultSchedule::repeat_requests(const FaultSpec& spec) {
  NodeSet hosts;
  for (const std::string& selector : spec.target) {
    const std::size_t index =
        get_population_index(deployment_.scenario, parse_selector(selector).value().argument);
    records_.push_back({now_, now_ + spec.spread, get_action_name(spec.action), selector});

    const std::vector<NodeAddress> population_hosts = deployment_.list_terminal_hosts(index);
    wire::NodeControl control;
    control.set_repeat_requests(index);
    for (int host_index = 0; const NodeAddress host : population_hosts) {
      const Time time = spec.at + spec.spread * host_index++ / std::ssize(population_hosts);
      steps_.emplace(time, [=, this] { send_control(host, control); });
      hosts.insert(host);
    }
  }
  return hosts;
}

NodeSet FaultSchedule::start_fault(Fault& fault, const NodeSet& targets) {
  const FaultSpec& spec = fault.spec;
  resolver_.set_fault_targets(spec.name, targets);
  if (targets.empty()) {
    report_miss(fault, "target", spec.target);
    return {};
  }
  if (spec.action == FaultAction::cut && !resolve_peers(fault, targets)) {
    report_miss(fault, "peer", spec.peer);
    return {};
  }
  const std::int64_t target_count = std::ssize(targets);
  for (std::int64_t index = 0; index < target_count; ++index) {
    const Time start = spec.at + spec.spread * index / target_count;
    const Time end =
        spec.duration
            ? std::max(start, spec.at + *spec.duration + spec.end_spread * index / target_count)
            : infinite_time;
    const NodeAddress node = *targets.nth(index);
    if (fault.host_index && deployment_.get_host_index(node) != *fault.host_index) continue;
    steps_.emplace(start, [this, &fault, node, end] { begin_effect(fault, node, end); });
  }
  return targets;
}

/// Returns false if `peer` is present and matches no node.
bool FaultSchedule::resolve_peers(Fault& fault, const NodeSet& targets) {
  const FaultSpec& spec = fault.spec;
  if (!spec.peer.empty()) {
    const NodeSet peers = resolve_selectors(spec, spec.peer, spec.at);
    fault.peer_filter = make_node_filter(peers);
    fault.recorded_peers.assign(peers.begin(), peers.end());
    return !peers.empty();
  }
  fault.peer_filter = make_node_filter(targets, true);
  // A record without peers means complete isolation, but the targets still reach each other.
  const auto is_access_node = [](NodeAddress node) { return node.role == Role::access_node; };
  if (targets.size() > 1 && !std::ranges::all_of(targets, is_access_node)) {
    std::ranges::set_difference(deployment_.nodes, targets,
                                std::back_inserter(fault.recorded_peers));
  }
  return true;
}

void FaultSchedule::report_miss(const Fault& fault, std::string_view key,
                                const SelectorList& selectors) {
  if (fault.index >= deployment_.scenario.faults.size()) return;
  add_miss(
      fmt::format("fault {} ({} at {} s): {} = {} matched no node", fault.index + 1,
                  get_action_name(fault.spec.action), to_seconds(fault.spec.at), key, selectors),
      resolver_.find_candidates(fault.spec.target, fault.spec.at));
}

void FaultSchedule::add_miss(const std::string& description, const NodeSet& candidates) {
  std::set<std::size_t> host_indexes = {0};
  for (const NodeAddress node : candidates) host_indexes.insert(deployment_.get_host_index(node));
  for (const std::size_t index : host_indexes) missed_faults_[index].push_back(description);
}

std::vector<std::string> FaultSchedule::list_missed_faults(std::size_t host_index) const {
  const auto entry = missed_faults_.find(host_index);
  return entry == missed_faults_.end() ? std::vector<std::string>{} : entry->second;
}

void FaultSchedule::begin_effect(const Fault& fault, NodeAddress node, Time scheduled_end) {
  const FaultSpec& spec = fault.spec;
  add_record(fault, node);
  if (spec.action == FaultAction::replay) {
    records_.back().end = now_;
    wire::NodeControl control;
    *control.mutable_replay() = make_time_window(spec.window_start, spec.window_end);
    send_control(node, std::move(control));
    return;
  }

  const bool was_dead = has_effect(node, FaultAction::kill);
  const bool was_live = is_live(node);
  effects_.emplace(node, Effect{&fault, records_.size() - 1, scheduled_end});
  if (scheduled_end != infinite_time) {
    steps_.emplace(scheduled_end, [this, &fault, node] { end_effect(fault, node); });
  }
  if (spec.action == FaultAction::kill) {
    if (!was_dead) {
      add_command({Operation::kill, node});
    }
  } else if (spec.action == FaultAction::pause) {
    if (was_live) {
      add_command({Operation::pause, node});
    }
  } else {
    send_control(node, make_conditions_control(node));
  }
}

void FaultSchedule::end_effect(const Fault& fault, NodeAddress node) {
  const auto effect = std::find_if(effects_.lower_bound(node), effects_.upper_bound(node),
                                   [&](const auto& entry) { return entry.second.fault == &fault; });
  if (effect == effects_.upper_bound(node)) return;  // `end_faults` has ended it.
  FaultRecord& record = records_[effect->second.record_index];
  // An immediate restart still loses the node's state, which an empty interval would hide.
  record.end = fault.spec.action == FaultAction::kill ? std::max(now_, record.start + 1us) : now_;
  effects_.erase(effect);

  if (fault.spec.action == FaultAction::kill) {
    end_kill(fault, node);
  } else if (fault.spec.action == FaultAction::pause) {
    if (is_live(node)) {
      add_command({Operation::resume, node});
    }
  } else {
    send_control(node, make_conditions_control(node));
  }
}

void FaultSchedule::end_kill(const Fault& fault, NodeAddress node) {
  if (fault.spec.disk == RestartDisk::old && is_replica(node.role)) {
    add_command({Operation::revert_disk, node, fault.index});
  } else if (fault.spec.disk != RestartDisk::kept) {
    // Only replicas write files, so the old disk of any other node is empty.
    add_command({Operation::erase_disk, node});
  }
  if (has_effect(node, FaultAction::kill)) {
    return;
  }
  add_command({Operation::restart, node, 0, make_conditions_control(node)});
  if (has_effect(node, FaultAction::pause)) {
    add_command({Operation::pause, node});
  }
}

void FaultSchedule::add_record(const Fault& fault, NodeAddress node) {
  const Network& network = deployment_.network;
  records_.push_back({.start = now_,
                      .action = get_action_name(fault.spec.action),
                      .node_name = get_node_name(network, node),
                      .node = node,
                      .peers = fault.recorded_peers,
                      .cuts_inbound = fault.spec.direction != CutDirection::out,
                      .cuts_outbound = fault.spec.direction != CutDirection::in,
                      .sync_duration = fault.spec.sync_duration,
                      .empties_disk = fault.spec.disk == RestartDisk::empty});
  if (node.role == Role::controller) {
    records_.back().region = network.controllers[node.index].region;
  }
}

void FaultSchedule::retract_disk_erasure(NodeAddress node, Time start) {
  const auto record = std::ranges::find_if(records_, [&](const FaultRecord& each) {
    return each.node == node && each.empties_disk && each.start >= start;
  });
  if (record != records_.end()) record->empties_disk = false;
}

void FaultSchedule::add_command(FaultCommand command) {
  if (std::ranges::binary_search(deployment_.nodes, command.node)) {
    commands_.push_back(std::move(command));
  }
}

void FaultSchedule::send_control(NodeAddress node, wire::NodeControl control) {
  if (!has_effect(node, FaultAction::kill)) {
    add_command({Operation::control, node, 0, std::move(control)});
  }
}

wire::NodeControl FaultSchedule::make_conditions_control(NodeAddress node) const {
  wire::NodeControl control;
  *control.mutable_set_conditions() = get_conditions(node);
  return control;
}

bool FaultSchedule::has_effect(NodeAddress node, FaultAction action) const {
  return std::any_of(effects_.lower_bound(node), effects_.upper_bound(node),
                     [&](const auto& entry) { return entry.second.fault->spec.action == action; });
}

bool FaultSchedule::is_live(NodeAddress node) const {
  return !has_effect(node, FaultAction::kill) && !has_effect(node, FaultAction::pause);
}

}  // namespace skylease
