#pragma once

#include <boost/container/flat_map.hpp>
#include <compare>

#include "core/host_instances.hpp"

namespace skylease {

/// The highest assignment of each terminal host that an access node or a leader has seen. It stores
/// nothing for a host that was never taken over.
class AssignmentFence {
 public:
  Assignment get_assignment(TerminalHostId host) const {
    const auto found = assignments_.find(host);
    return found == assignments_.end() ? 0 : found->second;
  }
  /// Returns how `assignment` compares to the highest earlier one.
  std::strong_ordering observe_assignment(TerminalHostId host, Assignment assignment) {
    const std::strong_ordering order = assignment <=> get_assignment(host);
    if (std::is_gt(order)) assignments_[host] = assignment;
    return order;
  }

 private:
  boost::container::flat_map<TerminalHostId, Assignment> assignments_;
};

}  // namespace skylease
