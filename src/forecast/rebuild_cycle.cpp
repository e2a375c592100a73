#include "forecast/rebuild_cycle.hpp"

#include <numeric>

namespace skylease::forecast {
namespace {

constexpr Epoch min_cycle_epochs = 20;
/// The regular samples that parallel workers rebuild in one step.
constexpr std::size_t parallel_sample_count = 4;
constexpr Epoch check_interval_epochs = 10;
/// A refusal revokes the chunks of the nearby tiles that have had no survey for this long.
constexpr Epoch idle_epochs = 10;
constexpr double urgent_released_fraction = 0.1;

}  // namespace

void RebuildCycle::handle_roll() { rebuild_regular_samples(regular_sample_count - 1, 1); }

void RebuildCycle::cancel_cycle() {
  remaining_count_ = 0;
  excess_work_ = 0;
  urgent_start_epoch_.reset();
}

void RebuildCycle::continue_cycle(Epoch epoch, std::size_t max_work) {
  while (excess_work_ < max_work) {
    if (remaining_count_ == 0) {
      if ((!needs_cycle_ && epoch < chunk_expiry_epoch_) || epoch < next_cycle_epoch_) break;
      start_cycle(epoch);
    }
    excess_work_ += rebuild_next_samples();
    if (remaining_count_ == 0) finish_cycle(epoch);
  }
  excess_work_ -= std::min(excess_work_, max_work);
}

std::size_t RebuildCycle::rebuild_next_samples() {
  const auto area = std::ranges::find_if(window_.get_areas(), &LocalArea::awaits_rebuild);
  if (area != window_.get_areas().end())
    return rebuild_area(*area, accounts_, window_.get_workers());
  const std::size_t count =
      std::min(remaining_count_, window_.get_workers().is_parallel() ? parallel_sample_count : 1);
  remaining_count_ -= count;
  return rebuild_regular_samples(remaining_count_, count);
}

std::size_t RebuildCycle::rebuild_regular_samples(std::size_t first_index, std::size_t count) {
  std::vector<std::size_t> works(count);
  const std::size_t satellite_count = window_.get_satellite_count();
  window_.get_workers().run_tasks(
      count, accounts_.size() * satellite_count / 64, [&](std::size_t offset) {
        RegularSample& sample = window_.get_samples()[first_index + offset];
        Packing packing(sample, accounts_, PackedLoad::quotas);
        packing.store_ledgers(sample);
        // The second term paces the rebuilds of a forecast that has few tiles.
        works[offset] = packing.get_work() + satellite_count / 4;
      });
  return std::reduce(works.begin(), works.end());
}

void RebuildCycle::handle_refusal(const BeamReach& reach, const TileAccount& account, Epoch epoch) {
  Epoch& next_check_epoch =
      next_check_epochs_.try_emplace(get_tile_group(account.tile), epoch).first->second;
  if (is_urgent() || epoch < std::max(next_urgent_epoch_, next_check_epoch)) return;
  next_check_epoch = epoch + check_interval_epochs;
  double held_load = 0;
  double released_load = 0;
  for (TileAccount* other : accounts_.find_accounts_within(account.centre, reach.get_reach_km())) {
    // The chunk of a tile with recent requests shrinks with its limit.
    if (other->quota.survey_epoch + idle_epochs < epoch &&
        other->quota.reserved > other->get_required())
      needs_cycle_ = other->quota.is_chunk_revoked = true;
    held_load += other->quota.get_held_load();
    released_load += other->get_released_load();
  }
  if (released_load <= urgent_released_fraction * held_load) return;
  urgent_start_epoch_ = epoch;
  start_cycle(epoch);
}

void RebuildCycle::start_cycle(Epoch epoch) {
  needs_cycle_ = false;
  next_cycle_epoch_ = epoch + min_cycle_epochs;
  remaining_count_ = regular_sample_count;
  chunk_expiry_epoch_ = Lifetime::unbounded;
  for (TileAccount& account : accounts_) {
    const bool is_trimmed = account.trim_quota(epoch);
    if (account.quota.reserved > account.get_required())
      chunk_expiry_epoch_ = epoch + chunk_lifetime_epochs;
    if (!is_trimmed) continue;
    for (LocalArea& area : window_.get_areas()) area.is_changed |= area.contains(account.centre);
  }
  for (LocalArea& area : window_.get_areas()) area.awaits_rebuild = area.is_changed;
}

void RebuildCycle::finish_cycle(Epoch epoch) {
  for (TileAccount& account : accounts_) {
    account.quota.trimmed = 0;
    account.quota.may_have_room |= is_urgent();
  }
  // Requests wait for urgent cycles for at most a third of the time.
  if (is_urgent()) next_urgent_epoch_ = epoch + 2 * (epoch - *urgent_start_epoch_ + 1);
  urgent_start_epoch_.reset();
}

}  // namespace skylease::forecast
