#include <fmt/ranges.h>

#include "api/request_body.hpp"
#include "api/routes.hpp"
#include "deployment/nodes.hpp"
#include "scenario/sections.hpp"

namespace skylease::api {
namespace {

constexpr Duration fault_retention = 5min;

HttpResponse list_faults(ClusterView& view, const RouteRequest& /*request*/) {
  runtime::ClusterControl& control = view.get_control();
  Json faults = Json::array();
  for (const FaultRecord& fault : control.list_faults(control.get_time() - fault_retention)) {
    faults.push_back({{"start_s", to_seconds(fault.start)},
                      {"end_s", fault.end == infinite_time ? Json() : Json(to_seconds(fault.end))},
                      {"action", fault.action},
                      {"node", fault.node_name}});
  }
  return make_json_response({{"faults", std::move(faults)}});
}

HttpResponse inject_fault(ClusterView& view, const RouteRequest& request) {
  const FaultSpec fault =
      input::read_injected_fault(parse_request_body(request.body, {.absent = {"duration_s"}}),
                                 view.get_deployment().scenario, view.get_network());
  Json nodes = Json::array();
  for (const NodeAddress node : view.get_control().inject_fault(fault)) {
    nodes.push_back(get_node_name(view.get_network(), node));
  }
  if (nodes.empty()) {
    throw HttpError(HttpStatus::conflict,
                    fmt::format("target = {} with except = {} and peer = {} matches no node now",
                                fault.target, fault.except, fault.peer));
  }
  return make_json_response({{"nodes", std::move(nodes)}}, HttpStatus::created);
}

}  // namespace

void add_fault_routes(Router& router, ClusterView& view) {
  router.add_route("GET", "/v1/faults", std::bind_front(list_faults, std::ref(view)));
  router.add_route("POST", "/v1/faults", std::bind_front(inject_fault, std::ref(view)));
}

}  // namespace skylease::api
