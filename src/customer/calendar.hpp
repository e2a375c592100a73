#pragma once

#include <chrono>

#include "core/time.hpp"

namespace skylease::customer {

/// Maps epochs to UTC days. An epoch belongs to the day in which it starts.
struct Calendar {
  std::chrono::sys_time<Duration> start;  ///< The instant of time 0.

  std::chrono::sys_days get_day(Epoch epoch) const {
    return std::chrono::floor<std::chrono::days>(start + get_epoch_start(epoch));
  }
  Epoch get_first_epoch(std::chrono::sys_days day) const {
    return get_epoch(day - start - 1us) + 1;
  }
  Epoch get_next_day_epoch(Epoch epoch) const {
    return get_first_epoch(get_day(epoch) + std::chrono::days(1));
  }
};

}  // namespace skylease::customer
