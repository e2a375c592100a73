#include "plan_quality.hpp"

#include <fmt/core.h>

#include <cmath>
#include <future>
#include <numeric>

#include "bounds/allocation_bounds.hpp"
#include "bounds/channel_snapshot.hpp"
#include "percentile.hpp"
#include "protocol/rows.hpp"
#include "radio/link_budget.hpp"

namespace skylease::benchmarks {
namespace {

using bounds::BeamOption;
using scheduler::PlannedLink;
using scheduler::UserState;

constexpr Epoch plan_lead_epochs = 2;
/// Stands for the rate of an unserved user in the geometric mean.
constexpr double unserved_rate_bps = 1000;

std::uint32_t get_beam_key(const PlannedLink& link) {
  return BeamOption{link.node, link.lease.beam}.get_beam_key();
}

double get_share_units(const Lease& lease, double level) {
  return std::clamp<double>(level, lease.floor_units, lease.cap_units);
}

double compute_water_level(std::span<const Lease> leases) {
  constexpr int bisection_count = 30;
  double low = 0;
  double high = units_per_beam;
  for (int step = 0; step < bisection_count; ++step) {
    const double level = (low + high) / 2;
    double used_units = 0;
    for (const Lease& lease : leases) used_units += get_share_units(lease, level);
    (used_units > units_per_beam ? high : low) = level;
  }
  return low;
}

std::vector<double> compute_water_levels(const scheduler::Planner& planner,
                                         const Network& network) {
  std::vector<std::vector<Lease>> leases(network.get_access_node_count() * default_beam_count);
  for (std::uint32_t index = 0; index < network.user_count; ++index) {
    for (const PlannedLink& link : planner.find_user(to_id<UserId>(index))->links) {
      if (link.lease.cap_units > 0) leases[get_beam_key(link)].push_back(link.lease);
    }
  }
  std::vector<double> levels(leases.size());
  std::ranges::transform(leases, levels.begin(), compute_water_level);
  return levels;
}

double compute_rate_bps(const UserState& user, std::span<const BeamOption> true_options,
                        std::span<const double> levels) {
  double rate_bps = 0;
  for (const PlannedLink& link : user.links) {
    const std::uint32_t key = get_beam_key(link);
    const auto option = std::ranges::find(true_options, key, &BeamOption::get_beam_key);
    if (link.carries_traffic() && option != true_options.end() && option->cqi >= link.lease.cqi) {
      rate_bps += get_share_units(link.lease, levels[key]) *
                  get_unit_rate_bps(link.lease.cqi, option->bandwidth);
    }
  }
  return std::min<double>(rate_bps, user.get_offered_rate_bps());
}

std::vector<BeamOption> find_safe_options(double loss_db, const TileView& view,
                                          std::vector<BeamOption> options) {
  for (const BeamPass& pass : view.passes) {
    for (BeamOption& option : options) {
      if (option.node != pass.access_node || option.beam != pass.beam) continue;
      option.cqi = std::clamp<Cqi>(get_cqi(pass.min_snr_db - loss_db), 1, option.cqi);
    }
  }
  return options;
}

/// Calls `visit(user, true_options, rate_bps)` for each user that some beam can serve.
template <typename Visitor>
void visit_covered_users(const scheduler::Planner& planner, const World& world,
                         const Network& network, Epoch epoch, Visitor visit) {
  const Epoch grant_epoch = epoch + plan_lead_epochs;
  const std::vector<double> levels = compute_water_levels(planner, network);
  const std::vector<ActiveFade> fades = world.get_active_fades(grant_epoch);
  bounds::ChannelSnapshot channel(network, grant_epoch);
  for (std::uint32_t index = 0; index < network.user_count; ++index) {
    const UserState& user = *planner.find_user(to_id<UserId>(index));
    const Vec3 position = world.get_position(user.id, grant_epoch);
    const std::vector<BeamOption>& options = channel.find_options(
        position, world.get_user(user.id).shadowing_db, get_fade(fades, position));
    if (!options.empty()) visit(user, options, compute_rate_bps(user, options, levels));
  }
}

void check_leases(const scheduler::Planner& planner, const Network& network,
                  std::uint64_t expected_digest) {
  std::vector<int> floor_units(network.get_access_node_count() * default_beam_count);
  std::uint64_t digest = 0;
  for (std::uint32_t index = 0; index < network.user_count; ++index) {
    const auto user = to_id<UserId>(index);
    for (const PlannedLink& link : planner.find_user(user)->links) {
      floor_units[get_beam_key(link)] += link.lease.floor_units;
      digest += hash_lease({user, link.lease});
    }
  }
  if (digest != expected_digest) {
    throw std::logic_error("the planned leases differ from the sum of the delivered changes");
  }
  if (const int units = std::ranges::max(floor_units); units > units_per_beam) {
    throw std::logic_error(fmt::format("the floors of one beam sum to {} units", units));
  }
}

}  // namespace

PlanSample sample_plan(const scheduler::Planner& planner, const World& world,
                       const Network& network, Epoch epoch, double fade_margin_db) {
  CoverageCache coverage(network);
  PlanSample sample;
  std::vector<std::int64_t> cap_units(network.get_access_node_count() * default_beam_count);
  const auto add_user = [&](const UserState& user, const std::vector<BeamOption>& options,
                            double rate_bps) {
    if (user.get_offered_rate_bps() == 0) return;
    for (const PlannedLink& link : user.links) {
      cap_units[get_beam_key(link)] += link.lease.cap_units;
    }
    // Only the minimums that the plan meets are floors, which keeps the problem feasible.
    const bounds::RateRange range{rate_bps >= user.terms.min_rate_bps ? user.terms.min_rate_bps : 0,
                                  user.get_offered_rate_bps()};
    sample.rates_bps.push_back(rate_bps);
    sample.offered_bps += range.cap_bps;
    sample.true_problem.add_user(options, range);
    const TileView& view = coverage.get_view(user.tile, epoch);
    sample.safe_problem.add_user(find_safe_options(user.satellite_loss_db, view, options), range);
    const double margin_db = user.has_minimum() ? fade_margin_db : 0;
    sample.margin_problem.add_user(
        find_safe_options(user.satellite_loss_db + margin_db, view, options), range);
  };
  visit_covered_users(planner, world, network, epoch, add_user);
  for (const std::int64_t units : cap_units) {
    sample.used_beam_count += units > 0;
    sample.full_beam_count += units >= units_per_beam;
  }
  return sample;
}

void check_plan(const scheduler::Planner& planner, const World& world, const Network& network,
                Epoch epoch, std::uint64_t lease_digest) {
  check_leases(planner, network, lease_digest);
  int unserved_count = 0;
  int below_minimum_count = 0;
  int missing_link_count = 0;
  const auto check_user = [&](const UserState& user, const std::vector<BeamOption>& options,
                              double rate_bps) {
    unserved_count += user.get_offered_rate_bps() > 0 && rate_bps == 0;
    below_minimum_count += rate_bps < user.terms.min_rate_bps;
    const bool needs_standby =
        user.terms.max_links > 1 && options.front().node != options.back().node;
    const auto is_covering = [&](const PlannedLink& link) {
      return std::ranges::count(options, link.node, &BeamOption::node) > 0;
    };
    missing_link_count += std::ranges::count_if(user.links, is_covering) < (needs_standby ? 2 : 1);
  };
  visit_covered_users(planner, world, network, epoch, check_user);
  fmt::print("  {:<18} {} users unserved, {} below their minimum, {} short of a link\n", "check",
             unserved_count, below_minimum_count, missing_link_count);
}

void print_plan_quality(const PlanSample& sample) {
  const std::vector<double>& rates_bps = sample.rates_bps;
  if (rates_bps.empty()) return fmt::print("no user has both demand and coverage\n");
  const auto start_bound = [](const bounds::AllocationProblem& problem) {
    return std::async(std::launch::async, bounds::compute_log_rate_bound, std::cref(problem));
  };
  auto true_bound = start_bound(sample.true_problem);
  auto safe_bound = start_bound(sample.safe_problem);
  auto margin_bound = start_bound(sample.margin_problem);
  const double traffic_bound_bps = bounds::compute_traffic_bound_bps(sample.true_problem);

  double log_sum = 0;
  for (const double rate_bps : rates_bps) {
    log_sum += std::log(rate_bps > 0 ? rate_bps : unserved_rate_bps);
  }
  const auto to_mean_kbps = [&](double sum) { return std::exp(sum / rates_bps.size()) / 1e3; };
  fmt::print("active users         {}, of which {} unserved\n", rates_bps.size(),
             std::ranges::count(rates_bps, 0));
  fmt::print("used beams           {}, of which {} full\n", sample.used_beam_count,
             sample.full_beam_count);
  fmt::print("geometric mean rate  {:.2f} kbit/s\n", to_mean_kbps(log_sum));
  for (const auto& [name, bound] : {std::pair("true channel", true_bound.get()),
                                    {"safe modulations", safe_bound.get()},
                                    {"with fade margins", margin_bound.get()}}) {
    fmt::print("  {:<18} {:.2f}% below the dual bound of {:.2f} kbit/s\n", name,
               100 * (1 - to_mean_kbps(log_sum) / to_mean_kbps(bound)), to_mean_kbps(bound));
  }
  fmt::print("5th-percentile rate  {:.1f} kbit/s\n", get_percentile(rates_bps, 5) / 1e3);
  const double traffic_bps = std::reduce(rates_bps.begin(), rates_bps.end());
  fmt::print(
      "traffic              {:.2f} Gbit/s, {:.2f}% of the LP bound of {:.2f}; {:.2f} offered\n",
      traffic_bps / 1e9, 100 * traffic_bps / traffic_bound_bps, traffic_bound_bps / 1e9,
      sample.offered_bps / 1e9);
}

}  // namespace skylease::benchmarks
