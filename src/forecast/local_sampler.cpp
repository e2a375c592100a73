#include "forecast/local_sampler.hpp"

#include "forecast/rebuilder.hpp"

namespace skylease::forecast {
namespace {

constexpr double tolerated_growth_factor = 1.5;
/// Excess load outdates an area once it is above this fraction and the sampling margin.
constexpr double max_excess_per_spare_capacity = 0.5;

/// Returns the account that a scan reads for the tile of `account`, which can be a quote's copy.
/// The load of a copy must not outdate an area, because no later scan would include that load.
const TileAccount& find_scanned_account(auto& accounts, const TileAccount& account,
                                        std::optional<TileAccount>& empty_account) {
  if (const TileAccount* const stored = accounts.try_find_account(account.tile)) return *stored;
  empty_account.emplace().tile = account.tile;
  empty_account->centre = account.centre;
  return *empty_account;
}

}  // namespace

bool LocalSampler::Area::is_outdated_for(const TileAccount& account) const {
  if (!competes_with_area(centre, account.centre)) return false;
  if (account.outlook.is_contended && is_in_area(centre, account.centre) &&
      account.quota.restricted.get_highest_min_bin(account.demand) > highest_min_bin)
    return true;
  const auto tolerated = tolerated_loads.find(account.tile);
  const double counted_load =
      std::max(account.quota.reserved, tolerated != tolerated_loads.end() ? tolerated->second : 0);
  return excess_load + std::max(0.0, account.get_required() - counted_load) >
         std::max(max_excess_per_spare_capacity * min_spare_capacity,
                  sampling_margin * scanned_load);
}

bool LocalSampler::needs_samples(const TileAccount& account) const {
  std::optional<TileAccount> empty_account;
  const TileAccount& scanned = find_scanned_account(accounts_, account, empty_account);
  bool is_scanned = false;
  for (const Area& area : areas_) {
    if (area.is_outdated_for(scanned)) return true;
    is_scanned = is_scanned || is_in_area(area.centre, account.centre);
  }
  return !is_scanned && account.outlook.is_contended;
}

void LocalSampler::continue_sampling(const TileAccount& account, Epoch epoch,
                                     std::size_t max_work) {
  if (!scan_) start_scan(account, epoch);
  scanned_tile_ = account.tile;
  for (std::size_t work = 0; work < max_work && !scan_->is_finished();)
    work += scan_->scan_instants(max_work - work);
  if (!scan_->is_finished()) return;
  rebuild_area(window_.get_areas().emplace_back(scan_->make_area(reach_)), accounts_,
               window_.get_workers());
  add_area(*scan_);
  scan_.reset();
}

/// An outdated area keeps its centre, so that the spacing of areas bounds the number of samples.
void LocalSampler::start_scan(const TileAccount& account, Epoch epoch) {
  Vec3 centre = account.centre;
  std::optional<TileAccount> empty_account;
  const TileAccount& scanned = find_scanned_account(accounts_, account, empty_account);
  const auto outdated =
      std::ranges::find_if(areas_, [&](const Area& area) { return area.is_outdated_for(scanned); });
  if (outdated != areas_.end()) {
    centre = outdated->centre;
    areas_.erase(outdated);
    window_.get_areas().remove_if(
        [&](const LocalArea& area) { return is_in_area(centre, area.centre); });
  }
  scan_.emplace(network_, window_, accounts_, centre, epoch);
}

void LocalSampler::add_area(const ContentionScan& scan) {
  const Vec3& centre = scan.get_centre();
  Area& area = areas_.emplace_back(Area{centre, scan.get_highest_min_bin()});
  for (const TileAccount* competitor :
       accounts_.find_accounts_within(centre, competitor_radius_km)) {
    const TileAccount& account = *competitor;
    const Quota& quota = account.quota;
    const double load = std::max(quota.reserved, account.get_required());
    if (load == 0) continue;
    area.tolerated_loads[account.tile] = tolerated_growth_factor * load;
    if (quota.reserved == 0 || !is_in_area(centre, account.centre)) continue;
    area.scanned_load += quota.reserved;
    area.min_spare_capacity = std::min(area.min_spare_capacity, quota.limit - quota.reserved);
  }
}

void LocalSampler::record_growth(const TileAccount& account, double added_load) {
  if (added_load <= 0) return;
  const Quota& quota = account.quota;
  for (Area& area : areas_) {
    if (!competes_with_area(area.centre, account.centre)) continue;
    area.excess_load +=
        std::clamp(quota.reserved - area.tolerated_loads[account.tile], 0.0, added_load);
    area.min_spare_capacity = std::min(area.min_spare_capacity, quota.limit - quota.reserved);
  }
}

std::optional<std::uint64_t> LocalSampler::count_trims(const TileAccount& account) const {
  std::uint64_t count = 0;
  for (const TileAccount* other :
       accounts_.find_accounts_within(account.centre, competitor_radius_km)) {
    const Quota& quota = other->quota;
    if (quota.trimmed > 0) return std::nullopt;
    count += quota.trim_count;
  }
  return count;
}

void LocalSampler::record_refusal(const TileAccount& account) {
  if (scanned_tile_ != account.tile) return;
  scanned_tile_.reset();
  if (const std::optional<std::uint64_t> trim_count = count_trims(account))
    refusals_[account.tile] = {account.quota.limit, *trim_count};
}

void LocalSampler::apply_scanned_limit(TileAccount& account) const {
  const auto refusal = refusals_.find(account.tile);
  if (refusal == refusals_.end() || count_trims(account) != refusal->second.trim_count) return;
  Quota& quota = account.quota;
  quota.limit = std::min(quota.limit, refusal->second.limit);
}

void LocalSampler::clear() {
  refusals_.clear();
  scanned_tile_.reset();
  areas_.clear();
  scan_.reset();
}

}  // namespace skylease::forecast
