#include "forecast/shortfall_monitor.hpp"

namespace skylease::forecast {
namespace {

constexpr std::size_t max_work_per_epoch = 30'000;
/// A search is followed by a pause of this multiple of its duration, within these limits.
constexpr Epoch pause_factor = 9;
constexpr Epoch min_pause_epochs = 2s / epoch_duration;
constexpr Epoch max_pause_epochs = 5min / epoch_duration;

}  // namespace

void ShortfallMonitor::handle_restart() {
  search_.reset();
  is_outdated_ = true;
  start_epoch_ = std::numeric_limits<Epoch>::min();
}

void ShortfallMonitor::advance_epoch(Epoch epoch, std::size_t work_scale) {
  const std::size_t max_work = std::min(work_scale, max_work_scale_) * max_work_per_epoch;
  work_ -= std::min(work_, max_work);
  if (!search_ && is_outdated_ && epoch >= start_epoch_) {
    search_ = make_search_();
    is_outdated_ = false;
    start_epoch_ = epoch;
  }
  while (search_ && work_ < max_work) {
    if (const std::optional<std::size_t> work = search_->run_step(epoch)) {
      work_ += *work;
      continue;
    }
    shortfalls_ = search_->list_shortfalls();
    search_.reset();
    start_epoch_ = epoch + std::clamp(pause_factor * (epoch - start_epoch_), min_pause_epochs,
                                      max_pause_epochs);
  }
}

}  // namespace skylease::forecast
