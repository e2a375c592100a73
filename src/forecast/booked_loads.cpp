#include "forecast/booked_loads.hpp"

#include <limits>

#include "core/prefetch.hpp"

namespace skylease::forecast {
namespace {

/// A load within `radius_km` of a tile takes about the sum of the weights of this ring and of all
/// wider ones from it, at the instant at which they share the most beams.
struct Ring {
  double radius_km = 0;
  double weight = 0;
};

constexpr std::array rings = {Ring{std::numeric_limits<double>::infinity(), 0.4}, Ring{550, 0.3},
                              Ring{250, 0.2}, Ring{60, 0.1}};
/// With it, a load anywhere in reach counts at least in full.
constexpr double upper_estimate_factor = 1 / rings.front().weight;
/// The index has the groups of nominal positions at most this far apart.
constexpr double index_step_km = 100;
/// Sums below this are the rounding residue of additions and removals.
constexpr double negligible_load = 1e-4;

struct LoadStep {
  Epoch epoch = 0;
  float load = 0;
  std::uint32_t ring_index = 0;
};

template <typename Value>
void sort_unique(std::vector<Value>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

std::vector<std::uint32_t> list_groups(const Itinerary& itinerary) {
  constexpr int step_count = Itinerary::max_leg_km / index_step_km;
  const std::span waypoints = itinerary.get_waypoints();
  std::vector<std::uint32_t> groups;
  for (auto end = waypoints.begin() + 1; end != waypoints.end(); ++end) {
    for (int step = 0; step <= step_count; ++step) {
      groups.push_back(
          get_tile_group(get_tile(end[-1].position * (step_count - step) + end->position * step)));
    }
  }
  sort_unique(groups);
  return groups;
}

template <typename Key>
void add_to_entry(std::map<Key, double>& sums, Key key, double value) {
  const double sum = sums[key] += value;
  if (std::abs(sum) < negligible_load) sums.erase(key);
}

/// `steps` are in order of time.
BookedLoads::Peak sweep_steps(std::span<const LoadStep> steps, std::span<const EpochRange> ranges) {
  std::array<double, rings.size()> loads{};
  std::array<std::pair<double, Epoch>, 3> maximums{};
  auto range = ranges.begin();
  for (std::size_t index = 0; index + 1 < steps.size(); ++index) {
    loads[steps[index].ring_index] += steps[index].load;
    while (range != ranges.end() && range->end <= steps[index].epoch) ++range;
    if (range == ranges.end()) break;
    const Epoch start = std::max(range->start, steps[index].epoch);
    const Epoch end = std::min(range->end, steps[index + 1].epoch);
    if (end <= start) continue;
    double weighted_load = 0;
    for (std::size_t ring = 0; ring < rings.size(); ++ring)
      weighted_load += rings[ring].weight * loads[ring];
    // The last two find a concentration that many distant loads at another time would hide.
    const std::array measures = {weighted_load, loads[2] + weighted_load / 8,
                                 loads[3] + weighted_load / 8};
    for (std::size_t measure = 0; measure < measures.size(); ++measure) {
      if (measures[measure] > maximums[measure].first + negligible_load)
        maximums[measure] = {measures[measure], (start + end - 1) / 2};
    }
  }
  BookedLoads::Peak peak{upper_estimate_factor * maximums.front().first};
  for (const auto& [load, epoch] : maximums) {
    if (load > 0 && std::ranges::count(peak.epochs, epoch) == 0) peak.epochs.push_back(epoch);
  }
  return peak;
}

}  // namespace

BookingHandle BookedLoads::add_booking(const BookedLoad& booking, const UserCost& cost) {
  if (booking.itinerary.get_radius_km() > max_radius_km_) {
    max_radius_km_ = booking.itinerary.get_radius_km();
    clear_caches();
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(bookings_.size());
    bookings_.emplace_back();
  }
  const std::uint32_t index = free_indexes_.back();
  free_indexes_.pop_back();
  const int copy_count = has_dedicated_copy(booking.load.terms) ? 2 : 1;
  bookings_[index] = {&booking, copy_count * cost.satellite_units[reference_bin],
                      copy_count * cost.backhaul_kbps, booking.itinerary.get_epochs(),
                      booking.itinerary.get_waypoints()};
  update_indexes(index, 1);
  return to_id<BookingHandle>(index);
}

void BookedLoads::remove_booking(BookingHandle handle) {
  update_indexes(to_index(handle), -1);
  bookings_[to_index(handle)] = {};
  free_indexes_.push_back(to_index(handle));
}

void BookedLoads::update_indexes(std::uint32_t index, int sign) {
  const Entry& entry = bookings_[index];
  const Itinerary& itinerary = entry.booking->itinerary;
  std::vector<bool> is_nearby(groups_.size());
  for (const std::uint32_t group : list_groups(itinerary)) {
    if (sign > 0) {
      groups_[group].booking_indexes.push_back(index);
    } else {
      std::erase(groups_[group].booking_indexes, index);
    }
    for (const std::uint16_t nearby : find_nearby_groups(group)) {
      if (sign > 0 && !is_nearby[nearby]) groups_[nearby].nearby_booked_growth += entry.load;
      is_nearby[nearby] = true;
    }
  }
  add_to_entry(backhaul_steps_kbps_, itinerary.get_epochs().start, sign * entry.backhaul_kbps);
  add_to_entry(backhaul_steps_kbps_, itinerary.get_epochs().end, -sign * entry.backhaul_kbps);
  last_peak_kbps_.reset();
  const std::span waypoints = itinerary.get_waypoints();
  for (auto end = waypoints.begin() + 1; end != waypoints.end(); ++end) {
    if (end + 1 == waypoints.end() || end->position == end[-1].position)
      add_to_entry(stop_loads_, get_tile(end->position), sign * entry.load);
  }
}

void BookedLoads::clear_caches() {
  for (Group& group : groups_) {
    group.nearby_groups.clear();
    group.max_load.reset();
  }
}

std::span<const std::uint16_t> BookedLoads::find_nearby_groups(std::uint32_t group) const {
  static const std::vector<Vec3> centres = [] {
    std::vector<Vec3> positions(tile_count / tiles_per_group);
    for (std::uint32_t index = 0; index < positions.size(); ++index)
      positions[index] = get_tile_group_centre(index);
    return positions;
  }();
  std::vector<std::uint16_t>& nearby_groups = groups_[group].nearby_groups;
  if (!nearby_groups.empty()) return nearby_groups;
  const double min_dot_product = get_min_dot_product(
      reach_.get_reach_km() + 2 * max_tile_group_radius_km + max_radius_km_ + index_step_km / 2);
  for (std::size_t index = 0; index < centres.size(); ++index) {
    if (dot(centres[index], centres[group]) >= min_dot_product) nearby_groups.push_back(index);
  }
  return nearby_groups;
}

void BookedLoads::visit_nearby_bookings(const Vec3& position, EpochRange range,
                                        const auto& visit) const {
  constexpr std::size_t prefetch_distance = 4;
  std::vector<std::uint32_t> indexes;
  std::vector<bool> is_listed(bookings_.size());
  for (const std::uint16_t group : find_nearby_groups(get_tile_group(get_tile(position)))) {
    for (const std::uint32_t index : groups_[group].booking_indexes) {
      if (!is_listed[index]) indexes.push_back(index);
      is_listed[index] = true;
    }
  }
  examined_count_ += indexes.size();
  std::erase_if(indexes, [&](std::uint32_t index) {
    return bookings_[index].epochs.start >= range.end || bookings_[index].epochs.end <= range.start;
  });
  for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
    if (rank + prefetch_distance < indexes.size()) {
      const Entry& later = bookings_[indexes[rank + prefetch_distance]];
      prefetch_object(later.booking->itinerary);
      for (const Waypoint& waypoint : later.waypoints) __builtin_prefetch(&waypoint);
    }
    visit(bookings_[indexes[rank]]);
  }
}

BookedLoads::Peak BookedLoads::find_peak(const Vec3& position, double radius_km,
                                         std::span<const EpochRange> ranges) const {
  const auto is_considered = [&](EpochRange range) {
    return range.start < ranges.back().end && range.end > ranges.front().start;
  };
  std::vector<LoadStep> steps;
  std::vector<EpochRange> visits;
  visit_nearby_bookings(
      position, {ranges.front().start, ranges.back().end}, [&](const Entry& entry) {
        for (std::uint32_t ring = 0; ring < rings.size(); ++ring) {
          visits.clear();
          entry.booking->itinerary.append_ranges_near(
              position, radius_km + std::min(rings[ring].radius_km, reach_.get_reach_km()), visits);
          if (std::erase_if(visits, std::not_fn(is_considered)); visits.empty()) break;
          for (const EpochRange visit : visits) {
            steps.push_back({visit.start, static_cast<float>(entry.load), ring});
            steps.push_back({visit.end, static_cast<float>(-entry.load), ring});
          }
        }
      });
  std::ranges::sort(steps, {}, &LoadStep::epoch);
  return sweep_steps(steps, ranges);
}

double BookedLoads::get_max_load(TileId tile, Epoch epoch) {
  Group& group = groups_[get_tile_group(tile)];
  const double added_load =
      upper_estimate_factor * (group.nearby_booked_growth - group.max_load_growth);
  if (group.max_load && added_load <= *group.max_load / 2) return *group.max_load + added_load;
  const EpochRange range{epoch, Lifetime::unbounded};
  group.max_load_growth = group.nearby_booked_growth;
  group.max_load =
      find_peak(get_tile_group_centre(get_tile_group(tile)), max_tile_group_radius_km, {&range, 1})
          .max_load;
  return *group.max_load;
}

std::vector<BookedLoads::LocatedLoad> BookedLoads::list_loads(const Vec3& target,
                                                              Epoch epoch) const {
  std::vector<LocatedLoad> loads;
  visit_nearby_bookings(target, {epoch, epoch + 1}, [&](const Entry& entry) {
    const Vec3 position = entry.booking->itinerary.find_nearest_position(target, epoch);
    if (reach_.can_share_beam(position, target)) loads.push_back({entry.booking, position});
  });
  std::ranges::stable_sort(loads, std::greater(),
                           [&](const LocatedLoad& load) { return dot(load.position, target); });
  return loads;
}

double BookedLoads::find_peak_kbps(EpochRange range) {
  if (last_peak_kbps_ && last_peak_kbps_->first == range) return last_peak_kbps_->second;
  double rate_kbps = 0;
  double peak_kbps = 0;
  for (const auto& [epoch, step_kbps] : backhaul_steps_kbps_) {
    if (epoch > range.start) peak_kbps = std::max(peak_kbps, rate_kbps);
    if (epoch >= range.end) break;
    rate_kbps += step_kbps;
  }
  last_peak_kbps_ = {range, peak_kbps};
  return peak_kbps;
}

double BookedLoads::sum_growth(TileId tile) {
  double growth = groups_[get_tile_group(tile)].nearby_booked_growth;
  for (const std::uint16_t group : find_nearby_groups(get_tile_group(tile)))
    growth += groups_[group].growth;
  return growth;
}

}  // namespace skylease::forecast
