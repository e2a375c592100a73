#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>

#include "customer/customer_rows.hpp"
#include "customer/entry_epochs.hpp"
#include "registry/outcome_cache.hpp"
#include "registry/row_history.hpp"
#include "topology/network.hpp"

namespace skylease::registry {

class ObligationRecorder;

inline constexpr std::uint32_t log_format_version = 1;
/// Of the entries and snapshots with fields that a program of version 1 would silently ignore.
inline constexpr std::uint32_t extended_format_version = 2;

/// The rows of one message to a terminal host exceed this by at most one row. A row with bookings
/// can have 9 kB.
inline constexpr std::size_t max_feed_bytes = 640 << 10;

/// Returns the lowest version of an entry that has `operation`.
std::uint32_t get_required_version(const wire::RegistryOperation& operation);

/// The registry's replicated state machine: the only writer of customers.
class CustomerTable {
 public:
  /// A host's users by the revision of their rows.
  using Feed = std::map<std::uint64_t, UserId>;
  using EncodedRows = google::protobuf::RepeatedPtrField<std::string>;
  using RangeMap = std::map<std::uint32_t, wire::IdentifierRange>;
  using RowObserver = std::function<void(const wire::Customer&)>;
  using OutcomeObserver = std::function<void(const wire::RegistryOperation&, Outcome)>;

  /// Of `network`, only the users of each terminal host are read, which never change.
  CustomerTable(const Network& network, RowObserver observer,
                ObligationRecorder* recorder = nullptr)
      : network_(&network), observer_(std::move(observer)), recorder_(recorder) {}

  /// Calls `observer` after each operation. Throws `std::runtime_error` on an unknown format.
  void apply_entry(std::string_view bytes, const OutcomeObserver& observer);

  const customer::CustomerRows& get_rows() const { return rows_; }
  const RowHistory& get_history() const { return history_; }
  /// Returns the term of the last entry, and the highest revision.
  const wire::FeedCursor& get_cursor() const { return cursor_; }
  /// False for a cursor from a history that `recover` or `restore` has discarded.
  bool contains_cursor(const wire::FeedCursor& cursor) const;
  const Feed& get_feed(TerminalHostId host) const;
  /// Appends the rows of `host` after `revision` to `rows`, as far as `max_count` and
  /// `max_feed_bytes` allow. Returns the revision of the last one if further rows follow.
  std::optional<std::uint64_t> read_feed(TerminalHostId host, std::uint64_t revision, int max_count,
                                         EncodedRows& rows) const;
  const RangeMap& get_ranges() const { return ranges_; }
  /// Returns null unless `user` is in an open range.
  const wire::IdentifierRange* find_range(std::uint32_t user) const;
  /// Returns the users that are refused, or await a decision.
  const boost::unordered_flat_set<UserId>& get_pending_users() const { return pending_users_; }
  /// Returns the user of each booking, by its identifier.
  const std::map<std::uint64_t, UserId>& get_booking_users() const { return booking_users_; }
  std::optional<Outcome> find_outcome(std::uint64_t key) const {
    return outcomes_.find_outcome(key);
  }
  bool contains_key(std::uint64_t key) const { return outcomes_.find_outcome(key).has_value(); }
  const OutcomeCache& get_outcomes() const { return outcomes_; }
  Assignment get_assignment(TerminalHostId host) const {
    return assignments_.contains(host) ? assignments_.at(host) : 0;
  }
  /// Exceeds the generations and assignments of a history that `recover` or `restore` discarded.
  std::uint32_t get_min_generation() const;
  bool is_new_cluster() const { return is_new_cluster_; }

  /// Returns about the size of a snapshot, or less.
  std::size_t estimate_snapshot_bytes() const;
  /// Encodes a few more rows and outcomes, and returns true if few remain.
  bool continue_snapshot();
  std::string finish_snapshot();
  /// Requires an empty table. Does not call the row observer. Returns the decoded snapshot, which
  /// also has the other tables.
  wire::RegistrySnapshot load_snapshot(std::string_view bytes);

 private:
  void begin_term(Term term);
  Outcome apply_operation(const wire::RegistryOperation& operation, Time time);
  Outcome apply_change(const wire::ChangeOperation& operation, Time time);
  Outcome find_target(const wire::ChangeOperation& operation, wire::Customer& row) const;
  Outcome apply_keyed_operation(std::uint64_t key, const auto& apply);
  Outcome apply_booking(const wire::BookingOperation& operation, Time time);
  void index_bookings(const wire::Customer& row);
  void apply_decision(const wire::DecisionOperation& operation);
  void apply_restatement(const wire::RestateOperation& operation);
  void raise_assignment(const wire::HostAssignment& assignment);
  void register_range(const wire::IdentifierRange& range);
  /// Gives `row` the next revision and stores it, unless it is unchanged.
  void commit_row(wire::Customer& row, const std::optional<customer::Move>& move = {});
  void store_row(const wire::Customer& row, std::uint64_t previous_revision);

  const Network* network_;
  RowObserver observer_;
  ObligationRecorder* recorder_;
  customer::CustomerRows rows_;
  RowHistory history_;
  std::map<TerminalHostId, Feed> feeds_;
  RangeMap ranges_;
  std::map<TerminalHostId, Assignment> assignments_;
  boost::unordered_flat_set<UserId> pending_users_;
  std::map<std::uint64_t, UserId> booking_users_;
  std::uint32_t snapshot_format_version_ = log_format_version;
  OutcomeCache outcomes_;
  /// With the revision of their release, until that is visible. Another terminal can take one only
  /// afterwards, or two hosts could show it at once.
  std::map<std::string, std::uint64_t> released_names_;
  wire::FeedCursor cursor_;
  std::map<Term, std::uint64_t> last_revisions_;  ///< Of the earlier terms.
  bool is_new_cluster_ = false;
  /// When the entry that is being applied takes effect, if it updates journey summaries.
  std::optional<Epoch> summary_epoch_;

  std::string partial_snapshot_;
  std::map<TerminalHostId, std::uint64_t> snapshot_revisions_;  ///< Encoded up to these.
};

}  // namespace skylease::registry
