#include "registry/host_feed.hpp"

#include "customer/feed_limits.hpp"
#include "registry/obligation_recorder.hpp"

namespace skylease::registry {
namespace {

static_assert(2 * max_feed_bytes <= rpc::max_message_bytes);

constexpr Duration confirmation_interval = 100ms;
constexpr Duration host_silence_timeout = 1s;
/// The more a host is overloaded, the later it polls, so its report outlasts a silence of seconds.
constexpr Duration overload_report_lifetime = 5s;
/// An overload that lasts this long shows a lack of CPU time, and not a burst. One timely poll
/// would release all waiting changes at once, so the host counts as overloaded for as long again.
constexpr Duration min_sustained_overload = 1s;
/// After `recover` or `restore`, a leader waits this long for the first poll of each instance.
constexpr Duration recovery_poll_timeout = 2s;

template <typename Actions>
void run_due_actions(Actions& actions, std::uint64_t limit) {
  while (!actions.empty() && actions.front().first <= limit) {
    const auto action = std::move(actions.front().second);
    actions.pop_front();
    action();
  }
}

}  // namespace

bool HostFeed::handle_poll(const rpc::Ticket& ticket, const wire::FeedPoll& poll) {
  const Network& network = environment_.network;
  const TerminalHostId id = get_host_id(ticket.caller);
  const std::uint32_t index = to_index(id);
  const auto is_valid = [&](const wire::IdentifierRange& range) {
    return network.get_first_user(index) <= range.first_user() &&
           range.first_user() <= range.next_user() && range.next_user() <= range.end_user() &&
           range.end_user() <= network.get_first_user(index + 1);
  };
  if (!std::ranges::all_of(poll.ranges(), is_valid) ||
      get_assigned_index(poll.started_assignment()) >= network.get_instance_count(id)) {
    return false;
  }
  started_assignments_[id] = std::max(started_assignments_[id], poll.started_assignment());
  Host& host = hosts_[ticket.caller];
  if (poll.is_catching_up() || environment_.get_time() >= host.poll_time + host_silence_timeout)
    host.ready_time.reset();
  if (host.ticket) environment_.endpoint.reject_call(*host.ticket);
  host.ticket = ticket;
  host.poll_time = environment_.get_time();
  if (!poll.is_catching_up()) host.active_time = host.poll_time;
  host.max_row_count = static_cast<int>(std::clamp<std::uint32_t>(
      poll.max_row_count(), customer::min_page_row_count, customer::max_page_row_count));
  host.is_standby = poll.is_standby();
  host.started_assignment = poll.started_assignment();
  host.is_draining = poll.is_draining();
  if (poll.is_overloaded() && !host.is_overloaded) host.overload_start = host.poll_time;
  host.is_overloaded = poll.is_overloaded();
  if (const Duration duration = host.poll_time - host.overload_start;
      host.is_overloaded && duration >= min_sustained_overload) {
    host.recovery_end = host.poll_time + std::min(duration, overload_report_lifetime);
  }
  host.is_cache_damaged = poll.is_cache_damaged();
  const bool has_valid_cursor = environment_.table.contains_cursor(poll.cursor());
  host.cursor = has_valid_cursor ? poll.cursor() : wire::FeedCursor();
  // A host compares the row counts at the end of the feed.
  host.may_have_lost_rows = !has_valid_cursor || poll.has_lost_rows() ||
                            (host.may_have_lost_rows && !host.has_complete_page);
  environment_.unacknowledged_changes.acknowledge_changes(ticket.caller, host.cursor.revision());
  register_ranges(ticket.caller, poll);
  lost_rows_.handle_poll(ticket.caller, poll,
                         host.complete_revision &&
                             host.cursor.revision() >= host.complete_revision &&
                             host.cursor.term() == environment_.table.get_cursor().term());
  return true;
}

void HostFeed::register_ranges(NodeAddress instance, const wire::FeedPoll& poll) {
  const CustomerTable& table = environment_.table;
  Host& host = hosts_.at(instance);
  host.has_ranges = std::ranges::all_of(poll.ranges(), [&](const wire::IdentifierRange& range) {
    return table.find_range(range.first_user()) != nullptr;
  });
  if (!host.has_ranges && !table.is_new_cluster() && poll.is_cache_damaged()) return;
  // Only instance 0 can have terminals to import.
  if (!host.has_ranges && !table.is_new_cluster() && poll.cursor().term() == 0 &&
      get_instance_index(instance) > 0)
    return;
  // A host with a cursor was imported by a history that `recover` has discarded.
  if (!host.has_ranges && !table.is_new_cluster() && poll.cursor().term() == 0)
    return importer_.start_import(get_host_id(instance),
                                  {poll.ranges().begin(), poll.ranges().end()});
  if (host.is_registering_range) return;
  for (const wire::IdentifierRange& range : poll.ranges()) {
    const wire::IdentifierRange* const stored = table.find_range(range.first_user());
    if (stored && stored->next_user() >= range.next_user()) continue;
    wire::RegistryOperation operation;
    *operation.mutable_range() = range;
    host.is_registering_range = true;
    proposals_.propose_operation(std::move(operation),
                                 [&host](Outcome) { host.is_registering_range = false; });
  }
}

bool HostFeed::may_have_lost_rows(TerminalHostId host) const {
  const Time now = environment_.get_time();
  const bool awaits_polls =
      environment_.replica.get_term() - previous_term_ >= min_recovery_term_step &&
      now < start_time_ + recovery_poll_timeout;
  for (std::uint32_t index = 0; index < environment_.network.get_instance_count(host); ++index) {
    const auto found = hosts_.find(get_instance_address(host, index));
    if (found == hosts_.end() ? awaits_polls
                              : found->second.may_have_lost_rows &&
                                    now < found->second.poll_time + host_silence_timeout)
      return true;
  }
  return false;
}

bool HostFeed::has_unimported_host() const {
  const Network& network = environment_.network;
  const CustomerTable& table = environment_.table;
  const auto has_lost_rows = [&](const auto& entry) {
    return may_have_lost_rows(network.get_terminal_host(to_id<UserId>(entry.first)));
  };
  if (lost_rows_.is_importing() || std::ranges::any_of(table.get_ranges(), has_lost_rows))
    return true;
  if (table.is_new_cluster()) return false;
  for (std::uint32_t index = network.get_first_customer_host();
       index < network.get_terminal_host_count(); ++index) {
    if (!table.find_range(network.get_first_user(index))) return true;
  }
  return std::ranges::any_of(hosts_, [](const auto& entry) {
    return get_instance_index(entry.first) == 0 && !entry.second.has_ranges;
  });
}

bool HostFeed::is_responsive(TerminalHostId host) const {
  // `recover` has lost a later assignment, so the table names an instance that can lack rows.
  if (get_started_assignment(host) > environment_.table.get_assignment(host)) return false;
  const auto found = hosts_.find(get_assigned_instance(host));
  return found != hosts_.end() && !may_have_lost_rows(host) &&
         environment_.get_time() < found->second.poll_time + host_silence_timeout;
}

bool HostFeed::is_overloaded(TerminalHostId host) const {
  const auto found = hosts_.find(get_assigned_instance(host));
  if (found == hosts_.end()) return false;
  const Host& state = found->second;
  return environment_.get_time() <
         (state.is_overloaded ? state.poll_time + overload_report_lifetime : state.recovery_end);
}

InstanceStatus HostFeed::get_instance_status(NodeAddress instance) const {
  // A poll that waits in this leader's queue must not count as silence.
  const Time now = environment_.get_time() - environment_.context.get_input_delay();
  const auto found = hosts_.find(instance);
  if (found == hosts_.end()) return {.silence = now - start_time_};
  const Host& host = found->second;
  const bool is_ready = host.ready_time && now < host.poll_time + host_silence_timeout;
  return {now - host.active_time.value_or(start_time_),
          is_ready ? host.poll_time - *host.ready_time : Duration::zero(), host.is_draining,
          environment_.endpoint.has_detour(instance)};
}

void HostFeed::handle_row(const wire::Customer& row) {
  const auto user = to_id<UserId>(row.user());
  throttle_.handle_row(environment_.network.get_terminal_host(user),
                       environment_.table.get_rows().get_encoded_row(user).size());
}

void HostFeed::wait_until_visible(std::function<void()> action) {
  visibility_actions_.emplace_back(environment_.table.get_cursor().revision(), std::move(action));
}

void HostFeed::wait_until_confirmed(std::function<void()> action) {
  confirmation_actions_.emplace_back(
      environment_.replica.request_confirmation(environment_.get_time()), std::move(action));
}

void HostFeed::update_confirmation(Time now) {
  if (now >= next_round_time_) {
    next_round_time_ = now + confirmation_interval;
    wait_until_confirmed([this, now] { confirmed_time_ = now; });
  }
  run_due_actions(confirmation_actions_, environment_.replica.get_confirmed_round());
}

bool HostFeed::may_have_lease(NodeAddress instance, Time now) const {
  return now < start_time_ + customer::max_lease_overlap ||
         (hosts_.contains(instance) && now < hosts_.at(instance).lease_end);
}

bool HostFeed::is_sole_reader(NodeAddress instance, Time now) const {
  const TerminalHostId id = get_host_id(instance);
  const Assignment assignment = environment_.table.get_assignment(id);
  const Host& host = hosts_.at(instance);
  if (instance != get_assigned_instance(id) || host.is_standby ||
      host.started_assignment != assignment) {
    return false;
  }
  if (!environment_.unacknowledged_changes.may_have_earlier_lease(id, now)) return true;
  for (std::uint32_t index = 0; index < environment_.network.get_instance_count(id); ++index) {
    const NodeAddress other = get_instance_address(id, index);
    const auto found = hosts_.find(other);
    const bool has_stopped = found != hosts_.end() && found->second.is_standby &&
                             found->second.started_assignment >= assignment;
    if (other != instance && !has_stopped && may_have_lease(other, now)) return false;
  }
  return true;
}

void HostFeed::answer_poll(TerminalHostId id, Host& host, Time now) {
  const CustomerTable& table = environment_.table;
  const CustomerTable::Feed& feed = table.get_feed(id);
  const bool may_grant_lease = is_sole_reader(host.ticket->caller, now) &&
                               confirmed_time_ >= host.poll_time - customer::max_confirmation_age;
  const bool needs_immediate_reply = feed.upper_bound(host.cursor.revision()) != feed.end() ||
                                     (may_grant_lease && host.lease_end <= now) ||
                                     host.sent_assignment != table.get_assignment(id) ||
                                     host.sent_started_assignment != get_started_assignment(id);
  if (now < host.poll_time + customer::max_poll_wait && !(host.has_ranges && needs_immediate_reply))
    return;

  wire::FeedPage page;
  if (host.has_ranges) {
    *page.mutable_cursor() = table.get_cursor();
    const std::optional<std::uint64_t> last_revision =
        table.read_feed(id, host.cursor.revision(), host.max_row_count, *page.mutable_rows());
    page.set_is_complete(!last_revision);
    if (last_revision) page.mutable_cursor()->set_revision(*last_revision);
    throttle_.handle_page(host.ticket->caller, host.max_row_count,
                          {page.rows_size(), static_cast<std::int64_t>(page.ByteSizeLong())},
                          page.is_complete(), now);
    if (page.is_complete()) host.active_time = host.poll_time;
    if (page.is_complete()) page.set_total_row_count(feed.size());
    if (page.is_complete()) host.complete_revision = page.cursor().revision();
    page.set_grants_read_lease(page.is_complete() && may_grant_lease);
    if (page.grants_read_lease()) host.lease_end = host.poll_time + customer::read_lease_duration;
    if (page.is_complete() && !host.ready_time) host.ready_time = now;
    page.set_committed_assignment(host.sent_assignment = table.get_assignment(id));
    page.set_started_assignment(host.sent_started_assignment = get_started_assignment(id));
    const Duration silence =
        get_instance_status(get_assigned_address(id, page.started_assignment())).silence;
    // An instance that runs is silent too, for as long as the registry holds its poll.
    if (silence >= instance_silence_timeout)
      page.set_failure_age_ms((silence - customer::max_poll_wait) / 1ms);
  }
  host.has_complete_page = page.is_complete();
  pusher_.handle_page(host.ticket->caller,
                      page.is_complete() ? std::optional(page.cursor().revision()) : std::nullopt);
  environment_.endpoint.send_reply(*std::exchange(host.ticket, std::nullopt),
                                   page.SerializeAsString());
}

void HostFeed::update_hosts() {
  const Time now = environment_.get_time();
  update_confirmation(now);
  for (auto& [instance, host] : hosts_) {
    if (host.ticket) answer_poll(get_host_id(instance), host, now);
    if (!host.ticket && now < host.lease_end) pusher_.push_rows(instance);
  }
  // A host that gets a new lease also gets every row, so the result never needs to fall.
  visible_revision_ = std::max(
      visible_revision_, environment_.unacknowledged_changes.find_visible_revision(
                             environment_.table.get_cursor().revision(), now,
                             [&](NodeAddress instance) { return may_have_lease(instance, now); }));
  run_due_actions(visibility_actions_, visible_revision_);
}

}  // namespace skylease::registry
