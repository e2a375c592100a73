#include "forecast/booked_share.hpp"

namespace skylease::forecast {
namespace {

constexpr std::size_t max_scratch_account_count = 2048;
/// An upper estimate below this fraction of the spare capacity counts as exact.
constexpr double exact_tolerance = 0.02;

/// Returns how many consecutive tiles form one cluster at `distance_km` from the target.
std::uint32_t get_cluster_tile_count(double distance_km) {
  return distance_km < 120 ? 1 : distance_km < 250 ? 4 : distance_km < 600 ? 16 : tiles_per_group;
}

/// Returns the links of `survey` at `sample`, which is the `index`th of another tile's survey.
TileLinks find_sample_links(const Survey& survey, const Sample* sample, std::size_t index) {
  if (index < survey.instants.size() && survey.instants[index].sample == sample)
    return survey.instants[index].links;
  const auto instant = std::ranges::find(survey.instants, sample, &Survey::Instant::sample);
  return instant == survey.instants.end() ? TileLinks() : instant->links;
}

}  // namespace

double compute_sampling_error(const Survey& survey) {
  const TileAccount& account = *survey.account;
  if (std::ranges::any_of(survey.areas, [&](const auto& entry) {
        return is_in_area(entry.first->centre, account.centre);
      })) {
    return 0;
  }
  double used_load = 0;
  for (const auto& [sample, links] : survey.instants) {
    const Efficiency& efficiency = account.quota.efficiency;
    if (links.empty()) continue;
    used_load = std::max(used_load, get_empty_capacity(links, efficiency, Constraint::minimums) -
                                        sample->ledger.get_free_capacity(links, efficiency));
  }
  return std::max(0.0, account.quota.limit - account.quota.reserved -
                           (account.outlook.surviving_capacity - used_load));
}

TileAccount& ScratchAccounts::reset_account(TileId tile) {
  const auto [entry, inserted] = accounts_.try_emplace(tile);
  TileAccount& account = entry->second;
  if (inserted) account.centre = get_tile_centre(tile);
  account.tile = tile;
  account.index = std::numeric_limits<std::uint32_t>::max();
  account.demand = {};
  account.quota = {};
  account.minimum_counts = {};
  return account;
}

TileAccount& ScratchAccounts::copy_account(AccountTable& table, TileId tile) {
  discard_excess();
  TileAccount& copy = reset_account(tile);
  if (const TileAccount* const account = table.try_find_account(tile)) {
    copy.index = account->index;
    copy.quota = account->quota;
    copy.demand = account->demand;
  }
  return copy;
}

void ScratchAccounts::discard_excess() {
  if (accounts_.size() > max_scratch_account_count) accounts_.clear();
}

BookedShare BookedShareFinder::find_share(const Survey& survey, const BookingScope& scope,
                                          Epoch epoch) {
  if (loads_.is_empty() || !survey.account->is_covered) return {};
  if (scope.exact_share == nullptr) return compute_share(survey, scope, epoch);
  if (!*scope.exact_share) *scope.exact_share = compute_share(survey, scope, epoch);
  return **scope.exact_share;
}

BookedShare BookedShareFinder::compute_share(const Survey& survey, const BookingScope& scope,
                                             Epoch epoch) {
  const TileAccount& account = *survey.account;
  const double spare_load = account.quota.limit - account.get_required();
  const double tolerated_load =
      std::max(0.0, spare_load) * (scope.exact_share ? exact_tolerance : 0.5);
  if (scope.exact_share == nullptr) {
    if (const double load = loads_.get_max_load(account.tile, epoch); load <= tolerated_load)
      return {load};
  }
  const EpochRange future{epoch, Lifetime::unbounded};
  const BookedLoads::Peak peak =
      loads_.find_peak(account.centre, scope.ranges.empty() ? std::span(&future, 1) : scope.ranges);
  if (peak.max_load <= tolerated_load) return {peak.max_load};
  BookedShare share;
  for (const Epoch booked_epoch : peak.epochs) {
    const double load = compute_taken_load(survey, booked_epoch);
    if (load > share.load) share = {load, booked_epoch};
    if (peak.max_load <= spare_load) break;
  }
  return share;
}

std::vector<TileAccount*> BookedShareFinder::make_clusters(const TileAccount& target,
                                                           Epoch booked_epoch) {
  accounts_.discard_excess();
  std::vector<TileAccount*> clusters;
  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint32_t>, TileAccount*> by_block;
  for (const auto& [booking, position] : loads_.list_loads(target.centre, booked_epoch)) {
    const TileId tile = get_tile(position);
    const std::uint32_t size =
        get_cluster_tile_count(get_length(get_tile_centre(tile) - target.centre));
    TileAccount*& cluster = by_block[{size, to_index(tile) / size}];
    if (cluster == nullptr) cluster = clusters.emplace_back(&accounts_.reset_account(tile));
    cluster->demand.update_user(booking->load.terms, unit_costs_.get_user_cost(booking->load),
                                nullptr, 1);
  }
  return clusters;
}

double BookedShareFinder::compute_taken_load(const Survey& survey, Epoch booked_epoch) {
  const TileAccount& target = *survey.account;
  const Efficiency& efficiency = target.quota.efficiency;
  const std::vector<Survey> clusters =
      surveyor_.survey_links(make_clusters(target, booked_epoch), target);
  const auto own = std::ranges::find(clusters, target.tile,
                                     [](const Survey& cluster) { return cluster.account->tile; });
  double own_load = 0;
  if (own != clusters.end()) {
    // The two loads differ in how much of them one unit carries.
    const double capacity =
        get_empty_capacity(survey.tightest_links, efficiency, target.constraint);
    const double own_capacity = get_empty_capacity(
        survey.tightest_links, own->account->quota.efficiency, target.constraint);
    own_load = own->account->get_required() * (own_capacity > 0 ? capacity / own_capacity : 1);
  }
  double taken_load = 0;
  for (std::size_t index = 0; index < survey.instants.size(); ++index) {
    const auto& [sample, links] = survey.instants[index];
    if (links.empty()) continue;
    ledger_ = sample->ledger;
    ledger_.reserve_load(links, efficiency, own_load);
    const double free_capacity = ledger_.get_free_capacity(links, efficiency);
    // The ledgers were packed without the bookings, so others can hold units that these need.
    double displaced_load = 0;
    for (auto cluster = clusters.begin(); cluster != clusters.end(); ++cluster) {
      const TileLinks cluster_links = find_sample_links(*cluster, sample, index);
      if (cluster == own || cluster_links.empty()) continue;
      const Efficiency& cluster_efficiency = cluster->account->quota.efficiency;
      const double load = cluster->account->get_required();
      const double placed_load =
          std::clamp(ledger_.get_free_capacity(cluster_links, cluster_efficiency), 0.0, load);
      ledger_.reserve_load(cluster_links, cluster_efficiency, placed_load);
      displaced_load += load - placed_load;
    }
    taken_load = std::max(
        taken_load, displaced_load + free_capacity - ledger_.get_free_capacity(links, efficiency));
  }
  return own_load + taken_load;
}

}  // namespace skylease::forecast
