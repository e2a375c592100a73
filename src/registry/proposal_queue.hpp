#pragma once

#include <deque>
#include <functional>

#include "registry/environment.hpp"

namespace skylease::registry {

/// Packs a leader's operations into Raft entries, which commit in order or not in this term.
class ProposalQueue {
 public:
  using OutcomeHandler = std::function<void(Outcome)>;

  explicit ProposalQueue(const Environment& environment) : environment_(environment) {}

  /// `handler` is called while the entry is applied, so it must not use the replica. An
  /// operation that is not in the log by `deadline` is dropped, with `Outcome::Kind::expired`.
  void propose_operation(wire::RegistryOperation operation, OutcomeHandler handler = {},
                         Time deadline = infinite_time);
  /// Counts the operations that are not applied yet.
  std::size_t size() const { return unproposed_.size() + handlers_.size(); }
  void flush_operations(std::uint64_t visible_revision);
  /// Call for each applied operation of this term.
  void handle_outcome(Outcome outcome);

 private:
  struct Proposal {
    wire::RegistryOperation operation;
    OutcomeHandler handler;
    Time deadline{};
  };

  /// Drops the expired operations at the front. Returns false if no operation is left.
  bool find_next_operation(Time now);

  const Environment& environment_;
  std::deque<Proposal> unproposed_;
  std::deque<OutcomeHandler> handlers_;  ///< Of the operations in the log.
  bool has_entry_ = false;  ///< The first entry, even if empty, starts the term in the table.
};

}  // namespace skylease::registry
