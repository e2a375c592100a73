#pragma once

#include "terminal_host/ledger_writer.hpp"
#include "terminal_host/terminal_lister.hpp"
#include "terminal_host/terminal_recovery.hpp"
#include "terminal_host/terminal_store.hpp"

namespace skylease::terminal_host {

/// Makes a host's terminals and the ledgers converge, whichever has lost state. It continuously
/// scans the ledgers through the launcher, and repairs each difference. See docs/terminal.md.
class LedgerReconciler {
 public:
  /// `recovery_ranges` is empty at the first start of a cluster. See `TerminalRecovery`.
  LedgerReconciler(const Network& network, terminal::UserRange users, terminal::Radio& radio,
                   terminal::TerminalGroup& terminals, ExternalTerminals& external_terminals,
                   TerminalLister& lister, const std::vector<terminal::UserRange>& recovery_ranges,
                   Time now);

  LedgerWriter& get_writer() { return writer_; }
  const TerminalRecovery& get_recovery() const { return recovery_; }
  /// Applies the `answers` to earlier queries, and returns the next queries.
  wire::LedgerExchange exchange_queries(const wire::LedgerAnswers& answers, Time now);
  /// Makes a later `answer_copy_waiters` call `handler`. See `wire::HostQuery::wait_for_copies`.
  void add_copy_waiter(const wire::TerminalCopyBatch& copies, AnswerHandler handler, Time now);
  void answer_copy_waiters(Time now);

 private:
  struct CopyWaiter {
    wire::TerminalCopyBatch batch;
    AnswerHandler handler;
    Time deadline;
  };

  void add_scan(RegionId region, wire::LedgerScan scan, wire::LedgerExchange& exchange) const;
  void add_periodic_scan(wire::LedgerExchange& exchange);
  void handle_answer(const wire::LedgerAnswer& answer, Time now, wire::LedgerExchange& exchange);
  /// Queues the settings that the scanned region lacks.
  void queue_missing_copies(const wire::LedgerAnswer& answer);
  /// Adds what the ledger must change to `repairs`, which names the region of `entry`.
  void reconcile_entry(const Answer& entry, Time now, wire::LedgerQuery& repairs);

  const Network& network_;
  terminal::UserRange users_;
  terminal::Radio& radio_;
  terminal::TerminalGroup& terminals_;
  ExternalTerminals& external_terminals_;
  TerminalLister& lister_;
  std::int64_t stored_revision_ = external_terminals_.get_max_revision();
  TerminalRecovery recovery_;
  LedgerWriter writer_;
  std::map<RegionId, std::uint32_t> scan_indexes_;  ///< Of the user that is scanned next.
  std::vector<CopyWaiter> copy_waiters_;
  std::size_t scan_count_ = 0;
  Time next_scan_time_;
};

}  // namespace skylease::terminal_host
