#include "checker/ground_truth/interference.hpp"

namespace skylease::checker {
namespace {

// Each cache takes a few MiB at most.
constexpr std::size_t max_cached_block_count = 1 << 16;
constexpr std::size_t max_cached_emitter_count = 1 << 15;
constexpr std::size_t max_cached_transmission_count = 1 << 19;
constexpr std::size_t max_cached_unit_set_count = 1 << 11;

/// Within a block of 64 epochs, an SINR in wide beams is less than this below the bound from its
/// ends, and two directions are less than this chord closer than their linear interpolations.
constexpr double sinr_tolerance_db = 0.05;
constexpr double chord_tolerance = to_radians(0.1);

const Emitter* find_emitter(std::span<const Emitter> sky, AccessNodeId satellite) {
  const auto found = std::ranges::lower_bound(sky, satellite, {}, &Emitter::satellite);
  return found != sky.end() && found->satellite == satellite ? &*found : nullptr;
}

/// Returns the distance from the origin to the line segment between `start` and `end`.
double get_min_length(const Vec3& start, const Vec3& end) {
  const Vec3 step = end - start;
  if (dot(start, step) >= 0) return get_length(start);
  if (dot(end, step) <= 0) return get_length(end);
  return get_length(cross(start, step)) / get_length(step);
}

/// Calls `visit(first, last)` for each satellite. One that is in only one sky is passed twice.
void visit_emitter_pairs(std::span<const Emitter> first_sky, std::span<const Emitter> last_sky,
                         const auto& visit) {
  auto first = first_sky.begin();
  auto last = last_sky.begin();
  while (first != first_sky.end() || last != last_sky.end()) {
    const bool has_first =
        first != first_sky.end() && (last == last_sky.end() || first->satellite <= last->satellite);
    const bool has_last =
        !has_first || (last != last_sky.end() && last->satellite == first->satellite);
    visit(has_first ? *first : *last, has_last ? *last : *first);
    if (has_first) ++first;
    if (has_last) ++last;
  }
}

}  // namespace

void Interference::add_jammed_epochs(const Reception& reception, EpochSpan epochs,
                                     EpochSet& jammed) {
  for (Epoch start = get_interval_start(epochs.start); start < epochs.end;
       start += avoidance_interval_epochs) {
    search_block(reception, {start, start + avoidance_interval_epochs}, epochs, jammed);
  }
}

void Interference::search_block(const Reception& reception, EpochSpan block, EpochSpan epochs,
                                EpochSet& jammed) {
  if (block.clip_to(epochs).is_empty()) return;
  if (min_sinrs_db_.size() > max_cached_block_count) min_sinrs_db_.clear();
  if (emitter_count_ > max_cached_emitter_count) {
    skies_.clear();
    emitter_count_ = 0;
  }
  const std::uint64_t beam_key = std::uint64_t{to_index(reception.tile)} << 40 |
                                 std::uint64_t{reception.terminal_type_number} << 24 |
                                 std::uint64_t{to_index(reception.grant.access_node)} << 8 |
                                 reception.grant.beam;
  const auto [entry, inserted] = min_sinrs_db_.try_emplace({block.start + block.end, beam_key});
  if (inserted) entry->second = compute_min_sinr_db(reception, block);
  if (entry->second - reception.loss_db >= reception.required_sinr_db) return;
  if (block.get_length() > 1) {
    const Epoch middle = block.start + block.get_length() / 2;
    search_block(reception, {block.start, middle}, epochs, jammed);
    search_block(reception, {middle, block.end}, epochs, jammed);
  } else if (is_jammed(reception, block.start)) {
    jammed.add_span(block);
  }
}

float Interference::compute_min_sinr_db(const Reception& reception, EpochSpan block) {
  constexpr float unknown_db = -1000;
  const GrantRecord& grant = reception.grant;
  const Epoch last_epoch = block.get_length() > 1 ? block.end : block.start;
  if (context_.ephemeris.has_orbit_update({block.start + 1, last_epoch + 1})) return unknown_db;
  const Sky first_sky = get_sky(reception.tile, block.start);
  const Sky last_sky = get_sky(reception.tile, last_epoch);
  const Emitter* first_own = find_emitter(first_sky, grant.access_node);
  const Emitter* last_own = find_emitter(last_sky, grant.access_node);
  if (first_own == nullptr || last_own == nullptr) return unknown_db;

  // The errors of linear interpolation are quadratic in the length.
  const double tolerance_scale =
      std::pow(static_cast<double>(block.get_length()) / avoidance_interval_epochs, 2);
  const Couplings couplings =
      get_couplings(context_.network.frequency_plan, first_own->beams[grant.beam].colour);
  const TerminalType& type = context_.network.get_terminal_type(reception.terminal_type_number);
  double background = std::pow(10, -type.receive_gain_db / 10);
  double tolerance_db = sinr_tolerance_db;
  visit_emitter_pairs(first_sky, last_sky, [&](const Emitter& first, const Emitter& last) {
    tolerance_db = std::max<double>(tolerance_db, 2 * first.max_overshoot_db);
    if (first.satellite == grant.access_node) return;
    const Vec3 first_offset = first.direction - first_own->direction;
    const Vec3 last_offset = last.direction - last_own->direction;
    const double max_chord =
        std::sqrt(std::max(dot(first_offset, first_offset), dot(last_offset, last_offset)));
    const double tolerance = tolerance_scale * chord_tolerance;
    background +=
        std::max(first.sum_powers(couplings), last.sum_powers(couplings)) *
        get_max_receive_gain(std::max(0.0, get_min_length(first_offset, last_offset) - tolerance),
                             max_chord + tolerance, type.diameter_wavelengths);
  });

  const auto get_sinr = [&](const Emitter& own) {
    const double power = own.beams[grant.beam].power;
    return power / (background + own.sum_powers(couplings) - power);
  };
  return static_cast<float>(10 * std::log10(std::min(get_sinr(*first_own), get_sinr(*last_own))) -
                            tolerance_scale * tolerance_db);
}

bool Interference::is_jammed(const Reception& reception, Epoch epoch) {
  const GrantRecord& grant = reception.grant;
  const Sky sky = get_sky(reception.tile, epoch);
  const Emitter* own = find_emitter(sky, grant.access_node);
  if (own == nullptr || (own->covering_beams >> grant.beam & 1) == 0) return false;
  const TerminalType& type = context_.network.get_terminal_type(reception.terminal_type_number);
  const double tolerated_power =
      own->beams[grant.beam].power / std::pow(10, reception.required_sinr_db / 10) -
      std::pow(10, (reception.loss_db - type.receive_gain_db) / 10);
  const int first_unit = grant.units.first_unit;
  const int unit_count = std::min<int>(grant.units.unit_count, units_per_beam - first_unit);
  if (tolerated_power < 0 || unit_count <= 0) return false;

  const Couplings couplings =
      get_couplings(context_.network.frequency_plan, own->beams[grant.beam].colour);
  std::vector<std::tuple<double, AccessNodeId, BeamIndex>> interferers;
  double remaining_power = 0;
  for (const Emitter& emitter : sky) {
    const double chord = get_length(emitter.direction - own->direction);
    const double gain = get_max_receive_gain(chord, chord, type.diameter_wavelengths);
    for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(std::ssize(emitter.beams)); ++beam) {
      const double power = gain * couplings[emitter.beams[beam].colour] * emitter.beams[beam].power;
      if (power == 0 || (&emitter == own && beam == grant.beam)) continue;
      interferers.emplace_back(power, emitter.satellite, beam);
      remaining_power += power;
    }
  }
  // Adds the strongest beams until the others cannot change the result.
  std::ranges::make_heap(interferers);
  std::vector<double> unit_powers(unit_count);
  double max_power = 0;
  while (!interferers.empty() && max_power <= tolerated_power &&
         max_power + remaining_power > tolerated_power) {
    std::ranges::pop_heap(interferers);
    const auto [power, satellite, beam] = interferers.back();
    interferers.pop_back();
    remaining_power -= power;
    const UnitSet& granted = get_granted_units(satellite, beam, epoch);
    for (int index = 0; index < unit_count; ++index) {
      if (granted[first_unit + index]) max_power = std::max(max_power, unit_powers[index] += power);
    }
  }
  return max_power > tolerated_power;
}

Interference::Sky Interference::get_sky(TileId tile, Epoch epoch) {
  const auto [entry, inserted] = skies_.try_emplace({tile, epoch});
  std::vector<Emitter>& sky = entry->second;
  if (!inserted) return sky;
  const Vec3 centre = get_tile_centre(tile);
  context_.ephemeris.visit_frames_above_horizon(
      centre, epoch, [&](AccessNodeId satellite, const SatelliteFrame& frame) {
        sky.emplace_back(satellite, context_.network.get_payload(satellite), frame, centre);
      });
  emitter_count_ += sky.size() + 1;
  return sky;
}

const Interference::UnitSet& Interference::get_granted_units(AccessNodeId satellite, BeamIndex beam,
                                                             Epoch epoch) {
  if (granted_units_.size() > max_cached_unit_set_count) granted_units_.clear();
  const PartitionKey key = Transmissions::get_key(satellite, beam, epoch);
  const auto [units, is_new_epoch] = granted_units_.try_emplace({key, epoch});
  if (!is_new_epoch) return units->second;

  if (!transmissions_.contains(key)) {
    if (transmission_count_ > max_cached_transmission_count) {
      transmissions_.clear();
      transmission_count_ = 0;
    }
    transmissions_[key] = context_.transmissions.read_rows(key);
    transmission_count_ += transmissions_[key].size() + 1;
  }
  const auto offset = static_cast<std::uint16_t>(epoch - get_window(epoch).start);
  for (const Transmission& row : transmissions_[key]) {
    if (!row.epoch_offsets.contains(offset)) continue;
    for (int unit = row.units.start; unit < row.units.end; ++unit) units->second[unit] = true;
  }
  return units->second;
}

}  // namespace skylease::checker
