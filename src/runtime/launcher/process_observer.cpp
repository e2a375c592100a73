#include "runtime/launcher/process_observer.hpp"

#include <algorithm>

namespace skylease::runtime {
namespace {

/// A node or machine that is silent for this long counts as not running.
constexpr Duration answer_timeout = 1s;
constexpr Duration retry_interval = 50ms;
constexpr Duration pending_query_interval = 200ms;

}  // namespace

ProcessObserver::ProcessObserver(asio::io_context& io, const RunClock& clock,
                                 const Deployment& deployment, Supervisor& supervisor,
                                 HostChannel* hosts, LauncherJournal* journal)
    : io_(io),
      clock_(clock),
      deployment_(deployment),
      supervisor_(supervisor),
      hosts_(hosts),
      journal_(journal) {
  if (hosts_)
    hosts_->set_observation_handler(std::bind_front(&ProcessObserver::handle_observation, this));
}

void ProcessObserver::add_observations(const std::vector<wire::Observation>& observations) {
  for (const wire::Observation& observation : observations) {
    get_entry(observation).observation = observation;
  }
}

void ProcessObserver::discard_observations(Time min_step_time) {
  entries_.erase(entries_.begin(), entries_.lower_bound({min_step_time.count(), 0, ""}));
}

void ProcessObserver::send_query(NodeAddress node, const wire::NodeQuery& query,
                                 AnswerHandler handler) {
  const Time now = clock_.get_time();
  if (pending_queries_.empty()) query_timer_.schedule_call(now + pending_query_interval);
  wire::Observation request;
  request.set_query_id(++last_query_id_);
  request.set_node_key(to_filter_key(node));
  *request.mutable_query() = query;
  send_remote_request(request);
  pending_queries_[last_query_id_] = {std::move(request), std::move(handler), now};
  if (supervisor_.is_local(node)) {
    supervisor_.query_node(node, query,
                           std::bind_front(&ProcessObserver::finish_query, this, last_query_id_));
  }
}

void ProcessObserver::send_remote_request(const wire::Observation& request) {
  const NodeAddress node = parse_node_key(request.node_key()).value();
  if (hosts_ && !supervisor_.is_local(node))
    hosts_->send_observation(deployment_.get_host_index(node), request);
}

void ProcessObserver::finish_query(std::uint64_t query_id, wire::NodeAnswer answer) {
  if (const auto pending = pending_queries_.extract(query_id))
    pending.mapped().handler(std::move(answer));
}

Time ProcessObserver::check_pending_queries() {
  const Time now = clock_.get_time();
  while (!pending_queries_.empty() &&
         now >= pending_queries_.begin()->second.start_time + answer_timeout) {
    finish_query(pending_queries_.begin()->first, {});
  }
  if (pending_queries_.empty()) return infinite_time;
  for (const auto& [query_id, pending] : pending_queries_) {
    if (now >= pending.start_time + retry_interval) send_remote_request(pending.request);
  }
  return now + pending_query_interval;
}

std::vector<wire::NodeAnswer> ProcessObserver::query_nodes(const std::vector<NodeAddress>& nodes,
                                                           const wire::NodeQuery& query) {
  std::vector<wire::NodeAnswer> answers;
  for (const Entry* const entry : observe_nodes(nodes, query)) {
    answers.push_back(entry->observation.answer());
  }
  return answers;
}

Metrics ProcessObserver::read_metrics(NodeAddress address) {
  // A selector asks for all replicas of a region in turn, so they share one round trip.
  std::vector<NodeAddress> nodes{address};
  if (address.role == Role::controller) {
    const Network& network = deployment_.network;
    for (const ControllerId replica :
         network.get_region(network.controllers[address.index].region).replicas) {
      if (!network.get_controller(replica).is_removed) nodes.push_back(to_address(replica));
    }
  }
  const auto& metrics = observe_nodes(nodes, {}).front()->observation.answer().metrics();
  return {metrics.begin(), metrics.end()};
}

std::vector<std::uint32_t> ProcessObserver::count_min_rate_users(std::size_t population_index) {
  const std::vector<NodeAddress> terminal_hosts = deployment_.list_terminal_hosts(population_index);
  wire::NodeQuery query;
  query.set_population_index(population_index);
  std::vector<std::uint32_t> totals(deployment_.network.get_access_node_count());
  for (const Entry* const entry : observe_nodes(terminal_hosts, query)) {
    for (const auto& [index, count] : entry->observation.answer().user_counts()) {
      // Another machine can have a newer network.
      if (index < totals.size()) totals[index] += count;
    }
  }
  return totals;
}

std::vector<ProcessObserver::Entry*> ProcessObserver::observe_nodes(
    const std::vector<NodeAddress>& nodes, const wire::NodeQuery& query) {
  wire::Observation request;
  request.set_step_us(step_time_.count());
  *request.mutable_query() = query;
  std::vector<Entry*> entries;
  for (const NodeAddress node : nodes) {
    request.set_node_key(to_filter_key(node));
    entries.push_back(&get_entry(request));
  }
  const auto are_all_answered = [&] {
    return std::ranges::all_of(entries,
                               [](Entry* entry) { return entry->observation.has_answer(); });
  };
  const Time deadline = clock_.get_time() + answer_timeout;
  while (!are_all_answered() && clock_.get_time() < deadline) {
    for (Entry* const entry : entries) request_answer(*entry);
    run_until(io_, retry_interval, are_all_answered);
  }
  for (Entry* const entry : entries) store_answer(*entry, {});
  return entries;
}

ProcessObserver::Entry& ProcessObserver::get_entry(const wire::Observation& observation) {
  const auto [position, is_new] = entries_.try_emplace(
      {observation.step_us(), observation.node_key(), observation.query().SerializeAsString()});
  if (is_new) {
    position->second.observation = observation;
    position->second.observation.clear_answer();
  }
  return position->second;
}

void ProcessObserver::request_answer(Entry& entry) {
  if (entry.observation.has_answer()) return;
  const NodeAddress node = parse_node_key(entry.observation.node_key()).value();
  if (!supervisor_.is_local(node)) {
    hosts_->send_observation(deployment_.get_host_index(node), entry.observation);
  } else if (!std::exchange(entry.is_local_query_sent, true)) {
    supervisor_.query_node(node, entry.observation.query(),
                           [this, request = entry.observation](const auto& answer) {
                             store_answer(get_entry(request), answer);
                           });
  }
}

void ProcessObserver::store_answer(Entry& entry, const wire::NodeAnswer& answer) {
  if (entry.observation.has_answer()) return;
  *entry.observation.mutable_answer() = answer;
  if (journal_) journal_->record_observation(entry.observation);
  for (const std::size_t host_index : std::exchange(entry.waiting_hosts, {})) {
    hosts_->send_observation(host_index, entry.observation);
  }
}

void ProcessObserver::handle_observation(std::size_t host_index,
                                         const wire::Observation& observation) {
  const std::optional<NodeAddress> node = parse_node_key(observation.node_key());
  // Requests concern local nodes, and answers remote ones.
  if (!node || supervisor_.is_local(*node) == observation.has_answer()) return;
  // The other machine can have a population of customers that this one lacks.
  if (observation.query().has_population_index() &&
      observation.query().population_index() >= deployment_.scenario.populations.size())
    return;
  if (observation.query_id() > 0) {
    if (observation.has_answer()) return finish_query(observation.query_id(), observation.answer());
    return supervisor_.query_node(
        *node, observation.query(),
        [this, host_index, reply = observation](const wire::NodeAnswer& answer) mutable {
          reply.clear_query();
          *reply.mutable_answer() = answer;
          hosts_->send_observation(host_index, reply);
        });
  }
  Entry& entry = get_entry(observation);
  if (observation.has_answer()) {
    store_answer(entry, observation.answer());
  } else if (entry.observation.has_answer()) {
    hosts_->send_observation(host_index, entry.observation);
  } else {
    entry.waiting_hosts.insert(host_index);
    request_answer(entry);
  }
}

}  // namespace skylease::runtime
