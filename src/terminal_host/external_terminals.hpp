#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "terminal/terminal_group.hpp"
#include "terminal_host/customer_cache.hpp"
#include "terminal_host/world_radio.hpp"

namespace skylease::terminal_host {

/// Drives the terminals of external populations from their customer rows instead of generated load,
/// and records what the checker cannot derive from the scenario.
class ExternalTerminals {
 public:
  /// `radio` reads `world`.
  ExternalTerminals(World& world, WorldRadio& radio, terminal::UserRange users,
                    terminal::TerminalGroup& terminals, CustomerCache& cache, NodeContext& context)
      : world_(world),
        radio_(radio),
        users_(users),
        terminals_(terminals),
        cache_(cache),
        context_(context) {}

  /// Makes the tables of the host include `user`. Throws InputError if it is of another host.
  void extend_users(std::uint32_t user);
  /// Stores a changed row before `start_terminals`.
  void cache_row(wire::Customer row);
  /// Dates the moves that arrived late from their commits, as a successor has. A paused instance
  /// applies the queued ones before it learns that it is superseded.
  void restore_late_entry_epochs();
  /// Starts the terminals of all cached rows, whose admissions were restored, and completes the
  /// restart of the group. `is_takeover` also records the release of each deleted customer, whom
  /// another instance can have served until now.
  void start_terminals(Time process_start, bool is_takeover);
  /// Stores a changed row, and makes its terminal follow it.
  void apply_row(wire::Customer row);
  /// Call for each request that a terminal forwards.
  void handle_forwarded_request(UserId user);
  /// Whether the customer has awaited a decision for so long that the API shows `commit_timeout`.
  bool is_request_overdue(UserId user) const;
  /// Whether the terminal has an admission from its region that `row` lacks. That is the one of the
  /// generation in flight, or of an earlier one that the registry has replaced without a decision.
  bool has_radio_decision(const wire::Customer& row) const;
  /// Returns the users whose requests have become overdue, or still are, since the last call.
  std::vector<UserId> take_overdue_users();
  /// Call after each review.
  void handle_review(const terminal::Terminal& state);
  /// Returns, for each terminal that is ahead of its row, the highest sequence number that it has
  /// used. That lasts only if `recover` or `restore` has made the registry lose generations.
  std::vector<std::pair<UserId, std::uint32_t>> list_used_sequences();
  /// Moves the terminals that follow itineraries, and lets others enter and leave their bookings.
  /// Returns the former. Their steps take effect in the next epoch.
  std::vector<UserId> advance_journeys();
  Time get_next_journey_time() const {
    return journey_queue_.empty() ? infinite_time : get_epoch_start(journey_queue_.begin()->first);
  }
  /// Frees the terminals of some deleted customers. Call regularly.
  void free_deleted_terminals();
  /// Repeats the current positions, terms and names at the start of a new history file.
  void record_opening_rows();

 private:
  /// A move into another tile or cell that this instance got long after the registry's commit.
  struct LateEntry {
    Epoch committed_epoch = 0;
    Epoch applied_epoch = 0;
  };

  /// Calls `visit(row)` for each cached row.
  template <typename Visitor>
  void visit_rows(const Visitor& visit) const;
  void store_row(const wire::Customer& row);
  /// Whether the history needs the terminal: it is not deleted, or still has an admission or link.
  bool is_recorded(const wire::Customer& row) const;
  void record_terminal(const wire::Customer& row);
  /// Whether the request has left, or leaves in this epoch after waiting for a move. No further
  /// move delays it, so moves in every epoch cannot starve it.
  bool has_started_request(const terminal::Terminal& state) const;
  void track_move(const wire::Customer& previous, wire::Customer& row);
  /// Starts a recovery if `row` entered a tile or cell shortly before or after the takeover. That
  /// can drop a link of the previous instance, which this instance does not know.
  void recover_move_near_takeover(const wire::Customer& row);
  /// Makes a cached row current, as if this instance had served it since its last change.
  void resume_journey(wire::Customer& row) const;
  /// Call after the radio has got the position of `row`. Also announces a step into another tile.
  void schedule_journey(const wire::Customer& row);
  void record_bookings(const wire::Customer& row);
  void apply_release(const wire::Customer& row);
  void apply_admission(const wire::Customer& row);
  Epoch get_first_request_epoch(UserId user) const;
  bool has_decision(UserId user) const;
  void remove_vehicle(UserId user);
  void start_request_timeout(UserId user);
  std::optional<std::uint32_t> find_used_sequence(const wire::Customer& row) const;

  World& world_;
  WorldRadio& radio_;
  terminal::UserRange users_;
  terminal::TerminalGroup& terminals_;
  CustomerCache& cache_;
  NodeContext& context_;
  std::optional<Epoch> takeover_epoch_;
  boost::unordered_flat_map<UserId, Time> overdue_times_;  ///< Of those that await a decision.
  std::map<UserId, LateEntry> late_entries_;
  std::deque<std::pair<Time, UserId>> overdue_queue_;
  std::set<UserId> users_with_later_sequence_;
  boost::unordered_flat_map<UserId, Epoch> journey_epochs_;  ///< Those of `journey_queue_`.
  std::set<std::pair<Epoch, UserId>> journey_queue_;
  std::deque<UserId> deleted_users_;  ///< Those that are still to be freed. It can have duplicates.
  std::size_t freed_count_ = 0;       ///< Since the last trim of the heap.
};

/// Returns the users of `population` among `users`.
terminal::UserRange get_population_users(const Population& population, terminal::UserRange users);

}  // namespace skylease::terminal_host
