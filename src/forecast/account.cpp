#include "forecast/account.hpp"

#include <utility>

namespace skylease::forecast {
namespace {

using InstantLinks = std::span<const std::vector<TileLink>>;

constexpr double infinity = std::numeric_limits<double>::infinity();

/// The tightest instants are searched for a tile whose minimums take this fraction of its capacity,
/// or that sees at most this many satellites at a sample.
constexpr double heavy_load_fraction = 0.02;
constexpr std::size_t sparse_satellite_count = 4;
/// For other tiles, the assumed capacity of the orbit's tightest instant over that of the tightest
/// sample. The centre of their tile group stands for them in the later orbits.
constexpr double default_derating = 0.9;
/// Above this many satellites in view, the later orbits differ from the first by about the same
/// factor in a whole sector.
constexpr std::size_t dense_satellite_count = 32;
/// That factor errs by a few percent, which the forecast of a wide area leaves free. It does not
/// apply to a tile whose own minimums take this fraction of its capacity.
constexpr double concentrated_load_fraction = 0.1;
/// A search costs about as much as this many links per satellite of the network.
constexpr std::size_t search_work_factor = 6;

constexpr double contended_fraction = 0.5;
constexpr std::size_t max_cached_tile_count = 512;

/// A tile keeps quota that it does not use for this long after a survey.
constexpr Epoch chunk_lifetime_epochs = 150;
constexpr double max_chunk_fraction = 0.25;

/// Adds a chunk for later requests. Chunks shrink with the free capacity, so little quota is unused
/// when the beams become full.
double get_target_quota(double required, double limit) {
  const double free_capacity = std::max(0.0, limit - required);
  return required +
         std::max(free_capacity / 1024, std::min(max_chunk_fraction * required, free_capacity / 8));
}

Efficiency get_efficiency(const UnitProfile& profile, double derating = 1) {
  Efficiency efficiency{};
  std::ranges::transform(profile, efficiency.begin(), [&](double units) {
    return static_cast<float>(units > 0 && profile[reference_bin] > 0
                                  ? derating * profile[reference_bin] / units
                                  : derating);
  });
  return efficiency;
}

/// Returns infinity if no instant is covered.
double find_tightest_capacity(InstantLinks instants, const Efficiency& efficiency,
                              Constraint constraint) {
  double tightest = infinity;
  for (const TileLinks links : instants) {
    if (!links.empty()) {
      tightest = std::min(tightest, get_empty_capacity(links, efficiency, constraint));
    }
  }
  return tightest;
}

/// Returns the least capacity after a failure, and its instant. Requires an instant.
std::pair<double, TightestInstant> find_tightest_instant(const TightInstants& instants,
                                                         const Efficiency& efficiency) {
  std::pair<double, TightestInstant> tightest{infinity, {}};
  for (std::size_t index = 0; index < instants.links.size(); ++index) {
    const TileLinks links = instants.links[index];
    const double capacity = get_empty_capacity(links, efficiency, Constraint::minimums);
    if (capacity < tightest.first) tightest = {capacity, {instants.epochs[index], links.size()}};
  }
  return tightest;
}

void merge_into_outlook(InstantLinks instants, Outlook& outlook) {
  constexpr double no_link_snr_db = -100;
  for (const TileLinks links : instants) {
    outlook.min_satellite_count = std::min(outlook.min_satellite_count, links.size());
    std::array<double, max_links_per_user + 1> best_snrs_db{};
    best_snrs_db.fill(no_link_snr_db);
    for (const TileLink& link : links) {
      double snr_db = get_bin_snr_db(link.snr_bin);
      for (double& best_db : best_snrs_db) {
        const double lower_db = std::min(best_db, snr_db);
        best_db = std::max(best_db, snr_db);
        snr_db = lower_db;
      }
    }
    const int failed_count = links.size() > 1 ? 1 : 0;
    for (int rank = 0; !links.empty() && rank < max_links_per_user; ++rank) {
      outlook.link_snrs_db[rank] =
          std::min<float>(outlook.link_snrs_db[rank], best_snrs_db[failed_count + rank]);
    }
  }
}

bool has_minimums(const SatelliteLoad& load) { return load.minimum + load.cell_backup > 0; }

}  // namespace

void Quota::update_limit(double capacity, double free_capacity) {
  if (free_capacity > 0) {
    overdraft = 0;
    shares_overdraft = false;
  }
  if (!shares_overdraft) free_capacity = std::max(free_capacity, 0.0);
  limit = std::clamp(reserved + std::min(free_capacity, std::max(free_capacity, 0.0) - overdraft),
                     0.0, capacity);
}

double TileAccount::get_required(Constraint constraint, const SatelliteLoad& load) const {
  const double copies = outlook.min_satellite_count >= 2 ? load.dedicated_copies : 0;
  if (constraint == Constraint::floors) {
    return load.minimum + copies + load.best_effort;
  }
  // Copies and a failed cell's users need to fit only while no satellite has failed.
  const double backup = outlook.min_satellite_count >= 1 ? load.cell_backup : 0;
  return std::max(load.minimum, outlook.surviving_fraction * (load.minimum + copies + backup));
}

TileLoad TileAccount::get_own_load(const SnrHistogram& links) const {
  const auto to_kbps = [](double units) {
    constexpr double max_kbps = std::numeric_limits<std::uint32_t>::max();
    return static_cast<std::uint32_t>(
        std::llround(std::min(units * reference_unit_rate_kbps, max_kbps)));
  };
  const SatelliteLoad load = demand.get_own_satellite_load();
  const double minimum = has_outlook() ? get_required(Constraint::minimums, load)
                                       : load.minimum + load.dedicated_copies + load.cell_backup;
  // Copies beyond `minimum` need room only without a failure, as best effort does.
  const double excess_copies =
      std::max(0.0, get_required(Constraint::floors, load) - load.best_effort - minimum);
  const double ratio = demand.compute_capacity_ratio(links);
  return {tile, to_kbps(ratio * minimum), to_kbps(load.best_effort + ratio * excess_copies)};
}

double TileAccount::get_shortfall() const {
  const SatelliteLoad load = demand.get_satellite_load();
  double shortfall = has_outlook() ? 0 : load.minimum + load.cell_backup;
  for (const Constraint constraint : all_constraints) {
    shortfall =
        std::max(shortfall, get_required(constraint, load) - quotas[to_index(constraint)].reserved);
  }
  return shortfall;
}

double TileAccount::get_released_load(Constraint constraint) const {
  const Quota& quota = get_quota(constraint);
  const double required = get_required(constraint);
  const double kept_load = required > 0 ? std::max((1 + max_chunk_fraction) * required,
                                                   get_target_quota(required, quota.limit))
                                        : 0;
  return std::max(0.0, quota.get_held_load() - kept_load);
}

void TileAccount::trim_quotas(Epoch epoch) {
  const SatelliteLoad load = demand.get_satellite_load();
  for (const Constraint constraint : all_constraints) {
    Quota& quota = quotas[to_index(constraint)];
    const double required = get_required(constraint, load);
    const bool keeps_chunk =
        quota.is_verified && required > 0 && epoch < quota.survey_epoch + chunk_lifetime_epochs;
    const double target = keeps_chunk ? get_target_quota(required, quota.limit) : required;
    if (target >= quota.reserved) continue;
    quota.overdraft = std::max(0.0, quota.overdraft - (quota.reserved - target));
    quota.trimmed += quota.reserved - target;
    ++quota.trim_count;
    quota.reserved = target;
  }
}

void TileSurveyor::find_links(const TileAccount& account, std::size_t sample_count) {
  if (link_cache_.size() > max_cached_tile_count) link_cache_.clear();
  const bool is_cached =
      (is_derating_ || sample_count > regular_sample_count) && account.outlook.is_contended;
  SampleLinks& links = is_cached ? link_cache_[account.tile] : uncached_links_;
  if (!is_cached || links.size() < sample_count) {
    links.resize(std::max(links.size(), sample_count));
    for (std::size_t index = 0; index < sample_count; ++index) {
      links[index].clear();
      window_.get_samples()[index].append_links(account.tile, account.centre, links[index]);
    }
  }
  sample_links_ = std::span(links).first(sample_count);
}

std::size_t TileSurveyor::survey_tile(TileAccount& account, Epoch epoch) {
  const bool needs_minimums = has_minimums(account.demand.get_satellite_load());
  find_links(account, needs_minimums ? window_.get_samples().size() : regular_sample_count);
  std::size_t link_count = 0;
  for (const TileLinks links : sample_links_) link_count += links.size();
  account.is_covered = link_count > 0;
  std::size_t work = sample_links_.size() + link_count + survey_floors(account, epoch);
  if (needs_minimums) {
    work += survey_minimums(account, epoch, /*needs_own_search=*/false);
  }
  return work;
}

void TileSurveyor::survey_tightest_instant(TileAccount& account, Epoch epoch) {
  find_links(account, window_.get_samples().size());
  survey_minimums(account, epoch, /*needs_own_search=*/true);
}

std::size_t TileSurveyor::survey_floors(TileAccount& account, Epoch epoch) {
  const auto& [minimum_profile, best_effort_profile] = account.demand.get_profiles();
  UnitProfile profile{};
  std::ranges::transform(minimum_profile, best_effort_profile, profile.begin(), std::plus{});
  Quota& quota = account.quotas[to_index(Constraint::floors)];
  quota.survey_epoch = epoch;
  quota.efficiency = get_efficiency(profile);
  if (account.is_covered) {
    quota.update_limit(find_tightest_capacity(sample_links_.first(regular_sample_count),
                                              quota.efficiency, Constraint::floors),
                       find_free_capacity(Constraint::floors, quota));
    return 0;
  }
  // A short pass can lie between two samples.
  const std::size_t work = refresh_tight_instants(account, epoch);
  const InstantLinks instants = account.tight_instants.links;
  account.is_covered = !instants.empty();
  quota.limit = account.is_covered
                    ? find_tightest_capacity(instants, quota.efficiency, Constraint::floors)
                    : 0;
  return work;
}

std::size_t TileSurveyor::survey_minimums(TileAccount& account, Epoch epoch,
                                          bool needs_own_search) {
  Quota& quota = account.quotas[to_index(Constraint::minimums)];
  quota.survey_epoch = epoch;
  Outlook& outlook = account.outlook;
  if (!account.is_covered) {
    outlook = {.sparsest_epoch = epoch};
    quota.limit = 0;
    return 0;
  }
  outlook.min_satellite_count = std::numeric_limits<std::size_t>::max();
  outlook.sparsest_epoch = epoch;
  outlook.link_snrs_db.fill(std::numeric_limits<float>::max());
  merge_into_outlook(sample_links_.first(regular_sample_count), outlook);

  const UnitProfile& profile = account.demand.get_profiles().minimum;
  const Efficiency efficiency = get_efficiency(profile);
  double sampled = infinity;
  for (std::size_t index = 0; index < sample_links_.size(); ++index) {
    const TileLinks links = sample_links_[index];
    const double capacity = get_empty_capacity(links, efficiency, Constraint::minimums);
    if (links.empty() || capacity >= sampled) continue;
    sampled = capacity;
    outlook.tightest = {window_.get_samples()[index].epoch, links.size()};
  }
  double surviving = sampled;
  double intact = find_tightest_capacity(sample_links_, efficiency, Constraint::floors);
  const auto merge_instants = [&](const TightInstants& instants, bool is_own_search) {
    if (instants.links.empty() && !instants.gap_epoch) return;
    if (instants.get_min_satellite_count() <= outlook.min_satellite_count) {
      outlook.min_satellite_count = instants.get_min_satellite_count();
      outlook.sparsest_epoch = instants.find_sparsest_epoch();
    }
    merge_into_outlook(instants.links, outlook);
    for (std::size_t index = 0; index < instants.links.size(); ++index) {
      const TileLinks links = instants.links[index];
      const double capacity = get_empty_capacity(links, efficiency, Constraint::minimums);
      if (capacity >= surviving) continue;
      surviving = capacity;
      outlook.tightest = {instants.epochs[index], links.size()};
      if (is_own_search) add_surviving_links(links, account.limiting_links.emplace());
    }
    intact =
        std::min(intact, find_tightest_capacity(instants.links, efficiency, Constraint::floors));
  };
  std::size_t work = 0;
  const SectorInstants* const sector =
      needs_own_search || profile[reference_bin] >= concentrated_load_fraction * sampled
          ? nullptr
          : find_sector_instants(account, epoch, work);
  if (needs_own_search || outlook.min_satellite_count <= sparse_satellite_count ||
      profile[reference_bin] >= heavy_load_fraction * sampled ||
      (is_derating_ && outlook.is_contended) ||
      (!sector && find_group_instants(account.tile, work).get_min_satellite_count() <=
                      sparse_satellite_count)) {
    if (!sector) {
      work += refresh_later_instants(account);
      merge_instants(account.later_instants, /*is_own_search=*/true);
    }
    work += refresh_tight_instants(account, epoch);
    merge_instants(account.tight_instants, /*is_own_search=*/true);
  } else {
    surviving *= default_derating;
    intact *= default_derating;
    if (!sector) merge_instants(find_group_instants(account.tile, work), /*is_own_search=*/false);
  }
  if (sector) {
    const auto [capacity, instant] = find_tightest_instant(sector->later, efficiency);
    const double ratio = capacity / find_tightest_instant(sector->first, efficiency).first;
    if (ratio < 1) outlook.tightest = instant;
    surviving *= std::min(1.0, ratio);
    intact *= std::min(1.0, ratio);
  }
  outlook.surviving_capacity = surviving;
  outlook.surviving_fraction = surviving / intact;
  quota.efficiency = is_derating_ && sampled < infinity
                         ? get_efficiency(profile, surviving / sampled)
                         : efficiency;
  const double free_capacity = find_free_capacity(Constraint::minimums, quota);
  const double required = account.get_required(Constraint::minimums);
  const double used_capacity = sampled < infinity ? sampled - free_capacity : quota.reserved;
  outlook.is_contended =
      used_capacity + std::max(0.0, required - quota.reserved) > contended_fraction * surviving;
  // Only a scan can rank instants by capacity, and so tell which ones to ignore.
  const bool trusts_samples = window_.get_horizon().ignored_time_share > 0 && !is_derating_ &&
                              outlook.is_contended && sampled < infinity;
  quota.update_limit(trusts_samples ? sampled : surviving, free_capacity);
  return work;
}

std::size_t TileSurveyor::refresh_tight_instants(TileAccount& account, Epoch epoch) {
  if (account.tight_instants_epoch >= window_.get_samples().front().epoch) {
    return 0;
  }
  account.tight_instants = window_.find_tight_instants(account.centre, epoch);
  account.tight_instants_epoch = epoch;
  return get_search_work(account.tight_instants);
}

std::size_t TileSurveyor::refresh_later_instants(TileAccount& account) {
  const LaterOrbits& orbits = window_.get_later_orbits();
  if (std::exchange(account.later_revision, orbits.get_revision()) == orbits.get_revision())
    return 0;
  account.later_instants = window_.find_later_tight_instants(account.centre);
  return orbits.is_empty() ? 0 : get_search_work(account.later_instants);
}

void TileSurveyor::discard_outdated_instants() {
  const std::uint32_t revision = window_.get_later_orbits().get_revision();
  if (std::exchange(shared_revision_, revision) == revision) return;
  instants_by_group_.clear();
  instants_by_sector_.clear();
}

const TileSurveyor::SectorInstants* TileSurveyor::find_sector_instants(const TileAccount& account,
                                                                       Epoch epoch,
                                                                       std::size_t& work) {
  if (!is_derating_ || account.outlook.min_satellite_count <= dense_satellite_count ||
      window_.get_later_orbits().is_empty())
    return nullptr;
  discard_outdated_instants();
  const auto [entry, inserted] =
      instants_by_sector_.try_emplace(get_tile_group(account.tile) / groups_per_sector);
  SectorInstants& sector = entry->second;
  if (inserted) {
    sector = {window_.find_tight_instants(account.centre, epoch),
              window_.find_later_tight_instants(account.centre)};
    work += get_search_work(sector.first) + get_search_work(sector.later);
  }
  const bool stays_dense = !sector.first.links.empty() && !sector.later.links.empty() &&
                           sector.later.get_min_satellite_count() > dense_satellite_count / 2;
  return stays_dense ? &sector : nullptr;
}

const TightInstants& TileSurveyor::find_group_instants(TileId tile, std::size_t& work) {
  const LaterOrbits& orbits = window_.get_later_orbits();
  discard_outdated_instants();
  const auto [entry, inserted] = instants_by_group_.try_emplace(get_tile_group(tile));
  if (inserted && !orbits.is_empty()) {
    entry->second = window_.find_later_tight_instants(get_tile_group_centre(entry->first));
    work += get_search_work(entry->second);
  }
  return entry->second;
}

std::size_t TileSurveyor::get_search_work(const TightInstants& instants) const {
  return search_work_factor * window_.get_satellite_count() + frame_work * instants.frame_count;
}

double TileSurveyor::find_free_capacity(Constraint constraint, const Quota& quota) const {
  double free_capacity = infinity;
  for (std::size_t index = 0; index < sample_links_.size(); ++index) {
    const Sample& sample = window_.get_samples()[index];
    if (!sample_links_[index].empty() && sample.checks_constraint(constraint)) {
      const double capacity = sample.ledgers[to_index(constraint)].get_free_capacity(
          sample_links_[index], quota.efficiency);
      free_capacity = std::min(free_capacity, capacity);
    }
  }
  return free_capacity;
}

void TileSurveyor::grow_quotas(TileAccount& account) {
  const SatelliteLoad load = account.demand.get_satellite_load();
  for (const Constraint constraint : all_constraints) {
    Quota& quota = account.quotas[to_index(constraint)];
    const double required = account.get_required(constraint, load);
    if (required <= quota.reserved) {
      continue;
    }
    const double target = quota.is_verified ? get_target_quota(required, quota.limit) : required;
    for (std::size_t index = 0; index < sample_links_.size(); ++index) {
      Sample& sample = window_.get_samples()[index];
      if (!sample.checks_constraint(constraint)) continue;
      sample.ledgers[to_index(constraint)].reserve_load(sample_links_[index], quota.efficiency,
                                                        target - quota.reserved);
    }
    quota.reserved = target;
    quota.overdraft = std::max(0.0, target - quota.limit);
  }
}

}  // namespace skylease::forecast
