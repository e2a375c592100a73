#include "registry/api_workload.hpp"

#include <fmt/format.h>

namespace skylease {
namespace {

using wire::HostAnswer;

constexpr std::size_t group_count = 6;
constexpr int names_per_group = 2;
constexpr int max_terminals_per_group = 3;
/// Bounds the orders that the check must try.
constexpr int max_open_calls_per_group = 4;

std::string make_name(std::size_t group_index, std::size_t name_index) {
  return fmt::format("ship-{}-{}", group_index, name_index);
}

}  // namespace

ApiWorkload::ApiWorkload(SearchCluster& cluster, Random& random)
    : cluster_(cluster), random_(random), groups_(group_count) {
  cluster.add_kill_observer([this](NodeAddress node) {
    for (auto next = open_calls_.begin(); next != open_calls_.end();) {
      if (const auto open = next++; open->agent == node) handle_failure(open, true);
    }
  });
}

std::string ApiWorkload::draw_name(std::size_t group_index) {
  return random_.draw_bernoulli(0.3) ? ""
                                     : make_name(group_index, random_.draw_index(names_per_group));
}

wire::TerminalPosition ApiWorkload::draw_position() {
  wire::TerminalPosition position;
  position.set_lat_deg(random_.draw_bernoulli(0.05) ? 70 : random_.draw_uniform(-4, 4));
  position.set_lon_deg(random_.draw_uniform(3, 17));
  return position;
}

wire::TerminalChange ApiWorkload::draw_creation(std::size_t group_index) {
  wire::TerminalChange change;
  for (const Population& population : cluster_.get_deployment().world.get_populations()) {
    if (!population.spec.external) continue;
    wire::UserInterval& interval = *change.mutable_creation()->add_populations();
    interval.set_first_user(population.first_user);
    interval.set_end_user(population.get_end_user());
  }
  *change.mutable_position() = draw_position();
  change.set_name(draw_name(group_index));
  if (random_.draw_bernoulli(0.7)) change.mutable_requested_terms()->set_min_rate_bps(100'000);
  return change;
}

wire::TerminalChange ApiWorkload::draw_update(std::size_t group_index, std::uint32_t user) {
  wire::TerminalChange change;
  change.set_user(user);
  change.set_deletes_terminal(random_.draw_bernoulli(0.04));
  if (change.deletes_terminal()) return change;
  change.set_fleet(fmt::format("fleet-{}", ++last_value_));
  if (random_.draw_bernoulli(0.25)) change.set_name(draw_name(group_index));
  if (random_.draw_bernoulli(0.25)) *change.mutable_position() = draw_position();
  if (random_.draw_bernoulli(0.2)) change.set_demand_bps(random_.draw_index(2) * 500'000);
  change.set_releases_admission(random_.draw_bernoulli(0.12));
  if (random_.draw_bernoulli(0.35)) {
    const double choice = random_.draw_uniform(0, 1);
    change.mutable_requested_terms()->set_min_rate_bps(
        choice < 0.1   ? unavailable_rate_bps
        : choice < 0.3 ? 0
                       : 50'000 + random_.draw_index(400) * 1000);
  }
  return change;
}

wire::HostQuery ApiWorkload::make_lookup(const std::string& name) const {
  wire::HostQuery query;
  query.mutable_find_name()->set_name(name);
  for (const NodeAddress host : cluster_.list_nodes(Role::terminal_host)) {
    if (get_instance_index(host) == 0) query.mutable_find_name()->add_hosts(host.index);
  }
  return query;
}

void ApiWorkload::add_call(std::size_t group_index, wire::HostQuery query) {
  open_calls_.push_back({group_index, {std::move(query), cluster_.get_time()}});
}

void ApiWorkload::start_random_call() {
  const std::size_t group_index = random_.draw_bernoulli(0.5) ? 0 : random_.draw_index(group_count);
  Group& group = groups_[group_index];
  if (std::ranges::count(open_calls_, group_index, &OpenCall::group_index) >=
      max_open_calls_per_group)
    return;
  const int terminal_count =
      static_cast<int>(group.users.size() - group.deleted_users.size()) + group.creation_count;
  const bool is_creation = terminal_count < max_terminals_per_group && random_.draw_bernoulli(0.4);
  if (!is_creation && group.users.empty()) return;
  wire::HostQuery query;
  if (!is_creation) {
    // Most calls are for the latest terminals, of which few are deleted.
    const std::size_t age = random_.draw_index(std::min<std::size_t>(group.users.size(), 4));
    query.set_user(group.users[group.users.size() - 1 - age]);
    if (random_.draw_bernoulli(0.15))
      return add_call(group_index,
                      make_lookup(make_name(group_index, random_.draw_index(names_per_group))));
    query.set_get_user(true);
    if (random_.draw_bernoulli(0.45)) return add_call(group_index, std::move(query));
  }
  wire::TerminalChange change =
      is_creation ? draw_creation(group_index) : draw_update(group_index, query.user());
  change.set_idempotency_key(random_.draw_bits() | 1);
  if (change.has_requested_terms())
    change.mutable_requested_terms()->set_max_links(max_links_per_user);
  *query.mutable_change_terminals()->add_changes() = change;
  group.creation_count += is_creation;
  add_call(group_index, std::move(query));
}

void ApiWorkload::read_all_terminals() {
  for (std::size_t group_index = 0; group_index < group_count; ++group_index) {
    wire::HostQuery query;
    query.set_get_user(true);
    for (const std::uint32_t user : groups_[group_index].users) {
      query.set_user(user);
      add_call(group_index, query);
    }
    for (int index = 0; index < names_per_group; ++index)
      add_call(group_index, make_lookup(make_name(group_index, index)));
  }
}

void ApiWorkload::send_calls() {
  for (auto next = open_calls_.begin(); next != open_calls_.end();) {
    const auto open = next++;
    if (open->agent) continue;
    const NodeAddress address = agents_[random_.draw_index(agents_.size())];
    if (!cluster_.find_agent(address)) continue;
    open->agent = address;
    cluster_.call_node(address, [&] {
      cluster_.find_agent(address)->handle_query(
          open->call.query, std::bind_front(&ApiWorkload::handle_answer, this, open));
    });
  }
}

void ApiWorkload::handle_answer(CallIterator open, HostAnswer answer) {
  ApiCall& call = open->call;
  if (call.query.has_change_terminals()) answer = HostAnswer(answer.results(0));
  if (answer.error() >= HostAnswer::THROTTLED) {
    ++failure_count_;
    return handle_failure(open, answer.error() == HostAnswer::OUTCOME_UNKNOWN);
  }
  call.end = cluster_.get_time();
  call.answer = std::move(answer);
  if (call.query.has_change_terminals()) {
    longest_change_ = std::max(longest_change_, call.end - call.start);
    const wire::TerminalChange& change = call.query.change_terminals().changes(0);
    Group& group = groups_[open->group_index];
    if (change.deletes_terminal()) group.deleted_users.insert(change.user());
    if (change.has_creation() && call.answer->error() == HostAnswer::NONE) {
      group.users.push_back(call.answer->snapshots(0).user());
      created_users_.push_back(group.users.back());
    }
  }
  close_call(open, /*is_recorded=*/true);
}

void ApiWorkload::handle_failure(CallIterator open, bool may_be_committed) {
  open->agent.reset();
  if (!open->call.query.has_change_terminals()) return close_call(open, /*is_recorded=*/false);
  open->may_be_committed |= may_be_committed;
  // Only its answer tells the identifier of a creation.
  const bool needs_answer =
      open->may_be_committed && open->call.query.change_terminals().changes(0).has_creation();
  if (!needs_answer && random_.draw_bernoulli(0.3)) close_call(open, open->may_be_committed);
}

void ApiWorkload::close_call(CallIterator open, bool is_recorded) {
  Group& group = groups_[open->group_index];
  const auto& changes = open->call.query.change_terminals().changes();
  group.creation_count -= !changes.empty() && changes[0].has_creation();
  if (is_recorded) group.calls.push_back(std::move(open->call));
  open_calls_.erase(open);
}

std::vector<std::vector<ApiCall>> ApiWorkload::list_group_histories() const {
  std::vector<std::vector<ApiCall>> histories;
  histories.reserve(groups_.size());
  for (const Group& group : groups_) histories.emplace_back(group.calls.begin(), group.calls.end());
  return histories;
}

}  // namespace skylease
