#pragma once

#include <deque>
#include <map>
#include <string>

#include "customer/host_queries.pb.h"
#include "terminal/terminal_group.hpp"
#include "terminal_host/external_terminals.hpp"
#include "world/world.hpp"

namespace skylease::terminal_host {

/// Of the parts of a snapshot that change without a change of its row.
struct SnapshotHashes {
  std::uint16_t admission = 0;  ///< Distinct for distinct states.
  std::uint32_t links = 0;
};

/// Retains the recent changes of the few users that somebody watches.
class UserWatcher {
 public:
  UserWatcher(const World& world, const terminal::TerminalGroup& terminals,
              const CustomerCache& cache, const ExternalTerminals& external_terminals,
              Time start_time)
      : world_(world),
        terminals_(terminals),
        cache_(cache),
        external_terminals_(external_terminals),
        start_time_(start_time) {}

  SnapshotHashes hash_snapshot(UserId user) const;
  wire::UserSnapshot make_snapshot(UserId user, Time now) const;
  /// Starts or renews the watch of `user`, and returns its retained snapshots after `after`.
  /// For `Time::min()` it returns one snapshot of the current state instead. Sets `omits_changes`
  /// if a snapshot since `after` was dropped, or the watch has lapsed since. `is_stale` is true
  /// without a read lease, and its change adds a snapshot.
  wire::HostAnswer watch_user(UserId user, Time after, bool is_stale, Time now);
  /// Adds a snapshot for each watched user that has changed. Does so at most once per 10 ms.
  void sample_users(Time now);

 private:
  struct Watch {
    Time expiry{};
    Time complete_time{};  ///< `snapshots` has every change after this.
    bool is_stale = false;
    std::string last_state;  ///< The serialized last snapshot without its time.
    std::deque<wire::UserSnapshot> snapshots;
  };

  wire::UserSnapshot describe_generated_user(UserId user, Time now) const;
  wire::UserSnapshot describe_customer(const wire::Customer& row, Time now) const;
  void sample_user(UserId user, Watch& watch, Time now) const;

  const World& world_;
  const terminal::TerminalGroup& terminals_;
  const CustomerCache& cache_;
  const ExternalTerminals& external_terminals_;
  Time start_time_;
  std::map<UserId, Watch> watches_;
  Time next_sample_ = Time::min();
};

}  // namespace skylease::terminal_host
