#include "runtime/service/host_router.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"

namespace skylease::runtime {

using Json = nlohmann::json;

HostRouter::HostRouter(asio::io_context& io, const Deployment& deployment,
                       const MachineSetup& setup, OperatorSocket& socket,
                       const std::filesystem::path& state_directory)
    : io_(io), deployment_(deployment), setup_(setup), lease_(io, state_directory) {
  if (!setup.host) return;
  server_.emplace(
      io, setup.host->launcher_endpoints[setup.host->host_index],
      [&setup] {
        std::vector<Key> keys = setup.keys.list_run_keys();
        keys.push_back(setup.host->contact_key);
        return keys;
      },
      std::bind_front(&OperatorSocket::add_request, &socket));
}

Json HostRouter::list_hosts() const {
  if (!setup_.host) return Json::array({{{"name", ""}, {"is_local", true}}});
  Json hosts = Json::array();
  for (std::uint32_t index = 0; const HostSpec& host : deployment_.scenario.hosts) {
    hosts.push_back({{"name", host.name},
                     {"is_local", index == setup_.host->host_index},
                     {"is_retired", deployment_.is_optional({Role::api_agent, index})},
                     {"is_unused", is_host_unused(deployment_, index)}});
    ++index;
  }
  return hosts;
}

bool HostRouter::try_handle_lease(const Json& request, const OperatorSocket::Responder& respond) {
  if (!request.contains("operation")) return false;
  const std::string operation_id = request["operation"];
  if (request["command"] == "lock_operations") {
    lease_.acquire(operation_id);
  } else if (request["command"] == "unlock_operations") {
    lease_.release(operation_id);
  } else {
    lease_.renew(operation_id);
    return false;
  }
  respond([] { return Json(); });
  return true;
}

bool HostRouter::try_route_request(const Json& request, const OperatorSocket::Responder& respond) {
  if (request.at("command") == "list_hosts") {
    respond([this] { return list_hosts(); });
    return true;
  }
  if (!setup_.host || !request.contains("host")) return try_handle_lease(request, respond);
  const std::string name = request["host"];
  const std::vector<HostSpec>& hosts = deployment_.scenario.hosts;
  const std::size_t index = std::ranges::find(hosts, name, &HostSpec::name) - hosts.begin();
  if (index == setup_.host->host_index) return false;
  if (index >= std::min(hosts.size(), setup_.host->launcher_endpoints.size()))
    throw InputError(fmt::format("the cluster has no host {}", name));
  Json forwarded = request;
  forwarded.erase("host");
  call_launcher(io_, setup_.host->launcher_endpoints[index], setup_.keys.list_run_keys(),
                std::move(forwarded), from_seconds(request.at("timeout_s").get<double>()), respond);
  return true;
}

}  // namespace skylease::runtime
