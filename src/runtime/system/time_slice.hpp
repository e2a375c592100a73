// A scheduling hint that needs no privilege. See journal/map-spread.md.
#pragma once

#include "core/time.hpp"

namespace skylease::runtime {

/// Asks the kernel to run the calling thread in slices of `duration`. After a wake-up, the thread
/// then precedes those with longer slices. Its share of a CPU, its policy and its niceness stay as
/// they are. Has no effect before Linux 6.12, or if a sandbox refuses the call.
void request_time_slice(Duration duration);

}  // namespace skylease::runtime
