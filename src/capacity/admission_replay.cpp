#include "capacity/admission_replay.hpp"

#include "controller/change_service.hpp"
#include "core/report.hpp"

namespace skylease::capacity {
namespace {

/// Long enough for the forecast to reclaim the quotas that tiles have not used.
constexpr Epoch retry_delay_epochs = 200;
/// Limits the rounds of repeated requests between the service changes of a long scenario.
constexpr int max_retry_round_count = 16;

Itinerary postpone_route(const Itinerary& route, Epoch epoch_count) {
  std::vector<Waypoint> waypoints(route.get_waypoints().begin(), route.get_waypoints().end());
  for (Waypoint& waypoint : waypoints) waypoint.epoch += epoch_count;
  return {waypoints, route.get_radius_km(),
          route.get_epochs().end - route.get_waypoints().back().epoch};
}

BookedLoad make_booking(AdmissionLoad load, const Itinerary& route, Epoch delay_epochs) {
  load.cell = load.backup_cell = std::nullopt;
  return {load, postpone_route(route, delay_epochs)};
}

}  // namespace

AdmissionLoad make_user_load(const Network& network, const UserProfile& profile, TileId tile,
                             const ServiceTerms& terms) {
  // As in the ledger, the loss is quantized and excludes rain.
  return {.tile = tile,
          .terms = terms,
          .loss_db = round_up_loss(profile.get_lasting_loss_db(network)),
          .is_moving = profile.is_moving,
          .uplink_loss = UplinkLoss::from_db(
              network.get_terminal_type(profile.terminal_type_number).get_uplink_loss_db())};
}

AdmissionReplay::AdmissionReplay(const Network& network, const Tunables& tunables,
                                 const ForecastHorizon& horizon)
    : forecast_(network, tunables, horizon) {
  while (!forecast_.is_window_complete()) forecast_.advance_epoch(epoch_);
}

void AdmissionReplay::submit_requests(std::span<Request> requests, std::size_t submitted_count) {
  std::multimap<Time, std::pair<Request*, ServiceTerms>> changes;
  for (Request& request : requests.subspan(submitted_count)) {
    for (const auto& [time, terms] : request.changes) changes.insert({time, {&request, terms}});
  }
  std::size_t arrived_count = submitted_count;
  const auto submit_arrivals = [&](Time end) {
    for (; arrived_count < requests.size() && requests[arrived_count].arrival <= end;
         ++arrived_count)
      submit_terms(requests[arrived_count], requests[arrived_count].load.terms);
  };
  Time next_retry{};
  for (const auto& [time, change] : changes) {
    submit_arrivals(time);
    if (time >= next_retry) {
      repeat_requests(requests.first(arrived_count));
      next_retry = time + std::max<Duration>(get_epoch_start(retry_delay_epochs),
                                             changes.rbegin()->first / max_retry_round_count);
    }
    submit_terms(*change.first, change.second);
  }
  submit_arrivals(infinite_time);
  repeat_requests(requests);
}

SpareRates AdmissionReplay::compute_spare_rates_kbps(std::span<const AdmissionLoad> loads) {
  SpareRates rates_kbps;
  for (const AdmissionLoad& load : loads) rates_kbps.try_emplace(load.tile);
  for (auto& [tile, rate_kbps] : rates_kbps) rate_kbps = forecast_.compute_spare_rate_kbps(tile);
  return rates_kbps;
}

void AdmissionReplay::repeat_requests(std::span<Request> requests) {
  for (bool has_admitted = true;
       has_admitted && std::ranges::any_of(requests, &Request::is_repeated);) {
    advance_to_retry();
    has_admitted = false;
    for (Request& request : requests) {
      if (!request.is_repeated()) continue;
      submit_terms(request, request.load.terms);
      has_admitted |= request.verdict.admitted;
    }
  }
}

void AdmissionReplay::advance_to_retry() {
  if (epoch_ + retry_delay_epochs > route_delay_epochs_) {
    // The delay doubles, because each step replaces all bookings.
    const Epoch step_epochs = route_delay_epochs_ + retry_delay_epochs;
    route_delay_epochs_ += step_epochs;
    for (auto& [id, booking] : bookings_) {
      forecast_.remove_booking(booking.handle);
      booking.load.itinerary = postpone_route(booking.load.itinerary, step_epochs);
      booking.handle = forecast_.add_booking(booking.load);
    }
  }
  for (Epoch count = 0; count < retry_delay_epochs; ++count) forecast_.advance_epoch(++epoch_);
}

void AdmissionReplay::update_forecast(Request& request, int sign) {
  if (!request.admitted_terms || request.admitted_terms->min_rate_bps == 0) return;
  AdmissionLoad load = request.load;
  load.terms = *request.admitted_terms;
  if (!request.route) return sign > 0 ? forecast_.add_load(load) : forecast_.remove_load(load);
  if (sign < 0) {
    forecast_.remove_booking(bookings_.at(request.booking_id).handle);
    bookings_.erase(request.booking_id);
    return;
  }
  request.booking_id = ++last_booking_id_;
  Booking& booking = bookings_
                         .emplace(request.booking_id,
                                  Booking{make_booking(load, *request.route, route_delay_epochs_)})
                         .first->second;
  booking.handle = forecast_.add_booking(booking.load);
}

Quote AdmissionReplay::evaluate_request(const Request& request) {
  if (!request.route) return {forecast_.evaluate_request(request.load, epoch_), request.load.tile};
  const BookedLoad booking = make_booking(request.load, *request.route, route_delay_epochs_);
  std::optional<Quote> quote;
  while (!quote) quote = forecast_.try_quote_itinerary(booking, epoch_, /*needs_maximums=*/false);
  quote->verdict.bottleneck.epoch -= route_delay_epochs_;
  return *quote;
}

void AdmissionReplay::submit_terms(Request& request, ServiceTerms terms) {
  update_forecast(request, -1);
  request.load.terms = terms;
  const Quote quote = is_increase(request.admitted_terms.value_or(ServiceTerms{}), terms)
                          ? evaluate_request(request)
                          : Quote{{true}};
  request.verdict = quote.verdict;
  if (request.verdict.admitted) request.admitted_terms = terms;
  if (request.lacks_capacity()) {
    request.bottleneck = request.verdict.bottleneck;
    request.refusing_tile = quote.tile;
  }
  request.has_refused_change |= request.admitted_terms && request.lacks_capacity();
  update_forecast(request, 1);
}

}  // namespace skylease::capacity
