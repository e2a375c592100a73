// Validates the batches of terminal hosts, and passes their rows on.
#pragma once

#include "controller/admission_service.hpp"
#include "controller/transfer_service.hpp"

namespace skylease::controller {

/// Batches are applied on arrival, with two exceptions that wait undecoded: those that reach a
/// leader before it has loaded its users, and the requests of a burst. Decoding a burst on arrival
/// would delay the acknowledgements of followers and access nodes beyond their timeouts.
class UplinkIntake {
 public:
  UplinkIntake(Environment& environment, scheduler::Planner& planner,
               const ProposalQueue& proposals, DownlinkQueue& downlinks,
               AdmissionService& admissions, TransferService& transfers);

  /// Returns false if `uplink` is malformed. Waiting batches are validated and counted later.
  bool handle_uplink(AccessNodeId node, const wire::Uplink& uplink);
  /// Applies waiting batches until `deadline`. Call it in every tick once the users are loaded.
  void process_queue(Time deadline);
  bool has_queued_batches() const { return !queue_.empty() && proposals_.has_room(); }
  std::size_t estimate_queued_row_count() const;

 private:
  struct Source {
    AccessNodeId node{};
    TerminalHostId host{};
  };

  struct QueuedBatch {
    Source source;
    bool has_receipt = false;
    std::string bytes;
  };

  /// Describes the requests of `batch_`.
  RequestOrigin make_origin(Source source) const;
  bool is_user_of_host(UserId user, TerminalHostId host) const;
  /// Answers the requests of a waiting batch that need not wait for a stalled first commit.
  void repeat_answers(Source source, const std::string& bytes);
  /// These two return false if the batch is malformed.
  bool apply_only_reports(Source source, const wire::UplinkBatchOutline& outline);
  bool apply_batch(Source source, const std::string& bytes, bool has_receipt);
  void apply_requests(std::span<const AdmissionRequest> requests, const RequestOrigin& origin);
  void apply_reports(std::span<const TerminalReport> reports, std::uint64_t version,
                     AccessNodeId node);

  Environment& environment_;
  scheduler::Planner& planner_;
  const ProposalQueue& proposals_;
  DownlinkQueue& downlinks_;
  AdmissionService& admissions_;
  TransferService& transfers_;
  wire::UplinkBatch batch_;  ///< Keeps its buffers between batches.
  std::deque<QueuedBatch> queue_;
  std::size_t queued_byte_count_ = 0;
  /// The reports of this many batches at the front of `queue_` have not been applied.
  std::size_t early_batch_count_ = 0;
  /// Of the requests that were applied on arrival since the last tick.
  std::size_t recent_request_bytes_ = 0;
  bool users_loaded_ = false;
};

}  // namespace skylease::controller
