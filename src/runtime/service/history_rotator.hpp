#pragma once

#include "runtime/service/node_file_writer.hpp"
#include "runtime/service/operator_socket.hpp"
#include "runtime/system/memory_monitor.hpp"

namespace skylease::runtime {

/// Closes one segment of the history and opens the next, and collects what its summary needs. The
/// functions that rotate or finish use the disk, so only the main loop may call them.
class HistoryRotator {
 public:
  /// Adds the clock error, and this machine's faults and pauses that end from `min_end` on.
  using MachineDescriber = std::function<void(Time min_end, RunSummary&)>;

  /// The handlers of `gatherer` may use the disk.
  HistoryRotator(const ServiceEnvironment& environment, AnswerGatherer& gatherer,
                 NodeFileWriter& writer, MachineDescriber describe_machine)
      : environment_(environment),
        gatherer_(gatherer),
        writer_(writer),
        describe_machine_(std::move(describe_machine)) {}

  void start_memory_sample();
  void begin_first_segment(Time start, bool is_serving);
  /// False after a restart of terminal hosts, until `resume_service`. No segment completes
  /// meanwhile.
  bool is_serving() const { return segment_start_.has_value(); }
  void suspend_service();
  void resume_service() { segment_start_ = environment_.get_time(); }
  void record_failure(const std::string& text) { segment_failures_.push_back(text); }
  /// Records only the first observation after each start of `replica`.
  void record_voting(NodeAddress replica, Time query_time);
  void write_checkpoint();

  /// Responds once the current segment is closed.
  void request_rotation(const OperatorSocket::Responder& respond);
  bool is_rotating() const { return rotation_.has_value(); }
  /// Whether one was requested, or is scheduled by `now`.
  bool is_rotation_due(Time now = Time::min()) const;
  void rotate_history();
  /// Has no effect unless a rotation is in progress.
  void finish_rotation(bool are_files_complete);
  /// Ends the current segment's measurements.
  RunSummary summarize_segment();
  void finish_last_segment(const RunSummary& summary, bool are_files_complete);

 private:
  /// A segment whose terminal hosts are closing their files.
  struct Rotation {
    std::uint64_t number = 0;
    RunSummary summary;
    bool is_intact = false;
    std::vector<OperatorSocket::Responder> responders;
  };

  void rotate_segment();
  void handle_rotation_answers(std::uint64_t number, const AnswerGatherer::Answers& answers);
  std::map<NodeAddress, wire::LauncherCommand> create_record_files();
  /// Describes the current segment so far, without its CPU time and memory.
  RunSummary describe_segment() const;
  void finish_segment(std::uint64_t number, const RunSummary& summary, bool is_complete);

  const ServiceEnvironment& environment_;
  AnswerGatherer& gatherer_;
  NodeFileWriter& writer_;
  MachineDescriber describe_machine_;
  SegmentStore segments_{environment_.directory, environment_.options.retention};
  MemoryMonitor memory_;
  std::optional<Rotation> rotation_;
  std::vector<OperatorSocket::Responder> flush_responders_;  ///< They wait for the next rotation.
  bool is_segment_intact_ = true;  ///< False after an I/O error in the current segment.
  Time next_rotation_{};
  std::optional<Time> segment_start_;
  Time previous_segment_end_{};
  PerRole<Duration> segment_cpu_times_{};
  std::vector<std::string> segment_failures_;
  std::vector<VotingRecord> segment_voting_replicas_;
  std::map<NodeAddress, Time> voting_times_;  ///< Of each replica's last `VotingRecord`.
};

}  // namespace skylease::runtime
