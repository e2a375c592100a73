#pragma once

#include "runtime/launcher/machine_setup.hpp"
#include "runtime/service/operator_socket.hpp"

namespace skylease::runtime {

/// Lets a command on one machine reach every launcher. operations/host_requests.hpp is its client.
class HostRouter {
 public:
  /// With `--host`, it passes other launchers' requests to `socket`. All must outlive the router.
  HostRouter(asio::io_context& io, const Deployment& deployment, const MachineSetup& setup,
             OperatorSocket& socket);

  /// Answers `list_hosts`, and forwards a request whose `host` names another machine, which has
  /// `timeout_s` to answer. Returns false for any other request.
  bool try_route_request(const nlohmann::json& request, const OperatorSocket::Responder& respond);

 private:
  nlohmann::json list_hosts() const;

  asio::io_context& io_;
  const Deployment& deployment_;
  const MachineSetup& setup_;
  std::optional<HostCallServer> server_;
};

}  // namespace skylease::runtime
