#pragma once

#include "terminal/terminal_group.hpp"
#include "terminal_host/customer_cache.hpp"

namespace skylease::terminal_host {

/// Appends the changes of a host's terminals to both copies of its log. One write is in progress at
/// a time, and the next has all changes that were made meanwhile.
class TerminalStore {
 public:
  /// `disk` is that of the host's start.
  TerminalStore(terminal::UserRange users, terminal::TerminalGroup& terminals,
                const CustomerCache& cache, const DiskImage& disk, NodeContext& context);

  /// Makes the next record follow the restored one with `revision`.
  void set_revision(std::int64_t revision) { revision_ = revision; }
  /// Continues the log of `previous`, which gets no further call, with a snapshot.
  void continue_log(const TerminalStore& previous);
  /// Later records state that the instance knows of the start of `assignment`.
  void set_started_assignment(Assignment assignment) { started_assignment_ = assignment; }
  /// Keeps the damaged files until the registry has sent the host its rows.
  void keep_damaged_log() { keeps_damaged_log_ = true; }
  /// Starts a write at once if a request waits for it, and else once per epoch.
  void save_if_due();
  /// Submits what is unsaved, without waiting for the write in progress. No other call may follow.
  void save_final_state();
  void handle_write_result(std::uint64_t write_id, bool succeeded);

 private:
  bool needs_write() const;
  void write_snapshot();
  void write_record(const std::vector<UserId>& users, DiskWrite::Operation operation);
  void complete_write();
  void fail_write();

  terminal::UserRange users_;
  const terminal::TerminalGroup& terminals_;
  terminal::ChangeTracker& changes_;
  const CustomerCache& cache_;
  NodeContext& context_;
  std::vector<std::string> obsolete_file_names_;
  std::int64_t revision_ = 0;  ///< Of the last record, and the identifier of its writes.
  Assignment started_assignment_ = 0;
  /// How much may be appended before the next snapshot. It is 0 while the copies can differ or end
  /// in an incomplete record.
  std::int64_t append_budget_bytes_ = 0;
  Time next_periodic_save_ = Time::min();
  std::size_t pending_write_count_ = 0;
  bool is_appending_ = false;      ///< The last record is no snapshot.
  bool has_failed_write_ = false;  ///< Among those of the last record.
  bool keeps_damaged_log_ = false;
};

}  // namespace skylease::terminal_host
