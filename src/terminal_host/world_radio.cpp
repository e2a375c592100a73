#include "terminal_host/world_radio.hpp"

#include <algorithm>
#include <bit>

#include "core/prefetch.hpp"
#include "core/random.hpp"
#include "core/work.hpp"
#include "topology/avoidance.hpp"
#include "topology/tiles.hpp"
#include "world/booked_routes.hpp"
#include "world/channel.hpp"

namespace skylease::terminal_host {
namespace {

constexpr std::uint32_t placeholder_index = 0;

/// Returns a vehicle that has no signal, and never expires.
Vehicle make_placeholder_vehicle() {
  const Vec3 position = get_tile_centre(TileId{});
  return {.tile_centre = position,
          .fade = {.blocked = true},
          .expiry_epoch = std::numeric_limits<Epoch>::max(),
          .position = position,
          .motion = std::make_unique<Motion>(Motion{.is_external = true})};
}

TileId predict_tile(const Vehicle& vehicle, Epoch epoch) {
  const Motion& motion = vehicle.get_motion();
  return epoch >= motion.tile_expiry_epoch ? motion.next_tile.value_or(vehicle.tile) : vehicle.tile;
}

Vec3 predict_tile_centre(const Vehicle& vehicle, Epoch epoch) {
  const TileId tile = predict_tile(vehicle, epoch);
  return tile == vehicle.tile ? vehicle.tile_centre : get_tile_centre(tile);
}

/// True if the position of `satellite` jumps in (first_epoch, last_epoch].
bool has_orbit_update(const Satellite& satellite, Epoch first_epoch, Epoch last_epoch) {
  return std::ranges::any_of(satellite.updates, [&](const OrbitUpdate& update) {
    return update.first_epoch > first_epoch && update.first_epoch <= last_epoch;
  });
}

}  // namespace

WorldRadio::WorldRadio(const Network& network, const World& world, terminal::UserRange users)
    : network_(network),
      world_(world),
      first_user_(users.first_user),
      tracker_(network, world),
      coverage_(network) {
  vehicles_.push_back(make_placeholder_vehicle());
  antennas_.reserve(users.user_count);
  extend_users(users.first_user + users.user_count);
}

void WorldRadio::extend_users(std::uint32_t end_user) {
  std::optional<std::uint32_t> previous_vehicle;
  while (first_user_ + antennas_.size() < end_user) {
    const auto user = to_id<UserId>(first_user_ + antennas_.size());
    const UserProfile profile = world_.get_user(user);
    if (std::exchange(previous_vehicle, profile.vehicle) != profile.vehicle) {
      vehicles_.push_back(tracker_.make_vehicle(user));
    }
    antennas_.push_back(
        {static_cast<std::uint32_t>(vehicles_.size() - 1), profile.get_lasting_loss_db(network_)});
    terminal_type_numbers_.push_back(profile.terminal_type_number);
  }
}

void WorldRadio::schedule_move(UserId user, Epoch epoch, bool has_moved) {
  if (std::uint32_t& index = get_antenna(user).vehicle_index; index == placeholder_index) {
    index = vehicles_.size();
    vehicles_.emplace_back();
  }
  Vehicle& vehicle = vehicles_[get_antenna(user).vehicle_index];
  vehicle = tracker_.make_vehicle(user);
  vehicle.motion->move_epoch = epoch;
  vehicle.motion->has_moved = has_moved;
  update_loss(user);
}

void WorldRadio::update_loss(UserId user) {
  if (network_.terminal_types.empty()) return;
  const UserProfile profile = world_.get_user(user);
  get_antenna(user).loss_db = profile.get_lasting_loss_db(network_);
  terminal_type_numbers_[to_index(user) - first_user_] = profile.terminal_type_number;
}

void WorldRadio::remove_vehicle(UserId user) {
  const std::uint32_t index = get_antenna(user).vehicle_index;
  if (index == placeholder_index) return;
  // On a customer host, `Vehicle::user` is the only user of its vehicle.
  std::swap(vehicles_[index], vehicles_.back());
  get_antenna(vehicles_[index].user).vehicle_index = index;
  get_antenna(user).vehicle_index = placeholder_index;
  vehicles_.pop_back();
  if (vehicles_.size() < vehicles_.capacity() / 4) vehicles_.shrink_to_fit();
}

void WorldRadio::set_entry_epochs(UserId user, Epoch previous_epoch, Epoch entry_epoch) {
  Motion& motion = *vehicles_[get_antenna(user).vehicle_index].motion;
  motion.crossing_epoch = previous_epoch;
  motion.next_crossing_epoch = entry_epoch;
}

void WorldRadio::set_booked_epoch(UserId user, std::uint32_t epoch) {
  vehicles_[get_antenna(user).vehicle_index].motion->is_booked = epoch > 0;
  if (epoch > 0) {
    booked_epochs_[user] = epoch;
  } else {
    booked_epochs_.erase(user);
  }
}

void WorldRadio::announce_tile(UserId user, TileId tile, Epoch epoch) {
  Vehicle& vehicle = get_vehicle(user);
  Motion& motion = *vehicle.motion;
  motion.next_tile = tile;
  motion.tile_expiry_epoch = epoch;
  vehicle.expiry_epoch = std::min(vehicle.expiry_epoch, epoch);
  motion.crossing_epoch = motion.next_crossing_epoch = epoch;
}

void WorldRadio::add_booking(const Vehicle& vehicle, terminal::Observation& observation) const {
  if (vehicle.get_motion().is_external) {
    observation.booked_epoch = booked_epochs_.at(vehicle.user);
    return;
  }
  const Epoch end_epoch = get_booked_route_end(
      world_.get_populations()[world_.get_population_index(vehicle.user)].spec);
  if (epoch_ >= end_epoch) {
    observation.crossing_epoch = std::max(observation.crossing_epoch, end_epoch);
    return;
  }
  // The admission is the booking, so its epoch is the rank.
  observation.booked_epoch = 1;
  observation.expiry_epoch = std::min(observation.expiry_epoch, end_epoch);
}

void WorldRadio::handle_network_change() {
  nearby_nodes_.clear();
  // Predictions reach further ahead than the shortest lead of a change.
  frames_.clear();
  signals_.fill({});
  for (Antenna& antenna : antennas_) antenna.lasting_signals = {};
  for (Vehicle& vehicle : vehicles_) {
    if (!vehicle.motion) continue;
    Motion& motion = *vehicle.motion;
    // A terminal can have reached this host before the update that adds its type.
    if (motion.is_external && &vehicle != &vehicles_[placeholder_index]) update_loss(vehicle.user);
    if (motion.is_moving()) vehicle.expiry_epoch = motion.cell_expiry_epoch = Motion::expired;
  }
}

void WorldRadio::set_epoch(Epoch epoch) {
  const Epoch previous_epoch = std::exchange(epoch_, epoch);
  if (previous_epoch == epoch) return;
  if (get_interval_start(previous_epoch) != get_interval_start(epoch)) nearby_nodes_.clear();
  boost::unordered::erase_if(frames_,
                             [&](const auto& entry) { return entry.first.second < epoch; });
}

Vehicle& WorldRadio::get_vehicle(UserId user) {
  Vehicle& vehicle = vehicles_[get_antenna(user).vehicle_index];
  if (epoch_ >= vehicle.expiry_epoch) tracker_.update_vehicle(vehicle, epoch_);
  return vehicle;
}

const std::optional<SatelliteFrame>& WorldRadio::get_frame(AccessNodeId satellite, Epoch epoch) {
  const auto [entry, inserted] = frames_.try_emplace({satellite, epoch});
  if (inserted)
    entry->second = compute_satellite_frame(network_, satellite, get_epoch_start(epoch));
  return entry->second;
}

void WorldRadio::prefetch_user(UserId user) const {
  prefetch_object(vehicles_[get_antenna(user).vehicle_index]);
}

float WorldRadio::find_max_penalty_db(const SignalKey& key, const LastingSignals::Entry* lasting) {
  float max_penalty_db = 0;
  for (int count = 0; count <= key.interval_count; ++count) {
    const Epoch epoch = key.epoch - count * avoidance_interval_epochs;
    if (lasting != nullptr && !lasting->has_penalty && key.epoch >= epoch_ &&
        epoch < lasting->end_epoch)
      break;
    const float penalty_db = coverage_.get_penalty_db(key.tile, key.satellite, epoch);
    const bool ends_before_rise =
        penalty_db == avoidance_penalty_db && count > 0 && count == key.interval_count;
    if (!ends_before_rise) max_penalty_db = std::max(max_penalty_db, penalty_db);
  }
  return max_penalty_db;
}

auto WorldRadio::get_signal(UserId user, AccessNodeId satellite, BeamMask beams, Epoch epoch)
    -> const CachedSignal& {
  const Vehicle& vehicle = get_vehicle(user);
  const auto interval_count = static_cast<std::uint8_t>(
      std::max<Epoch>(0, (epoch - get_interval_start(epoch_)) / avoidance_interval_epochs));
  const SignalKey key{epoch, predict_tile(vehicle, epoch), satellite, interval_count, beams};
  const BeamMask folded_beams = (beams | beams >> 16 | beams >> 32 | beams >> 48) & UINT16_MAX;
  const std::uint64_t hash =
      mix_bits((std::uint64_t{to_index(key.tile)} << 44) ^
               (std::uint64_t{to_index(satellite)} << 28) ^ (folded_beams << 12) ^ epoch);
  CachedSignal& signal = signals_[hash % signals_.size()];
  if (signal.key == key) return signal;
  signal = {key};
  charge_work(Work::beam_signal);
  const std::optional<SatelliteFrame>& frame = get_frame(satellite, epoch);
  if (!frame) return signal;
  const Vec3 centre = predict_tile_centre(vehicle, epoch);
  for (BeamMask mask = beams & get_covering_beams(*frame, centre); mask != 0; mask &= mask - 1) {
    const double snr_db = get_clear_sky_snr_db(*frame, centre, std::countr_zero(mask));
    signal.snr_db = std::max(snr_db, signal.snr_db.value_or(snr_db));
  }
  if (!signal.snr_db) return signal;
  const float penalty_db =
      find_max_penalty_db(key, get_antenna(user).lasting_signals.find_entry(satellite, epoch_));
  signal.snr_db = *signal.snr_db - penalty_db;
  signal.has_penalty = penalty_db > 0;
  return signal;
}

float WorldRadio::get_uplink_loss_db(UserId user) const {
  if (network_.terminal_types.empty()) return 0;
  return network_.get_terminal_type(terminal_type_numbers_[to_index(user) - first_user_])
      .get_uplink_loss_db();
}

terminal::Observation WorldRadio::get_observation(UserId user) {
  Vehicle& vehicle = get_vehicle(user);
  const Motion& motion = vehicle.get_motion();
  const float loss_db = get_antenna(user).loss_db;
  terminal::Observation observation{
      .position = tracker_.get_position(vehicle, epoch_),
      .tile = vehicle.tile,
      .next_tile = motion.next_tile,
      .crossing_epoch = motion.crossing_epoch,
      .satellite_loss_db = static_cast<float>(loss_db + vehicle.fade.rain_loss_db),
      .cell_loss_db = loss_db,
      .moving = motion.is_moving(),
      .faded = vehicle.fade != Fade{},
      .near_cell = motion.near_cell,
      .expiry_epoch = vehicle.expiry_epoch,
      .moves_on_command = motion.is_external,
      .cell_set_hash = motion.cell_set_hash,
      .uplink_loss_db = get_uplink_loss_db(user)};
  if (motion.is_booked) add_booking(vehicle, observation);
  return observation;
}

BeamMask WorldRadio::get_beams(UserId user, AccessNodeId node, Epoch epoch) {
  Vehicle& vehicle = get_vehicle(user);
  if (!network_.is_satellite(node)) {
    const GroundCell& cell = network_.get_cell(node);
    return cell.lifetime.contains(epoch) && cell.covers_point(tracker_.get_position(vehicle, epoch))
               ? 1
               : 0;
  }
  const std::optional<SatelliteFrame>& frame = get_frame(node, epoch);
  const BeamMask beams =
      frame ? get_covering_beams(*frame, predict_tile_centre(vehicle, epoch)) : 0;
  const bool is_avoided = beams != 0 && coverage_.get_penalty_db(predict_tile(vehicle, epoch), node,
                                                                 epoch) == avoidance_penalty_db;
  return is_avoided ? 0 : beams;
}

Cqi WorldRadio::get_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch) {
  Vehicle& vehicle = get_vehicle(user);
  const float loss_db = get_antenna(user).loss_db;
  if (!network_.is_satellite(node)) {
    const GroundCell& cell = network_.get_cell(node);
    if ((beams & 1) == 0 || !cell.lifetime.contains(epoch)) return 0;
    return get_true_cell_cqi(cell, tracker_.get_position(vehicle, epoch),
                             loss_db - network_.get_max_receive_gain_db(), vehicle.fade);
  }
  const std::optional<double> snr_db = get_signal(user, node, beams, epoch).snr_db;
  return snr_db ? get_true_satellite_cqi(*snr_db, loss_db, vehicle.fade) : 0;
}

bool WorldRadio::has_signal(UserId user, AccessNodeId node, Epoch epoch) {
  return (epoch >= epoch_ &&
          get_antenna(user).lasting_signals.find_entry(node, epoch) != nullptr) ||
         Radio::has_signal(user, node, epoch);
}

bool WorldRadio::has_lasting_signal(UserId user, AccessNodeId node, Epoch epoch, Epoch last_epoch) {
  LastingSignals& signals = get_antenna(user).lasting_signals;
  if (signals.find_entry(node, last_epoch) != nullptr) return true;
  // An entry had `dip_tolerant_cqi` at its end, so it can be extended from there.
  const bool is_lasting =
      signals.find_entry(node, epoch) != nullptr
          ? get_cqi(user, node, terminal::all_beams, last_epoch) >= terminal::dip_tolerant_cqi
          : Radio::has_lasting_signal(user, node, epoch, last_epoch);
  if (!is_lasting) return false;
  // The tile and the fade of a fixed user hold until `expiry_epoch`.
  const Vehicle& vehicle = get_vehicle(user);
  const bool is_satellite = network_.is_satellite(node);
  if (vehicle.motion ||
      (is_satellite && has_orbit_update(network_.get_satellite(node), epoch, last_epoch)))
    return true;
  signals.insert_entry(
      {std::min(last_epoch + 1, vehicle.expiry_epoch), node,
       is_satellite && get_signal(user, node, terminal::all_beams, last_epoch).has_penalty});
  return true;
}

std::vector<AccessNodeId> WorldRadio::find_candidate_nodes(UserId user) {
  const Vehicle& vehicle = get_vehicle(user);
  if (vehicle.fade.blocked) return {};
  const auto [entry, is_new] = nearby_nodes_.try_emplace(vehicle.tile);
  if (is_new) entry->second = coverage_.find_nearby_nodes(vehicle.tile, epoch_);
  return entry->second;
}

}  // namespace skylease::terminal_host
