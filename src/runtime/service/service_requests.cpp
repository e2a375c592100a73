// The requests that `Service` answers. operations/cluster_client.hpp is their client.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "runtime/directories/data_directory.hpp"
#include "runtime/service/first_contact.hpp"
#include "runtime/service/minimum_reader.hpp"
#include "runtime/service/service.hpp"
#include "scenario/selector_checker.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;

/// The client's quorum check, and a probe of the disk, are valid for this long.
constexpr Duration restart_check_lifetime = 2s;

Json describe_membership(const Network& network, NodeAddress node, Time now) {
  if (!is_replica(node.role)) return Json::object();
  const auto [region, member_index] = network.locate_replica(node);
  const std::optional<ReplicaAddition>& addition =
      network.get_controller(region.replicas[member_index]).addition;
  return {{"region", network.get_controller(region.replicas[member_index]).region},
          {"is_scheduled", addition && addition->first_epoch > get_epoch(now)},
          {"member_index", member_index},
          {"slot", network.get_slot(region, member_index)},
          {"is_region_active", region.first_epoch != Region::inactive}};
}

}  // namespace

void Service::accept_request(const Json& request, const Responder& respond) {
  // The next command must not take those drains for an operator's.
  end_abandoned_drains();
  if (router_.try_route_request(request, respond)) return;
  if (snapshots_.try_handle_request(request, respond)) return;
  static const std::set<std::string> diskless_commands = {
      "delete_replaced_disks", "describe",     "drain",        "end_drains", "heal",  "list_faults",
      "resolve_fault",         "resolve_heal", "inject_fault", "recover",    "retire"};
  if (request.at("command") == "stop") return stop_responders_.push_back(respond);
  if (diskless_commands.contains(request.at("command").get<std::string>()))
    return dispatch_request(request, respond);
  if (changes_.handle_request(request, respond) || peers_.handle_request(request, respond)) return;
  if (request["command"] == "read_minimums")
    return read_minimums(deployment_.network, observer_, request, respond);
  if (request["command"] == "read_bookings") {
    return read_bookings({Role::api_agent, environment_.get_host_index()}, observer_, request,
                         respond);
  }
  if (request["command"] == "restart") return accept_restart(request, respond);
  disk_requests_.emplace_back([=, this] {
    try {
      dispatch_request(request, respond);
    } catch (const std::exception&) {
      respond([]() -> Json { throw; });
    }
  });
}

void Service::dispatch_request(const Json& request, const Responder& respond) {
  // These wait for nodes, so they respond in a later iteration of the main loop.
  static const std::map<std::string, void (Service::*)(const Json&, const Responder&)> handlers = {
      {"describe", &Service::query_cluster},
      {"recover", &Service::recover_replicas},
      {"restart", &Service::restart_nodes},
      {"rotate_history", &Service::flush_history}};
  observer_.set_step_time(clock_.get_time());
  const auto handler = handlers.find(request.at("command").get<std::string>());
  if (handler == handlers.end()) return respond([&] { return handle_request(request); });
  std::invoke(handler->second, this, request, respond);
}

Json Service::handle_request(const Json& request) {
  static const std::map<std::string, Json (Service::*)(const Json&)> handlers = {
      {"inject_fault", &Service::inject_fault},
      {"resolve_fault", &Service::resolve_fault},
      {"resolve_heal", &Service::resolve_heal},
      {"heal", &Service::heal_nodes},
      {"list_faults", &Service::list_faults},
      {"end_drains", &Service::end_drains},
      {"drain", &Service::drain_nodes},
      {"retire", &Service::retire_replicas},
      {"delete_replaced_disks", &Service::delete_replaced_disks},
      {"rotate_keys", &Service::rotate_keys},
      {"rotate_token", &Service::rotate_token},
      {"read_removed_log", &Service::read_removed_log},
      {first_contact_command, &Service::answer_first_contact}};
  const std::string command = request.at("command");
  const auto handler = handlers.find(command);
  if (handler == handlers.end())
    throw InputError(fmt::format("the launcher has no command \"{}\"", command));
  Json result = std::invoke(handler->second, this, request);
  executor_.execute_steps(clock_.get_time());
  return result;
}

void Service::flush_history(const Json& /*request*/, const Responder& respond) {
  history_.request_rotation(respond);
}

void Service::query_cluster(const Json& request, const Responder& respond) {
  if (request.contains("restart_intent"))
    restart_intent_.set_replicas(select_local_nodes(request["restart_intent"]));
  const NodeSet selected = select_nodes(request);
  query_nodes(request_gatherer_, {selected.begin(), selected.end()},
              [=, this](const Answers& answers) {
                respond([&] { return describe_cluster(request, answers); });
              });
}

void Service::add_launcher_state(NodeAddress node, wire::NodeAnswer& answer) const {
  for (const std::string& action : schedule_.list_actions(node)) answer.add_fault_actions(action);
  if (restart_intent_.contains(node)) answer.add_fault_actions(restart_intent_action);
  // This machine's nodes confirm each other's time.
  if (!answer.metrics().empty() && host_channel_ &&
      is_clock_outvoted(host_channel_->list_clock_estimates()))
    (*answer.mutable_metrics())["clock_unconfirmed"] = 1;
  answer.set_is_resuming(node.role == Role::terminal_host && !history_.is_serving());
}

Json Service::describe_cluster(const Json& request, const Answers& answers) {
  const Network& network = deployment_.network;
  bool is_resuming = !history_.is_serving();
  Json nodes = Json::array();
  for (const auto& [node, answer] : answers) {
    if (deployment_.retired_nodes.contains(node)) continue;
    if (answer.metrics().empty() && deployment_.is_optional(node) && !supervisor_.is_local(node))
      continue;
    is_resuming |= answer.is_resuming();
    std::vector<std::string> faults(answer.fault_actions().begin(), answer.fault_actions().end());
    if (faults.empty()) faults = schedule_.list_actions(node);
    Json& entry = nodes.emplace_back(Json{{"key", to_filter_key(node)},
                                          {"name", get_node_name(network, node)},
                                          {"is_local", supervisor_.is_local(node)},
                                          {"is_running", supervisor_.is_running(node)},
                                          {"has_answered", !answer.metrics().empty()},
                                          {"faults", faults},
                                          {"status", answer.status()},
                                          {"metrics", Json::object()}});
    for (const Json& name : request.at("metrics")) {
      const auto metric = answer.metrics().find(name.get<std::string>());
      if (metric != answer.metrics().end()) entry["metrics"][metric->first] = metric->second;
    }
    for (const wire::Shortfall& row : answer.shortfalls()) {
      entry["shortfalls"].push_back({{"tile", row.tile()},
                                     {"epoch", row.epoch()},
                                     {"excess_count", row.excess_count()},
                                     {"minimum_count", row.minimum_count()}});
    }
    if (setup_.host)
      entry["host"] = deployment_.scenario.hosts[deployment_.get_host_index(node)].name;
    entry.update(describe_membership(network, node, clock_.get_time()));
  }
  const Time now = clock_.get_time();
  const wire::ClusterStatus* const status = reporter_.get_client().find_cluster_status(now);
  const wire::ClusterStatus& cluster = status ? *status : wire::ClusterStatus::default_instance();
  const bool waits_for_keys =
      setup_.keys.is_rotating() && cluster.key_id() == setup_.keys.get_status().newest_id();
  return {
      {"scenario", deployment_.scenario.name},
      {"time_s", to_seconds(now)},
      {"time", format_utc_time(network.start + std::chrono::floor<std::chrono::seconds>(now))},
      {"start_us", network.start.time_since_epoch().count()},
      {"is_resuming", is_resuming},
      {"is_rotating_keys", keys_.is_rotating()},
      {"hosts_without_new_key", waits_for_keys ? Json(cluster.hosts_without_key()) : Json::array()},
      {"host_differences", cluster.differences()},
      {"recovering_regions", recovering_regions_},
      {"write_error", deployer_.get_writer().get_error()},
      {"launcher_pid", ::getpid()},
      {"nodes", std::move(nodes)}};
}

Json Service::end_drains(const Json& request) {
  const NodeSet nodes = select_local_nodes(request);
  record_drains(nodes, /*is_drained=*/false);
  return list_names(end_drain_faults(nodes));
}

NodeSet Service::end_drain_faults(const NodeSet& nodes) {
  for (const NodeAddress node : nodes) temporary_drains_.erase(node);
  return schedule_.end_faults(
      nodes, [](FaultAction action) { return action == FaultAction::drain; }, clock_.get_time());
}

void Service::end_abandoned_drains() {
  if (temporary_drains_.empty() || is_file_locked(directory_.get_root() / operation_lock_name))
    return;
  end_drain_faults(std::exchange(temporary_drains_, {}));
  executor_.execute_steps(clock_.get_time());
}

/// Other machines take the local nodes for down unless their queries are answered meanwhile.
void Service::record_drains(const NodeSet& nodes, bool is_drained) {
  state_.record_drains(nodes, is_drained, [this] {
    environment_.run_step("handle an event", [this] { io_.poll(); });
  });
}

Json Service::drain_nodes(const Json& request) {
  const NodeSet nodes = select_local_nodes(request);
  if (request.value("is_temporary", false)) {
    temporary_drains_.insert(nodes.begin(), nodes.end());
  } else {
    record_drains(nodes, /*is_drained=*/true);
  }
  return list_names(
      schedule_.inject_fault({.action = FaultAction::drain}, nodes, clock_.get_time()));
}

/// A new process needs the disk, so no node may be killed while that hangs. The response is false,
/// and the request has no effect, if the client's checks expire meanwhile.
void Service::accept_restart(const Json& request, const Responder& respond) {
  const auto timer = std::make_shared<asio::steady_timer>(io_, restart_check_lifetime);
  const auto is_answered = std::make_shared<bool>(false);
  timer->async_wait([timer, is_answered, respond](std::error_code) {
    if (!std::exchange(*is_answered, true)) respond([] { return Json(false); });
  });
  disk_requests_.emplace_back([=, this] {
    const auto has_expired = [&] { return std::chrono::steady_clock::now() >= timer->expiry(); };
    if (has_expired()) return;
    if (clock_.get_time() >= std::exchange(disk_probe_expiry_, Time::min()))
      environment_.run_step("probe the disk", [this] { probe_disk(); });
    if (has_expired()) {
      // The probe covers one repetition of the request, so a slow disk does not prevent a restart.
      disk_probe_expiry_ = clock_.get_time() + restart_check_lifetime;
      return;
    }
    *is_answered = true;
    try {
      dispatch_request(request, respond);
    } catch (const std::exception&) {
      respond([]() -> Json { throw; });
    }
  });
}

void Service::probe_disk() {
  deployer_.get_writer().wait_until_idle();
  run_disk_task([this] {
    try {
      std::filesystem::create_directory(directory_.get_keys_path());  // It exists already.
      sync_path(directory_.get_root());
    } catch (const std::system_error&) {
      // A disk that fails has responded.
    }
  });
}

void Service::restart_nodes(const Json& request, const Responder& respond) {
  const NodeSet nodes = select_local_nodes(request);
  if (request.value("needs_intent", false) && !restart_intent_.contains_all(nodes))
    return respond([] { return Json(false); });
  const RestartDisk disk = request.at("erases_disk") ? RestartDisk::empty : RestartDisk::kept;
  const Time kill_time = clock_.get_time();
  schedule_.inject_fault({.action = FaultAction::kill, .disk = disk}, nodes, kill_time);
  executor_.execute_steps(clock_.get_time());
  schedule_.end_faults(
      nodes,
      [](FaultAction action) {
        return action == FaultAction::kill || action == FaultAction::pause;
      },
      clock_.get_time());
  DiskReplacements replacements;
  for (const NodeAddress node : disk == RestartDisk::empty ? nodes : NodeSet()) {
    replacements[node] = std::make_shared<DiskReplacement>(directory_.get_data_path(node),
                                                           get_epoch(clock_.get_time()));
  }
  executor_.execute_steps(clock_.get_time(), replacements);
  if (replacements.empty()) return respond([] { return Json(); });
  // A new process answers only after its replacement.
  request_gatherer_.gather_answers(
      {nodes.begin(), nodes.end()}, restart_check_lifetime, [=, this](const Answers&) {
        respond([&] { return Json(finish_replacements(replacements, kill_time)); });
      });
}

/// Cancels those that a disk has delayed beyond the client's checks. Returns true if there is none.
bool Service::finish_replacements(const DiskReplacements& replacements, Time kill_time) {
  NodeSet cancelled_nodes;
  for (const auto& [node, replacement] : replacements) {
    if (!replacement->try_cancel()) continue;
    cancelled_nodes.insert(node);
    schedule_.retract_disk_erasure(node, kill_time);
  }
  for (const auto& [node, error] : supervisor_.get_disk_errors()) {
    if (cancelled_nodes.contains(node) && !supervisor_.has_backlog(node))
      throw std::runtime_error(error);
  }
  return cancelled_nodes.empty();
}

Json Service::delete_replaced_disks(const Json& request) {
  for (const NodeAddress node : select_local_nodes(request)) {
    supervisor_.submit_disk_task(
        node, [path = directory_.get_data_path(node)] { delete_replaced_files(path); });
  }
  return {};
}

void Service::recover_replicas(const Json& request, const Responder& respond) {
  wire::LauncherCommand command;
  command.mutable_force_recovery()->set_min_term(get_term_bound(clock_.get_time()));
  command.mutable_force_recovery()->set_is_voting(request.at("is_voting"));
  for (const Json& member : request.at("members")) {
    command.mutable_force_recovery()->add_members(member);
  }
  const NodeSet replicas = select_local_nodes(request);
  if (!std::ranges::all_of(replicas, is_replica, &NodeAddress::role)) {
    throw InputError("only controllers and registry replicas can be recovered");
  }
  state_.record_recovery();
  if (request.contains("region")) recovering_regions_.insert(request["region"].get<RegionId>());
  for (const NodeAddress node : replicas) supervisor_.send_command(node, command);
  request_gatherer_.gather_answers(
      {replicas.begin(), replicas.end()}, command_timeout, [respond, command](const Answers&) {
        respond([&] { return Json(command.force_recovery().min_term()); });
      });
}

/// Stops the replicas and sets their disks aside. A failed disk stays in place, which is safe: a
/// replica discards a log that contradicts the recovered one.
Json Service::retire_replicas(const Json& request) {
  const NodeSet replicas = select_local_nodes(request);
  const Time now = clock_.get_time();
  schedule_.inject_fault({.action = FaultAction::kill}, replicas, now);
  executor_.execute_steps(now);
  for (const NodeAddress node : replicas) {
    const std::filesystem::path path = directory_.get_data_path(node);
    const std::string archive = directory_.get_archive_path(node, get_epoch(now));
    supervisor_.submit_disk_task(node, [path, archive] {
      try {
        if (std::filesystem::exists(path)) archive_data_directory(path, archive);
      } catch (const std::exception& error) {
        print_line(fmt::format("cannot move {} to {}, continuing the recovery: {}", path.string(),
                               archive, error.what()));
      }
    });
  }
  return list_names(replicas);
}

Json Service::rotate_token(const Json& request) {
  if (!options_.rotate_token) throw InputError("the cluster was started with --no-http");
  std::filesystem::path path;
  run_disk_task([&] {
    path = options_.rotate_token(request.at("is_read_only"), from_seconds(request.at("grace_s")));
  });
  return path;
}

Json Service::rotate_keys(const Json& /*request*/) {
  keys_.begin_rotation();
  return {};
}

Json Service::read_removed_log(const Json& request) { return seeder_.read_removed_log(request); }

Json Service::answer_first_contact(const Json& /*request*/) {
  Json files;
  run_disk_task([&] { files = read_cluster_files(options_); });
  return files;
}

/// A request names nodes by `keys` or by `selectors`. With neither, it names all.
NodeSet Service::select_nodes(const Json& request) {
  if (request.contains("selectors")) {
    const FaultSpec spec{.action = FaultAction::drain, .target = request["selectors"]};
    input::SelectorChecker checker(deployment_.scenario, deployment_.network);
    for (const std::string& text : spec.target) {
      if (const auto problem = checker.find_problem(text)) throw InputError(*problem);
    }
    NodeSet nodes = schedule_.resolve_targets(spec, clock_.get_time());
    // The maintenance procedure of a machine also applies to one without nodes.
    const auto names_host = [](const std::string& text) {
      return parse_selector(text).value().kind == SelectorKind::host;
    };
    if (nodes.empty() && !std::ranges::all_of(spec.target, names_host))
      throw InputError(fmt::format("{} matches no node", fmt::join(spec.target, ", ")));
    return nodes;
  }
  if (!request.contains("keys")) return {deployment_.nodes.begin(), deployment_.nodes.end()};
  NodeSet nodes;
  for (const std::uint32_t key : request["keys"]) {
    const std::optional<NodeAddress> node = parse_node_key(key);
    // A node can retire between two requests of one procedure.
    if (node && deployment_.retired_nodes.contains(*node)) continue;
    if (!node || !std::ranges::binary_search(deployment_.nodes, *node)) {
      throw InputError(fmt::format("node key {} does not exist", key));
    }
    nodes.insert(*node);
  }
  return nodes;
}

NodeSet Service::select_local_nodes(const Json& request) {
  NodeSet nodes = select_nodes(request);
  require_local_nodes(nodes);
  return nodes;
}

void Service::require_local_nodes(const NodeSet& nodes) const {
  for (const NodeAddress node : nodes) {
    if (supervisor_.is_local(node)) continue;
    throw InputError(fmt::format(
        "{} runs on host {}; run the command there", get_node_name(deployment_.network, node),
        deployment_.scenario.hosts[deployment_.get_host_index(node)].name));
  }
}

Json Service::list_names(const NodeSet& nodes) const {
  Json names = Json::array();
  for (const NodeAddress node : nodes) names.push_back(get_node_name(deployment_.network, node));
  return names;
}

}  // namespace skylease::runtime
