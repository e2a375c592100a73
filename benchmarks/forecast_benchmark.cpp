// Submits all minimums of a scenario, and those of added full areas, to one forecast or a few
// shards. Each shard has a virtual clock that advances by its computing time. See
// journal/one-forecast.md.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <numeric>
#include <queue>
#include <set>

#include "core/report.hpp"
#include "forecast/borders.hpp"
#include "forecast/cells.hpp"
#include "scenario/scenario.hpp"
#include "scenario/terms_schedule.hpp"

namespace skylease {
namespace {

/// Two areas at this distance share no beam, and an area's reference includes all its competitors.
constexpr double area_spacing_km = 1400;
constexpr double area_radius_km = 60;

struct Options {
  std::filesystem::path scenario_path;
  std::size_t area_count = 40;
  int requests_per_area = 25'000;
  std::uint32_t area_rate_kbps = 2000;
  double area_start_s = 0;
  double duration_s = 60;
  double horizon_h = 24;
  std::size_t shard_count = 1;
  bool is_reference = false;
};

struct Request {
  Time time{};
  AdmissionLoad load;
  std::optional<std::size_t> area_index;
  bool is_repeat = false;

  bool operator<(const Request& other) const { return time > other.time; }
};

struct Result {
  std::vector<Duration> delays;  ///< Of the first request of each of the scenario's users.
  std::vector<Duration> area_delays;
  std::uint64_t admitted_count = 0;
  std::vector<std::uint64_t> area_admitted_counts;
  std::vector<Duration> cpu_times;  ///< By shard.
};

std::vector<Request> list_requests(const World& world, const Network& network) {
  forecast::CellLocator cells(network);
  std::vector<Request> requests;
  for (std::uint32_t index = 0; index < world.get_user_count(); ++index) {
    const auto user = to_id<UserId>(index);
    const ServiceTerms terms = list_requested_terms(world, user).front().terms;
    if (terms.min_rate_bps == 0) continue;
    const UserProfile profile = world.get_user(user);
    const Vec3 position = world.get_position(user, get_epoch(profile.arrival));
    const AdmissionLoad load{.tile = get_tile(position),
                             .terms = terms,
                             .loss_db = round_up_loss(profile.shadowing_db),
                             .is_moving = profile.is_moving};
    requests.push_back({profile.arrival, cells.assign_cell(load, to_lat_lon(position))});
  }
  return requests;
}

/// Returns the most populated tiles that are `area_spacing_km` apart.
std::vector<Vec3> select_area_centres(const Network& network, std::size_t count) {
  std::vector<TileSubscribers> tiles = network.subscribers;
  std::ranges::stable_sort(tiles, std::greater(), &TileSubscribers::subscriber_count);
  std::vector<Vec3> centres;
  for (const TileSubscribers& entry : tiles) {
    const Vec3 position = get_tile_centre(entry.tile);
    if (centres.size() < count && std::ranges::all_of(centres, [&](const Vec3& centre) {
          return get_length(centre - position) >= area_spacing_km;
        }))
      centres.push_back(position);
  }
  return centres;
}

void add_area_requests(const Options& options, std::span<const Vec3> centres,
                       std::vector<Request>& requests) {
  Random random(1);
  for (std::size_t index = 0; index < centres.size(); ++index) {
    const std::vector<TileId> tiles = find_tiles_within(centres[index], area_radius_km);
    for (int count = 0; count < options.requests_per_area; ++count) {
      requests.push_back({from_seconds(options.area_start_s + random.draw_uniform(0, 10)),
                          {tiles[random.draw_index(tiles.size())],
                           {options.area_rate_kbps * 1000},
                           round_up_loss(random.draw_uniform(0, 3))},
                          index});
    }
  }
}

/// The forecast of consecutive regions. It also counts the admissions near them.
class Shard {
 public:
  Shard(const Network& network, const Tunables& tunables, const Options& options)
      : forecast_(network, tunables, RegionId{}, {from_seconds(3600 * options.horizon_h)}),
        counts_cpu_time_(!options.is_reference) {
    while (!forecast_.is_window_complete()) forecast_.advance_epoch(0);
  }

  /// Runs `work` at `time` or as soon as the shard is idle, and returns its end.
  Time run_work(Time time, const auto& work) {
    // A worker that is behind does the periodic work once for all epochs that it has missed.
    for (; epoch_ < get_epoch(std::max(time, clock_));) {
      epoch_ = std::max(epoch_ + 1, get_epoch(clock_));
      measure_work(get_epoch_start(epoch_), [&] { forecast_.advance_epoch(epoch_); });
      if (clock_ >= time) break;
    }
    measure_work(time, [&] { work(forecast_, epoch_); });
    return clock_;
  }
  Duration get_cpu_time() const { return std::chrono::round<Duration>(cpu_time_); }

 private:
  void measure_work(Time time, const auto& work) {
    const Duration previous_cpu_time = get_cpu_time();
    const auto start = std::chrono::steady_clock::now();
    work();
    cpu_time_ += std::chrono::steady_clock::now() - start;
    clock_ = std::max(clock_, time) + (counts_cpu_time_ ? get_cpu_time() - previous_cpu_time : 0us);
  }

  CapacityForecast forecast_;
  bool counts_cpu_time_;
  Time clock_{};
  Epoch epoch_ = 0;
  std::chrono::nanoseconds cpu_time_{};
};

Result submit_requests(const Network& network, const Tunables& tunables, const Options& options,
                       std::vector<Request> requests) {
  std::deque<Shard> shards;
  for (std::size_t index = 0; index < options.shard_count; ++index)
    shards.emplace_back(network, tunables, options);
  const auto get_shard_index = [&](RegionId region) {
    return to_index(region) * shards.size() / network.regions.size();
  };
  forecast::BeamReach reach(network);
  std::map<TileId, std::set<std::size_t>> neighbours_by_tile;
  const auto find_neighbours = [&](TileId tile) -> const std::set<std::size_t>& {
    const auto [entry, inserted] = neighbours_by_tile.try_emplace(tile);
    for (std::size_t index = 0; inserted && shards.size() > 1 && index < network.regions.size();
         ++index) {
      if (reach.is_near_region(tile, to_id<RegionId>(index)))
        entry->second.insert(get_shard_index(to_id<RegionId>(index)));
    }
    entry->second.erase(get_shard_index(network.get_tile_region(tile)));
    return entry->second;
  };

  Result result{.area_admitted_counts = std::vector<std::uint64_t>(options.area_count)};
  Random random(2);
  for (std::priority_queue queue(std::less<Request>(), std::move(requests)); !queue.empty();) {
    Request request = queue.top();
    queue.pop();
    std::optional<AdmissionVerdict> verdict;
    Time end{};
    while (!verdict) {
      end = shards[get_shard_index(network.get_tile_region(request.load.tile))].run_work(
          request.time, [&](CapacityForecast& forecast, Epoch epoch) {
            verdict = forecast.try_admit_request(request.load, epoch);
          });
    }
    if (!request.is_repeat)
      (request.area_index ? result.area_delays : result.delays).push_back(end - request.time);
    if (verdict->admitted) {
      ++(request.area_index ? result.area_admitted_counts[*request.area_index]
                            : result.admitted_count);
      for (const std::size_t index : find_neighbours(request.load.tile)) {
        shards[index].run_work(request.time, [&](CapacityForecast& forecast, Epoch) {
          forecast.add_load(request.load);
        });
      }
      continue;
    }
    // As terminals do.
    request.time = end + from_seconds(random.draw_uniform(5, 20));
    request.is_repeat = true;
    if (request.time < from_seconds(options.duration_s)) queue.push(request);
  }
  for (const Shard& shard : shards) result.cpu_times.push_back(shard.get_cpu_time());
  return result;
}

void print_delays(std::string_view label, std::vector<Duration> delays) {
  if (delays.empty()) return;
  std::ranges::sort(delays);
  fmt::print("{}: {} requests; answer median {:.3f} s, maximum {:.3f} s; {} over 5 s\n", label,
             delays.size(), to_seconds(delays[delays.size() / 2]), to_seconds(delays.back()),
             delays.end() - std::ranges::upper_bound(delays, Duration(5s)));
}

void run_benchmark(const Options& options) {
  const Scenario scenario = load_scenario(options.scenario_path);
  const World world = make_world(scenario);
  const Network network = make_network(scenario, world);
  std::vector<Request> requests = list_requests(world, network);
  const std::vector<Vec3> centres = select_area_centres(network, options.area_count);
  add_area_requests(options, centres, requests);
  std::uint64_t area_admitted_count = 0;
  if (options.is_reference) {
    for (std::size_t index = 0; index < centres.size(); ++index) {
      std::vector<Request> nearby;
      std::ranges::copy_if(requests, std::back_inserter(nearby), [&](const Request& request) {
        return request.area_index
                   ? request.area_index == index
                   : get_length(get_tile_centre(request.load.tile) - centres[index]) <
                         area_spacing_km;
      });
      area_admitted_count += submit_requests(network, scenario.tunables, options, std::move(nearby))
                                 .area_admitted_counts[index];
    }
    return fmt::print("admitted in {} full areas: {}\n", centres.size(), area_admitted_count);
  }
  rusage before{};
  ::getrusage(RUSAGE_SELF, &before);
  const Result result = submit_requests(network, scenario.tunables, options, std::move(requests));
  rusage after{};
  ::getrusage(RUSAGE_SELF, &after);
  print_delays("scenario", result.delays);
  print_delays("full areas", result.area_delays);
  for (const std::uint64_t count : result.area_admitted_counts) area_admitted_count += count;
  fmt::print("admitted of the scenario: {}\nadmitted in {} full areas: {}\n", result.admitted_count,
             centres.size(), area_admitted_count);
  fmt::print(
      "CPU {:.1f} s, busiest shard {:.1f} s; peak memory {} MiB, {} MiB before the forecast\n",
      to_seconds(std::reduce(result.cpu_times.begin(), result.cpu_times.end())),
      to_seconds(std::ranges::max(result.cpu_times)), after.ru_maxrss / 1024,
      before.ru_maxrss / 1024);
}

}  // namespace
}  // namespace skylease

int main(int argument_count, char** arguments) try {
  skylease::Options options;
  CLI::App app("Times one forecast of all minimums of a scenario, beside full areas");
  app.option_defaults()->always_capture_default();
  app.add_option("scenario", options.scenario_path)->required();
  app.add_option("--areas", options.area_count, "Full areas to add");
  app.add_option("--area-requests", options.requests_per_area, "Per area, within 10 s");
  app.add_option("--area-rate-kbps", options.area_rate_kbps);
  app.add_option("--area-start-s", options.area_start_s);
  app.add_option("--duration-s", options.duration_s, "Refused requests are repeated until then");
  app.add_option("--horizon-h", options.horizon_h);
  app.add_option("--shards", options.shard_count)->check(CLI::PositiveNumber);
  app.add_flag("--reference", options.is_reference,
               "Give each area a forecast of its own, as a region has, that takes no time");
  CLI11_PARSE(app, argument_count, arguments);
  skylease::run_benchmark(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
