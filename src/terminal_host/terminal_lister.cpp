#include "terminal_host/terminal_lister.hpp"

#include "customer/snapshots.hpp"
#include "customer/terminal_states.hpp"

namespace skylease::terminal_host {
namespace {

/// Bounds the time for which a query with a selective filter blocks the host.
constexpr int max_filtered_terminals_per_page = 4096;
/// The same for rows with long itineraries.
constexpr std::size_t max_row_bytes_per_page = 512 << 10;

std::uint16_t hash_fleet(const std::string& fleet) {
  return static_cast<std::uint16_t>(std::hash<std::string>()(fleet) | 1);
}

}  // namespace

std::int64_t TerminalLister::take_change_number() {
  return last_change_number_ = std::max(last_change_number_ + 1, context_.get_time().count());
}

void TerminalLister::mark_changed(UserId user, bool may_have_left_fleet) {
  const std::size_t index = users_.get_index(user);
  if (index >= entries_.size()) entries_.resize(index + 1);
  Entry& entry = entries_[index];
  entry.change_number = entry.link_change_number = take_change_number();
  if (may_have_left_fleet) entry.fleet_change_number = entry.change_number;
  const SnapshotHashes hashes = watcher_.hash_snapshot(user);
  entry.link_hash = hashes.links;
  entry.admission_hash = hashes.admission;
  entry.fleet_hash = 0;
}

void TerminalLister::set_fleet(UserId user, const std::string& fleet) {
  entries_[users_.get_index(user)].fleet_hash = hash_fleet(fleet);
}

void TerminalLister::mark_step(UserId user) {
  mark_due_steps();
  steps_.emplace_back(get_epoch(context_.get_time()) + 1, user);
}

void TerminalLister::mark_due_steps() {
  for (; !steps_.empty() && steps_.front().first <= get_epoch(context_.get_time());
       steps_.pop_front()) {
    Entry& entry = entries_[users_.get_index(steps_.front().second)];
    entry.change_number = entry.link_change_number = take_change_number();
  }
}

void TerminalLister::detect_changes(UserId user) {
  const std::size_t index = users_.get_index(user);
  if (index >= entries_.size() || entries_[index].change_number == 0) return;
  Entry& entry = entries_[index];
  const auto [admission_hash, link_hash] = watcher_.hash_snapshot(user);
  const bool has_admission_changed =
      std::exchange(entry.admission_hash, admission_hash) != admission_hash;
  if (std::exchange(entry.link_hash, link_hash) == link_hash && !has_admission_changed) return;
  entry.link_change_number = take_change_number();
  if (has_admission_changed) entry.change_number = entry.link_change_number;
}

bool TerminalLister::is_fleet_change_due(const Entry& entry, const wire::TerminalListing& listing) {
  return listing.changed_after() > 0 && entry.fleet_change_number > listing.changed_after();
}

bool TerminalLister::matches_listing(const wire::UserSnapshot& snapshot,
                                     const wire::TerminalListing& listing) const {
  const bool lists_changes = listing.changed_after() > 0;
  const Entry& entry = entries_[users_.get_index(to_id<UserId>(snapshot.user()))];
  if (is_fleet_change_due(entry, listing)) return true;
  return (snapshot.state() != customer::deleted_state || lists_changes) &&
         customer::matches_filters(snapshot, listing);
}

wire::HostAnswer TerminalLister::list_terminals(UserId first_user,
                                                const wire::TerminalListing& listing) {
  wire::HostAnswer answer;
  for (const std::uint32_t user : listing.users())
    *answer.add_snapshots() = watcher_.make_snapshot(to_id<UserId>(user), context_.get_time());
  if (!listing.users().empty()) return answer;
  mark_due_steps();
  std::uint32_t index = users_.get_index(first_user);
  const std::uint16_t fleet_hash = hash_fleet(listing.fleet());
  std::size_t row_bytes = 0;
  for (int filtered_count = 0;
       index < entries_.size() && filtered_count < max_filtered_terminals_per_page &&
       row_bytes < max_row_bytes_per_page &&
       std::cmp_less(answer.snapshots_size(), listing.max_count());
       ++index) {
    Entry& entry = entries_[index];
    const std::int64_t number =
        listing.includes_link_changes() ? entry.link_change_number : entry.change_number;
    if (number <= listing.changed_after()) continue;
    if (!listing.fleet().empty() && entry.fleet_hash != 0 && entry.fleet_hash != fleet_hash &&
        !is_fleet_change_due(entry, listing))
      continue;
    ++filtered_count;
    const UserId user = users_.get_user(index);
    row_bytes += cache_.get_rows().get_encoded_row(user).size();
    wire::UserSnapshot snapshot = watcher_.make_snapshot(user, context_.get_time());
    entry.fleet_hash = hash_fleet(snapshot.fleet());
    if (!matches_listing(snapshot, listing)) continue;
    // The state can have changed since the last review, and can change back before the next.
    detect_changes(user);
    *answer.add_snapshots() = std::move(snapshot);
  }
  answer.mutable_page()->set_next_user(users_.first_user +
                                       (index < entries_.size() ? index : users_.user_count));
  answer.mutable_page()->set_change_number(last_change_number_);
  return answer;
}

wire::HostAnswer TerminalLister::find_name(const std::string& name) const {
  wire::HostAnswer answer;
  for (const UserId user : cache_.get_rows().find_users(name))
    *answer.add_snapshots() = watcher_.make_snapshot(user, context_.get_time());
  return answer;
}

}  // namespace skylease::terminal_host
