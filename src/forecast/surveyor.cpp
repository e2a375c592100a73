#include "forecast/surveyor.hpp"

#include <utility>

#include "forecast/restriction_survey.hpp"

namespace skylease::forecast {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

/// For tiles without their own search, the assumed capacity of the orbit's tightest instant over
/// that of the tightest sample. The centre of their tile group stands for them in the later orbits.
constexpr double default_derating = 0.9;
/// Above this many satellites in view, the later orbits differ from the first by about the same
/// factor in a whole sector.
constexpr std::size_t dense_satellite_count = 32;
/// That factor errs by a few percent, which the forecast of a wide area leaves free. It does not
/// apply to a tile whose own minimums take this fraction of its capacity.
constexpr double concentrated_load_fraction = 0.1;
/// The tiles that share a tile's beams at any sample can do so at an instant that only a scan
/// finds. It is therefore also contended once they take this fraction of its tightest capacity.
constexpr double contended_peak_fraction = 0.6;
/// A search costs about as much as this many links per satellite of the network.
constexpr std::size_t search_work_factor = 6;

Efficiency get_minimum_efficiency(const TileDemand& demand, double derating = 1,
                                  double feeder_remainder_kbps = 0) {
  const UnitProfile& profile = demand.get_profiles().minimum;
  const double rate_kbps = demand.get_backhaul_kbps().minimum;
  return make_efficiency(profile, profile[reference_bin],
                         {rate_kbps, rate_kbps + feeder_remainder_kbps}, derating);
}

/// Returns infinity if no instant is covered.
double find_tightest_capacity(const TightInstants& instants, const Efficiency& efficiency,
                              Constraint constraint) {
  double tightest = infinity;
  for (const TightInstants::Instant& instant : instants.covered)
    tightest = std::min(tightest, get_empty_capacity(instant.get_links(), efficiency, constraint));
  return tightest;
}

/// Returns the least capacity after a failure, and its instant. Requires an instant.
std::pair<double, const TightInstants::Instant*> find_tightest_instant(
    const TightInstants& instants, const Efficiency& efficiency) {
  std::pair<double, const TightInstants::Instant*> tightest{infinity, nullptr};
  for (const TightInstants::Instant& instant : instants.covered) {
    const double capacity =
        get_empty_capacity(instant.get_links(), efficiency, Constraint::minimums);
    if (capacity < tightest.first) tightest = {capacity, &instant};
  }
  return tightest;
}

/// Lowers the outlook's SNRs to those of the best `links` without `failed_gateway`, or else
/// without the best link.
void merge_link_snrs(TileLinks links, std::optional<GatewayId> failed_gateway, Outlook& outlook) {
  constexpr double no_link_snr_db = -100;
  std::array<double, max_links_per_user + 1> best_snrs_db{};
  best_snrs_db.fill(no_link_snr_db);
  for (const TileLink& link : links) {
    double snr_db = get_bin_snr_db(link.snr_bin);
    if (snr_db <= best_snrs_db.back() ||
        (failed_gateway && links.find_sole_gateway(link) == failed_gateway))
      continue;
    for (double& best_db : best_snrs_db) {
      const double lower_db = std::min(best_db, snr_db);
      best_db = std::max(best_db, snr_db);
      snr_db = lower_db;
    }
  }
  if (best_snrs_db.front() == no_link_snr_db) return;
  const int failed_count = !failed_gateway && links.size() > 1 ? 1 : 0;
  for (int rank = 0; rank < max_links_per_user; ++rank) {
    outlook.link_snrs_db[rank] =
        std::min<float>(outlook.link_snrs_db[rank], best_snrs_db[failed_count + rank]);
  }
}

void merge_into_outlook(TileLinks links, Outlook& outlook) {
  outlook.min_path_count = std::min(outlook.min_path_count, links.count_paths());
  merge_link_snrs(links, std::nullopt, outlook);
  if (links.routes == nullptr) return;
  for (const TileLink& link : links) {
    outlook.min_feeder_kbps = std::min(outlook.min_feeder_kbps, links.get_route(link).feeder_kbps);
    if (const auto gateway = links.find_sole_gateway(link))
      merge_link_snrs(links, gateway, outlook);
  }
}

/// `position` is in the group of `tile`.
LinkLists find_regular_links(const ForecastWindow& window, TileId tile, const Vec3& position) {
  LinkLists lists;
  for (const RegularSample& sample : window.get_samples())
    lists.add_list(
        [&](std::vector<TileLink>& links) { sample.append_links(tile, position, links); });
  return lists;
}

/// Splits `surveys`, which are sorted by tile, into parts that are surveyed jointly.
std::vector<std::span<Survey* const>> split_by_group(std::span<Survey* const> surveys) {
  std::vector<std::span<Survey* const>> parts;
  for (; !surveys.empty(); surveys = surveys.subspan(parts.back().size())) {
    const std::uint32_t group = get_tile_group(surveys.front()->account->tile);
    std::size_t count = 1;
    while (count < std::min(surveys.size(), max_joint_survey_count) &&
           get_tile_group(surveys[count]->account->tile) == group) {
      ++count;
    }
    parts.push_back(surveys.first(count));
  }
  return parts;
}

/// Returns the least free capacity and its instant, or infinity and null.
std::pair<double, const Survey::Instant*> find_fullest_instant(const Survey& survey) {
  const Efficiency& efficiency = survey.account->quota.efficiency;
  std::pair<double, const Survey::Instant*> least{infinity, nullptr};
  for (const Survey::Instant& instant : survey.instants) {
    const auto& [sample, links] = instant;
    if (links.empty()) continue;
    const double capacity = sample->ledger.get_free_capacity(links, efficiency);
    if (capacity < least.first) least = {capacity, &instant};
  }
  return least;
}

void read_ledgers(Survey& survey) {
  const Efficiency& efficiency = survey.account->quota.efficiency;
  survey.free_capacity = infinity;
  auto empty_capacity = survey.empty_capacities.begin();
  for (const auto& [sample, links] : survey.instants) {
    if (links.empty()) continue;
    const double capacity = sample->ledger.get_free_capacity(links, efficiency);
    survey.free_capacity = std::min(survey.free_capacity, capacity);
    if (empty_capacity != survey.empty_capacities.end())
      survey.peak_used_capacity = std::max(survey.peak_used_capacity, *empty_capacity++ - capacity);
  }
}

void survey_floors(Survey& survey) {
  TileAccount& account = *survey.account;
  const auto& [minimum_profile, best_effort_profile] = account.demand.get_profiles();
  UnitProfile profile{};
  std::ranges::transform(minimum_profile, best_effort_profile, profile.begin(), std::plus{});
  const auto [minimum_kbps, best_effort_kbps] = account.demand.get_backhaul_kbps();
  const double rate_kbps = minimum_kbps + best_effort_kbps;
  const Efficiency& efficiency = account.quota.efficiency =
      make_efficiency(profile, profile[reference_bin], {rate_kbps, rate_kbps});
  double& capacity = survey.sampled_capacity = infinity;
  std::size_t& path_count = account.outlook.min_path_count =
      std::numeric_limits<std::size_t>::max();
  for (const auto& [sample, links] : survey.instants) {
    path_count = std::min(path_count, links.count_paths());
    if (!links.empty())
      capacity = std::min(capacity, get_empty_capacity(links, efficiency, Constraint::floors));
  }
  if (capacity == infinity)
    capacity = find_tightest_capacity(account.tight_instants, efficiency, Constraint::floors);
}

}  // namespace

void TileSurveyor::discard_outdated_instants() {
  const std::uint32_t revision = window_.get_later_orbits().get_revision();
  if (std::exchange(shared_revision_, revision) != revision) {
    instants_by_group_.clear();
    instants_by_sector_.clear();
    min_pass_counts_by_group_.clear();
    centres_by_group_.clear();
  }
  if (std::exchange(centres_start_epoch_, window_.get_start_epoch()) != window_.get_start_epoch())
    centres_by_group_.clear();
}

bool TileSurveyor::has_many_paths(TileId tile) {
  if (!window_.avoids_only_in_line_events()) return false;
  discard_outdated_instants();
  window_.add_tiles({&tile, 1});
  const LinkLists lists = find_regular_links(window_, tile, get_tile_centre(tile));
  for (std::size_t index = 0; index < regular_sample_count; ++index) {
    if (lists.get_list(index, {}).size() <= sparse_path_count) return false;
  }
  const OrbitTable& orbits = window_.get_later_orbits();
  if (orbits.is_empty()) return true;
  const auto [entry, inserted] = min_pass_counts_by_group_.try_emplace(get_tile_group(tile));
  if (inserted) entry->second = orbits.count_fewest_passes(get_tile_group_centre(entry->first));
  return entry->second > int{sparse_path_count} + in_line_satellite_count;
}

std::vector<Survey> TileSurveyor::start_surveys(std::span<TileAccount* const> accounts) {
  discard_outdated_instants();
  // The parallel tasks fill these entries, but insert none.
  std::vector<Survey> surveys;
  std::vector<TileId> tiles;
  for (TileAccount* account : accounts) {
    tiles.push_back(account->tile);
    Survey& survey = surveys.emplace_back(Survey{account});
    if (account->constraint == Constraint::floors) continue;
    instants_by_group_.try_emplace(get_tile_group(account->tile));
    centres_by_group_.try_emplace(get_tile_group(account->tile));
    instants_by_sector_.try_emplace(get_sector(account->tile));
    for (LocalArea& area : window_.get_areas()) {
      if (area.contains(account->centre))
        survey.areas.emplace_back(&area, &area.links_by_tile[account->tile]);
    }
  }
  window_.add_tiles(tiles);
  return surveys;
}

std::vector<Survey> TileSurveyor::survey_links(std::span<TileAccount* const> accounts,
                                               const TileAccount& model) {
  std::vector<Survey> surveys = start_surveys(accounts);
  for (Survey& survey : surveys) {
    TileAccount& account = *survey.account;
    account.outlook = model.outlook;
    // These accounts have no restrictions, so their efficiency includes the remainders.
    account.quota.efficiency =
        get_minimum_efficiency(account.demand, model.quota.efficiency[reference_bin],
                               account.demand.get_feeder_remainder_kbps());
    survey.regular_links = find_regular_links(window_, account.tile, account.centre);
    list_instants(survey);
  }
  return surveys;
}

std::vector<Survey> TileSurveyor::survey_tiles(std::span<TileAccount* const> accounts, Epoch epoch,
                                               bool needs_own_search) {
  std::vector<Survey> surveys = start_surveys(accounts);
  // Adjacent tiles read the same frames and ledger entries.
  std::vector<Survey*> sorted_surveys(surveys.size());
  std::ranges::transform(surveys, sorted_surveys.begin(), [](Survey& survey) { return &survey; });
  std::ranges::sort(sorted_surveys, {}, [](const Survey* survey) { return survey->account->tile; });
  const std::vector<std::span<Survey* const>> groups = split_by_group(sorted_surveys);
  const Workers& workers = window_.get_workers();
  workers.run_tasks(groups.size(), window_.get_satellite_count(),
                    [&](std::size_t index) { find_joint_links(groups[index]); });
  workers.run_tasks(
      surveys.size(), search_work_factor * window_.get_satellite_count(), [&](std::size_t index) {
        Survey& survey = *sorted_surveys[index];
        list_instants(survey);
        update_coverage(survey, epoch);
        if (survey.account->constraint == Constraint::floors) {
          survey_floors(survey);
        } else {
          survey_minimums(survey, epoch, needs_own_search || survey.account->has_heavy_bookings);
          survey_restrictions(survey);
        }
        read_ledgers(survey);
      });
  return surveys;
}

// Under 12,000 satellites, a group's frames take 30 kB in one sample and 1 MB in all.
void TileSurveyor::find_joint_links(std::span<Survey* const> surveys) const {
  for (const RegularSample& sample : window_.get_samples()) {
    for (Survey* const survey : surveys) {
      survey->regular_links.add_list([&](std::vector<TileLink>& links) {
        const bool is_first = &sample == &window_.get_samples().front();
        sample.append_links(survey->account->tile, survey->account->centre, links);
        if (is_first) links.reserve(links.size() * regular_sample_count * 9 / 8);
      });
    }
  }
}

void TileSurveyor::list_instants(Survey& survey) const {
  const TileAccount& account = *survey.account;
  const auto add_instants = [&](auto& samples, const LinkLists& links) {
    for (std::size_t index = 0; index < samples.size(); ++index) {
      survey.instants.push_back(
          {&samples[index], links.get_list(index, samples[index].get_routes())});
      survey.work += 1 + survey.instants.back().links.size();
    }
  };
  add_instants(window_.get_samples(), survey.regular_links);
  for (const auto& [area, links] : survey.areas) {
    area->compute_links(account.centre, account.is_heavy(), *links);
    add_instants(area->samples, *links);
  }
}

void TileSurveyor::update_coverage(Survey& survey, Epoch epoch) const {
  TileAccount& account = *survey.account;
  account.is_covered = std::ranges::any_of(
      survey.instants, [](const Survey::Instant& instant) { return !instant.links.empty(); });
  if (account.is_covered) return;
  // A short pass can lie between two samples.
  survey.work += refresh_tight_instants(account, epoch);
  account.is_covered = !account.tight_instants.covered.empty();
}

void TileSurveyor::survey_minimums(Survey& survey, Epoch epoch, bool needs_own_search) const {
  TileAccount& account = *survey.account;
  Outlook& outlook = account.outlook;
  if (!account.is_covered) {
    outlook = {.sparsest_epoch = epoch};
    return;
  }
  outlook.min_path_count = std::numeric_limits<std::size_t>::max();
  outlook.sparsest_epoch = epoch;
  outlook.min_feeder_kbps = unlimited_kbps;
  outlook.link_snrs_db.fill(std::numeric_limits<float>::max());
  const UnitProfile& profile = account.demand.get_profiles().minimum;
  const Efficiency efficiency = get_minimum_efficiency(account.demand);
  double sampled = infinity;
  double intact = infinity;
  survey.empty_capacities.reserve(survey.instants.size());
  for (const auto& [sample, links] : survey.instants) {
    if (!sample->is_local) merge_into_outlook(links, outlook);
    if (links.empty()) continue;
    intact = std::min(intact, get_empty_capacity(links, efficiency, Constraint::floors));
    const double capacity = get_empty_capacity(links, efficiency, Constraint::minimums);
    survey.empty_capacities.push_back(capacity);
    if (capacity >= sampled) continue;
    sampled = capacity;
    outlook.tightest = {sample->epoch, links.size()};
    survey.tightest_links = links;
  }
  survey.sampled_capacity = sampled;
  double surviving = sampled;
  const auto merge_instants = [&](const TightInstants& instants) {
    if (instants.covered.empty() && !instants.gap_epoch) return;
    survey.searched_instants.push_back(&instants);
    if (instants.get_min_path_count() <= outlook.min_path_count) {
      outlook.min_path_count = instants.get_min_path_count();
      outlook.sparsest_epoch = instants.find_sparsest_epoch();
    }
    for (const TightInstants::Instant& instant : instants.covered) {
      const TileLinks links = instant.get_links();
      merge_into_outlook(links, outlook);
      const double capacity = get_empty_capacity(links, efficiency, Constraint::minimums);
      if (capacity >= surviving) continue;
      surviving = capacity;
      outlook.tightest = {instant.epoch, links.size()};
      survey.tightest_links = links;
    }
    intact = std::min(intact, find_tightest_capacity(instants, efficiency, Constraint::floors));
  };
  std::size_t& work = survey.work;
  const SectorInstants* const sector =
      needs_own_search || profile[reference_bin] >= concentrated_load_fraction * sampled
          ? nullptr
          : find_sector_instants(account, epoch, work);
  const bool is_dense = is_derating_ && outlook.min_path_count > dense_satellite_count;
  if (needs_own_search || outlook.min_path_count <= sparse_path_count ||
      profile[reference_bin] >= heavy_load_fraction * sampled ||
      (is_derating_ && outlook.is_contended && !is_dense) ||
      (!sector &&
       find_group_instants(account.tile, work).get_min_path_count() <= sparse_path_count)) {
    if (!sector) {
      work += refresh_later_instants(account);
      merge_instants(account.later_instants);
    }
    work += refresh_tight_instants(account, epoch);
    merge_instants(account.tight_instants);
  } else {
    const double derating = is_dense && outlook.is_contended
                                ? find_group_derating(account.tile, efficiency, epoch, work)
                                : default_derating;
    surviving *= derating;
    intact *= derating;
    if (!sector) merge_instants(find_group_instants(account.tile, work));
  }
  if (sector) {
    const auto [capacity, instant] = find_tightest_instant(sector->later, efficiency);
    const double ratio = capacity / find_tightest_instant(sector->first, efficiency).first;
    if (ratio < 1) outlook.tightest = {instant->epoch, instant->links.size()};
    surviving *= std::min(1.0, ratio);
    intact *= std::min(1.0, ratio);
  }
  for (const double fraction : {concentrated_load_fraction, heavy_load_fraction}) {
    if (is_derating_ && profile[reference_bin] < fraction * sampled)
      survey.max_derated_load = fraction * sampled;
  }
  outlook.surviving_capacity = surviving;
  outlook.surviving_fraction = surviving / intact;
  account.quota.efficiency = is_derating_ && sampled < infinity
                                 ? get_minimum_efficiency(account.demand, surviving / sampled)
                                 : efficiency;
}

void TileSurveyor::update_limit(const Survey& survey, double free_capacity, Epoch epoch) const {
  TileAccount& account = *survey.account;
  const double sampled = survey.sampled_capacity;
  Quota& quota = account.quota;
  quota.survey_epoch = epoch;
  if (!account.is_covered) {
    quota.limit = 0;
    return;
  }
  if (account.constraint == Constraint::floors) return quota.update_limit(sampled, free_capacity);
  Outlook& outlook = account.outlook;
  const double surviving = outlook.surviving_capacity;
  const double required = account.get_required();
  const double used_capacity = sampled < infinity ? sampled - free_capacity : quota.reserved;
  const double added_load = std::max(0.0, required - quota.reserved);
  outlook.is_contended = used_capacity + added_load > contended_fraction * surviving ||
                         (!is_derating_ && survey.peak_used_capacity + added_load >
                                               contended_peak_fraction * surviving);
  outlook.is_contended |= update_restriction_limits(survey);
  // Only a scan can rank instants by capacity, and so tell which ones to ignore.
  const bool trusts_samples = window_.get_horizon().ignored_time_share > 0 && !is_derating_ &&
                              outlook.is_contended && sampled < infinity;
  quota.update_limit(trusts_samples ? sampled : surviving, free_capacity);
}

std::size_t TileSurveyor::refresh_tight_instants(TileAccount& account, Epoch epoch) const {
  if (account.tight_instants_epoch >= window_.get_start_epoch()) {
    return 0;
  }
  account.tight_instants = window_.find_tight_instants(account.centre, epoch);
  account.tight_instants_epoch = epoch;
  return get_search_work(account.tight_instants);
}

std::size_t TileSurveyor::refresh_later_instants(TileAccount& account) const {
  const OrbitTable& orbits = window_.get_later_orbits();
  if (std::exchange(account.later_revision, orbits.get_revision()) == orbits.get_revision())
    return 0;
  account.later_instants = window_.find_later_tight_instants(account.centre);
  return orbits.is_empty() ? 0 : get_search_work(account.later_instants);
}

const TileSurveyor::SectorInstants* TileSurveyor::find_sector_instants(const TileAccount& account,
                                                                       Epoch epoch,
                                                                       std::size_t& work) const {
  if (!is_derating_ || account.outlook.min_path_count <= dense_satellite_count ||
      window_.get_later_orbits().is_empty())
    return nullptr;
  const SectorInstants& sector = instants_by_sector_.at(get_sector(account.tile)).get_value([&] {
    const Vec3 centre = get_sector_centre(get_sector(account.tile));
    SectorInstants instants{window_.find_tight_instants(centre, epoch),
                            window_.find_later_tight_instants(centre)};
    work += get_search_work(instants.first) + get_search_work(instants.later);
    return instants;
  });
  const bool stays_dense = !sector.first.covered.empty() && !sector.later.covered.empty() &&
                           sector.later.get_min_path_count() > dense_satellite_count / 2;
  return stays_dense ? &sector : nullptr;
}

const TightInstants& TileSurveyor::find_group_instants(TileId tile, std::size_t& work) const {
  return instants_by_group_.at(get_tile_group(tile)).get_value([&] {
    if (window_.get_later_orbits().is_empty()) return TightInstants{};
    TightInstants instants =
        window_.find_later_tight_instants(get_tile_group_centre(get_tile_group(tile)));
    work += get_search_work(instants);
    return instants;
  });
}

double TileSurveyor::find_group_derating(TileId tile, const Efficiency& efficiency, Epoch epoch,
                                         std::size_t& work) const {
  const GroupCentre& group = centres_by_group_.at(get_tile_group(tile)).get_value([&] {
    const Vec3 centre = get_tile_group_centre(get_tile_group(tile));
    GroupCentre result{find_regular_links(window_, tile, centre),
                       window_.find_tight_instants(centre, epoch)};
    work += get_search_work(result.instants);
    return result;
  });
  double sampled = infinity;
  for (std::size_t index = 0; index < regular_sample_count; ++index) {
    sampled = std::min(
        sampled, get_empty_capacity(
                     group.sampled_links.get_list(index, window_.get_samples()[index].get_routes()),
                     efficiency, Constraint::minimums));
  }
  if (sampled == 0 || group.instants.covered.empty()) return default_derating;
  return std::min(1.0, find_tightest_instant(group.instants, efficiency).first / sampled);
}

std::size_t TileSurveyor::get_search_work(const TightInstants& instants) const {
  return search_work_factor * window_.get_satellite_count() + frame_work * instants.frame_count;
}

double find_free_capacity(const Survey& survey) { return find_fullest_instant(survey).first; }

Bottleneck find_bottleneck(const Survey& survey) {
  const TileAccount& account = *survey.account;
  const Quota& quota = account.quota;
  // The limit that binds has at most this much more room than the tightest.
  constexpr double tolerance = 1.01;
  const double excess_load = std::max(0.0, account.get_required() - quota.limit);
  const auto [free_capacity, instant] = find_fullest_instant(survey);
  const bool is_alone = instant == nullptr || quota.limit >= account.outlook.surviving_capacity;
  Bottleneck bottleneck = is_alone ? BeamLedger(Constraint::minimums)
                                         .find_bottleneck(survey.tightest_links, quota.efficiency,
                                                          tolerance * quota.limit + excess_load)
                                   : instant->sample->ledger.find_bottleneck(
                                         instant->links, quota.efficiency,
                                         tolerance * std::max(free_capacity, 0.0) + excess_load);
  bottleneck.epoch = is_alone ? account.outlook.tightest.epoch : instant->sample->epoch;
  return bottleneck;
}

std::size_t sum_work(std::span<const Survey> surveys) {
  std::size_t work = 0;
  for (const Survey& survey : surveys) work += survey.work;
  return work;
}

double grow_quota(const Survey& survey) {
  grow_restricted_quota(survey);
  Quota& quota = survey.account->quota;
  const double required = survey.account->get_required();
  if (required <= quota.reserved) return 0;
  const double waiting_load =
      std::min(required * survey.waiting_count / std::max(1U, survey.account->minimum_counts.total),
               std::max(0.0, survey.max_derated_load - required));
  const double target =
      quota.is_verified ? get_target_quota(required, quota.limit, waiting_load) : required;
  // After a more exact search, the earlier reservations can carry less than they were made for.
  const float derating = quota.efficiency[reference_bin];
  const float previous_derating = std::exchange(quota.reserved_derating, derating);
  const double carried_load = quota.reserved * (derating / std::max(derating, previous_derating));
  for (const auto& [sample, links] : survey.instants)
    sample->ledger.reserve_load(links, quota.efficiency, target - carried_load);
  for (const auto& [area, links] : survey.areas) area->is_changed = true;
  quota.overdraft = std::max(0.0, target - quota.limit);
  return target - std::exchange(quota.reserved, target);
}

}  // namespace skylease::forecast
