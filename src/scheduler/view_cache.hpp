// Computes tile views ahead of their use, as background tasks. See journal/dense-sky.md.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "core/load_limits.hpp"
#include "core/node.hpp"
#include "scheduler/partial_view.hpp"

namespace skylease::scheduler {

/// Holds the current and the next view of each requested tile. No call waits for a task.
/// A pointer or reference to a view is valid until the next call.
class ViewCache {
 public:
  /// Without `context`, requests are computed within the call. All arguments must outlive the
  /// cache.
  ViewCache(const Network& network, RegionId region, const LoadLimits& limits,
            NodeContext* context = nullptr);

  /// Stores the results of finished tasks, starts further ones and frees expired views.
  void update_views(Epoch epoch);
  /// Returns the view of `tile` for `epoch`, or null until a task has computed it. Also schedules
  /// the view that follows it. `selection` applies to partial views that are not scheduled yet.
  const TileView* request_view(TileId tile, Epoch epoch, const SatelliteSelection& selection = {});
  /// Computes the view on the calling thread if it is missing. A partial one then has no passes.
  const TileView& get_view(TileId tile, Epoch epoch);
  /// Computes the passes of a satellite that a partial view omits, on the calling thread. It
  /// invalidates no view.
  std::vector<BeamPass> compute_omitted_passes(TileId tile, Epoch epoch, AccessNodeId satellite);
  /// Returns the tiles for which `request_view` has returned null, and whose view now exists.
  std::vector<TileId> take_finished_tiles() { return std::exchange(finished_tiles_, {}); }
  /// Discards the views that start after `epoch`, because they can lack the change.
  void handle_network_change(Epoch epoch);

  /// The number of views that `get_view` has computed.
  std::uint64_t get_miss_count() const { return miss_count_; }
  /// The same, plus the calls of `compute_omitted_passes`.
  std::uint64_t get_computation_count() const { return miss_count_ + omitted_satellite_count_; }
  /// The number of views that tasks have computed.
  std::uint64_t get_prefetch_count() const { return prefetch_count_; }

 private:
  struct Key {
    TileId tile{};
    Epoch first_epoch = 0;
  };

  struct Slot {
    Epoch first_epoch = std::numeric_limits<Epoch>::min();
    bool is_queued = false;
    bool is_started = false;  ///< A task has it.
    bool is_awaited = false;  ///< `request_view` has returned null for it.
    SatelliteSelection selection;
    std::optional<TileView> view;
  };

  struct Job {
    Key key;
    SatelliteSelection selection;
    bool is_awaited = false;
    TileView view;
  };

  struct Batch {
    TaskId task;
    std::shared_ptr<std::vector<Job>> jobs;
  };

  /// Returns the slot of `key`, which replaces the view two intervals before or after it.
  Slot& claim_slot(Key key);
  Slot* find_slot(Key key);
  bool is_expired(Key key) const { return key.first_epoch + view_interval_epochs <= epoch_; }
  void store_view(Key key, TileView view);
  ViewBuilder& get_miss_builder();
  void run_batches();
  /// Returns false if no view is queued.
  bool start_batch();
  void evict_expired_views();

  const Network& network_;
  RegionId region_;
  const LoadLimits& limits_;
  NodeContext* context_;
  Epoch epoch_ = 0;
  Epoch next_eviction_epoch_ = 0;
  boost::unordered_flat_map<TileId, std::array<Slot, 2>> slots_;
  /// Awaited views precede those that start later.
  std::deque<Key> awaited_queue_;
  std::deque<Key> prefetch_queue_;
  std::deque<Batch> batches_;
  std::vector<TileId> finished_tiles_;
  /// The mean of the last batch. It measures the cost of a view, and is 0 before the first.
  std::size_t passes_per_view_ = 0;
  std::optional<ViewBuilder> miss_builder_;
  std::shared_ptr<ViewBuilder> task_builder_;  ///< Only tasks access it.
  std::uint64_t miss_count_ = 0;
  std::uint64_t omitted_satellite_count_ = 0;
  std::uint64_t prefetch_count_ = 0;
};

}  // namespace skylease::scheduler
