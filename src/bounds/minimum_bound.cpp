#include "bounds/minimum_bound.hpp"

#include <tbb/parallel_for.h>

#include <set>

#include "bounds/backhaul_bound.hpp"
#include "bounds/channel_snapshot.hpp"
#include "core/tbb_sanitizer_limit.hpp"
#include "radio/link_budget.hpp"
#include "topology/backhaul.hpp"

namespace skylease::bounds {
namespace {

constexpr Epoch grid_epochs = 20;
constexpr double max_orbit_s = 3 * 3600;
/// Of the instants with the least total capacity, these many are solved without a failure. So is a
/// coarse grid, because the bottleneck of a wide area need not show in its total.
constexpr std::size_t screened_instant_count = 40;
constexpr Epoch coarse_grid_epochs = 20 * grid_epochs;
/// A longer horizon has both for each of its orbits, up to this many.
constexpr Epoch max_orbit_factor = 4;
/// Of those, these many are solved for every failure.
constexpr std::size_t tightest_instant_count = 5;
constexpr double unconstrained = std::numeric_limits<double>::infinity();

struct Link {
  std::size_t class_index = 0;
  BeamOption option;
  double units_per_user = 0;

  double get_rate_bps() const {
    return units_per_user * get_unit_rate_bps(option.cqi, option.bandwidth);
  }
};

/// What can serve the classes at one instant.
struct Links {
  std::vector<Link> rows;
  std::optional<BackhaulLimits> backhaul;  ///< Absent if the network has no limit.

  bool empty() const { return rows.empty(); }
};

enum class Ratio { same, any };

BackhaulLimits make_backhaul_limits(const Network& network, Epoch epoch) {
  const auto to_limit = [](std::optional<std::uint64_t> rate_bps) {
    return rate_bps ? static_cast<double>(*rate_bps) : std::numeric_limits<double>::max();
  };
  BackhaulLimits limits{[&network, epoch, to_limit](AccessNodeId node) {
    return BackhaulLimits::Node{to_limit(get_feeder_bps(network, node)),
                                list_reachable_gateways(network, node, epoch)};
  }};
  for (const GatewaySite& gateway : network.gateways)
    limits.capacities_bps.push_back(to_limit(gateway.capacity_bps));
  return limits;
}

Links find_links(const Network& network, std::span<const MinimumClass> classes, Epoch epoch) {
  ChannelSnapshot channel(network, epoch);
  Links links;
  if (has_backhaul_limits(network)) links.backhaul = make_backhaul_limits(network, epoch);
  for (std::size_t index = 0; index < classes.size(); ++index) {
    const MinimumClass& users = classes[index];
    if (users.weight == 0) continue;
    for (const BeamOption& option : channel.find_options(users.position, users.loss_db, {})) {
      links.rows.push_back(
          {index, option,
           1.0 * get_required_units(users.min_rate_bps, option.cqi, option.bandwidth)});
    }
  }
  return links;
}

double sum_weights(std::span<const MinimumClass> classes) {
  double total_weight = 0;
  for (const MinimumClass& users : classes) total_weight += users.weight;
  return total_weight;
}

/// At any ratio, each beam serves the class of which it holds the most. Uncovered classes need
/// nothing, and keep their share of the total, as at the same ratio.
double count_users_at_any_ratio(const Links& links, std::span<const MinimumClass> classes) {
  boost::unordered_flat_map<std::uint32_t, double> beam_user_counts;
  std::vector<bool> is_covered(classes.size());
  std::map<AccessNodeId, double> node_demands_bps;
  const double min_rate_bps = std::ranges::min(links.rows, {}, &Link::get_rate_bps).get_rate_bps();
  double total = 0;
  for (const Link& link : links.rows) {
    double& user_count = beam_user_counts[link.option.get_beam_key()];
    const double gain = std::max(0.0, units_per_beam / link.units_per_user - user_count);
    user_count += gain;
    total += gain;
    is_covered[link.class_index] = true;
    if (links.backhaul) node_demands_bps[link.option.node] += gain * min_rate_bps;
  }
  if (links.backhaul)
    total = compute_backhaul_flow_bps(node_demands_bps, *links.backhaul) / min_rate_bps;
  double covered_weight = 0;
  for (std::size_t index = 0; index < classes.size(); ++index) {
    if (is_covered[index]) covered_weight += classes[index].weight;
  }
  return total * (sum_weights(classes) / covered_weight);
}

double count_users_at_same_ratio(const Links& links, std::span<const MinimumClass> classes) {
  const double total_weight = sum_weights(classes);
  const BackhaulLimits limits = links.backhaul.value_or(BackhaulLimits{});
  BackhaulProgram backhaul(limits);
  LinearProgram& program = backhaul.program;
  const int total_column = program.add_column(1);
  boost::unordered_flat_map<std::size_t, int> class_rows;
  boost::unordered_flat_map<std::uint32_t, int> beam_rows;
  for (const Link& link : links.rows) {
    const auto [class_row, is_new_class] = class_rows.try_emplace(link.class_index);
    if (is_new_class) {
      class_row->second = program.add_row(0);
      program.add_coefficient(class_row->second, total_column,
                              classes[link.class_index].weight / total_weight);
    }
    const auto [beam_row, is_new_beam] = beam_rows.try_emplace(link.option.get_beam_key());
    if (is_new_beam) beam_row->second = program.add_row(units_per_beam);
    const int column = program.add_column(0);
    program.add_coefficient(class_row->second, column, -1);
    program.add_coefficient(beam_row->second, column, link.units_per_user);
    if (links.backhaul) backhaul.add_load(link.option.node, column, link.get_rate_bps());
  }
  return program.find_maximum().objective;
}

double count_users(const Links& links, std::span<const MinimumClass> classes, Ratio ratio) {
  if (links.empty()) return unconstrained;
  return ratio == Ratio::any ? count_users_at_any_ratio(links, classes)
                             : count_users_at_same_ratio(links, classes);
}

std::vector<Links> screen_instants(const Network& network, std::span<const MinimumClass> classes,
                                   Duration horizon) {
  double orbit_s = 0;
  for (const Satellite& satellite : network.satellites)
    orbit_s = std::clamp(get_period_s(satellite.get_orbit(0s)), orbit_s, max_orbit_s);
  const Epoch orbit_epochs = get_epoch(from_seconds(orbit_s));
  const Epoch end_epoch = orbit_epochs > 0 ? std::max(orbit_epochs, get_epoch(horizon)) : 0;
  const Epoch orbit_count = orbit_epochs > 0 ? end_epoch / orbit_epochs : 1;
  const Epoch orbit_factor = std::min(orbit_count, max_orbit_factor);
  std::vector<std::pair<double, Epoch>> ranking(end_epoch / grid_epochs + 1);
  tbb::parallel_for(std::size_t{0}, ranking.size(), [&](std::size_t index) {
    const Epoch epoch = static_cast<Epoch>(index) * grid_epochs;
    ranking[index] = {count_users(find_links(network, classes, epoch), classes, Ratio::any), epoch};
  });
  std::ranges::sort(ranking);
  std::vector<Links> instants;
  for (std::size_t rank = 0; rank < ranking.size(); ++rank) {
    const Epoch epoch = ranking[rank].second;
    if (rank < screened_instant_count * orbit_factor ||
        epoch % (coarse_grid_epochs * (orbit_count / orbit_factor)) == 0) {
      instants.push_back(find_links(network, classes, epoch));
    }
  }
  return instants;
}

/// Returns `links` after the loss of each gateway that they can use. As in admission control, a
/// class needs nothing if that leaves it no access node.
std::vector<Links> list_gateway_failures(const Links& links) {
  if (!links.backhaul) return {};
  std::map<AccessNodeId, std::vector<GatewayId>> gateways_by_node;
  std::set<GatewayId> gateways;
  for (const Link& link : links.rows) {
    const auto [entry, is_new] = gateways_by_node.try_emplace(link.option.node);
    if (is_new) entry->second = links.backhaul->describe_node(link.option.node).gateways;
    gateways.insert(entry->second.begin(), entry->second.end());
  }
  std::vector<Links> failures;
  for (const GatewayId gateway : gateways) {
    Links& failure = failures.emplace_back(links);
    failure.backhaul->capacities_bps[to_index(gateway)] = 0;
    std::erase_if(failure.rows, [&](const Link& link) {
      return gateways_by_node.at(link.option.node) == std::vector{gateway};
    });
  }
  return failures;
}

double count_users_in_worst_case(const std::vector<Links>& instants,
                                 std::span<const MinimumClass> classes, Ratio ratio) {
  std::vector<std::pair<double, std::size_t>> ranking;
  for (std::size_t index = 0; index < instants.size(); ++index) {
    ranking.emplace_back(count_users(instants[index], classes, ratio), index);
  }
  std::ranges::sort(ranking);
  ranking.resize(std::min(ranking.size(), tightest_instant_count));
  double worst_count = ranking.front().first;
  for (const auto& [intact_count, index] : ranking) {
    std::set<AccessNodeId> nodes;
    for (const Link& link : instants[index].rows) nodes.insert(link.option.node);
    for (const AccessNodeId failed_node : nodes) {
      Links links = instants[index];
      std::erase_if(links.rows, [&](const Link& link) { return link.option.node == failed_node; });
      worst_count = std::min(worst_count, count_users(links, classes, ratio));
    }
    for (const Links& links : list_gateway_failures(instants[index]))
      worst_count = std::min(worst_count, count_users(links, classes, ratio));
  }
  return worst_count == unconstrained ? 0 : worst_count;
}

}  // namespace

double compute_growth_bound(const Network& network,
                            const std::function<std::vector<MinimumClass>(Epoch)>& get_classes,
                            Duration duration) {
  std::vector<std::pair<double, Epoch>> ranking(get_epoch(duration) / grid_epochs);
  const auto solve_instant = [&](std::pair<double, Epoch>& instant, bool has_failure) {
    const std::vector<MinimumClass> classes = get_classes(instant.second);
    const Links links = find_links(network, classes, instant.second);
    instant.first = links.empty() ? unconstrained
                    : has_failure ? count_users_in_worst_case({links}, classes, Ratio::same)
                                  : count_users(links, classes, Ratio::same);
    if (!links.empty()) instant.first /= sum_weights(classes);
  };
  tbb::parallel_for(std::size_t{0}, ranking.size(), [&](std::size_t index) {
    ranking[index].second = static_cast<Epoch>(index) * grid_epochs;
    solve_instant(ranking[index], /*has_failure=*/false);
  });
  std::ranges::sort(ranking);
  ranking.resize(std::min(ranking.size(), screened_instant_count));
  for (auto& instant : ranking) solve_instant(instant, /*has_failure=*/true);
  return std::ranges::min(ranking).first;
}

MinimumBound compute_minimum_bound(const Network& network, std::span<const MinimumClass> classes,
                                   Duration horizon) {
  const std::vector<Links> instants = screen_instants(network, classes, horizon);
  const double any_ratio_count = count_users_in_worst_case(instants, classes, Ratio::any);
  // The two searches try failures at different instants, and the relaxation bounds both counts.
  return {std::min(any_ratio_count, count_users_in_worst_case(instants, classes, Ratio::same)),
          any_ratio_count};
}

}  // namespace skylease::bounds
