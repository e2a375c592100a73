// When bent pipes see gateways, and what that leaves of their passes over a point.
#pragma once

#include "forecast/pass_schedule.hpp"

namespace skylease::forecast {

/// Whole avoidance intervals in which a bent pipe sees a gateway.
struct Contact {
  AccessNodeId satellite{};
  GatewayId gateway{};
  Epoch start_epoch = 0;
  Epoch end_epoch = 0;
};

/// Returns the contacts in the arcs of `interval_epochs` from `start_epoch`.
/// `positions` has the satellite's position at each of their instants.
std::vector<Contact> find_contacts(const Network& network, std::size_t satellite_index,
                                   std::span<const Vec3> positions, Epoch start_epoch,
                                   Epoch interval_epochs);

/// Returns the schedule of `passes` in which a bent pipe counts only during its contacts.
/// `contacts_by_satellite` has the results of `find_contacts`, by index.
PassSchedule make_bent_pipe_schedule(const Network& network, std::vector<Pass> passes,
                                     std::span<const std::vector<Contact>> contacts_by_satellite,
                                     Epoch start_epoch, Epoch end_epoch);

}  // namespace skylease::forecast
