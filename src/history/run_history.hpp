#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "core/identifiers.hpp"
#include "history/run_summary.hpp"

namespace skylease {

/// The output of one `HistoryWriter`: the file `path`, or `contents` if `path` is empty or
/// `is_loaded` is set.
struct RecordFile {
  /// Ends a file that its writer did not close.
  struct Checkpoint {
    std::uint64_t byte_count = 0;  ///< The prefix of the file that precedes `contents`.
    std::string contents;          ///< Those of the checkpoint file.
  };

  NodeAddress node;
  std::uint32_t incarnation = 0;  ///< How many times the node had been restarted.
  std::filesystem::path path;
  std::string contents;
  /// The files that the writer continued in after `path`, in order.
  std::vector<std::filesystem::path> continuation_paths;
  std::optional<Checkpoint> checkpoint;  ///< Applies to the last of the paths.
  bool is_loaded = false;
};

/// Everything that was recorded in one run. Every terminal host has exactly one closed file; any
/// other node can have any number of files.
struct RunHistory {
  RunSummary summary;
  std::vector<RecordFile> files;
  /// The indexes of the terminal hosts whose machine recorded nothing in this window of a state
  /// directory. Their files have no rows.
  std::vector<std::uint32_t> unrecorded_hosts;
  /// The start and end of each period in which their terminals can have held floors.
  std::vector<std::pair<Time, Time>> unobserved_periods;
  /// For a node that is in `files`, the start and end of each segment that lacks its file.
  std::map<NodeAddress, std::vector<std::pair<Time, Time>>> missing_file_periods;
};

}  // namespace skylease
