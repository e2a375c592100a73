#include "api_agent/change_sender.hpp"

#include <fmt/format.h>

#include <ranges>

#include "customer/snapshots.hpp"
#include "customer/terminal_states.hpp"

namespace skylease::api_agent {
namespace {

using wire::HostAnswer;

/// No attempt starts, and no leader appends a change, later than this after its HTTP request.
constexpr Duration retry_timeout = 5s;
/// A leader that answers but does not commit, as with slow disks, is awaited for this long.
constexpr Duration commit_timeout = 6s;
constexpr Duration retry_interval = 50ms;
/// Changes that arrive within this time share a call.
constexpr Duration call_interval = 2ms;
constexpr std::size_t max_changes_per_call = 500;
constexpr std::size_t max_call_count = 256;

}  // namespace

void ChangeSender::send_changes(const wire::TerminalBatch& batch, Time start,
                                AnswerHandler handler) {
  if (batch.changes().empty()) return handler({});
  const auto request =
      std::make_shared<Request>(Request{{}, batch.changes_size(), std::move(handler)});
  for (const wire::TerminalChange& change : batch.changes()) {
    Change& pending = due_changes_.emplace_back(
        Change{request, request->answer.add_results(), change, start + retry_timeout});
    if (change.idempotency_key() == 0)
      pending.change.set_idempotency_key(context_.draw_random() | 1);
  }
}

bool ChangeSender::can_start_call() const {
  return !due_changes_.empty() && registry_.has_leader() && calls_.size() < max_call_count;
}

void ChangeSender::start_call(Time now) {
  wire::RegistryCall request;
  Call& call = calls_[++call_count_] = {.deadline = now + commit_timeout};
  for (; !due_changes_.empty() && call.changes.size() < max_changes_per_call;
       due_changes_.pop_front()) {
    wire::TerminalBatch& batch = *request.mutable_query()->mutable_change_terminals();
    *batch.add_changes() = due_changes_.front().change;
    if (const std::optional<Time> deadline =
            registry_.to_leader_time(due_changes_.front().deadline))
      batch.add_deadlines_us(deadline->count());
    call.changes.push_back(std::move(due_changes_.front()));
  }
  std::vector<std::uint32_t> users;
  for (const wire::TerminalChange& change : request.query().change_terminals().changes()) {
    if (!change.has_creation() && change.user() < network_.get_end_user())
      users.push_back(change.user());
  }
  call.live_states = {network_, hosts_, users};
  // A temporary error leaves no outcome under its key, so a second execution could succeed.
  registry_.start_call(
      request.SerializeAsString(),
      [this, number = call_count_](const auto& reply) {
        handle_reply(number, rpc::parse_reply<HostAnswer>(reply));
      },
      rpc::Execution::at_most_once);
}

void ChangeSender::handle_reply(std::uint64_t call_number, std::optional<HostAnswer> answer) {
  const auto call = calls_.extract(call_number);
  if (!call) return;
  std::vector<Change>& changes = call.mapped().changes;
  const Time now = context_.get_time();
  if (!answer || answer->results_size() != std::ssize(changes)) {
    // Each goes to the front of the queue, so they keep their order.
    for (Change& change : std::views::reverse(changes)) {
      change.may_be_committed = true;
      retry_change(std::move(change), now);
    }
    return;
  }
  std::vector<Change> updates;
  std::vector<wire::UserSnapshot*> snapshots;
  std::vector<wire::UserSnapshot*> repeated_creations;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    Change& change = changes[index];
    HostAnswer& attempt = *answer->mutable_results(static_cast<int>(index));
    const bool has_expired = attempt.error() == HostAnswer::EXPIRED;
    HostAnswer& result = *change.result;
    // The error of the previous attempt tells why the time has run out.
    if (!has_expired) result = std::move(attempt);
    if (has_expired || result.error() == HostAnswer::THROTTLED ||
        result.error() == HostAnswer::UNAVAILABLE) {
      retry_change(std::move(change), now + retry_interval);
    } else if (result.snapshots().empty() ||
               (change.change.has_creation() &&
                result.snapshots(0).state() != customer::admitted_state)) {
      finish_change(change);
    } else {
      (change.change.has_creation() ? repeated_creations : snapshots)
          .push_back(result.mutable_snapshots(0));
      updates.push_back(std::move(change));
    }
  }
  call.mapped().live_states.complete_snapshots(
      std::move(snapshots), [this, repeated_creations, updates = std::move(updates)]() mutable {
        add_live_states(network_, hosts_, repeated_creations, [updates = std::move(updates)] {
          std::ranges::for_each(updates, finish_change);
        });
      });
}

void ChangeSender::retry_change(Change change, Time time) {
  if (time >= change.deadline) return fail_change(change);
  change.retry_time = time;
  if (time <= context_.get_time()) return due_changes_.push_front(std::move(change));
  delayed_changes_.push_back(std::move(change));
}

void ChangeSender::fail_change(const Change& change) {
  if (change.may_be_committed) {
    *change.result = customer::make_error(HostAnswer::OUTCOME_UNKNOWN,
                                          "the registry has not confirmed the change in time");
  } else if (change.result->error() == HostAnswer::NONE) {
    *change.result = customer::make_error(
        HostAnswer::UNAVAILABLE,
        fmt::format("no leader of the registry has taken the change within {} s",
                    retry_timeout / 1s));
  }
  finish_change(change);
}

void ChangeSender::finish_change(const Change& change) {
  Request& request = *change.request;
  if (--request.pending_count == 0) request.handler(std::move(request.answer));
}

void ChangeSender::handle_timer() {
  const Time now = context_.get_time();
  while (!calls_.empty() && now >= calls_.begin()->second.deadline)
    handle_reply(calls_.begin()->first, std::nullopt);
  for (; !delayed_changes_.empty() && now >= delayed_changes_.front().retry_time;
       delayed_changes_.pop_front()) {
    due_changes_.push_back(std::move(delayed_changes_.front()));
  }
  if (now < next_call_time_ || due_changes_.empty()) return;
  const auto expired = std::ranges::stable_partition(
      due_changes_, [now](const Change& change) { return now < change.deadline; });
  const std::vector<Change> expired_changes(std::make_move_iterator(expired.begin()),
                                            std::make_move_iterator(expired.end()));
  due_changes_.erase(expired.begin(), expired.end());
  for (const Change& change : expired_changes) fail_change(change);
  while (can_start_call()) start_call(now);
  next_call_time_ = now + (due_changes_.empty() ? call_interval : retry_interval / 2);
}

Time ChangeSender::get_next_timer() const {
  return std::min(
      {calls_.empty() ? infinite_time : calls_.begin()->second.deadline,
       delayed_changes_.empty() ? infinite_time : delayed_changes_.front().retry_time,
       due_changes_.empty() ? infinite_time : std::max(next_call_time_, context_.get_time())});
}

}  // namespace skylease::api_agent
