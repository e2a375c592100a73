// The simulated users and weather. Controllers, access nodes and gateways must not read it.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "core/identifiers.hpp"
#include "core/random.hpp"
#include "core/service.hpp"
#include "core/time.hpp"
#include "topology/network.hpp"
#include "world/demand.hpp"
#include "world/external_users.hpp"
#include "world/fades.hpp"
#include "world/specs.hpp"
#include "world/user_terms.hpp"

namespace skylease {

inline constexpr double max_shadowing_db = 3;

/// Holds the users [first_user, get_end_user()). Generated ones are in spatial order at time 0.
struct Population {
  PopulationSpec spec;
  std::uint32_t first_user = 0;
  std::uint32_t first_vehicle = 0;
  std::uint32_t vehicle_count = 0;
  std::uint32_t default_minimum_count = 0;  ///< The users that `spec.min_rate_share` selects.
  std::uint32_t min_rate_user_count = 0;    ///< With the minimums of `spec.listed_users` applied.

  std::uint32_t get_end_user() const {
    return first_user + spec.count + spec.customer_host_count * users_per_customer_host;
  }
  bool is_moving() const { return spec.speed_kmh > 0; }
};

/// Everything about a user that does not change.
struct UserProfile {
  Time arrival{};                  ///< When it first requests admission.
  Time departure = infinite_time;  ///< When it releases; after `arrival`.
  ServiceTerms terms;              ///< Before any service change.
  /// Unique across populations. Users of one vehicle are consecutive and share its position.
  std::uint32_t vehicle = 0;
  float shadowing_db = 0;  ///< A loss on all links, from 0 to `max_shadowing_db`.
  std::uint16_t population_index = 0;
  UserKind kind = UserKind::fixed;
  bool is_moving = false;
  std::uint8_t terminal_type_number = 0;  ///< See `Network::get_terminal_type`.

  /// Returns by how much its SNRs in clear sky are below the planned ones, on all links.
  float get_lasting_loss_db(const Network& network) const {
    return shadowing_db + static_cast<float>(network.get_receive_loss_db(terminal_type_number));
  }
};

namespace mobility {
class Trajectories;
}

/// Its const functions are thread-safe. Each user is derived from the seed and its identifier on
/// every call, so neither construction time nor memory depends on the number of users.
class World {
 public:
  World(std::vector<PopulationSpec> populations, std::vector<FadeSpec> fades, std::uint64_t seed);

  /// Excludes the customers, whose identifiers start at this value.
  std::uint32_t get_user_count() const { return user_count_; }
  bool is_customer(UserId user) const { return to_index(user) >= user_count_; }
  /// Returns false for an identifier of no population.
  bool is_external(UserId user) const;
  const std::vector<Population>& get_populations() const { return populations_; }
  std::size_t get_population_index(UserId user) const;
  UserProfile get_user(UserId user) const;
  /// Returns the terms that the generated `user` requests at `time`.
  ScheduledTerms get_scheduled_terms(UserId user, Time time) const;
  /// Returns an empty name unless a file or an application gives the user one.
  std::string_view get_user_name(UserId user) const;

  /// Returns the surface position at the start of `epoch`, in kilometres. A call costs a binary
  /// search and some trigonometry: cache the result for fixed users, and per vehicle for others.
  Vec3 get_position(UserId user, Epoch epoch) const;
  TileId get_user_tile(UserId user, Epoch epoch) const;
  /// Returns the populated tiles at time 0, ascending.
  std::vector<TileSubscribers> count_subscribers() const;

  /// Returns the demand that starts at the user's arrival, or at `min_start` if that is later.
  DemandState start_demand(UserId user, Time min_start = {}) const;
  /// Advances `demand` to the interval that starts at `demand.next_change`. The new rate can equal
  /// the old one.
  void advance_demand(DemandState& demand) const;
  std::uint32_t get_uplink_burst_bps(const DemandState& demand) const {
    return traffic::get_uplink_burst_bps(populations_[demand.population_index].spec, demand);
  }

  const std::vector<FadeSpec>& get_fades() const { return fades_; }
  /// Call once per epoch and pass the result to `get_fade`.
  std::vector<ActiveFade> get_active_fades(Epoch epoch) const {
    return find_active_fades(fades_, epoch);
  }

  /// The positions and terms of the users of external populations. A terminal host adds them to its
  /// own copy of the world, and the checker adds them from the history.
  ExternalUsers& get_external_users() { return external_users_; }
  const ExternalUsers& get_external_users() const { return external_users_; }
  /// Returns false for an identifier that is neither generated nor used by an application.
  bool has_terminal(UserId user) const;
  std::uint32_t count_terminals() const;

 private:
  ExternalUsers external_users_;
  std::vector<Population> populations_;
  std::vector<std::shared_ptr<const mobility::Trajectories>> trajectories_;
  std::vector<FadeSpec> fades_;
  std::uint64_t seed_;
  std::uint32_t user_count_ = 0;
};

}  // namespace skylease
