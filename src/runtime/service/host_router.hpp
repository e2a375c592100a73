#pragma once

#include "runtime/launcher/machine_setup.hpp"
#include "runtime/service/operation_lease.hpp"
#include "runtime/service/operator_socket.hpp"

namespace skylease::runtime {

/// Lets a command on one machine reach every launcher. operations/host_requests.hpp is its client.
class HostRouter {
 public:
  /// With `--host`, it passes other launchers' requests to `socket`. All must outlive the router.
  HostRouter(asio::io_context& io, const Deployment& deployment, const MachineSetup& setup,
             OperatorSocket& socket, const std::filesystem::path& state_directory);

  /// Answers `list_hosts`, and forwards a request whose `host` names another machine, which has
  /// `timeout_s` to answer. Answers `lock_operations` and `unlock_operations`, and throws for
  /// another request whose `operation` does not have that lock. Returns false for any other
  /// request.
  bool try_route_request(const nlohmann::json& request, const OperatorSocket::Responder& respond);

 private:
  nlohmann::json list_hosts() const;
  bool try_handle_lease(const nlohmann::json& request, const OperatorSocket::Responder& respond);

  asio::io_context& io_;
  const Deployment& deployment_;
  const MachineSetup& setup_;
  OperationLease lease_;
  std::optional<HostCallServer> server_;
};

}  // namespace skylease::runtime
