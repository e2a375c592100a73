// What a change of the network does to the admitted minimums and the bookings. See
// docs/operations.md.
#pragma once

#include "forecast/capacity_forecast.hpp"

namespace skylease::forecast {

struct AdmittedMinimum {
  AdmissionLoad load;  ///< Without cells.
  LatLon position;
  std::vector<std::size_t> booking_indexes{};  ///< Of the bookings of the same terminal.
};

/// Each list has one entry per area, in order of time.
struct ChangeImpact {
  bool is_empty() const {
    return capacity_losses.empty() && protection_losses.empty() && coverage_losses.empty();
  }

  std::vector<Shortfall> capacity_losses;    ///< Minimums that stop fitting.
  std::vector<Shortfall> protection_losses;  ///< Those that no longer survive every failure.
  std::vector<Shortfall> coverage_losses;    ///< Those that now have no access node at times.
};

/// Forecasts `minimums`, of all regions, and `bookings` in both networks for 24 hours from `epoch`,
/// in which the change is in force. Returns what is worse in `after`. A booking counts as a minimum
/// in the first tile in which it has a loss. It uses several threads.
ChangeImpact assess_network_change(const Network& before, const Network& after,
                                   const Tunables& tunables,
                                   std::span<const AdmittedMinimum> minimums,
                                   std::span<const BookedLoad> bookings, Epoch epoch);

}  // namespace skylease::forecast
