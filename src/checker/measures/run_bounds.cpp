#include "checker/measures/run_bounds.hpp"

#include <mutex>

#include "bounds/allocation_bounds.hpp"
#include "bounds/backhaul_bound.hpp"
#include "bounds/channel_snapshot.hpp"
#include "bounds/forced_link_changes.hpp"
#include "bounds/streamed_traffic_bound.hpp"
#include "checker/parallel.hpp"
#include "topology/uplink.hpp"

namespace skylease::checker {
namespace {

/// Above this many pairs of a user and a beam, the bound is streamed, on fewer epochs.
constexpr std::size_t max_exact_option_count = 15'000'000;
constexpr std::size_t streamed_sample_stride = 3;
/// A user sees about one of this many satellites.
constexpr std::size_t satellites_per_option = 50;
constexpr Epoch max_demand_sample_count = 6;

/// The positive demand of all users, admitted or not, at the start of one epoch.
struct DemandSample {
  Epoch epoch = 0;
  std::vector<std::pair<UserId, DuplexRate>> rates;
};

/// One random epoch per stratum, because a fixed stride could alias with periodic faults.
std::vector<DemandSample> make_empty_samples(const RunContext& context) {
  const EpochSpan measured = context.measured_epochs;
  const Epoch sample_count = std::min(measured.get_length(), max_demand_sample_count);
  Random random(context.scenario.run.seed);
  std::vector<DemandSample> samples;
  for (Epoch index = 0; index < sample_count; ++index) {
    const auto offset = static_cast<Epoch>(random.draw_index(measured.get_length()));
    samples.push_back({measured.start + (index * measured.get_length() + offset) / sample_count});
  }
  return samples;
}

std::vector<DemandSample> read_demand_samples(const RunContext& context, Threading threading) {
  std::vector<DemandSample> samples = make_empty_samples(context);
  std::mutex mutex;
  run_batches(context.host_files.size(), 1, threading, [&](std::size_t host, std::size_t) {
    const UserSpan users = get_host_users(context.network, host);
    std::vector<std::array<DuplexRate, max_demand_sample_count>> rates(users.get_length());
    const std::vector<Tenure> only_tenure{
        {.file = context.host_files[host], .duty = {Time::min(), infinite_time}}};
    const std::span<const Tenure> tenures = context.get_tenures(to_id<TerminalHostId>(host));
    for (const Tenure& tenure : tenures.empty() ? only_tenure : tenures) {
      HistoryReader(*tenure.file).visit_rows<DemandRecord>([&](const DemandRecord& row) {
        // `HostRecords` throws for the row of another host.
        if (!users.contains(to_index(row.user)) || row.time < tenure.duty.start) return;
        for (std::size_t index = 0; index < samples.size(); ++index) {
          const Time time = get_epoch_start(samples[index].epoch);
          if (row.time <= time && time < tenure.duty.end)
            rates[to_index(row.user) - users.start][index] = {row.demand_bps,
                                                              row.uplink_demand_bps};
        }
      });
    }
    const std::scoped_lock lock(mutex);
    for (std::uint32_t user = users.start; user < users.end; ++user) {
      for (std::size_t index = 0; index < samples.size(); ++index) {
        if (const DuplexRate rate = rates[user - users.start][index]; rate != DuplexRate{})
          samples[index].rates.emplace_back(to_id<UserId>(user), rate);
      }
    }
  });
  return samples;
}

/// The uplink's program is that of the downlink, with demands and limits multiplied by the ratio of
/// their unit rates. It ignores the power of terminals.
struct Direction {
  std::uint32_t DuplexRate::*rate_bps = nullptr;
  double scale = 1;
};

Direction make_uplink_direction(const Network& network) {
  double ratio = network.cells.empty() ? std::numeric_limits<double>::max() : default_uplink_ratio;
  for (const ReturnCarrier& carrier : list_return_carriers(network.payloads, network.satellites))
    ratio = std::min(ratio, carrier.bandwidth_ratio);
  return {&DuplexRate::uplink_bps, ratio};
}

bounds::BackhaulLimits make_backhaul_limits(const RunContext& context, Epoch epoch, double scale) {
  bounds::BackhaulLimits limits{[&context, epoch, scale](AccessNodeId node) {
    bounds::BackhaulLimits::Node result{
        scale * static_cast<double>(to_rate_limit(context.network.get_payload(node).feeder_bps))};
    for (std::size_t index = 0; index < context.network.gateways.size(); ++index) {
      if (context.gateway_reach.get_working_epochs(node, to_id<GatewayId>(index)).contains(epoch))
        result.gateways.push_back(to_id<GatewayId>(index));
    }
    return result;
  }};
  for (const GatewaySite& gateway : context.network.gateways)
    limits.capacities_bps.push_back(scale *
                                    static_cast<double>(to_rate_limit(gateway.capacity_bps)));
  return limits;
}

double compute_flow_bound_bps(bounds::ChannelSnapshot& channel,
                              std::span<const bounds::UserDemand> users,
                              const bounds::BackhaulLimits& limits) {
  std::map<AccessNodeId, double> demands_bps;
  for (const bounds::UserDemand& user : users) {
    std::optional<AccessNodeId> previous_node;
    for (const bounds::BeamOption& option :
         channel.find_options(user.position, user.loss_db, user.fade)) {
      if (std::exchange(previous_node, option.node) != option.node)
        demands_bps[option.node] += user.rate_bps;
    }
  }
  return bounds::compute_backhaul_flow_bps(demands_bps, limits);
}

/// The result is multiplied by `direction.scale`.
double compute_sample_bound_bps(const RunContext& context, DemandSample sample, Direction direction,
                                bool is_streamed) {
  std::erase_if(sample.rates,
                [&](const auto& entry) { return entry.second.*direction.rate_bps == 0; });
  if (sample.rates.empty()) return 0;
  // The order of collection depends on the threads, and the solver's rounding on the order.
  std::ranges::sort(sample.rates, {}, [](const auto& entry) { return entry.first; });
  bounds::ChannelSnapshot channel(context.network, sample.epoch, [&](AccessNodeId node) {
    return context.operating_epochs[to_index(node)].contains(sample.epoch);
  });
  std::vector<bounds::UserDemand> users;
  users.reserve(sample.rates.size());
  for (const auto& [user, rate] : sample.rates) {
    const auto rate_bps = static_cast<std::uint32_t>(
        std::min<double>(direction.scale * (rate.*direction.rate_bps), UINT32_MAX));
    const Vec3 position = context.world.get_position(user, sample.epoch);
    users.push_back({position, get_fade(context.active_fades[sample.epoch], position),
                     context.world.get_user(user).get_lasting_loss_db(context.network), rate_bps});
  }
  const bool has_limits =
      !context.network.payloads.empty() || !context.backhaul.get_leased_rates().empty();
  const bounds::BackhaulLimits limits =
      make_backhaul_limits(context, sample.epoch, direction.scale);
  // A program that is too large is bounded by its beams and by its backhaul separately.
  const auto apply_limits = [&](double bound_bps) {
    return has_limits ? std::min(bound_bps, compute_flow_bound_bps(channel, users, limits))
                      : bound_bps;
  };
  if (is_streamed) return apply_limits(bounds::compute_streamed_traffic_bound_bps(channel, users));
  bounds::AllocationProblem problem;
  for (const bounds::UserDemand& user : users) {
    problem.add_user(channel.find_options(user.position, user.loss_db, user.fade),
                     {0, user.rate_bps});
  }
  const std::optional<double> optimum_bps =
      has_limits ? bounds::solve_backhaul_program(problem, limits) : std::nullopt;
  return optimum_bps ? *optimum_bps : apply_limits(bounds::compute_traffic_bound_bps(problem));
}

}  // namespace

void RunBounds::measure_delivered_traffic(const RunContext& context,
                                          const ServiceMeasures& service) {
  const auto get_sampled_mean = [&](const EpochSeries& series) {
    const std::vector<std::int64_t> values = series.get_values();
    double mean = 0;
    for (const Epoch epoch : sampled_epochs)
      mean += static_cast<double>(values[epoch - context.epochs.start]) / sampled_epochs.size();
    return mean;
  };
  downlink.delivered_bps = get_sampled_mean(service.delivered_bps);
  uplink.delivered_bps = get_sampled_mean(service.directions.delivered_uplink_bps);
}

RunBounds compute_run_bounds(const RunContext& context, Threading threading) {
  const std::vector<DemandSample> all_samples = read_demand_samples(context, threading);
  const std::size_t options_per_user =
      1 + context.network.satellites.size() / satellites_per_option;
  const bool is_streamed = std::ranges::any_of(all_samples, [&](const DemandSample& sample) {
    return sample.rates.size() * options_per_user > max_exact_option_count;
  });
  const std::size_t stride = is_streamed ? streamed_sample_stride : 1;
  std::vector<const DemandSample*> samples;
  for (std::size_t index = 0; index < all_samples.size(); index += stride) {
    samples.push_back(&all_samples[index]);
  }
  RunBounds result;
  const std::array directions{Direction{&DuplexRate::downlink_bps},
                              make_uplink_direction(context.network)};
  std::vector<double> bounds_bps(directions.size() * samples.size());
  run_batches(bounds_bps.size() + 1, 1, threading, [&](std::size_t index, std::size_t) {
    if (index < bounds_bps.size()) {
      const Direction direction = directions[index / samples.size()];
      bounds_bps[index] = compute_sample_bound_bps(context, *samples[index % samples.size()],
                                                   direction, is_streamed) /
                          direction.scale;
    } else {
      result.forced_link_changes_per_user_minute =
          bounds::compute_forced_link_changes(context.network, context.world);
    }
  });
  for (std::size_t index = 0; index < samples.size(); ++index) {
    result.sampled_epochs.push_back(samples[index]->epoch);
    result.downlink.bound_bps += bounds_bps[index] / samples.size();
    result.uplink.bound_bps += bounds_bps[samples.size() + index] / samples.size();
  }
  return result;
}

}  // namespace skylease::checker
