#include "checker/measures/run_bounds.hpp"

#include "bounds/allocation_bounds.hpp"
#include "bounds/channel_snapshot.hpp"
#include "bounds/forced_link_changes.hpp"
#include "bounds/streamed_traffic_bound.hpp"
#include "checker/parallel.hpp"

namespace skylease::checker {
namespace {

/// Above this many pairs of a user and a beam, the bound is streamed, on fewer epochs.
constexpr std::size_t max_exact_option_count = 15'000'000;
constexpr std::size_t streamed_sample_stride = 3;
/// A user sees about one of this many satellites.
constexpr std::size_t satellites_per_option = 50;

double compute_sample_bound_bps(const RunContext& context, DemandSample sample, bool is_streamed) {
  // The order of collection depends on the threads, and the solver's rounding on the order.
  std::ranges::sort(sample.rates_bps);
  bounds::ChannelSnapshot channel(context.network, sample.epoch, [&](AccessNodeId node) {
    return context.operating_epochs[to_index(node)].contains(sample.epoch);
  });
  std::vector<bounds::UserDemand> users;
  users.reserve(sample.rates_bps.size());
  for (const auto& [user, rate_bps] : sample.rates_bps) {
    const Vec3 position = context.world.get_position(user, sample.epoch);
    users.push_back({position, get_fade(context.active_fades[sample.epoch], position),
                     context.world.get_user(user).shadowing_db, rate_bps});
  }
  if (is_streamed) return bounds::compute_streamed_traffic_bound_bps(channel, users);
  bounds::AllocationProblem problem;
  for (const bounds::UserDemand& user : users) {
    problem.add_user(channel.find_options(user.position, user.shadowing_db, user.fade),
                     {0, user.rate_bps});
  }
  return bounds::compute_traffic_bound_bps(problem);
}

}  // namespace

RunBounds compute_run_bounds(const RunContext& context, const ServiceMeasures& service,
                             Threading threading) {
  const std::size_t options_per_user =
      1 + context.network.satellites.size() / satellites_per_option;
  const bool is_streamed =
      std::ranges::any_of(service.demand_samples, [&](const DemandSample& sample) {
        return sample.rates_bps.size() * options_per_user > max_exact_option_count;
      });
  const std::size_t stride = is_streamed ? streamed_sample_stride : 1;
  std::vector<const DemandSample*> samples;
  for (std::size_t index = 0; index < service.demand_samples.size(); index += stride) {
    samples.push_back(&service.demand_samples[index]);
  }
  RunBounds result;
  std::vector<double> bounds_bps(samples.size());
  run_batches(samples.size() + 1, 1, threading, [&](std::size_t index, std::size_t) {
    if (index < samples.size()) {
      bounds_bps[index] = compute_sample_bound_bps(context, *samples[index], is_streamed);
    } else {
      result.forced_link_changes_per_user_minute =
          bounds::compute_forced_link_changes(context.network, context.world);
    }
  });
  const std::vector<std::int64_t> delivered_bps = service.delivered_bps.get_values();
  for (std::size_t index = 0; index < samples.size(); ++index) {
    result.traffic_bound_bps += bounds_bps[index] / samples.size();
    result.sampled_delivered_bps +=
        static_cast<double>(delivered_bps[samples[index]->epoch - context.epochs.start]) /
        samples.size();
  }
  return result;
}

}  // namespace skylease::checker
