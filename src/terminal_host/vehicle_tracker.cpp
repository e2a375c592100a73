#include "terminal_host/vehicle_tracker.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>
#include <utility>

#include "core/random.hpp"
#include "core/timing.hpp"
#include "topology/tiles.hpp"

namespace skylease::terminal_host {
namespace {

/// Longer than any run, and small enough to convert to a time.
constexpr Epoch unlimited_epochs = Epoch{1} << 40;
constexpr Epoch tile_search_epochs = 6 * next_tile_epochs;
/// A vehicle this close to a cell's edge, or inside it, is observed after each `cell_step_km`.
constexpr double cell_margin_km = 2;
constexpr double cell_step_km = 0.05;

double to_km_per_epoch(double speed_kmh) {
  constexpr double rounding_allowance = 1.001;
  return speed_kmh * to_seconds(epoch_duration) / to_seconds(1h) * rounding_allowance;
}

/// Returns a lower bound of the epochs needed to travel `distance_km`, and at least 1.
Epoch get_travel_epochs(double distance_km, double speed_km_per_epoch) {
  if (speed_km_per_epoch == 0) return unlimited_epochs;
  return static_cast<Epoch>(
      std::clamp(distance_km / speed_km_per_epoch, 1.0, double{unlimited_epochs}));
}

Epoch round_up_to_epoch(Time time) { return get_epoch(time - 1us) + 1; }

/// Returns when a vehicle entered the area that it is in during `epoch`, or 0 if it started there.
/// It can skip an exit and return that took less time than has passed since.
Epoch find_entry_epoch(Epoch epoch, const std::predicate<Epoch> auto& is_outside) {
  for (Epoch step = 1; epoch > 0; step *= 2) {
    const Epoch earlier_epoch = std::max<Epoch>(epoch - step, 0);
    if (is_outside(earlier_epoch))
      return *std::ranges::partition_point(std::views::iota(earlier_epoch, epoch + 1), is_outside);
    epoch = earlier_epoch;
  }
  return 0;
}

std::uint32_t hash_covering_cells(const Network& network, const Vec3& position) {
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < network.cells.size(); ++index) {
    const GroundCell& cell = network.cells[index];
    // The chord is a lower bound of the distance, and cheaper.
    if (get_length(position - cell.position) <= cell.radius_km && cell.covers_point(position))
      hash ^= mix_bits(index + 1);
  }
  return static_cast<std::uint32_t>(hash);
}

}  // namespace

Vehicle VehicleTracker::make_vehicle(UserId user) const {
  const Population& population = world_.get_populations()[world_.get_population_index(user)];
  const Motion motion{
      .speed_km_per_epoch = static_cast<float>(to_km_per_epoch(population.spec.speed_kmh)),
      .is_external = population.spec.external,
      .is_booked = population.spec.book_route};
  const bool is_fixed = !motion.is_moving() && !motion.is_external && !motion.is_booked;
  return {.user = user, .motion = is_fixed ? nullptr : std::make_unique<Motion>(motion)};
}

const Vec3& VehicleTracker::get_position(Vehicle& vehicle, Epoch epoch) const {
  // A further command can replace a move before it takes effect, so no prediction includes it.
  if (!vehicle.motion || vehicle.motion->is_external) return vehicle.position;
  Motion& motion = *vehicle.motion;
  const Epoch position_epoch = motion.is_moving() ? epoch : 0;
  if (motion.position_epoch != position_epoch) {
    vehicle.position = world_.get_position(vehicle.user, position_epoch);
    motion.position_epoch = position_epoch;
  }
  return vehicle.position;
}

void VehicleTracker::update_vehicle(Vehicle& vehicle, Epoch epoch) {
  if (!vehicle.motion) {
    if (vehicle.expiry_epoch == Motion::expired) {
      vehicle.position = world_.get_position(vehicle.user, 0);
      vehicle.tile = get_tile(vehicle.position);
      vehicle.tile_centre = get_tile_centre(vehicle.tile);
    }
    vehicle.expiry_epoch = update_fade(vehicle, vehicle.expiry_epoch, epoch);
    return;
  }
  Motion& motion = *vehicle.motion;
  if (motion.is_external) vehicle.position = world_.get_position(vehicle.user, epoch);
  if (epoch >= motion.tile_expiry_epoch) update_tile(vehicle, epoch);
  if (epoch >= motion.fade_expiry_epoch)
    motion.fade_expiry_epoch = update_fade(vehicle, motion.fade_expiry_epoch, epoch);
  if (epoch >= motion.cell_expiry_epoch) update_cell_proximity(vehicle, epoch);
  if (epoch < motion.move_epoch) motion.expire_at(motion.move_epoch);
  vehicle.expiry_epoch =
      std::min({motion.tile_expiry_epoch, motion.fade_expiry_epoch, motion.cell_expiry_epoch});
}

void VehicleTracker::update_tile(Vehicle& vehicle, Epoch epoch) const {
  Motion& motion = *vehicle.motion;
  const TileId expected_tile = motion.next_tile.value_or(vehicle.tile);
  vehicle.tile = get_tile(get_position(vehicle, epoch));
  vehicle.tile_centre = get_tile_centre(vehicle.tile);
  motion.next_tile.reset();
  if (motion.is_external || !motion.is_moving()) {
    motion.tile_expiry_epoch = epoch + unlimited_epochs;
    return;
  }
  const auto is_in_tile = [&](Epoch offset) {
    return world_.get_user_tile(vehicle.user, epoch + offset) == vehicle.tile;
  };
  if (motion.tile_expiry_epoch == Motion::expired || vehicle.tile != expected_tile) {
    const auto is_outside = [&](Epoch each) { return !is_in_tile(each - epoch); };
    motion.crossing_epoch = std::max(motion.crossing_epoch, find_entry_epoch(epoch, is_outside));
  }
  Epoch last_offset = 0;  // The vehicle is in the tile up to this offset from `epoch`.
  for (const Epoch step : {next_tile_epochs, Epoch{1}}) {
    while (last_offset < tile_search_epochs && is_in_tile(last_offset + step)) last_offset += step;
  }
  motion.tile_expiry_epoch = epoch + last_offset + 1;
  if (last_offset < next_tile_epochs) {
    motion.next_tile = world_.get_user_tile(vehicle.user, motion.tile_expiry_epoch);
    motion.crossing_epoch = motion.tile_expiry_epoch;
  } else {
    motion.tile_expiry_epoch -= next_tile_epochs;
  }
}

void VehicleTracker::locate_fades(Epoch epoch) {
  fades_epoch_ = epoch;
  active_fades_.erase(active_fades_.begin(), active_fades_.lower_bound(epoch - fade_memory_epochs));
  remaining_fades_.clear();
  for (const FadeSpec& spec : world_.get_fades()) {
    const Epoch start_epoch = round_up_to_epoch(spec.start);
    for (const ActiveFade& shape : find_active_fades({&spec, 1}, std::max(epoch, start_epoch))) {
      remaining_fades_.push_back(
          {shape, start_epoch, round_up_to_epoch(spec.end), to_km_per_epoch(spec.speed_kmh)});
    }
  }
}

const std::vector<ActiveFade>& VehicleTracker::get_active_fades(Epoch epoch) {
  const auto [entry, is_new] = active_fades_.try_emplace(epoch);
  if (is_new) entry->second = world_.get_active_fades(epoch);
  return entry->second;
}

void VehicleTracker::latch_past_fades(Vehicle& vehicle, Fade previous_fade, Epoch skipped_epoch,
                                      Epoch epoch) {
  const auto get_depth_db = [](const Fade& fade) {
    return fade.blocked ? std::numeric_limits<float>::infinity()
                        : static_cast<float>(fade.rain_loss_db);
  };
  const auto latch_fade = [&](const Fade& fade, Epoch last_epoch) {
    if (get_depth_db(fade) <= get_depth_db(vehicle.fade)) return;
    PastFade& past = vehicle.past_fade;
    if (past.last_epoch < last_epoch - fade_memory_epochs) past = {};
    past = {std::max(past.rain_loss_db, get_depth_db(fade)), last_epoch};
  };
  if (previous_fade != vehicle.fade) vehicle.fade_start_epoch = std::min(skipped_epoch, epoch);
  latch_fade(previous_fade, skipped_epoch - 1);
  for (Epoch each = std::max(skipped_epoch, epoch - fade_memory_epochs); each < epoch; ++each)
    latch_fade(get_fade(get_active_fades(each), get_position(vehicle, each)), each);
}

Epoch VehicleTracker::update_fade(Vehicle& vehicle, Epoch skipped_epoch, Epoch epoch) {
  if (fades_epoch_ != epoch) locate_fades(epoch);
  const Vec3 position = get_position(vehicle, epoch);
  const Fade previous_fade =
      std::exchange(vehicle.fade, get_fade(get_active_fades(epoch), position));
  if (skipped_epoch != Motion::expired)
    latch_past_fades(vehicle, previous_fade, skipped_epoch, epoch);
  const float speed_km_per_epoch = vehicle.get_motion().speed_km_per_epoch;
  Epoch expiry_epoch = epoch + unlimited_epochs;
  for (const RemainingFade& fade : remaining_fades_) {
    const double edge_distance_km =
        std::abs(get_length(position - fade.shape.centre) - fade.shape.chord_km);
    const Epoch crossing_epoch =
        epoch + get_travel_epochs(edge_distance_km, speed_km_per_epoch + fade.speed_km_per_epoch);
    Epoch change_epoch = std::max(crossing_epoch, fade.start_epoch);
    if (fade.shape.covers_point(position)) {
      change_epoch =
          epoch < fade.start_epoch ? fade.start_epoch : std::min(crossing_epoch, fade.end_epoch);
    }
    expiry_epoch = std::min(expiry_epoch, change_epoch);
  }
  return expiry_epoch;
}

void VehicleTracker::note_cell_entry(Vehicle& vehicle, const GroundCell& cell, Epoch epoch) const {
  Motion& motion = *vehicle.motion;
  const auto is_outside = [&](Epoch each) {
    return !cell.covers_point(world_.get_position(vehicle.user, each));
  };
  // The vehicle crossed no edge before the previous result expired.
  if (is_outside(epoch) || (motion.cell_expiry_epoch != Motion::expired &&
                            !is_outside(std::max<Epoch>(motion.cell_expiry_epoch, 1) - 1)))
    return;
  const Epoch entry_epoch = find_entry_epoch(epoch, is_outside);
  if (cell.lifetime.contains(entry_epoch))
    motion.crossing_epoch = std::max(motion.crossing_epoch, entry_epoch);
}

void VehicleTracker::update_cell_proximity(Vehicle& vehicle, Epoch epoch) const {
  Motion& motion = *vehicle.motion;
  double step_km = std::numeric_limits<double>::infinity();
  // An external terminal can leave a cell without crossing its margin, and must report that.
  motion.near_cell = motion.is_external;
  if (motion.is_external && epoch >= motion.next_crossing_epoch)
    motion.crossing_epoch = motion.next_crossing_epoch;
  if (motion.is_external || motion.is_moving())
    motion.cell_set_hash = hash_covering_cells(network_, get_position(vehicle, epoch));
  if (motion.speed_km_per_epoch > 0) {
    const Vec3& position = get_position(vehicle, epoch);
    for (const GroundCell& cell : network_.cells) {
      const double outside_km = get_length(position - cell.position) - cell.radius_km;
      motion.near_cell |= outside_km <= cell_margin_km;
      if (outside_km <= 0) note_cell_entry(vehicle, cell, epoch);
      step_km = std::min(
          {step_km, std::abs(outside_km), std::max(outside_km - cell_margin_km, cell_step_km)});
    }
  }
  motion.cell_expiry_epoch = epoch + get_travel_epochs(step_km, motion.speed_km_per_epoch);
}

}  // namespace skylease::terminal_host
