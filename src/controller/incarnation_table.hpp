#pragma once

#include <cstdint>
#include <map>

#include "core/identifiers.hpp"

namespace skylease::controller {

/// The incarnations of restarted access nodes that a replica has seen, in any role. A vote that
/// starts afterwards is a quorum's confirmation, so its winner needs no further round.
class IncarnationTable {
 public:
  /// `term` is the replica's current one.
  void add_incarnation(AccessNodeId node, std::uint64_t incarnation, Term term) {
    Entry& entry = entries_[node];
    if (entry.incarnation != incarnation) entry = {incarnation, term};
  }

  /// Returns the incarnation that a vote for `term` confirms if it succeeds, or 0.
  std::uint64_t find_confirmed_incarnation(AccessNodeId node, Term term) const {
    const auto found = entries_.find(node);
    return found != entries_.end() && found->second.term < term ? found->second.incarnation : 0;
  }

 private:
  struct Entry {
    std::uint64_t incarnation = 0;
    Term term = 0;
  };

  std::map<AccessNodeId, Entry> entries_;
};

}  // namespace skylease::controller
