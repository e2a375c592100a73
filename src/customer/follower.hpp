#pragma once

#include <optional>

#include "customer/bookings.hpp"
#include "topology/network.hpp"

namespace skylease::customer {

/// The positions of a terminal that follows an itinerary. It moves in steps of a few seconds.
class Follower {
 public:
  /// `row` has an itinerary, and outlives the follower.
  explicit Follower(const wire::Customer& row);

  wire::TerminalPosition get_position(Epoch epoch) const;
  /// Returns the first step after `epoch` that can move the terminal, if there is one.
  std::optional<Epoch> find_next_step(Epoch epoch) const;
  /// Returns the step that entered the tile and cells of the position in `epoch`, or 0 if none did.
  Epoch find_last_entry(const Network& network, Epoch epoch) const;

 private:
  Epoch get_step_start(Epoch epoch) const;

  const wire::Itinerary& itinerary_;
  Epoch step_epochs_ = 0;
  Epoch phase_epochs_ = 0;
};

/// Returns where the terminal of `row` is in `epoch`. Hosts and the registry both use it.
inline wire::TerminalPosition get_row_position(const wire::Customer& row, Epoch epoch) {
  return row.has_itinerary() ? Follower(row).get_position(epoch) : row.position();
}

/// Returns the time in which the nominal position moves one step on its fastest leg.
Epoch compute_step_epochs(const wire::Itinerary& itinerary);

}  // namespace skylease::customer
