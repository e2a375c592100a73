// Sells minimums and bookings from one forecast, and compares them with a linear program. Link
// skylease_bounds and skylease_forecast.
#pragma once

#include <deque>

#include "bounds/minimum_bound.hpp"
#include "support/forecast_batches.hpp"

namespace skylease {

inline Waypoint make_waypoint(Duration time, const LatLon& position) {
  return {get_epoch(time), to_position(position)};
}

inline Itinerary make_stay(const LatLon& position, Duration start, Duration end) {
  return {std::array{make_waypoint(start, position), make_waypoint(end, position)}, 1, 0};
}

class BookingSales {
 public:
  BookingSales(const Network& network, Duration horizon, std::uint32_t rate_bps)
      : network_(network), forecast_(network, {}, ForecastHorizon{horizon}), terms_{rate_bps} {}

  CapacityForecast& get_forecast() { return forecast_; }
  AdmissionLoad make_load(const LatLon& position) const {
    return {get_tile(to_position(position)), terms_};
  }

  Quote quote_position(const AdmissionLoad& load) {
    std::optional<Quote> quote;
    while (!quote) quote = forecast_.try_quote_position(load, epoch_);
    return *quote;
  }

  Quote quote_itinerary(const Itinerary& itinerary, bool needs_maximums = true) {
    const BookedLoad booking = make_booking(itinerary);
    std::optional<Quote> quote;
    while (!quote) quote = forecast_.try_quote_itinerary(booking, epoch_, needs_maximums);
    return *quote;
  }

  BookingHandle add_booking(const Itinerary& itinerary) {
    return forecast_.add_booking(bookings_.emplace_back(make_booking(itinerary)));
  }

  bool try_book(const Itinerary& itinerary) {
    const bool fits = quote_itinerary(itinerary, /*needs_maximums=*/false).verdict.admitted;
    if (fits) add_booking(itinerary);
    return fits;
  }

  /// Books `itinerary` until it is refused, and returns how often.
  int fill_itinerary(const Itinerary& itinerary) {
    int count = 0;
    while (try_book(itinerary)) ++count;
    return count;
  }

  /// Returns how many of `count` open-ended minimums are admitted.
  int admit_residents(const LatLon& position, int count) {
    const std::vector loads(count, make_load(position));
    const auto admitted_count = static_cast<int>(std::ranges::count(
        decide_requests(forecast_, loads, epoch_), true, &AdmissionVerdict::admitted));
    resident_counts_[loads.front().tile] += admitted_count;
    return admitted_count;
  }

  /// Lets the forecast reclaim unused quota, and forget its refusals.
  void wait_for_rebuild() {
    for (const Epoch end_epoch = epoch_ + 200; epoch_ < end_epoch;)
      forecast_.advance_epoch(++epoch_);
  }

  /// Returns the result of the first background search. Call it once.
  std::vector<Shortfall> monitor_shortfalls() {
    while (!forecast_.monitor_shortfalls()) forecast_.advance_epoch(++epoch_);
    return forecast_.monitor_shortfalls().value();
  }

  /// Returns the share that all sales are of what fits in the same ratio, at their tightest instant
  /// within `duration`. Bookings count at their nominal positions.
  double compute_share_of_optimum(Duration duration) const {
    const auto get_classes = [this](Epoch epoch) {
      std::map<TileId, int> counts = resident_counts_;
      for (const BookedLoad& booking : bookings_) {
        const Itinerary& itinerary = booking.itinerary;
        if (itinerary.get_epochs().contains(epoch))
          ++counts[get_tile(itinerary.get_position(epoch))];
      }
      std::vector<bounds::MinimumClass> classes;
      classes.reserve(counts.size());
      for (const auto& [tile, count] : counts) {
        classes.push_back(
            {get_tile_centre(tile), Tunables{}.fade_margin_db, terms_.min_rate_bps, 1.0 * count});
      }
      return classes;
    };
    return 1 / bounds::compute_growth_bound(network_, get_classes, duration);
  }

 private:
  BookedLoad make_booking(const Itinerary& itinerary) const {
    return {{.terms = terms_, .is_moving = true}, itinerary};
  }

  const Network& network_;
  std::deque<BookedLoad> bookings_;
  CapacityForecast forecast_;
  ServiceTerms terms_;
  std::map<TileId, int> resident_counts_;
  Epoch epoch_ = 0;
};

}  // namespace skylease
