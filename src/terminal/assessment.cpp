#include "terminal/assessment.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>

#include "core/timing.hpp"
#include "terminal/floor_radio.hpp"

namespace skylease::terminal {
namespace {

/// Powers of two, descending.
constexpr std::array<Epoch, 3> horizon_epochs = {max_horizon_epochs, 32, 8};

}  // namespace

std::uint16_t get_beam_units(std::uint32_t rate_bps, Cqi cqi, Bandwidth bandwidth) {
  return std::min<std::uint32_t>(get_required_units(rate_bps, cqi, bandwidth), units_per_beam);
}

Epoch count_working_epochs(Radio& radio, UserId user, AccessNodeId node, Floor floor, Epoch epoch) {
  const auto works_for = [&](Epoch epoch_count) {
    return radio.get_lowest_cqi(user, node, floor.beam, epoch + 1, epoch + epoch_count) >=
           floor.cqi;
  };
  if (works_for(claim_lead_epochs)) return claim_lead_epochs;
  Epoch epoch_count = 0;
  while (works_for(epoch_count + 1)) ++epoch_count;
  return epoch_count;
}

bool has_recovery_unit(const Terminal& terminal, const Link& link, const NodeTable& nodes) {
  return terminal.recovery_epoch && terminal.demand_bps == 0 && terminal.claimed_demand_bps == 0 &&
         link.held && link.has_units() && link.grant.origin == GrantOrigin::restore &&
         link.grant.floor.kind == FloorKind::none && link.start_epoch >= *terminal.recovery_epoch &&
         link.start_epoch < nodes.get_expiry_epoch(link);
}

std::uint16_t count_units(const Grant& grant) {
  std::uint16_t unit_count = 0;
  for (const UnitRange& range : grant.ranges) unit_count += range.unit_count;
  return unit_count;
}

std::uint64_t get_rate_bps(const Grant& grant) {
  return std::uint64_t{count_units(grant)} * get_unit_rate_bps(grant.cqi, grant.bandwidth);
}

/// Returns a number of epochs for which `beams`, which support `cqi` now, continue to.
/// The signal of a pass has one maximum, so it suffices to test the end of an interval.
Epoch LinkAssessor::find_horizon(Radio& radio, const Link& link, BeamMask beams, Cqi cqi) const {
  const bool checks_intervals = link.grant.floor.unit_count > 0 || cqi < dip_tolerant_cqi;
  const Epoch current_epoch = clock_.get_current_epoch();
  const auto works_in = [&](Epoch epoch) {
    return radio.supports_cqi(link.grant.user, link.node, beams, epoch, cqi);
  };
  Epoch last_epoch = current_epoch + 1;  // The beams work until then.
  Epoch failing_epoch = std::numeric_limits<Epoch>::max();
  const auto extends_to = [&](Epoch test_epoch) {
    bool is_working = works_in(test_epoch);
    // A penalty can make a rising signal dip. Leaders foresee that, but a floor must not need them.
    for (Epoch epoch = get_interval_start(test_epoch);
         is_working && checks_intervals && epoch >= last_epoch;
         epoch -= avoidance_interval_epochs) {
      is_working = works_in(epoch);
    }
    (is_working ? last_epoch : failing_epoch) = test_epoch;
    return is_working;
  };
  for (const Epoch horizon : horizon_epochs) {
    Epoch test_epoch = get_test_epoch(current_epoch, horizon);
    while (test_epoch < failing_epoch && last_epoch <= current_epoch + max_horizon_epochs &&
           extends_to(test_epoch))
      test_epoch += horizon;
    if (last_epoch > current_epoch + 1) break;
  }
  return std::max<Epoch>(last_epoch - current_epoch - 1, 1);
}

Epoch LinkAssessor::find_signal_horizon(const Link& link) const {
  const UserId user = link.grant.user;
  const Epoch epoch = clock_.get_current_epoch();
  if (radio_.supports_cqi(user, link.node, all_beams, epoch, dip_tolerant_cqi))
    return find_horizon(radio_, link, all_beams, dip_tolerant_cqi);
  // A weak signal lasts as long as that of one beam, so rain causes no review in every epoch.
  Epoch horizon = 1;
  for (BeamMask mask = has_signal(link) ? radio_.get_beams(user, link.node, epoch) : 0; mask != 0;
       mask &= mask - 1) {
    const BeamMask beam = to_beam_mask(std::countr_zero(mask));
    if (radio_.get_cqi(user, link.node, beam, epoch) > 0)
      horizon = std::max(horizon, find_horizon(radio_, link, beam, 1));
  }
  return horizon;
}

/// Adds a held link with units. Returns the number of epochs for which the result is valid.
Epoch LinkAssessor::assess_grant(const Link& link, bool has_uplink_minimum,
                                 Assessment& assessment) const {
  const Grant& grant = link.grant;
  const NodeState& node = nodes_.get_node(link.node);
  const Epoch epoch = clock_.get_current_epoch();
  const BeamMask beam = to_beam_mask(grant.beam);
  const auto works_in = [&](Epoch test_epoch) {
    return radio_.supports_cqi(grant.user, link.node, beam, test_epoch, grant.cqi);
  };
  const bool is_working = works_in(epoch + 1);
  Radio& paired_radio = has_uplink_minimum ? floor_radio_ : radio_;
  const bool is_paired =
      is_working && (!has_uplink_minimum ||
                     paired_radio.get_cqi(grant.user, link.node, beam, epoch + 1) >= grant.cqi);
  const Epoch horizon = is_paired ? find_horizon(paired_radio, link, beam, grant.cqi) : 1;
  const bool is_durable = is_working && !node.is_suspected() &&
                          (horizon > durable_epochs || works_in(epoch + durable_epochs));
  const std::uint64_t rate_bps = is_working ? get_rate_bps(grant) : 0;
  const std::uint64_t paired_bps = is_paired ? rate_bps : 0;

  assessment.working_rate_bps += rate_bps;
  assessment.working_paired_bps += paired_bps;
  assessment.has_failing_modulation |= !is_working;
  if (!node.map_overdue) {
    assessment.renewed_rate_bps += rate_bps;
    assessment.renewed_paired_bps += paired_bps;
  }
  assessment.has_failed_grant |= grant.origin != GrantOrigin::protection &&
                                 link.start_epoch <= epoch &&
                                 (node.map_overdue || (!is_working && !works_in(epoch)));
  if (is_working && !node.map_overdue && link.start_epoch <= epoch &&
      epoch < nodes_.get_expiry_epoch(link) && works_in(epoch)) {
    assessment.has_started_grant = true;
  }
  if (grant.origin == GrantOrigin::plan) {
    assessment.has_planned_units = true;
    assessment.has_failing_planned_units |= !is_durable;
    assessment.planned_rate_bps += paired_bps;
  }
  const bool has_minimum = grant.floor.unit_count > 0 && grant.floor.kind != FloorKind::first_unit;
  assessment.has_durable_units |=
      is_durable && (grant.origin != GrantOrigin::restore || has_minimum);
  return std::max<Epoch>(horizon - (has_minimum ? claim_lead_epochs : durable_epochs), 1);
}

/// The same for a link that is not held or has no units. Any map can change that.
Epoch LinkAssessor::assess_unused_link(const Link& link, bool has_lasting_signal,
                                       Assessment& assessment) const {
  const Epoch signal_horizon = has_lasting_signal && link.grant.floor.unit_count == 0
                                   ? max_horizon_epochs
                                   : find_signal_horizon(link);
  if (link.grant.cqi == 0) return signal_horizon;
  const bool is_working = get_sustained_cqi(link, link.grant.beam, 1) >= link.grant.cqi;
  assessment.has_failing_modulation |= !is_working;
  if (!is_working) return signal_horizon;
  return std::min(signal_horizon,
                  find_horizon(radio_, link, to_beam_mask(link.grant.beam), link.grant.cqi));
}

std::optional<Floor> LinkAssessor::find_failing_terms(const Link& link) const {
  for (const Floor terms : {link.grant.get_floor(), link.grant.floor.planned}) {
    if (terms.cqi > 0 && get_sustained_cqi(link, terms.beam, 1) < terms.cqi) return terms;
  }
  return std::nullopt;
}

Assessment LinkAssessor::assess_links(const Terminal& terminal) const {
  Assessment assessment;
  const Epoch epoch = clock_.get_current_epoch();
  Epoch horizon = max_horizon_epochs;
  const bool has_uplink_minimum = terminal.admission.terms.get_min_uplink_bps() > 0;
  for (const Link& link : terminal.links) {
    // It is tested for a link with units too, because the radio then answers later queries faster.
    const bool has_lasting_signal = radio_.has_lasting_signal(
        terminal.user, link.node, epoch, get_test_epoch(epoch, max_horizon_epochs));
    assessment.has_link |= link.held;
    assessment.has_suspected_link |= link.held && nodes_.get_node(link.node).is_suspected();
    // The end of a claim uncovers the lease.
    assessment.has_failing_modulation |=
        link.grant.origin == GrantOrigin::restore && find_failing_terms(link);
    const bool has_grant = link.held && link.has_units() && link.grant.cqi > 0;
    horizon =
        std::min(horizon, has_grant ? assess_grant(link, has_uplink_minimum, assessment)
                                    : assess_unused_link(link, has_lasting_signal, assessment));
  }
  assessment.expiry_epoch = epoch + horizon;
  return assessment;
}

std::uint64_t LinkAssessor::compute_uplink_rate_bps(const Network& network,
                                                    const Terminal& terminal, Epoch epoch,
                                                    Epoch min_expiry_epoch) const {
  const Observation observation = radio_.get_observation(terminal.user);
  std::vector<UplinkRange> ranges;
  std::uint64_t downlink_bps = 0;
  std::uint64_t copy_bps = 0;
  for (const Link& link : terminal.links) {
    if (!link.held || !link.has_units() || nodes_.get_expiry_epoch(link) < min_expiry_epoch)
      continue;
    const Grant& grant = link.grant;
    const Cqi cqi = radio_.get_cqi(terminal.user, link.node, to_beam_mask(grant.beam), epoch);
    if (cqi < grant.cqi) continue;
    const std::size_t first_index = ranges.size();
    const UplinkChannel channel = make_uplink_channel(network, link.node, cqi, observation);
    for (const UnitRange& units : grant.ranges) ranges.push_back({channel, grant.cqi, units});
    if (grant.origin != GrantOrigin::protection) {
      downlink_bps += get_rate_bps(grant);
      continue;
    }
    copy_bps = std::max(copy_bps,
                        skylease::compute_uplink_rate_bps(std::span(ranges).subspan(first_index)));
    ranges.resize(first_index);
  }
  if (downlink_bps >= terminal.admission.terms.min_rate_bps) copy_bps = 0;
  return std::max(copy_bps, skylease::compute_uplink_rate_bps(ranges));
}

Cqi LinkAssessor::get_sustained_cqi(const Link& link, BeamIndex beam, Epoch epoch_count) const {
  const auto get_cqi_after = [&](Epoch offset) {
    return radio_.get_cqi(link.grant.user, link.node, to_beam_mask(beam),
                          clock_.get_current_epoch() + offset);
  };
  const Cqi first_cqi = get_cqi_after(1);
  return first_cqi == 0 ? first_cqi : std::min(first_cqi, get_cqi_after(epoch_count));
}

}  // namespace skylease::terminal
