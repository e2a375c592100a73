#include "registry/booking_batch.hpp"

#include "core/errors.hpp"
#include "core/work.hpp"
#include "customer/positions.hpp"
#include "registry/bottleneck_table.hpp"

namespace skylease::registry {
namespace {

constexpr std::size_t max_area_count = 200;

wire::BookingAnswer encode_quote(const Quote& quote) {
  wire::BookingAnswer answer;
  wire::Quote& message = *answer.mutable_quote();
  message.set_fits(quote.verdict.admitted);
  message.set_reason(to_index(quote.verdict.reason));
  *message.mutable_bottleneck() = encode_bottleneck(quote.verdict.bottleneck);
  message.set_tile(to_index(quote.tile));
  message.set_max_count(quote.max_count);
  message.set_max_rate_bps(quote.max_rate_bps);
  return answer;
}

std::optional<wire::BookingAnswer> try_list_areas(CapacityForecast& forecast, Epoch epoch) {
  const auto areas = forecast.try_list_fullest_areas(max_area_count, epoch);
  if (!areas) return std::nullopt;
  wire::BookingAnswer answer;
  for (const AreaCapacity& area : *areas) {
    wire::AreaCapacity& message = *answer.add_areas();
    message.set_tile(to_index(area.tile));
    message.set_spare_rate_kbps(area.spare_rate_kbps);
    message.set_used_share(area.used_share);
  }
  return answer;
}

std::optional<Quote> try_quote(const wire::QuoteRequest& request, ChargedForecast& charges,
                               Epoch epoch) {
  LedgerEntry entry = make_entry(request);
  if (request.has_itinerary()) {
    return charges.get_forecast().try_quote_itinerary(
        {make_booked_load(entry), customer::decode_itinerary(request.itinerary())}, epoch,
        /*needs_maximums=*/true);
  }
  entry.tile = customer::get_position_tile(request.position());
  entry.lat_deg = static_cast<float>(request.position().lat_deg());
  entry.lon_deg = static_cast<float>(request.position().lon_deg());
  return charges.get_forecast().try_quote_position(charges.make_load(entry), epoch);
}

std::optional<Quote> try_book(wire::BookingChange& change, ChargedForecast& charges, Epoch epoch) {
  wire::Booking& booking = *change.mutable_booking();
  booking.set_id(customer::get_booking_id(change));
  booking.set_rank_epoch(std::max<Epoch>(epoch, 1));
  const std::optional<Quote> quote = charges.try_book(to_id<UserId>(change.user()), booking);
  booking.set_is_unprotected(quote && quote->verdict.reason == AdmissionReason::unprotected);
  return quote;
}

}  // namespace

void apply_booking_rows(const BookingBatch& batch, ChargedForecast& charges) {
  wire::Customer row;
  for (const std::string& bytes : batch.rows) {
    const bool is_parsed = row.ParseFromString(bytes);
    SKYLEASE_ASSERT(is_parsed);
    charges.set_bookings(to_id<UserId>(row.user()), row.booking_list());
  }
}

void decide_booking_requests(BookingBatch& batch, ChargedForecast& charges, Epoch epoch) {
  for (auto& [serial, query, answer] : batch.requests) {
    charge_work(Work::forecast_request);
    if (query.has_list_areas()) {
      answer = try_list_areas(charges.get_forecast(), epoch);
    } else if (const std::optional<Quote> quote =
                   query.has_quote() ? try_quote(query.quote(), charges, epoch)
                                     : try_book(*query.mutable_change(), charges, epoch)) {
      answer = encode_quote(*quote);
    }
  }
}

}  // namespace skylease::registry
