#pragma once

#include "terminal/terminal.hpp"

namespace skylease::wire {
class GrantMap;
}

namespace skylease::terminal {

/// Learns what a host's terminals were granted. It must not change their group.
class GrantObserver {
 public:
  virtual ~GrantObserver() = default;

  /// The terminal had the right to the units of `link` in [start_epoch, end_epoch).
  virtual void handle_grant(const Link& link, Epoch start_epoch, Epoch end_epoch) = 0;
  /// Called for each part of a map that the host applies, in order.
  virtual void handle_map(AccessNodeId node, const wire::GrantMap& map) = 0;
};

}  // namespace skylease::terminal
