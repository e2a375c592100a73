#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "terminal_host/external_terminals.hpp"

namespace skylease::terminal_host {

class TerminalRecovery;

/// Bounds the work of a leader for one exchange.
inline constexpr int max_queries_per_region = 8;
inline constexpr std::size_t max_scans_per_exchange = 64;
inline constexpr Duration scan_timeout = 300ms;

/// Returns the region that stores the `wire::TerminalCopy` of `user`. No split changes it.
RegionId get_copy_region(const Network& network, std::uint32_t user);

/// Sends the settings of external terminals, and the releases that the radio has not delivered, to
/// the leaders until they are committed. While the region of a copy commits nothing, the copy also
/// goes to a *fallback region*.
class LedgerWriter {
 public:
  LedgerWriter(const Network& network, terminal::TerminalGroup& terminals,
               const ExternalTerminals& external_terminals, const TerminalRecovery& recovery)
      : network_(network),
        terminals_(terminals),
        external_terminals_(external_terminals),
        recovery_(recovery) {}

  void queue_copy(UserId user);
  /// Does nothing unless `terminal` has an uncommitted release.
  void queue_release(const terminal::Terminal& terminal, Time now);
  /// Call for every answer of a leader.
  void handle_answer(const wire::LedgerAnswer& answer, Time now);
  /// Whether no region has committed the revision of `copy`.
  bool is_copy_pending(const wire::TerminalCopy& copy) const;
  /// Whether the region of `copy`, or a fallback region, still commits copies.
  bool is_commit_expected(const wire::TerminalCopy& copy, Time now) const;
  /// Ends or redirects the user's uncommitted release, if `entry` of `region` answers it.
  void handle_entry(RegionId region, Answer entry);
  void add_queries(Time now, wire::LedgerExchange& exchange);

 private:
  enum class WriteKind : std::uint8_t { release, copy, fallback_copy };
  using Write = std::pair<WriteKind, UserId>;

  struct UnconfirmedCopy {
    std::int64_t sent_revision = 0;
    std::int64_t committed_revision = -1;
    std::int64_t durable_revision = -1;  ///< The highest that any region has committed.
    RegionId sent_region{};
  };

  struct RegionState {
    /// The repeat intervals in which the region got copies, since it last confirmed one.
    int attempt_count = 0;
    Time attempt_time = Time::min();
    Time answer_time = Time::min();

    bool is_overdue() const;
    bool has_leader(Time now) const;
    bool is_expected_to_commit(Time now) const;
  };

  const RegionState& get_state(RegionId region) const;
  void queue_copy_write(Write write);
  /// Returns true if this is the first confirmation of the revision of `copy`.
  bool confirm_copy(WriteKind kind, const wire::TerminalCopy& copy);
  void select_fallback_region(Time now);
  /// Queues the fallback copies of all unconfirmed copies whose region is overdue.
  void queue_fallback_copies();
  /// Makes the next revision of each committed copy due, if there is one.
  void end_committed_writes();
  /// Asks whether the sent copies are committed.
  void add_confirmation_queries(Time now, wire::LedgerExchange& exchange) const;
  void append_copy(Write write, Time now, wire::LedgerQuery& query);
  void queue_due_write(Write write);
  /// Adds `write` to `query`, unless it is an unsaved release, and schedules its repetition.
  void append_write(Write write, Time now, wire::LedgerQuery& query);

  const Network& network_;
  terminal::TerminalGroup& terminals_;
  const ExternalTerminals& external_terminals_;
  const TerminalRecovery& recovery_;
  std::map<Write, UnconfirmedCopy> unconfirmed_copies_;
  std::map<RegionId, RegionState> regions_;
  std::optional<RegionId> fallback_region_;
  bool has_new_overdue_region_ = false;
  std::set<Write> writes_;  ///< Each is once in `delayed_writes_` or `due_users_`.
  std::deque<std::pair<Time, Write>> delayed_writes_;
  std::map<std::pair<WriteKind, RegionId>, std::deque<UserId>> due_users_;
};

}  // namespace skylease::terminal_host
