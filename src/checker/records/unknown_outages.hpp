#pragma once

#include <optional>
#include <vector>

#include "checker/records/host_records.hpp"
#include "checker/records/recorded_run.hpp"

namespace skylease::checker {

/// Time in which a minimum can have been owed, and no history shows that it was served.
struct UnknownOutage {
  std::optional<UserId> user;  ///< Absent if no history lists the users of the terminal host.
  TimeSpan times;
};

/// Returns those of `users`, in whole epochs.
std::vector<UnknownOutage> list_unknown_outages(const Recording& recording, UserSpan users);

}  // namespace skylease::checker
