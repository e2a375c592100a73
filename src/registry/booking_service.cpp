#include "registry/booking_service.hpp"

#include <fmt/format.h>

#include "customer/snapshots.hpp"

namespace skylease::registry {
namespace {

using customer::make_error;
using wire::HostAnswer;

constexpr Duration decision_timeout = 5s;
constexpr std::size_t max_request_count = 1024;
constexpr std::size_t max_requests_per_task = 8;
/// Keeps a page within one message of the launcher's control channel.
constexpr std::size_t max_page_bytes = 48'000;
/// Bounds the time for which a listing of one fleet blocks the leader.
constexpr int max_filtered_bookings_per_page = 4096;
/// Leaves room in a Raft entry for the other fields.
constexpr std::size_t max_change_bytes = 1100;
constexpr float max_loss_db = 100;

/// `message` is a `QuoteRequest` or a `Booking`.
bool is_valid_minimum(const auto& message) {
  const wire::TerminalTerms& terms = message.terms();
  return terms.min_rate_bps() > 0 && terms.max_links() >= 1 &&
         terms.max_links() <= max_links_per_user && message.loss_db() >= 0 &&
         message.loss_db() <= max_loss_db && std::abs(message.uplink_loss_db()) <= max_loss_db;
}

bool is_valid(const wire::QuoteRequest& quote) {
  return is_valid_minimum(quote) &&
         (quote.has_itinerary() ? customer::is_valid(quote.itinerary())
                                : std::abs(quote.position().lat_deg()) <= 90 &&
                                      std::abs(quote.position().lon_deg()) <= 360);
}

bool is_valid(const wire::BookingChange& change) {
  const wire::Booking& booking = change.booking();
  return change.idempotency_key() != 0 && change.ByteSizeLong() <= max_change_bytes &&
         (change.has_booking()
              ? is_valid_minimum(booking) && customer::is_valid(booking.itinerary())
              : change.id() != 0);
}

HostAnswer make_missing_booking_error(std::uint64_t id) {
  return make_error(HostAnswer::NOT_FOUND,
                    fmt::format("booking {:016x} does not exist, or was cancelled", id));
}

void append_booking(std::uint32_t user, const wire::Booking& booking, HostAnswer& answer) {
  wire::UserBooking& entry = *answer.mutable_booking()->add_bookings();
  entry.set_user(user);
  *entry.mutable_booking() = booking;
}

}  // namespace

bool BookingService::handle_query(const rpc::Ticket& ticket, const wire::HostQuery& host_query) {
  const wire::BookingQuery& query = host_query.booking();
  if (query.has_get_booking() || query.has_list_bookings()) {
    feed_.wait_until_confirmed([=, this] {
      send_when_visible(ticket, query.has_get_booking() ? read_booking(query.get_booking())
                                                        : list_bookings(query.list_bookings()));
    });
    return true;
  }
  if (query.has_quote()    ? !is_valid(query.quote())
      : query.has_change() ? !is_valid(query.change())
                           : !query.has_list_areas()) {
    return false;
  }
  if (requests_.size() >= max_request_count) {
    send_when_visible(ticket, make_error(HostAnswer::THROTTLED,
                                         fmt::format("the registry has {} undecided quotes and "
                                                     "bookings",
                                                     requests_.size())));
    return true;
  }
  requests_.push_back({ticket, query, environment_.get_time() + decision_timeout, ++last_serial_,
                       /*is_started=*/!query.has_change()});
  if (host_query.has_booking_deadline_us())
    requests_.back().append_deadline = Time(host_query.booking_deadline_us());
  return true;
}

void BookingService::send_when_visible(const rpc::Ticket& ticket, const HostAnswer& answer) {
  feed_.wait_until_visible([this, ticket, reply = answer.SerializeAsString()] {
    environment_.endpoint.send_reply(ticket, reply);
  });
}

void BookingService::handle_row(const wire::Customer& row) {
  const auto user = to_id<UserId>(row.user());
  if (row.is_deleted() && row.has_booking_list()) changed_users_.insert(user);
  if (row.booking_list().bookings_size() > 0) updated_users_.insert(user);
}

bool BookingService::try_start_change(Request& request) {
  wire::BookingChange& change = *request.query.mutable_change();
  const CustomerTable& table = environment_.table;
  const auto answer_when_confirmed = [&](const HostAnswer& answer) {
    feed_.wait_until_confirmed(
        [this, ticket = request.ticket, answer] { send_when_visible(ticket, answer); });
    return false;
  };
  // The table gives a repeated change its first outcome, whatever would prevent it now.
  if (const std::optional<Outcome> outcome = table.find_outcome(change.idempotency_key()))
    return answer_when_confirmed(describe_outcome(change, *outcome));
  const auto owner = table.get_booking_users().find(customer::get_booking_id(change));
  const bool exists = owner != table.get_booking_users().end();
  // A creation can be repeated after the table has forgotten its key.
  if (exists == (change.id() == 0))
    return answer_when_confirmed(read_booking(customer::get_booking_id(change)));
  if (exists) change.set_user(to_index(owner->second));
  const auto user = to_id<UserId>(change.user());
  if (busy_users_.contains(user)) return true;
  const std::optional<wire::Customer> row = environment_.find_row(user);
  if (!row && !table.find_range(change.user())) {
    return answer_when_confirmed(
        make_error(HostAnswer::UNAVAILABLE,
                   fmt::format("the registry has not imported user {} yet", change.user())));
  }
  if (!row || row->is_deleted()) {
    commit_error(request, describe_outcome(change, {Outcome::Kind::absent, user}));
    return false;
  }
  // The `Radio` of such a host decides its entry epochs, so the booked rank would not apply.
  if (environment_.is_on_outside_host(change.user())) {
    return answer_when_confirmed(
        make_error(HostAnswer::CONFLICT, "a terminal of an outside host cannot have bookings"));
  }
  // The change removes the user's ended bookings.
  if (!environment_.cluster_clock.is_confirmed()) return true;
  const Epoch epoch = environment_.get_cluster_epoch();
  if (!exists && std::ranges::count_if(row->booking_list().bookings(), [&](const auto& booking) {
                   return epoch < customer::get_epochs(booking.itinerary()).end;
                 }) >= customer::max_bookings_per_terminal) {
    commit_error(
        request,
        make_error(HostAnswer::CONFLICT,
                   fmt::format("user {} has {} bookings that have not ended, which is the limit",
                               change.user(), customer::max_bookings_per_terminal)));
    return false;
  }
  busy_users_.insert(user);
  request.is_started = true;
  if (!change.has_booking()) commit_change(request, change, nullptr);
  return change.has_booking();
}

void BookingService::handle_timer() {
  const Time now = environment_.get_time();
  requests_.remove_if([&](Request& request) {
    if (request.is_in_task) return false;
    if (!request.is_started && !try_start_change(request)) return true;
    if (now < request.deadline) return false;
    if (request.is_started && request.query.has_change())
      busy_users_.erase(to_id<UserId>(request.query.change().user()));
    // An earlier attempt of a change that has not started can be the one that it waits for.
    send_when_visible(
        request.ticket,
        make_error(request.is_started ? HostAnswer::UNAVAILABLE : HostAnswer::OUTCOME_UNKNOWN,
                   fmt::format("the forecast has not decided within {} s", decision_timeout / 1s)));
    return true;
  });
}

BookingBatch BookingService::take_batch() {
  if (!std::exchange(has_inherited_, true)) {
    for (const auto& [id, user] : environment_.table.get_booking_users())
      changed_users_.insert(user);
  }
  BookingBatch batch;
  for (const UserId user : std::exchange(changed_users_, {}))
    batch.rows.emplace_back(environment_.table.get_rows().get_encoded_row(user));
  for (const UserId user : std::exchange(updated_users_, {}))
    batch.updated_rows.emplace_back(environment_.table.get_rows().get_encoded_row(user));
  has_task_seen_replacement_ = uncommitted_replacement_count_ > 0;
  // Deferred requests wait for the uncommitted replacements, and further replacements for them.
  const bool has_deferred_request = std::ranges::any_of(requests_, &Request::is_deferred);
  for (Request& request : requests_) {
    if (batch.requests.size() == max_requests_per_task) break;
    if (request.is_deferred ? has_task_seen_replacement_
                            : has_deferred_request && is_replacement(request.query.change()))
      continue;
    // `handle_timer` ends only a request that is in no task.
    request.is_in_task = request.is_started && environment_.get_time() < request.deadline;
    if (request.is_in_task) batch.requests.push_back({request.serial, request.query, request.test});
  }
  return batch;
}

void BookingService::finish_batch(BookingBatch& batch) {
  for (const auto& [serial, query, test, is_attempted, answer] : batch.requests) {
    const auto request = std::ranges::find(requests_, serial, &Request::serial);
    request->is_in_task = false;
    if (!is_attempted) continue;
    // Requests take their slices in turn.
    if (!answer) {
      requests_.splice(requests_.end(), requests_, request);
      continue;
    }
    if (has_task_seen_replacement_ && answer->has_quote() && !answer->quote().fits()) {
      request->is_deferred = true;
      request->test = std::make_shared<ItineraryTest>();
      continue;
    }
    if (query.has_change()) {
      commit_change(*request, query.change(), answer->quote().fits() ? nullptr : &*answer);
    } else {
      HostAnswer reply;
      *reply.mutable_booking() = *answer;
      environment_.endpoint.send_reply(request->ticket, reply.SerializeAsString());
    }
    requests_.erase(request);
  }
}

void BookingService::commit_error(const Request& request, const HostAnswer& error) {
  const wire::BookingChange& change = request.query.change();
  wire::RegistryOperation operation;
  operation.mutable_booking()->set_is_refused(true);
  operation.mutable_booking()->mutable_change()->set_idempotency_key(change.idempotency_key());
  operation.mutable_booking()->mutable_change()->set_user(change.user());
  const auto handle_outcome = [=, this, ticket = request.ticket](Outcome outcome) {
    const bool is_error =
        outcome.kind != Outcome::Kind::applied && outcome.kind != Outcome::Kind::expired;
    send_when_visible(ticket, is_error ? error : describe_outcome(change, outcome));
  };
  proposals_.propose_operation(std::move(operation), handle_outcome, request.append_deadline);
}

void BookingService::commit_change(const Request& request, const wire::BookingChange& change,
                                   const wire::BookingAnswer* refusal) {
  wire::RegistryOperation operation;
  *operation.mutable_booking()->mutable_change() = change;
  HostAnswer answer;
  if (refusal) {
    operation.mutable_booking()->set_is_refused(true);
    operation.mutable_booking()->mutable_change()->clear_booking();
    *answer.mutable_booking() = *refusal;
  } else if (!change.has_booking()) {
    answer = read_booking(change.id());
  }
  const Outcome::Kind expected_kind = refusal ? Outcome::Kind::refused : Outcome::Kind::applied;
  const bool replaces_booking = !refusal && is_replacement(change);
  uncommitted_replacement_count_ += replaces_booking;
  has_task_seen_replacement_ |= replaces_booking;
  const auto handle_outcome = [=, this, ticket = request.ticket](Outcome outcome) {
    uncommitted_replacement_count_ -= replaces_booking;
    busy_users_.erase(to_id<UserId>(change.user()));
    changed_users_.insert(to_id<UserId>(change.user()));
    const bool has_answer = answer.has_booking() && outcome.kind == expected_kind;
    send_when_visible(ticket, has_answer ? answer : describe_outcome(change, outcome));
  };
  proposals_.propose_operation(std::move(operation), handle_outcome, request.append_deadline);
}

HostAnswer BookingService::describe_outcome(const wire::BookingChange& change,
                                            Outcome outcome) const {
  if (outcome.kind == Outcome::Kind::applied)
    return change.has_booking() ? read_booking(customer::get_booking_id(change)) : HostAnswer();
  if (outcome.kind == Outcome::Kind::expired) return make_error(HostAnswer::EXPIRED, {});
  if (outcome.kind == Outcome::Kind::refused) {
    return make_error(HostAnswer::CONFLICT,
                      "the first attempt of this request was refused; a quote, or the request with "
                      "a new key, tells why");
  }
  return make_error(HostAnswer::NOT_FOUND,
                    fmt::format("the terminal of user {} does not exist, or was deleted",
                                to_index(outcome.user)));
}

HostAnswer BookingService::read_booking(std::uint64_t id) const {
  const auto& users = environment_.table.get_booking_users();
  const auto owner = users.find(id);
  if (owner == users.end()) return make_missing_booking_error(id);
  const wire::Customer row = environment_.find_row(owner->second).value();
  HostAnswer answer;
  append_booking(row.user(), *customer::find_booking(row.booking_list(), id), answer);
  return answer;
}

HostAnswer BookingService::list_bookings(const wire::BookingListing& listing) const {
  std::map<std::uint64_t, UserId> own_bookings;
  const auto user = to_id<UserId>(listing.user());
  if (const auto row = listing.has_user() ? environment_.find_row(user) : std::nullopt) {
    for (const wire::Booking& booking : row->booking_list().bookings())
      own_bookings[booking.id()] = user;
  }
  const auto& users = listing.has_user() ? own_bookings : environment_.table.get_booking_users();
  HostAnswer answer;
  wire::BookingAnswer& page = *answer.mutable_booking();
  auto next = users.lower_bound(listing.first_id());
  std::size_t byte_count = 0;
  for (int count = 0;
       next != users.end() && count < max_filtered_bookings_per_page &&
       std::cmp_less(page.bookings_size(), listing.max_count()) && byte_count < max_page_bytes;
       ++count, ++next) {
    const wire::Customer row = environment_.find_row(next->second).value();
    if (!listing.fleet().empty() && row.fleet() != listing.fleet()) continue;
    append_booking(row.user(), *customer::find_booking(row.booking_list(), next->first), answer);
    byte_count += page.bookings().rbegin()->ByteSizeLong();
  }
  if (next != users.end()) page.set_next_id(next->first);
  return answer;
}

}  // namespace skylease::registry
