#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "core/identifiers.hpp"
#include "customer/read_lease.hpp"

namespace skylease::registry {

/// The committed changes that an instance of a terminal host can still omit from a read, because it
/// has a read lease and has not acknowledged them. Every replica keeps them, so that a new leader
/// knows which hosts matter.
class UnacknowledgedChanges {
 public:
  /// The host can lack any of the revisions from `first_revision` to `last_revision`.
  void add_changes(NodeAddress host, std::uint64_t first_revision, std::uint64_t last_revision,
                   Time now) {
    std::deque<Interval>& intervals = hosts_[host];
    remove_expired(intervals, now);
    intervals.push_back({first_revision, last_revision, now + customer::max_lease_overlap});
  }

  void acknowledge_changes(NodeAddress host, std::uint64_t revision) {
    std::deque<Interval>& intervals = hosts_[host];
    while (!intervals.empty() && intervals.front().last_revision <= revision) intervals.pop_front();
  }

  /// Call when an assignment of `host` is applied. No earlier one gets a lease afterwards.
  void add_assignment(TerminalHostId host, Time now) {
    handover_ends_[host] = now + customer::max_lease_overlap;
  }

  /// True while the lease of an earlier assignment of `host` can last.
  bool may_have_earlier_lease(TerminalHostId host, Time now) const {
    return handover_ends_.contains(host) && now < handover_ends_.at(host);
  }

  /// Returns the highest revision, at most `last_revision`, up to which no host can omit a change.
  /// `may_have_lease(host)` excludes further hosts.
  template <typename Predicate>
  std::uint64_t find_visible_revision(std::uint64_t last_revision, Time now,
                                      const Predicate& may_have_lease) {
    for (auto& [host, intervals] : hosts_) {
      remove_expired(intervals, now);
      if (!intervals.empty() && may_have_lease(host))
        last_revision = std::min(last_revision, intervals.front().first_revision - 1);
    }
    return last_revision;
  }

 private:
  struct Interval {
    std::uint64_t first_revision = 1;
    std::uint64_t last_revision = 1;
    Time expiry{};
  };

  static void remove_expired(std::deque<Interval>& intervals, Time now) {
    while (!intervals.empty() && intervals.front().expiry <= now) intervals.pop_front();
  }

  std::map<NodeAddress, std::deque<Interval>> hosts_;
  std::map<TerminalHostId, Time> handover_ends_;
};

}  // namespace skylease::registry
