#pragma once

#include <future>

#include "runtime/service/environment.hpp"

namespace skylease::runtime {

/// Resolves the names of the other machines periodically, on another thread.
class AddressMonitor {
 public:
  explicit AddressMonitor(const ServiceEnvironment& environment) : environment_(environment) {}

  /// Call periodically. Returns true if a name has another address than its machine's endpoint.
  bool poll_addresses();

 private:
  const ServiceEnvironment& environment_;
  std::future<bool> has_new_address_;
  Time next_time_ = Time::min();
};

}  // namespace skylease::runtime
