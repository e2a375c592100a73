#pragma once

#include "core/records.hpp"

namespace skylease::history {

/// A grant map leaves 40 ms before its epoch. If it is late, then its access node or its terminal
/// host has a lag of at least this.
inline constexpr Duration min_significant_lag = 10ms;

/// Records that an access node finished due work `lag` late, at the record time `now`.
inline void record_timer_lag(Time now, Duration lag, RecordSink& history) {
  if (lag >= min_significant_lag) history.add_record(GeneratorLagRecord{now - lag, lag});
}

}  // namespace skylease::history
