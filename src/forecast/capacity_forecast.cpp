#include "forecast/capacity_forecast.hpp"

#include <map>
#include <utility>

#include "forecast/foreign_blocks.hpp"
#include "forecast/quoter.hpp"
#include "forecast/request_batches.hpp"
#include "forecast/shortfall_monitor.hpp"

namespace skylease {
namespace {

using forecast::Fit;
using forecast::TileAccount;

/// The search of bookings uses one thread, and then takes about 15 ms of each epoch.
constexpr std::size_t max_booked_work_scale = 4;

}  // namespace

class CapacityForecast::Implementation {
 public:
  Implementation(const Network& network, const Tunables& tunables, std::optional<RegionId> region,
                 const ForecastHorizon& horizon)
      : evaluator(network, tunables, region, horizon) {}

  std::optional<AdmissionVerdict> try_evaluate_request(const AdmissionLoad& load, Epoch epoch,
                                                       bool keeps_load) {
    if (!advance_window(epoch)) return std::nullopt;
    forecast::Evaluation evaluation = evaluator.evaluate_request(load, nullptr, keeps_load);
    if (evaluation.fit == Fit::needs_survey) {
      evaluation = evaluator.evaluate_request(load, &evaluator.survey_requests({&load, 1}).front(),
                                              keeps_load);
    }
    if (evaluation.fit == Fit::exceeds_limit) reservations.continue_urgent_rebuild();
    if (evaluation.fit == Fit::needs_scan) evaluator.continue_scan(load);
    return evaluation.verdict;
  }

  std::vector<TileLoad> get_border_loads(RegionId neighbour) {
    forecast::BeamReach& reach = reservations.get_beam_reach();
    auto& [border_accounts, examined_count] = borders_[neighbour];
    for (const TileAccount* account : evaluator.get_own_accounts().subspan(examined_count)) {
      if (reach.is_near_region(account->tile, neighbour)) border_accounts.push_back(account);
    }
    examined_count = evaluator.get_own_accounts().size();
    std::vector<TileLoad> loads;
    loads.reserve(border_accounts.size());
    for (const TileAccount* account : border_accounts) {
      loads.push_back(account->get_own_load(get_typical_links(*account)));
    }
    evaluator.get_cell_budgets().append_rows(reach, neighbour, loads);
    if (const std::optional<TileLoad> row = evaluator.get_gateway_pool().make_row())
      loads.push_back(*row);
    return loads;
  }

  void set_foreign_load(const TileLoad& load) {
    if (to_index(load.tile) == gateway_row_key)
      return evaluator.get_gateway_pool().set_foreign_row(load);
    if (to_index(load.tile) >= first_cell_row_key && to_index(load.tile) < end_row_key)
      return evaluator.get_cell_budgets().set_foreign_row(load);
    if (to_index(load.tile) >= tile_count) return;
    const auto set_total = [&](const TileLoad& total) {
      TileAccount& account = evaluator.find_account(total.tile);
      account.demand.set_foreign_load(total);
      reservations.handle_demand_change(account);
    };
    if (!reservations.has_dense_sky()) return set_total(load);
    std::ranges::for_each(foreign_blocks_.merge_load(load), set_total);
  }

  std::optional<std::vector<Shortfall>> monitor_shortfalls() {
    const std::uint64_t revision = evaluator.get_load_revision();
    const bool has_changed = std::exchange(monitored_revision_, revision) != revision;
    std::vector<Shortfall> shortfalls;
    bool is_complete = true;
    for (forecast::ShortfallMonitor& monitor : monitors_) {
      if (has_changed) monitor.handle_change();
      if (reservations.is_window_complete())
        monitor.advance_epoch(reservations.get_epoch(), reservations.get_work_scale());
      if (const auto& found = monitor.get_shortfalls()) {
        shortfalls.insert(shortfalls.end(), found->begin(), found->end());
      } else {
        is_complete = false;
      }
    }
    if (shortfalls.empty() && !is_complete) return std::nullopt;
    return forecast::select_greatest_shortfalls(std::move(shortfalls));
  }

  /// Returns false while the window is incomplete.
  bool advance_window(Epoch epoch) {
    using Change = forecast::ForecastWindow::Change;
    evaluator.update_cell_division();
    if (reservations.get_window().is_outdated()) borders_.clear();
    const Change change = reservations.advance_window(epoch);
    for (forecast::ShortfallMonitor& monitor : monitors_) {
      if (change != Change::none) monitor.handle_change();
      if (change == Change::restarted) monitor.handle_restart();
    }
    if (change == Change::restarted) {
      links_by_tile_group_.clear();
      quoter.clear();
    }
    evaluator.get_gateway_pool().set_epoch(reservations.get_epoch());
    return reservations.is_window_complete();
  }

  forecast::Evaluator evaluator;
  forecast::Reservations& reservations = evaluator.get_reservations();
  forecast::RequestBatches batches{evaluator};
  forecast::Quoter quoter{evaluator};

 private:
  struct Border {
    std::vector<const TileAccount*> accounts;
    std::size_t examined_count = 0;  ///< Of the evaluator's own accounts.
  };

  const forecast::SnrHistogram& get_typical_links(const TileAccount& account) {
    const auto [entry, inserted] = links_by_tile_group_.try_emplace(get_tile_group(account.tile));
    if (inserted)
      entry->second = reservations.get_window().count_links(account.tile, account.centre);
    return entry->second;
  }

  forecast::ForeignBlocks foreign_blocks_;
  std::map<RegionId, Border> borders_;
  boost::unordered_flat_map<std::uint32_t, forecast::SnrHistogram> links_by_tile_group_;
  /// A search of many bookings takes far longer, and must not delay that of the other minimums.
  std::array<forecast::ShortfallMonitor, 2> monitors_{
      forecast::ShortfallMonitor(
          [this] { return evaluator.make_shortfall_search(/*tolerates_error=*/true); }),
      forecast::ShortfallMonitor(
          [this] { return evaluator.make_booked_search(/*tolerates_error=*/true); },
          max_booked_work_scale)};
  std::uint64_t monitored_revision_ = 0;
};

CapacityForecast::CapacityForecast(const Network& network, const Tunables& tunables,
                                   RegionId region)
    : implementation_(
          std::make_unique<Implementation>(network, tunables, region, ForecastHorizon{})) {}
CapacityForecast::CapacityForecast(const Network& network, const Tunables& tunables,
                                   const ForecastHorizon& horizon)
    : implementation_(std::make_unique<Implementation>(network, tunables, std::nullopt, horizon)) {}
CapacityForecast::CapacityForecast(CapacityForecast&&) noexcept = default;
CapacityForecast& CapacityForecast::operator=(CapacityForecast&&) noexcept = default;
CapacityForecast::~CapacityForecast() = default;

AdmissionVerdict CapacityForecast::evaluate_request(const AdmissionLoad& load, Epoch epoch) {
  std::optional<AdmissionVerdict> verdict;
  while (!verdict) verdict = try_evaluate_request(load, epoch);
  return *verdict;
}

std::optional<AdmissionVerdict> CapacityForecast::try_evaluate_request(const AdmissionLoad& load,
                                                                       Epoch epoch) {
  return implementation_->try_evaluate_request(load, epoch, /*keeps_load=*/false);
}

std::optional<AdmissionVerdict> CapacityForecast::try_admit_request(const AdmissionLoad& load,
                                                                    Epoch epoch) {
  return implementation_->try_evaluate_request(load, epoch, /*keeps_load=*/true);
}

std::vector<std::optional<AdmissionVerdict>> CapacityForecast::admit_requests(
    std::span<const AdmissionLoad> loads, Epoch epoch) {
  if (!implementation_->advance_window(epoch))
    return std::vector<std::optional<AdmissionVerdict>>(loads.size());
  return implementation_->batches.admit_requests(loads);
}

std::optional<Quote> CapacityForecast::try_quote_position(const AdmissionLoad& load, Epoch epoch) {
  if (!implementation_->advance_window(epoch)) return std::nullopt;
  return implementation_->quoter.quote_position(load);
}

std::optional<Quote> CapacityForecast::continue_quote(const BookedLoad& booking,
                                                      QuoteProgress& progress, Epoch epoch,
                                                      std::chrono::nanoseconds work_deadline) {
  if (!implementation_->advance_window(epoch)) return std::nullopt;
  return implementation_->quoter.continue_quote(booking, progress, work_deadline);
}

void CapacityForecast::exclude_growth(QuoteProgress& progress) {
  implementation_->quoter.exclude_growth(progress);
}

std::optional<Quote> CapacityForecast::try_quote_itinerary(const BookedLoad& booking, Epoch epoch,
                                                           bool needs_maximums) {
  QuoteProgress progress{needs_maximums, {epoch, Lifetime::unbounded}};
  return continue_quote(booking, progress, epoch, std::chrono::nanoseconds::max());
}

BookingHandle CapacityForecast::add_booking(const BookedLoad& booking) {
  // A booking can take over from an open-ended load, whose quota must then not be sold untested.
  forecast::Reservations& reservations = implementation_->reservations;
  const TileId tile = get_tile(booking.itinerary.get_waypoints().front().position);
  if (TileAccount* const account = reservations.get_accounts().try_find_account(tile))
    reservations.expire_quota(*account);
  return implementation_->evaluator.add_booking(booking);
}

void CapacityForecast::remove_booking(BookingHandle handle) {
  implementation_->evaluator.remove_booking(handle);
  implementation_->quoter.forget_refusals();
}

std::optional<std::vector<AreaCapacity>> CapacityForecast::try_list_fullest_areas(
    std::size_t max_count, Epoch epoch) {
  if (!implementation_->advance_window(epoch)) return std::nullopt;
  return implementation_->quoter.list_fullest_areas(max_count);
}

void CapacityForecast::add_load(const AdmissionLoad& load) {
  implementation_->evaluator.update_load(load, 1);
}

void CapacityForecast::remove_load(const AdmissionLoad& load) {
  implementation_->evaluator.update_load(load, -1);
}

double CapacityForecast::count_spare_users(const AdmissionLoad& load) {
  return implementation_->evaluator.count_spare_users(load);
}

double CapacityForecast::count_spare_gateway_users() const {
  return implementation_->evaluator.count_spare_gateway_users();
}

std::size_t CapacityForecast::find_min_path_count(TileId tile, Epoch epoch) {
  while (!implementation_->advance_window(epoch)) {
  }
  if (implementation_->reservations.has_many_paths(tile)) return forecast::sparse_path_count + 1;
  const AdmissionLoad load{.tile = tile, .terms = {.min_rate_bps = 1}};
  return implementation_->evaluator.survey_requests({&load, 1})
      .front()
      .account->outlook.min_path_count;
}

LinkOutlook CapacityForecast::get_link_outlook(const AdmissionLoad& load, int cell_count) {
  return implementation_->evaluator.get_link_outlook(load, cell_count);
}

void CapacityForecast::survey_tiles(std::span<const AdmissionLoad> loads) {
  constexpr std::size_t max_batch_size = 256;  // Bounds the memory of the surveys.
  for (std::size_t offset = 0; offset < loads.size(); offset += max_batch_size) {
    implementation_->evaluator.survey_requests(
        loads.subspan(offset, std::min(max_batch_size, loads.size() - offset)));
  }
}

std::vector<Shortfall> CapacityForecast::find_shortfalls(Epoch epoch) {
  while (!implementation_->advance_window(epoch)) {
  }
  forecast::Reservations& reservations = implementation_->reservations;
  reservations.reserve_backlog();
  forecast::Evaluator& evaluator = implementation_->evaluator;
  std::vector<Shortfall> shortfalls;
  for (const auto& search : {evaluator.make_shortfall_search(/*tolerates_error=*/false),
                             evaluator.make_booked_search(/*tolerates_error=*/false)}) {
    while (search->run_step(reservations.get_epoch())) {
    }
    std::ranges::copy(search->list_shortfalls(), std::back_inserter(shortfalls));
  }
  return forecast::select_greatest_shortfalls(std::move(shortfalls));
}

std::optional<std::vector<Shortfall>> CapacityForecast::monitor_shortfalls() {
  return implementation_->monitor_shortfalls();
}

bool CapacityForecast::is_window_complete() const {
  return implementation_->reservations.is_window_complete();
}

void CapacityForecast::advance_epoch(Epoch epoch) {
  if (implementation_->advance_window(epoch)) implementation_->reservations.run_background_work();
}

std::optional<TightestInstant> CapacityForecast::find_tightest_instant(TileId tile) {
  TileAccount& account = implementation_->evaluator.find_account(tile);
  implementation_->reservations.refresh_account(account, /*needs_own_search=*/true);
  return account.is_covered ? std::optional(account.outlook.tightest) : std::nullopt;
}

double CapacityForecast::compute_spare_rate_kbps(TileId tile) {
  TileAccount& account = implementation_->evaluator.find_account(tile);
  forecast::Reservations& reservations = implementation_->reservations;
  reservations.reserve_backlog();
  if (std::optional<forecast::BookedShare> share; !reservations.get_booked_loads().is_empty()) {
    reservations.refresh_limit(account, {.exact_share = &share}, /*needs_own_search=*/false);
  } else {
    reservations.refresh_account(account, /*needs_own_search=*/false);
  }
  return forecast::reference_unit_rate_kbps * (account.quota.limit - account.get_required());
}

std::vector<TileLoad> CapacityForecast::get_border_loads(RegionId neighbour) const {
  return implementation_->get_border_loads(neighbour);
}

void CapacityForecast::set_foreign_loads(std::span<const TileLoad> loads) {
  for (const TileLoad& load : loads) {
    implementation_->set_foreign_load(load);
  }
}

}  // namespace skylease
