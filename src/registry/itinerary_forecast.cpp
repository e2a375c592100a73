#include "registry/itinerary_forecast.hpp"

#include <utility>

namespace skylease::registry {
namespace {

/// A later forecast runs at the speed of real time from its change. This bounds its drift from
/// there, and the time for which an unused one takes memory.
constexpr Epoch later_forecast_lifetime_epochs = 60s / epoch_duration;

std::set<Epoch> list_change_epochs(const Network& network) {
  std::set<Epoch> epochs;
  for (const Satellite& satellite : network.satellites) {
    epochs.insert(satellite.lifetime.end_epoch);
    for (const OrbitUpdate& update : satellite.updates) epochs.insert(update.first_epoch);
  }
  for (const GatewaySite& gateway : network.gateways) {
    for (const GatewayMove& move : gateway.moves) epochs.insert(move.first_epoch);
  }
  return epochs;
}

/// Returns the quote of an itinerary from those of an earlier and a later part.
Quote merge_quotes(const Quote& earlier, const Quote& later) {
  const bool is_later_tighter =
      earlier.verdict.admitted && (!later.verdict.admitted || later.max_count < earlier.max_count);
  Quote quote = is_later_tighter ? later : earlier;
  if (quote.verdict.reason == AdmissionReason::none)
    quote.verdict.reason = (is_later_tighter ? earlier : later).verdict.reason;
  quote.max_rate_bps = std::min(earlier.max_rate_bps, later.max_rate_bps);
  return quote;
}

}  // namespace

void ItineraryForecast::update_later_load(const AdmissionLoad& load, int sign) {
  for (auto& [change_epoch, later] : later_forecasts_)
    sign > 0 ? later.forecast.add_load(load) : later.forecast.remove_load(load);
}

BookingHandle ItineraryForecast::add_booking(const BookedLoad& booking) {
  const BookingHandle handle = present_.add_booking(booking);
  bookings_[handle] = &booking;
  for (auto& [change_epoch, later] : later_forecasts_)
    later.handles[handle] = later.forecast.add_booking(booking);
  return handle;
}

void ItineraryForecast::remove_booking(BookingHandle handle) {
  present_.remove_booking(handle);
  bookings_.erase(handle);
  for (auto& [change_epoch, later] : later_forecasts_)
    later.forecast.remove_booking(later.handles.extract(handle).mapped());
}

void ItineraryForecast::discard_outdated_forecasts(Epoch epoch) {
  if (std::exchange(network_revision_, network_.revision) != network_.revision) {
    change_epochs_ = list_change_epochs(network_);
    later_forecasts_.clear();
  }
  std::erase_if(later_forecasts_, [&](const auto& entry) {
    return epoch >= entry.second.creation_epoch + later_forecast_lifetime_epochs;
  });
}

ItineraryForecast::LaterForecast& ItineraryForecast::find_later_forecast(Epoch change_epoch,
                                                                         Epoch epoch) {
  auto entry = later_forecasts_.find(change_epoch);
  if (entry != later_forecasts_.end()) return entry->second;
  entry = later_forecasts_.emplace_hint(
      entry, change_epoch, LaterForecast{{network_, tunables_, horizon_}, ++last_serial_, epoch});
  LaterForecast& later = entry->second;
  copy_loads_(later.forecast);
  for (const auto& [handle, booking] : bookings_)
    later.handles[handle] = later.forecast.add_booking(*booking);
  return later;
}

std::optional<Quote> ItineraryForecast::continue_test(const BookedLoad& booking,
                                                      ItineraryTest& test, Epoch epoch) {
  discard_outdated_forecasts(epoch);
  if (std::exchange(test.load, booking.load) != booking.load) test.progresses.clear();
  test.current_serials.clear();
  const auto find_progress = [&](std::uint64_t serial, EpochRange period) -> QuoteProgress& {
    test.current_serials.push_back(serial);
    return test.progresses.try_emplace(serial, QuoteProgress{test.needs_maximums, period})
        .first->second;
  };
  const auto [start, end] = booking.itinerary.get_epochs();
  // The ordinary minimums and the search for shortfalls count every booking in this forecast.
  std::optional<Quote> quote = present_.continue_quote(
      booking, find_progress(0, {epoch, Lifetime::unbounded}), epoch, test.work_deadline);
  for (auto change = change_epochs_.upper_bound(epoch);
       change != change_epochs_.end() && *change < end; ++change) {
    if (!quote || (!quote->verdict.admitted && !test.needs_maximums)) break;
    const auto next = std::next(change);
    const EpochRange period{*change, next == change_epochs_.end() ? Lifetime::unbounded : *next};
    if (period.end <= start) continue;
    LaterForecast& later = find_later_forecast(*change, epoch);
    const std::optional<Quote> part =
        later.forecast.continue_quote(booking, find_progress(later.serial, period),
                                      *change + epoch - later.creation_epoch, test.work_deadline);
    quote = part ? std::optional(merge_quotes(*quote, *part)) : std::nullopt;
  }
  return quote;
}

void ItineraryForecast::exclude_growth(ItineraryTest& test) {
  for (const std::uint64_t serial : std::exchange(test.current_serials, {})) {
    const auto later = std::ranges::find(later_forecasts_, serial,
                                         [](const auto& entry) { return entry.second.serial; });
    (serial == 0 ? present_ : later->second.forecast).exclude_growth(test.progresses.at(serial));
  }
}

void ItineraryForecast::advance_epoch(Epoch epoch) {
  discard_outdated_forecasts(epoch);
  for (auto& [change_epoch, later] : later_forecasts_)
    later.forecast.advance_epoch(change_epoch + epoch - later.creation_epoch);
}

}  // namespace skylease::registry
