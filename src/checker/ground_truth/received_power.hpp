// The powers that reach a terminal, written from docs/network-model.md. This file shares no radio
// code with planning, so that an error there makes grants fail.
#pragma once

#include <array>

#include "topology/beams.hpp"

namespace skylease::checker {

/// One satellite as a tile sees it in one epoch.
struct Emitter {
  Emitter(AccessNodeId satellite, const SatelliteFrame& frame, const Vec3& point);

  Vec3 direction;
  /// By beam: the clear-sky power over the noise, for a terminal that points at the satellite.
  std::array<float, beams_per_satellite> powers{};
  AccessNodeId satellite;
  BeamMask covering_beams;
};

/// By beam: the fraction of its power that passes a receiver's channel filter and polariser.
using Couplings = std::array<float, beams_per_satellite>;

/// For a terminal that is tuned to `beam`. `plan` is not `orthogonal`.
Couplings get_couplings(FrequencyPlan plan, BeamIndex beam);

/// Returns the highest gain of a terminal, over its peak, toward any direction whose chord to the
/// antenna's axis is in [`min_chord`, `max_chord`] on the unit sphere.
double get_max_receive_gain(double min_chord, double max_chord);

}  // namespace skylease::checker
