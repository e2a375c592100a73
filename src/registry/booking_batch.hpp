// The part of a background task that serves quotes and bookings.
#pragma once

#include "registry/charged_forecast.hpp"

namespace skylease::registry {

struct BookingBatch {
  struct Request {
    std::uint64_t serial = 0;
    wire::BookingQuery query;  ///< The task completes the booking of a change that it accepts.
    std::shared_ptr<ItineraryTest> test;
    bool is_attempted = false;
    std::optional<wire::BookingAnswer> answer;  ///< Absent if the request needs another task.
  };

  bool is_empty() const { return rows.empty() && updated_rows.empty() && requests.empty(); }

  /// Encoded rows, whose bookings replace those in the forecast before any request is decided.
  std::vector<std::string> rows;
  /// Those of other customers with bookings. The forecast can have an uncommitted change of these.
  std::vector<std::string> updated_rows;
  std::vector<Request> requests;
};

inline bool is_replacement(const wire::BookingChange& change) {
  return change.id() != 0 && change.has_booking();
}

void apply_booking_rows(const BookingBatch& batch, ChargedForecast& charges);
/// Works for one slice of time, on the requests in order.
/// An accepted change is in the forecast at once, and must be proposed before any later hold.
void decide_booking_requests(BookingBatch& batch, ChargedForecast& charges, Epoch epoch);

}  // namespace skylease::registry
