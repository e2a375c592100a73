#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "checker/run_context.hpp"
#include "history/recording_gaps.hpp"
#include "scenario/scenario.hpp"

namespace skylease::checker {

/// A finished run. Its record files stay on disk until they are read.
struct RecordedRun {
  Scenario scenario;
  World world;
  Network network;
  RunHistory history;

  /// The result refers to this object.
  RunContext make_context() const { return {scenario, network, world, history}; }
  std::vector<std::uint32_t> list_unrecorded_hosts() const {
    return checker::list_unrecorded_hosts(history, read_tenures(history, network));
  }
};

/// Adds the recorded positions and terms of external terminals to `world`. `network` must have been
/// built before, because the nodes derived theirs from the scenario alone.
void add_external_users(const RunHistory& history, const Network& network, World& world);

/// `directories` has the output directory of each machine. Throws InputError if they do not hold
/// one finished run. Of state directories, it loads the window that contains the time `at`, or else
/// the latest.
RecordedRun load_recorded_run(const std::vector<std::filesystem::path>& directories,
                              const std::optional<std::string>& at = std::nullopt);

/// The terminal hosts of a machine whose directory was not passed count as unrecorded.
RecordedRun load_recorded_window(const history::Window& window);
/// Returns the windows of state directories. Throws InputError if there is none.
std::vector<history::Window> list_recorded_windows(
    const std::vector<std::filesystem::path>& directories);
/// Returns a text such as "0.0 to 61.2 s, 75.0 to 90.3 s after 2025-01-01T00:00:00Z". Consecutive
/// windows are one period.
std::string describe_periods(std::span<const history::Window> windows, UtcTime start);
std::string describe_gap(const history::RecordingGap& gap);

/// What `export` and `explain` read.
struct Recording {
  RecordedRun latest;
  /// Empty for an output directory, and if a time has selected one window.
  std::vector<history::Window> windows;
  std::vector<history::RecordingGap> gaps;  ///< Empty if `windows` is.

  /// Returns one sentence for each missing machine and each period without history.
  std::vector<std::string> list_missing_history() const;
  /// Calls `visit` for each window in order of time, or once for `latest`.
  void visit_contexts(const std::function<void(const RunContext&)>& visit) const;
  /// As `describe_periods`.
  std::string describe_coverage() const;
};

/// As `load_recorded_run`, but selects all windows of state directories unless `at` is present.
Recording load_recording(const std::vector<std::filesystem::path>& directories,
                         const std::optional<std::string>& at);

}  // namespace skylease::checker
