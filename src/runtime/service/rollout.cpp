// How `Service` brings a stored change of the network or the keys into force. No step waits for a
// node, and a step that fails is repeated at the next tick.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "runtime/service/service.hpp"

namespace skylease::runtime {
namespace {

/// Parsing the network takes each node some milliseconds of CPU.
constexpr std::size_t min_batch_size = 8;
constexpr Duration batch_timeout = 1s;
/// A node that is silent for longer is paused. It finds the reload command when it resumes.
constexpr Duration silent_node_timeout = 5s;

}  // namespace

void Service::publish_keys() {
  are_keys_published_ = false;
  start_rollout();
}

Service::Rollout& Service::start_rollout() {
  Rollout& rollout = rollout_ ? *rollout_ : rollout_.emplace(Rollout{});
  rollout.are_files_written = false;
  rollout.has_failed = false;
  return rollout;
}

void Service::await_rollout(const Json& /*request*/, const Responder& respond) {
  if (!rollout_) return respond([] { return Json(); });
  rollout_->has_failed = false;
  rollout_->has_deadline = has_other_hosts();  // Only an `apply` waits for a rollout.
  rollout_->responders.push_back(respond);
}

void Service::advance_rollout() {
  if (!can_advance_rollout()) return;
  Rollout& rollout = *rollout_;
  if (!rollout.are_files_written) write_rollout_files(rollout);
  if (!rollout.are_files_written) return;
  if (!rollout.outdated_nodes.empty()) {
    wire::LauncherCommand command;
    rollout.changes_network ? command.set_reload_network(true) : command.set_reload_keys(true);
    return send_rollout_batch(rollout, rollout.outdated_nodes,
                              [&](NodeAddress node) { supervisor_.send_command(node, command); });
  }
  if (std::exchange(rollout.changes_network, false)) {
    network_reload_time_ = clock_.get_time();
    // A machine that was down can learn of a node and of its removal at once.
    return remove_retired_nodes(network_reload_time_);
  }
  if (!rollout.added_nodes.empty()) {
    return send_rollout_batch(rollout, rollout.added_nodes, [this](NodeAddress node) {
      // An operator can have started or killed the node since it was added.
      if (!supervisor_.is_running(node) &&
          std::ranges::count(schedule_.list_actions(node), "kill") == 0) {
        executor_.restart_node(node);
      }
    });
  }
  if (!rollout.silent_nodes.empty()) {
    rollout.is_waiting = true;
    return gatherer_.gather_answers(std::exchange(rollout.silent_nodes, {}), silent_node_timeout,
                                    [&rollout](const Answers&) { rollout.is_waiting = false; });
  }
  const std::vector<Responder> responders = std::move(rollout.responders);
  rollout_.reset();
  layout_.confirm_changes();
  if (host_channel_) host_channel_->set_keys(setup_.keys.list_run_keys(), setup_.keys.get_status());
  are_keys_published_ = true;
  for (const Responder& respond : responders) respond([] { return Json(); });
}

void Service::write_rollout_files(Rollout& rollout) try {
  if (rollout.update) postpone_late_update(*rollout.update);
  const std::vector<NodeAddress> nodes = supervisor_.list_nodes();
  if (rollout.has_deadline || supervisor_.has_file_source()) {
    flush_deployment();
  } else {
    write_node_files(rollout.changes_peers || !are_keys_published_, rollout.changes_network);
  }
  // After a slow write, the next attempt postpones the update.
  if (rollout.update) rollout.update->is_delayed = false;
  if (rollout.update && is_late(*rollout.update)) return;
  rollout.are_files_written = true;
  rollout.update.reset();
  rollout.outdated_nodes = {nodes.begin(), nodes.end()};
} catch (const std::exception& error) {
  rollout.has_failed = true;
  if (layout_.has_unapplied_retirement()) executor_.drain_replicas();
  if (rollout.update) rollout.update->is_delayed = true;
  const std::string message = fmt::format(
      "a change is stored but not in force yet, and the launcher retries it every second{}: {}",
      rollout.update ? ", with a later epoch if necessary" : "", error.what());
  for (const Responder& respond : std::exchange(rollout.responders, {}))
    respond([&]() -> Json { throw std::runtime_error(message); });
  throw;
}

void Service::write_node_files(bool writes_peers, bool writes_network) {
  run_disk_task([&, nodes = supervisor_.list_nodes()] {
    if (writes_peers) write_peer_files(deployment_, options_, setup_, nodes);
    // A node that restarts loads the network at once, so no write that can fail follows this one.
    if (writes_network) directory_.write_network(deployment_.network);
  });
}

void Service::flush_deployment() try {
  store_deployed_scenario();
  write_node_files(/*writes_peers=*/supervisor_.has_file_source() || rollout_->changes_peers ||
                       !are_keys_published_,
                   /*writes_network=*/true);
  supervisor_.set_file_source(nullptr);
  if (!std::exchange(write_error_, {}).empty()) progress_.print_timed_line("stored the network");
} catch (const std::runtime_error& error) {
  if (std::exchange(write_error_, error.what()).empty())
    progress_.print_timed_line("cannot store the network, so nodes get it from memory: " +
                               write_error_);
  wire::NodeFiles files;
  files.set_network(serialize_network(deployment_.network));
  *files.mutable_config() = make_machine_config(deployment_, options_, setup_);
  supervisor_.set_file_source([files = std::move(files), keys = setup_.keys,
                               peers = deployment_.nodes](NodeAddress node) mutable {
    *files.mutable_credential() = keys.make_credential(node, peers);
    return files;
  });
}

/// Removes a batch from `nodes`, and calls `action` for each of its nodes. Batches grow with the
/// count of silent nodes, so that many of these cost few timeouts.
void Service::send_rollout_batch(Rollout& rollout, NodeSet& nodes,
                                 const std::function<void(NodeAddress)>& action) {
  const auto end = nodes.nth(std::min(nodes.size(), min_batch_size + rollout.silent_nodes.size()));
  std::vector<NodeAddress> batch(nodes.begin(), end);
  nodes.erase(nodes.begin(), end);
  std::erase_if(batch, [this](NodeAddress node) { return !supervisor_.is_local(node); });
  std::ranges::for_each(batch, action);
  rollout.is_waiting = true;
  gatherer_.gather_answers(batch, batch_timeout, [this, &rollout](const Answers& answers) {
    rollout.is_waiting = false;
    for (const auto& [node, answer] : answers) {
      if (answer.metrics().empty() && supervisor_.is_running(node))
        rollout.silent_nodes.push_back(node);
    }
  });
}

}  // namespace skylease::runtime
