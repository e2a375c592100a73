#include "forecast/rebuild_cycle.hpp"

namespace skylease::forecast {
namespace {

constexpr Epoch min_cycle_epochs = 20;
constexpr double urgent_released_fraction = 0.1;

}  // namespace

void RebuildCycle::handle_quota_growth(std::size_t account_index) {
  if (rebuilder_) rebuilder_->update_account(accounts_, account_index);
}

void RebuildCycle::handle_sample_change() {
  rebuilder_.reset();
  remaining_count_ = window_.get_samples().size();
}

void RebuildCycle::cancel_cycle() {
  rebuilder_.reset();
  remaining_count_ = 0;
  urgent_start_epoch_.reset();
}

std::size_t RebuildCycle::continue_cycle(Epoch epoch, std::size_t max_work) {
  std::size_t work = 0;
  while (work < max_work) {
    if (remaining_count_ == 0) {
      if (!needs_cycle_ || epoch < next_cycle_epoch_) break;
      start_cycle(epoch);
    }
    Sample& sample = window_.get_samples()[remaining_count_ - 1];
    if (!rebuilder_) rebuilder_.emplace(sample);
    work += rebuilder_->continue_rebuild(accounts_, max_work - work);
    if (!rebuilder_->is_finished()) continue;
    rebuilder_.reset();
    // Paces the rebuilds of a region that has few tiles.
    work += sample.satellite_count / 4;
    if (--remaining_count_ == 0) finish_cycle(epoch);
  }
  return work;
}

void RebuildCycle::handle_refusal(const BeamReach& reach, const TileAccount& account,
                                  Constraint constraint, Epoch epoch) {
  if (epoch < next_urgent_epoch_) return;
  double held_load = 0;
  double released_load = 0;
  for (const TileAccount& other : accounts_) {
    if (!reach.can_share_beam(other.centre, account.centre)) continue;
    held_load += other.get_quota(constraint).get_held_load();
    released_load += other.get_released_load(constraint);
  }
  if (released_load <= urgent_released_fraction * held_load) return;
  urgent_start_epoch_ = epoch;
  start_cycle(epoch);
}

void RebuildCycle::start_cycle(Epoch epoch) {
  needs_cycle_ = false;
  next_cycle_epoch_ = epoch + min_cycle_epochs;
  handle_sample_change();
  for (TileAccount& account : accounts_) account.trim_quotas(epoch);
}

void RebuildCycle::finish_cycle(Epoch epoch) {
  for (TileAccount& account : accounts_) {
    for (Quota& quota : account.quotas) {
      quota.trimmed = 0;
      quota.may_have_room |= is_urgent();
    }
  }
  // Requests wait for urgent cycles for at most a third of the time.
  if (is_urgent()) next_urgent_epoch_ = epoch + 2 * (epoch - *urgent_start_epoch_ + 1);
  urgent_start_epoch_.reset();
}

}  // namespace skylease::forecast
