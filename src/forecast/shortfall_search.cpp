#include "forecast/shortfall_search.hpp"

namespace skylease::forecast {
namespace {

/// Admission and this search sample other instants, so an area that is exactly full can appear
/// overdrawn by this much per contended tile, up to the maximum. See journal/forecast-horizon.md.
constexpr double tolerance_per_tile = 0.01;
constexpr double max_tolerance = 0.03;
constexpr std::size_t scan_work_per_step = 10'000;

/// Returns the next epoch in which a cell that reaches `centre` retires, or else `epoch`.
Epoch find_cell_retirement(const Network& network, const Vec3& centre, Epoch epoch) {
  Epoch end_epoch = Lifetime::unbounded;
  for (const GroundCell& cell : network.cells) {
    if (cell.lifetime.end_epoch > epoch &&
        get_length(cell.position - centre) <= cell.radius_km + max_tile_radius_km)
      end_epoch = std::min(end_epoch, cell.lifetime.end_epoch);
  }
  return end_epoch == Lifetime::unbounded ? epoch : end_epoch;
}

/// Keeps the greatest shortfall of each area. With `adds_others`, it adds the others to that.
std::vector<Shortfall> group_by_area(std::vector<Shortfall> shortfalls, bool adds_others) {
  std::ranges::stable_sort(shortfalls, std::greater(), &Shortfall::excess_count);
  std::vector<Shortfall> areas;
  std::vector<Vec3> centres;
  for (const Shortfall& shortfall : shortfalls) {
    const Vec3 position = get_tile_centre(shortfall.tile);
    const auto centre = std::ranges::find_if(
        centres, [&](const Vec3& other) { return is_in_area(other, position); });
    if (centre == centres.end()) {
      centres.push_back(position);
      areas.push_back(shortfall);
      continue;
    }
    if (!adds_others) continue;
    Shortfall& area = areas[centre - centres.begin()];
    area.excess_count += shortfall.excess_count;
    area.minimum_count += shortfall.minimum_count;
  }
  std::ranges::stable_sort(areas, {}, &Shortfall::epoch);
  return areas;
}

}  // namespace

std::optional<std::size_t> ShortfallSearch::run_step(Epoch epoch) {
  if (surveyed_count_ < accounts_.size()) return check_account(surveyed_count_++, epoch);
  if (has_dense_sky_) {
    if (contended_accounts_.empty() || checked_sample_count_ == regular_sample_count)
      return std::nullopt;
    return check_regular_sample(window_.get_samples()[checked_sample_count_++], epoch);
  }
  if (scan_ && !scan_->is_finished()) return scan_->scan_instants(scan_work_per_step);
  if (scan_) {
    LocalArea area = scan_->make_area(reach_);
    scan_.reset();
    return check_area(std::move(area), epoch);
  }
  if (contended_accounts_.empty()) return std::nullopt;
  const TileAccount* const heaviest = std::ranges::max(
      contended_accounts_, {}, [](const TileAccount* account) { return account->get_required(); });
  const Vec3 centre = area_centre_.value_or(heaviest->centre);
  std::erase_if(contended_accounts_,
                [&](const TileAccount* account) { return is_in_area(centre, account->centre); });
  scan_.emplace(network_, window_, accounts_, centre, epoch);
  return accounts_.size();
}

std::size_t ShortfallSearch::check_account(std::uint32_t index, Epoch epoch) {
  const TileAccount& account = accounts_[index];
  const MinimumCounts& counts = account.minimum_counts;
  const SatelliteLoad load = account.demand.get_satellite_load();
  if (counts.total == 0 && load.minimum == 0) return 1;
  const std::size_t work = survey_account_(index);
  if (counts.total == 0 || !is_searched(account)) return work;
  record_excess(account, gateway_pool_.get_excess_share(), epoch);
  const Outlook& outlook = account.outlook;
  if (outlook.min_path_count < 2) {
    const double excess_count = account.demand.get_cell_excess_share() * counts.with_cell +
                                (account.is_covered ? 0 : counts.total - counts.with_cell);
    record_excess(account, excess_count / counts.total,
                  find_cell_retirement(network_, account.centre, epoch));
  }
  if (!account.is_covered) return work;
  const double required = account.get_required(load);
  if ((1 - get_tolerance(0)) * required > outlook.surviving_capacity)
    record_excess(account, 1 - outlook.surviving_capacity / required, outlook.tightest.epoch);
  for (const Restriction& restriction : account.quota.restricted.restrictions) {
    const double restricted_load = account.get_restricted_load(restriction.placement);
    if ((1 - get_tolerance(0)) * restricted_load <= restriction.capacity) continue;
    record_excess(
        account,
        (1 - restriction.capacity / restricted_load) *
            account.quota.restricted.count_minimums(account.demand, restriction.placement) /
            counts.total,
        std::max(epoch, restriction.bottleneck.epoch));
  }
  if (outlook.is_contended) contended_accounts_.push_back(&account);
  return work;
}

std::size_t ShortfallSearch::check_area(LocalArea area, Epoch epoch) {
  const double tolerance = get_tolerance(std::ranges::count_if(
      accounts_.find_accounts_within(area.centre, competitor_radius_km),
      [](const TileAccount* account) { return account->outlook.is_contended; }));
  const auto members =
      Packing::find_members(area, accounts_, PackedLoad::required_minimums, window_.get_workers());
  std::size_t work = 0;
  for (std::size_t index = 0; index < area.samples.size(); ++index) {
    const Packing packing(area.samples[index], index, members, PackedLoad::required_minimums);
    work += network_.satellites.size() + packing.get_work();
    for (const auto& [account, share] : packing.list_excess_shares()) {
      // A local sample lacks some competitors of distant tiles, and is not their tightest anyway.
      if (share > tolerance && is_in_area(area.centre, account->centre))
        record_excess(*account, share, std::max(epoch, area.samples[index].epoch));
    }
  }
  return work;
}

std::size_t ShortfallSearch::check_regular_sample(const RegularSample& sample, Epoch epoch) {
  const Packing packing(sample, accounts_, PackedLoad::required_minimums);
  for (const auto& [account, share] : packing.list_excess_shares()) {
    // In a dense sky, the tile's tightest sample stands for its tightest instant.
    if (share > get_tolerance(0))
      record_excess(*account, share, std::max(epoch, account->outlook.tightest.epoch));
  }
  return packing.get_work();
}

double ShortfallSearch::get_tolerance(std::size_t competing_tile_count) const {
  if (!tolerates_error_) return 0;
  // A dense sky has no scans, and its derating is an estimate.
  if (has_dense_sky_) return max_tolerance;
  return std::clamp(tolerance_per_tile * competing_tile_count, tolerance_per_tile, max_tolerance);
}

void ShortfallSearch::record_excess(const TileAccount& account, double excess_share, Epoch epoch) {
  const std::uint32_t minimum_count = account.minimum_counts.total;
  if (excess_share <= 0 || minimum_count == 0 || !is_searched(account)) return;
  Excess& excess = excesses_[account.tile];
  if (excess_share * minimum_count > excess.count)
    excess = {excess_share * minimum_count, epoch, minimum_count};
}

std::vector<Shortfall> ShortfallSearch::list_shortfalls() const {
  std::vector<Shortfall> shortfalls;
  shortfalls.reserve(excesses_.size());
  for (const auto& [tile, excess] : excesses_)
    shortfalls.push_back({tile, excess.epoch, excess.count, excess.minimum_count});
  return merge_shortfalls(std::move(shortfalls));
}

std::vector<Shortfall> merge_shortfalls(std::vector<Shortfall> shortfalls) {
  return group_by_area(std::move(shortfalls), /*adds_others=*/true);
}

std::vector<Shortfall> select_greatest_shortfalls(std::vector<Shortfall> shortfalls) {
  return group_by_area(std::move(shortfalls), /*adds_others=*/false);
}

}  // namespace skylease::forecast
