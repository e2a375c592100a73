#include "scheduler/view_cache.hpp"

namespace skylease::scheduler {
namespace {

/// A batch takes a few milliseconds under 1,200 satellites, and tens under a dense sky.
constexpr std::size_t passes_per_batch = 4096;
/// Keeps the task thread busy between two calls of `update_views`.
constexpr std::size_t max_batch_count = 4;
constexpr Epoch eviction_interval_epochs = 300;

std::size_t get_slot_index(Epoch first_epoch) {
  return (first_epoch % (2 * view_interval_epochs) + 2 * view_interval_epochs) /
         view_interval_epochs % 2;
}

}  // namespace

ViewCache::ViewCache(const Network& network, RegionId region, const LoadLimits& limits,
                     NodeContext* context)
    : network_(network), region_(region), limits_(limits), context_(context) {}

void ViewCache::update_views(Epoch epoch) {
  epoch_ = epoch;
  while (!prefetch_queue_.empty() && is_expired(prefetch_queue_.front()))
    prefetch_queue_.pop_front();
  run_batches();
  if (std::abs(next_eviction_epoch_ - epoch) > eviction_interval_epochs ||
      epoch >= next_eviction_epoch_) {
    evict_expired_views();
  }
}

const TileView* ViewCache::request_view(TileId tile, Epoch epoch,
                                        const SatelliteSelection& selection) {
  epoch_ = epoch;
  const Key key{tile, get_view_start(tile, epoch)};
  const Key next_key{tile, key.first_epoch + view_interval_epochs};
  Slot& next_slot = claim_slot(next_key);
  const bool queues_next = !std::exchange(next_slot.is_queued, true);
  if (queues_next) {
    next_slot.selection = selection;
    prefetch_queue_.push_back(next_key);
  }
  Slot& slot = claim_slot(key);
  const bool queues_current = !slot.view && !slot.is_awaited;
  if (queues_current) {
    slot.selection = selection;
    awaited_queue_.push_back(key);
  }
  if (queues_current || queues_next) run_batches();
  if (slot.view) return &*slot.view;
  slot.is_awaited = true;
  return nullptr;
}

const TileView& ViewCache::get_view(TileId tile, Epoch epoch) {
  const Key key{tile, get_view_start(tile, epoch)};
  const Slot& slot = claim_slot(key);
  if (!slot.view) {
    store_view(key, get_miss_builder().compute_view(tile, epoch, {}, false));
    ++miss_count_;
  }
  return *slot.view;
}

std::vector<BeamPass> ViewCache::compute_omitted_passes(TileId tile, Epoch epoch,
                                                        AccessNodeId satellite) {
  ++omitted_satellite_count_;
  return get_miss_builder().compute_omitted_passes(tile, epoch, satellite);
}

ViewBuilder& ViewCache::get_miss_builder() {
  if (!miss_builder_) miss_builder_.emplace(network_, region_, limits_.max_unsampled_pass_count);
  return *miss_builder_;
}

void ViewCache::handle_network_change(Epoch epoch) {
  batches_.clear();
  miss_builder_.reset();
  task_builder_.reset();
  awaited_queue_.clear();
  prefetch_queue_.clear();
  for (auto& [tile, slots] : slots_) {
    for (Slot& slot : slots) {
      if (slot.view && slot.first_epoch <= epoch) continue;
      slot.view.reset();
      slot.is_started = false;
      if (slot.is_awaited) awaited_queue_.push_back({tile, slot.first_epoch});
      if (slot.is_queued) prefetch_queue_.push_back({tile, slot.first_epoch});
    }
  }
}

ViewCache::Slot& ViewCache::claim_slot(Key key) {
  Slot& slot = slots_[key.tile][get_slot_index(key.first_epoch)];
  if (slot.first_epoch != key.first_epoch) slot = {.first_epoch = key.first_epoch};
  return slot;
}

ViewCache::Slot* ViewCache::find_slot(Key key) {
  const auto found = slots_.find(key.tile);
  if (found == slots_.end()) return nullptr;
  Slot& slot = found->second[get_slot_index(key.first_epoch)];
  return slot.first_epoch == key.first_epoch ? &slot : nullptr;
}

void ViewCache::store_view(Key key, TileView view) {
  Slot* const slot = find_slot(key);
  if (!slot || slot->view) return;
  slot->view = std::move(view);
  if (std::exchange(slot->is_awaited, false)) finished_tiles_.push_back(key.tile);
}

void ViewCache::run_batches() {
  do {
    while (!batches_.empty() && (!context_ || context_->is_task_complete(batches_.front().task))) {
      std::vector<Job>& jobs = *batches_.front().jobs;
      std::size_t pass_count = 0;
      for (Job& job : jobs) {
        pass_count += job.view.passes.size();
        store_view(job.key, std::move(job.view));
      }
      passes_per_view_ = pass_count / jobs.size() + 1;
      prefetch_count_ += jobs.size();
      batches_.pop_front();
    }
  } while (batches_.size() < max_batch_count && start_batch());
}

bool ViewCache::start_batch() {
  if (awaited_queue_.empty() && prefetch_queue_.empty()) return false;
  const std::size_t max_count = passes_per_view_ > 0 ? passes_per_batch / passes_per_view_ + 1 : 1;
  const auto jobs = std::make_shared<std::vector<Job>>();
  for (std::deque<Key>* const queue : {&awaited_queue_, &prefetch_queue_}) {
    for (; !queue->empty() && jobs->size() < max_count; queue->pop_front()) {
      const Key key = queue->front();
      Slot* const slot = find_slot(key);
      if (slot && !slot->view && !is_expired(key) && !std::exchange(slot->is_started, true))
        jobs->push_back({key, slot->selection, queue == &awaited_queue_});
    }
  }
  if (jobs->empty()) return false;
  if (!task_builder_) {
    task_builder_ =
        std::make_shared<ViewBuilder>(network_, region_, limits_.max_unsampled_pass_count);
  }
  // The first estimates of avoidances would delay a failover.
  const auto compute_views = [jobs, builder = task_builder_] {
    for (auto& [key, selection, is_awaited, view] : *jobs)
      view = builder->compute_view(key.tile, key.first_epoch, selection, !is_awaited);
  };
  if (!context_) compute_views();
  batches_.push_back(
      {context_ ? context_->start_task(TaskLane::geometry, compute_views) : TaskId{}, jobs});
  return true;
}

void ViewCache::evict_expired_views() {
  next_eviction_epoch_ = epoch_ + eviction_interval_epochs;
  boost::unordered::erase_if(slots_, [&](const auto& entry) {
    return std::ranges::all_of(entry.second, [&](const Slot& slot) {
      return is_expired({entry.first, slot.first_epoch});
    });
  });
  if (!slots_.empty()) return;
  finished_tiles_.clear();
  miss_builder_.reset();
  task_builder_.reset();
}

}  // namespace skylease::scheduler
