#include "checker/promises/admitted_loads.hpp"

#include <fmt/format.h>

#include <set>

#include "checker/parallel.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

using Load = AdmittedLoads::Load;
using LoadEntry = AdmittedLoads::Loads::value_type;

constexpr Epoch sample_interval_epochs = 5s / epoch_duration;
constexpr Epoch min_sample_count = 3;
constexpr Epoch max_sample_count = 24;

struct Limit {
  double max_load_ratio = 1;
  std::string_view condition;
};

constexpr Limit clear_sky_limit{1 + 1e-9, "in clear sky"};
/// Admission control samples time, so it keeps the margin only to within a few percent.
constexpr Limit margin_limit{1.05, "with the fade margin"};

void add_load(const Load& load, Load& total) {
  total.protected_bps += load.protected_bps;
  total.total_bps += load.total_bps;
  total.last_user = std::max(total.last_user, load.last_user);
}

/// Whether admission control must have tested the minimum of `epoch` at the position of `epoch`.
/// A move is never refused, so other users can overfill an area.
bool is_decided_at_position(const UserTimeline& user, Epoch epoch) {
  if (user.bookings.find_booked_epoch(epoch)) return true;
  if (!user.profile.is_moving && !user.context.world.is_external(user.id)) return true;
  const VehiclePath& path = user.channel.get_path();
  Epoch arrival_epoch = epoch;
  while (arrival_epoch > user.context.epochs.start &&
         path.get_position(arrival_epoch - 1) == path.get_position(epoch))
    --arrival_epoch;
  return std::ranges::any_of(user.admission.exchanges, [&](const Exchange& exchange) {
    const Epoch request_epoch = get_epoch(exchange.pending.start);
    // A request that a booking covers is not tested for the time after that booking.
    return arrival_epoch <= request_epoch && request_epoch < epoch &&
           !user.bookings.find_booked_epoch(request_epoch) &&
           (!exchange.repeated || user.admission.terms.held_rates_bps.get_value(request_epoch - 1) <
                                      user.get_min_rate_bps(epoch));
  });
}

/// Returns the ratio of demand to capacity on `beams` without those of `lost_node`, if each unit
/// has the price of its rate in `beams` and each user takes its cheapest beam. By duality, no
/// allocation exists if this exceeds 1. `entries` have no other beams.
double compute_load_ratio(const Network& network, std::span<const BeamQuality> beams,
                          std::span<const LoadEntry* const> entries,
                          std::optional<AccessNodeId> lost_node) {
  double capacity_bps = 0;
  for (const auto& [beam, cqi] : beams) {
    if (beam.node != lost_node)
      capacity_bps +=
          1.0 * units_per_beam * get_unit_rate_bps(cqi, network.get_bandwidth(beam.node));
  }
  double demand_bps = 0;
  for (const LoadEntry* entry : entries) {
    std::optional<double> lowest_price;
    auto priced = beams.begin();
    for (const auto& [beam, cqi] : entry->first) {
      if (beam.node == lost_node) continue;
      priced = std::ranges::find(priced, beams.end(), beam, &BeamQuality::beam);
      const Bandwidth bandwidth = network.get_bandwidth(beam.node);
      const double price =
          1.0 * get_unit_rate_bps(priced->cqi, bandwidth) / get_unit_rate_bps(cqi, bandwidth);
      lowest_price = std::min(lowest_price.value_or(price), price);
    }
    const Load& load = entry->second;
    demand_bps += lowest_price.value_or(0) * (lost_node ? load.protected_bps : load.total_bps);
  }
  return capacity_bps > 0 ? demand_bps / capacity_bps : 0;
}

/// Returns true if `compute_load_ratio` is at most 1 for every lost node. It takes one pass instead
/// of one per node, with each user's highest price and without the node of the highest capacity.
bool is_far_below_capacity(const Network& network, std::span<const BeamQuality> beams,
                           std::span<const LoadEntry* const> entries) {
  const auto get_rate_bps = [&](const BeamQuality& quality) -> double {
    return get_unit_rate_bps(quality.cqi, network.get_bandwidth(quality.beam.node));
  };
  double capacity_bps = 0;
  double node_capacity_bps = 0;
  double max_node_capacity_bps = 0;
  for (std::size_t index = 0; index < beams.size(); ++index) {
    if (index > 0 && beams[index].beam.node != beams[index - 1].beam.node) node_capacity_bps = 0;
    const double beam_capacity_bps = units_per_beam * get_rate_bps(beams[index]);
    capacity_bps += beam_capacity_bps;
    node_capacity_bps += beam_capacity_bps;
    max_node_capacity_bps = std::max(max_node_capacity_bps, node_capacity_bps);
  }
  double demand_bps = 0;
  for (const LoadEntry* entry : entries) {
    double highest_price = 0;
    auto priced = beams.begin();
    for (const BeamQuality& quality : entry->first) {
      priced = std::ranges::find(priced, beams.end(), quality.beam, &BeamQuality::beam);
      highest_price = std::max(highest_price, get_rate_bps(*priced) / get_rate_bps(quality));
    }
    demand_bps += highest_price * entry->second.total_bps;
  }
  return demand_bps < capacity_bps - max_node_capacity_bps;
}

std::optional<Violation> find_overload(const Network& network, Epoch epoch,
                                       const LoadEntry& reference,
                                       std::span<const LoadEntry* const> entries,
                                       const Limit& limit) {
  if (is_far_below_capacity(network, reference.first, entries)) return std::nullopt;
  std::set<std::optional<AccessNodeId>> lost_nodes = {std::nullopt};
  for (const BeamQuality& quality : reference.first) lost_nodes.insert(quality.beam.node);
  for (const std::optional<AccessNodeId> lost_node : lost_nodes) {
    const double ratio = compute_load_ratio(network, reference.first, entries, lost_node);
    if (ratio <= limit.max_load_ratio) continue;
    return Violation{
        get_epoch_start(epoch), reference.second.last_user, lost_node,
        fmt::format("the minimums that were admitted under the user's {} beams need at least "
                    "{:.1f}% of their capacity {}{}",
                    reference.first.size(), 100 * ratio, limit.condition,
                    lost_node ? ", if this access node fails" : "")};
  }
  return std::nullopt;
}

std::vector<Violation> list_overloads(const Network& network, Epoch epoch,
                                      const AdmittedLoads::Loads& loads, const Limit& limit) {
  std::map<BeamId, std::vector<const LoadEntry*>> entries_by_first_beam;
  std::map<BeamId, std::int64_t> rates_bps_by_first_beam;
  for (const LoadEntry& entry : loads) {
    entries_by_first_beam[entry.first.front().beam].push_back(&entry);
    rates_bps_by_first_beam[entry.first.front().beam] += entry.second.total_bps;
  }
  std::map<std::vector<BeamId>, const LoadEntry*> largest_entries;
  for (const LoadEntry& entry : loads) {
    std::vector<BeamId> beams;
    std::int64_t max_rate_bps = 0;
    for (const BeamQuality& quality : entry.first)
      max_rate_bps += rates_bps_by_first_beam[beams.emplace_back(quality.beam)];
    const bool fits_any_beam = std::ranges::all_of(beams, [&](BeamId beam) {
      return max_rate_bps <=
             std::int64_t{units_per_beam} * get_unit_rate_bps(1, network.get_bandwidth(beam.node));
    });
    if (fits_any_beam) continue;
    const LoadEntry*& largest = largest_entries[std::move(beams)];
    if (!largest || largest->second.total_bps < entry.second.total_bps) largest = &entry;
  }
  std::vector<Violation> overloads;
  for (const auto& [beams, reference] : largest_entries) {
    std::vector<const LoadEntry*> confined;
    for (const BeamId beam : beams) {
      for (const LoadEntry* entry : entries_by_first_beam[beam]) {
        if (std::ranges::includes(beams, entry->first, {}, {}, &BeamQuality::beam))
          confined.push_back(entry);
      }
    }
    if (auto overload = find_overload(network, epoch, *reference, confined, limit))
      overloads.push_back(std::move(*overload));
  }
  return overloads;
}

void move_loads(AdmittedLoads::Loads& loads, AdmittedLoads::Loads& total) {
  total.merge(loads);
  for (const auto& [beams, load] : loads) add_load(load, total[beams]);
}

}  // namespace

void AdmittedLoads::add_user(const UserTimeline& user) {
  const EpochSpan epochs = user.context.epochs;
  if (!user.has_minimum() || epochs.get_length() < min_sample_count) return;
  const Epoch sample_count =
      std::clamp((epochs.get_length() + sample_interval_epochs - 1) / sample_interval_epochs,
                 min_sample_count, max_sample_count);
  for (Epoch index = 1; index <= sample_count; ++index) {
    const Epoch epoch = epochs.start + epochs.get_length() * index / sample_count - 1;
    if (!user.guaranteed.contains(epoch) || !is_decided_at_position(user, epoch)) continue;
    const std::vector<BeamQuality> beams = user.channel.list_clear_sky_beams(epoch);
    if (beams.empty()) continue;
    const std::int64_t rate_bps = user.get_min_rate_bps(epoch);
    const Load load{user.is_protected() ? rate_bps : 0, rate_bps, user.id};
    const double margin_db = user.context.scenario.tunables.fade_margin_db;
    Sample& sample = samples_[epoch];
    add_load(load, sample.clear_sky[beams]);
    add_load(load, sample.with_margin[user.channel.list_attenuated_beams(epoch, margin_db)]);
  }
}

void AdmittedLoads::merge_loads(AdmittedLoads&& other) {
  for (auto& [epoch, sample] : other.samples_) {
    move_loads(sample.clear_sky, samples_[epoch].clear_sky);
    move_loads(sample.with_margin, samples_[epoch].with_margin);
  }
}

void AdmittedLoads::check_capacity(const Network& network, Threading threading,
                                   ViolationLog& log) const {
  std::vector<std::vector<Violation>> clear_sky(samples_.size());
  std::vector<std::vector<Violation>> with_margin(samples_.size());
  run_batches(2 * samples_.size(), 1, threading, [&](std::size_t task, std::size_t) {
    const auto& [epoch, sample] = *std::next(samples_.begin(), std::ptrdiff_t(task / 2));
    if (task % 2 == 0) {
      clear_sky[task / 2] = list_overloads(network, epoch, sample.clear_sky, clear_sky_limit);
    } else {
      with_margin[task / 2] = list_overloads(network, epoch, sample.with_margin, margin_limit);
    }
  });
  for (std::size_t index = 0; index < samples_.size(); ++index) {
    for (Violation& overload : clear_sky[index].empty() ? with_margin[index] : clear_sky[index])
      log.add_violation(ViolationKind::overcommit, std::move(overload));
  }
}

}  // namespace skylease::checker
