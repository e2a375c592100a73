#include "runtime/usage/usage_collector.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration query_timeout = 1s;
/// Bounds how long the backlog of one node delays the records of the others.
constexpr Duration max_round_duration = 3s;

wire::UsageRecord make_downtime(NodeAddress instance, Time start, Epoch end_epoch, Time now) {
  wire::UsageRecord record;
  record.set_kind(wire::UsageRecord::DOWNTIME);
  record.set_subject(to_index(get_host_id(instance)));
  record.set_assignment(get_instance_index(instance));
  // The start is a part of the key, so an unknown one must differ for each process.
  record.set_start_epoch(start > Time::zero() ? get_epoch(start) : -end_epoch);
  record.set_end_epoch(end_epoch);
  record.set_reported_epoch(get_epoch(now));
  record.set_has_restore_records(true);
  return record;
}

wire::UsageRecord make_restore(Time time) {
  wire::UsageRecord record;
  record.set_kind(wire::UsageRecord::RESTORE);
  record.set_start_epoch(get_epoch(time));
  record.set_end_epoch(get_epoch(time));
  return record;
}

}  // namespace

std::vector<NodeAddress> UsageCollector::list_sources(bool is_final) const {
  const std::shared_ptr<const DeploymentSnapshot> snapshot = control_->get_snapshot();
  const std::vector<PopulationSpec>& populations = snapshot->deployment.scenario.populations;
  NodeSet external_hosts;
  for (std::size_t index = 0; index < populations.size(); ++index) {
    if (!populations[index].external) continue;
    for (const NodeAddress host : snapshot->deployment.list_terminal_hosts(index))
      external_hosts.insert(host);
  }
  std::vector<NodeAddress> nodes = snapshot->local_nodes;
  std::erase_if(nodes, [&](NodeAddress node) {
    // A replica keeps its records across a stop.
    if (node.role == Role::registry) return is_final || external_hosts.empty();
    return node.role != Role::terminal_host ||
           !external_hosts.contains(to_address(get_host_id(node)));
  });
  return nodes;
}

std::vector<NodeAddress> UsageCollector::collect_records(bool is_final,
                                                         const RecordHandler& handle_records) {
  if (restore_time_) handle_records({make_restore(*restore_time_)});
  restore_time_.reset();
  Round round{list_sources(is_final)};
  for (const NodeAddress node : round.unfinished_nodes)
    hosts_.try_emplace(node, Host{.stop_time = stop_time_});
  // A host that starts later comes from another machine, or is new.
  stop_time_ = Time::zero();
  const Duration timeout = is_final ? final_query_timeout : query_timeout;
  const Time end_time = is_final ? infinite_time : control_->get_time() + max_round_duration;
  // Each final query settles all terminals again.
  while (!round.unfinished_nodes.empty() && control_->get_time() < end_time)
    collect_batches(std::exchange(is_final, false), timeout, handle_records, round);
  return round.silent_nodes;
}

void UsageCollector::collect_batches(bool is_final, Duration timeout,
                                     const RecordHandler& handle_records, Round& round) {
  const std::vector<NodeAddress> nodes = std::exchange(round.unfinished_nodes, {});
  using Answer = std::optional<wire::NodeAnswer>;
  std::vector<std::future<Answer>> answers;
  for (const NodeAddress node : nodes) {
    wire::UsageQuery usage_query;
    usage_query.set_stored_batch_number(hosts_.at(node).stored_batch_number);
    usage_query.set_is_final(is_final);
    wire::NodeQuery query;
    query.mutable_host()->set_read_usage(usage_query.SerializeAsString());
    const auto promise = std::make_shared<std::promise<Answer>>();
    answers.push_back(promise->get_future());
    control_->start_query(node, std::move(query), timeout,
                          [promise](Answer answer) { promise->set_value(std::move(answer)); });
  }
  usage::Records records;
  std::map<NodeAddress, Host> answered_hosts;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    Host& host = hosts_.at(nodes[index]);
    const Answer answer = answers[index].get();
    const bool is_silent = answer && answer->ByteSizeLong() == 0;
    if ((!answer || is_silent) && !host.stop_time) host.stop_time = control_->get_time();
    if (is_silent) round.silent_nodes.push_back(nodes[index]);
    wire::UsageBatch batch;
    if (!answer || !batch.ParseFromString(answer->host().usage()) || batch.number() == 0) continue;
    if (host.stop_time && batch.has_customers() &&
        get_epoch(*host.stop_time) < batch.process_start_epoch())
      records.push_back(make_downtime(nodes[index], *host.stop_time, batch.process_start_epoch(),
                                      control_->get_time()));
    std::ranges::move(*batch.mutable_records(), std::back_inserter(records));
    // A host with an empty disk learns of its customers later.
    answered_hosts[nodes[index]] = {batch.number(),
                                    batch.has_customers() ? std::nullopt : host.stop_time};
    if (batch.has_more_records()) round.unfinished_nodes.push_back(nodes[index]);
  }
  if (!records.empty()) handle_records(std::move(records));
  for (const auto& [node, host] : answered_hosts) hosts_[node] = host;
}

}  // namespace skylease::runtime
