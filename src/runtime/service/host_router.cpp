#include "runtime/service/host_router.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"

namespace skylease::runtime {

using Json = nlohmann::json;

HostRouter::HostRouter(asio::io_context& io, const Deployment& deployment,
                       const MachineSetup& setup, OperatorSocket& socket)
    : io_(io), deployment_(deployment), setup_(setup) {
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
                     {"is_retired", deployment_.is_optional({Role::api_agent, index})}});
    ++index;
  }
  return hosts;
}

bool HostRouter::try_route_request(const Json& request, const OperatorSocket::Responder& respond) {
  if (request.at("command") == "list_hosts") {
    respond([this] { return list_hosts(); });
    return true;
  }
  if (!setup_.host || !request.contains("host")) return false;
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
