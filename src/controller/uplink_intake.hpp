// Validates the batches of terminal hosts, and passes their rows on.
#pragma once

#include "controller/admission_service.hpp"
#include "controller/transfer_service.hpp"
#include "protocol/assignment_fence.hpp"

namespace skylease::controller {

/// Reports are applied on arrival, once the leader has loaded its users. Requests wait undecoded
/// for the next tick, because decoding a burst on arrival would delay the acknowledgements of
/// followers and access nodes beyond their timeouts.
class UplinkIntake {
 public:
  UplinkIntake(Environment& environment, scheduler::Planner& planner,
               const ProposalQueue& proposals, DownlinkQueue& downlinks,
               AdmissionService& admissions, ServedUsers& users, TransferService& transfers);

  /// Returns false if `uplink` is malformed. Waiting batches are validated and counted later.
  bool handle_uplink(AccessNodeId node, const wire::Uplink& uplink, Assignment assignment);
  /// Applies waiting batches until `deadline`. Call it in every tick once the users are loaded.
  void process_queue(Time deadline);
  bool has_due_batches() const;
  std::size_t estimate_queued_row_count() const;

 private:
  struct Source {
    AccessNodeId node{};
    TerminalHostId host{};
  };

  struct QueuedBatch {
    Source source;
    Time arrival{};
    bool has_receipt = false;
    std::string bytes;
  };

  void expire_batches();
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
  ServedUsers& users_;
  TransferService& transfers_;
  AssignmentFence assignments_;
  wire::UplinkBatch batch_;  ///< Keeps its buffers between batches.
  std::deque<QueuedBatch> queue_;
  std::size_t queued_byte_count_ = 0;
  bool users_loaded_ = false;
};

}  // namespace skylease::controller
