#include "checker/ground_truth/visibility.hpp"

#include <bit>

#include "checker/containers/node_windows.hpp"

namespace skylease::checker {
namespace {

/// 2 MiB of `SnrRun`.
constexpr std::size_t max_cached_run_count = 1 << 18;
/// Computing a frame costs several times as much as the coverage of one tile by it.
constexpr std::ptrdiff_t tiles_per_batch = 16;

void append_snr(double snr_db, CoveredSpan& span) {
  std::vector<SnrRun>& runs = span.snr_runs;
  if (runs.empty() || snr_db < runs.back().min_snr_db ||
      snr_db >= runs.back().min_snr_db + snr_step_db) {
    runs.push_back({0, static_cast<float>(std::floor(snr_db / snr_step_db) * snr_step_db)});
  }
  runs.back().end_offset = ++span.epochs.end - span.epochs.start;
  span.min_snr_db = std::min(span.min_snr_db, snr_db);
}

/// Returns the span of `beam` that ends at `epoch`, which can be a new, empty one.
CoveredSpan& find_open_span(BeamIndex beam, Epoch epoch, std::vector<CoveredSpan>& spans) {
  for (std::size_t index = spans.size(); index-- > 0;) {
    if (spans[index].beam == beam && spans[index].epochs.end == epoch) return spans[index];
  }
  return spans.emplace_back(CoveredSpan{beam, {epoch, epoch}});
}

void append_covered_spans(const Ephemeris::Frames& frames, EpochSpan epochs, const Vec3& point,
                          const auto& get_penalty_db, std::vector<CoveredSpan>& spans) {
  Epoch penalty_end_epoch = epochs.start;
  float penalty_db = 0;
  for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
    const std::optional<SatelliteFrame>& frame = frames[epoch];
    if (!frame || !is_above_mask(*frame, point)) continue;
    if (epoch >= penalty_end_epoch) {
      penalty_db = get_penalty_db(epoch);
      penalty_end_epoch = get_interval_start(epoch) + avoidance_interval_epochs;
    }
    if (penalty_db == avoidance_penalty_db) continue;
    for (BeamMask beams = get_covering_beams(*frame, point); beams != 0; beams &= beams - 1) {
      const auto beam = static_cast<BeamIndex>(std::countr_zero(beams));
      append_snr(get_clear_sky_snr_db(*frame, point, beam) - penalty_db,
                 find_open_span(beam, epoch, spans));
    }
  }
}

}  // namespace

const PathSegment& VehiclePath::get_segment(Epoch epoch) const {
  return *std::ranges::upper_bound(segments, epoch, {},
                                   [](const PathSegment& segment) { return segment.epochs.end; });
}

const VehiclePath& Visibility::get_path(UserId user, const UserProfile& profile) {
  const TerminalHostId host = context_.network.get_terminal_host(user);
  if (path_key_ == std::pair(profile.vehicle, host)) return path_;
  path_key_ = {profile.vehicle, host};
  path_.positions.clear();
  path_.segments.clear();
  path_.tile_spans.clear();
  if (profile.is_moving) {
    trace_moving_path(user);
  } else {
    trace_fixed_path(user);
  }
  for (const std::string_view action : {"kill", "pause"})
    block_path(
        get_overlapped_epochs(context_.connectivity.get_fault_times(to_address(host), action)));
  if (cached_run_count_ > max_cached_run_count) evict_other_tiles();
  return path_;
}

void Visibility::evict_other_tiles() {
  const std::vector<TileId> batch = find_tile_batch(path_.tile_spans.front().tile);
  std::erase_if(tiles_, [&](const auto& entry) {
    return std::ranges::count(path_.tile_spans, entry.first, &TileSpan::tile) == 0 &&
           std::ranges::count(batch, entry.first) == 0;
  });
  cached_run_count_ = 0;
}

std::vector<TileId> Visibility::find_tile_batch(TileId tile) const {
  if (context_.ephemeris.caches_all_frames() || !path_.is_fixed()) return {tile};
  const auto found = std::ranges::find(fixed_tiles_, tile);
  if (found == fixed_tiles_.end()) return {tile};
  const auto first = found - (found - fixed_tiles_.begin()) % tiles_per_batch;
  return {first, std::ranges::next(first, tiles_per_batch, fixed_tiles_.end())};
}

const std::vector<CoveredSpan>& Visibility::get_covered_spans(TileSpan tile_span,
                                                              AccessNodeId satellite) {
  const Coverage& coverage = tiles_[tile_span.tile].coverage[satellite];
  if (coverage.known_epochs.contains_span(tile_span.epochs)) return coverage.spans;
  const EpochSpan windows = {get_window(tile_span.epochs.start).start,
                             get_window(tile_span.epochs.end - 1).end};
  const EpochSet needed = path_.is_fixed() ? context_.epochs : windows;
  std::vector<TileId> batch = find_tile_batch(tile_span.tile);
  std::erase_if(batch, [&](TileId tile) {
    return tiles_[tile].coverage[satellite].known_epochs != coverage.known_epochs;
  });
  add_coverage(batch, satellite, needed - coverage.known_epochs);
  return coverage.spans;
}

float Visibility::get_penalty_db(TileId tile, AccessNodeId satellite, Epoch epoch) {
  const auto [entry, inserted] = tiles_[tile].penalties.try_emplace(get_interval_start(epoch));
  if (inserted) {
    entry->second =
        context_.ephemeris.get_interval_frames(epoch)->compute_penalties(get_tile_centre(tile));
  }
  return entry->second.get_penalty_db(satellite);
}

void Visibility::add_coverage(std::span<const TileId> tiles, AccessNodeId satellite,
                              const EpochSet& epochs) {
  std::vector<Vec3> centres(tiles.size());
  std::ranges::transform(tiles, centres.begin(), get_tile_centre);
  std::vector<std::vector<CoveredSpan>> spans_by_tile(tiles.size());
  for (const EpochSpan range : epochs) {
    context_.ephemeris.visit_nearby_frames(
        satellite, centres, range, [&](const Ephemeris::Frames& frames) {
          for (std::size_t index = 0; index < tiles.size(); ++index) {
            const auto get_penalty = [&](Epoch epoch) {
              return get_penalty_db(tiles[index], satellite, epoch);
            };
            append_covered_spans(frames, range.clip_to(frames.get_epochs()), centres[index],
                                 get_penalty, spans_by_tile[index]);
          }
        });
  }
  for (std::size_t index = 0; index < tiles.size(); ++index) {
    Coverage& coverage = tiles_[tiles[index]].coverage[satellite];
    for (CoveredSpan& span : spans_by_tile[index]) {
      span.snr_runs.shrink_to_fit();
      cached_run_count_ += span.snr_runs.size();
      coverage.spans.push_back(std::move(span));
    }
    coverage.known_epochs |= epochs;
  }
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
  std::ranges::sort(*candidates);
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

void Visibility::block_path(const EpochSet& blocked_epochs) {
  if (blocked_epochs.is_empty()) return;
  path_.tile_spans.clear();
  for (const auto& [epochs, tile, fade] : std::exchange(path_.segments, {})) {
    for (const EpochSpan blocked : blocked_epochs& epochs) {
      extend_path(blocked.start, tile, fade);
      extend_path(blocked.end, tile, {.blocked = true});
    }
    extend_path(epochs.end, tile, fade);
  }
}

void Visibility::extend_path(Epoch end_epoch, TileId tile, const Fade& fade) {
  std::vector<PathSegment>& segments = path_.segments;
  const Epoch start_epoch = segments.empty() ? context_.epochs.start : segments.back().epochs.end;
  if (start_epoch >= end_epoch) return;
  if (segments.empty() || segments.back().tile != tile) {
    path_.tile_spans.push_back({{start_epoch, end_epoch}, tile});
  }
  if (segments.empty() || segments.back().tile != tile || segments.back().fade != fade) {
    segments.push_back({{start_epoch, end_epoch}, tile, fade});
  }
  path_.tile_spans.back().epochs.end = segments.back().epochs.end = end_epoch;
}

}  // namespace skylease::checker
