// Resident heap memory for a replica that may have to load a large region. In a virtual machine,
// first touches took longer than all other work of such a failover. See journal/scaling.md.
#pragma once

#include <cstddef>
#include <thread>

namespace skylease::runtime {

/// Returns the reserve that bounds the page faults of a failover: 0 for a region of usual size.
std::size_t get_replica_reserve_bytes(std::size_t subscriber_count);

/// Grows the calling main thread's heap by `byte_count` and stops it from shrinking. Returns the
/// thread that makes the pages resident. Does nothing if `byte_count` is 0.
std::jthread reserve_heap(std::size_t byte_count);

}  // namespace skylease::runtime
