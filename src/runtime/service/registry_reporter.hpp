#pragma once

#include "runtime/service/key_rotator.hpp"
#include "specification/reporter.hpp"

namespace skylease::runtime {

/// Connects the specification's client and reporter to this machine's API agent and replicas.
class RegistryReporter {
 public:
  RegistryReporter(const ServiceEnvironment& environment, const Deployer& deployer,
                   const KeyRotator& keys);

  void start_reports();
  specification::Client& get_client() { return client_; }
  const specification::Client& get_client() const { return client_; }
  const wire::ClusterStatus* find_cluster_status() const {
    return reporter_.find_cluster_status(environment_.get_time());
  }
  /// Whether no leader has answered for longer than an election takes.
  bool is_registry_silent() const;

 private:
  void call_registry(const wire::SpecificationCall& call,
                     const specification::Client::ReplyHandler& handler);
  void call_replica(NodeAddress replica, const wire::LayoutQuery& query,
                    const specification::Reporter::AnswerHandler& handler);
  Time send_report();

  const ServiceEnvironment& environment_;
  const Deployer& deployer_;
  const KeyRotator& keys_;
  specification::Client client_;
  specification::Reporter reporter_;
  std::string warning_;
  Time contact_time_{};  ///< The last at which there was a cluster status, or the start.
  RepeatingTimer timer_;
};

}  // namespace skylease::runtime
