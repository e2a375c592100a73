#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "core/identifiers.hpp"
#include "core/time.hpp"
#include "customer/outage_causes.hpp"

namespace skylease::wire {
class GrantMap;
}

namespace skylease::terminal_host {

struct Interruption {
  Epoch start_epoch = 0;
  Epoch end_epoch = 0;
  customer::OutageCause cause{};

  bool contains(Epoch epoch) const { return start_epoch <= epoch && epoch < end_epoch; }
  /// Whether a grant carries nothing meanwhile, although it has not expired.
  bool voids_grants() const { return cause != customer::OutageCause::missed_grant_map; }
};

/// When, in the last minutes, each access node did not run, reached no gateway or was heard late,
/// and when this host did not run. The map for an epoch shows that its node ran in the one before.
class InterruptionLog {
 public:
  void add_map(AccessNodeId node, const wire::GrantMap& map, Time now);
  /// Call in every epoch. A longer interval is a stall of the host.
  void add_tick(Epoch epoch);
  /// Call in every epoch in which the host has no read lease.
  void add_lease_lapse(Epoch epoch);
  /// Appends the interruptions of `node` that end after `epoch`. Unless `assumes_renewal`, the node
  /// has failed after its last map.
  void list_interruptions(AccessNodeId node, Epoch epoch, bool assumes_renewal,
                          std::vector<Interruption>& interruptions) const;
  const std::vector<Interruption>& get_stalls() const { return stalls_; }
  /// Returns the times in which the host could lack committed changes, in order.
  const std::vector<Interruption>& get_lease_lapses() const { return lease_lapses_; }

 private:
  struct NodeLog {
    Epoch last_map_epoch = 0;
    std::vector<Interruption> interruptions;
  };

  /// Returns why a node's maps stopped after that for `epoch`.
  customer::OutageCause find_silence_cause(Epoch epoch) const;

  boost::unordered_flat_map<AccessNodeId, NodeLog> nodes_;
  std::vector<Interruption> stalls_;
  std::vector<Interruption> lease_lapses_;
  std::optional<Epoch> last_tick_epoch_;
};

}  // namespace skylease::terminal_host
