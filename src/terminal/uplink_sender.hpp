#pragma once

#include <array>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "terminal/congestion_monitor.hpp"
#include "terminal/managed_admission.hpp"
#include "terminal/message_sender.hpp"
#include "terminal/newcomer_throttle.hpp"
#include "terminal/reporter.hpp"
#include "terminal/terminal_table.hpp"
#include "terminal/uplink_router.hpp"

namespace skylease::terminal {

/// Batches and paces requests and reports, and repeats them until an answer or a receipt. A row is
/// encoded when it is sent, so a terminal is queued once however often its state changes.
///
/// Best-effort reports to a region share a congestion window of rows without a receipt. It halves
/// on a timeout, and grows by the rows of each receipt. The timeout follows the measured delay.
class UplinkSender {
 public:
  UplinkSender(const Network& network, const HostClock& clock, Radio& radio,
               TerminalTable& terminals, ReviewQueue& reviews, const CongestionMonitor& congestion,
               AdmissionClient& admissions, ManagedAdmissions& managed_admissions,
               Reporter& reporter, const MessageSender& sender, UplinkRouter router)
      : clock_(clock),
        radio_(radio),
        terminals_(terminals),
        reviews_(reviews),
        congestion_(congestion),
        admissions_(admissions),
        managed_admissions_(managed_admissions),
        reporter_(reporter),
        sender_(sender),
        router_(std::move(router)),
        newcomers_(network, clock, terminals, reviews, congestion, admissions) {}

  void advance_batch_id() {
    last_batch_id_ =
        std::max<std::uint64_t>(last_batch_id_, std::max(clock_.get_time(), 0us).count());
  }
  /// Queues the terminal if a request or report is due, or schedules a review for when one is.
  void schedule_transmission(Terminal& terminal);
  /// Sends the request or release of `terminal` at `time`, without waiting for a review.
  void schedule_repeat(Terminal& terminal, Time time);
  void handle_receipt(AccessNodeId node, std::uint64_t batch_id, Duration request_backlog);
  void set_leader_stall(RegionId region, std::uint32_t stall_percent) {
    newcomers_.set_leader_stall(region, stall_percent);
  }
  /// A new leader has no backlog, and needs the reports and requests at once.
  void begin_term(RegionId region);
  /// Permits or refuses the queued requests of newcomers. No backlog of reviews may delay this.
  void update_newcomers();
  /// Call it at least once per tick, and at `get_next_timer()`.
  void handle_timer();
  Time get_next_timer() const;
  Metrics get_metrics() const;

 private:
  /// In order of transmission.
  enum RowClass : std::uint8_t {
    minimum_report,
    admitted_request,
    undecided_request,  ///< Or a release. Its deadline began with an earlier transmission.
    active_report,
    first_request,
    idle_report,
    class_count
  };

  struct RowQueue {
    std::deque<UserId> users;
    std::size_t due_count = 0;  ///< This many entries at the front do not wait for a flush.
  };

  struct RegionQueues {
    /// Of `sent_rows`, the early repeats of rows that are still in flight. They count neither for
    /// the window nor for the timeout, or a few terminals could block the reports of all others.
    std::size_t repeated_rows = 0;

    std::size_t get_distinct_rows() const { return sent_rows - repeated_rows; }
    bool has_due_requests() const {
      return can_send(admitted_request) || can_send(undecided_request) || can_send(first_request);
    }
    bool can_send(RowClass row_class) const {
      const bool has_window = row_class == active_report || row_class == idle_report;
      return queues[row_class].due_count > 0 && (!has_window || get_distinct_rows() < window_rows);
    }

    std::array<RowQueue, class_count> queues;
    std::size_t sent_rows = 0;
    std::size_t window_rows = 0;
    Time last_decrease = initial_time;
  };

  using Destination = UplinkRouter::Path;

  struct Batch {
    wire::UplinkBatch rows;
    google::protobuf::RepeatedField<std::uint32_t> overdue_rows;
    std::size_t byte_count = 0;
    bool is_urgent = false;
    std::size_t repeated_rows = 0;
    std::vector<UserId> users;
  };

  struct SentBatch {
    Destination destination;
    Time sent{};
    Time running_time{};  ///< When it was sent.
    std::vector<UserId> users;
    std::size_t repeated_rows = 0;
  };

  static RowClass classify_row(const Terminal& terminal, bool is_request);
  void enqueue_terminal(Terminal& terminal, RowClass row_class, Priority priority);
  void postpone_repeat(Terminal& terminal, Duration request_backlog);
  Time choose_repeat_time(const AdmissionState& admission) const;
  /// Call it after a refusal with `overloaded`.
  void schedule_retry(Terminal& terminal);
  void enqueue_repeats();
  bool flush_queues(std::initializer_list<RowClass> row_classes);
  void send_slice();
  int append_row_group(RegionQueues& region, RowClass row_class);
  void append_terminal(Terminal& terminal);
  /// Returns true if it has scheduled a repeat.
  bool schedule_early_repeat(Terminal& terminal);
  void send_batch(Destination destination, Batch& batch);
  Duration get_receipt_timeout(RegionId region);
  void expire_batches();
  void repeat_report(Terminal& terminal);
  RegionQueues& get_queues(RegionId region);

  const HostClock& clock_;
  Radio& radio_;
  TerminalTable& terminals_;
  ReviewQueue& reviews_;
  const CongestionMonitor& congestion_;
  AdmissionClient& admissions_;
  ManagedAdmissions& managed_admissions_;
  Reporter& reporter_;
  const MessageSender& sender_;
  UplinkRouter router_;
  NewcomerThrottle newcomers_;
  TokenBucket partial_batches_{congestion_.get_limits().partial_batches};
  std::map<RegionId, RegionQueues> regions_;
  /// When each transmitted request is due again. A user's `next_transmission` names its valid
  /// entry.
  std::map<Time, std::vector<UserId>> repeats_;
  bool may_have_due_rows_ = false;
  Time next_request_flush_ = initial_time;
  Time next_flush_ = initial_time;
  Time next_slice_ = initial_time;
  std::map<Destination, Batch> open_batches_;  ///< Empty between slices.
  std::map<std::uint64_t, SentBatch> sent_batches_;
  std::map<std::uint64_t, SentBatch> expired_batches_;  ///< A late receipt still counts.
  Duration mean_receipt_delay_{};
  std::uint64_t request_count_ = 0;
  std::uint64_t report_count_ = 0;
  std::uint64_t batch_count_ = 0;
  std::uint64_t receipt_timeout_count_ = 0;
  /// No host sends a batch per microsecond, so this exceeds the ids of earlier incarnations.
  std::uint64_t last_batch_id_ = std::max(clock_.get_time(), Time::zero()).count();
};

}  // namespace skylease::terminal
