#include "api/user_poller.hpp"

#include "api/terminal_stream.hpp"
#include "customer/snapshots.hpp"

namespace skylease::api {
namespace {

constexpr Duration user_poll_interval = 50ms;
/// Outlasts an election of the registry.
constexpr Duration history_timeout = 5s;
constexpr const char* omission_message =
    "some changes of the terminal are no longer retained; open a new stream";

std::string serialize_event_fields(const wire::UserSnapshot& snapshot) {
  wire::UserSnapshot fields = customer::clear_continuous_parts(snapshot);
  fields.clear_revision();
  return fields.SerializeAsString();
}

}  // namespace

UserPoller::UserPoller(ClusterView& view, const RouteRequest& request)
    : view_(view), permission_(request.permission) {
  query_.set_user(request.get_index("user", view.get_network().get_end_user()));
  query_.set_watch_after_us(Time::min().count());
}

void UserPoller::read_samples() {
  const wire::HostAnswer answer = view_.query_host(query_);
  if (query_.watch_after_us() == Time::min().count())
    reject_missing_terminal(answer.snapshots(0), permission_);
  // A successor starts with links of its own, so it has omitted none.
  if (std::exchange(assignment_, answer.assignment()) == answer.assignment() &&
      answer.omits_changes()) {
    throw runtime::UnavailableError(omission_message);
  }
  for (const wire::UserSnapshot& snapshot : answer.snapshots()) {
    query_.set_watch_after_us(snapshot.time_us());
    samples_.push_back(snapshot);
  }
}

std::optional<wire::HostAnswer> UserPoller::try_read_history(std::uint64_t revision) {
  if (revision_ == 0 || revision <= revision_ + 1) return wire::HostAnswer();
  wire::HostQuery query;
  query.set_user(query_.user());
  query.set_get_user(true);
  query.mutable_row_history()->set_after_revision(revision_);
  query.mutable_row_history()->set_before_revision(revision);
  wire::HostAnswer answer = view_.query_agent(query);
  if (answer.error() != wire::HostAnswer::NONE) {
    const Time now = view_.get_control().get_time();
    if (now >= history_deadline_) throw runtime::UnavailableError(answer.error_message());
    history_deadline_ = std::min(history_deadline_, now + history_timeout);
    return std::nullopt;
  }
  history_deadline_ = infinite_time;
  if (answer.omits_changes()) throw runtime::UnavailableError(omission_message);
  if (!answer.has_omits_changes()) answer.clear_snapshots();
  return answer;
}

void UserPoller::add_state(wire::UserSnapshot snapshot, PollResult& result) {
  if (!permission_.can_read_fleet(snapshot.fleet()))
    throw runtime::UnavailableError("the terminal has left the fleet of the token");
  revision_ = std::max(revision_, snapshot.revision());
  if (serialize_event_fields(snapshot) != serialize_event_fields(last_state_))
    *result.snapshots.Add() = snapshot;
  last_state_ = std::move(snapshot);
}

PollResult UserPoller::operator()() {
  read_samples();
  PollResult result{.next_poll_delay = user_poll_interval};
  if (samples_.empty()) return result;
  std::optional<wire::HostAnswer> history = try_read_history(
      std::ranges::max_element(samples_, {}, &wire::UserSnapshot::revision)->revision());
  if (!history) return result;
  for (wire::UserSnapshot& version : *history->mutable_snapshots()) {
    for (; !samples_.empty() && samples_.front().revision() <= version.revision();
         samples_.pop_front()) {
      add_state(std::move(samples_.front()), result);
    }
    if (version.revision() <= revision_ || samples_.empty()) continue;
    customer::add_live_state(last_state_, version);
    version.set_time_us(samples_.front().time_us());
    if (samples_.front().is_stale()) version.set_is_stale(true);
    add_state(std::move(version), result);
  }
  if (history->snapshots_size() == customer::max_history_count) {
    result.next_poll_delay = {};
    return result;
  }
  for (; !samples_.empty(); samples_.pop_front()) add_state(std::move(samples_.front()), result);
  return result;
}

}  // namespace skylease::api
