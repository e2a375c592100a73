#include "runtime/service/deployer.hpp"

#include <fmt/format.h>

#include "runtime/service/stored_parts.hpp"

namespace skylease::runtime {
namespace {

/// Parsing the network takes each node some milliseconds of CPU.
constexpr std::size_t min_batch_size = 8;
constexpr Duration answer_timeout = 1s;
/// A node that is silent for longer is paused. It finds the reload command when it resumes.
constexpr Duration silent_node_timeout = 5s;
/// By then, leaders have closed their sessions with a retired access node.
constexpr Duration retirement_stop_delay = 5s;
constexpr Duration retry_interval = 1s;

/// Whether the processes of `present` can continue in `next`, on their machines and ports.
bool can_continue_nodes(const Deployment& present, const Deployment& next) {
  const auto keeps_host = [&](NodeAddress node) {
    return present.get_host_index(node) == next.get_host_index(node);
  };
  const auto stays_retired = [&](NodeAddress node) {
    return get_end_epoch(next.network, node) != Lifetime::unbounded;
  };
  return specification::is_continuation(present.scenario, next.scenario) &&
         std::ranges::all_of(present.nodes, keeps_host) &&
         std::ranges::all_of(present.retired_nodes, keeps_host) &&
         std::ranges::all_of(present.retired_nodes, stays_retired);
}

}  // namespace

specification::Versions Deployer::get_deployed_versions() const {
  const Scenario& scenario = environment_.deployment.scenario;
  return {scenario.network_version, scenario.layout_version};
}

bool Deployer::can_deploy_parts(const specification::Parts& parts) const {
  specification::Versions versions = specification::get_versions(parts);
  versions[specification::keys_part] = 0;
  return specification::has_newer_part(versions, get_deployed_versions()) && !has_diverged_ &&
         environment_.get_time() >= retry_time_;
}

void Deployer::deploy_parts(const specification::Parts& parts) {
  if (!can_deploy_parts(parts)) return;
  try {
    Scenario updated = environment_.deployment.scenario;
    const std::string element_catalog = load_newer_parts(parts, updated);
    deploy_scenario(std::move(updated), element_catalog);
    error_.clear();
  } catch (const std::runtime_error& error) {
    retry_time_ = environment_.get_time() + retry_interval;
    if (std::exchange(error_, error.what()) != error_)
      environment_.progress.print_timed_line("cannot apply a committed change: " + error_);
  }
}

/// Has no effect if it throws.
void Deployer::deploy_scenario(Scenario updated, const std::string& element_catalog) {
  Deployment& deployment = environment_.deployment;
  MachineSetup& setup = environment_.setup;
  Deployment next(std::move(updated));
  has_diverged_ = !can_continue_nodes(deployment, next);
  if (has_diverged_) return;
  const EndpointMap previous_endpoints = setup.endpoints;
  SocketMap sockets = bind_added_nodes(next, environment_.options, setup);
  std::vector<NodeAddress> added;
  for (const auto& [node, socket] : sockets) added.push_back(node);
  std::erase_if(next.nodes,
                [&](NodeAddress node) { return deployment.retired_nodes.contains(node); });

  for (const LayoutChange& change :
       std::span(next.scenario.changes).subspan(deployment.scenario.changes.size()))
    environment_.progress.print_timed_line("layout change: " + serialize_layout_change(change));
  if (next.scenario.revision != deployment.scenario.revision)
    environment_.progress.print_timed_line(
        fmt::format("network revision {}", next.scenario.revision));
  specification::copy_parts(next.scenario, deployment.scenario);
  const Network previous = std::exchange(deployment.network, std::move(next.network));
  if (std::exchange(deployment.nodes, next.nodes) != next.nodes ||
      setup.endpoints != previous_endpoints)
    writer_.record_peers();
  writer_.record_deployment(previous, added, element_catalog);
  if (environment_.hosts) environment_.hosts->add_hosts(setup.host->launcher_endpoints);
  environment_.supervisor.add_nodes(std::move(sockets));
  Rollout& rollout = start_rollout();
  rollout.changes_network = true;
  rollout.added_nodes.insert(added.begin(), added.end());
  change_handler_();
}

void Deployer::update_addresses() {
  if (has_diverged_) return;
  environment_.progress.print_timed_line("the name of another host has a new address");
  deploy_scenario(environment_.deployment.scenario, "");
}

void Deployer::publish_keys() {
  writer_.record_peers();
  start_rollout();
}

Deployer::Rollout& Deployer::start_rollout() {
  Rollout& rollout = rollout_ ? *rollout_ : rollout_.emplace(Rollout{});
  const std::vector<NodeAddress> nodes = environment_.supervisor.list_nodes();
  rollout.outdated_nodes = {nodes.begin(), nodes.end()};
  return rollout;
}

bool Deployer::can_advance_rollout() const {
  return rollout_ && !rollout_->is_waiting && writer_.are_files_current();
}

bool Deployer::has_work() const { return writer_.has_work() || can_advance_rollout(); }

void Deployer::run_work() {
  writer_.run_work();
  if (can_advance_rollout()) advance_rollout();
  if (!rollout_ && writer_.is_scenario_stored()) applied_versions_ = loaded_versions_;
}

void Deployer::advance_rollout() {
  Rollout& rollout = *rollout_;
  Supervisor& supervisor = environment_.supervisor;
  if (!rollout.outdated_nodes.empty()) {
    wire::LauncherCommand command;
    rollout.changes_network ? command.set_reload_network(true) : command.set_reload_keys(true);
    return send_batch(rollout.outdated_nodes,
                      [&](NodeAddress node) { supervisor.send_command(node, command); });
  }
  if (std::exchange(rollout.changes_network, false)) {
    reload_time_ = environment_.get_time();
    // A machine that was down can learn of a node and of its removal at once.
    return remove_retired_nodes(reload_time_);
  }
  if (!rollout.added_nodes.empty()) {
    return send_batch(rollout.added_nodes, [&](NodeAddress node) {
      // An operator can have started or killed the node since it was added.
      if (!supervisor.is_running(node) &&
          std::ranges::count(environment_.schedule.list_actions(node), "kill") == 0) {
        environment_.executor.restart_node(node);
      }
    });
  }
  if (!rollout.silent_nodes.empty()) {
    rollout.is_waiting = true;
    return environment_.gatherer.gather_answers(
        std::exchange(rollout.silent_nodes, {}), silent_node_timeout,
        [&rollout](const AnswerGatherer::Answers&) { rollout.is_waiting = false; });
  }
  rollout_.reset();
  loaded_versions_ = get_deployed_versions();
}

/// Removes a batch from `nodes`, and calls `action` for each of its nodes. Batches grow with the
/// count of silent nodes, so that many of these cost few timeouts.
void Deployer::send_batch(NodeSet& nodes, const std::function<void(NodeAddress)>& action) {
  const Supervisor& supervisor = environment_.supervisor;
  Rollout& rollout = *rollout_;
  const auto end = nodes.nth(std::min(nodes.size(), min_batch_size + rollout.silent_nodes.size()));
  std::vector<NodeAddress> batch(nodes.begin(), end);
  nodes.erase(nodes.begin(), end);
  std::erase_if(batch, [&](NodeAddress node) { return !supervisor.is_local(node); });
  std::ranges::for_each(batch, action);
  rollout.is_waiting = true;
  environment_.gatherer.gather_answers(
      batch, answer_timeout, [&supervisor, &rollout](const AnswerGatherer::Answers& answers) {
        rollout.is_waiting = false;
        for (const auto& [node, answer] : answers) {
          if (answer.metrics().empty() && supervisor.is_running(node))
            rollout.silent_nodes.push_back(node);
        }
      });
}

/// After a restore or recovery, a running group can have elected a leader with a replica that
/// another machine's layout has removed.
bool Deployer::may_be_member(NodeAddress node) const {
  return is_replica(node.role) && environment_.state.may_have_lost_moves() &&
         !replaced_replicas_.contains(node);
}

void Deployer::confirm_replacement(NodeAddress replica) {
  const Network& network = environment_.deployment.network;
  const auto [region, member_index] = network.locate_replica(replica);
  std::vector<NodeAddress> successors;
  for (std::size_t index = member_index + 1; index < region.replicas.size(); ++index) {
    if (network.get_slot(region, index) == network.get_slot(region, member_index))
      successors.push_back(get_member_address(replica.role, region, index));
  }
  environment_.gatherer.gather_answers(successors, answer_timeout,
                                       [this, replica](const AnswerGatherer::Answers& answers) {
                                         for (const auto& [successor, answer] : answers) {
                                           if (get_metric(answer, "voting") > 0)
                                             replaced_replicas_.insert(replica);
                                         }
                                       });
}

void Deployer::remove_retired_nodes(Time now, bool have_started) {
  // The nodes still use the previous network, so no user has left a retired node.
  if (rollout_ && rollout_->changes_network) return;
  Deployment& deployment = environment_.deployment;
  NodeSet retired;
  for (const NodeAddress node : deployment.nodes) {
    if (get_end_epoch(deployment.network, node) > get_epoch(now - retirement_stop_delay)) continue;
    if (have_started && may_be_member(node)) {
      confirm_replacement(node);
    } else {
      retired.insert(node);
    }
  }
  if (retired.empty()) return;
  std::erase_if(deployment.nodes, [&](NodeAddress node) { return retired.contains(node); });
  deployment.retired_nodes.insert(retired.begin(), retired.end());
  for (const NodeAddress node : retired) environment_.supervisor.remove_node(node);
  environment_.schedule.end_faults(
      retired, [](FaultAction) { return true; }, now);
  environment_.state.forget_drains(retired);
  publish_keys();  // Their peers must drop their keys.
  change_handler_();
}

}  // namespace skylease::runtime
