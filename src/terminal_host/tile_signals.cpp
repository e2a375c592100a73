#include "terminal_host/tile_signals.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "core/prefetch.hpp"
#include "core/random.hpp"
#include "core/work.hpp"
#include "topology/beam_grid.hpp"

namespace skylease::terminal_host {
namespace {

/// A power of two that divides `avoidance_interval_epochs`.
constexpr Epoch sample_interval_epochs = 32;
constexpr std::size_t min_pass_count = 256;
constexpr std::size_t max_pass_count = 32'768;
/// A sample stores its SNRs in units of this size, and so within half of it.
constexpr double snr_unit_db = 1.0 / 128;

Epoch get_sample_epoch(Epoch epoch) { return epoch & ~(sample_interval_epochs - 1); }

/// Returns an upper bound of the error of a linear interpolation between two samples of one beam.
float compute_tolerance_db(const SatelliteFrame& frame) {
  // `beam_margin` exceeds 90% of a point's travel between two samples. The step is in half widths.
  const double step =
      2.2 * frame.beam_margin / (frame.grid->get_min_side() + 2 * frame.beam_margin);
  // The roll-off is a parabola. That of a co-channel beam is up to 13.5 dB per half width steep.
  const double curvature_db = 6 * step * step;
  // That slope ends at the side lobes, which matter only if their power nears the noise.
  const double side_lobe_power = to_power_ratio(frame.zenith_snr_db - get_roll_off_db(100));
  const double kink_db = 13.5 / 4 * step * std::min(2 * side_lobe_power, 1.0);
  constexpr double path_loss_error_db = 0.02;
  return static_cast<float>(curvature_db + kink_db + path_loss_error_db);
}

/// Returns the beams whose edges are farther from `point` than its track deviates from a chord.
BeamMask find_interior_beams(const topology::FootprintPoint& point) {
  constexpr double min_clearance = 1000;
  return point.clearance < min_clearance
             ? 0
             : topology::find_beams_between(point, point, 0.9 * point.beam_margin);
}

/// Removes the first `count` of `values`, and appends as many of `filler`.
template <typename Values>
void shift_values(Values& values, Epoch count, const typename Values::value_type& filler) {
  std::fill(std::shift_left(values.begin(), values.end(), count), values.end(), filler);
}

}  // namespace

TileSignals::TileSignals(const Network& network, CoverageCache& coverage)
    : network_(network), coverage_(coverage), passes_(min_pass_count) {
  handle_network_change();
}

bool TileSignals::has_orbit_update(AccessNodeId node, Epoch first_epoch, Epoch last_epoch) const {
  if (first_epoch >= last_update_epoch_ || !network_.is_satellite(node)) return false;
  return std::ranges::any_of(network_.get_satellite(node).updates, [&](const OrbitUpdate& update) {
    return update.first_epoch > first_epoch && update.first_epoch <= last_epoch;
  });
}

void TileSignals::set_epoch(Epoch epoch) {
  const Epoch first_epoch = get_sample_epoch(epoch);
  if (first_epoch == get_sample_epoch(std::exchange(epoch_, epoch))) return;
  eviction_count_ = 0;
  boost::unordered::erase_if(frames_,
                             [&](const auto& entry) { return entry.first.second < first_epoch; });
}

void TileSignals::handle_network_change() {
  frames_.clear();
  std::ranges::fill(passes_, Pass{});
  exact_signals_.fill({});
  for (const Satellite& satellite : network_.satellites) {
    for (const OrbitUpdate& update : satellite.updates)
      last_update_epoch_ = std::max(last_update_epoch_, update.first_epoch);
  }
}

const std::optional<SatelliteFrame>& TileSignals::get_frame(AccessNodeId satellite, Epoch epoch) {
  const auto [entry, inserted] = frames_.try_emplace({satellite, epoch});
  if (inserted)
    entry->second = compute_satellite_frame(network_, satellite, get_epoch_start(epoch));
  return entry->second;
}

std::size_t TileSignals::get_set_index(TileId tile, AccessNodeId satellite) const {
  return mix_bits(std::uint64_t{to_index(tile)} << 32 | to_index(satellite)) & (passes_.size() - 2);
}

void TileSignals::prefetch_pass(TileId tile, AccessNodeId satellite) const {
  const std::size_t index = get_set_index(tile, satellite);
  prefetch_object(passes_[index]);
  prefetch_object(passes_[index + 1]);
}

auto TileSignals::get_pass(const Query& query) -> Pass& {
  const Epoch first_epoch = get_sample_epoch(epoch_);
  const std::span set(&passes_[get_set_index(query.tile, query.satellite)], 2);
  for (Pass& pass : set) {
    if (pass.tile != query.tile || pass.satellite != query.satellite) continue;
    if (pass.first_epoch == first_epoch) return pass;
    // A host starts before epoch 0, which is the initial one.
    if (pass.first_epoch > first_epoch) pass = {pass.tile, pass.satellite, 0, first_epoch};
    shift_values(pass.samples, (first_epoch - pass.first_epoch) / sample_interval_epochs, {});
    shift_values(pass.penalties_db,
                 (get_interval_start(first_epoch) - get_interval_start(pass.first_epoch)) /
                     avoidance_interval_epochs,
                 Pass::unknown_db);
    pass.first_epoch = first_epoch;
    return pass;
  }
  Pass& evicted = set[set[0].first_epoch == set[1].first_epoch
                          ? eviction_count_ % 2
                          : std::size_t{set[1].first_epoch < set[0].first_epoch}];
  eviction_count_ += evicted.first_epoch >= first_epoch - sample_interval_epochs;
  if (eviction_count_ > passes_.size() / 4 && passes_.size() < max_pass_count) {
    eviction_count_ = 0;
    passes_ = std::vector<Pass>(2 * passes_.size());
    return get_pass(query);
  }
  return evicted = {.tile = query.tile, .satellite = query.satellite, .first_epoch = first_epoch};
}

auto TileSignals::get_sample(Pass& pass, const Vec3& centre, std::size_t index) -> const Sample& {
  Sample& sample = pass.samples[index];
  if (sample.is_known) return sample;
  sample.is_known = true;
  charge_work(Work::beam_signal);
  const Epoch epoch = pass.first_epoch + static_cast<Epoch>(index) * sample_interval_epochs;
  const std::optional<SatelliteFrame>& frame = get_frame(pass.satellite, epoch);
  if (!frame) return sample;
  pass.tolerance_db = std::max(pass.tolerance_db, compute_tolerance_db(*frame));
  const topology::FootprintPoint point = topology::project_point(*frame, centre);
  for (BeamMask mask = topology::find_beams(point); mask != 0; mask &= mask - 1) {
    const auto beam = static_cast<BeamIndex>(std::countr_zero(mask));
    const auto scaled_snr = static_cast<std::int16_t>(
        std::floor(topology::compute_beam_snr_db(point, beam) / snr_unit_db + 0.5));
    std::size_t slot = sample.beam_count;
    if (slot < sample.beams.size()) {
      ++sample.beam_count;
    } else {
      sample.has_more_beams = true;
      slot = sample.scaled_snrs[1] < sample.scaled_snrs[0] ? 1 : 0;
      if (scaled_snr <= sample.scaled_snrs[slot]) continue;
    }
    sample.beams[slot] = beam;
    sample.scaled_snrs[slot] = scaled_snr;
  }
  if (has_orbit_update(pass.satellite, epoch, epoch + sample_interval_epochs)) return sample;
  const BeamMask interior_beams = find_interior_beams(point);
  for (std::size_t slot = 0; slot < sample.beam_count; ++slot)
    sample.interior_mask |= (interior_beams >> sample.beams[slot] & 1) << slot;
  return sample;
}

float TileSignals::get_penalty_db(Pass& pass, Epoch epoch) {
  const Epoch index = (get_interval_start(epoch) - get_interval_start(pass.first_epoch)) /
                      avoidance_interval_epochs;
  if (index < 0 || index >= std::ssize(pass.penalties_db))
    return coverage_.get_penalty_db(pass.tile, pass.satellite, epoch);
  float& penalty_db = pass.penalties_db[index];
  if (penalty_db == Pass::unknown_db)
    penalty_db = coverage_.get_penalty_db(pass.tile, pass.satellite, epoch);
  return penalty_db;
}

float TileSignals::find_max_penalty_db(Pass& pass, Epoch last_epoch) {
  float max_penalty_db = get_penalty_db(pass, last_epoch);
  for (Epoch epoch = get_interval_start(epoch_); epoch < get_interval_start(last_epoch);
       epoch += avoidance_interval_epochs) {
    const float penalty_db = get_penalty_db(pass, epoch);
    const bool ends_before_rise = penalty_db == avoidance_penalty_db && epoch <= epoch_;
    if (!ends_before_rise) max_penalty_db = std::max(max_penalty_db, penalty_db);
  }
  return max_penalty_db;
}

double TileSignals::compute_snr_db(const Query& query) {
  const auto& [tile, centre, satellite, beams, epoch] = query;
  const BeamMask folded_beams = (beams | beams >> 16 | beams >> 32 | beams >> 48) & UINT16_MAX;
  const std::uint64_t hash =
      mix_bits((std::uint64_t{to_index(tile)} << 44) ^ (std::uint64_t{to_index(satellite)} << 28) ^
               (folded_beams << 12) ^ epoch);
  ExactSignal& signal = exact_signals_[hash % exact_signals_.size()];
  if (signal.epoch != epoch || signal.tile != tile || signal.satellite != satellite ||
      signal.beams != beams) {
    signal = {epoch, tile, satellite, beams};
    charge_work(Work::beam_signal);
    const std::optional<SatelliteFrame>& frame = get_frame(satellite, epoch);
    for (BeamMask mask = frame ? beams & get_covering_beams(*frame, centre) : 0; mask != 0;
         mask &= mask - 1) {
      signal.snr_db =
          std::max(signal.snr_db, get_clear_sky_snr_db(*frame, centre, std::countr_zero(mask)));
    }
  }
  if (signal.snr_db == no_signal_db) return no_signal_db;
  return signal.snr_db - find_max_penalty_db(get_pass(query), epoch);
}

auto TileSignals::estimate_snr(const Query& query) -> SnrRange {
  Pass& pass = get_pass(query);
  const Epoch offset = query.epoch - pass.first_epoch;
  if (offset < 0 || offset > (std::ssize(pass.samples) - 1) * sample_interval_epochs) return {};
  const std::size_t index = offset / sample_interval_epochs;
  const Epoch remainder = offset % sample_interval_epochs;
  const Sample& first = get_sample(pass, query.centre, index);
  double scaled_snr = no_signal_db;
  BeamMask unknown_beams = remainder > 0 || first.has_more_beams ? query.beams : 0;
  for (std::size_t slot = 0; slot < first.beam_count; ++slot) {
    const BeamIndex beam = first.beams[slot];
    if ((query.beams & to_beam_mask(beam)) == 0) continue;
    double beam_snr = first.scaled_snrs[slot];
    if (remainder > 0) {
      if ((first.interior_mask >> slot & 1) == 0) continue;
      const Sample& last = get_sample(pass, query.centre, index + 1);
      const std::size_t last_slot = last.beams[0] == beam ? 0 : 1;
      if (last.beams[last_slot] != beam || (last.interior_mask >> last_slot & 1) == 0) continue;
      beam_snr += (last.scaled_snrs[last_slot] - beam_snr) * static_cast<double>(remainder) /
                  sample_interval_epochs;
    }
    scaled_snr = std::max(scaled_snr, beam_snr);
    unknown_beams &= ~to_beam_mask(beam);
  }
  SnrRange range{.max_db = no_signal_db};
  if (scaled_snr != no_signal_db) {
    const float penalty_db = find_max_penalty_db(pass, query.epoch);
    if (penalty_db == avoidance_penalty_db) return range;
    const double snr_db = scaled_snr * snr_unit_db - penalty_db;
    const double tolerance_db = snr_unit_db + (remainder > 0 ? pass.tolerance_db : 0);
    range = {snr_db - tolerance_db, snr_db + tolerance_db};
  }
  if (unknown_beams != 0) range.max_db = -no_signal_db;
  return range;
}

BeamMask TileSignals::get_beams(const Query& query) {
  const std::optional<SatelliteFrame>& frame = get_frame(query.satellite, query.epoch);
  const BeamMask beams = frame ? query.beams & get_covering_beams(*frame, query.centre) : 0;
  return beams == 0 || get_penalty_db(get_pass(query), query.epoch) == avoidance_penalty_db ? 0
                                                                                            : beams;
}

}  // namespace skylease::terminal_host
