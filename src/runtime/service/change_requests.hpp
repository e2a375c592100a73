#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/service/operator_socket.hpp"
#include "runtime/service/registry_reporter.hpp"

namespace skylease::runtime {

/// The operators' requests that propose a change of the specification, or wait for one. None uses
/// the disk.
class ChangeRequests {
 public:
  using Json = nlohmann::json;

  ChangeRequests(const ServiceEnvironment& environment, const Deployer& deployer,
                 RegistryReporter& reporter)
      : environment_(environment), deployer_(deployer), reporter_(reporter) {}

  /// Returns false, without effect, if the command of `request` is not one of these.
  bool handle_request(const Json& request, const OperatorSocket::Responder& respond);

 private:
  Json describe_scenario(const Json& request);
  void update_network(const Json& request, const OperatorSocket::Responder& respond);
  Json describe_rollout(const Json& request);
  Json prepare_layout_change(const Json& request);
  std::optional<topology::HalfSpace> query_bisection(std::uint32_t region);
  Json propose_layout_change(const Json& request);
  Json describe_unfinished_change(const Json& request);
  /// Returns why this machine's nodes may lack the current specification, or an empty string.
  std::string find_local_blocker() const;

  const ServiceEnvironment& environment_;
  const Deployer& deployer_;
  RegistryReporter& reporter_;
  bool is_layout_proposed_ = false;
};

}  // namespace skylease::runtime
