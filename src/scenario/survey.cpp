#include "scenario/survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <span>
#include <thread>

#include "scenario/layout_change.hpp"
#include "topology/avoidance.hpp"

namespace skylease {
namespace {

constexpr Duration survey_duration = 2h;
constexpr Duration pass_step = 10s;
constexpr Duration visibility_step = 60s;
constexpr std::uint32_t sampled_user_count = 64;
constexpr std::size_t sampled_satellite_count = 500;

std::vector<Vec3> sample_positions(const World& world, std::uint32_t first_user,
                                   std::uint64_t user_count) {
  const std::uint64_t sample_count = std::min<std::uint64_t>(user_count, sampled_user_count);
  std::vector<Vec3> positions;
  for (std::uint64_t sample = 0; sample < sample_count; ++sample) {
    const auto user =
        to_id<UserId>(first_user + (2 * sample + 1) * user_count / (2 * sample_count));
    positions.push_back(world.get_position(user, 0));
  }
  return positions;
}

std::vector<Vec3> get_tile_centres(std::vector<Vec3> positions) {
  for (Vec3& position : positions) position = get_tile_centre(get_tile(position));
  return positions;
}

void add_pass_lengths(const Network& network, AccessNodeId satellite, std::span<const Vec3> points,
                      std::vector<Duration>& lengths) {
  std::vector<std::optional<Time>> rise_times(points.size());
  for (Time time{}; time < survey_duration; time += pass_step) {
    const auto frame = compute_satellite_frame(network, satellite, time);
    for (std::size_t index = 0; index < points.size(); ++index) {
      std::optional<Time>& rise_time = rise_times[index];
      if (frame && is_above_mask(*frame, points[index])) {
        rise_time = rise_time.value_or(time);
      } else {
        if (rise_time > Time{}) lengths.push_back(time - *rise_time);
        rise_time.reset();
      }
    }
  }
}

std::optional<double> compute_median_pass_s(const Network& network, const World& world) {
  const std::vector<Vec3> points =
      get_tile_centres(sample_positions(world, 0, world.get_user_count()));
  const std::size_t sample_count = std::min(network.satellites.size(), sampled_satellite_count);
  std::vector<Duration> lengths;
  for (std::size_t sample = 0; sample < sample_count; ++sample) {
    add_pass_lengths(network,
                     network.get_satellite_id(sample * network.satellites.size() / sample_count),
                     points, lengths);
  }
  if (lengths.empty()) return std::nullopt;
  std::ranges::sort(lengths);
  return to_seconds(lengths[lengths.size() / 2]);
}

/// The number of satellites that cover each of some tiles, at each sampled instant.
using SatelliteCounts = std::map<TileId, std::vector<std::ptrdiff_t>>;

constexpr std::size_t instant_count = survey_duration / visibility_step;

void count_satellites(const Network& network, std::size_t instant, SatelliteCounts& counts) {
  const IntervalFrames frames(network, get_epoch(std::int64_t(instant) * visibility_step));
  for (auto& [tile, tile_counts] : counts) {
    const Vec3 centre = get_tile_centre(tile);
    const Penalties penalties = frames.compute_penalties(centre);
    tile_counts[instant] =
        std::ranges::count_if(frames.get_motions(), [&](const SatelliteMotion& motion) {
          return is_above_mask(*motion.start, centre) && !penalties.is_avoided(motion.satellite);
        });
  }
}

/// Fills `counts` for the tiles that it has.
void count_satellites(const Network& network, SatelliteCounts& counts) {
  std::atomic<std::size_t> next_instant = 0;
  const auto count_remaining = [&] {
    for (std::size_t instant = next_instant++; instant < instant_count; instant = next_instant++)
      count_satellites(network, instant, counts);
  };
  std::vector<std::future<void>> workers;
  for (unsigned index = 1; index < std::thread::hardware_concurrency(); ++index)
    workers.push_back(std::async(std::launch::async, count_remaining));
  count_remaining();
  for (std::future<void>& worker : workers) worker.get();
}

PopulationCoverage summarize_coverage(const Network& network, std::span<const Vec3> positions,
                                      const SatelliteCounts& counts) {
  double node_total = 0;
  double uncovered_count = 0;
  double single_node_count = 0;
  for (const Vec3& position : positions) {
    const std::ptrdiff_t cell_count = std::ranges::count_if(
        network.cells, [&](const GroundCell& cell) { return cell.covers_point(position); });
    for (const std::ptrdiff_t satellite_count : counts.at(get_tile(position))) {
      const std::ptrdiff_t node_count = cell_count + satellite_count;
      node_total += node_count;
      uncovered_count += node_count == 0;
      single_node_count += node_count == 1;
    }
  }
  const double sample_count = positions.size() * instant_count;
  return {node_total / sample_count, uncovered_count / sample_count,
          single_node_count / sample_count};
}

void add_zone_failures(const Network& network, std::vector<std::string>& failures) {
  if (network.zones.size() == 1) {
    failures.push_back(
        fmt::format("zone:{} holds every gateway and controller; use 3 or more zones",
                    network.zones.front().name));
    return;
  }
  std::map<ZoneId, int> lost_quorum_counts;
  for (const Region& region : network.regions) {
    std::map<ZoneId, std::size_t> replica_counts;
    for (const ControllerId replica : list_latest_replicas(network, region))
      ++replica_counts[network.get_controller(replica).zone];
    for (const auto& [zone, count] : replica_counts) {
      if (2 * count >= network.count_slots(region)) ++lost_quorum_counts[zone];
    }
  }
  for (const auto& [zone, count] : lost_quorum_counts) {
    failures.push_back(
        fmt::format("zone:{} holds the quorum of {} of {} regions; use 3 or more zones",
                    network.zones[to_index(zone)].name, count, network.regions.size()));
  }
}

}  // namespace

std::vector<PopulationCoverage> survey_populations(const Network& network, const World& world,
                                                   std::span<const Population> populations) {
  std::vector<std::vector<Vec3>> samples;
  SatelliteCounts counts;
  for (const Population& population : populations) {
    samples.push_back(sample_positions(world, population.first_user, population.spec.count));
    for (const Vec3& position : samples.back()) counts[get_tile(position)].resize(instant_count);
  }
  count_satellites(network, counts);
  std::vector<PopulationCoverage> coverages;
  coverages.reserve(samples.size());
  for (const std::vector<Vec3>& positions : samples)
    coverages.push_back(summarize_coverage(network, positions, counts));
  return coverages;
}

CoverageSurvey survey_coverage(const Network& network, const World& world) {
  return {compute_median_pass_s(network, world),
          survey_populations(network, world, world.get_populations())};
}

std::string describe_missing_coverage(std::string_view population_name, double uncovered_share) {
  return fmt::format(
      "{}: no coverage for {:.3g}% of the time; no satellite or cell is then in view",
      population_name, 100 * uncovered_share);
}

std::vector<std::string> find_unsurvivable_failures(const Network& network, const World& world,
                                                    const CoverageSurvey& survey) {
  std::vector<std::string> failures;
  if (network.gateways.size() == 1) {
    failures.push_back(
        fmt::format("gateway:{} is the only gateway", network.gateways.front().name));
  }
  add_zone_failures(network, failures);
  for (std::size_t index = 0; index < survey.populations.size(); ++index) {
    const double share = survey.populations[index].single_node_share;
    if (share > 0) {
      failures.push_back(
          fmt::format("an access node is the only one that covers a user of population:{} for "
                      "{:.3g}% of the time",
                      world.get_populations()[index].spec.name, 100 * share));
    }
  }
  return failures;
}

}  // namespace skylease
