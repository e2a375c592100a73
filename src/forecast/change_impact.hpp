// What a change of the network does to the admitted minimums. See docs/operations.md.
#pragma once

#include "forecast/capacity_forecast.hpp"

namespace skylease::forecast {

struct AdmittedMinimum {
  AdmissionLoad load;  ///< Without cells.
  LatLon position;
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

/// Forecasts `minimums`, of all regions, in both networks for 24 hours from `epoch`, in which
/// the change is in force. Returns what is worse in `after`. It uses several threads.
ChangeImpact assess_network_change(const Network& before, const Network& after,
                                   const Tunables& tunables,
                                   std::span<const AdmittedMinimum> minimums, Epoch epoch);

}  // namespace skylease::forecast
