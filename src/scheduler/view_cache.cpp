#include "scheduler/view_cache.hpp"

namespace skylease::scheduler {
namespace {

/// A batch takes a few milliseconds under 1,200 satellites, and tens under 42,000.
constexpr std::size_t passes_per_batch = 4096;
/// Keeps the task thread busy between two calls of `update_views`.
constexpr std::size_t max_batch_count = 4;
constexpr Epoch eviction_interval_epochs = 300;

std::size_t get_slot_index(Epoch first_epoch) {
  return (first_epoch % (2 * view_interval_epochs) + 2 * view_interval_epochs) /
         view_interval_epochs % 2;
}

}  // namespace

ViewCache::ViewCache(const Network& network, NodeContext* context)
    : network_(network), context_(context) {}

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

const TileView* ViewCache::request_view(TileId tile, Epoch epoch) {
  epoch_ = epoch;
  const Key key{tile, get_view_start(tile, epoch)};
  const Key next_key{tile, key.first_epoch + view_interval_epochs};
  const bool queues_next = !std::exchange(claim_slot(next_key).is_queued, true);
  if (queues_next) prefetch_queue_.push_back(next_key);
  Slot& slot = claim_slot(key);
  const bool queues_current = !slot.view && !slot.is_awaited;
  if (queues_current) awaited_queue_.push_back(key);
  if (queues_current || queues_next) run_batches();
  if (slot.view) return &*slot.view;
  slot.is_awaited = true;
  return nullptr;
}

const TileView& ViewCache::get_view(TileId tile, Epoch epoch) {
  const Key key{tile, get_view_start(tile, epoch)};
  const Slot& slot = claim_slot(key);
  if (!slot.view) {
    if (!miss_coverage_) miss_coverage_.emplace(network_);
    store_view(key, miss_coverage_->compute_view(tile, epoch));
    ++miss_count_;
  }
  return *slot.view;
}

void ViewCache::handle_network_change(Epoch epoch) {
  batches_.clear();
  miss_coverage_.reset();
  task_coverage_.reset();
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
      auto& views = *batches_.front().views;
      std::size_t pass_count = 0;
      for (auto& [key, view] : views) {
        pass_count += view.passes.size();
        store_view(key, std::move(view));
      }
      passes_per_view_ = pass_count / views.size() + 1;
      prefetch_count_ += views.size();
      batches_.pop_front();
    }
  } while (batches_.size() < max_batch_count && start_batch());
}

bool ViewCache::start_batch() {
  if (awaited_queue_.empty() && prefetch_queue_.empty()) return false;
  const std::size_t max_count = passes_per_view_ > 0 ? passes_per_batch / passes_per_view_ + 1 : 1;
  const auto views = std::make_shared<std::vector<std::pair<Key, TileView>>>();
  for (std::deque<Key>* const queue : {&awaited_queue_, &prefetch_queue_}) {
    for (; !queue->empty() && views->size() < max_count; queue->pop_front()) {
      const Key key = queue->front();
      Slot* const slot = find_slot(key);
      if (slot && !slot->view && !is_expired(key) && !std::exchange(slot->is_started, true))
        views->emplace_back(key, TileView{});
    }
  }
  if (views->empty()) return false;
  if (!task_coverage_) task_coverage_ = std::make_shared<CoverageCache>(network_);
  const auto compute_views = [views, coverage = task_coverage_] {
    for (auto& [key, view] : *views) view = coverage->compute_view(key.tile, key.first_epoch);
  };
  if (!context_) compute_views();
  batches_.push_back(
      {context_ ? context_->start_task(TaskLane::geometry, compute_views) : TaskId{}, views});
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
  miss_coverage_.reset();
  task_coverage_.reset();
}

}  // namespace skylease::scheduler
