#include "terminal_host/registry_client.hpp"

#include "customer/read_lease.hpp"
#include "customer/registry_members.hpp"

namespace skylease::terminal_host {
namespace {

constexpr int max_requests_per_call = 1000;
constexpr int max_request_call_count = 8;
/// A terminal repeats a request that is dropped here.
constexpr std::size_t max_unsent_request_count = 100'000;

}  // namespace

RegistryClient::RegistryClient(const Network& network, rpc::Endpoint& endpoint,
                               std::vector<terminal::UserRange> ranges, CustomerCache& cache,
                               AssignmentTracker& assignments, PollAnnotator annotator,
                               RowHandler row_handler)
    : endpoint_(endpoint),
      registry_(endpoint, [&network] { return customer::list_registry_members(network); }),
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
  for (const auto& [first_user, user_count] : ranges_) {
    wire::IdentifierRange& range = *poll.add_ranges();
    range.set_first_user(first_user);
    range.set_end_user(first_user + user_count);
    range.set_next_user(cache_.get_next_user(first_user, range.end_user()));
  }
  is_polling_ = true;
  registry_.start_call(call.SerializeAsString(),
                       [this, poll_time = endpoint_.get_time()](const auto& reply) {
                         is_polling_ = false;
                         if (const auto page = rpc::parse_reply<wire::FeedPage>(reply))
                           handle_page(*page, poll_time);
                       });
}

void RegistryClient::handle_page(const wire::FeedPage& page, Time poll_time) {
  awaits_import_ = !page.has_cursor();
  // The next poll acknowledges revisions whose rows can be on later pages.
  if (!page.is_complete()) lease_end_ = std::min(lease_end_, endpoint_.get_time());
  if (awaits_import_) return;
  assignments_.observe_started_assignment(page.started_assignment());
  assignments_.observe_committed_assignment(page.committed_assignment());
  failure_age_ = page.failure_age_ms() * 1ms;
  const auto is_own_user = [this](std::uint32_t user) {
    return std::ranges::any_of(ranges_, [user](const terminal::UserRange& range) {
      return user - range.first_user < range.user_count;
    });
  };
  for (const std::string& bytes : page.rows()) {
    wire::Customer row;
    if (row.ParseFromString(bytes) && row.has_position() && is_own_user(row.user()))
      row_handler_(std::move(row));
  }
  cache_.set_cursor(page.cursor());
  has_caught_up_ |= page.is_complete();
  // A previous process can have acknowledged changes of a later leader than this one.
  const bool may_be_deposed = poll_time < start_time_ + customer::max_confirmation_age;
  if (page.grants_read_lease() && !may_be_deposed)
    lease_end_ = poll_time + customer::read_lease_duration;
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
  if (!is_polling_ && registry_.has_leader()) start_poll();
  while (can_send_requests()) flush_requests();
}

Time RegistryClient::get_next_timer() const {
  const bool has_work = can_send_requests() || (!is_polling_ && registry_.has_leader());
  return has_work ? endpoint_.get_time() : registry_.get_next_timer();
}

}  // namespace skylease::terminal_host
