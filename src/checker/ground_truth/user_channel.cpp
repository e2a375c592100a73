#include "checker/ground_truth/user_channel.hpp"

#include <algorithm>

#include "checker/ground_truth/tile_owners.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

constexpr Cqi lowest_cqi = 1;

}  // namespace

UserChannel::UserChannel(const RunContext& context, Visibility& visibility, UserId user,
                         const UserProfile& profile)
    : context_(context),
      visibility_(visibility),
      path_(visibility.get_path(user, profile)),
      loss_db_(profile.get_lasting_loss_db(context.network)),
      shadowing_db_(profile.shadowing_db),
      terminal_type_number_(profile.terminal_type_number),
      uplink_loss_db_(
          context.network.get_terminal_type(terminal_type_number_).get_uplink_loss_db()) {}

std::vector<AccessNodeId> UserChannel::find_candidates() const {
  std::vector<AccessNodeId> nodes;
  for (const TileSpan& span : path_.tile_spans) {
    std::ranges::copy(visibility_.get_candidates(span.tile), std::back_inserter(nodes));
  }
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

double UserChannel::compute_snr_db(BeamId beam, TileId tile, Epoch epoch) const {
  const auto frame = compute_satellite_frame(context_.network, beam.node, get_epoch_start(epoch));
  return get_clear_sky_snr_db(frame.value(), get_tile_centre(tile), beam.index) -
         visibility_.get_penalty_db(tile, beam.node, epoch);
}

BeamMask UserChannel::get_covering_beams(AccessNodeId node, Epoch epoch) const {
  BeamMask beams = 0;
  visit_coverage(node, {epoch, epoch + 1}, 0,
                 [&](BeamIndex beam, EpochSpan, Cqi) { beams |= to_beam_mask(beam); });
  return beams;
}

std::vector<BeamQuality> UserChannel::list_clear_sky_beams(Epoch epoch) const {
  const PathSegment segment{{epoch, epoch + 1}, path_.get_segment(epoch).tile};
  std::vector<BeamQuality> beams;
  for (const AccessNodeId node : visibility_.get_candidates(segment.tile)) {
    const auto add_beam = [&](BeamIndex index, EpochSpan, Cqi cqi) {
      if (cqi >= lowest_cqi) beams.push_back({{node, index}, cqi});
    };
    if (!context_.network.is_satellite(node)) {
      visit_cell_coverage(context_.network.get_cell(node), segment.epochs, {}, add_beam);
      continue;
    }
    for (const CoveredSpan& span :
         visibility_.get_covered_spans({segment.epochs, segment.tile}, node)) {
      if (span.epochs.contains(epoch)) visit_beam_coverage(node, span, segment, max_cqi, add_beam);
    }
  }
  std::ranges::sort(beams);
  return beams;
}

std::vector<BeamQuality> UserChannel::list_attenuated_beams(Epoch epoch, double loss_db) const {
  UserChannel attenuated = *this;
  attenuated.loss_db_ += loss_db;
  const std::vector<BeamQuality> remaining = attenuated.list_clear_sky_beams(epoch);
  std::vector<BeamQuality> beams = list_clear_sky_beams(epoch);
  for (auto& [beam, cqi] : beams) {
    const auto entry = std::ranges::find(remaining, beam, &BeamQuality::beam);
    cqi = entry == remaining.end() ? lowest_cqi : entry->cqi;
  }
  return beams;
}

EpochSet UserChannel::get_supported_epochs(BeamId beam, Cqi cqi, EpochSpan range) const {
  EpochSet supported;
  visit_coverage(beam.node, range, cqi, [&](BeamIndex index, EpochSpan epochs, Cqi true_cqi) {
    if (index == beam.index && true_cqi >= cqi) supported.add_span(epochs);
  });
  return supported;
}

EpochSet UserChannel::get_floor_epochs(BeamId beam, Cqi cqi, EpochSpan range,
                                       const StepFunction<PairedMinimum>& minimums) const {
  EpochSet supported;
  visit_floor_coverage(beam.node, range, minimums,
                       [&](BeamIndex index, EpochSpan epochs, Cqi floor_cqi) {
                         if (index == beam.index && floor_cqi >= cqi) supported.add_span(epochs);
                       });
  return supported;
}

EpochSet UserChannel::find_jammed_epochs(const GrantRecord& grant, Cqi cqi, const EpochSet& epochs,
                                         bool includes_rain) const {
  EpochSet jammed;
  if (!context_.network.has_interference() || !context_.network.is_satellite(grant.access_node) ||
      grant.beam >= context_.network.get_beam_count(grant.access_node)) {
    return jammed;
  }
  for (const EpochSpan span : epochs) {
    for (const auto& [segment_epochs, tile, fade] : find_overlapping(path_.segments, span)) {
      if (fade.blocked) continue;
      const double loss_db = shadowing_db_ + (includes_rain ? fade.rain_loss_db : 0);
      visibility_.get_interference().add_jammed_epochs(
          {grant, tile, loss_db, get_cqi_threshold_db(cqi), terminal_type_number_},
          span.clip_to(segment_epochs), jammed);
    }
  }
  return jammed;
}

EpochSet UserChannel::get_signal_epochs(AccessNodeId node) const {
  EpochSet signal;
  visit_coverage(node, context_.epochs, lowest_cqi, [&](BeamIndex, EpochSpan epochs, Cqi cqi) {
    if (cqi >= lowest_cqi) signal.add_span(epochs);
  });
  return signal;
}

EpochSet UserChannel::get_usable_epochs(AccessNodeId node) const {
  return get_signal_epochs(node) & context_.operating_epochs[to_index(node)];
}

Isolation UserChannel::get_isolation(AccessNodeId node) const {
  Isolation total;
  if (!context_.has_isolations()) return total;
  for (const auto& [epochs, tile] : path_.tile_spans) {
    for (const auto& [region, responsible] : list_tile_owners(context_, tile, epochs)) {
      const Isolation& isolation =
          context_.controller_paths[to_index(region)].isolations[to_index(node)];
      total.epochs |= isolation.epochs & responsible;
      total.epochs_without_term |= isolation.epochs_without_term & responsible;
      total.epochs_without_replica |= isolation.epochs_without_replica & responsible;
    }
  }
  return total;
}

}  // namespace skylease::checker
