#pragma once

#include <deque>
#include <map>
#include <set>

#include "terminal_host/external_terminals.hpp"

namespace skylease::terminal_host {

/// Bounds the work of a leader for one exchange.
inline constexpr int max_queries_per_region = 8;
inline constexpr std::size_t max_scans_per_exchange = 64;
inline constexpr Duration scan_timeout = 300ms;

/// Returns the region that stores the `wire::TerminalCopy` of `user`. No split changes it.
RegionId get_copy_region(const Network& network, std::uint32_t user);

/// Sends the settings of external terminals, and the releases that the radio has not delivered, to
/// the leaders until they are committed.
class LedgerWriter {
 public:
  LedgerWriter(const Network& network, terminal::TerminalGroup& terminals,
               const ExternalTerminals& external_terminals)
      : network_(network), terminals_(terminals), external_terminals_(external_terminals) {}

  void queue_copy(UserId user);
  /// Does nothing unless `terminal` has an uncommitted release.
  void queue_release(const terminal::Terminal& terminal, Time now);
  void confirm_copy(const wire::TerminalCopy& copy);
  /// Whether the revision of `copy` is uncommitted, and its region is expected to commit it.
  bool is_copy_pending(const wire::TerminalCopy& copy) const;
  /// Ends or redirects the user's uncommitted release, if `entry` of `region` answers it.
  void handle_entry(RegionId region, Answer entry);
  void add_queries(Time now, wire::LedgerExchange& exchange);

 private:
  enum class WriteKind : std::uint8_t { release, copy };
  using Write = std::pair<WriteKind, UserId>;

  struct UnconfirmedCopy {
    std::int64_t sent_revision = 0;
    std::int64_t committed_revision = -1;
  };

  /// Counts the repeat intervals in which a region got copies, since it last confirmed one.
  struct Attempts {
    int count = 0;
    Time last_time = Time::min();
  };

  bool is_region_unavailable(RegionId region) const;
  /// Makes the next revision of each committed copy due, if there is one.
  void end_committed_writes();
  /// Asks whether the sent copies are committed.
  void add_confirmation_queries(wire::LedgerExchange& exchange) const;
  void append_copy(UserId user, Time now, wire::LedgerQuery& query);
  void queue_due_write(Write write);
  /// Adds `write` to `query`, unless it is an unsaved release, and schedules its repetition.
  void append_write(Write write, Time now, wire::LedgerQuery& query);

  const Network& network_;
  terminal::TerminalGroup& terminals_;
  const ExternalTerminals& external_terminals_;
  std::map<UserId, UnconfirmedCopy> unconfirmed_copies_;
  std::map<RegionId, Attempts> attempts_;
  std::set<Write> writes_;  ///< Each is once in `delayed_writes_` or `due_users_`.
  std::deque<std::pair<Time, Write>> delayed_writes_;
  std::map<std::pair<WriteKind, RegionId>, std::deque<UserId>> due_users_;
};

}  // namespace skylease::terminal_host
