// Admission control: whether a request still fits over the horizon. docs/capacity.md
// states the rules, and journal/admission-control.md explains the method.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/report.hpp"
#include "core/service.hpp"
#include "core/time.hpp"
#include "core/tunables.hpp"
#include "forecast/bottleneck.hpp"
#include "forecast/horizon.hpp"
#include "forecast/shortfall.hpp"
#include "radio/link_budget.hpp"
#include "topology/itinerary.hpp"
#include "topology/network.hpp"

namespace skylease {

struct AdmissionLoad {
  TileId tile{};
  ServiceTerms terms;
  float loss_db = 0;                     ///< The user's lasting loss on all links.
  std::optional<AccessNodeId> cell;      ///< The nearest cell that covers the user.
  float cell_snr_db = cell_edge_snr_db;  ///< The planned one at the user's position.
  float rain_loss_db = 0;  ///< The further loss on satellite links that the user reports now.
  std::optional<AccessNodeId> backup_cell;  ///< The second nearest. It counts only beside `cell`.
  float backup_cell_snr_db = cell_edge_snr_db;
  /// The user can leave its cells at any time, so they take none of its load off satellites.
  bool is_moving = false;
  UplinkLoss uplink_loss{};

  bool operator==(const AdmissionLoad&) const = default;
};

struct AdmissionVerdict {
  bool admitted = false;
  AdmissionReason reason = AdmissionReason::none;
  Bottleneck bottleneck;  ///< Of `no_capacity`.

  bool operator==(const AdmissionVerdict&) const = default;
};

/// A minimum that is reserved along an itinerary, on satellites alone.
struct BookedLoad {
  AdmissionLoad load;  ///< It has no cell, and its tile is unused.
  Itinerary itinerary;
  /// The open-ended load that the forecast has of the same terminal, if any. The terminal does not
  /// need it during the booking. Only the search for shortfalls reads it.
  std::shared_ptr<const AdmissionLoad> replaced_load{};
};

enum class BookingHandle : std::uint32_t {};

struct Quote {
  AdmissionVerdict verdict;  ///< If it is admitted, its bottleneck is what limits `max_count`.
  TileId tile{};             ///< The one that refuses, or else the one with the least room.
  /// Estimates of how many such minimums fit, and of the highest downlink rate that fits for one.
  std::uint32_t max_count = 0;
  std::uint32_t max_rate_bps = 0;
};

struct QuoteProgress;

struct AreaCapacity {
  TileId tile{};
  double spare_rate_kbps = 0;  ///< The further minimums that fit in the tile, in clear sky.
  double used_share = 0;       ///< Of the tile's capacity, also by its neighbours and by bookings.
};

/// The keys of `TileLoad` from here on belong to ground cells. `tile_count` itself is no key.
inline constexpr std::uint32_t first_cell_row_key = tile_count + 1;
inline constexpr std::uint32_t rows_per_cell = 2;
inline constexpr std::uint32_t end_row_key = first_cell_row_key + (rows_per_cell << 16);
/// The row of `forecast::GatewayPool::make_row`. No cell has this key.
inline constexpr std::uint32_t gateway_row_key = end_row_key - 1;

/// A tile's load on satellites, as the rates that would take as many units in clear sky, or a row
/// of `forecast::CellBudget::make_rows` or `forecast::GatewayPool::make_row`.
struct TileLoad {
  TileId tile{};
  std::uint32_t min_rate_kbps = 0;
  std::uint32_t best_effort_kbps = 0;

  bool operator==(const TileLoad&) const = default;
};

struct TightestInstant {
  Epoch epoch = 0;
  std::size_t satellite_count = 0;
};

/// What holds for one minimum at every instant of the horizon, whatever other loads satellites
/// have.
struct LinkOutlook {
  bool is_covered = false;
  bool is_protected = false;
  bool fits_link_limit = false;
  Epoch epoch = 0;  ///< An instant with the fewest satellites in view.
};

/// Deterministic and not thread-safe; `network` must outlive it.
class CapacityForecast {
 public:
  /// Decides the minimums of all regions, and knows no best effort. Its calls use several threads.
  CapacityForecast(const Network& network, const Tunables& tunables,
                   const ForecastHorizon& horizon);
  /// Decides the best effort of one region, for one orbit. It gets minimums only by `add_load`.
  CapacityForecast(const Network& network, const Tunables& tunables, RegionId region);
  CapacityForecast(CapacityForecast&&) noexcept;
  CapacityForecast& operator=(CapacityForecast&&) noexcept;
  ~CapacityForecast();

  /// Takes amortised constant time. It does not add the load: call `add_load` for an admitted
  /// request before evaluating the next one.
  AdmissionVerdict evaluate_request(const AdmissionLoad& load, Epoch epoch);
  /// The same with bounded work. Returns nothing if the verdict needs another call.
  std::optional<AdmissionVerdict> try_evaluate_request(const AdmissionLoad& load, Epoch epoch);
  /// The same, but it adds the load of an admitted request, for less than `add_load` costs.
  std::optional<AdmissionVerdict> try_admit_request(const AdmissionLoad& load, Epoch epoch);
  /// Decides `loads`, and adds those that it admits. The work is bounded: a load without a verdict
  /// was not added, and needs another call. The loads of one tile are decided in order.
  std::vector<std::optional<AdmissionVerdict>> admit_requests(std::span<const AdmissionLoad> loads,
                                                              Epoch epoch);

  /// Quotes reserve nothing. This one has bounded work like `try_evaluate_request`, and the verdict
  /// that `admit_requests` would give.
  std::optional<Quote> try_quote_position(const AdmissionLoad& load, Epoch epoch);
  /// Tests the tiles of `booking` that `progress` lacks, at least one, until `get_charged_time()`
  /// reaches `work_deadline`. Returns nothing if the result needs another call. Loads and bookings
  /// can change between calls.
  std::optional<Quote> continue_quote(const BookedLoad& booking, QuoteProgress& progress,
                                      Epoch epoch, std::chrono::nanoseconds work_deadline);
  /// Makes `progress` ignore what was added since its last call, such as a load that it replaces.
  void exclude_growth(QuoteProgress& progress);
  /// `continue_quote` from the start, and without a deadline.
  std::optional<Quote> try_quote_itinerary(const BookedLoad& booking, Epoch epoch,
                                           bool needs_maximums);
  /// Unconditional. `booking` must stay valid until its removal.
  BookingHandle add_booking(const BookedLoad& booking);
  void remove_booking(BookingHandle handle);
  /// Returns the heaviest tile of each of the `max_count` heaviest tile groups, the fullest first.
  /// The figures can be 10 s old. The work is bounded, like that of a quote.
  std::optional<std::vector<AreaCapacity>> try_list_fullest_areas(std::size_t max_count,
                                                                  Epoch epoch);

  /// Unconditional, in constant time.
  void add_load(const AdmissionLoad& load);
  /// `load` equals one that was added.
  void remove_load(const AdmissionLoad& load);
  /// Returns how many more best-effort users like `load` fit in its tile and cell, by the last
  /// survey and the loads added since, or infinity if there was none. Takes constant time. After
  /// `try_evaluate_request` has admitted `load`, the result is about exact.
  double count_spare_users(const AdmissionLoad& load);
  /// Returns how many more best-effort users fit in all gateways together.
  double count_spare_gateway_users() const;
  /// Returns the fewest satellites that cover `tile` at any instant of the horizon. Bent pipes that
  /// fail with one gateway can count as one. It reserves nothing. A result above 4 is only a
  /// lower bound.
  std::size_t find_min_path_count(TileId tile, Epoch epoch);
  /// For a minimum that `cell_count` cells cover, in a tile that has a minimum or that was passed
  /// to `survey_tiles`. Requires `find_shortfalls`.
  LinkOutlook get_link_outlook(const AdmissionLoad& load, int cell_count);
  /// `loads` are minimums in distinct tiles. It adds none of them. The work is unbounded.
  void survey_tiles(std::span<const AdmissionLoad> loads);

  /// Returns the areas in which the added minimums and bookings do not fit at some instant of the
  /// horizon from `epoch`, in order of time. An area that is exactly full can be listed. The work
  /// is unbounded.
  std::vector<Shortfall> find_shortfalls(Epoch epoch);
  /// The same in the background, without areas whose excess is within the error of the forecast.
  /// Call it once per epoch, after `advance_epoch`. Returns the result of the last finished
  /// searches.
  std::optional<std::vector<Shortfall>> monitor_shortfalls();

  /// Call once per epoch. Rolls the window and reclaims released capacity, with bounded work.
  void advance_epoch(Epoch epoch);
  /// False while the samples are incomplete. Further calls of `advance_epoch` complete them sooner.
  bool is_window_complete() const;

  /// Returns the region's own tiles that can share a beam with `neighbour`, its use of border
  /// cells near it, and its use of limited gateways. A load that has returned to 0 stays listed.
  std::vector<TileLoad> get_border_loads(RegionId neighbour) const;
  /// Replaces the load of each listed tile. Tiles of this region and invalid tiles are ignored.
  void set_foreign_loads(std::span<const TileLoad> loads);

  /// Returns the covered instant at which the satellites over `tile` have the least capacity after
  /// one failure, if there is any. Requires an earlier request for a minimum in `tile`.
  std::optional<TightestInstant> find_tightest_instant(TileId tile);
  /// Returns the further minimums that fit in `tile` beside the bookings, as a rate in clear sky.
  /// Requires an admitted minimum there. It first reserves for all added loads, with unbounded
  /// work.
  double compute_spare_rate_kbps(TileId tile);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace skylease
