#include "terminal_host/service_history.hpp"

#include <algorithm>

namespace skylease::terminal_host {

void ServiceHistory::sample_meter(const terminal::ServiceMeter& meter, Time now) {
  for (; next_sample_ <= now; ++next_sample_) {
    if (samples_.size() == max_service_sample_count) samples_.pop_front();
    const terminal::ServiceTotals totals = meter.get_totals(get_epoch(now));
    wire::ServiceSample& sample = samples_.emplace_back();
    sample.set_time_s(next_sample_.count());
    sample.set_start_time_us(start_.count());
    sample.set_min_rate_user_epochs(totals.min_rate_user_epochs);
    sample.set_unserved_user_epochs(totals.unserved_user_epochs);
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
