#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "history/history_writer.hpp"
#include "history/output_directory.hpp"
#include "history/run_history.hpp"

namespace skylease::simulator {

/// The record files of one node, one per incarnation.
class NodeHistory {
 public:
  /// Keeps the files in memory if `output_directory` is null.
  NodeHistory(NodeAddress address, const OutputDirectory* output_directory)
      : address_(address), output_directory_(output_directory) {}

  /// Starts the file of the next incarnation. No file may be open.
  void open_file();
  HistoryWriter& get_sink() { return *writer_; }
  /// Does nothing if no file is open.
  void close_file();
  std::vector<RecordFile> take_files() { return std::move(files_); }

 private:
  NodeAddress address_;
  const OutputDirectory* output_directory_;
  std::vector<RecordFile> files_;
  std::optional<HistoryWriter> writer_;
};

}  // namespace skylease::simulator
