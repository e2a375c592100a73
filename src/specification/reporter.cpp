#include "specification/reporter.hpp"

#include "scenario/customers.hpp"
#include "specification/layout_policy.hpp"

namespace skylease::specification {

const wire::ClusterStatus* Reporter::find_cluster_status(Time now) const {
  const wire::ClusterStatus* const status = client_.find_cluster_status(now);
  if (!status || !status->is_complete()) return nullptr;
  const Versions versions = decode_versions(status->versions());
  const bool is_deployed = versions[network_part] == scenario_.network_version &&
                           versions[layout_part] == scenario_.layout_version;
  return is_deployed ? status : nullptr;
}

void Reporter::send_report(wire::MachineStatus status, std::span<const NodeAddress> local_nodes,
                           Time now) {
  const std::uint64_t version = decode_versions(status.loaded_versions())[layout_part];
  if (std::exchange(layout_version_, version) == version) status.MergeFrom(answers_);
  status.set_customer_host_count(get_customer_host_count(scenario_));
  client_.send_status(std::move(status), now);

  answers_.Clear();
  answers_.set_time_us(now.count());
  wire::LayoutQuery query;
  query.set_loaded_version(version);
  if (const auto count = get_split_user_count(scenario_.tunables))
    query.set_min_split_user_count(*count);
  const wire::ClusterStatus* const cluster = find_cluster_status(now);
  *query.mutable_approved_replacements() =
      cluster ? cluster->approved_replacements() : wire::ControllerList();
  for (const NodeAddress node : local_nodes) {
    if (!is_replica(node.role) || !queried_replicas_.insert(node).second) continue;
    caller_(node, query, [this, node, version, now](const wire::LayoutAnswer& answer) {
      queried_replicas_.erase(node);
      if (node.role != Role::controller || !answer.is_ready_leader() || version != layout_version_)
        return;
      (*answers_.mutable_leaders())[node.index] = answer;
      answers_.set_time_us(std::min(answers_.time_us(), now.count()));
    });
  }
}

}  // namespace skylease::specification
