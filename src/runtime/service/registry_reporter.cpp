#include "runtime/service/registry_reporter.hpp"

#include "runtime/service/stored_parts.hpp"

namespace skylease::runtime {

using namespace specification;

RegistryReporter::RegistryReporter(const ServiceEnvironment& environment, const Deployer& deployer,
                                   const KeyRotator& keys)
    : environment_(environment),
      deployer_(deployer),
      keys_(keys),
      client_(read_parts(environment.directory, environment.deployment.scenario),
              std::bind_front(&RegistryReporter::call_registry, this)),
      reporter_(environment.deployment.scenario, client_,
                std::bind_front(&RegistryReporter::call_replica, this)),
      timer_(environment.io, environment.clock, [this] { return send_report(); }) {}

void RegistryReporter::start_reports() {
  contact_time_ = environment_.get_time();
  timer_.schedule_call(contact_time_);
}

bool RegistryReporter::is_registry_silent() const {
  return environment_.get_time() >= contact_time_ + contact_timeout;
}

void RegistryReporter::call_registry(const wire::SpecificationCall& call,
                                     const Client::ReplyHandler& handler) {
  wire::NodeQuery query;
  query.set_specification(call.SerializeAsString());
  environment_.supervisor.query_node(
      {Role::api_agent, environment_.get_host_index()}, query,
      [handler](const wire::NodeAnswer& answer) {
        wire::SpecificationReply reply;
        const bool is_valid =
            !answer.specification().empty() && reply.ParseFromString(answer.specification());
        handler(is_valid ? std::optional(std::move(reply)) : std::nullopt);
      });
}

void RegistryReporter::call_replica(NodeAddress replica, const wire::LayoutQuery& query,
                                    const Reporter::AnswerHandler& handler) {
  wire::NodeQuery node_query;
  *node_query.mutable_layout() = query;
  environment_.supervisor.query_node(
      replica, node_query, [handler](const wire::NodeAnswer& answer) { handler(answer.layout()); });
}

Time RegistryReporter::send_report() {
  const Time now = environment_.get_time();
  Versions loaded = deployer_.get_loaded_versions();
  Versions applied = deployer_.get_applied_versions();
  loaded[keys_part] = applied[keys_part] = keys_.get_loaded_keys().get_phase().version();
  wire::MachineStatus status;
  *status.mutable_loaded_versions() = encode_versions(loaded);
  *status.mutable_applied_versions() = encode_versions(applied);
  status.set_has_bundling(environment_.hosts && environment_.hosts->has_bundling());
  *status.mutable_keys() = keys_.get_loaded_keys().get_status();
  reporter_.send_report(std::move(status), environment_.supervisor.list_nodes(), now);
  if (const wire::ClusterStatus* const cluster = client_.find_cluster_status(now)) {
    contact_time_ = now;
    if (std::exchange(warning_, cluster->warning()) != warning_ && !warning_.empty())
      print_line("warning: " + warning_);
  }
  return now + status_interval;
}

}  // namespace skylease::runtime
