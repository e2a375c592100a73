#include "world/demand.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace skylease::traffic {
namespace {

/// Returns an exponential variate with mean 1.
double draw_exponential(Random& random) { return -std::log(1 - random.draw_uniform()); }

double draw_burst_rate_kbps(const PopulationSpec& spec, Random& random) {
  if (spec.demand_distribution == DemandDistribution::fixed) return spec.demand_kbps;
  const double scale_kbps = spec.demand_kbps * (spec.pareto_shape - 1) / spec.pareto_shape;
  return scale_kbps * std::exp(draw_exponential(random) / spec.pareto_shape);
}

void draw_rate(const PopulationSpec& spec, DemandState& demand) {
  const double burst_kbps = demand.is_on ? draw_burst_rate_kbps(spec, demand.random) : 0;
  demand.burst_bps = to_rate_bps(burst_kbps);
  demand.rate_bps = std::max(demand.burst_bps, demand.min_rate_bps);
}

Duration draw_interval_length(const PopulationSpec& spec, DemandState& demand) {
  const double mean_s = demand.is_on ? spec.on_s : spec.off_s;
  const double factor = spec.activity == Activity::periodic ? 1 : draw_exponential(demand.random);
  // The history has millisecond resolution, in which two changes of one user must not coincide.
  return std::max<Duration>(from_seconds(mean_s * factor), 1ms);
}

void set_periodic_phase(const PopulationSpec& spec, Time time, DemandState& demand) {
  const Time first_start = from_seconds(spec.activity_start_s);
  if (time < first_start) {
    demand.is_on = false;
    demand.next_change = first_start;
    return;
  }
  const Duration on_length = from_seconds(spec.on_s);
  const Duration period = on_length + from_seconds(spec.off_s);
  const Duration phase = (time - first_start) % period;
  demand.is_on = phase < on_length;
  demand.next_change = time - phase + (demand.is_on ? on_length : period);
}

/// A user without off intervals stays in its first on interval.
void finish_interval_start(const PopulationSpec& spec, DemandState& demand) {
  if (demand.is_on && spec.off_s == 0) demand.next_change = infinite_time;
  draw_rate(spec, demand);
}

}  // namespace

std::uint32_t to_rate_bps(double rate_kbps) {
  constexpr double max_rate_bps = std::numeric_limits<std::uint32_t>::max();
  return static_cast<std::uint32_t>(std::min(std::round(rate_kbps * 1000), max_rate_bps));
}

void start_first_interval(const PopulationSpec& spec, Time time, DemandState& demand) {
  switch (spec.activity) {
    case Activity::always:
      demand.is_on = true;
      demand.next_change = infinite_time;
      break;
    case Activity::periodic:
      set_periodic_phase(spec, time, demand);
      break;
    case Activity::exponential:
      // Intervals are memoryless, so drawing the state alone makes the process stationary.
      demand.is_on = demand.random.draw_bernoulli(spec.on_s / (spec.on_s + spec.off_s));
      demand.next_change = time + draw_interval_length(spec, demand);
      break;
  }
  finish_interval_start(spec, demand);
}

void start_next_interval(const PopulationSpec& spec, DemandState& demand) {
  if (demand.next_change == infinite_time) return;
  demand.is_on = !demand.is_on;
  demand.next_change += draw_interval_length(spec, demand);
  finish_interval_start(spec, demand);
}

std::uint32_t get_uplink_burst_bps(const PopulationSpec& spec, const DemandState& demand) {
  if (!demand.is_on || spec.uplink_demand_kbps == 0) return 0;
  const double scale = spec.demand_kbps > 0 ? demand.burst_bps / (1000 * spec.demand_kbps) : 1;
  return to_rate_bps(scale * spec.uplink_demand_kbps);
}

}  // namespace skylease::traffic
