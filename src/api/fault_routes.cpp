#include <fmt/ranges.h>

#include <sstream>

#include "api/request_body.hpp"
#include "api/routes.hpp"
#include "deployment/nodes.hpp"
#include "operations/cluster_faults.hpp"
#include "runtime/service/fault_requests.hpp"
#include "scenario/sections.hpp"

namespace skylease::api {
namespace {

constexpr Duration fault_retention = 5min;

HttpResponse list_faults(ClusterView& view, const std::filesystem::path& state_directory,
                         const RouteRequest& /*request*/) {
  const Time min_end = view.get_control().get_time() - fault_retention;
  if (!state_directory.empty())
    return make_json_response(operations::list_faults(state_directory, min_end));
  Json faults = Json::array();
  for (const FaultRecord& fault : view.get_control().list_faults(min_end))
    faults.push_back(Json(runtime::describe_fault(fault)));
  return make_json_response({{"faults", std::move(faults)}, {"unreachable_hosts", Json::object()}});
}

HttpResponse inject_cluster_fault(const std::filesystem::path& state_directory,
                                  const toml::table& keys) try {
  const operations::FaultOutcome outcome =
      operations::inject_fault(state_directory, (std::ostringstream() << keys).str());
  if (outcome.nodes.empty() && !outcome.host_errors.empty())
    throw HttpError(HttpStatus::unavailable, operations::describe_host_errors(outcome.host_errors));
  return make_json_response({{"nodes", outcome.nodes}, {"unreachable_hosts", outcome.host_errors}},
                            HttpStatus::created);
} catch (const operations::NoMatchError& error) {
  throw HttpError(HttpStatus::conflict, error.what());
}

HttpResponse inject_fault(ClusterView& view, const std::filesystem::path& state_directory,
                          const RouteRequest& request) {
  const toml::table keys = parse_request_body(request.body, {.absent = {"duration_s"}});
  const FaultSpec fault =
      input::read_injected_fault(keys, view.get_deployment().scenario, view.get_network());
  if (!state_directory.empty()) return inject_cluster_fault(state_directory, keys);
  Json nodes = Json::array();
  for (const NodeAddress node : view.get_control().inject_fault(fault)) {
    nodes.push_back(get_node_name(view.get_network(), node));
  }
  if (nodes.empty()) {
    throw HttpError(HttpStatus::conflict,
                    fmt::format("target = {} with except = {} and peer = {} matches no node now",
                                fault.target, fault.except, fault.peer));
  }
  return make_json_response({{"nodes", std::move(nodes)}, {"unreachable_hosts", Json::object()}},
                            HttpStatus::created);
}

}  // namespace

void add_fault_routes(Router& router, ClusterView& view,
                      const std::filesystem::path& state_directory) {
  router.add_route("GET", "/v1/faults",
                   std::bind_front(list_faults, std::ref(view), state_directory));
  router.add_route("POST", "/v1/faults",
                   std::bind_front(inject_fault, std::ref(view), state_directory));
}

}  // namespace skylease::api
