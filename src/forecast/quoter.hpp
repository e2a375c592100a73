// Tests of minimums at a position or along an itinerary that reserve nothing.
#pragma once

#include "forecast/evaluator.hpp"
#include "forecast/quote_progress.hpp"

namespace skylease::forecast {

/// All methods require a complete window. An absent result needs another call, after a scan or a
/// rebuild for which the call has done a bounded amount of work.
class Quoter {
 public:
  explicit Quoter(Evaluator& evaluator) : evaluator_(evaluator) {}

  std::optional<Quote> quote_position(const AdmissionLoad& load);
  // See `CapacityForecast` for these three.
  std::optional<Quote> continue_quote(const BookedLoad& booking, QuoteProgress& progress,
                                      std::chrono::nanoseconds work_deadline);
  void exclude_growth(QuoteProgress& progress);
  std::optional<std::vector<AreaCapacity>> list_fullest_areas(std::size_t max_count);
  /// Call when a booking was removed.
  void forget_refusals() { refusals_.clear(); }
  /// Call when the window has restarted.
  void clear();

 private:
  /// A lower estimate of what a tile can take at any time.
  struct TileRoom {
    Outlook outlook;
    double spare_load = 0;
    double growth = 0;  ///< The result of `BookedLoads::sum_growth` at that time.
    Epoch expiry_epoch = 0;
  };

  /// A tile that lacked capacity at the epoch of the verdict's bottleneck.
  struct Refusal {
    AdmissionVerdict verdict;
    double spare_load = 0;
    Epoch expiry_epoch = 0;
  };

  using Visit = QuoteProgress::Visit;

  /// Returns what the tile of `load` can take besides `load`, if its room is known to suffice.
  std::optional<double> find_known_spare_load(const AdmissionLoad& load, double required_load);
  /// Returns nothing for a tile without satellites.
  std::optional<AreaCapacity> survey_area(TileId tile);
  std::optional<AdmissionVerdict> find_recent_refusal(const AdmissionLoad& load,
                                                      const Visit& visit);
  void start_quote(const BookedLoad& booking, QuoteProgress& progress);
  /// Returns the open-ended load of `tile`, and makes its next request survey it.
  double expire_tile_quota(TileId tile);
  /// Removes the verdict of each visit whose spare load can have been sold since the last call.
  void discard_outdated_verdicts(std::span<Visit> visits);
  /// Also sets `visit.spare_load`.
  std::optional<AdmissionVerdict> evaluate_visit(AdmissionLoad load, Visit& visit);
  /// Both return false if they need another call.
  bool test_visits(const AdmissionLoad& load, QuoteProgress& progress,
                   std::chrono::nanoseconds work_deadline);
  bool refine_maximums(AdmissionLoad load, QuoteProgress& progress,
                       std::chrono::nanoseconds work_deadline);
  /// Returns the count and the rate of `quote`, whose verdict is that of `load` in `account`.
  Quote find_maximums(TileAccount& account, const AdmissionLoad& load, const BookingScope& scope,
                      Quote quote);

  Evaluator& evaluator_;
  Reservations& reservations_ = evaluator_.get_reservations();
  ScratchAccounts accounts_;
  std::uint64_t restart_count_ = 0;
  boost::unordered_flat_map<TileId, TileRoom> rooms_;
  boost::unordered_flat_map<TileId, Refusal> refusals_;
  /// The results of `survey_area`, each after the epoch in which it expires.
  boost::unordered_flat_map<TileId, std::pair<Epoch, std::optional<AreaCapacity>>> areas_;
};

}  // namespace skylease::forecast
