// How `Service` changes the network and the set of nodes of a running cluster.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/service/element_catalog.hpp"
#include "runtime/service/network_transfer.hpp"
#include "runtime/service/restored_logs.hpp"
#include "runtime/service/service.hpp"
#include "scenario/network_update.hpp"
#include "topology/avoidance.hpp"

namespace skylease::runtime {
namespace {

/// By then, leaders have closed their sessions with a retired access node.
constexpr Duration retirement_stop_delay = 5s;
/// Leaves 2 s of `min_update_lead` for the nodes to reload.
constexpr Duration max_update_write_duration = 3s;
constexpr Duration postponed_update_lead = min_update_lead + 5s;

}  // namespace

void Service::update_network(const Json& request, const Responder& respond) {
  Scenario updated = deserialize_scenario(request.at("scenario").get<std::string>());
  const Epoch epoch = request.at("epoch");
  check_update_epoch(epoch, clock_.get_time());
  if (options_.host) check_remote_revisions();
  // The layout can have changed since the client read the scenario.
  updated.changes = deployment_.scenario.changes;
  updated.hosts = deployment_.scenario.hosts;
  UnloadedUpdate update{deployment_.scenario, epoch};
  deploy_scenario(updated, /*has_deadline=*/has_other_hosts());
  if (!is_scenario_stored_ && request.contains("element_files"))
    unrecorded_element_files_.push_back(request["element_files"]);
  if (rollout_ && !has_other_hosts()) rollout_->update = std::move(update);
  await_rollout(request, [=, this](const std::function<Json()>& get_result) {
    respond([&] {
      Json result = get_result();
      const Duration lead = get_epoch_start(epoch) - network_reload_time_;
      if (lead >= orbit_cache_horizon) return result;
      throw std::runtime_error(
          fmt::format("the update is applied, but the nodes had reloaded only {:.1f} s before its "
                      "epoch; handovers near it can be late",
                      to_seconds(lead)));
    });
  });
}

void Service::deploy_scenario(const Scenario& updated, bool has_deadline) {
  Scenario& scenario = current_deployment_.scenario;
  if (updated.revision == scenario.revision && updated.changes == scenario.changes) return;
  Deployment next(updated);
  for (const NodeAddress node : deployment_.retired_nodes) {
    if (get_end_epoch(next.network, node) != Lifetime::unbounded) continue;
    throw InputError(fmt::format("{} has retired during this command; repeat it",
                                 get_node_name(next.network, node)));
  }
  SocketMap sockets = bind_added_nodes(next, options_, setup_);
  std::erase_if(next.nodes,
                [this](NodeAddress node) { return deployment_.retired_nodes.contains(node); });
  std::vector<NodeAddress> added;
  for (const auto& [node, socket] : sockets) added.push_back(node);
  try {
    run_disk_task([&] {
      create_restored_logs(state_, directory_, deployment_.network, next.network, added);
      if (!has_deadline) state_.store_scenario(updated);
    });
  } catch (const std::runtime_error&) {
    // The sockets close, so the next attempt must bind them again.
    for (const NodeAddress node : added) setup_.endpoints.erase(node);
    setup_.local_node_count -= added.size();
    // The write can have failed after it had replaced the file.
    if (read_stored_scenario().revision != scenario.revision) is_scenario_stored_ = false;
    run_step("store the scenario", [this] { store_deployed_scenario(); });
    throw;
  }

  copy_changeable_parts(updated, scenario);
  is_scenario_stored_ = !has_deadline;
  if (host_channel_) host_channel_->add_hosts(setup_.host->launcher_endpoints);
  current_deployment_.network = std::move(next.network);
  const bool adds_nodes = std::exchange(current_deployment_.nodes, next.nodes) != next.nodes;
  supervisor_.add_nodes(std::move(sockets));
  Rollout& rollout = start_rollout();
  rollout.changes_network = true;
  rollout.has_deadline |= has_deadline;
  rollout.changes_peers |= adds_nodes;
  rollout.added_nodes.insert(added.begin(), added.end());
  control_->publish_deployment(deployment_);
}

/// Nodes that load an update without its lead cannot hand their users over.
bool Service::is_late(const UnloadedUpdate& update) const {
  const Duration lead = min_update_lead - (update.is_delayed ? 0s : max_update_write_duration);
  return update.first_epoch < get_epoch(clock_.get_time() + lead);
}

void Service::postpone_late_update(UnloadedUpdate& update) {
  if (!is_late(update)) return;
  const Time now = clock_.get_time();
  // A satellite that takes another's orbital slot must still do so between two avoidance intervals.
  const Epoch first_epoch =
      update.first_epoch + get_interval_start(get_epoch(now + postponed_update_lead) -
                                              update.first_epoch + avoidance_interval_epochs - 1);
  Scenario updated = read_deployed_scenario();
  postpone_update(updated, update.previous_scenario, first_epoch - update.first_epoch);
  deploy_scenario(updated);
  const std::string message =
      fmt::format("postponed the update of epoch {} to epoch {}",
                  std::exchange(update.first_epoch, first_epoch), first_epoch);
  progress_.print_timed_line(message);
  for (const Responder& respond : std::exchange(rollout_->responders, {})) {
    respond([&]() -> Json {
      throw std::runtime_error("the disk was slow, so the launcher " + message);
    });
  }
}

Scenario Service::read_stored_scenario() {
  Scenario scenario;
  run_disk_task([&] { scenario = state_.read_scenario(); });
  return scenario;
}

Scenario Service::read_deployed_scenario() {
  Scenario scenario = read_stored_scenario();
  // A failed attempt can have stored changes that the deployment lacks.
  copy_changeable_parts(deployment_.scenario, scenario);
  return scenario;
}

void Service::store_deployed_scenario() {
  if (!is_scenario_stored_) {
    const Scenario scenario = read_deployed_scenario();
    run_disk_task([&] { state_.store_scenario(scenario); });
    is_scenario_stored_ = true;
  }
  for (; !unrecorded_element_files_.empty(); unrecorded_element_files_.pop_front()) {
    try {
      run_disk_task([&] { extend_element_catalog(directory_, unrecorded_element_files_.front()); });
      publish_element_catalog();
    } catch (const InputError& error) {
      progress_.print_timed_line(error.what());  // A retry cannot repair a damaged catalogue.
    }
  }
}

void Service::publish_element_catalog() {
  if (!host_channel_) return;
  std::string text;
  run_disk_task([&] { text = read_encoded_catalog(directory_); });
  layout_.set_element_catalog(std::move(text));
}

nlohmann::json Service::describe_scenario(const Json& /*request*/) {
  return serialize_scenario(read_deployed_scenario());
}

/// Machines that apply updates in different orders would give one identifier to different nodes.
void Service::check_remote_revisions() {
  const std::vector<wire::NodeAnswer> answers = observer_.query_nodes(deployment_.nodes);
  for (std::size_t index = 0; index < answers.size(); ++index) {
    const wire::NodeAnswer& answer = answers[index];
    if (answer.metrics().empty() || answer.network_revision() >= deployment_.network.revision)
      continue;
    throw InputError(fmt::format(
        "host {} has network revision {}, expected {}; repeat the previous `apply` there first",
        deployment_.scenario.hosts[deployment_.get_host_index(deployment_.nodes[index])].name,
        answer.network_revision(), deployment_.network.revision));
  }
}

nlohmann::json Service::find_newer_network(const Json& /*request*/) {
  return has_other_hosts() &&
         std::ranges::any_of(observer_.query_nodes(deployment_.nodes),
                             [&](const wire::NodeAnswer& answer) {
                               return answer.network_revision() > deployment_.network.revision;
                             });
}

/// After a restore or recovery, a running group can have elected a leader with a replica that
/// another machine's layout has removed.
bool Service::may_be_member(NodeAddress node) const {
  const bool has_started_nodes = control_ != nullptr;
  return is_replica(node.role) && has_started_nodes && state_.may_have_lost_moves() &&
         !replaced_replicas_.contains(node);
}

void Service::confirm_replacements() {
  const Network& network = deployment_.network;
  for (const NodeAddress node : deployment_.nodes) {
    if (!may_be_member(node) || get_end_epoch(network, node) == Lifetime::unbounded) continue;
    const auto [region, member_index] = network.locate_replica(node);
    std::vector<NodeAddress> successors;
    for (std::size_t index = member_index + 1; index < region.replicas.size(); ++index) {
      if (network.get_slot(region, index) == network.get_slot(region, member_index))
        successors.push_back(get_member_address(node.role, region, index));
    }
    query_nodes(gatherer_, successors, [this, node](const Answers& answers) {
      for (const auto& [successor, answer] : answers) {
        if (get_metric(answer, "voting") > 0) replaced_replicas_.insert(node);
      }
    });
  }
}

void Service::remove_retired_nodes(Time now) {
  // The nodes still use the previous network, so no user has left a retired node.
  if (rollout_ && rollout_->changes_network) return;
  NodeSet retired;
  std::erase_if(current_deployment_.nodes, [&](NodeAddress node) {
    return get_end_epoch(deployment_.network, node) <= get_epoch(now - retirement_stop_delay) &&
           !may_be_member(node) && retired.insert(node).second;
  });
  if (retired.empty()) return;
  current_deployment_.retired_nodes.insert(retired.begin(), retired.end());
  for (const NodeAddress node : retired) supervisor_.remove_node(node);
  schedule_.end_faults(
      retired, [](FaultAction) { return true; }, now);
  start_rollout().changes_peers = true;  // Their peers must drop their keys.
  if (control_) control_->publish_deployment(deployment_);
  record_drains(retired, /*is_drained=*/false);
}

}  // namespace skylease::runtime
