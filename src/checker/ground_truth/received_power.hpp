// The powers that reach a terminal, written from docs/network-model.md. This file shares no radio
// code with planning, so that an error there makes grants fail.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>

#include "topology/beams.hpp"

namespace skylease::checker {

/// By colour: the fraction of the power that passes a receiver's channel filter and polariser.
using Couplings = std::array<float, colour_count>;

/// One satellite as a tile sees it in one epoch.
struct Emitter {
  Emitter(AccessNodeId satellite, const Payload& payload, const SatelliteFrame& frame,
          const Vec3& point);

  /// Returns the power of all beams together that passes `couplings`.
  double sum_powers(const Couplings& couplings) const;

  struct Beam {
    /// In clear sky and over the noise, for a default terminal that points at the satellite.
    float power = 0;
    Colour colour = 0;
  };

  Vec3 direction;
  boost::container::small_vector<Beam, default_beam_count> beams;
  std::array<double, colour_count> colour_powers{};
  /// Within 64 epochs, the roll-off lifts no power this far above the higher of its two ends.
  float max_overshoot_db = 0;
  AccessNodeId satellite;
  BeamMask covering_beams;
};

/// For a terminal that is tuned to `colour`. `plan` is not `orthogonal`.
Couplings get_couplings(FrequencyPlan plan, Colour colour);

/// Returns the highest gain of a terminal, over its peak, toward any direction whose chord to the
/// antenna's axis is in [`min_chord`, `max_chord`] on the unit sphere. `wavelengths` is its
/// diameter.
double get_max_receive_gain(double min_chord, double max_chord, double wavelengths);

}  // namespace skylease::checker
