#pragma once

#include <deque>

#include "customer/host_queries.pb.h"
#include "terminal/service_meter.hpp"

namespace skylease::terminal_host {

inline constexpr std::size_t max_service_sample_count = 301;

/// Retains a meter's totals of each recent second, so that nobody needs to poll for plots.
class ServiceHistory {
 public:
  explicit ServiceHistory(Time start)
      : start_(start), next_sample_(std::chrono::ceil<std::chrono::seconds>(start)) {}

  void sample_meter(const terminal::ServiceMeter& meter, Time now);
  wire::HostAnswer get_samples(std::size_t max_count) const;

 private:
  std::deque<wire::ServiceSample> samples_;
  Time start_;
  std::chrono::seconds next_sample_;
};

}  // namespace skylease::terminal_host
