#include "registry/booking_batch.hpp"

#include "core/errors.hpp"
#include "core/work.hpp"
#include "customer/positions.hpp"
#include "registry/bottleneck_table.hpp"

namespace skylease::registry {
namespace {

constexpr std::size_t max_area_count = 200;
/// Bounds the time by which one task delays holds. It is charged time, which is deterministic.
constexpr Duration slice_duration = 20ms;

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

std::optional<Quote> try_quote(const wire::QuoteRequest& request, ItineraryTest& test,
                               ChargedForecast& charges, Epoch epoch) {
  LedgerEntry entry = make_entry(request);
  if (request.has_itinerary()) {
    test.needs_maximums = true;
    return charges.get_itinerary_forecast().continue_test(
        {make_booked_load(entry), customer::decode_itinerary(request.itinerary())}, test, epoch);
  }
  entry.tile = customer::get_position_tile(request.position());
  entry.lat_deg = static_cast<float>(request.position().lat_deg());
  entry.lon_deg = static_cast<float>(request.position().lon_deg());
  return charges.get_forecast().try_quote_position(charges.make_load(entry), epoch);
}

std::optional<Quote> try_book(wire::BookingChange& change, ItineraryTest& test,
                              ChargedForecast& charges, Epoch epoch) {
  wire::Booking& booking = *change.mutable_booking();
  booking.set_id(customer::get_booking_id(change));
  booking.set_rank_epoch(std::max<Epoch>(epoch, 1));
  const std::optional<Quote> quote = charges.try_book(to_id<UserId>(change.user()), booking, test);
  booking.set_is_unprotected(quote && quote->verdict.reason == AdmissionReason::unprotected);
  return quote;
}

wire::Customer decode_row(const std::string& bytes) {
  wire::Customer row;
  const bool is_parsed = row.ParseFromString(bytes);
  SKYLEASE_ASSERT(is_parsed);
  return row;
}

}  // namespace

void apply_booking_rows(const BookingBatch& batch, ChargedForecast& charges) {
  for (const std::string& bytes : batch.updated_rows) charges.set_row(decode_row(bytes));
  for (const std::string& bytes : batch.rows) charges.set_bookings(decode_row(bytes));
}

void decide_booking_requests(BookingBatch& batch, ChargedForecast& charges, Epoch epoch) {
  const std::chrono::nanoseconds work_deadline = get_charged_time() + slice_duration;
  bool has_accepted_replacement = false;
  for (auto& [serial, query, test, is_attempted, answer] : batch.requests) {
    charge_work(Work::forecast_request);
    is_attempted = true;
    test->work_deadline = work_deadline;
    if (query.has_list_areas()) {
      answer = try_list_areas(charges.get_forecast(), epoch);
    } else if (const std::optional<Quote> quote =
                   query.has_quote() ? try_quote(query.quote(), *test, charges, epoch)
                                     : try_book(*query.mutable_change(), *test, charges, epoch)) {
      answer = encode_quote(*quote);
    }
    // Without an answer, a step of a scan or rebuild can have run, which is a slice of its own.
    if (!answer || get_charged_time() >= work_deadline) return;
    // Such a refusal is deferred, and further ones would delay the commit that it waits for.
    if (has_accepted_replacement && answer->has_quote() && !answer->quote().fits()) return;
    has_accepted_replacement |= is_replacement(query.change()) && answer->quote().fits();
  }
}

}  // namespace skylease::registry
