#include "api_agent/booking_sender.hpp"

#include "api_agent/api_agent.hpp"
#include "customer/snapshots.hpp"

namespace skylease::api_agent {
namespace {

using wire::HostAnswer;

/// No attempt starts later than this after the HTTP request.
constexpr Duration retry_timeout = 5s;
/// No leader appends a change later. The forecast can take 5 s for the last attempt.
constexpr Duration append_timeout = 10s;
constexpr Duration answer_timeout = max_agent_answer_delay - 1s;
constexpr Duration retry_interval = 25ms;

}  // namespace

void BookingSender::send_query(const wire::BookingQuery& query, Time start, AnswerHandler handler) {
  Query& pending = queries_[++query_count_] = {{}, std::move(handler), start};
  wire::BookingQuery& copy = *pending.call.mutable_query()->mutable_booking() = query;
  if (copy.has_change() && copy.change().idempotency_key() == 0)
    copy.mutable_change()->set_idempotency_key(context_.draw_random() | 1);
  if (queries_.size() == 1) next_timer_ = context_.get_time() + retry_interval;
  if (registry_.has_leader() && context_.get_time() < start + retry_timeout)
    start_call(query_count_, pending);
}

void BookingSender::start_call(std::uint64_t number, Query& query) {
  query.is_in_flight = true;
  wire::HostQuery& request = *query.call.mutable_query();
  const bool is_change = request.booking().has_change();
  request.clear_booking_deadline_us();
  if (const auto deadline = registry_.to_leader_time(query.start + append_timeout);
      deadline && is_change)
    request.set_booking_deadline_us(deadline->count());
  const auto handle_reply = [this, number](const auto& reply) {
    const auto entry = queries_.find(number);
    if (entry == queries_.end()) return;
    entry->second.is_in_flight = false;
    std::optional<HostAnswer> answer = rpc::parse_reply<HostAnswer>(reply);
    if (answer && answer->error() != HostAnswer::EXPIRED)
      return finish_query(number, std::move(*answer));
    entry->second.may_be_committed |= !answer;
  };
  // A temporary error leaves no outcome under its key, so a second execution could succeed.
  registry_.start_call(query.call.SerializeAsString(), handle_reply,
                       is_change ? rpc::Execution::at_most_once : rpc::Execution::repeatable);
}

void BookingSender::finish_query(std::uint64_t number, HostAnswer answer) {
  const Query query = std::move(queries_.extract(number).mapped());
  if ((query.may_be_committed || query.is_in_flight) && query.call.query().booking().has_change() &&
      (answer.error() == HostAnswer::UNAVAILABLE || answer.error() == HostAnswer::THROTTLED)) {
    answer.set_error(HostAnswer::OUTCOME_UNKNOWN);
  }
  query.handler(std::move(answer));
}

void BookingSender::handle_timer() {
  const Time now = context_.get_time();
  if (now < get_next_timer()) return;
  next_timer_ = now + retry_interval;
  for (auto next = queries_.begin(); next != queries_.end();) {
    auto& [number, query] = *next++;
    if (now >= query.start + (query.is_in_flight ? answer_timeout : retry_timeout)) {
      finish_query(number, customer::make_error(HostAnswer::UNAVAILABLE,
                                                "no leader of the registry has answered in time"));
    } else if (!query.is_in_flight && registry_.has_leader()) {
      start_call(number, query);
    }
  }
}

}  // namespace skylease::api_agent
