#include "runtime/service/ledger_relay.hpp"

#include <algorithm>

namespace skylease::runtime {
namespace {

constexpr Duration poll_interval = 20ms;
constexpr Duration idle_poll_interval = 100ms;
/// While a change waits for its copy, these bound the rates of polls and of queries to leaders.
constexpr Duration min_poll_interval = 2ms;
constexpr Duration min_query_interval = 1ms;
/// The interval also grows to this fraction of the wait, so that a slow commit costs few polls.
constexpr int wait_to_interval_ratio = 10;
/// A query goes to all replicas unless the region's leader has answered within this time.
constexpr Duration leader_timeout = 500ms;
/// Bounds the size of a poll after a pause of its host.
constexpr int max_answer_count = 96;

}  // namespace

void LedgerRelay::start_polling() {
  for (const NodeAddress node : supervisor_.list_nodes()) {
    if (node.role == Role::terminal_host) hosts_.try_emplace(node);
  }
  if (!hosts_.empty()) timer_.schedule_call(clock_.get_time());
}

void LedgerRelay::observe_query(NodeAddress host, const wire::NodeQuery& query) {
  const auto found = hosts_.find(host);
  if (found == hosts_.end() || !query.host().has_wait_for_copies()) return;
  found->second.copy_wait_time = clock_.get_time();
  expedite_poll(found->second);
}

bool LedgerRelay::has_recovered_terminals(NodeAddress host) const {
  return hosts_.contains(host) && hosts_.at(host).is_recovered;
}

Time LedgerRelay::poll_hosts() {
  const Time now = clock_.get_time();
  for (auto& [address, host] : hosts_) {
    if (!supervisor_.is_running(address)) host = {.settings_revision = host.settings_revision};
    if (host.is_polled || now < host.next_poll_time) continue;
    host.is_polled = true;
    host.last_poll_time = now;
    host.next_poll_time = now + idle_poll_interval;
    if (host.settings_revision) host.answers.set_last_settings_revision(*host.settings_revision);
    wire::NodeQuery query;
    *query.mutable_host()->mutable_exchange_ledger_queries() = std::exchange(host.answers, {});
    supervisor_.query_node(address, query, [this, node = address](const wire::NodeAnswer& answer) {
      hosts_[node].is_polled = false;
      if (answer.has_host()) handle_exchange(node, answer.host().ledger_exchange());
      timer_.schedule_call(get_next_poll_time());
    });
  }
  return get_next_poll_time();
}

Time LedgerRelay::get_next_poll_time() const {
  Time time = clock_.get_time() + poll_interval;
  for (const auto& [address, host] : hosts_) {
    if (!host.is_polled) time = std::min(time, host.next_poll_time);
  }
  return std::max(time, clock_.get_time());
}

void LedgerRelay::advance_poll(Host& host, Duration interval) {
  host.next_poll_time = std::min(host.next_poll_time, host.last_poll_time + interval);
  timer_.schedule_call(get_next_poll_time());
}

void LedgerRelay::expedite_poll(Host& host) {
  const Time now = clock_.get_time();
  if (now >= host.copy_wait_time + wait_to_interval_ratio * poll_interval) return;
  advance_poll(host, std::max({min_poll_interval, host.query_count * min_query_interval,
                               (now - host.copy_wait_time) / wait_to_interval_ratio}));
}

void LedgerRelay::handle_exchange(NodeAddress address, const wire::LedgerExchange& exchange) {
  const auto active_count = std::ranges::count_if(
      deployment_.network.regions,
      [](const Region& region) { return region.first_epoch != Region::inactive; });
  Host& host = hosts_[address];
  host.is_recovered |= exchange.recovered_region_count() >= active_count;
  host.settings_revision.reset();
  if (exchange.has_settings_revision()) host.settings_revision = exchange.settings_revision();
  host.query_count = exchange.queries_size();
  if (exchange.has_backlog()) advance_poll(host, poll_interval);
  for (const wire::LedgerQuery& query : exchange.queries()) forward_query(address, query);
}

void LedgerRelay::forward_query(NodeAddress host, const wire::LedgerQuery& ledger_query) {
  const Network& network = deployment_.network;
  if (ledger_query.region() >= network.regions.size()) return;
  const auto region = to_id<RegionId>(ledger_query.region());
  wire::NodeQuery query;
  *query.mutable_ledger() = ledger_query;
  // Region 0 commits the layout. Its scan counts only if this launcher lacks no change, because
  // the recovery would otherwise end without the regions of a later split.
  if (region == RegionId{} && ledger_query.has_scan() && !hosts_[host].is_recovered)
    query.mutable_layout()->set_change_count(deployment_.scenario.changes.size());
  const Leader leader = leaders_[region];
  const bool knows_leader = clock_.get_time() < leader.answer_time + leader_timeout;
  for (const ControllerId id : network.get_region(region).replicas) {
    const NodeAddress replica = to_address(id);
    if (network.get_controller(id).is_removed || (knows_leader && replica != leader.address))
      continue;
    observer_.send_query(replica, query, [=, this](const wire::NodeAnswer& answer) {
      if (!answer.has_ledger() || answer.layout().has_next_change()) return;
      leaders_[region] = {replica, clock_.get_time()};
      wire::LedgerAnswers& answers = hosts_[host].answers;
      if (answers.answers_size() < max_answer_count) *answers.add_answers() = answer.ledger();
      expedite_poll(hosts_[host]);
    });
  }
}

}  // namespace skylease::runtime
