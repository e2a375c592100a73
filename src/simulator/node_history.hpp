#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "history/history_writer.hpp"
#include "history/output_directory.hpp"
#include "history/run_history.hpp"
#include "terminal/terminal_group.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease::simulator {

/// The record files of one node, one per incarnation. A terminal host has one file in all, because
/// its history is what its users observed, which a crash does not undo.
class NodeHistory {
 public:
  /// Keeps the files in memory if `output_directory` is null.
  NodeHistory(NodeAddress address, const OutputDirectory* output_directory)
      : address_(address), output_directory_(output_directory) {}

  /// Starts the file of the next incarnation. Does nothing if a file is open.
  void open_file();
  HistoryWriter& get_sink() { return *writer_; }
  /// Records that the links and the demand of all `users` of `host` end at `time`.
  void record_crash(TerminalHost& host, terminal::UserRange users, Time time);
  /// Does nothing if no file is open.
  void close_file();
  std::vector<RecordFile> take_files() { return std::move(files_); }

 private:
  struct Writer final : HistoryWriter {
    using HistoryWriter::add_record;
    using HistoryWriter::HistoryWriter;
    void add_record(const LinkRecord& record) override;
    void add_record(const GrantRecord& record) override;

    std::optional<Time> crash_time;  ///< If set, it ends each added link and grant.
  };

  NodeAddress address_;
  const OutputDirectory* output_directory_;
  std::vector<RecordFile> files_;
  std::optional<Writer> writer_;
};

}  // namespace skylease::simulator
