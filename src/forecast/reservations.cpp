#include "forecast/reservations.hpp"

#include <utility>

namespace skylease::forecast {
namespace {

/// A tile that was found full refuses without another survey for this long.
constexpr Epoch refusal_lifetime_epochs = 20;
/// Unreserved load nearby may be this fraction of a tile's spare capacity. A neighbour shares only
/// some of the tile's beams, but takes failure headroom from them too.
constexpr double tolerated_backlog_fraction = 1.0 / 3;
/// Work is counted in links, because time would make the forecast non-deterministic.
constexpr std::size_t max_work_per_epoch = 8000;
/// Applies per area in which minimums are refused: rebuilds also rebalance the ledgers, which frees
/// capacity.
constexpr std::size_t extra_work_per_overloaded_epoch = 24'000;
/// A survey stays valid while tiles in reach have reserved at most this fraction of its spare
/// capacity. They can have taken a few times as much of it.
constexpr double tolerated_growth_fraction = 1.0 / 64;
/// A limit counts as current until loads of this fraction of its spare capacity are added nearby.
constexpr double current_limit_fraction = 1.0 / 8;
constexpr std::size_t max_request_work = 50'000;
constexpr std::size_t max_work_scale = 16;
/// How much more work parallel workers do in one step.
constexpr std::size_t parallel_step_factor = 8;
constexpr std::size_t max_serial_survey_count = 8;

}  // namespace

Reservations::Reservations(const Network& network, const Tunables& tunables,
                           const ForecastHorizon& horizon, Constraint constraint)
    : network_(network),
      is_whole_network_(constraint == Constraint::minimums),
      beam_reach_(network),
      window_(network, horizon, constraint),
      has_dense_sky_(beam_reach_.get_mean_satellites_in_view() >
                     tunables.load_limits.dense_sky_satellite_count),
      surveyor_(window_, has_dense_sky_),
      accounts_(constraint),
      booked_shares_(network, tunables, booked_loads_, surveyor_) {}

std::size_t Reservations::get_work_scale() const {
  return is_whole_network_ ? std::clamp<std::size_t>(network_.regions.size(), 1, max_work_scale)
                           : 1;
}

std::size_t Reservations::get_max_survey_count() const {
  return max_serial_survey_count * (is_whole_network_ ? parallel_step_factor : 1);
}

ForecastWindow::Change Reservations::advance_window(Epoch epoch) {
  using Change = ForecastWindow::Change;
  if (window_.is_outdated()) {
    is_window_complete_ = false;
    beam_reach_.handle_network_change();
    booked_loads_.clear_caches();
  }
  if (epoch <= epoch_ && is_window_complete_) return Change::none;
  epoch_ = std::max(epoch_, epoch);
  const Change change = window_.advance_to(epoch_);
  is_window_complete_ = change != Change::restarting;
  if (change != Change::none) local_sampler_.clear();
  if (change == Change::rolled) rebuilds_.handle_roll();
  if (change == Change::restarted) {
    rebuilds_.cancel_cycle();
    for (TileAccount& account : accounts_) {
      account.quota = {};
      account.awaits_scan = false;
      account.tight_instants_epoch = std::numeric_limits<Epoch>::min();
      handle_demand_change(account);
    }
  }
  return change;
}

void Reservations::handle_demand_change(const TileAccount& account) {
  rebuilds_.handle_demand_change();
  const double shortfall = account.get_shortfall();
  const double growth = backlog_.update_entry(
      {account.centre, static_cast<float>(shortfall), account.index, get_tile_group(account.tile)});
  backlog_revision_ += shortfall > 0 && account.get_required() > account.quota.reserved;
  if (growth > 0) backlog_.record_added_load(beam_reach_, account.centre, growth);
  if (growth > 0) booked_loads_.record_growth(account.tile, growth);
}

void Reservations::run_background_work() {
  growths_.clear();
  const std::size_t base_work = get_work_scale() * max_work_per_epoch;
  std::size_t work = 0;
  while (work < base_work / 2 && !backlog_.is_empty())
    work += reserve_unconditionally(backlog_.get_next_accounts(get_work_scale()));
  // One survey can exceed the budget in a large constellation, and must not starve the rebuild.
  work = std::min(work, base_work / 2);
  std::erase_if(overload_end_epochs_, [&](const auto& entry) { return entry.second <= epoch_; });
  rebuilds_.continue_cycle(
      epoch_, base_work - work + extra_work_per_overloaded_epoch * overload_end_epochs_.size());
}

void Reservations::continue_urgent_rebuild() {
  rebuilds_.continue_cycle(epoch_,
                           max_request_work * (is_whole_network_ ? 16 * parallel_step_factor : 1));
}

void Reservations::handle_mass_release() {
  rebuilds_.handle_mass_release();
  for (TileAccount& account : accounts_) account.quota.may_have_room = true;
}

std::vector<Survey> Reservations::survey_tiles(std::span<TileAccount* const> accounts,
                                               bool needs_own_search) {
  growths_.clear();
  return surveyor_.survey_tiles(accounts, epoch_, needs_own_search);
}

void Reservations::update_limit(const Survey& survey) {
  const TileAccount& account = *survey.account;
  double nearby_load = 0;
  for (const auto& [centre, load] : std::span(growths_).subspan(survey.growth_index)) {
    if (beam_reach_.can_share_beam(centre, account.centre)) nearby_load += load;
  }
  const double spare_load = survey.free_capacity - account.get_shortfall();
  const bool is_current = nearby_load == 0 || nearby_load <= tolerated_growth_fraction * spare_load;
  surveyor_.update_limit(survey, is_current ? survey.free_capacity : find_free_capacity(survey),
                         epoch_);
  if (!is_whole_network_)
    survey.account->surveyed_added_load = backlog_.get_added_load(account.tile);
}

double Reservations::estimate_spare_load(const TileAccount& account) {
  return account.quota.limit - account.get_required() -
         (backlog_.get_added_load(account.tile) - account.surveyed_added_load);
}

bool Reservations::is_quota_current(TileAccount& account, double required,
                                    bool needs_current_limit) {
  if (is_whole_network_) {
    return std::exchange(account.backlog_revision, backlog_revision_) == backlog_revision_ ||
           !reserve_for_competitors(account, required);
  }
  // Other regions do not know a tile's unused quota.
  return backlog_.get_added_load(account.tile) - account.surveyed_added_load <=
         (needs_current_limit ? current_limit_fraction : 1) * (account.quota.limit - required);
}

std::optional<Fit> Reservations::test_quota(TileAccount& account, bool needs_current_limit) {
  const Quota& quota = account.quota;
  if (quota.survey_epoch < window_.get_start_epoch()) return std::nullopt;
  const double required = account.get_required();
  if (quota.is_verified && required <= std::min(quota.reserved, quota.limit) &&
      quota.restricted.has_all_restrictions(account.demand) &&
      account.get_restricted_load() <= quota.restricted.reserved &&
      is_quota_current(account, required, needs_current_limit))
    return Fit::fits;
  if (required > quota.limit && !quota.may_have_room &&
      epoch_ < quota.survey_epoch + refusal_lifetime_epochs)
    return Fit::exceeds_limit;
  if (account.awaits_scan && needs_scan(account)) return Fit::needs_scan;
  return std::nullopt;
}

Fit Reservations::try_reserve(TileAccount& account, const Survey* survey,
                              bool needs_current_limit) {
  if (survey == nullptr)
    return test_quota(account, needs_current_limit).value_or(Fit::needs_survey);
  BookedShare share;
  const Fit fit = test_survey(*survey, {}, share);
  if (fit != Fit::fits) return fit;
  // Only a refusal after a survey reclaims released quota.
  account.quota.may_have_room = true;
  account.quota.is_verified = true;
  grow_surveyed_quota(*survey);
  return Fit::fits;
}

Fit Reservations::test_survey(const Survey& survey, const BookingScope& scope, BookedShare& share) {
  TileAccount& account = *survey.account;
  Quota& quota = account.quota;
  quota.is_verified = false;
  quota.may_have_room = false;
  account.awaits_scan = false;
  update_limit(survey);
  const bool lacks_samples = needs_scan(account);
  if (lacks_samples) local_sampler_.apply_scanned_limit(account);
  const double required = account.get_required();
  share = {};
  if (required <= quota.limit) {
    share = booked_shares_.find_share(survey, scope, epoch_);
    if (share.epoch && share.load > quota.limit / 4 &&
        !std::exchange(account.has_heavy_bookings, true))
      return Fit::needs_survey;
    const bool may_err = share.epoch && !has_dense_sky_ && !lacks_samples;
    quota.limit =
        std::max(0.0, quota.limit - share.load - (may_err ? compute_sampling_error(survey) : 0));
  } else if (!lacks_samples) {
    local_sampler_.record_refusal(account);
  }
  if (required > quota.limit) {
    if (is_whole_network_) account.bottleneck = find_bottleneck(survey);
    if (share.epoch) account.bottleneck.epoch = *share.epoch;
    handle_refusal(account);
    return Fit::exceeds_limit;
  }
  if (reserve_for_competitors(account, required)) return Fit::needs_survey;
  account.awaits_scan = lacks_samples;
  return lacks_samples ? Fit::needs_scan : Fit::fits;
}

void Reservations::refresh_limit(TileAccount& account, const BookingScope& scope,
                                 bool needs_own_search) {
  const std::vector<Survey> surveys = survey_tiles(std::array{&account}, needs_own_search);
  update_limit(surveys.front());
  local_sampler_.apply_scanned_limit(account);
  const BookedShare share = booked_shares_.find_share(surveys.front(), scope, epoch_);
  const double error = has_dense_sky_ ? 0 : compute_sampling_error(surveys.front());
  account.quota.limit = std::max(0.0, account.quota.limit - share.load - error);
  account.bottleneck = find_bottleneck(surveys.front());
  if (share.epoch) account.bottleneck.epoch = *share.epoch;
}

void Reservations::expire_quota(TileAccount& account) {
  account.quota.is_verified = false;
  account.quota.may_have_room = true;
  if (account.quota.reserved > account.get_required()) rebuilds_.handle_demand_change();
}

void Reservations::handle_refusal(const TileAccount& account) {
  if (account.quota.limit < account.outlook.surviving_capacity)
    overload_end_epochs_[get_sector(account.tile)] = epoch_ + refusal_lifetime_epochs;
  rebuilds_.handle_refusal(beam_reach_, account, epoch_);
}

bool Reservations::needs_scan(const TileAccount& account) const {
  return !has_dense_sky_ && local_sampler_.needs_samples(account);
}

void Reservations::continue_scan(const TileAccount& account) {
  local_sampler_.continue_sampling(account, epoch_, max_request_work * parallel_step_factor);
}

bool Reservations::reserve_for_competitors(const TileAccount& account, double required) {
  if (backlog_.is_empty()) return false;
  const double spare_units = account.quota.limit - required;
  std::vector<std::uint32_t> competitors = backlog_.find_competitors(
      beam_reach_, account.index, account.centre, spare_units * tolerated_backlog_fraction);
  competitors.resize(std::min(competitors.size(), get_max_survey_count()));
  reserve_unconditionally(competitors);
  return !competitors.empty();
}

std::size_t Reservations::reserve_unconditionally(std::span<const std::uint32_t> account_indexes) {
  std::vector<TileAccount*> accounts(account_indexes.size());
  std::ranges::transform(account_indexes, accounts.begin(),
                         [&](std::uint32_t index) { return &accounts_[index]; });
  std::vector<Survey> surveys = surveyor_.survey_tiles(accounts, epoch_);
  const std::size_t growth_index = growths_.size();
  for (Survey& survey : surveys) {
    survey.growth_index = growth_index;
    TileAccount& account = *survey.account;
    update_limit(survey);
    // Other tiles can be in the backlog too, so the survey can have overstated the free capacity.
    account.quota.is_verified = false;
    grow_surveyed_quota(survey);
    if (account.quota.overdraft == 0) continue;
    for (TileAccount* other :
         accounts_.find_accounts_within(account.centre, beam_reach_.get_reach_km())) {
      other->quota.is_verified = false;
      other->quota.shares_overdraft = true;
    }
  }
  return sum_work(surveys);
}

void Reservations::grow_surveyed_quota(const Survey& survey) {
  const double growth = grow_quota(survey);
  growths_.push_back({survey.account->centre, growth});
  local_sampler_.record_growth(*survey.account, growth);
  booked_loads_.record_growth(survey.account->tile, growth);
  handle_demand_change(*survey.account);
}

void Reservations::reserve_backlog() {
  while (!backlog_.is_empty())
    reserve_unconditionally(backlog_.get_next_accounts(get_max_survey_count()));
}

void Reservations::refresh_account(TileAccount& account, bool needs_own_search) {
  growths_.clear();
  update_limit(surveyor_.survey_tiles(std::array{&account}, epoch_, needs_own_search).front());
}

ShortfallSearch Reservations::make_shortfall_search(const GatewayPool& gateway_pool,
                                                    bool tolerates_error) {
  return {network_,
          beam_reach_,
          window_,
          accounts_,
          gateway_pool,
          has_dense_sky_,
          tolerates_error,
          [this](std::uint32_t index) {
            return reserve_unconditionally({&index, 1}); }};
}

ShortfallSearch Reservations::make_area_search(AccountTable& accounts, const Vec3& centre,
                                               const GatewayPool& gateway_pool,
                                               bool tolerates_error) {
  ShortfallSearch search(network_, beam_reach_, window_, accounts, gateway_pool, has_dense_sky_,
                         tolerates_error, [this, &accounts](std::uint32_t index) {
                           return sum_work(survey_tiles(std::array{&accounts[index]}));
                         });
  search.restrict_to_area(centre);
  return search;
}

}  // namespace skylease::forecast
