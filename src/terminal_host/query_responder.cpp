#include "terminal_host/query_responder.hpp"

#include "customer/snapshots.hpp"
#include "terminal_host/tile_problems.hpp"

namespace skylease::terminal_host {
namespace {

/// Outlasts an election of the registry.
constexpr Duration max_lease_wait = 1500ms;
/// These keep an answer within one message.
constexpr std::uint32_t max_snapshots_per_answer = 1000;

}  // namespace

bool QueryResponder::is_valid(const wire::HostQuery& query) const {
  const auto is_own_user = [this](std::uint32_t user) {
    return user - users_.first_user < users_.user_count;
  };
  const auto are_own_users = [&](const auto& users) {
    return std::cmp_less_equal(users.size(), max_snapshots_per_answer) &&
           std::ranges::all_of(users, is_own_user);
  };
  if (query.has_get_live_states()) return are_own_users(query.get_live_states().users());
  if (query.has_get_user() || query.has_watch_after_us() || query.has_list_terminals()) {
    return is_own_user(query.user()) && are_own_users(query.list_terminals().users()) &&
           query.list_terminals().max_count() <= max_snapshots_per_answer;
  }
  return query.has_find_name() || query.has_list_problems() || query.has_get_service_samples();
}

bool QueryResponder::needs_lease(const wire::HostQuery& query) const {
  return registry_ && (query.has_list_terminals() || query.has_find_name() ||
                       ((query.has_get_user() || query.has_watch_after_us()) &&
                        world_.is_external(to_id<UserId>(query.user()))));
}

bool QueryResponder::awaits_lease() const {
  const Duration lapse = context_.get_time() - registry_->get_lease_end();
  return lapse >= Duration::zero() && lapse < max_lease_wait;
}

void QueryResponder::handle_query(const wire::HostQuery& query, AnswerHandler handler) {
  if (!is_valid(query))
    return handler(customer::make_error(wire::HostAnswer::CONFLICT, "the host has no such query"));
  if (needs_lease(query) && awaits_lease()) {
    waiting_queries_.emplace_back(query, std::move(handler));
  } else {
    handler(answer_query(query));
  }
}

void QueryResponder::answer_waiting_queries() {
  if (waiting_queries_.empty() || awaits_lease()) return;
  for (const auto& [query, handler] : std::exchange(waiting_queries_, {}))
    handler(answer_query(query));
}

void QueryResponder::handle_timer() {
  const Time now = context_.get_time();
  answer_waiting_queries();
  watcher_.sample_users(now);
}

wire::HostAnswer QueryResponder::answer_query(const wire::HostQuery& query) {
  const bool is_stale = needs_lease(query) && context_.get_time() >= registry_->get_lease_end();
  wire::HostAnswer answer = read_state(query, is_stale);
  answer.set_is_stale(is_stale);
  if (!is_stale) return answer;
  for (wire::UserSnapshot& snapshot : *answer.mutable_snapshots()) {
    snapshot.set_is_stale(true);
    snapshot.clear_has_radio_decision();  // It would say that the rest of the row is current.
  }
  return answer;
}

wire::HostAnswer QueryResponder::read_state(const wire::HostQuery& query, bool is_stale) {
  const auto user = to_id<UserId>(query.user());
  const Time now = context_.get_time();
  if (query.has_get_service_samples())
    return service_history_.get_samples(query.get_service_samples());
  if (query.has_watch_after_us())
    return watcher_.watch_user(user, Time(query.watch_after_us()), is_stale, now);
  if (query.has_list_terminals()) return lister_.list_terminals(user, query.list_terminals());
  if (query.has_find_name()) return lister_.find_name(query.find_name().name());
  wire::HostAnswer answer;
  if (query.has_list_problems())
    *answer.mutable_problems() = find_tile_problems(terminals_, radio_);
  if (query.has_get_user()) *answer.add_snapshots() = watcher_.make_snapshot(user, now);
  for (const std::uint32_t index : query.get_live_states().users())
    *answer.add_snapshots() = watcher_.make_snapshot(to_id<UserId>(index), now);
  return answer;
}

}  // namespace skylease::terminal_host
