#include "terminal_host/service_history.hpp"

#include <algorithm>
#include <utility>

namespace skylease::terminal_host {

void ServiceHistory::sample_meter(const terminal::ServiceMeter& meter, Time now) {
  if (!next_sample_) next_sample_ = std::chrono::ceil<std::chrono::seconds>(now);
  for (; *next_sample_ <= now; ++*next_sample_) {
    if (samples_.size() == max_service_sample_count) samples_.pop_front();
    const terminal::ServiceTotals totals = meter.get_totals(get_epoch(now));
    // An estimate can exceed the time that the meter has counted as served.
    const std::uint64_t served_count = std::max(
        served_count_, totals.min_rate_user_epochs -
                           std::min(totals.min_rate_user_epochs, totals.unserved_user_epochs));
    lost_count_ += std::min(std::exchange(pending_lost_count_, 0), served_count - served_count_);
    served_count_ = served_count;
    wire::ServiceSample& sample = samples_.emplace_back();
    sample.set_time_s(next_sample_->count());
    sample.set_start_time_us(start_.count());
    sample.set_min_rate_user_epochs(totals.min_rate_user_epochs + downtime_count_);
    sample.set_unserved_user_epochs(totals.unserved_user_epochs + downtime_count_ + lost_count_);
    sample.set_restore_epochs(totals.restore_epochs);
    sample.mutable_restore_counts()->Add(totals.restore_counts.begin(),
                                         totals.restore_counts.end());
  }
}

wire::HostAnswer ServiceHistory::get_samples(std::size_t max_count) const {
  wire::HostAnswer answer;
  answer.mutable_samples()->Add(samples_.end() - std::min(max_count, samples_.size()),
                                samples_.end());
  return answer;
}

}  // namespace skylease::terminal_host
