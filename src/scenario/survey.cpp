#include "scenario/survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <map>
#include <span>
#include <thread>

#include "scenario/layout_change.hpp"
#include "scenario/sky_sampler.hpp"

namespace skylease {
namespace {

constexpr Duration survey_duration = 2h;
constexpr Duration pass_step = 10s;
constexpr Duration visibility_step = 60s;
/// For the median pass and the mean number of access nodes.
constexpr std::uint32_t averaged_user_count = 64;
constexpr std::uint32_t max_generated_user_count = 100'000;
/// Of one population. Bounds the time of a survey.
constexpr std::size_t max_fully_sampled_tile_count = 1000;
constexpr std::size_t sampled_satellite_count = 500;

std::vector<Vec3> sample_positions(const World& world, std::uint32_t first_user,
                                   std::uint64_t user_count, std::uint64_t max_sample_count) {
  const std::uint64_t sample_count = std::min(user_count, max_sample_count);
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
      get_tile_centres(sample_positions(world, 0, world.get_user_count(), averaged_user_count));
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

constexpr std::size_t instant_count = survey_duration / visibility_step;

/// A tile is sampled at the instants `phase`, `phase + stride` and so on.
struct TileSamples {
  std::size_t stride = 1;
  std::size_t phase = 0;
  std::vector<SkySample> samples;
};
using SampleTable = std::map<TileId, TileSamples>;

/// The number of users by their tile, and by the number of cells that cover them.
using UserCounts = std::map<std::pair<TileId, std::ptrdiff_t>, std::uint32_t>;

std::vector<const GroundCell*> list_nearby_cells(const Network& network, TileId tile) {
  const Vec3 centre = get_tile_centre(tile);
  std::vector<const GroundCell*> cells;
  for (const GroundCell& cell : network.cells) {
    if (get_length(cell.position - centre) <= cell.radius_km + max_tile_radius_km)
      cells.push_back(&cell);
  }
  return cells;
}

std::vector<Vec3> list_surveyed_positions(const World& world, const Population& population,
                                          std::span<const Vec3> averaged_positions) {
  const PopulationSpec& spec = population.spec;
  std::vector<Vec3> positions =
      sample_positions(world, population.first_user, spec.count,
                       spec.listed_users.empty() ? max_generated_user_count : spec.count);
  if (positions.size() < spec.count)
    std::ranges::copy(averaged_positions, std::back_inserter(positions));
  return positions;
}

UserCounts count_users(const Network& network, std::span<const Vec3> positions) {
  std::map<TileId, std::vector<const GroundCell*>> nearby_cells;
  UserCounts counts;
  for (const Vec3& position : positions) {
    const auto [entry, is_new] = nearby_cells.try_emplace(get_tile(position));
    auto& [tile, cells] = *entry;
    if (is_new) cells = list_nearby_cells(network, tile);
    ++counts[{tile, std::ranges::count_if(cells, [&](const GroundCell* cell) {
                return cell->covers_point(position);
              })}];
  }
  return counts;
}

/// With many tiles, those of one tile group take turns, so that each group has every instant.
/// `averaged_positions` always have every instant.
SampleTable make_sample_table(const UserCounts& counts, std::span<const Vec3> averaged_positions) {
  SampleTable table;
  for (const auto& [key, user_count] : counts) table.try_emplace(key.first);
  std::map<std::uint32_t, std::vector<TileSamples*>> groups;
  for (auto& [tile, samples] : table) groups[get_tile_group(tile)].push_back(&samples);
  const std::size_t max_stride = table.size() / max_fully_sampled_tile_count + 1;
  for (const auto& [group, tiles] : groups) {
    const std::size_t stride = std::min(max_stride, tiles.size());
    for (std::size_t index = 0; index < tiles.size(); ++index) {
      const std::size_t phase = index % stride;
      *tiles[index] = {stride, phase,
                       std::vector<SkySample>((instant_count - phase + stride - 1) / stride)};
    }
  }
  for (const Vec3& position : averaged_positions)
    table[get_tile(position)] = {.samples = std::vector<SkySample>(instant_count)};
  return table;
}

/// The samples of one population do not depend on the other populations.
struct PopulationSamples {
  std::vector<Vec3> averaged_positions;
  UserCounts user_counts;
  SampleTable table;
};

/// The number of satellites that cover each of some tiles, at each instant.
using SatelliteCounts = std::map<TileId, std::array<std::ptrdiff_t, instant_count>>;

void sample_instant(const Network& network, std::size_t instant,
                    std::span<PopulationSamples> populations, SatelliteCounts& satellite_counts) {
  SkySampler sampler(network, get_epoch(std::int64_t(instant) * visibility_step));
  for (auto& [tile, counts] : satellite_counts) counts[instant] = sampler.count_satellites(tile);
  for (PopulationSamples& population : populations) {
    for (auto& [tile, entry] : population.table) {
      if (instant % entry.stride == entry.phase)
        entry.samples[instant / entry.stride] = sampler.sample_tile(tile);
    }
  }
}

/// Fills the tables of `populations`, and `satellite_counts` for the tiles that it has.
void sample_tiles(const Network& network, std::span<PopulationSamples> populations,
                  SatelliteCounts& satellite_counts) {
  std::atomic<std::size_t> next_instant = 0;
  const auto sample_remaining = [&] {
    for (std::size_t instant = next_instant++; instant < instant_count; instant = next_instant++)
      sample_instant(network, instant, populations, satellite_counts);
  };
  std::vector<std::future<void>> workers;
  for (unsigned index = 1; index < std::thread::hardware_concurrency(); ++index)
    workers.push_back(std::async(std::launch::async, sample_remaining));
  sample_remaining();
  for (std::future<void>& worker : workers) worker.get();
}

double compute_mean_node_count(const Network& network, std::span<const Vec3> positions,
                               const SatelliteCounts& satellite_counts) {
  double sum = 0;
  for (const Vec3& position : positions) {
    const std::ptrdiff_t cell_count = std::ranges::count_if(
        network.cells, [&](const GroundCell& cell) { return cell.covers_point(position); });
    for (const std::ptrdiff_t satellite_count : satellite_counts.at(get_tile(position)))
      sum += cell_count + satellite_count;
  }
  return sum / (positions.size() * instant_count);
}

PopulationCoverage summarize_coverage(const UserCounts& counts, const SampleTable& table) {
  PopulationCoverage coverage;
  double total_weight = 0;
  for (const auto& [key, user_count] : counts) {
    const auto [tile, cell_count] = key;
    const std::vector<SkySample>& samples = table.at(tile).samples;
    const double weight = static_cast<double>(user_count) * instant_count / samples.size();
    for (const SkySample& sample : samples) {
      const std::ptrdiff_t node_count = cell_count + sample.satellite_count;
      total_weight += weight;
      if (node_count == 0) coverage.uncovered_share += weight;
      if (node_count == 1) coverage.single_node_share += weight;
      if (cell_count > 0) continue;  // A cell reaches every gateway.
      if (sample.only_gateway) coverage.single_gateway_shares[*sample.only_gateway] += weight;
      if (sample.only_zone) coverage.single_zone_shares[*sample.only_zone] += weight;
    }
  }
  coverage.uncovered_share /= total_weight;
  coverage.single_node_share /= total_weight;
  for (auto& [gateway, share] : coverage.single_gateway_shares) share /= total_weight;
  for (auto& [zone, share] : coverage.single_zone_shares) share /= total_weight;
  return coverage;
}

/// A network with one gateway or one zone has a line about that already.
void add_backhaul_failures(const Network& network, std::string_view population_name,
                           const PopulationCoverage& coverage, std::vector<std::string>& failures) {
  const auto add_failure = [&](const std::string& subject, double share) {
    failures.push_back(fmt::format(
        "{} that the satellites of a user of population:{} reach for {:.3g}% of the time", subject,
        population_name, 100 * share));
  };
  if (network.gateways.size() == 1) return;
  for (const auto& [gateway, share] : coverage.single_gateway_shares)
    add_failure(fmt::format("gateway:{} is the only one", network.gateways[to_index(gateway)].name),
                share);
  if (network.zones.size() == 1) return;
  for (const auto& [zone, share] : coverage.single_zone_shares)
    add_failure(fmt::format("zone:{} holds all gateways", network.zones[to_index(zone)].name),
                share);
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
  std::vector<PopulationSamples> all_samples;
  SatelliteCounts satellite_counts;
  for (const Population& population : populations) {
    PopulationSamples& samples = all_samples.emplace_back();
    samples.averaged_positions =
        sample_positions(world, population.first_user, population.spec.count, averaged_user_count);
    samples.user_counts = count_users(
        network, list_surveyed_positions(world, population, samples.averaged_positions));
    samples.table = make_sample_table(samples.user_counts, samples.averaged_positions);
    for (const Vec3& position : samples.averaged_positions)
      satellite_counts.try_emplace(get_tile(position));
  }
  sample_tiles(network, all_samples, satellite_counts);
  std::vector<PopulationCoverage> coverages;
  coverages.reserve(all_samples.size());
  for (const PopulationSamples& samples : all_samples) {
    coverages.push_back(summarize_coverage(samples.user_counts, samples.table));
    coverages.back().mean_access_node_count =
        compute_mean_node_count(network, samples.averaged_positions, satellite_counts);
  }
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
    add_backhaul_failures(network, world.get_populations()[index].spec.name,
                          survey.populations[index], failures);
  }
  return failures;
}

}  // namespace skylease
