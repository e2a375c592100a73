#pragma once

#include <tbb/collaborative_call_once.h>

#include <span>

#include "checker/containers/node_windows.hpp"
#include "history/run_history.hpp"

namespace skylease::checker {

/// The units of one grant row.
struct Transmission {
  Span<std::uint16_t> epoch_offsets;  ///< From the start of the window.
  Span<std::uint16_t> units;
};

/// The units on which each beam transmits: those of every grant that a terminal received, adopted
/// or not. The history is read on first use, which most runs never reach. Thread-safe.
class Transmissions {
 public:
  /// `host_files` must outlive the object.
  Transmissions(std::span<const RecordFile* const> host_files, EpochSpan epochs)
      : host_files_(host_files), epochs_(epochs) {}

  static PartitionKey get_key(AccessNodeId node, BeamIndex beam, Epoch epoch) {
    return get_window_key(node, epoch) * max_beams_per_node + beam;
  }
  /// Returns the transmissions of one beam in one window.
  std::vector<Transmission> read_rows(PartitionKey key) const;

 private:
  void add_host(const RecordFile& file) const;

  std::span<const RecordFile* const> host_files_;
  EpochSpan epochs_;
  mutable tbb::collaborative_once_flag is_loaded_;
  mutable SpilledRows<Transmission> rows_;
};

}  // namespace skylease::checker
