#pragma once

#include <map>

#include "terminal/terminal_group.hpp"

namespace skylease::terminal_host {

/// Enforces `max_links` on the floors of an outside host's terminals, by releasing the excess in
/// their name. A terminal claims new floors before it releases the old ones, so it may have twice
/// as many for a limited share of the time. See journal/outside-hosts.md.
///
/// It counts the claims that were relayed and the floors in the maps. The program's own releases
/// only decide which floor goes first, because the program can make an access node ignore them.
class FloorLimiter {
 public:
  explicit FloorLimiter(terminal::TerminalGroup& terminals) : terminals_(terminals) {}

  /// Call before a request with `claims`, of the host's own users, is sent to `node`.
  void handle_claims(AccessNodeId node, std::span<const Claim> claims, Time sent, Time now);
  /// Call once per epoch.
  void release_lasting_excess(Time now);
  std::uint64_t get_release_count() const { return release_count_; }

 private:
  struct NodeFloor {
    AccessNodeId node{};
    Time claim_time = terminal::initial_time;
    Time eviction_time = terminal::initial_time;
    bool is_in_map = false;
    bool is_released = false;  ///< By the program, since its last claim.
  };

  struct UserFloors {
    std::vector<NodeFloor> floors;
    /// Grows while the maps show more floors than `max_links`, and shrinks otherwise.
    Duration excess_time{};
  };

  /// Adds the floors in the maps, and removes those that have ended.
  void update_floors(UserId user, UserFloors& own, Time now) const;
  /// Releases all but `max_count` of `floors`, which belong to `user`.
  void evict_floors(UserId user, std::vector<NodeFloor*> floors, std::size_t max_count, Time now);
  void send_releases(Time now);

  terminal::TerminalGroup& terminals_;
  std::map<UserId, UserFloors> users_;
  /// The highest of each node's requests. A node ignores a request with a lower time.
  std::map<AccessNodeId, Time> request_times_;
  std::map<AccessNodeId, std::vector<Claim>> unsent_releases_;
  std::uint64_t release_count_ = 0;
};

}  // namespace skylease::terminal_host
