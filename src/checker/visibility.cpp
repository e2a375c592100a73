#include "checker/visibility.hpp"

#include <bit>

#include "checker/node_windows.hpp"

namespace skylease::checker {
namespace {

/// 4 MiB of signal-to-noise ratios.
constexpr std::size_t max_cached_epoch_count = 1 << 19;

void append_covered_spans(const Ephemeris::Frames& frames, EpochSpan epochs, const Vec3& point,
                          std::vector<CoveredSpan>& spans) {
  for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
    const std::optional<SatelliteFrame>& frame = frames[epoch];
    if (!frame || !is_above_mask(*frame, point)) continue;
    for (BeamMask beams = get_covering_beams(*frame, point); beams != 0; beams &= beams - 1) {
      const auto beam = static_cast<BeamIndex>(std::countr_zero(beams));
      const double snr_db = get_clear_sky_snr_db(*frame, point, beam);
      auto span = std::ranges::find_if(spans, [&](const CoveredSpan& candidate) {
        return candidate.beam == beam && candidate.epochs.end == epoch;
      });
      if (span == spans.end()) span = spans.insert(span, {beam, {epoch, epoch}, {}, snr_db});
      ++span->epochs.end;
      span->snr_db.push_back(snr_db);
      span->min_snr_db = std::min(span->min_snr_db, snr_db);
    }
  }
}

}  // namespace

const PathSegment& VehiclePath::get_segment(Epoch epoch) const {
  return *std::ranges::upper_bound(segments, epoch, {},
                                   [](const PathSegment& segment) { return segment.epochs.end; });
}

const VehiclePath& Visibility::get_path(UserId user, const UserProfile& profile) {
  if (vehicle_ == profile.vehicle) return path_;
  vehicle_ = profile.vehicle;
  path_.positions.clear();
  path_.segments.clear();
  if (profile.is_moving) {
    trace_moving_path(user);
  } else {
    trace_fixed_path(user);
  }
  if (cached_epoch_count_ > max_cached_epoch_count) evict_other_tiles();
  return path_;
}

void Visibility::evict_other_tiles() {
  std::erase_if(tiles_, [&](const auto& entry) {
    return std::ranges::count(path_.segments, entry.first, &PathSegment::tile) == 0;
  });
  cached_epoch_count_ = 0;
}

const std::vector<CoveredSpan>& Visibility::get_covered_spans(const PathSegment& segment,
                                                              AccessNodeId satellite) {
  Coverage& coverage = tiles_[segment.tile].coverage[satellite];
  if (coverage.known_epochs.contains_span(segment.epochs)) return coverage.spans;
  const EpochSpan windows = {get_window(segment.epochs.start).start,
                             get_window(segment.epochs.end - 1).end};
  const EpochSet needed = path_.is_fixed() ? context_.epochs : windows;
  const Vec3 centre = get_tile_centre(segment.tile);
  std::vector<CoveredSpan> spans;
  for (const EpochSpan epochs : needed - coverage.known_epochs) {
    context_.ephemeris.visit_nearby_frames(
        satellite, centre, epochs, [&](const Ephemeris::Frames& frames) {
          append_covered_spans(frames, epochs.clip_to(frames.get_epochs()), centre, spans);
        });
  }
  for (CoveredSpan& span : spans) {
    span.snr_db.shrink_to_fit();
    cached_epoch_count_ += span.snr_db.size();
    coverage.spans.push_back(std::move(span));
  }
  coverage.known_epochs |= needed;
  return coverage.spans;
}

const std::vector<AccessNodeId>& Visibility::get_candidates(TileId tile) {
  auto& candidates = tiles_[tile].candidates;
  if (candidates) return *candidates;
  const Vec3 centre = get_tile_centre(tile);
  candidates = context_.ephemeris.get_candidate_satellites(tile);
  const std::vector<GroundCell>& cells = context_.network.cells;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    if (get_length(cells[index].position - centre) <= cells[index].radius_km + max_tile_radius_km) {
      candidates->push_back(context_.network.get_cell_id(index));
    }
  }
  return *candidates;
}

const EpochSet& Visibility::get_fade_epochs(TileId tile) {
  std::optional<EpochSet>& epochs = tiles_[tile].fade_epochs;
  if (epochs) return *epochs;
  epochs.emplace();
  const auto is_near = [centre = get_tile_centre(tile)](const ActiveFade& fade) {
    return fade.is_near_point(centre, max_tile_radius_km);
  };
  for (Epoch epoch = context_.epochs.start; epoch < context_.epochs.end; ++epoch) {
    if (std::ranges::any_of(context_.active_fades[epoch], is_near)) {
      epochs->add_span({epoch, epoch + 1});
    }
  }
  return *epochs;
}

void Visibility::trace_fixed_path(UserId user) {
  const Vec3 position = path_.positions.emplace_back(context_.world.get_position(user, 0));
  const TileId tile = get_tile(position);
  for (const EpochSpan span : get_fade_epochs(tile)) {
    extend_path(span.start, tile, {});
    for (Epoch epoch = span.start; epoch < span.end; ++epoch) {
      extend_path(epoch + 1, tile, get_fade(context_.active_fades[epoch], position));
    }
  }
  extend_path(context_.epochs.end, tile, {});
}

void Visibility::trace_moving_path(UserId user) {
  for (Epoch epoch = context_.epochs.start; epoch < context_.epochs.end; ++epoch) {
    const Vec3 position = path_.positions.emplace_back(context_.world.get_position(user, epoch));
    extend_path(epoch + 1, get_tile(position), get_fade(context_.active_fades[epoch], position));
  }
}

void Visibility::extend_path(Epoch end_epoch, TileId tile, const Fade& fade) {
  std::vector<PathSegment>& segments = path_.segments;
  const Epoch start_epoch = segments.empty() ? context_.epochs.start : segments.back().epochs.end;
  if (!segments.empty() && segments.back().tile == tile && segments.back().fade == fade) {
    segments.back().epochs.end = end_epoch;
  } else if (start_epoch < end_epoch) {
    segments.push_back({{start_epoch, end_epoch}, tile, fade});
  }
}

}  // namespace skylease::checker
