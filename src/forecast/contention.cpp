#include "forecast/contention.hpp"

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

std::vector<Pass> merge_passes(std::vector<Pass> passes) {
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
  return merged;
}

}  // namespace

ContentionScan::ContentionScan(const Network& network, const ForecastWindow& window,
                               const std::deque<TileAccount>& accounts, const Vec3& centre,
                               Epoch epoch)
    : network_(network), window_(window), centre_(centre), start_epoch_(epoch) {
  const std::vector<Period> periods = window.find_passes(centre, epoch).periods;
  const std::size_t median_satellite_count =
      std::max(min_budgeted_satellite_count,
               periods.empty() ? 0 : periods[periods.size() / 2].satellite_count);
  clusters_ = make_clusters(accounts, centre, 1 + max_cluster_link_count / median_satellite_count);
  max_sample_count_ = std::min(samples_per_cluster * clusters_.size(),
                               1 + max_sample_link_count / median_satellite_count);
  for (Epoch instant = window.get_end_epoch(); instant >= epoch; instant -= coarse_step_epochs) {
    pending_epochs_.push_back(instant);
  }
  for (const Cluster& cluster : clusters_) {
    const PassSchedule schedule = window.find_passes(cluster.account->centre, epoch);
    passes_.insert(passes_.end(), schedule.passes.begin(), schedule.passes.end());
    // The grid can miss a short period between one satellite's set and another's rise.
    std::size_t remaining_count = max_short_period_count / clusters_.size();
    for (const Period& period : schedule.periods) {
      if (period.is_local_minimum && remaining_count > 0 &&
          period.end_epoch - period.start_epoch < 2 * coarse_step_epochs) {
        --remaining_count;
        pending_epochs_.push_back((period.start_epoch + period.end_epoch) / 2);
      }
    }
  }
  passes_ = merge_passes(std::move(passes_));
}

/// Each step promotes the tile whose load is displaced most.
std::vector<ContentionScan::Cluster> ContentionScan::make_clusters(
    const std::deque<TileAccount>& accounts, const Vec3& centre, std::size_t max_count) {
  struct Member {
    double get_displacement() const { return load * distance_km; }

    const TileAccount* account = nullptr;
    double load = 0;
    double distance_km = 2 * competitor_radius_km;
    std::size_t cluster_index = 0;
  };
  std::vector<Member> members;
  for (const TileAccount& account : accounts) {
    if (!competes_with_area(centre, account.centre)) continue;
    const double load = account.get_required(Constraint::minimums);
    if (load > 0 && account.outlook.surviving_capacity > 0) members.push_back({&account, load});
  }
  std::vector<Cluster> clusters;
  auto promoted = std::ranges::min_element(members, {}, [&](const Member& member) {
    return get_length(member.account->centre - centre);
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
  const LocalSky sky(network_, epoch, find_nearby_satellites(passes_, epoch, epoch));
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
  selected_epochs_ = select_tightest_epochs();
  if (std::exchange(is_refining_, true)) return;
  for (const Epoch selected : selected_epochs_) {
    for (Epoch offset = fine_step_epochs; offset < coarse_step_epochs; offset += fine_step_epochs) {
      pending_epochs_.push_back(std::max(selected - offset, start_epoch_));
      pending_epochs_.push_back(std::min(selected + offset, window_.get_end_epoch()));
    }
  }
}

/// Takes the tightest instant of every cluster in the area, then the second tightest, and so on.
std::vector<Epoch> ContentionScan::select_tightest_epochs() {
  const auto is_near_any = [](std::span<const Epoch> epochs, Epoch epoch, Epoch distance) {
    return std::ranges::any_of(epochs,
                               [&](Epoch other) { return std::abs(other - epoch) < distance; });
  };
  std::vector<std::tuple<std::size_t, float, Epoch>> candidates;
  for (Cluster& cluster : clusters_) {
    if (!is_in_area(centre_, cluster.account->centre)) continue;
    std::span heap(cluster.capacity_ratios);
    std::ranges::make_heap(heap, std::greater());
    for (std::vector<Epoch> own; !heap.empty() && own.size() < max_sample_count_;) {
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
    if (epochs.size() == max_sample_count_) break;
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
