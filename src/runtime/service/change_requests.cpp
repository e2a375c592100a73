#include "runtime/service/change_requests.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "runtime/service/change_conflict.hpp"
#include "runtime/service/element_catalog.hpp"
#include "scenario/host_placement.hpp"
#include "scenario/network_update.hpp"
#include "specification/layout_policy.hpp"

namespace skylease::runtime {
namespace {

using namespace specification;
using Json = nlohmann::json;

constexpr Duration layout_proposal_timeout = 5s;
constexpr Duration network_proposal_timeout = 30s;
/// Between the commit of a network and its reload in all nodes.
constexpr Duration network_reload_duration = 2s;

Json describe_result(ProposalResult result) {
  switch (result) {
    case ProposalResult::committed:
      return {};
    case ProposalResult::conflict:
      throw InputError(conflict_message);
    case ProposalResult::expired:
      throw std::runtime_error(
          "the registry has not taken the change in time for its epoch, so it has no effect");
    case ProposalResult::unknown:
      break;
  }
  throw std::runtime_error(
      "the registry has not confirmed the change, which can still take effect; repeat the command");
}

}  // namespace

bool ChangeRequests::handle_request(const Json& request, const OperatorSocket::Responder& respond) {
  static const std::map<std::string, Json (ChangeRequests::*)(const Json&)> handlers = {
      {"describe_scenario", &ChangeRequests::describe_scenario},
      {"describe_rollout", &ChangeRequests::describe_rollout},
      {"prepare_layout_change", &ChangeRequests::prepare_layout_change},
      {"propose_layout_change", &ChangeRequests::propose_layout_change},
      {"describe_unfinished_change", &ChangeRequests::describe_unfinished_change}};
  const std::string command = request.at("command");
  if (command == "update_network") {
    update_network(request, respond);
  } else if (const auto handler = handlers.find(command); handler != handlers.end()) {
    respond([&] { return std::invoke(handler->second, this, request); });
  } else {
    return false;
  }
  return true;
}

Json ChangeRequests::describe_scenario(const Json& /*request*/) {
  return serialize_scenario(environment_.deployment.scenario);
}

void ChangeRequests::update_network(const Json& request, const OperatorSocket::Responder& respond) {
  const Deployment& deployment = environment_.deployment;
  Client& client = reporter_.get_client();
  Scenario updated = deserialize_scenario(request.at("scenario").get<std::string>());
  const wire::SpecificationPart& present = client.get_parts()[network_part];
  if (updated.network_version != present.version())
    return respond([] { return describe_result(ProposalResult::conflict); });
  Scenario previous;
  const std::string catalog = load_network(present, previous);
  const std::string next_catalog =
      merge_element_catalogs(catalog, request.at("element_files").get<std::string>());
  if (updated.revision == previous.revision && next_catalog == catalog)
    return respond([] { return Json(); });

  const Time now = environment_.get_time();
  Time deadline = now + network_proposal_timeout;
  if (updated.revision != previous.revision) {
    const Epoch epoch = request.at("epoch");
    check_update_epoch(epoch, now);
    deadline =
        std::min(deadline, get_epoch_start(epoch) - orbit_cache_horizon - network_reload_duration);
  }
  const Deployment next(updated);
  for (const NodeAddress node : deployment.retired_nodes) {
    if (node.role == Role::access_node &&
        get_end_epoch(next.network, node) == Lifetime::unbounded) {
      throw InputError(fmt::format("{} has retired during this command; repeat it",
                                   get_node_name(next.network, node)));
    }
  }
  check_added_nodes(next, environment_.setup);
  client.propose_value({generate_seed(), network_part, encode_network(updated, next_catalog),
                        get_base_versions(updated), deadline, [respond](ProposalResult result) {
                          respond([&] { return describe_result(result); });
                        }});
}

std::string ChangeRequests::find_local_blocker() const {
  if (!deployer_.get_error().empty())
    return "the launcher cannot apply a committed change, and retries: " + deployer_.get_error();
  if (!reporter_.get_client().find_cluster_status(environment_.get_time()))
    return "the registry has no leader that this machine reaches";
  if (!reporter_.find_cluster_status() || !deployer_.is_idle())
    return "the nodes are loading a committed change";
  return "";
}

Json ChangeRequests::describe_rollout(const Json& request) {
  const NodeFileWriter& writer = deployer_.get_writer();
  Json result = {{"blocker", find_local_blocker()}};
  if (result["blocker"] != "") return result;
  const wire::ClusterStatus& cluster = *reporter_.find_cluster_status();
  result["network_blocker"] = cluster.network_blocker();
  result["silent_hosts"] =
      std::vector<std::string>(cluster.silent_hosts().begin(), cluster.silent_hosts().end());
  if (!request.at("waits_for_hosts")) return result;
  if (!cluster.outdated_hosts().empty()) {
    result["blocker"] = fmt::format("host {} has not loaded the network",
                                    fmt::join(cluster.outdated_hosts(), ", "));
  } else if (!writer.is_complete() && writer.get_error().empty()) {
    result["blocker"] = "the change is in force, and the launcher is storing it";
  }
  result["write_error"] = writer.get_error();
  result["reload_time_s"] = to_seconds(deployer_.get_reload_time());
  return result;
}

std::optional<topology::HalfSpace> ChangeRequests::query_bisection(std::uint32_t region) {
  const Deployment& deployment = environment_.deployment;
  std::vector<NodeAddress> nodes = deployment.nodes;
  std::erase_if(nodes, [&](NodeAddress node) {
    return node.role != Role::controller ||
           to_index(deployment.network.controllers[node.index].region) != region;
  });
  wire::NodeQuery query;
  query.mutable_layout()->set_min_split_user_count(0);
  environment_.observer.set_step_time(environment_.get_time());
  for (const wire::NodeAnswer& answer : environment_.observer.query_nodes(nodes, query)) {
    if (answer.layout().has_bisection()) return decode_half_space(answer.layout().bisection());
  }
  return std::nullopt;
}

Json ChangeRequests::prepare_layout_change(const Json& request) {
  if (const std::string blocker = find_local_blocker(); !blocker.empty())
    return {{"blocker", blocker}};
  const Scenario& scenario = environment_.deployment.scenario;
  const Network& network = environment_.deployment.network;
  LayoutChange change = deserialize_layout_change(request.at("change").get<std::string>());
  // A machine with more customer hosts would disagree on where those run.
  if (const auto& differences = reporter_.find_cluster_status()->differences();
      !differences.empty() && std::ranges::count(change.roles, Role::terminal_host) > 0)
    return {{"blocker", differences[0]}};
  // The joining machine can have a name for itself that no other machine resolves.
  if (change.action == LayoutAction::add_host) check_host_address({change.host, change.address});
  if (change.action != LayoutAction::split) {
    change.at = environment_.get_time();
    change.network_revision = network.revision;
    change.terminal_host_count = network.get_terminal_host_count();
  } else if (const std::string host = reporter_.find_cluster_status()->split_blocker();
             !host.empty()) {
    throw InputError(
        fmt::format("host {} does not answer; start or retire it before a split", host));
  } else {
    change.part = query_bisection(change.region);
  }
  const Network next = check_layout_change(change, scenario, network, environment_.get_time());
  Json replicas = Json::array();
  for (NodeAddress node{Role::controller, network.get_node_count(Role::controller)};
       node.index < next.controllers.size(); ++node.index) {
    const std::size_t host_index = find_node_host(scenario, next, node);
    replicas.push_back(
        {{"name", get_node_name(next, node)},
         {"region", next.controllers[node.index].region},
         {"host",
          host_index < scenario.hosts.size() ? scenario.hosts[host_index].name : change.host}});
  }
  std::vector<std::string> risks;
  for (std::size_t index = 0; index < scenario.hosts.size(); ++index)
    std::ranges::move(list_colocation_risks(scenario, next, index), std::back_inserter(risks));
  return {{"warnings", risks},
          {"index", scenario.changes.size()},
          {"network_version", scenario.network_version},
          {"change", serialize_layout_change(change)},
          {"added_replicas", replicas}};
}

/// The client repeats this request, and only one change can take an index.
Json ChangeRequests::propose_layout_change(const Json& request) {
  const LayoutChange change = deserialize_layout_change(request.at("change").get<std::string>());
  const std::size_t index = request.at("index");
  const Scenario& scenario = environment_.deployment.scenario;
  if (index < scenario.changes.size())
    return scenario.changes[index] == change ? "applied" : "overtaken";
  if (index > scenario.changes.size()) return "overtaken";
  if (is_layout_proposed_ || !reporter_.find_cluster_status()) return "pending";
  if (request.value("network_version", scenario.network_version) != scenario.network_version)
    return "overtaken";
  Scenario updated = scenario;
  Network network = environment_.deployment.network;
  append_layout_change(change, updated, network);
  is_layout_proposed_ = true;
  reporter_.get_client().propose_value({generate_seed(), layout_part, encode_layout(updated),
                                        get_base_versions(scenario),
                                        environment_.get_time() + layout_proposal_timeout,
                                        [this](ProposalResult) { is_layout_proposed_ = false; }});
  return "pending";
}

Json ChangeRequests::describe_unfinished_change(const Json& request) {
  if (!request.at("needs_registry") && reporter_.is_registry_silent()) return "";
  const std::string blocker = find_local_blocker();
  return blocker.empty() ? reporter_.find_cluster_status()->unfinished_change() : blocker;
}

}  // namespace skylease::runtime
