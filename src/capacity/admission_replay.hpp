// Submits the requests of generated users to a forecast, as their terminals and a leader would.
#pragma once

#include <map>

#include "capacity/capacity_estimate.hpp"
#include "deployment/nodes.hpp"
#include "scenario/terms_schedule.hpp"

namespace skylease::capacity {

using SpareRates = std::map<TileId, double>;

/// Returns what a leader charges for a user with `profile` and `terms` in `tile`, without a cell.
AdmissionLoad make_user_load(const Network& network, const UserProfile& profile, TileId tile,
                             const ServiceTerms& terms);

/// The requests of one user.
struct Request {
  Time arrival{};
  UserId user{};
  bool is_studied = false;  ///< The user is of the population that the answer is about.
  AdmissionLoad load;       ///< With the terms of the latest request.
  AdmissionVerdict verdict{false, AdmissionReason::no_capacity};
  std::vector<TimedTerms> changes;
  std::optional<ServiceTerms> admitted_terms;
  std::uint32_t peak_rate_bps = 0;         ///< The greatest minimum that the user requests.
  DuplexRate peak_minimums;                ///< The same for each direction.
  bool has_refused_change = false;         ///< For lack of capacity, at any time.
  Bottleneck bottleneck;                   ///< Of the last refusal for that reason.
  std::shared_ptr<const Itinerary> route;  ///< With `book_route`, what each minimum books.
  std::uint64_t booking_id = 0;            ///< Of the admitted minimum along `route`.
  TileId refusing_tile{};                  ///< Of `bottleneck`.

  bool lacks_capacity() const { return verdict.reason == AdmissionReason::no_capacity; }
  /// A terminal does not repeat a refused change.
  bool is_repeated() const { return lacks_capacity() && !admitted_terms; }
  const ServiceTerms& get_last_terms() const {
    return changes.empty() ? load.terms : changes.back().terms;
  }
};

class AdmissionReplay {
 public:
  AdmissionReplay(const Network& network, const Tunables& tunables, const ForecastHorizon& horizon);

  /// Submits the arrivals and changes in order of time, and sets each verdict. The first
  /// `submitted_count` requests are from an earlier call, and are only repeated.
  void submit_requests(std::span<Request> requests, std::size_t submitted_count = 0);

  void add_load(const AdmissionLoad& load) { forecast_.add_load(load); }

  TightestTile describe_tile(TileId tile, const Bottleneck& bottleneck) {
    return {tile, forecast_.find_tightest_instant(tile), bottleneck};
  }

  SpareRates compute_spare_rates_kbps(std::span<const AdmissionLoad> loads);

 private:
  /// Repeats refused requests, as terminals do, while that admits any.
  void repeat_requests(std::span<Request> requests);

  /// Advances the forecast by the delay of a retry. The replay's retries have no counterpart in the
  /// scenario's time, so all routes are postponed alike, and no part of one expires.
  void advance_to_retry();

  /// Adds the admitted minimum of `request` to the forecast for `sign` 1, and removes it for -1.
  void update_forecast(Request& request, int sign);

  Quote evaluate_request(const Request& request);

  /// As a leader does, tests `terms` in place of the admitted ones, which a refusal restores.
  void submit_terms(Request& request, ServiceTerms terms);

  struct Booking {
    BookedLoad load;  ///< The forecast points to it.
    BookingHandle handle{};
  };

  std::map<std::uint64_t, Booking> bookings_;  ///< By `Request::booking_id`.
  std::uint64_t last_booking_id_ = 0;
  CapacityForecast forecast_;
  /// The first leader starts its forecast before time 0. The start determines the sampled
  /// instants, and other instants can change the capacity by several percent.
  Epoch epoch_ = get_epoch(-startup_duration);
  Epoch route_delay_epochs_ = 0;  ///< At least `epoch_`.
};

}  // namespace skylease::capacity
