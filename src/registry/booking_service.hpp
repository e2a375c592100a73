#pragma once

#include <list>

#include "registry/booking_batch.hpp"
#include "registry/host_feed.hpp"

namespace skylease::registry {

/// Answers the API agents' queries about capacity and bookings. It passes those that need the
/// forecast to the tasks of the `HoldService`, and commits the changes. A user's changes take
/// turns, so that its bookings in the forecast always include the committed ones.
class BookingService {
 public:
  BookingService(const Environment& environment, ProposalQueue& proposals, HostFeed& feed)
      : environment_(environment), proposals_(proposals), feed_(feed) {}

  /// Returns false if the `booking` of `host_query` is invalid.
  bool handle_query(const rpc::Ticket& ticket, const wire::HostQuery& host_query);
  void handle_row(const wire::Customer& row);
  void handle_timer();

  /// The first result has all bookings of the table. Each is followed by `finish_batch`.
  BookingBatch take_batch();
  void finish_batch(BookingBatch& batch);
  bool is_busy() const { return !requests_.empty(); }

 private:
  struct Request {
    rpc::Ticket ticket;
    wire::BookingQuery query;
    Time deadline{};
    std::uint64_t serial = 0;
    bool is_started = false;  ///< It needs the forecast, and is not behind another of its user.
    std::shared_ptr<ItineraryTest> test = std::make_shared<ItineraryTest>();
    bool is_in_task = false;
    Time append_deadline = infinite_time;  ///< Of a change.
    /// It did not fit beside both versions of an uncommitted replacement, and is tested again.
    bool is_deferred = false;
  };

  /// Returns false if the request is finished, or needs only its commit.
  bool try_start_change(Request& request);
  /// `refusal` is null unless the forecast has refused the change.
  void commit_change(const Request& request, const wire::BookingChange& change,
                     const wire::BookingAnswer* refusal);
  /// Answers with a final `error` once that is committed under the change's key, so that no other
  /// attempt can succeed later.
  void commit_error(const Request& request, const wire::HostAnswer& error);
  wire::HostAnswer describe_outcome(const wire::BookingChange& change, Outcome outcome) const;
  wire::HostAnswer read_booking(std::uint64_t id) const;
  wire::HostAnswer list_bookings(const wire::BookingListing& listing) const;
  void send_when_visible(const rpc::Ticket& ticket, const wire::HostAnswer& answer);

  const Environment& environment_;
  ProposalQueue& proposals_;
  HostFeed& feed_;
  std::list<Request> requests_;  ///< In order of arrival.
  std::uint64_t last_serial_ = 0;
  std::set<UserId> busy_users_;     ///< With a change that is started, and not applied.
  std::set<UserId> changed_users_;  ///< The forecast can differ from their rows.
  std::set<UserId> updated_users_;  ///< Likewise, but not in their bookings.
  std::size_t uncommitted_replacement_count_ = 0;
  bool has_task_seen_replacement_ = false;  ///< An uncommitted one, since the last `take_batch`.
  bool has_inherited_ = false;
};

}  // namespace skylease::registry
