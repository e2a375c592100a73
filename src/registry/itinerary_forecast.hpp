// Tests itineraries against the network of their own time. See journal/quote-slices.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "forecast/quote_progress.hpp"

namespace skylease::registry {

/// The state of one quote or booking between the tasks that work on it.
struct ItineraryTest {
  bool needs_maximums = false;
  /// The value of `get_charged_time()` at which the current slice ends.
  std::chrono::nanoseconds work_deadline = std::chrono::nanoseconds::max();
  AdmissionLoad load{};                                 ///< That `progresses` are valid for.
  std::map<std::uint64_t, QuoteProgress> progresses{};  ///< By the serial of a forecast.
  std::vector<std::uint64_t> current_serials{};         ///< Of those that the last call continued.
};

/// The present forecast sees the coming 24 hours. For the time from each scheduled change that can
/// remove capacity, a *later forecast* with the same loads and bookings is built on demand.
class ItineraryForecast {
 public:
  /// Adds the open-ended loads of the present forecast to another.
  using LoadCopier = std::function<void(CapacityForecast&)>;

  ItineraryForecast(const Network& network, const Tunables& tunables,
                    const ForecastHorizon& horizon, CapacityForecast& present,
                    LoadCopier copy_loads)
      : network_(network),
        tunables_(tunables),
        horizon_(horizon),
        present_(present),
        copy_loads_(std::move(copy_loads)) {}

  /// Call for each load that the present forecast has added (`sign` 1) or removed (-1).
  void update_later_load(const AdmissionLoad& load, int sign);
  /// These change all forecasts.
  BookingHandle add_booking(const BookedLoad& booking);
  void remove_booking(BookingHandle handle);

  /// See `CapacityForecast::continue_quote`.
  std::optional<Quote> continue_test(const BookedLoad& booking, ItineraryTest& test, Epoch epoch);
  /// See `CapacityForecast::exclude_growth`.
  void exclude_growth(ItineraryTest& test);
  /// Does one epoch's background work on the later forecasts.
  void advance_epoch(Epoch epoch);

 private:
  struct LaterForecast {
    CapacityForecast forecast;
    std::uint64_t serial = 0;  ///< That of the present forecast is 0.
    Epoch creation_epoch = 0;
    std::map<BookingHandle, BookingHandle> handles{};  ///< By those of the present forecast.
  };

  void discard_outdated_forecasts(Epoch epoch);
  LaterForecast& find_later_forecast(Epoch change_epoch, Epoch epoch);

  const Network& network_;
  Tunables tunables_;
  ForecastHorizon horizon_;
  CapacityForecast& present_;
  LoadCopier copy_loads_;
  std::map<BookingHandle, const BookedLoad*> bookings_;
  std::optional<std::uint32_t> network_revision_;
  std::set<Epoch> change_epochs_;                   ///< Of `network_revision_`.
  std::map<Epoch, LaterForecast> later_forecasts_;  ///< By the epoch of their change.
  std::uint64_t last_serial_ = 0;
};

}  // namespace skylease::registry
