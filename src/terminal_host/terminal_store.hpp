#pragma once

#include <functional>
#include <map>

#include "terminal_host/external_terminals.hpp"

namespace skylease::terminal_host {

using AnswerHandler = std::function<void(wire::HostAnswer)>;

/// Appends the changes of a host's terminals to both copies of its log, and withholds each answer
/// until the state that it shows is durable. One write is in progress at a time, and the next
/// commits all changes that were made meanwhile.
class TerminalStore {
 public:
  /// `disk` is that of the host's start.
  TerminalStore(terminal::UserRange users, terminal::TerminalGroup& terminals,
                const ExternalTerminals& external_terminals, const DiskImage& disk,
                NodeContext& context);

  /// Makes the next record follow the restored one with `revision`.
  void set_revision(std::int64_t revision) { revision_ = revision; }
  /// Calls `handler` with `answer` once all changes so far of the users in its snapshots are
  /// durable, which can be at once. If a snapshot fails first, the answer has only `storage_error`.
  void send_answer(wire::HostAnswer answer, AnswerHandler handler);
  /// Starts a write at once if an answer or a request waits for it, and else once per second.
  void save_if_due();
  /// Submits what is unsaved, without waiting for the write in progress. No other call may follow.
  void save_final_state();
  void handle_write_result(std::uint64_t write_id, bool succeeded);
  /// True from a failed snapshot until a write succeeds.
  bool is_disk_failing() const { return is_disk_failing_; }

 private:
  struct WaitingAnswer {
    wire::HostAnswer answer;
    AnswerHandler handler;
  };

  terminal::BatchNumber get_required_batch(const wire::HostAnswer& answer) const;
  void write_snapshot();
  void write_record(const std::vector<UserId>& users, DiskWrite::Operation operation);
  void complete_write();
  void fail_write();

  terminal::UserRange users_;
  const terminal::TerminalGroup& terminals_;
  terminal::ChangeTracker& changes_;
  const ExternalTerminals& external_terminals_;
  NodeContext& context_;
  std::vector<std::string> obsolete_file_names_;
  std::multimap<terminal::BatchNumber, WaitingAnswer> waiting_answers_;
  terminal::BatchNumber last_answer_batch_ = 0;  ///< The highest that an answer has required.
  std::int64_t revision_ = 0;  ///< Of the last record, and the identifier of its writes.
  /// How much may be appended before the next snapshot. It is 0 while the copies can differ or end
  /// in an incomplete record.
  std::int64_t append_budget_bytes_ = 0;
  Time next_periodic_save_ = Time::min();
  std::size_t pending_write_count_ = 0;
  bool is_appending_ = false;  ///< The last record is no snapshot.
  bool is_disk_failing_ = false;
  bool has_failed_write_ = false;  ///< Among those of the last record.
};

}  // namespace skylease::terminal_host
