#pragma once

#include <future>
#include <memory>

#include "registry/booking_service.hpp"
#include "registry/hold_authority.hpp"
#include "registry/proposal_queue.hpp"

namespace skylease::registry {

/// A leader's side of the regions' sessions. It passes their calls to the `HoldAuthority` in order,
/// commits the changes, and then sends the verdicts. See journal/holds.md.
class HoldService {
 public:
  /// `is_new_cluster`: no ledger precedes the registry.
  HoldService(const Environment& environment, ProposalQueue& proposals,
              BottleneckTable& bottlenecks, BookingService& bookings, bool is_new_cluster);
  HoldService(const HoldService&) = delete;
  HoldService& operator=(const HoldService&) = delete;
  ~HoldService() { authority_->cancel_work(); }

  /// Returns false if `request` is malformed. The caller is a controller.
  bool handle_call(const rpc::Ticket& ticket, const std::string& request);
  void handle_timer();
  /// True if `handle_timer` should be called within milliseconds.
  bool is_busy() const {
    return is_copying() || has_undecided_requests_ || (task_ && task_->is_urgent);
  }

  /// Returns where minimums will not fit, once this term has forecast that.
  const std::optional<std::vector<Shortfall>>& get_shortfalls() const { return shortfalls_; }
  std::uint64_t get_charged_rate_bps() const { return charged_rate_bps_; }
  std::uint64_t get_booked_rate_bps() const { return booked_rate_bps_; }
  /// Counts the regions near which no minimum is admitted until they have stated their ledgers.
  std::size_t get_unread_ledger_count() const { return unread_ledger_count_; }

 private:
  using SessionId = std::pair<Term, std::uint64_t>;

  struct Call {
    rpc::Ticket ticket;
    RegionReport report;
  };

  struct Session {
    SessionId id;
    std::uint64_t next_number = 0;
    std::map<std::uint64_t, Call> waiting_calls;
    std::optional<rpc::Ticket> open_call;  ///< It carries the next verdicts.
    Time open_call_deadline{};
    std::deque<HoldVerdict> verdicts;
    std::vector<LedgerEntry> inquiries;
  };

  struct Task {
    TaskId id;
    std::shared_ptr<HoldBatch> batch;
    std::future<void> completion;
    std::map<RegionId, SessionId> sessions;  ///< At its start.
    bool is_urgent = false;
  };

  void end_session(Session& session);
  void answer_open_call(Session& session);
  bool is_copying() const { return inherited_shard_count_ < ChargeTable::shard_count; }
  void copy_inherited_charges();
  void take_calls(HoldBatch& batch);
  void start_task();
  void finish_task();

  const Environment& environment_;
  ProposalQueue& proposals_;
  BottleneckTable& bottlenecks_;
  BookingService& bookings_;
  std::shared_ptr<HoldAuthority> authority_;
  std::map<RegionId, Session> sessions_;
  std::size_t inherited_shard_count_ = 0;
  std::vector<std::pair<RegionId, LedgerEntry>> inherited_charges_;  ///< Until a task takes them.
  /// Cluster time minus local time. Only the regions' leaders have confirmed clocks.
  std::optional<Epoch> epoch_offset_;
  std::optional<Task> task_;
  Epoch last_task_epoch_ = std::numeric_limits<Epoch>::min();
  bool has_undecided_requests_ = false;
  std::size_t unread_ledger_count_ = 0;
  std::uint64_t charged_rate_bps_ = 0;
  std::uint64_t booked_rate_bps_ = 0;
  std::optional<std::vector<Shortfall>> shortfalls_;
};

}  // namespace skylease::registry
