// A `recover` of region 0 can lose layout changes that a stopped machine still has. Once later
// changes have taken their indexes, that machine discards them. See docs/growth.md.
#pragma once

#include "runtime/directories/state_directory.hpp"

namespace skylease::runtime {

/// A launcher has stopped its nodes because it has lost changes. Its next start discards them.
class LostLayoutError : public std::runtime_error {
 public:
  LostLayoutError()
      : runtime_error("a recovery of region 0 has replaced layout changes of this host") {}
};

/// Keeps the first `change_count` changes, and removes the hosts that the others added.
void truncate_layout_changes(std::size_t change_count, Scenario& scenario);

/// Removes the changes that `newest_changes` lacks from `scenario` and from the stored scenario.
/// Archives the disks and ends the drains of the replicas that they added, because other replicas
/// take those indexes. No node may be running.
void discard_lost_changes(StateDirectory& state, const ClusterDirectory& directory,
                          std::span<const LayoutChange> newest_changes, Scenario& scenario);

}  // namespace skylease::runtime
