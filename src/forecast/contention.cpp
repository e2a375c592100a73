#include "forecast/contention.hpp"

#include <set>

namespace skylease::forecast {
namespace {

/// Clusters are split until they move the load by no more than this on average.
constexpr double max_mean_displacement_km = 0.5;
/// Limits on the product of the satellites in view and the clusters or the resulting samples. With
/// few satellites capacity varies most, and a scan can afford the most detail.
constexpr std::size_t max_cluster_link_count = 400;
constexpr std::size_t max_sample_link_count = 1000;
constexpr int min_budgeted_satellite_count = 5;
constexpr std::size_t samples_per_cluster = 8;

/// Beams extend 3.1 s beyond their cells, so a shortage that starts or ends at the edge of a beam
/// shows in the primary beams for longer than this.
constexpr Epoch coarse_step_epochs = 30;
constexpr Epoch fine_step_epochs = 8;
constexpr std::size_t max_short_period_count = 1000;
constexpr int sharing_iteration_count = 4;
/// Keeps the weight of a cluster without usable links finite.
constexpr float min_weighted_ratio = 1e-3F;

constexpr std::size_t max_screening_cluster_count = 8;
/// In-line events last for whole intervals, so this step misses none.
constexpr Epoch screening_step_epochs = avoidance_interval_epochs;
constexpr std::size_t screened_instant_count = 400;
/// The periods of the later orbits with the fewest satellites that skip the screening.
constexpr std::size_t max_later_period_count = 400;

/// Joins the overlapping passes of each satellite, in any number of lists.
class PassUnion {
 public:
  void add_passes(std::span<const Pass> passes) {
    for (const Pass& pass : passes) {
      std::vector<Pass>& joined = passes_by_satellite_[pass.satellite];
      const auto next = std::ranges::lower_bound(joined, pass.rise_epoch, {}, &Pass::set_epoch);
      if (next == joined.end() || pass.set_epoch < next->rise_epoch) {
        joined.insert(next, pass);
        continue;
      }
      const auto end = std::ranges::upper_bound(joined, pass.set_epoch, {}, &Pass::rise_epoch);
      next->rise_epoch = std::min(next->rise_epoch, pass.rise_epoch);
      next->set_epoch = std::max(std::prev(end)->set_epoch, pass.set_epoch);
      joined.erase(next + 1, end);
    }
  }

  PassTable make_table() const {
    std::vector<Pass> passes;
    for (const auto& [satellite, joined] : passes_by_satellite_)
      passes.insert(passes.end(), joined.begin(), joined.end());
    return PassTable(std::move(passes));
  }

 private:
  boost::unordered_flat_map<AccessNodeId, std::vector<Pass>> passes_by_satellite_;
};

/// The weights of the clusters that share each beam, feeder and gateway.
class WeightSums {
 public:
  void reset(const Network& network, const LocalSky& sky) {
    beams_.assign(sky.get_satellite_count() * sky.get_routes().beams_per_slot, 0);
    feeders_.assign(sky.get_routes().by_slot.size(), 0);
    gateways_.assign(feeders_.empty() ? 0 : network.gateways.size(), 0);
  }

  void add_weight(TileLinks links, float weight) {
    for (const TileLink& link : links) beams_[link.beam_index] += weight;
    if (links.routes == nullptr) return;
    for (const TileLink& link : links) feeders_[links.get_slot(link)] += weight;
    for (const GatewayId gateway : list_gateways(links)) gateways_[to_index(gateway)] += weight;
  }

  /// Returns what the share of one cluster carries after a failure.
  double get_capacity(TileLinks links, const Efficiency& efficiency, float weight) const {
    const auto get_units = [&](const TileLink& link) {
      return units_per_beam * weight / beams_[link.beam_index];
    };
    if (links.routes == nullptr)
      return sum_capacity(links, efficiency, Constraint::minimums, get_units);
    const auto get_feeder_kbps = [&](const TileLink& link) {
      return links.get_route(link).feeder_kbps * weight / feeders_[links.get_slot(link)];
    };
    const auto get_gateway_kbps = [&](GatewayId gateway) {
      return links.get_gateway_kbps(gateway) * weight / gateways_[to_index(gateway)];
    };
    return RouteRoom(links, efficiency, Constraint::minimums, get_units, get_feeder_kbps,
                     get_gateway_kbps)
        .get_capacity();
  }

  /// The same for the tightest of the restrictions of `account`, scaled to its restricted load.
  double get_restricted_capacity(TileLinks links, const TileAccount& account, float weight) {
    double capacity = std::numeric_limits<float>::max();
    const double total_load = account.get_restricted_load();
    for (const Restriction& restriction : account.quota.restricted.restrictions) {
      const double load = account.get_restricted_load(restriction.placement);
      if (load <= 0) continue;
      const TileLinks usable_links = filter_.select_links(links, restriction.placement.min_bin);
      if (!survives_failures(usable_links, links)) return 0;
      capacity = std::min(
          capacity, get_capacity(usable_links, restriction.efficiency, weight) * total_load / load);
    }
    return capacity;
  }

 private:
  LinkFilter filter_;
  std::vector<float> beams_;
  std::vector<float> feeders_;  ///< By slot.
  std::vector<float> gateways_;
};

}  // namespace

ContentionScan::ContentionScan(const Network& network, ForecastWindow& window,
                               AccountTable& accounts, const Vec3& centre, Epoch epoch)
    : network_(network),
      window_(window),
      accounts_(accounts),
      centre_(centre),
      start_epoch_(epoch),
      grid_end_epoch_(window.get_end_epoch()),
      end_epoch_(std::max(grid_end_epoch_, window.get_later_orbits().get_end_epoch())) {
  for (const TileAccount* account : accounts.find_accounts_within(centre, competitor_radius_km)) {
    highest_min_bin_ =
        std::max(highest_min_bin_, account->quota.restricted.get_highest_min_bin(account->demand));
  }
  const std::vector<Period> periods = window.find_passes(centre, epoch).periods;
  median_satellite_count_ =
      std::max(min_budgeted_satellite_count,
               periods.empty() ? 0 : periods[periods.size() / 2].satellite_count);
  if (get_interval_start(end_epoch_ - 1) <= grid_end_epoch_) {
    start_grid({});
    return;
  }
  screening_key_ = make_screening_key();
  if (const std::vector<Epoch>* epochs = window.get_screening_cache().find_epochs(screening_key_)) {
    start_grid(*epochs);
  } else {
    start_screening();
  }
}

ScreeningCache::Key ContentionScan::make_screening_key() const {
  ScreeningCache::Key key{get_tile(centre_), window_.get_later_orbits().get_revision(),
                          highest_min_bin_};
  double total_load = 0;
  for (const TileAccount* account : accounts_.find_accounts_within(centre_, competitor_radius_km))
    total_load += key.load_shares[account->tile] = account->get_required();
  std::erase_if(key.load_shares, [](const auto& entry) { return entry.second == 0; });
  for (auto& [tile, load] : key.load_shares) load /= total_load;
  return key;
}

void ContentionScan::start_screening() {
  for (Epoch instant = get_interval_start(end_epoch_ - 1); instant > grid_end_epoch_;
       instant -= screening_step_epochs)
    pending_epochs_.push_back(instant);
  clusters_ = make_clusters(max_screening_cluster_count);
  PassUnion passes;
  for (const Cluster& cluster : clusters_)
    passes.add_passes(window_.get_later_orbits().list_passes(cluster.account->centre));
  passes_ = passes.make_table();
}

void ContentionScan::start_grid(std::vector<Epoch> screened_epochs) {
  round_ = Round::grid;
  clusters_ = make_clusters(1 + max_cluster_link_count / median_satellite_count_);
  max_sample_count_ = std::min(samples_per_cluster * clusters_.size(),
                               1 + max_sample_link_count / median_satellite_count_);
  pending_epochs_ = std::move(screened_epochs);
  // The first orbit can have rolled over some of them.
  std::erase_if(pending_epochs_, [&](Epoch epoch) { return epoch <= grid_end_epoch_; });
  for (Epoch instant = grid_end_epoch_; instant >= start_epoch_; instant -= coarse_step_epochs)
    pending_epochs_.push_back(instant);
  PassUnion passes;
  const auto add_schedule = [&](const PassSchedule& schedule, std::size_t max_period_count,
                                Epoch max_period_epochs) {
    passes.add_passes(schedule.passes.get_passes());
    // Each instant must stand for one step of a grid if a share of the time is ignored.
    if (window_.get_horizon().ignored_time_share > 0) return;
    // A grid can miss a short period between one satellite's set and another's rise.
    std::size_t remaining_count = max_period_count / clusters_.size();
    for (const Period& period : schedule.periods) {
      if (remaining_count == 0) break;
      if (period.is_local_minimum && period.end_epoch - period.start_epoch < max_period_epochs) {
        --remaining_count;
        pending_epochs_.push_back((period.start_epoch + period.end_epoch) / 2);
      }
    }
  };
  std::vector<std::optional<std::pair<PassSchedule, PassSchedule>>> schedules(clusters_.size());
  window_.get_workers().run_tasks(
      clusters_.size(), network_.satellites.size(), [&](std::size_t index) {
        const Vec3& position = clusters_[index].account->centre;
        schedules[index].emplace(window_.find_passes(position, start_epoch_),
                                 window_.get_later_orbits().find_passes(position));
      });
  for (const auto& pair : schedules) {
    add_schedule(pair->first, max_short_period_count, 2 * coarse_step_epochs);
    add_schedule(pair->second, max_later_period_count, Lifetime::unbounded);
  }
  std::ranges::sort(pending_epochs_, std::greater());
  passes_ = passes.make_table();
}

std::vector<ContentionScan::Cluster> ContentionScan::make_clusters(std::size_t max_count) const {
  std::vector<Cluster> clusters = make_clusters(max_count, /*is_restricted=*/false);
  if (highest_min_bin_ > 0)
    std::ranges::move(make_clusters(max_count, /*is_restricted=*/true),
                      std::back_inserter(clusters));
  return clusters;
}

/// Each step promotes the tile whose load is displaced most.
std::vector<ContentionScan::Cluster> ContentionScan::make_clusters(std::size_t max_count,
                                                                   bool is_restricted) const {
  struct Member {
    double get_displacement() const { return load * distance_km; }

    const TileAccount* account = nullptr;
    double load = 0;
    double distance_km = 2 * competitor_radius_km;
    std::size_t cluster_index = 0;
  };
  std::vector<Member> members;
  for (const TileAccount* account : accounts_.find_accounts_within(centre_, competitor_radius_km)) {
    const double load = is_restricted ? account->get_restricted_load() : account->get_required();
    if (load > 0 && account->outlook.surviving_capacity > 0) members.push_back({account, load});
  }
  std::vector<Cluster> clusters;
  auto promoted = std::ranges::min_element(members, {}, [&](const Member& member) {
    return get_length(member.account->centre - centre_);
  });
  while (promoted != members.end() && clusters.size() < max_count) {
    double excess_displacement = 0;
    for (Member& member : members) {
      const double distance_km = get_length(member.account->centre - promoted->account->centre);
      if (distance_km < member.distance_km) {
        member.distance_km = distance_km;
        member.cluster_index = clusters.size();
      }
      excess_displacement += member.load * (member.distance_km - max_mean_displacement_km);
    }
    clusters.push_back({promoted->account});
    if (excess_displacement <= 0) break;
    promoted = std::ranges::max_element(members, {}, &Member::get_displacement);
  }
  for (const Member& member : members) clusters[member.cluster_index].load += member.load;
  for (Cluster& cluster : clusters) {
    cluster.is_restricted = is_restricted;
    cluster.counts_in_line_events =
        is_in_area(centre_, cluster.account->centre) || cluster.account->is_heavy();
  }
  return clusters;
}

std::size_t ContentionScan::scan_instants(std::size_t max_work) {
  const std::size_t instant_work = median_satellite_count_ * (clusters_.size() + 2 * frame_work);
  const auto epochs = std::span(pending_epochs_)
                          .last(std::min(pending_epochs_.size(), 1 + max_work / instant_work));
  // Consecutive instants of one interval share their penalties.
  std::vector<std::size_t> offsets = {0};
  for (std::size_t index = 1; index <= epochs.size(); ++index) {
    if (index == epochs.size() ||
        get_interval_start(epochs[index]) != get_interval_start(epochs[index - 1]))
      offsets.push_back(index);
  }
  std::vector<float> ratios(epochs.size() * clusters_.size());
  window_.get_workers().run_tasks(
      offsets.size() - 1, penalty_work_factor * instant_work, [&](std::size_t index) {
        scan_interval(epochs.subspan(offsets[index], offsets[index + 1] - offsets[index]),
                      std::span(ratios).subspan(offsets[index] * clusters_.size()));
      });
  auto ratio = ratios.begin();
  for (const Epoch epoch : epochs) {
    for (Cluster& cluster : clusters_) {
      if (*ratio >= 0) cluster.capacity_ratios.emplace_back(*ratio, epoch);
      ++ratio;
    }
  }
  const std::size_t work = epochs.size() * instant_work;
  pending_epochs_.resize(pending_epochs_.size() - epochs.size());
  if (pending_epochs_.empty()) finish_round();
  return work;
}

void ContentionScan::scan_interval(std::span<const Epoch> epochs,
                                   std::span<float> capacity_ratios) const {
  const auto [first_epoch, last_epoch] = std::ranges::minmax(epochs);
  LocalSky sky(network_, epochs.front(), passes_.find_nearby_satellites(first_epoch, last_epoch));
  std::vector<Penalties> penalties(clusters_.size());
  std::ranges::transform(clusters_, penalties.begin(), [&](const Cluster& cluster) {
    return sky.compute_penalties(cluster.account->centre, cluster.counts_in_line_events);
  });
  // The table's error can hide the epochs in which a link falls to a lower modulation.
  const FootprintTable* const table =
      round_ == Round::refinement ? nullptr : &window_.get_footprint_table();
  for (std::size_t epoch_index = 0; epoch_index < epochs.size(); ++epoch_index) {
    if (epoch_index > 0) sky.set_epoch(epochs[epoch_index]);
    LinkLists links;
    for (std::size_t index = 0; index < clusters_.size(); ++index) {
      links.add_list([&](std::vector<TileLink>& list) {
        sky.append_links(clusters_[index].account->centre, penalties[index], list, table);
      });
    }
    share_beams(links, sky,
                capacity_ratios.subspan(epoch_index * clusters_.size(), clusters_.size()));
  }
}

/// Repeatedly divides each beam, feeder and gateway in proportion to the clusters' weights, and
/// raises the weights of the clusters that get the least for their load.
void ContentionScan::share_beams(const LinkLists& lists, const LocalSky& sky,
                                 std::span<float> capacity_ratios) const {
  std::vector<float> weights(clusters_.size());
  std::ranges::transform(clusters_, weights.begin(), &Cluster::load);
  std::ranges::fill(capacity_ratios, -1.0F);
  WeightSums sums;
  WeightSums restricted_sums;
  for (int iteration = 0; iteration < sharing_iteration_count; ++iteration) {
    sums.reset(network_, sky);
    if (highest_min_bin_ > 0) restricted_sums.reset(network_, sky);
    for (std::size_t index = 0; index < clusters_.size(); ++index) {
      (clusters_[index].is_restricted ? restricted_sums : sums)
          .add_weight(lists.get_list(index, sky.get_routes()), weights[index]);
    }
    for (std::size_t index = 0; index < clusters_.size(); ++index) {
      const TileLinks links = lists.get_list(index, sky.get_routes());
      if (links.empty()) continue;
      const Cluster& cluster = clusters_[index];
      const double capacity =
          cluster.is_restricted
              ? restricted_sums.get_restricted_capacity(links, *cluster.account, weights[index])
              : sums.get_capacity(links, cluster.account->quota.efficiency, weights[index]);
      capacity_ratios[index] = static_cast<float>(capacity / cluster.load);
      weights[index] /=
          cluster.is_restricted
              ? std::clamp(capacity_ratios[index], min_weighted_ratio, 1 / min_weighted_ratio)
              : capacity_ratios[index];
    }
  }
}

void ContentionScan::finish_round() {
  if (round_ == Round::screening) {
    std::vector<Epoch> epochs = select_tightest_epochs(screened_instant_count);
    window_.get_screening_cache().store_epochs(std::move(screening_key_), epochs);
    return start_grid(std::move(epochs));
  }
  const bool ignores_instants = window_.get_horizon().ignored_time_share > 0;
  if (ignores_instants) remove_ignored_instants();
  selected_epochs_ = select_tightest_epochs(max_sample_count_);
  if (std::exchange(round_, Round::refinement) == Round::refinement || ignores_instants) return;
  for (Cluster& cluster : clusters_) cluster.capacity_ratios.clear();
  for (const Epoch selected : selected_epochs_) {
    pending_epochs_.push_back(selected);
    const Epoch step_epochs =
        selected > grid_end_epoch_ ? screening_step_epochs : coarse_step_epochs;
    for (Epoch offset = fine_step_epochs; offset < step_epochs; offset += fine_step_epochs) {
      pending_epochs_.push_back(std::max(selected - offset, start_epoch_));
      pending_epochs_.push_back(std::min(selected + offset, end_epoch_));
    }
  }
  std::ranges::sort(pending_epochs_, std::greater());
  pending_epochs_.erase(std::ranges::unique(pending_epochs_).begin(), pending_epochs_.end());
}

void ContentionScan::remove_ignored_instants() {
  std::vector<std::pair<float, Epoch>> ratios;
  for (const Cluster& cluster : clusters_) {
    if (is_in_area(centre_, cluster.account->centre))
      std::ranges::copy(cluster.capacity_ratios, std::back_inserter(ratios));
  }
  std::ranges::sort(ratios);
  double remaining_epochs = window_.get_horizon().ignored_time_share * (end_epoch_ - start_epoch_);
  std::set<Epoch> ignored_epochs;
  for (const auto& [capacity_ratio, epoch] : ratios) {
    if (ignored_epochs.contains(epoch)) continue;
    remaining_epochs -= epoch > grid_end_epoch_ ? screening_step_epochs : coarse_step_epochs;
    if (remaining_epochs < 0) break;
    ignored_epochs.insert(epoch);
  }
  for (Cluster& cluster : clusters_) {
    std::erase_if(cluster.capacity_ratios,
                  [&](const auto& entry) { return ignored_epochs.contains(entry.second); });
  }
}

/// Takes the tightest instant of every cluster in the area, then the second tightest, and so on.
std::vector<Epoch> ContentionScan::select_tightest_epochs(std::size_t max_count) {
  const auto is_near_any = [](std::span<const Epoch> epochs, Epoch epoch, Epoch distance) {
    return std::ranges::any_of(epochs,
                               [&](Epoch other) { return std::abs(other - epoch) < distance; });
  };
  std::vector<std::tuple<std::size_t, float, Epoch>> candidates;
  for (Cluster& cluster : clusters_) {
    if (!is_in_area(centre_, cluster.account->centre)) continue;
    std::span heap(cluster.capacity_ratios);
    std::ranges::make_heap(heap, std::greater());
    for (std::vector<Epoch> own; !heap.empty() && own.size() < max_count;) {
      const auto [capacity_ratio, epoch] = heap.front();
      std::ranges::pop_heap(heap, std::greater());
      heap = heap.first(heap.size() - 1);
      if (is_near_any(own, epoch, coarse_step_epochs)) continue;
      candidates.emplace_back(own.size(), capacity_ratio, epoch);
      own.push_back(epoch);
    }
  }
  std::ranges::sort(candidates);
  std::vector<Epoch> epochs;
  for (const auto& [rank, capacity_ratio, epoch] : candidates) {
    if (epochs.size() == max_count) break;
    if (!is_near_any(epochs, epoch, fine_step_epochs)) epochs.push_back(epoch);
  }
  return epochs;
}

LocalArea ContentionScan::make_area(const BeamReach& reach) const {
  return {network_,         window_.get_footprint_table(), centre_, get_local_area_radius_km(reach),
          selected_epochs_, window_.get_workers()};
}

}  // namespace skylease::forecast
