#include "terminal_host/world_radio.hpp"

#include <algorithm>

#include "core/prefetch.hpp"
#include "radio/link_budget.hpp"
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

TileSignals::Query make_query(const Vehicle& vehicle, AccessNodeId satellite, BeamMask beams,
                              Epoch epoch) {
  const TileId tile = predict_tile(vehicle, epoch);
  return {tile, tile == vehicle.tile ? vehicle.tile_centre : get_tile_centre(tile), satellite,
          beams, epoch};
}

}  // namespace

WorldRadio::WorldRadio(const Network& network, const World& world, terminal::UserRange users)
    : network_(network),
      world_(world),
      first_user_(users.first_user),
      tracker_(network, world),
      coverage_(network),
      signals_(network, coverage_) {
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
  signals_.handle_network_change();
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
  signals_.set_epoch(epoch);
}

Vehicle& WorldRadio::get_vehicle(UserId user) {
  Vehicle& vehicle = vehicles_[get_antenna(user).vehicle_index];
  if (epoch_ >= vehicle.expiry_epoch) tracker_.update_vehicle(vehicle, epoch_);
  return vehicle;
}

void WorldRadio::prefetch_user(UserId user) const {
  prefetch_object(vehicles_[get_antenna(user).vehicle_index]);
}

void WorldRadio::prefetch_link(UserId user, AccessNodeId node, bool needs_cqi) const {
  const Antenna& antenna = get_antenna(user);
  const Epoch last_epoch = terminal::get_test_epoch(epoch_, terminal::max_horizon_epochs);
  if (needs_cqi || !antenna.lasting_signals.lasts_until(node, last_epoch))
    signals_.prefetch_pass(vehicles_[antenna.vehicle_index].tile, node);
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
  return signals_.get_beams(make_query(vehicle, node, terminal::all_beams, epoch));
}

Cqi WorldRadio::get_limited_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch,
                                Cqi limit) {
  Vehicle& vehicle = get_vehicle(user);
  const float loss_db = get_antenna(user).loss_db;
  if (!network_.is_satellite(node)) {
    const GroundCell& cell = network_.get_cell(node);
    if ((beams & 1) == 0 || !cell.lifetime.contains(epoch)) return 0;
    return std::min(limit,
                    get_true_cell_cqi(cell, tracker_.get_position(vehicle, epoch),
                                      loss_db - network_.get_max_receive_gain_db(), vehicle.fade));
  }
  const auto to_cqi = [&](double snr_db) {
    return std::min(limit, get_true_satellite_cqi(snr_db, loss_db, vehicle.fade));
  };
  const TileSignals::Query query = make_query(vehicle, node, beams, epoch);
  const TileSignals::SnrRange range = signals_.estimate_snr(query);
  const Cqi min_cqi = to_cqi(range.min_db);
  if (min_cqi == limit || min_cqi == to_cqi(range.max_db)) return min_cqi;
  return to_cqi(signals_.compute_snr_db(query));
}

Cqi WorldRadio::get_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch) {
  return get_limited_cqi(user, node, beams, epoch, max_cqi);
}

bool WorldRadio::has_signal(UserId user, AccessNodeId node, Epoch epoch) {
  return (epoch >= epoch_ && get_antenna(user).lasting_signals.lasts_until(node, epoch)) ||
         supports_cqi(user, node, terminal::all_beams, epoch, 1);
}

bool WorldRadio::has_lasting_signal(UserId user, AccessNodeId node, Epoch epoch, Epoch last_epoch) {
  LastingSignals& signals = get_antenna(user).lasting_signals;
  if (signals.lasts_until(node, last_epoch)) return true;
  const auto tolerates_dips = [&](Epoch test_epoch) {
    return supports_cqi(user, node, terminal::all_beams, test_epoch, terminal::dip_tolerant_cqi);
  };
  // An entry had `dip_tolerant_cqi` at its end, so it can be extended from there.
  if (!(signals.lasts_until(node, epoch) || tolerates_dips(epoch)) || !tolerates_dips(last_epoch))
    return false;
  // The tile and the fade of a fixed user hold until `expiry_epoch`.
  const Vehicle& vehicle = get_vehicle(user);
  if (vehicle.motion || signals_.has_orbit_update(node, epoch, last_epoch)) return true;
  signals.insert_entry({std::min(last_epoch + 1, vehicle.expiry_epoch), node});
  return true;
}

bool WorldRadio::has_past_signal_loss(UserId user, AccessNodeId node, Epoch first_epoch) {
  const Vehicle& vehicle = get_vehicle(user);
  const auto has_loss = [&](const Fade& fade, Epoch start_epoch, Epoch last_epoch) {
    if (last_epoch < start_epoch || fade == Fade{}) return false;
    if (fade.blocked || !network_.is_satellite(node)) return fade.blocked;
    start_epoch = std::max(start_epoch, epoch_ - fade_memory_epochs);
    for (Epoch epoch = last_epoch; epoch >= start_epoch; --epoch) {
      const double snr_db =
          signals_.compute_snr_db(make_query(vehicle, node, terminal::all_beams, epoch));
      const Cqi cqi = get_true_satellite_cqi(snr_db, get_antenna(user).loss_db, fade);
      if (cqi == 0) return true;
      // A strong signal cannot have been lost within the same avoidance interval.
      if (cqi >= terminal::dip_tolerant_cqi) epoch = get_interval_start(epoch);
    }
    return false;
  };
  // A rising satellite can also have returned while the present fade lasts.
  return has_loss(vehicle.past_fade.get_fade(), first_epoch, vehicle.past_fade.last_epoch) ||
         (vehicle.fade_start_epoch >= first_epoch &&
          has_loss(vehicle.fade, vehicle.fade_start_epoch, epoch_ - 1));
}

std::vector<AccessNodeId> WorldRadio::find_candidate_nodes(UserId user) {
  const Vehicle& vehicle = get_vehicle(user);
  if (vehicle.fade.blocked) return {};
  const auto [entry, is_new] = nearby_nodes_.try_emplace(vehicle.tile);
  if (is_new) entry->second = coverage_.find_nearby_nodes(vehicle.tile, epoch_);
  return entry->second;
}

}  // namespace skylease::terminal_host
