// The sequential specification of one external terminal.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "customer/host_queries.pb.h"

namespace skylease {

/// A query, or without one a crash of the terminal's host.
struct TerminalEvent {
  std::optional<wire::HostQuery> query;
  std::optional<wire::HostAnswer> answer;  ///< Absent if the caller got none, or a storage error.
};

/// `events` start with the terminal's creation, and are in the order in which its host received
/// them. A crash may undo any suffix of the queries after the last answered one. Describes the
/// first answer that no such execution explains, or returns "".
std::string find_model_violation(const std::vector<TerminalEvent>& events);

}  // namespace skylease
