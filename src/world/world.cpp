#include "world/world.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <future>
#include <thread>
#include <utility>

#include "core/errors.hpp"
#include "world/surface.hpp"
#include "world/trajectories.hpp"

namespace skylease {
namespace {

/// Separate streams keep one property's values unchanged when another property's keys change.
enum class Stream : std::uint64_t { profile, vehicle, demand, service_changes };

Random make_random(std::uint64_t seed, Stream stream, std::uint32_t index) {
  return Random(seed, static_cast<std::uint64_t>(stream) << 32 | index);
}

/// Divides the users of `population` into `group_count` runs whose sizes differ by at most 1, and
/// returns the run that contains `user_index`.
std::uint32_t get_group(const Population& population, std::uint32_t user_index,
                        std::uint32_t group_count) {
  if (group_count == population.spec.count) return user_index - population.first_user;
  return std::uint64_t{user_index - population.first_user} * group_count / population.spec.count;
}

/// The last user of each run has a minimum, so the count is exact and even in space.
bool has_minimum(const Population& population, UserId user) {
  return !population.spec.external &&
         get_group(population, to_index(user), population.default_minimum_count) !=
             get_group(population, to_index(user) + 1, population.default_minimum_count);
}

const ListedUser* find_listed_user(const Population& population, UserId user) {
  const std::vector<ListedUser>& users = population.spec.listed_users;
  return users.empty() ? nullptr : &users[to_index(user) - population.first_user];
}

ServiceTerms get_terms(const Population& population, UserId user) {
  return make_initial_terms(population.spec, find_listed_user(population, user),
                            has_minimum(population, user));
}

std::uint32_t count_minimums(const Population& population) {
  if (population.spec.listed_users.empty()) return population.default_minimum_count;
  std::uint32_t count = 0;
  for (std::uint32_t user = population.first_user; user < population.get_end_user(); ++user)
    count += get_terms(population, to_id<UserId>(user)).min_rate_bps > 0;
  return count;
}

}  // namespace

World::World(std::vector<PopulationSpec> populations, std::vector<FadeSpec> fades,
             std::uint64_t seed)
    : fades_(std::move(fades)), seed_(seed) {
  std::uint32_t first_vehicle = 0;
  for (PopulationSpec& spec : populations) {
    const std::uint32_t count = spec.count;
    const std::uint32_t vehicle_count = spec.vehicle_count == 0 ? count : spec.vehicle_count;
    const auto min_rate_count = static_cast<std::uint32_t>(std::round(spec.min_rate_share * count));
    SKYLEASE_ASSERT(vehicle_count <= count && min_rate_count <= count);
    SKYLEASE_ASSERT(spec.listed_users.empty() || spec.listed_users.size() == count);
    trajectories_.push_back(mobility::make_trajectories(spec));
    populations_.push_back(
        {std::move(spec), user_count_, first_vehicle, vehicle_count, min_rate_count});
    populations_.back().min_rate_user_count = count_minimums(populations_.back());
    user_count_ += count;
    first_vehicle += vehicle_count;
  }
}

std::size_t World::get_population_index(UserId user) const {
  SKYLEASE_ASSERT(to_index(user) < populations_.back().get_end_user());
  return std::ranges::upper_bound(populations_, to_index(user), {}, &Population::first_user) -
         populations_.begin() - 1;
}

UserProfile World::get_user(UserId user) const {
  const std::size_t population_index = get_population_index(user);
  const Population& population = populations_[population_index];
  const PopulationSpec& spec = population.spec;
  Random random = make_random(seed_, Stream::profile, to_index(user));
  const double arrival_s = random.draw_uniform(spec.arrival_s.low, spec.arrival_s.high);
  UserProfile profile{.arrival = from_seconds(arrival_s),
                      .terms = get_terms(population, user),
                      .vehicle = population.first_vehicle +
                                 get_group(population, to_index(user), population.vehicle_count),
                      .shadowing_db = static_cast<float>(random.draw_uniform(0, max_shadowing_db)),
                      .population_index = static_cast<std::uint16_t>(population_index),
                      .kind = spec.kind,
                      .is_moving = population.is_moving(),
                      .terminal_type_number = spec.terminal_type_number};
  if (const ListedUser* const listed = find_listed_user(population, user))
    profile.terminal_type_number = listed->terminal_type_number.value_or(spec.terminal_type_number);
  if (spec.external) {
    profile.arrival = infinite_time;
    if (const ExternalRecord* const record = external_users_.find_last_record(user)) {
      profile.terms = record->terms;
      if (record->terminal_type_number > 0)
        profile.terminal_type_number = record->terminal_type_number;
      profile.is_moving = external_users_.has_moved(user);
    }
  }
  if (spec.departure_s) {
    const double departure_s =
        random.draw_uniform(std::max(spec.departure_s->low, arrival_s), spec.departure_s->high);
    profile.departure = std::max<Time>(from_seconds(departure_s), profile.arrival + 1ms);
  }
  return profile;
}

ScheduledTerms World::get_scheduled_terms(UserId user, Time time) const {
  const Population& population = populations_[get_population_index(user)];
  return make_scheduled_terms(population.spec, find_listed_user(population, user),
                              has_minimum(population, user),
                              make_random(seed_, Stream::service_changes, to_index(user)), time);
}

std::string_view World::get_user_name(UserId user) const {
  const Population& population = populations_[get_population_index(user)];
  if (population.spec.listed_users.empty()) return external_users_.get_name(user);
  return population.spec.listed_users[to_index(user) - population.first_user].name;
}

bool World::is_external(UserId user) const {
  return to_index(user) < populations_.back().get_end_user() &&
         populations_[get_population_index(user)].spec.external;
}

bool World::has_terminal(UserId user) const {
  return (!is_customer(user) && !is_external(user)) ||
         external_users_.find_last_record(user) != nullptr;
}

std::uint32_t World::count_terminals() const {
  std::uint32_t terminal_count = external_users_.get_user_count();
  for (const Population& population : populations_) {
    if (!population.spec.external) terminal_count += population.spec.count;
  }
  return terminal_count;
}

Vec3 World::get_position(UserId user, Epoch epoch) const {
  if (const ExternalRecord* const record = external_users_.find_record(user, epoch)) {
    return to_position(get_lat_lon(*record));
  }
  const std::size_t population_index = get_population_index(user);
  const Population& population = populations_[population_index];
  const std::uint32_t vehicle = get_group(population, to_index(user), population.vehicle_count);
  if (is_customer(user)) return to_position(population.spec.area.centre);
  Random random = make_random(seed_, Stream::vehicle, population.first_vehicle + vehicle);
  // Stratified sampling makes the quantile increase with the identifier, without any sorting.
  const double quantile = (vehicle + random.draw_uniform()) / population.vehicle_count;
  const double distance_km =
      population.spec.speed_kmh * to_seconds(get_epoch_start(epoch)) / mobility::seconds_per_hour;
  return trajectories_[population_index]->get_direction(quantile, random, distance_km) *
         earth_radius_km;
}

TileId World::get_user_tile(UserId user, Epoch epoch) const {
  return get_tile(get_position(user, epoch));
}

std::vector<TileSubscribers> World::count_subscribers() const {
  using TileCounts = boost::unordered_flat_map<TileId, std::uint32_t>;
  // A launcher waits for this before it can rejoin a cluster.
  constexpr std::uint32_t min_users_per_thread = 500'000;
  const std::uint64_t part_count = std::max(
      1U, std::min(user_count_ / min_users_per_thread, std::thread::hardware_concurrency()));
  const auto count_part = [&](std::uint64_t part) {
    TileCounts part_counts;
    const std::uint64_t end_user = user_count_ * (part + 1) / part_count;
    for (std::uint64_t user = user_count_ * part / part_count; user < end_user; ++user) {
      ++part_counts[get_user_tile(to_id<UserId>(user), 0)];
    }
    return part_counts;
  };
  std::vector<std::future<TileCounts>> other_parts;
  for (std::uint64_t part = 1; part < part_count; ++part) {
    other_parts.push_back(std::async(std::launch::async, count_part, part));
  }
  TileCounts counts = count_part(0);
  for (std::future<TileCounts>& part : other_parts) {
    for (const auto& [tile, count] : part.get()) counts[tile] += count;
  }
  std::vector<TileSubscribers> subscribers;
  subscribers.reserve(counts.size());
  for (const auto& [tile, count] : counts) subscribers.push_back({tile, count});
  std::ranges::sort(subscribers, {}, &TileSubscribers::tile);
  return subscribers;
}

DemandState World::start_demand(UserId user, Time min_start) const {
  const UserProfile profile = get_user(user);
  DemandState demand{.random = make_random(seed_, Stream::demand, to_index(user)),
                     .min_rate_bps = profile.terms.get_rates().min_downlink_bps,
                     .population_index = profile.population_index};
  traffic::start_first_interval(populations_[demand.population_index].spec,
                                std::max(profile.arrival, min_start), demand);
  return demand;
}

void World::advance_demand(DemandState& demand) const {
  traffic::start_next_interval(populations_[demand.population_index].spec, demand);
}

}  // namespace skylease
