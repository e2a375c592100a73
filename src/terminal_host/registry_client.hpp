#pragma once

#include <deque>

#include "customer/feed_limits.hpp"
#include "rpc/leader_client.hpp"
#include "terminal/terminal_group.hpp"
#include "terminal_host/assignment_tracker.hpp"
#include "terminal_host/customer_cache.hpp"

namespace skylease::terminal_host {

/// A host's side of the registry: it polls the changed rows, holds the read lease, and forwards the
/// requests that its terminals have measured.
class RegistryClient {
 public:
  /// Gets each changed row, and stores it in the cache.
  using RowHandler = std::function<void(wire::Customer)>;
  /// Adds the state of the host to a poll.
  using PollAnnotator = std::function<void(wire::FeedPoll&)>;

  /// `ranges` are the host's external users.
  RegistryClient(const Network& network, rpc::Endpoint& endpoint,
                 std::vector<terminal::UserRange> ranges, CustomerCache& cache,
                 AssignmentTracker& assignments, PollAnnotator annotator, RowHandler row_handler);

  /// Until then, the cache has every change that the registry has confirmed to anyone.
  Time get_lease_end() const { return lease_end_; }
  /// Makes reads wait for a new lease, as after a start. Another instance has had one since the
  /// last.
  void expect_lease() { lease_end_ = endpoint_.get_time(); }
  /// True once the cache has had every committed row.
  bool has_caught_up() const { return has_caught_up_; }
  /// True while the registry sends rows, or is about to.
  bool is_receiving_rows() const { return registry_.has_leader() && !awaits_import_; }
  /// By the last page: for how long the serving instance's poll is overdue, if it has failed.
  Duration get_failure_age() const { return failure_age_; }
  /// Stops an import, which would lose the terminals of the damaged log.
  void report_damaged_cache() { is_cache_damaged_ = true; }
  void send_request(const terminal::ForwardedRequest& request);
  /// Answers `ticket` once the cache has the rows that precede `push`.
  void handle_push(const rpc::Ticket& ticket, wire::FeedPush push);
  void handle_timer();
  Time get_next_timer() const;

 private:
  /// A page of which some rows are not applied yet.
  struct PendingPage {
    wire::FeedPage page;
    Time poll_time{};
    Time arrival_time{};
    int applied_count = 0;
  };
  using RowIterator = google::protobuf::RepeatedPtrField<std::string>::const_iterator;

  bool can_send_requests() const;
  void start_poll();
  void handle_page(wire::FeedPage page, const wire::FeedCursor& poll_cursor, Time poll_time);
  /// Applies a part of `pending_page_`, so that a large page delays no terminal.
  void continue_page();
  /// Skips the rows that the cache has passed. They are from the history of `cursor`.
  void apply_rows(RowIterator begin, RowIterator end, const wire::FeedCursor& cursor);
  std::uint64_t get_passed_revision(const wire::FeedCursor& cursor) const;
  void advance_cursor(const wire::FeedCursor& cursor);
  /// Call after a complete page. Reads the feed again if the cache has more rows than the registry.
  void find_lost_rows(const wire::FeedPage& page);
  void apply_pushes();
  void flush_requests();

  rpc::Endpoint& endpoint_;
  rpc::LeaderClient registry_;
  std::vector<terminal::UserRange> ranges_;
  CustomerCache& cache_;
  AssignmentTracker& assignments_;
  PollAnnotator annotator_;
  RowHandler row_handler_;
  std::deque<wire::MeasuredRequest> unsent_requests_;
  /// The pushes that have overtaken earlier rows, by `previous_revision`.
  std::multimap<std::uint64_t, std::pair<rpc::Ticket, wire::FeedPush>> pushes_;
  std::optional<PendingPage> pending_page_;
  /// The rows that the feed has not had since the cache was found to have too many.
  std::set<UserId> unlisted_users_;
  bool is_rereading_feed_ = false;  ///< Afterwards, `unlisted_users_` are lost.
  int max_row_count_ = customer::max_page_row_count;
  Time start_time_ = endpoint_.get_time();
  Time lease_end_ = start_time_;
  Duration failure_age_{};
  int request_call_count_ = 0;
  bool is_polling_ = false;
  bool has_caught_up_ = false;
  bool awaits_import_ = false;
  bool is_cache_damaged_ = false;
};

}  // namespace skylease::terminal_host
