#pragma once

#include <map>

#include "registry/proposal_queue.hpp"
#include "specification/procedures.hpp"
#include "specification/table.hpp"

namespace skylease::registry {

/// A leader's work on the specification: it commits the machines' proposals, serves the parts, and
/// runs `get_next_action` on their statuses. See journal/specification.md.
class SpecificationService {
 public:
  SpecificationService(const Environment& environment, ProposalQueue& proposals)
      : environment_(environment), proposals_(proposals) {}

  /// `request` is a `SpecificationCall` of an API agent. Returns false if it is invalid.
  bool handle_call(const rpc::Ticket& ticket, const std::string& request);
  void handle_timer();

 private:
  struct Contact {
    Time time{};
    wire::MachineStatus status;
  };

  /// A complete value on its way into the log.
  struct Commit {
    wire::PartUpload upload;            ///< Its `offset` is that of the next chunk.
    std::optional<rpc::Ticket> ticket;  ///< Absent for the leader's own changes.
    bool is_manifest_proposed = false;
  };

  const specification::Parts& get_parts() const { return environment_.specification.get_parts(); }
  /// Returns nothing while this replica's network lacks the committed layout.
  std::optional<specification::Specification> find_specification();
  specification::Observation observe_machines() const;
  wire::ClusterStatus answer_status(std::uint32_t host_index, const wire::MachineStatus& status);
  bool handle_upload(const rpc::Ticket& ticket, const wire::PartUpload& slice);
  /// Returns the final answer to `commit`, if it has one yet.
  std::optional<wire::SpecificationReply> find_result(const Commit& commit) const;
  void advance_commits();
  void propose_operation(const wire::SpecificationOperation& operation);
  void run_procedures();
  void resign_if_outdated();
  void enqueue_change(specification::PartKind kind, std::string value);

  const Environment& environment_;
  ProposalQueue& proposals_;
  Time start_time_ = environment_.get_time();
  std::map<std::uint32_t, Contact> contacts_;          ///< By host index, like `uploads_`.
  std::map<std::uint32_t, wire::PartUpload> uploads_;  ///< Incomplete ones.
  std::deque<Commit> commits_;
  std::size_t unapplied_count_ = 0;  ///< Operations of the first of `commits_`.
  Scenario layout_;                  ///< Decoded from the table.
  wire::KeyPhase key_phase_;
  specification::Action action_;
  Time next_action_time_ = start_time_;
  Time last_current_time_ = start_time_;  ///< At which `find_specification` had a result.
};

}  // namespace skylease::registry
