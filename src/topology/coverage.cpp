#include "topology/coverage.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "core/random.hpp"
#include "topology/avoidance_cache.hpp"
#include "topology/beam_grid.hpp"
#include "topology/cell_index.hpp"
#include "topology/keyframe.hpp"
#include "topology/pass_finder.hpp"
#include "topology/satellite_index.hpp"
#include "topology/search_cap.hpp"

namespace skylease {
namespace {

using topology::Keyframe;
using topology::keyframe_interval_epochs;

constexpr Epoch view_length_epochs = view_interval_epochs - 1 + min_view_lookahead_epochs;
static_assert(view_length_epochs == keyframe_interval_epochs, "three keyframes span a view");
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

Epoch get_view_start(TileId tile, Epoch epoch) {
  const auto phase = static_cast<Epoch>(mix_bits(to_index(tile)) % view_interval_epochs);
  return round_down(epoch - phase, view_interval_epochs) + phase;
}

class CoverageCache::Implementation {
 public:
  explicit Implementation(const Network& network) : network_(network) {}

  const TileView& get_view(TileId tile, Epoch epoch) {
    if (const auto entry = views_.find(tile); entry != views_.end()) {
      const TileView& view = *entry->second;
      if (epoch >= view.first_epoch && epoch < view.first_epoch + view_interval_epochs) {
        return view;
      }
    }
    evict_unused_views(epoch);
    std::unique_ptr<TileView>& view = views_[tile];
    if (!view) view = std::make_unique<TileView>();
    return *view = compute_view(tile, epoch);
  }

  TileView compute_view(TileId tile, Epoch epoch) {
    const Epoch first_epoch = get_view_start(tile, epoch);
    TileView view{.first_epoch = first_epoch,
                  .horizon_epoch = first_epoch + view_length_epochs,
                  .cells = find_cells(tile, first_epoch)};
    compute_passes(tile, get_tile_centre(tile), view);
    return view;
  }

  std::vector<AccessNodeId> find_nearby_nodes(TileId tile, Epoch epoch) {
    std::vector<AccessNodeId> nodes = find_cells(tile, get_interval_start(epoch));
    const Epoch end_epoch = get_interval_start(epoch) + keyframe_interval_epochs;
    evict_distant_keyframes(end_epoch);
    Keyframe& start = get_keyframe(end_epoch - keyframe_interval_epochs);
    Keyframe& end = get_keyframe(end_epoch);
    const Vec3 centre = get_tile_centre(tile);
    const auto is_near = [&](const SatelliteFrame* frame) {
      return frame != nullptr && topology::is_near_footprint(*frame, centre);
    };
    for (const AccessNodeId satellite : end.find_candidates(tile)) {
      if ((is_near(end.find_frame(satellite)) || is_near(start.find_frame(satellite))) &&
          is_in_service(network_, satellite, epoch)) {
        nodes.push_back(satellite);
      }
    }
    return nodes;
  }

  std::size_t get_cached_tile_count() const { return views_.size(); }
  topology::AvoidanceCache& get_avoidance() { return avoidance_; }

 private:
  std::vector<AccessNodeId> find_cells(TileId tile, Epoch first_epoch) {
    std::vector<AccessNodeId> cells = cells_.find_cells(tile);
    std::erase_if(cells, [&](AccessNodeId cell) {
      return !network_.get_cell(cell).lifetime.overlaps_range(first_epoch,
                                                              first_epoch + view_length_epochs);
    });
    return cells;
  }

  void compute_passes(TileId tile, const Vec3& centre, TileView& view) {
    const Epoch middle_epoch =
        round_down(view.first_epoch, keyframe_interval_epochs) + keyframe_interval_epochs;
    evict_distant_keyframes(middle_epoch);
    Keyframe& first = get_keyframe(middle_epoch - keyframe_interval_epochs);
    Keyframe& middle = get_keyframe(middle_epoch);
    Keyframe& last = get_keyframe(middle_epoch + keyframe_interval_epochs);
    view.passes.reserve(last_pass_count_ * 9 / 8);
    for (const AccessNodeId satellite : middle.find_candidates(tile)) {
      const std::array frames = {first.find_frame(satellite), middle.find_frame(satellite),
                                 last.find_frame(satellite)};
      topology::append_passes(network_, {satellite, middle_epoch, frames}, centre, view);
    }
    last_pass_count_ = view.passes.size();
    const Penalties& before = avoidance_.get_penalties(tile, middle_epoch - 1);
    apply_penalties(before, avoidance_.get_penalties(tile, middle_epoch), middle_epoch, view);
  }

  void evict_distant_keyframes(Epoch middle_epoch) {
    std::erase_if(keyframes_, [&](const auto& entry) {
      return std::abs(entry.first - middle_epoch) > 2 * keyframe_interval_epochs;
    });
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
  std::size_t last_pass_count_ = 0;
};

CoverageCache::CoverageCache(const Network& network)
    : implementation_(std::make_unique<Implementation>(network)) {}
CoverageCache::CoverageCache(CoverageCache&&) noexcept = default;
CoverageCache::~CoverageCache() = default;

const TileView& CoverageCache::get_view(TileId tile, Epoch epoch) {
  return implementation_->get_view(tile, epoch);
}

TileView CoverageCache::compute_view(TileId tile, Epoch epoch) {
  return implementation_->compute_view(tile, epoch);
}

std::vector<AccessNodeId> CoverageCache::find_nearby_nodes(TileId tile, Epoch epoch) {
  return implementation_->find_nearby_nodes(tile, epoch);
}

float CoverageCache::get_penalty_db(TileId tile, AccessNodeId satellite, Epoch epoch) {
  return implementation_->get_avoidance().get_penalty_db(tile, satellite, epoch);
}

std::size_t CoverageCache::get_cached_tile_count() const {
  return implementation_->get_cached_tile_count();
}

}  // namespace skylease
