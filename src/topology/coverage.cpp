#include "topology/coverage.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "core/random.hpp"
#include "topology/avoidance_cache.hpp"
#include "topology/cell_index.hpp"
#include "topology/keyframe.hpp"
#include "topology/pass_finder.hpp"
#include "topology/satellite_index.hpp"
#include "topology/search_cap.hpp"

namespace skylease {
namespace {

using topology::Keyframe;
using topology::keyframe_interval_epochs;

constexpr Epoch refresh_interval_epochs = 30;
constexpr Epoch view_length_epochs = refresh_interval_epochs - 1 + min_view_lookahead_epochs;
static_assert(view_length_epochs <= keyframe_interval_epochs, "three keyframes span a view");
static_assert(keyframe_interval_epochs == avoidance_interval_epochs);
constexpr Epoch eviction_age_epochs = 300;
constexpr double candidate_margin_km =
    max_tile_group_radius_km +
    max_footprint_speed_km_per_s * to_seconds(keyframe_interval_epochs * epoch_duration);

Epoch round_down(Epoch epoch, Epoch interval) {
  return epoch - (epoch % interval + interval) % interval;
}

/// Applies the penalties of the intervals `before` and `after` `middle_epoch`, which span the view.
void apply_penalties(const Penalties& before, const Penalties& after, Epoch middle_epoch,
                     TileView& view) {
  if (before.entries.empty() && after.entries.empty()) return;
  for (BeamPass& pass : view.passes) {
    const float before_db = before.get_penalty_db(pass.access_node);
    const float after_db = after.get_penalty_db(pass.access_node);
    if (before_db == avoidance_penalty_db)
      pass.start_epoch = std::max(pass.start_epoch, middle_epoch);
    if (after_db == avoidance_penalty_db) {
      pass.end_epoch = std::min(pass.end_epoch, middle_epoch);
      pass.set_epoch = std::min(pass.set_epoch, middle_epoch);
    }
    pass.min_snr_db -= std::max(pass.start_epoch < middle_epoch ? before_db : 0,
                                pass.end_epoch > middle_epoch ? after_db : 0);
  }
  std::erase_if(view.passes,
                [](const BeamPass& pass) { return pass.start_epoch >= pass.end_epoch; });
}

}  // namespace

class CoverageCache::Implementation {
 public:
  explicit Implementation(const Network& network) : network_(network) {}

  const TileView& get_view(TileId tile, Epoch epoch) {
    if (const auto entry = views_.find(tile); entry != views_.end()) {
      const TileView& view = *entry->second;
      if (epoch >= view.first_epoch && epoch < view.first_epoch + refresh_interval_epochs) {
        return view;
      }
    }
    return refresh_view(tile, epoch);
  }

  std::size_t get_cached_tile_count() const { return views_.size(); }
  topology::AvoidanceCache& get_avoidance() { return avoidance_; }

 private:
  const TileView& refresh_view(TileId tile, Epoch epoch) {
    evict_unused_views(epoch);
    const Vec3 centre = get_tile_centre(tile);
    std::unique_ptr<TileView>& view = views_[tile];
    if (!view) view = std::make_unique<TileView>();
    const auto phase = static_cast<Epoch>(mix_bits(to_index(tile)) % refresh_interval_epochs);
    view->first_epoch = round_down(epoch - phase, refresh_interval_epochs) + phase;
    view->horizon_epoch = view->first_epoch + view_length_epochs;
    compute_passes(tile, centre, *view);
    view->cells = cells_.find_cells(tile);
    std::erase_if(view->cells, [&](AccessNodeId cell) {
      return !network_.get_cell(cell).lifetime.overlaps_range(view->first_epoch,
                                                              view->horizon_epoch);
    });
    return *view;
  }

  void compute_passes(TileId tile, const Vec3& centre, TileView& view) {
    const Epoch middle_epoch =
        round_down(view.first_epoch, keyframe_interval_epochs) + keyframe_interval_epochs;
    std::erase_if(keyframes_, [&](const auto& entry) {
      return std::abs(entry.first - middle_epoch) > 2 * keyframe_interval_epochs;
    });
    Keyframe& first = get_keyframe(middle_epoch - keyframe_interval_epochs);
    Keyframe& middle = get_keyframe(middle_epoch);
    Keyframe& last = get_keyframe(middle_epoch + keyframe_interval_epochs);
    view.passes.clear();
    for (const AccessNodeId satellite : middle.find_candidates(tile)) {
      const std::array frames = {first.find_frame(satellite), middle.find_frame(satellite),
                                 last.find_frame(satellite)};
      topology::append_passes(network_, {satellite, middle_epoch, frames}, centre, view);
    }
    const Penalties& before = avoidance_.get_penalties(tile, middle_epoch - 1);
    apply_penalties(before, avoidance_.get_penalties(tile, middle_epoch), middle_epoch, view);
  }

  Keyframe& get_keyframe(Epoch epoch) {
    return keyframes_.try_emplace(epoch, network_, satellites_, epoch, candidate_margin_km)
        .first->second;
  }

  void evict_unused_views(Epoch epoch) {
    if (epoch < next_eviction_epoch_) {
      return;
    }
    next_eviction_epoch_ = epoch + eviction_age_epochs;
    boost::unordered::erase_if(views_, [&](const auto& entry) {
      return entry.second->horizon_epoch + eviction_age_epochs < epoch;
    });
  }

  const Network& network_;
  boost::unordered_flat_map<TileId, std::unique_ptr<TileView>> views_;
  CellIndex cells_{network_};
  topology::SatelliteIndex satellites_{network_};
  topology::AvoidanceCache avoidance_{network_, satellites_};
  std::map<Epoch, Keyframe> keyframes_;
  Epoch next_eviction_epoch_ = 0;
};

CoverageCache::CoverageCache(const Network& network)
    : implementation_(std::make_unique<Implementation>(network)) {}
CoverageCache::CoverageCache(CoverageCache&&) noexcept = default;
CoverageCache::~CoverageCache() = default;

const TileView& CoverageCache::get_view(TileId tile, Epoch epoch) {
  return implementation_->get_view(tile, epoch);
}

const Penalties& CoverageCache::get_penalties(TileId tile, Epoch epoch) {
  return implementation_->get_avoidance().get_penalties(tile, epoch);
}

std::size_t CoverageCache::get_cached_tile_count() const {
  return implementation_->get_cached_tile_count();
}

}  // namespace skylease
