// Validates the batches of terminal hosts, and passes their rows on.
#pragma once

#include "controller/admission_service.hpp"
#include "controller/transfer_service.hpp"

namespace skylease::controller {

/// A new leader cannot apply a row until it has loaded its users. It keeps the batches that arrive
/// before, because their terminals would repeat them only after a timeout.
class UplinkIntake {
 public:
  UplinkIntake(Environment& environment, scheduler::Planner& planner,
               const ProposalQueue& proposals, DownlinkQueue& downlinks,
               AdmissionService& admissions, TransferService& transfers);

  /// Returns false if `uplink` is malformed.
  bool handle_uplink(AccessNodeId node, const wire::Uplink& uplink);
  /// Applies the kept batches until `deadline`. Once none is left, later ones are applied on
  /// arrival. The leader must have loaded its users.
  void apply_early_batches(Time deadline);
  bool has_early_batches() const { return !early_batches_.empty(); }

 private:
  struct Batch {
    AccessNodeId node{};
    TerminalHostId host{};
    std::uint64_t id = 0;
    bool is_complete = true;  ///< False if its requests were dropped.
    std::vector<AdmissionRequest> requests;
    std::vector<TerminalReport> reports;
  };

  void apply_batch(const Batch& batch);

  Environment& environment_;
  scheduler::Planner& planner_;
  const ProposalQueue& proposals_;
  DownlinkQueue& downlinks_;
  AdmissionService& admissions_;
  TransferService& transfers_;
  std::deque<Batch> early_batches_;
  std::size_t early_row_count_ = 0;
  bool is_open_ = false;
};

}  // namespace skylease::controller
