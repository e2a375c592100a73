// The rules of admission, applied to one request at a time.
#pragma once

#include "forecast/booked_shortfall_search.hpp"
#include "forecast/cell_budgets.hpp"
#include "forecast/reservations.hpp"
#include "topology/cell_index.hpp"

namespace skylease::forecast {

struct Evaluation {
  std::optional<AdmissionVerdict> verdict;
  /// What a request without a verdict lacks. `exceeds_limit` waits for an urgent rebuild.
  Fit fit = Fit::fits;
};

struct Probe {
  std::optional<AdmissionVerdict> verdict;
  double spare_load = 0;  ///< What the tile can take besides the request, in reference units.
  bool has_booked_share = false;  ///< Bookings have lowered that.
};

class Evaluator {
 public:
  /// Without `region` it forecasts the minimums of the whole network.
  Evaluator(const Network& network, const Tunables& tunables, std::optional<RegionId> region,
            const ForecastHorizon& horizon);

  Reservations& get_reservations() { return reservations_; }
  CellBudgets& get_cell_budgets() { return cell_budgets_; }
  GatewayPool& get_gateway_pool() { return gateway_pool_; }
  TileAccount& find_account(TileId tile) { return reservations_.get_accounts().find_account(tile); }
  /// Changes with every load or booking that is added or removed.
  std::uint64_t get_load_revision() const { return load_revision_; }
  /// The tiles that have had a load, and that the region publishes, in order of their first load.
  std::span<const TileAccount* const> get_own_accounts() const { return own_accounts_; }

  /// Adds `load` for `sign` 1, and removes it for -1.
  void update_load(const AdmissionLoad& load, int sign);
  /// Call after the layout of regions can have changed.
  void update_cell_division();

  /// The methods below require a complete window. `survey` is null, or the result of
  /// `survey_requests` for `load`. With `keeps_load` it adds an admitted load.
  Evaluation evaluate_request(const AdmissionLoad& load, const Survey* survey, bool keeps_load);
  /// `loads` are in distinct tiles, and have not been added.
  std::vector<Survey> survey_requests(std::span<const AdmissionLoad> loads);
  /// Calls `Reservations::continue_scan` for a request that has not been added.
  void continue_scan(const AdmissionLoad& load);

  // These evaluate a minimum beside the bookings of `scope`, and reserve nothing for it. Unless
  // `load` has a cell, `account` need not be in the table.
  /// Without a verdict, it has worked on the scan or the rebuild that the verdict needs.
  Probe probe_minimum(TileAccount& account, const AdmissionLoad& load,
                      const BookingScope& scope = {}, bool needs_own_search = false);
  /// Sets the limit of `account` to that for `count` more users like `load`, without a scan.
  void update_limit(TileAccount& account, const AdmissionLoad& load, int count,
                    const BookingScope& scope);
  /// Returns the verdict on `count` more users like `load`, by the present limit of `account`.
  std::optional<AdmissionVerdict> test_limit(TileAccount& account, const AdmissionLoad& load,
                                             int count, const BookingScope& scope);
  bool fits_gateways(const AdmissionLoad& load, const BookingScope& scope);

  BookingHandle add_booking(const BookedLoad& booking) {
    ++load_revision_;
    return reservations_.get_booked_loads().add_booking(booking,
                                                        unit_costs_.get_user_cost(booking.load));
  }
  void remove_booking(BookingHandle handle) {
    ++load_revision_;
    reservations_.get_booked_loads().remove_booking(handle);
  }
  /// Returns the reference units of the minimum `load` on satellites, with a dedicated copy.
  double compute_reference_units(const AdmissionLoad& load);
  /// Whether satellites with `outlook` carry `load` after any failure, if they have room.
  bool is_protected_by_satellites(const Outlook& outlook, const AdmissionLoad& load) const {
    return has_protection(outlook, 0) && test_link_limit(outlook, load) == BottleneckKind::none;
  }
  /// Returns a cell that can cover a part of `tile`, now or later.
  std::optional<AccessNodeId> find_cell_near(TileId tile);

  LinkOutlook get_link_outlook(const AdmissionLoad& located_load, int cell_count);
  double count_spare_users(const AdmissionLoad& load);
  double count_spare_gateway_users();
  std::unique_ptr<ResumableSearch> make_shortfall_search(bool tolerates_error) {
    return std::make_unique<ShortfallSearch>(
        reservations_.make_shortfall_search(gateway_pool_, tolerates_error));
  }
  std::unique_ptr<ResumableSearch> make_booked_search(bool tolerates_error) {
    return std::make_unique<BookedShortfallSearch>(reservations_, gateway_pool_, unit_costs_,
                                                   tolerates_error);
  }

 private:
  bool publishes_tile(TileId tile) const;
  /// Returns true if `load` is stationary, and its cell carries all such users of its tile.
  bool update_demand(TileAccount& account, const AdmissionLoad& located_load, int sign);
  void handle_load_change(TileAccount& account, int sign);
  Evaluation evaluate_minimum(TileAccount& account, const AdmissionLoad& located_load, Fit fit,
                              const BookingScope& scope = {});
  bool exceeds_gateways(const BookingScope& scope);
  Evaluation evaluate_best_effort(TileAccount& account, const AdmissionLoad& load, bool fits_cell,
                                  const Survey* survey, bool is_query);
  bool has_protection(const Outlook& outlook, int cell_count) const;
  /// Returns what keeps `load` from fitting in its `max_links` links, if anything does.
  BottleneckKind test_link_limit(const Outlook& outlook, const AdmissionLoad& load) const;
  /// Returns what keeps the minimum `load` from fitting, besides the ledgers and the pool.
  std::optional<Bottleneck> test_other_limits(const TileAccount& account,
                                              const AdmissionLoad& load);

  const Network& network_;
  std::optional<RegionId> region_;
  UnitCosts unit_costs_;
  Reservations reservations_;
  CellBudgets cell_budgets_{network_, region_};
  GatewayPool gateway_pool_{network_};
  CellIndex cell_index_{network_};
  std::vector<const TileAccount*> own_accounts_;
  std::uint64_t load_revision_ = 0;
  int user_count_ = 0;
  int peak_user_count_ = 0;  ///< Since the last mass release.
};

}  // namespace skylease::forecast
