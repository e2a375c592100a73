// Derives what a terminal was owed, and in which fleet, from the registry's committed changes and
// from its host's evidence of acknowledgements. See journal/owed-service.md.
#pragma once

#include "usage/host_timeline.hpp"

namespace skylease::usage {

/// The inputs for one terminal. The results of this header point into them.
struct TerminalRecords {
  Records services;  ///< In order of their start.
  Records changes;   ///< In order of their revisions.
  const Records& recoveries;
  const HostTimeline& host;
};

enum class Obligation : std::uint8_t {
  none,      ///< Nothing shows a minimum.
  released,  ///< The registry has ended the minimum, whatever a host has recorded since.
  /// Only a host's record shows a minimum, which can have ended at any time since that record.
  uncertain,
  owed
};

/// `value` holds until the start of the next period.
template <typename Value>
struct Period {
  EpochRange epochs;
  Value value{};
};

/// Returns consecutive periods, of which the last has no end.
std::vector<Period<Obligation>> list_obligations(const TerminalRecords& records,
                                                 Epoch current_epoch);

/// Returns consecutive periods that cover all time, each with a record that names its fleet. The
/// result is empty for a terminal without records.
std::vector<Period<const wire::UsageRecord*>> list_fleet_periods(const TerminalRecords& records);

}  // namespace skylease::usage
