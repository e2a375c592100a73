// Submits all minimums of a scenario, and those of added full areas, to one forecast. A virtual
// clock advances by the forecast's wall time. See journal/one-forecast.md.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <queue>

#include "core/report.hpp"
#include "forecast/cells.hpp"
#include "scenario/scenario.hpp"
#include "scenario/terms_schedule.hpp"

namespace skylease {
namespace {

/// Two areas at this distance share no beam, and an area's reference includes all its competitors.
constexpr double area_spacing_km = 1400;
constexpr double area_radius_km = 60;
/// An undecided request then gets `commit_timeout`.
constexpr Duration request_timeout = 4s;

struct Options {
  std::filesystem::path scenario_path;
  std::size_t area_count = 40;
  int requests_per_area = 25'000;
  std::uint32_t area_rate_kbps = 2000;
  double area_start_s = 0;
  double duration_s = 60;
  double horizon_h = 24;
  bool is_reference = false;
};

struct Request {
  Time time{};
  AdmissionLoad load;
  std::optional<std::size_t> area_index;
  bool is_repeat = false;

  bool operator<(const Request& other) const { return time > other.time; }
};

/// For the scenario's users or for those of the full areas.
struct Answers {
  std::vector<Duration> delays;     ///< Of each user's first request.
  std::uint64_t timeout_count = 0;  ///< Of those requests.
  std::uint64_t admitted_count = 0;
};

struct Result {
  Answers scenario;
  Answers areas;
  std::vector<AdmissionLoad> admitted_loads;
  Duration busy_time{};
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

ForecastHorizon get_horizon(const Options& options) {
  return {from_seconds(3600 * options.horizon_h)};
}

Duration measure_time(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::round<Duration>(std::chrono::steady_clock::now() - start);
}

Result submit_requests(const Network& network, const Tunables& tunables, const Options& options,
                       std::vector<Request> requests) {
  CapacityForecast forecast(network, tunables, get_horizon(options));
  forecast.advance_epoch(0);
  Result result;
  Random random(2);
  Time clock{};
  Epoch epoch = 0;
  std::priority_queue queue(std::less<Request>(), std::move(requests));
  std::vector<Request> pending;
  const auto record_answer = [&](Request request, const std::optional<AdmissionVerdict>& verdict) {
    Answers& answers = request.area_index ? result.areas : result.scenario;
    if (!request.is_repeat) {
      answers.delays.push_back(clock - request.time);
      answers.timeout_count += !verdict;
    }
    if (verdict && verdict->admitted) {
      ++answers.admitted_count;
      return result.admitted_loads.push_back(request.load);
    }
    // As terminals do.
    request.time = clock + from_seconds(random.draw_uniform(5, 20));
    request.is_repeat = true;
    if (request.time < from_seconds(options.duration_s)) queue.push(request);
  };
  while (!queue.empty() || !pending.empty()) {
    if (pending.empty())
      clock = std::max(clock, std::min(queue.top().time, get_epoch_start(epoch + 1)));
    for (; !queue.empty() && queue.top().time <= clock; queue.pop()) pending.push_back(queue.top());
    std::vector<AdmissionLoad> loads(pending.size());
    std::ranges::transform(pending, loads.begin(), &Request::load);
    std::vector<std::optional<AdmissionVerdict>> verdicts;
    const Duration time = measure_time([&] {
      // A worker that is behind does the periodic work once for all epochs that it has missed.
      if (std::exchange(epoch, get_epoch(clock)) != get_epoch(clock)) forecast.advance_epoch(epoch);
      verdicts = forecast.admit_requests(loads, epoch);
    });
    result.busy_time += time;
    if (!options.is_reference) clock += time;
    std::size_t undecided_count = 0;
    for (std::size_t index = 0; index < pending.size(); ++index) {
      if (verdicts[index] || clock >= pending[index].time + request_timeout) {
        record_answer(pending[index], verdicts[index]);
      } else {
        pending[undecided_count++] = pending[index];
      }
    }
    pending.resize(undecided_count);
  }
  return result;
}

void print_answers(std::string_view label, Answers answers) {
  std::vector<Duration>& delays = answers.delays;
  if (delays.empty()) return;
  std::ranges::sort(delays);
  fmt::print(
      "{}: {} users, {} admitted; first answer median {:.3f} s, maximum {:.3f} s, {} timeouts\n",
      label, delays.size(), answers.admitted_count, to_seconds(delays[delays.size() / 2]),
      to_seconds(delays.back()), answers.timeout_count);
}

/// Prints how long a new forecast of `admitted_loads` needs for a verdict on each of `loads`.
void time_new_leader(const Network& network, const Tunables& tunables, const Options& options,
                     std::span<const AdmissionLoad> admitted_loads,
                     std::span<const AdmissionLoad> loads) {
  std::vector<double> times_s;
  for (const AdmissionLoad& load : loads) {
    CapacityForecast forecast(network, tunables, get_horizon(options));
    times_s.push_back(to_seconds(measure_time([&] {
      for (const AdmissionLoad& admitted : admitted_loads) forecast.add_load(admitted);
      while (!forecast.admit_requests({&load, 1}, 0).front()) {
      }
    })));
  }
  fmt::print("first verdict of a new forecast: {:.2f} s\n", fmt::join(times_s, " s, "));
}

/// Prints how many of `admitted_loads` a new forecast finds in excess, without any tolerance.
void print_excess(const Network& network, const Tunables& tunables, const Options& options,
                  std::span<const AdmissionLoad> admitted_loads) {
  CapacityForecast forecast(network, tunables, get_horizon(options));
  for (const AdmissionLoad& load : admitted_loads) forecast.add_load(load);
  double excess_count = 0;
  for (const Shortfall& shortfall : forecast.find_shortfalls(0))
    excess_count += shortfall.excess_count;
  fmt::print("excess by a new forecast: {:.0f} minimums\n", excess_count);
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
                                 .areas.admitted_count;
    }
    return fmt::print("admitted in {} full areas: {}\n", centres.size(), area_admitted_count);
  }
  // The last request is in a full area, if there is any.
  const std::array probes = {requests.front().load, requests.back().load};
  rusage before{};
  ::getrusage(RUSAGE_SELF, &before);
  const Result result = submit_requests(network, scenario.tunables, options, std::move(requests));
  rusage after{};
  ::getrusage(RUSAGE_SELF, &after);
  print_answers("scenario", result.scenario);
  print_answers("full areas", result.areas);
  fmt::print("busy {:.1f} s, CPU {} s; peak memory {} MiB, {} MiB before the forecast\n",
             to_seconds(result.busy_time), after.ru_utime.tv_sec - before.ru_utime.tv_sec,
             after.ru_maxrss / 1024, before.ru_maxrss / 1024);
  time_new_leader(network, scenario.tunables, options, result.admitted_loads, probes);
  print_excess(network, scenario.tunables, options, result.admitted_loads);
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
  app.add_flag("--reference", options.is_reference,
               "Give each area a forecast of its own that takes no time");
  CLI11_PARSE(app, argument_count, arguments);
  skylease::run_benchmark(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
