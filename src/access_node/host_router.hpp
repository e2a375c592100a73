#pragma once

#include "access_node/identity.hpp"
#include "protocol/assignment_fence.hpp"
#include "protocol/messages.pb.h"

namespace skylease::access_node {

/// Sends each terminal host's messages to the instance with the highest assignment that this
/// incarnation has seen, and fences the other instances.
class HostRouter {
 public:
  explicit HostRouter(const Identity& self) : self_(self) {}

  /// Returns how `assignment` compares to the highest earlier one, and notifies the instance of
  /// whichever is lower. `assignment` must name an instance of `host`.
  std::strong_ordering observe_assignment(TerminalHostId host, Assignment assignment);
  NodeAddress get_address(TerminalHostId host) const {
    return get_assigned_address(host, fence_.get_assignment(host));
  }
  /// Adds the assignment to `message`.
  void send_message(TerminalHostId host, wire::Message& message) const;
  /// Makes any other instance of `host` that serves under a higher assignment state it.
  void query_standbys(TerminalHostId host) const;

 private:
  void send_notice(NodeAddress instance) const;

  Identity self_;
  AssignmentFence fence_;
};

}  // namespace skylease::access_node
