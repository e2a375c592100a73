#pragma once

#include <deque>
#include <optional>

#include "customer/host_queries.pb.h"
#include "terminal/service_meter.hpp"

namespace skylease::terminal_host {

inline constexpr std::size_t max_service_sample_count = 301;

/// Retains a meter's totals of each recent second, so that nobody needs to poll for plots. It has
/// no sample before the first call of `sample_meter`, which a standby never makes.
class ServiceHistory {
 public:
  explicit ServiceHistory(Time start) : start_(start) {}

  /// Adds user-epochs that the meter counts as served, but that were not.
  void add_lost_epochs(std::uint64_t count) { pending_lost_count_ += count; }
  /// Adds unserved user-epochs from before the meter started.
  void add_downtime(std::uint64_t count) { downtime_count_ += count; }
  void sample_meter(const terminal::ServiceMeter& meter, Time now);
  wire::HostAnswer get_samples(std::size_t max_count) const;

 private:
  std::deque<wire::ServiceSample> samples_;
  Time start_;
  std::optional<std::chrono::seconds> next_sample_;
  std::uint64_t downtime_count_ = 0;
  std::uint64_t lost_count_ = 0;
  std::uint64_t pending_lost_count_ = 0;  ///< Since the last sample.
  std::uint64_t served_count_ = 0;        ///< By the meter, at the last sample.
};

}  // namespace skylease::terminal_host
