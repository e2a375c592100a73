#pragma once

#include <cstdint>
#include <deque>

#include "core/node.hpp"
#include "core/random.hpp"

namespace skylease::simulator {

inline constexpr Duration default_sync_duration = 1ms;

/// A data directory in memory. Writes that are submitted during one sync share the next one.
class VirtualDisk {
 public:
  struct WriteResult {
    std::uint64_t id = 0;
    bool succeeded = false;
  };

  explicit VirtualDisk(Random random) : random_(random) {}

  /// Returns the synced contents.
  const DiskImage& get_image() const { return image_; }
  /// Replaces the data directory. Backup files are outside it, so they do not change.
  void set_image(DiskImage image);

  void submit_write(DiskWrite write, Time now, Duration sync_duration);
  /// Returns when the oldest pending write completes, or `infinite_time`.
  Time get_next_completion() const {
    return pending_writes_.empty() ? infinite_time : pending_writes_.front().sync_end;
  }
  /// Completes the oldest pending write. If `disk_full`, only a removal succeeds, and an append
  /// can leave a part of its data.
  WriteResult complete_write(bool disk_full);
  /// Models a power loss at `now`. A prefix of the sync in progress can survive, and an append at
  /// the end of that prefix can be torn.
  void discard_unsynced_writes(Time now);

 private:
  struct PendingWrite {
    DiskWrite write;
    Time sync_start{};
    Time sync_end{};
  };

  void apply_write(DiskWrite write);
  void apply_partial_write(const DiskWrite& write, bool pads_with_zeros);

  Random random_;
  DiskImage image_;
  std::deque<PendingWrite> pending_writes_;
};

}  // namespace skylease::simulator
