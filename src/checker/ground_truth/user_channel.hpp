#pragma once

#include <optional>
#include <vector>

#include "checker/containers/step_function.hpp"
#include "checker/ground_truth/visibility.hpp"
#include "checker/run_context.hpp"
#include "topology/uplink.hpp"
#include "world/channel.hpp"

namespace skylease::checker {

/// A beam of one access node.
struct BeamId {
  AccessNodeId node{};
  BeamIndex index = 0;

  auto operator<=>(const BeamId&) const = default;
};

struct BeamQuality {
  BeamId beam;
  Cqi cqi = 0;

  auto operator<=>(const BeamQuality&) const = default;
};

/// The channel of one user over the run. Coverage and CQIs are those that hold under any load: the
/// planned SINR of the satellites that the tile does not avoid, less the true losses.
class UserChannel {
 public:
  /// Valid until `visibility` is used for another user.
  UserChannel(const RunContext& context, Visibility& visibility, UserId user,
              const UserProfile& profile);

  const VehiclePath& get_path() const { return path_; }
  /// Returns a superset of the access nodes that ever cover the user, ascending.
  std::vector<AccessNodeId> find_candidates() const;

  /// Calls `visit(beam_index, epochs, cqi)` for all coverage by `node` within `range`, with the
  /// highest supported CQI, which can be 0. A CQI from `sufficient_cqi` up is only a lower bound,
  /// which lets one call stand for many epochs.
  template <typename Visitor>
  void visit_coverage(AccessNodeId node, EpochSpan range, Cqi sufficient_cqi,
                      Visitor&& visit) const {
    if (range.is_empty()) return;
    if (!context_.network.is_satellite(node)) {
      for (const PathSegment& segment : find_overlapping(path_.segments, range)) {
        visit_cell_coverage(context_.network.get_cell(node), segment.epochs.clip_to(range),
                            segment.fade, visit);
      }
      return;
    }
    for (const auto& [tile_epochs, tile] : find_overlapping(path_.tile_spans, range)) {
      const EpochSpan epochs = tile_epochs.clip_to(range);
      for (const CoveredSpan& span : visibility_.get_covered_spans({epochs, tile}, node)) {
        const EpochSpan covered = span.epochs.clip_to(epochs);
        if (covered.is_empty()) continue;
        for (const PathSegment& segment : find_overlapping(path_.segments, covered)) {
          visit_beam_coverage(node, span, {segment.epochs.clip_to(covered), tile, segment.fade},
                              sufficient_cqi, visit);
        }
      }
    }
  }

  /// The same with the highest CQI at which a floor also carries the uplink of `minimums`.
  template <typename Visitor>
  void visit_floor_coverage(AccessNodeId node, EpochSpan range,
                            const StepFunction<PairedMinimum>& minimums, Visitor&& visit) const {
    if (range.is_empty()) return;
    for (const auto& step : minimums.find_steps(range)) {
      const EpochSpan epochs = step.epochs.clip_to(range);
      if (step.value.uplink_bps == 0) {
        visit_coverage(node, epochs, max_cqi, visit);
        continue;
      }
      visit_coverage(node, epochs, max_cqi, [&](BeamIndex beam, EpochSpan covered, Cqi cqi) {
        visit(beam, covered, get_floor_cqi(get_uplink(node, cqi, covered.start), step.value));
      });
    }
  }
  UplinkChannel get_uplink(AccessNodeId node, Cqi downlink_cqi, Epoch epoch) const {
    return make_uplink_channel(context_.network, node, downlink_cqi, uplink_loss_db_,
                               path_.get_segment(epoch).fade.rain_loss_db);
  }

  /// Returns the beams of `node` that cover the user in `epoch`, whatever the signal.
  BeamMask get_covering_beams(AccessNodeId node, Epoch epoch) const;
  /// Returns the beams that would have signal in `epoch` without any fade or fault, ascending.
  std::vector<BeamQuality> list_clear_sky_beams(Epoch epoch) const;
  /// Returns the same beams with their CQIs after a further `loss_db`, but at least `lowest_cqi`.
  std::vector<BeamQuality> list_attenuated_beams(Epoch epoch, double loss_db) const;
  /// Returns the epochs of `range` in which `beam` covers the user and supports `cqi`.
  EpochSet get_supported_epochs(BeamId beam, Cqi cqi, EpochSpan range) const;
  /// Returns those in which a floor at `cqi` also carries the uplink of `minimums`.
  EpochSet get_floor_epochs(BeamId beam, Cqi cqi, EpochSpan range,
                            const StepFunction<PairedMinimum>& minimums) const;
  /// Returns those of `epochs` in which `grant` has the SNR for `cqi`, but other grants deny it the
  /// SINR. This ignores avoidance, and rain unless `includes_rain`.
  EpochSet find_jammed_epochs(const GrantRecord& grant, Cqi cqi, const EpochSet& epochs,
                              bool includes_rain) const;
  /// Returns the epochs in which `node` covers the user with enough signal for any modulation.
  EpochSet get_signal_epochs(AccessNodeId node) const;
  /// Returns the signal epochs throughout which `node` runs and reaches a gateway.
  EpochSet get_usable_epochs(AccessNodeId node) const;
  /// Returns those of `epochs` in which no access node is usable. A node does not count in the
  /// result of `get_excluded_epochs(node)`.
  template <typename Exclusion>
  EpochSet find_unusable_epochs(EpochSet epochs, const Exclusion& get_excluded_epochs) const {
    if (epochs.is_empty()) return epochs;
    for (const AccessNodeId node : find_candidates()) {
      epochs = epochs - (get_usable_epochs(node) - get_excluded_epochs(node));
      if (epochs.is_empty()) break;
    }
    return epochs;
  }
  /// Returns the isolation of `node` from the regions that are responsible for the user.
  Isolation get_isolation(AccessNodeId node) const;

 private:
  /// Returns the exact SNR in clear sky of `beam`, which covers `tile` in `epoch`.
  double compute_snr_db(BeamId beam, TileId tile, Epoch epoch) const;

  template <typename Visitor>
  void visit_beam_coverage(AccessNodeId satellite, const CoveredSpan& span,
                           const PathSegment& segment, Cqi sufficient_cqi, Visitor& visit) const {
    const auto to_cqi = [&](double snr_db) {
      return get_true_satellite_cqi(snr_db, loss_db_, segment.fade);
    };
    if (const Cqi min_cqi = to_cqi(span.min_snr_db); min_cqi >= sufficient_cqi) {
      visit(span.beam, segment.epochs, min_cqi);
      return;
    }
    Epoch epoch = segment.epochs.start;
    auto run =
        std::ranges::upper_bound(span.snr_runs, epoch - span.epochs.start, {}, &SnrRun::end_offset);
    for (; epoch < segment.epochs.end; ++run) {
      const Epoch end_epoch = std::min(segment.epochs.end, span.epochs.start + run->end_offset);
      const Cqi min_cqi = to_cqi(run->min_snr_db);
      if (min_cqi >= sufficient_cqi || min_cqi == to_cqi(run->min_snr_db + snr_step_db)) {
        visit(span.beam, EpochSpan{epoch, end_epoch}, min_cqi);
        epoch = end_epoch;
      }
      for (; epoch < end_epoch; ++epoch) {
        visit(span.beam, EpochSpan{epoch, epoch + 1},
              to_cqi(compute_snr_db({satellite, span.beam}, segment.tile, epoch)));
      }
    }
  }

  template <typename Visitor>
  void visit_cell_coverage(const GroundCell& cell, EpochSpan epochs, const Fade& fade,
                           Visitor& visit) const {
    epochs = epochs.clip_to({cell.lifetime.first_epoch, cell.lifetime.end_epoch});
    const Epoch step = path_.is_fixed() ? epochs.get_length() : 1;
    for (Epoch epoch = epochs.start; epoch < epochs.end; epoch += step) {
      const Vec3& position = path_.get_position(epoch);
      if (!cell.covers_point(position)) continue;
      visit(BeamIndex{0}, EpochSpan{epoch, epoch + step},
            get_true_cell_cqi(cell, position, loss_db_ - context_.network.get_max_receive_gain_db(),
                              fade));
    }
  }

  const RunContext& context_;
  Visibility& visibility_;
  const VehiclePath& path_;
  double loss_db_;  ///< See `UserProfile::get_lasting_loss_db`.
  double shadowing_db_;
  std::uint8_t terminal_type_number_;
  double uplink_loss_db_;
};

}  // namespace skylease::checker
