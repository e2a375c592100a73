#include "forecast/contention.hpp"

#include <set>

namespace skylease::forecast {
namespace {

/// Clusters are split until they move the load by no more than this on average.
constexpr double max_mean_displacement_km = 0.5;
/// Limits on the product of the satellites in view and the clusters or the resulting samples. With
/// few satellites capacity varies most, and a scan can afford the most detail.
constexpr std::size_t max_cluster_link_count = 400;
constexpr std::size_t max_sample_link_count = 500;
constexpr int min_budgeted_satellite_count = 5;
constexpr std::size_t samples_per_cluster = 8;

/// Beams extend 3.1 s beyond their cells, so a shortage that starts or ends at the edge of a beam
/// shows in the primary beams for longer than this.
constexpr Epoch coarse_step_epochs = 30;
constexpr Epoch fine_step_epochs = 8;
constexpr std::size_t max_short_period_count = 1000;
constexpr int sharing_iteration_count = 4;

constexpr std::size_t max_screening_cluster_count = 4;
/// In-line events last for whole intervals, so this step misses none.
constexpr Epoch screening_step_epochs = avoidance_interval_epochs;
constexpr std::size_t screened_instant_count = 400;
/// The periods of the later orbits with the fewest satellites that skip the screening.
constexpr std::size_t max_later_period_count = 400;

/// Joins the overlapping passes of each satellite.
PassTable merge_passes(std::vector<Pass> passes) {
  std::ranges::sort(passes, {},
                    [](const Pass& pass) { return std::pair(pass.satellite, pass.rise_epoch); });
  std::vector<Pass> merged;
  for (const Pass& pass : passes) {
    if (merged.empty() || merged.back().satellite != pass.satellite ||
        merged.back().set_epoch < pass.rise_epoch) {
      merged.push_back(pass);
    }
    merged.back().set_epoch = std::max(merged.back().set_epoch, pass.set_epoch);
  }
  return PassTable(std::move(merged));
}

}  // namespace

ContentionScan::ContentionScan(const Network& network, ForecastWindow& window,
                               const std::deque<TileAccount>& accounts, const Vec3& centre,
                               Epoch epoch)
    : network_(network),
      window_(window),
      accounts_(accounts),
      centre_(centre),
      start_epoch_(epoch),
      grid_end_epoch_(window.get_end_epoch()),
      end_epoch_(std::max(grid_end_epoch_, window.get_later_orbits().get_end_epoch())) {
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
  ScreeningCache::Key key{get_tile(centre_), window_.get_later_orbits().get_revision()};
  double total_load = 0;
  for (const TileAccount& account : accounts_) {
    if (competes_with_area(centre_, account.centre))
      total_load += key.load_shares[account.tile] = account.get_required(Constraint::minimums);
  }
  std::erase_if(key.load_shares, [](const auto& entry) { return entry.second == 0; });
  for (auto& [tile, load] : key.load_shares) load /= total_load;
  return key;
}

void ContentionScan::start_screening() {
  for (Epoch instant = get_interval_start(end_epoch_ - 1); instant > grid_end_epoch_;
       instant -= screening_step_epochs)
    pending_epochs_.push_back(instant);
  clusters_ = make_clusters(max_screening_cluster_count);
  std::vector<Pass> passes;
  for (const Cluster& cluster : clusters_) {
    const PassSchedule schedule = window_.get_later_orbits().find_passes(cluster.account->centre);
    std::ranges::copy(schedule.passes.get_passes(), std::back_inserter(passes));
  }
  passes_ = merge_passes(std::move(passes));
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
  std::vector<Pass> passes;
  const auto add_schedule = [&](const PassSchedule& schedule, std::size_t max_period_count,
                                Epoch max_period_epochs) {
    std::ranges::copy(schedule.passes.get_passes(), std::back_inserter(passes));
    // Each instant must stand for one step of a grid if a share of the time is ignored.
    if (window_.get_horizon().ignored_time_share > 0) return;
    // A grid can miss a short period between one satellite's set and another's rise.
    std::size_t remaining_count = max_period_count / clusters_.size();
    for (const Period& period : schedule.periods) {
      if (period.is_local_minimum && remaining_count > 0 &&
          period.end_epoch - period.start_epoch < max_period_epochs) {
        --remaining_count;
        pending_epochs_.push_back((period.start_epoch + period.end_epoch) / 2);
      }
    }
  };
  for (const Cluster& cluster : clusters_) {
    const Vec3& position = cluster.account->centre;
    add_schedule(window_.find_passes(position, start_epoch_), max_short_period_count,
                 2 * coarse_step_epochs);
    add_schedule(window_.get_later_orbits().find_passes(position), max_later_period_count,
                 Lifetime::unbounded);
  }
  passes_ = merge_passes(std::move(passes));
}

/// Each step promotes the tile whose load is displaced most.
std::vector<ContentionScan::Cluster> ContentionScan::make_clusters(std::size_t max_count) const {
  struct Member {
    double get_displacement() const { return load * distance_km; }

    const TileAccount* account = nullptr;
    double load = 0;
    double distance_km = 2 * competitor_radius_km;
    std::size_t cluster_index = 0;
  };
  std::vector<Member> members;
  for (const TileAccount& account : accounts_) {
    if (!competes_with_area(centre_, account.centre)) continue;
    const double load = account.get_required(Constraint::minimums);
    if (load > 0 && account.outlook.surviving_capacity > 0) members.push_back({&account, load});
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
  return clusters;
}

std::size_t ContentionScan::scan_next_instant() {
  const Epoch epoch = pending_epochs_.back();
  pending_epochs_.pop_back();
  const LocalSky sky(network_, epoch, passes_.find_nearby_satellites(epoch, epoch));
  std::size_t work = clusters_.size() + frame_work * sky.get_satellite_count();
  for (Cluster& cluster : clusters_) {
    cluster.links.clear();
    sky.append_links(cluster.account->centre, cluster.links);
    work += cluster.links.size();
    if (!cluster.links.empty()) cluster.capacity_ratios.emplace_back(0, epoch);
    cluster.weight = static_cast<float>(cluster.load);
  }
  for (int iteration = 0; iteration < sharing_iteration_count; ++iteration)
    share_beams(sky.get_satellite_count());
  if (pending_epochs_.empty()) finish_round();
  return work;
}

/// Divides each beam in proportion to the clusters' weights, and raises the weights of the clusters
/// that get the least for their load.
void ContentionScan::share_beams(std::size_t satellite_count) {
  std::vector<float> beam_weights(satellite_count * beams_per_satellite);
  for (const Cluster& cluster : clusters_) {
    for (const TileLink& link : cluster.links) beam_weights[link.beam_index] += cluster.weight;
  }
  for (Cluster& cluster : clusters_) {
    if (cluster.links.empty()) continue;
    const double capacity =
        sum_capacity(cluster.links, cluster.account->get_quota(Constraint::minimums).efficiency,
                     Constraint::minimums, [&](const TileLink& link) {
                       return units_per_beam * cluster.weight / beam_weights[link.beam_index];
                     });
    const auto capacity_ratio = static_cast<float>(capacity / cluster.load);
    cluster.capacity_ratios.back().first = capacity_ratio;
    cluster.weight /= capacity_ratio;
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
  for (const Epoch selected : selected_epochs_) {
    const Epoch step_epochs =
        selected > grid_end_epoch_ ? screening_step_epochs : coarse_step_epochs;
    for (Epoch offset = fine_step_epochs; offset < step_epochs; offset += fine_step_epochs) {
      pending_epochs_.push_back(std::max(selected - offset, start_epoch_));
      pending_epochs_.push_back(std::min(selected + offset, end_epoch_));
    }
  }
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

std::optional<Epoch> ContentionScan::take_instant() {
  if (selected_epochs_.empty()) return std::nullopt;
  const Epoch epoch = selected_epochs_.back();
  selected_epochs_.pop_back();
  return epoch;
}

}  // namespace skylease::forecast
