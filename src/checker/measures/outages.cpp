#include "checker/measures/outages.hpp"

#include <fmt/format.h>

namespace skylease::checker {
namespace {

/// Returns a row of the newest version that the link of `grant` had adopted by `epoch`.
const GrantRecord& find_current_grant(const UserTimeline& user, const GrantRecord& grant,
                                      Epoch epoch) {
  const GrantRecord* current = &grant;
  for (const GrantRecord& other : user.records.grants) {
    if (other.adopted && other.access_node == grant.access_node && other.start_epoch <= epoch &&
        other.received <= get_epoch_start(epoch) && other.version > current->version) {
      current = &other;
    }
  }
  return *current;
}

/// Whether `node` can lack leases in `epoch` because a gateway failed: they last 1 s, and a
/// restarted gateway grants none for 1.5 s.
bool has_lost_lease(const RunContext& context, AccessNodeId node, Epoch epoch) {
  const NodeTraffic* traffic = context.backhaul.find_traffic(node);
  const TimeSpan recent{get_epoch_start(epoch) - restore_timeout, get_epoch_start(epoch)};
  return traffic && std::ranges::any_of(traffic->lease_losses,
                                        [&](Time time) { return recent.contains(time); });
}

/// Returns why `grant`, whose beam works, has ended by `epoch` without a newer version.
OutageCause find_expiry_cause(const UserTimeline& user, const GrantRecord& grant, Epoch epoch) {
  for (const LinkRecord& link : user.records.links) {
    if (link.access_node != grant.access_node || link.end < grant.received ||
        link.end > get_epoch_start(epoch))
      continue;
    // An earlier link to the same node did not carry `grant`.
    if (link.end <= get_epoch_start(grant.start_epoch)) continue;
    if (link.end_reason == LinkEndReason::removed || link.end_reason == LinkEndReason::link_limit) {
      return OutageCause::grant_withdrawn;
    }
    if (link.end_reason == LinkEndReason::no_gateway) {
      const EpochSpan recent = user.context.epochs.clip_to({epoch - epochs_per_second, epoch});
      return user.context.operating_epochs[to_index(grant.access_node)].contains_span(recent) &&
                     !has_lost_lease(user.context, grant.access_node, epoch)
                 ? OutageCause::false_gateway_loss
                 : OutageCause::gateway_loss;
    }
  }
  return OutageCause::missed_grant_map;
}

}  // namespace

std::optional<OutageCause> find_physical_cause(const UserTimeline& user, BeamId beam, Epoch epoch) {
  const RunContext& context = user.context;
  if (!context.operating_epochs[to_index(beam.node)].contains(epoch)) {
    const TimeSet running = context.connectivity.get_running_times(to_address(beam.node));
    return get_contained_epochs(running).contains(epoch) ? OutageCause::gateway_loss
                                                         : OutageCause::access_node_failure;
  }
  const VehiclePath& path = user.channel.get_path();
  if (path.get_segment(epoch).fade.blocked) return OutageCause::blockage;
  const BeamMask beams = user.channel.get_covering_beams(beam.node, epoch);
  if (beam.index < max_beams_per_node && (beams >> beam.index & 1) != 0) {
    if (!user.channel.get_signal_epochs(beam.node).contains(epoch)) return OutageCause::fade;
    const NodeTraffic* traffic = context.backhaul.find_traffic(beam.node);
    if (traffic && traffic->failed_epochs.contains(epoch)) return OutageCause::gateway_loss;
    return std::nullopt;
  }
  if (!context.network.is_satellite(beam.node)) return OutageCause::cell_exit;
  if (path.get_segment(epoch).tile != path.get_segment(epoch - 1).tile) {
    return OutageCause::tile_change;
  }
  return beams == 0 ? OutageCause::setting : OutageCause::beam_change;
}

OutageCause find_grant_loss_cause(const UserTimeline& user, const GrantRecord& grant, Epoch epoch) {
  if (const auto cause = find_physical_cause(user, get_beam(grant), epoch)) return *cause;
  const GrantRecord& current = find_current_grant(user, grant, epoch);
  if (current.units.unit_count == 0) return OutageCause::grant_withdrawn;
  if (current.end_epoch <= epoch) return find_expiry_cause(user, current, epoch);
  if (const auto cause = find_physical_cause(user, get_beam(current), epoch)) return *cause;
  if (std::ranges::count(user.get_working_grants(epoch), &current) > 0) {
    return OutageCause::grant_reduced;
  }
  if (std::ranges::any_of(user.interfered_grants, [&](const GrantSpan& span) {
        return span.grant == &current && span.epochs.contains(epoch);
      })) {
    return OutageCause::interference;
  }
  return user.channel.get_path().get_segment(epoch).fade.rain_loss_db > 0
             ? OutageCause::fade
             : OutageCause::modulation_too_high;
}

EpochSet get_lost_epochs(const UserTimeline& user) {
  return (user.active & user.usable) - user.served;
}

EpochSet get_lost_minimum_epochs(const UserTimeline& user) {
  return get_lost_epochs(user) & user.guaranteed;
}

Outage attribute_outage(const UserTimeline& user, EpochSpan epochs) {
  const Epoch previous_epoch = epochs.start - 1;
  if (!user.active.contains(previous_epoch)) return {epochs, OutageCause::first_grant};
  if (!user.usable.contains(previous_epoch)) {
    const bool was_blocked = user.channel.get_path().get_segment(previous_epoch).fade.blocked;
    return {epochs, was_blocked ? OutageCause::blockage_exit : OutageCause::coverage_return};
  }
  Outage outage{epochs};
  if (const auto spans = find_overlapping(user.service, {epochs.start, epochs.start + 1});
      !spans.empty() && spans.front().rate_bps >= user.get_min_rate_bps(epochs.start)) {
    return {epochs, OutageCause::uplink_power, spans.front().grants.front()};
  }
  const auto remaining_grants = user.get_working_grants(epochs.start);
  for (const GrantRecord* grant : user.get_working_grants(previous_epoch)) {
    if (std::ranges::count(remaining_grants, grant) > 0) continue;
    const OutageCause cause = find_grant_loss_cause(user, *grant, epochs.start);
    if (cause < outage.cause) outage = {epochs, cause, grant};
  }
  return outage;
}

std::vector<Outage> find_outages(const UserTimeline& user, const EpochSet& lost_epochs) {
  std::vector<Outage> outages;
  const auto add_outages = [&](const EpochSet& epochs, OutageCause cause, const Outage& whole) {
    for (const EpochSpan span : epochs) outages.push_back({span, cause, whole.lost_grant});
  };
  for (const EpochSpan lost : lost_epochs) {
    const Outage whole = attribute_outage(user, lost);
    const EpochSet without_notice = EpochSet(lost) - user.suspended;
    add_outages(user.suspended & lost, OutageCause::suspended, whole);
    const EpochSet with_quorum =
        without_notice & get_contained_epochs(user.exemptions.quorum_times);
    add_outages(without_notice - with_quorum, OutageCause::no_quorum, whole);
    add_outages(with_quorum - user.connected, OutageCause::no_controller_path, whole);
    add_outages(with_quorum & user.connected, whole.cause, whole);
  }
  std::ranges::sort(outages, {}, [](const Outage& outage) { return outage.epochs.start; });
  return outages;
}

std::string describe_outage(const UserTimeline& user, const Outage& outage) {
  return describe_cause(user.context, outage.cause, outage.get_lost_beam());
}

std::string describe_cause(const RunContext& context, OutageCause cause,
                           std::optional<BeamId> lost_beam) {
  const auto [name, description] = outage_cause_texts[to_index(cause)];
  if (!lost_beam) return fmt::format("{}: {}", name, description);
  return fmt::format("{}: {}; last served by {}, beam {}", name, description,
                     context.describe_access_node(lost_beam->node), lost_beam->index);
}

}  // namespace skylease::checker
