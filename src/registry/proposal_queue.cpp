#include "registry/proposal_queue.hpp"

#include <utility>

namespace skylease::registry {
namespace {

/// The tag and length of one operation.
constexpr std::size_t operation_overhead_bytes = 3;

}  // namespace

void ProposalQueue::propose_operation(wire::RegistryOperation operation, OutcomeHandler handler,
                                      Time deadline) {
  unproposed_.push_back({std::move(operation), std::move(handler), deadline});
}

bool ProposalQueue::find_next_operation(Time now) {
  while (!unproposed_.empty() && now >= unproposed_.front().deadline) {
    const OutcomeHandler handler = std::move(unproposed_.front().handler);
    unproposed_.pop_front();
    if (handler) handler({Outcome::Kind::expired});
  }
  return !unproposed_.empty();
}

void ProposalQueue::flush_operations(std::uint64_t visible_revision) {
  raft::Replica& replica = environment_.replica;
  const ClusterClock& clock = environment_.cluster_clock;
  while ((find_next_operation(environment_.get_time()) || !has_entry_) && replica.can_propose()) {
    const Time now = environment_.get_time();
    wire::RegistryEntry entry;
    entry.set_format_version(log_format_version);
    entry.set_term(replica.get_term());
    entry.set_time_us(clock.get_time().count());
    entry.set_time_source(clock.is_confirmed() ? wire::RegistryEntry::CONFIRMED
                                               : wire::RegistryEntry::UNCONFIRMED);
    entry.set_updates_journey_summaries(true);
    // Applying it scans the released names, so only the first entry of a flush has it.
    entry.set_visible_revision(std::exchange(visible_revision, 0));
    for (std::size_t byte_count = entry.ByteSizeLong(); find_next_operation(now);
         unproposed_.pop_front()) {
      Proposal& proposal = unproposed_.front();
      byte_count += proposal.operation.ByteSizeLong() + operation_overhead_bytes;
      if (byte_count > raft::max_entry_bytes && !entry.operations().empty()) break;
      entry.set_format_version(
          std::max(entry.format_version(), get_required_version(proposal.operation)));
      *entry.add_operations() = std::move(proposal.operation);
      handlers_.push_back(std::move(proposal.handler));
    }
    replica.propose_entry(entry.SerializeAsString(), now);
    has_entry_ = true;
  }
}

void ProposalQueue::handle_outcome(Outcome outcome) {
  const OutcomeHandler handler = std::move(handlers_.front());
  handlers_.pop_front();
  if (handler) handler(outcome);
}

}  // namespace skylease::registry
