#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/launcher.pb.h"
#include "runtime/node/disk_writer.hpp"

namespace skylease::runtime {

/// A period in which a machine's launcher, and so all of its nodes, did not run.
struct HostOutage {
  Time start{};
  Time end = infinite_time;
};

/// What the earlier launchers of this machine did in the same run.
struct LauncherHistory {
  std::string run_identity;
  /// Absent if no node was ever started.
  std::optional<Time> last_heartbeat;
  /// When each step of the fault schedule was executed.
  std::vector<Time> step_times;
  std::vector<wire::Observation> observations;
  std::vector<HostOutage> outages;
  std::size_t valid_byte_count = 0;
};

/// Returns an empty history if `directory` has no journal. Ignores an incomplete last record.
LauncherHistory read_launcher_journal(const std::filesystem::path& directory);

/// The synced log from which a launcher rejoins its run after a power loss. Records are synced in
/// the background.
class LauncherJournal {
 public:
  /// Continues after the valid records of `history`.
  LauncherJournal(const std::filesystem::path& directory, const LauncherHistory& history,
                  const std::string& run_identity);

  void record_heartbeat(Time now);
  void record_step(Time execution_time);
  void record_observation(const wire::Observation& observation);
  void record_outage(const HostOutage& outage);
  void wait_until_synced() { writer_.wait_until_idle(); }

 private:
  void append_entry(const wire::LauncherJournalEntry& entry);

  DiskWriter writer_;
};

}  // namespace skylease::runtime
