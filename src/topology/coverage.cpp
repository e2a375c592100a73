#include "topology/coverage.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "core/random.hpp"
#include "core/work.hpp"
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

/// Returns the keyframe within the view that starts at `first_epoch`.
Epoch get_middle_epoch(Epoch first_epoch) {
  return round_down(first_epoch, keyframe_interval_epochs) + keyframe_interval_epochs;
}

TileView make_empty_view(TileId tile, Epoch epoch) {
  const Epoch first_epoch = get_view_start(tile, epoch);
  return {.first_epoch = first_epoch, .horizon_epoch = first_epoch + view_length_epochs};
}

/// Applies the penalties of the intervals before and after `middle_epoch`, which span the view.
void apply_penalties(float before_db, float after_db, Epoch middle_epoch, BeamPass& pass) {
  if (before_db == avoidance_penalty_db)
    pass.start_epoch = std::max(pass.start_epoch, middle_epoch);
  if (after_db == avoidance_penalty_db) {
    pass.end_epoch = std::min(pass.end_epoch, middle_epoch);
    pass.set_epoch = std::min(pass.set_epoch, middle_epoch);
  }
  pass.min_snr_db -= std::max(pass.start_epoch < middle_epoch ? before_db : 0,
                              pass.end_epoch > middle_epoch ? after_db : 0);
}

void erase_empty_passes(std::vector<BeamPass>& passes) {
  std::erase_if(passes, [](const BeamPass& pass) { return pass.start_epoch >= pass.end_epoch; });
}

}  // namespace

Epoch get_view_start(TileId tile, Epoch epoch) {
  const auto phase = static_cast<Epoch>(mix_bits(to_index(tile)) % view_interval_epochs);
  return round_down(epoch - phase, view_interval_epochs) + phase;
}

class CoverageCache::Implementation {
 public:
  explicit Implementation(const Network& network) : network_(network) {}

  /// Replaces `cache` if its network was replaced by an earlier one, as after a restore. Cached
  /// results can name nodes that such a network lacks.
  static Implementation& get_current(std::unique_ptr<Implementation>& cache) {
    const Network& network = cache->network_;
    if (network.revision < cache->revision_ || network.get_access_node_count() < cache->node_count_)
      cache = std::make_unique<Implementation>(network);
    cache->revision_ = network.revision;
    cache->node_count_ = network.get_access_node_count();
    return *cache;
  }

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
    return *view = compute_view(tile, epoch, SIZE_MAX);
  }

  TileView compute_view(TileId tile, Epoch epoch, std::size_t max_satellite_count) {
    TileView view = make_empty_view(tile, epoch);
    view.cells = find_cells(tile, view.first_epoch);
    const Epoch middle_epoch = get_middle_epoch(view.first_epoch);
    const std::span<const topology::SatelliteArc> arcs = get_arcs(tile, middle_epoch);
    const Vec3 centre = get_tile_centre(tile);
    if (arcs.size() > max_satellite_count) {
      std::vector<AccessNodeId> satellites;
      satellites.reserve(arcs.size());
      for (const topology::SatelliteArc& arc : arcs) {
        if (topology::is_near_point(arc, centre)) satellites.push_back(arc.satellite);
      }
      if (satellites.size() > max_satellite_count) {
        charge_work(Work::satellite_test, arcs.size());
        view.nearby_satellites = std::move(satellites);
        return view;
      }
    }
    view.passes.reserve(last_pass_count_ * 9 / 8);
    for (const topology::SatelliteArc& arc : arcs)
      topology::append_passes(network_, arc, centre, view);
    last_pass_count_ = view.passes.size();
    const Penalties& before = avoidance_.get_penalties(tile, middle_epoch - 1);
    const Penalties& after = avoidance_.get_penalties(tile, middle_epoch);
    for (BeamPass& pass : view.passes) {
      apply_penalties(before.get_penalty_db(pass.access_node),
                      after.get_penalty_db(pass.access_node), middle_epoch, pass);
    }
    erase_empty_passes(view.passes);
    return view;
  }

  std::vector<BeamPass> compute_passes(TileId tile, Epoch epoch, AccessNodeId satellite) {
    TileView view = make_empty_view(tile, epoch);
    const Epoch middle_epoch = get_middle_epoch(view.first_epoch);
    const std::span<const topology::SatelliteArc> arcs = get_arcs(tile, middle_epoch);
    const auto arc =
        std::ranges::lower_bound(arcs, satellite, {}, &topology::SatelliteArc::satellite);
    if (arc == arcs.end() || arc->satellite != satellite) return {};
    topology::append_passes(network_, *arc, get_tile_centre(tile), view);
    if (view.passes.empty()) return {};
    const float before_db = avoidance_.get_penalty_db(tile, satellite, middle_epoch - 1);
    const float after_db = avoidance_.get_penalty_db(tile, satellite, middle_epoch);
    for (BeamPass& pass : view.passes) apply_penalties(before_db, after_db, middle_epoch, pass);
    erase_empty_passes(view.passes);
    return std::move(view.passes);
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

  /// Returns the arcs of the satellites near the group of `tile`, by ascending satellite.
  std::span<const topology::SatelliteArc> get_arcs(TileId tile, Epoch middle_epoch) {
    evict_distant_keyframes(middle_epoch);
    const auto [entry, is_new] = arcs_[middle_epoch].try_emplace(get_tile_group(tile));
    if (!is_new) return entry->second;
    Keyframe& first = get_keyframe(middle_epoch - keyframe_interval_epochs);
    Keyframe& middle = get_keyframe(middle_epoch);
    Keyframe& last = get_keyframe(middle_epoch + keyframe_interval_epochs);
    const std::span<const AccessNodeId> satellites = middle.find_candidates(tile);
    entry->second.reserve(satellites.size());
    for (const AccessNodeId satellite : satellites) {
      const std::array frames = {first.find_frame(satellite), middle.find_frame(satellite),
                                 last.find_frame(satellite)};
      entry->second.push_back({satellite, middle_epoch, frames});
    }
    return entry->second;
  }

  void evict_distant_keyframes(Epoch middle_epoch) {
    std::erase_if(arcs_, [&](const auto& entry) {
      return std::abs(entry.first - middle_epoch) > keyframe_interval_epochs;
    });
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
  std::uint32_t revision_ = 0;
  std::size_t node_count_ = 0;
  boost::unordered_flat_map<TileId, std::unique_ptr<TileView>> views_;
  CellIndex cells_{network_};
  topology::SatelliteIndex satellites_{network_};
  topology::AvoidanceCache avoidance_{network_, satellites_};
  std::map<Epoch, Keyframe> keyframes_;
  /// By middle keyframe and tile group. They point into that keyframe and its two neighbours.
  std::map<Epoch, boost::unordered_flat_map<std::uint32_t, std::vector<topology::SatelliteArc>>>
      arcs_;
  Epoch next_eviction_epoch_ = 0;
  std::size_t last_pass_count_ = 0;
};

CoverageCache::CoverageCache(const Network& network)
    : implementation_(std::make_unique<Implementation>(network)) {}
CoverageCache::CoverageCache(CoverageCache&&) noexcept = default;
CoverageCache::~CoverageCache() = default;

const TileView& CoverageCache::get_view(TileId tile, Epoch epoch) {
  return Implementation::get_current(implementation_).get_view(tile, epoch);
}

TileView CoverageCache::compute_view(TileId tile, Epoch epoch, std::size_t max_satellite_count) {
  return Implementation::get_current(implementation_)
      .compute_view(tile, epoch, max_satellite_count);
}

std::vector<BeamPass> CoverageCache::compute_passes(TileId tile, Epoch epoch,
                                                    AccessNodeId satellite) {
  return Implementation::get_current(implementation_).compute_passes(tile, epoch, satellite);
}

std::vector<AccessNodeId> CoverageCache::find_nearby_nodes(TileId tile, Epoch epoch) {
  return Implementation::get_current(implementation_).find_nearby_nodes(tile, epoch);
}

float CoverageCache::get_penalty_db(TileId tile, AccessNodeId satellite, Epoch epoch) {
  return Implementation::get_current(implementation_)
      .get_avoidance()
      .get_penalty_db(tile, satellite, epoch);
}

std::size_t CoverageCache::get_cached_tile_count() const {
  return implementation_->get_cached_tile_count();
}

}  // namespace skylease
