#pragma once

#include <deque>
#include <vector>

#include "terminal_host/user_watcher.hpp"

namespace skylease::terminal_host {

/// Lists the external terminals of a host, or those that changed after a *change number*. It stores
/// only the number of each terminal's last change, so a slow reader costs no memory and cannot miss
/// a final state. A number is at least the time in microseconds, so it rises across restarts.
class TerminalLister {
 public:
  TerminalLister(terminal::UserRange users, const CustomerCache& cache, const UserWatcher& watcher,
                 NodeContext& context)
      : users_(users), cache_(cache), watcher_(watcher), context_(context) {}

  /// Call after a row was restored or changed.
  void mark_changed(UserId user, bool may_have_left_fleet);
  /// Call after `mark_changed`, so that listings of other fleets need not read the row.
  void set_fleet(UserId user, const std::string& fleet);
  /// Call after a step along an itinerary, which snapshots show from the next epoch on.
  void mark_step(UserId user);
  /// Call after each review. Ignores the users that were never marked.
  void detect_changes(UserId user);
  /// Returns the next page from `first_user` on. It can be empty before the last one.
  wire::HostAnswer list_terminals(UserId first_user, const wire::TerminalListing& listing);
  wire::HostAnswer find_name(const std::string& name) const;

 private:
  struct Entry {
    std::int64_t change_number = 0;  ///< Ignores links. 0 for a user without an external terminal.
    std::int64_t link_change_number = 0;  ///< Of any change.
    std::int64_t fleet_change_number = 0;
    std::uint32_t link_hash = 0;
    std::uint16_t admission_hash = 0;
    std::uint16_t fleet_hash = 0;  ///< 0 while unknown.
  };
  static_assert(sizeof(Entry) == 32, "every deleted terminal keeps one");

  std::int64_t take_change_number();
  void mark_due_steps();
  /// Whether the terminal may have left the listed fleet since the reader's previous scan.
  static bool is_fleet_change_due(const Entry& entry, const wire::TerminalListing& listing);
  bool matches_listing(const wire::UserSnapshot& snapshot,
                       const wire::TerminalListing& listing) const;

  terminal::UserRange users_;
  const CustomerCache& cache_;
  const UserWatcher& watcher_;
  NodeContext& context_;
  std::vector<Entry> entries_;  ///< By the index of a user, up to the last external terminal.
  std::int64_t last_change_number_ = 1;
  std::deque<std::pair<Epoch, UserId>> steps_;  ///< With the first epoch that shows each.
};

}  // namespace skylease::terminal_host
