// Footprint coordinates are interpolated by parabolas. The search skips the epochs in which no
// coordinate can reach a beam's edge, and propagates the orbit only for an epoch at which the
// distance to an edge is within the interpolation error.
#include "topology/pass_finder.hpp"

#include <bit>
#include <span>

#include "core/work.hpp"
#include "topology/beam_grid.hpp"

namespace skylease::topology {
namespace {

// A parabola through keyframes 6.4 s apart misplaces a circular orbit by at most 0.2 m. These
// tolerances correspond to about 5 m.
constexpr double clearance_tolerance = 15;
constexpr double edge_tolerance_per_margin = 2e-4;
/// The SNR inside a pass is never this far below the lower of its two ends.
constexpr double snr_tolerance_db = 0.03;
constexpr double max_remaining_view_epochs = 36'000;

/// A function of the number of epochs since the middle keyframe.
struct Parabola {
  double constant = 0;
  double linear = 0;
  double quadratic = 0;

  double get_value(double time) const { return constant + time * (linear + time * quadratic); }
  double get_max_slope() const {
    return std::abs(linear) + 2 * keyframe_interval_epochs * std::abs(quadratic);
  }
};

/// Evaluates every epoch from the orbit.
class ExactTrack {
 public:
  ExactTrack(const Network& network, AccessNodeId satellite, const Vec3& point)
      : network_(network), satellite_(satellite), point_(point) {}

  FootprintPoint get_point(Epoch epoch) const {
    const auto frame = compute_satellite_frame(network_, satellite_, get_epoch_start(epoch));
    return frame ? project_point(*frame, point_) : FootprintPoint{};
  }
  /// Returns the beams at `epoch`, and a later epoch before which they do not change.
  std::pair<BeamMask, Epoch> find_stable_beams(Epoch epoch) const {
    return {find_beams(get_point(epoch)), epoch + 1};
  }
  Epoch estimate_set_epoch(Epoch horizon_epoch) const { return horizon_epoch; }

 private:
  const Network& network_;
  AccessNodeId satellite_;
  const Vec3& point_;
};

/// Has the interface of `ExactTrack` and finds the same beams.
class InterpolatedTrack {
 public:
  InterpolatedTrack(const ExactTrack& exact, Epoch middle_epoch,
                    const std::array<FootprintPoint, 3>& points)
      : exact_(exact),
        middle_epoch_(middle_epoch),
        clearance_(fit_parabola(points, &FootprintPoint::clearance)),
        along_(fit_parabola(points, &FootprintPoint::along)),
        across_(fit_parabola(points, &FootprintPoint::across)),
        beam_margin_(fit_parabola(points, &FootprintPoint::beam_margin)),
        height_km_(fit_parabola(points, &FootprintPoint::height_km)),
        radius_km_(fit_parabola(points, &FootprintPoint::radius_km)),
        middle_(points[1]) {}

  FootprintPoint get_point(Epoch epoch) const {
    const auto time = static_cast<double>(epoch - middle_epoch_);
    return {
        clearance_.get_value(time),        along_.get_value(time),     across_.get_value(time),
        beam_margin_.get_value(time),      height_km_.get_value(time), radius_km_.get_value(time),
        middle_.interference_allowance_db, middle_.zenith_snr_db,      middle_.grid};
  }

  std::pair<BeamMask, Epoch> find_stable_beams(Epoch epoch) const {
    const FootprintPoint point = get_point(epoch);
    const double stable_epochs = count_stable_epochs(point);
    if (stable_epochs < 0) {
      return exact_.find_stable_beams(epoch);
    }
    return {find_beams(point), epoch + 1 + static_cast<Epoch>(stable_epochs)};
  }

  /// Extrapolates the clearance to its later root.
  Epoch estimate_set_epoch(Epoch horizon_epoch) const {
    const auto [constant, linear, quadratic] = clearance_;
    double time = max_remaining_view_epochs;
    if (quadratic < 0) {
      const double discriminant = std::max(0.0, linear * linear - 4 * quadratic * constant);
      time = std::min(time, (linear + std::sqrt(discriminant)) / (-2 * quadratic));
    }
    return std::max(horizon_epoch, middle_epoch_ + static_cast<Epoch>(time) + 1);
  }

 private:
  static Parabola fit_parabola(const std::array<FootprintPoint, 3>& points,
                               double FootprintPoint::*member) {
    constexpr double scale = 1.0 / keyframe_interval_epochs;
    const double first = points[0].*member;
    const double middle = points[1].*member;
    const double last = points[2].*member;
    return {middle, (last - first) * (scale / 2),
            (first + last - 2 * middle) * (scale * scale / 2)};
  }

  /// Returns a negative number if `point` is within the tolerance of an edge.
  double count_stable_epochs(const FootprintPoint& point) const {
    double epochs = keyframe_interval_epochs;
    const auto limit_epochs = [&](double distance, double slope) {
      if (distance < epochs * slope) {
        epochs = distance / slope;
      }
    };
    limit_epochs(std::abs(point.clearance) - clearance_tolerance, clearance_.get_max_slope());
    if (point.clearance >= 0) {
      const double margin = point.beam_margin;
      const double tolerance = edge_tolerance_per_margin * margin;
      const double row_distance =
          get_edge_distance(point.grid->get_all_row_edges(), point.along, margin);
      limit_epochs(row_distance - tolerance, along_.get_max_slope() + beam_margin_.get_max_slope());
      limit_epochs(
          get_edge_distance(point.grid->get_column_edges(), point.across, margin) - tolerance,
          across_.get_max_slope() + beam_margin_.get_max_slope());
    }
    return epochs;
  }

  const ExactTrack& exact_;
  Epoch middle_epoch_;
  Parabola clearance_;
  Parabola along_;
  Parabola across_;
  Parabola beam_margin_;
  Parabola height_km_;
  Parabola radius_km_;
  FootprintPoint middle_;  ///< For the members that are constant.
};

/// Appends passes that have only their epoch range, access node and beam.
template <typename Track>
void append_intervals(const Track& track, AccessNodeId satellite, const Lifetime& lifetime,
                      TileView& view) {
  std::array<std::uint32_t, max_beams_per_node> open_pass_indexes;  // Of `previous_beams`.
  BeamMask previous_beams = 0;
  const Epoch end_epoch = std::min(view.horizon_epoch, lifetime.end_epoch);
  for (Epoch epoch = std::max(view.first_epoch, lifetime.first_epoch); epoch < end_epoch;) {
    const auto [beams, next_epoch] = track.find_stable_beams(epoch);
    for (BeamMask changed = beams ^ previous_beams; changed != 0; changed &= changed - 1) {
      const auto beam = static_cast<BeamIndex>(std::countr_zero(changed));
      if ((beams >> beam & 1) != 0) {
        open_pass_indexes[beam] = view.passes.size();
        view.passes.push_back(
            {.start_epoch = epoch, .end_epoch = end_epoch, .access_node = satellite, .beam = beam});
      } else {
        view.passes[open_pass_indexes[beam]].end_epoch = epoch;
      }
    }
    previous_beams = beams;
    epoch = next_epoch;
  }
}

template <typename Track>
void append_track_passes(const Track& track, AccessNodeId satellite, const Lifetime& lifetime,
                         TileView& view) {
  const std::size_t first_index = view.passes.size();
  append_intervals(track, satellite, lifetime, view);
  const std::span<BeamPass> passes = std::span(view.passes).subspan(first_index);
  if (passes.empty()) {
    return;
  }
  Epoch set_epoch = std::ranges::max_element(passes, {}, &BeamPass::end_epoch)->end_epoch;
  if (set_epoch == view.horizon_epoch) {
    set_epoch = std::min(track.estimate_set_epoch(view.horizon_epoch), lifetime.end_epoch);
  }
  for (BeamPass& pass : passes) {
    pass.set_epoch = set_epoch;
    pass.min_snr_db = static_cast<float>(
        std::min(compute_beam_snr_db(track.get_point(pass.start_epoch), pass.beam),
                 compute_beam_snr_db(track.get_point(pass.end_epoch - 1), pass.beam)) -
        snr_tolerance_db);
  }
  if (passes.size() > 1) {
    std::ranges::sort(passes, {},
                      [](const BeamPass& pass) { return std::pair(pass.beam, pass.start_epoch); });
  }
}

/// The position jumps at an update, so no parabola fits.
bool spans_orbit_update(const Network& network, const SatelliteArc& arc) {
  return std::ranges::any_of(
      network.get_satellite(arc.satellite).updates, [&](const OrbitUpdate& update) {
        return std::abs(update.first_epoch - arc.middle_epoch) <= keyframe_interval_epochs;
      });
}

}  // namespace

bool is_near_point(const SatelliteArc& arc, const Vec3& point) {
  return std::ranges::any_of(arc.frames, [&](const SatelliteFrame* frame) {
    return frame != nullptr && is_near_footprint(*frame, point);
  });
}

void append_passes(const Network& network, const SatelliteArc& arc, const Vec3& point,
                   TileView& view) {
  charge_work(Work::satellite_test);
  if (!is_near_point(arc, point)) return;
  const auto [first, middle, last] = arc.frames;
  charge_work(Work::satellite_pass);
  const Lifetime& lifetime = network.get_satellite(arc.satellite).lifetime;
  const ExactTrack exact(network, arc.satellite, point);
  if (first == nullptr || middle == nullptr || last == nullptr ||
      spans_orbit_update(network, arc)) {
    append_track_passes(exact, arc.satellite, lifetime, view);
    return;
  }
  const InterpolatedTrack track(
      exact, arc.middle_epoch,
      {project_point(*first, point), project_point(*middle, point), project_point(*last, point)});
  append_track_passes(track, arc.satellite, lifetime, view);
}

}  // namespace skylease::topology
