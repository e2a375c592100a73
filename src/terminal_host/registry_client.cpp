#include "terminal_host/registry_client.hpp"

#include "customer/read_lease.hpp"
#include "customer/registry_members.hpp"

namespace skylease::terminal_host {
namespace {

constexpr int max_requests_per_call = 1000;
constexpr int max_request_call_count = 8;
/// A terminal repeats a request that is dropped here.
constexpr std::size_t max_unsent_request_count = 100'000;
constexpr std::size_t max_waiting_push_count = 64;
constexpr std::size_t max_lost_row_bytes_per_poll = 128 << 10;
/// A host does not poll while it applies a page. It drops the rest after this long, and asks for
/// pages that take half as long.
constexpr Duration max_page_duration = 300ms;

}  // namespace

RegistryClient::RegistryClient(const Network& network, rpc::Endpoint& endpoint,
                               std::vector<terminal::UserRange> ranges, CustomerCache& cache,
                               AssignmentTracker& assignments, PollAnnotator annotator,
                               RowHandler row_handler)
    : endpoint_(endpoint),
      registry_(
          endpoint, [&network] { return customer::list_registry_members(network); },
          /*uses_detours=*/true),
      ranges_(std::move(ranges)),
      cache_(cache),
      assignments_(assignments),
      annotator_(std::move(annotator)),
      row_handler_(std::move(row_handler)) {}

void RegistryClient::start_poll() {
  wire::RegistryCall call;
  wire::FeedPoll& poll = *call.mutable_poll();
  *poll.mutable_cursor() = cache_.get_cursor();
  annotator_(poll);
  poll.set_started_assignment(assignments_.get_started_assignment());
  poll.set_is_cache_damaged(is_cache_damaged_);
  poll.set_is_catching_up(!has_caught_up_);
  poll.set_max_row_count(max_row_count_);
  for (const auto& [first_user, user_count] : ranges_) {
    wire::IdentifierRange& range = *poll.add_ranges();
    range.set_first_user(first_user);
    range.set_end_user(first_user + user_count);
    range.set_next_user(cache_.get_next_user(first_user, range.end_user()));
  }
  poll.set_has_lost_rows(!unlisted_users_.empty());
  std::size_t byte_count = 0;
  for (const UserId user : unlisted_users_) {
    if (is_rereading_feed_ || byte_count >= max_lost_row_bytes_per_poll) break;
    byte_count += poll.add_lost_rows()->assign(cache_.get_rows().get_encoded_row(user)).size();
  }
  is_polling_ = true;
  registry_.start_call(
      call.SerializeAsString(),
      [this, cursor = poll.cursor(), poll_time = endpoint_.get_time()](const auto& reply) {
        is_polling_ = false;
        if (auto page = rpc::parse_reply<wire::FeedPage>(reply))
          handle_page(std::move(*page), cursor, poll_time);
      });
}

void RegistryClient::handle_page(wire::FeedPage page, const wire::FeedCursor& poll_cursor,
                                 Time poll_time) {
  // Another leader has not tested whether its history has the rows that were pushed since the poll.
  if (page.has_cursor() && page.cursor().term() != poll_cursor.term() &&
      cache_.get_cursor().revision() != poll_cursor.revision()) {
    return;
  }
  awaits_import_ = !page.has_cursor();
  if (awaits_import_) {
    lease_end_ = std::min(lease_end_, endpoint_.get_time());
    return;
  }
  assignments_.observe_started_assignment(page.started_assignment());
  assignments_.observe_committed_assignment(page.committed_assignment());
  failure_age_ = page.failure_age_ms() * 1ms;
  pending_page_ = {std::move(page), poll_time, endpoint_.get_time()};
  continue_page();
}

void RegistryClient::continue_page() {
  PendingPage& pending = pending_page_.value();
  const auto& rows = pending.page.rows();
  const auto begin = rows.begin() + pending.applied_count;
  pending.applied_count =
      std::min(pending.applied_count + customer::min_page_row_count, rows.size());
  apply_rows(begin, rows.begin() + pending.applied_count, pending.page.cursor());
  const Duration duration = std::max(endpoint_.get_time() - pending.arrival_time, 1us);
  if (pending.applied_count < rows.size()) {
    wire::Customer last_row;
    if (duration < max_page_duration || !last_row.ParseFromString(rows[pending.applied_count - 1]))
      return;
    pending.page.mutable_cursor()->set_revision(last_row.revision());
    pending.page.clear_is_complete();
    pending.page.clear_grants_read_lease();
  }
  if (pending.applied_count >= customer::min_page_row_count) {
    max_row_count_ = static_cast<int>(std::min<std::int64_t>(
        pending.applied_count * max_page_duration / (2 * duration), customer::max_page_row_count));
  }

  const wire::FeedPage page = std::move(pending.page);
  const Time poll_time = pending.poll_time;
  pending_page_.reset();
  advance_cursor(page.cursor());
  if (page.is_complete()) find_lost_rows(page);
  // The next poll acknowledges revisions whose rows can be on later pages.
  const bool is_current = page.is_complete() && unlisted_users_.empty();
  if (!is_current) lease_end_ = std::min(lease_end_, endpoint_.get_time());
  apply_pushes();
  has_caught_up_ |= page.is_complete();
  // A previous process can have acknowledged changes of a later leader than this one.
  const bool may_be_deposed = poll_time < start_time_ + customer::max_confirmation_age;
  if (is_current && page.grants_read_lease() && !may_be_deposed)
    lease_end_ = poll_time + customer::read_lease_duration;
}

void RegistryClient::find_lost_rows(const wire::FeedPage& page) {
  is_rereading_feed_ = false;
  // Pushes can have added rows after the page.
  if (!unlisted_users_.empty() || !page.has_total_row_count() ||
      cache_.get_cursor().revision() != page.cursor().revision() ||
      cache_.get_row_count() <= page.total_row_count()) {
    return;
  }
  const customer::CustomerRows& rows = cache_.get_rows();
  for (std::optional<UserId> user = rows.find_next_user(0, UINT32_MAX); user;
       user = rows.find_next_user(to_index(*user) + 1, UINT32_MAX)) {
    unlisted_users_.insert(unlisted_users_.end(), *user);
  }
  wire::FeedCursor start = page.cursor();
  start.clear_revision();
  cache_.set_cursor(start);
  is_rereading_feed_ = true;
}

std::uint64_t RegistryClient::get_passed_revision(const wire::FeedCursor& cursor) const {
  return cache_.get_cursor().term() == cursor.term() ? cache_.get_cursor().revision() : 0;
}

void RegistryClient::advance_cursor(const wire::FeedCursor& cursor) {
  if (cursor.revision() >= get_passed_revision(cursor)) cache_.set_cursor(cursor);
}

void RegistryClient::apply_rows(RowIterator begin, RowIterator end,
                                const wire::FeedCursor& cursor) {
  const auto is_own_user = [this](std::uint32_t user) {
    return std::ranges::any_of(ranges_, [user](const terminal::UserRange& range) {
      return user - range.first_user < range.user_count;
    });
  };
  const std::uint64_t passed_revision = get_passed_revision(cursor);
  for (; begin != end; ++begin) {
    wire::Customer row;
    if (row.ParseFromString(*begin) && row.has_position() && is_own_user(row.user()) &&
        row.revision() > passed_revision) {
      unlisted_users_.erase(to_id<UserId>(row.user()));
      row_handler_(std::move(row));
    }
  }
}

void RegistryClient::handle_push(const rpc::Ticket& ticket, wire::FeedPush push) {
  if (!has_caught_up_ || pushes_.size() == max_waiting_push_count)
    return endpoint_.reject_call(ticket);
  const std::uint64_t previous_revision = push.previous_revision();
  pushes_.emplace(previous_revision, std::pair(ticket, std::move(push)));
  apply_pushes();
}

void RegistryClient::apply_pushes() {
  if (pending_page_) return;
  for (auto next = pushes_.begin(); next != pushes_.end(); next = pushes_.erase(next)) {
    const auto& [ticket, push] = next->second;
    if (push.cursor().term() == cache_.get_cursor().term()) {
      if (push.previous_revision() > cache_.get_cursor().revision()) return;
      apply_rows(push.rows().begin(), push.rows().end(), push.cursor());
      advance_cursor(push.cursor());
    }
    endpoint_.send_reply(ticket, cache_.get_cursor().SerializeAsString());
  }
}

void RegistryClient::send_request(const terminal::ForwardedRequest& request) {
  if (unsent_requests_.size() == max_unsent_request_count) unsent_requests_.pop_front();
  wire::MeasuredRequest& measured = unsent_requests_.emplace_back();
  append_row(*measured.mutable_row(), request.request);
  measured.set_report_version(request.report_version);
  measured.set_access_node(to_index(request.node));
}

bool RegistryClient::can_send_requests() const {
  return !unsent_requests_.empty() && registry_.has_leader() &&
         request_call_count_ < max_request_call_count;
}

void RegistryClient::flush_requests() {
  wire::RegistryCall call;
  auto& requests = *call.mutable_measured()->mutable_requests();
  for (; !unsent_requests_.empty() && requests.size() < max_requests_per_call;
       unsent_requests_.pop_front()) {
    *requests.Add() = std::move(unsent_requests_.front());
  }
  ++request_call_count_;
  registry_.start_call(call.SerializeAsString(), [this](const auto&) { --request_call_count_; });
}

void RegistryClient::handle_timer() {
  registry_.handle_timer();
  if (pending_page_) {
    continue_page();
  } else if (!is_polling_ && registry_.has_leader()) {
    start_poll();
  }
  while (can_send_requests()) flush_requests();
}

Time RegistryClient::get_next_timer() const {
  const bool has_work =
      pending_page_ || can_send_requests() || (!is_polling_ && registry_.has_leader());
  return has_work ? endpoint_.get_time() : registry_.get_next_timer();
}

}  // namespace skylease::terminal_host
