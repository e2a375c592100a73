#include "controller/split_sweeper.hpp"

#include <algorithm>

#include "controller/location_recorder.hpp"
#include "core/timing.hpp"

namespace skylease::controller {
namespace {

/// A prime above any ledger's size. As a stride it spreads the users of one tile, which are
/// neighbours in the ledger and share beams, over the whole pass.
constexpr std::size_t stride = 2'654'435'761;

}  // namespace

void SplitSweeper::begin_epoch(Epoch epoch) {
  if (!environment_.replica.has_applied_earlier_terms()) return;
  const auto& entries = environment_.ledger.get_entries();
  begin_passes(epoch);
  for (const UserId user : std::exchange(late_users_, {}))
    try_transfer_user(*environment_.ledger.find_entry(user));
  for (auto& [end_epoch, pass] : passes_) {
    std::size_t transfer_quota = pass.entry_count / split_pass_epochs + 1;
    for (std::size_t count = std::min(pass.entries_per_epoch, pass.remaining_entry_count);
         count > 0 && transfer_quota > 0; --count) {
      transfer_quota -=
          try_transfer_user(entries[--pass.remaining_entry_count * stride % pass.entry_count]);
    }
  }
  std::erase_if(passes_, [](const auto& entry) { return entry.second.remaining_entry_count == 0; });
}

// The later a new leader starts, the fewer users are left, so it scans faster and ends on time.
void SplitSweeper::begin_passes(Epoch epoch) {
  const std::size_t entry_count = environment_.ledger.get_entries().size();
  for (std::size_t index = 0; index < environment_.network.regions.size(); ++index) {
    const Region& region = environment_.network.regions[index];
    if (region.parent != environment_.region || region.first_epoch > epoch ||
        !scanned_children_.insert(to_id<RegionId>(index)).second) {
      continue;
    }
    const Epoch end_epoch =
        std::max(epoch + min_split_pass_epochs, region.first_epoch + split_pass_epochs);
    passes_[end_epoch] = {entry_count, entry_count / (end_epoch - epoch) + 1, entry_count};
  }
}

void SplitSweeper::handle_commit(const LedgerEntry& entry) {
  if (!scanned_children_.empty() && entry.state == LedgerState::admitted &&
      (entry.moving || !transfers_.owns_tile(entry.tile))) {
    late_users_.push_back(entry.user);
  }
}

bool SplitSweeper::is_splitting() const {
  return transfers_.has_stationary_transfer() || !passes_.empty() ||
         count_children(get_epoch(environment_.get_time())) > scanned_children_.size();
}

std::map<TileId, std::uint32_t> SplitSweeper::estimate_tile_users() const {
  constexpr std::size_t max_sample_count = 2048;
  const auto& entries = environment_.ledger.get_entries();
  const std::size_t step = entries.size() / max_sample_count + 1;
  std::map<TileId, std::uint32_t> user_counts;
  for (std::size_t index = 0; index < entries.size(); index += step) {
    const scheduler::UserState* const user = planner_.find_user(entries[index].user);
    if (user && environment_.network.get_tile_region(user->tile) == environment_.region)
      user_counts[user->tile] += step;
  }
  return user_counts;
}

std::size_t SplitSweeper::count_children(Epoch epoch) const {
  return std::ranges::count_if(environment_.network.regions, [&](const Region& region) {
    return region.parent == environment_.region && region.first_epoch <= epoch;
  });
}

bool SplitSweeper::try_transfer_user(const LedgerEntry& entry) {
  const scheduler::UserState* const user =
      entry.state == LedgerState::admitted ? planner_.find_user(entry.user) : nullptr;
  // The ledger's tile of a vehicle can be old. Its first report to this leader starts any transfer.
  if (!user || (entry.moving && user->report_version == 0) || transfers_.owns_tile(user->tile)) {
    return false;
  }
  transfers_.handle_report(make_location_report(*user));
  return true;
}

}  // namespace skylease::controller
