// Checks a history of API calls against a sequential model of terminals and their names.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/time.hpp"
#include "customer/host_queries.pb.h"

namespace skylease {

/// One change, with all of its repeats under one idempotency key, or one read.
struct ApiCall {
  wire::HostQuery query;  ///< Has one change, `get_user` or `find_name`.
  Time start{};
  Time end = infinite_time;
  /// For a change, its result. Absent if the change can take effect at any later time, or never.
  std::optional<wire::HostAnswer> answer;
};

/// Returns an empty string if some order of `calls` that respects real time explains every answer.
/// They must be all calls on their terminals and names, without those that had no effect.
std::string find_linearizability_violation(const std::vector<ApiCall>& calls);

/// Returns an empty string unless a current answer of `calls` shows a terminal without the
/// admission that an earlier one showed, although no release can have come between them.
std::string find_lost_admission(const std::vector<ApiCall>& calls);

}  // namespace skylease
