#include "checker/promises/displacement_exemptions.hpp"

#include "core/timing.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

/// A fault explains a loss of service for this long: renewals and map timeouts are shorter.
constexpr Epoch fault_effect_epochs = epochs_per_second;
/// A cut is undetectable for 300 ms. A decision of that time takes effect this many epochs after
/// the epoch of the cut.
constexpr Epoch undetected_epochs = 4;

/// Whether radio loss or a fault can have delayed the maps of `node` for `epoch`.
bool has_map_fault(const UserTimeline& user, AccessNodeId node, Epoch epoch) {
  const RunContext& context = user.context;
  const TimeSpan recent = {get_epoch_start(std::max<Epoch>(0, epoch - fault_effect_epochs)),
                           get_epoch_start(epoch)};
  const auto is_recent = [&](Time start, Time end) {
    return start < recent.end && end > recent.start;
  };
  const TerminalHostId host = context.network.get_terminal_host(user.id);
  return !context.operating_times[to_index(node)].contains_span(recent) ||
         !context.connectivity.get_running_times(to_address(host)).contains_span(recent) ||
         std::ranges::any_of(context.scenario.relay, [&](const RelaySpec& relay) {
           return relay.radio_loss > 0 && is_recent(relay.start, relay.end);
         });
}

/// A successor gets no map until the longest grant of the previous instance has expired.
bool is_taken_over(const UserTimeline& user, Epoch epoch) {
  const RunContext& context = user.context;
  return std::ranges::any_of(
      context.get_tenures(context.network.get_terminal_host(user.id)), [&](const Tenure& tenure) {
        return !tenure.duty.is_empty() && tenure.duty.end <= get_epoch_start(epoch) &&
               epoch <=
                   get_epoch(tenure.duty.end) + context.scenario.tunables.min_rate_grant_epochs;
      });
}

/// Whether `node` or the user's host recorded a lag that can have delayed the maps for `epoch`.
bool has_recorded_lag(const UserTimeline& user, AccessNodeId node, Epoch epoch) {
  const RunSummary& summary = user.context.history.summary;
  if (summary.simulated && !summary.models_cpu_time) return false;
  const NodeLags& lags = user.context.node_lags;
  const NodeAddress host = to_address(user.context.network.get_terminal_host(user.id));
  const TimeSpan recent = {get_epoch_start(epoch - fault_effect_epochs), get_epoch_start(epoch)};
  const TimeSpan renewal = {get_epoch_start(epoch - 1), recent.end};
  return (lags.was_late(to_address(node), recent) || lags.was_late(host, recent)) &&
         !lags.was_stopped(to_address(node), renewal) && !lags.was_stopped(host, renewal);
}

/// Whether `grant` could not work in `epoch` for a reason that the network cannot predict.
bool has_failed_unplanned(const UserTimeline& user, const GrantRecord& grant, Epoch epoch) {
  const std::optional<OutageCause> cause = find_physical_cause(user, get_beam(grant), epoch);
  if (cause) return *cause != OutageCause::setting && *cause != OutageCause::beam_change;
  const VehiclePath& path = user.channel.get_path();
  return path.get_segment(epoch).fade.rain_loss_db >
             path.get_segment(epoch - 1).fade.rain_loss_db ||
         path.get_segment(epoch).tile != path.get_segment(epoch - 1).tile;
}

/// Whether `grant` would work in `epoch`, but for a failure of its node that is still undetectable.
bool has_undetected_failure(const UserTimeline& user, const GrantRecord& grant, Epoch epoch) {
  const std::optional<EpochSpan> operation =
      user.context.operating_epochs[to_index(grant.access_node)].find_next_span(
          epoch - undetected_epochs - 1);
  if (!grant.adopted || !operation || operation->end > std::min(epoch, grant.end_epoch))
    return false;
  bool has_channel = false;
  user.channel.visit_coverage(
      grant.access_node, {epoch, epoch + 1}, max_cqi, [&](BeamIndex beam, EpochSpan, Cqi cqi) {
        has_channel |=
            beam == grant.beam &&
            get_unit_rate_bps(cqi, user.context.network.get_bandwidth(grant.access_node)) *
                    grant.units.unit_count >=
                grant.rate_bps;
      });
  return has_channel;
}

/// Whether grants that could replace `lost` failed shortly before `epoch`: while `lost` worked, or
/// too late to be detected. A grant that restored the service after a failure has no such excuse.
bool has_replacement_failed(const UserTimeline& user, const LostBeam& lost, Epoch epoch) {
  const EpochSpan recent = user.context.epochs.clip_to({epoch - fault_effect_epochs, epoch + 1});
  const auto is_on_lost_beam = [&](const GrantRecord* grant) {
    return get_beam(*grant) == lost.beam;
  };
  std::int64_t rate_bps = 0;
  for (const GrantRecord& grant : user.records.grants) {
    if (grant.units.unit_count == 0 || grant.start_epoch > epoch ||
        grant.end_epoch < recent.start ||
        (grant.access_node == lost.beam.node && grant.version <= lost.version)) {
      continue;
    }
    const auto ends_in_failure = [&](EpochSpan supported) {
      // A terminal measures its own channel, so only the failure of a node can be undetected.
      const bool is_undetected =
          epoch <= supported.end + undetected_epochs &&
          !user.context.operating_epochs[to_index(grant.access_node)].contains(supported.end);
      return supported.end <= std::min(epoch, grant.end_epoch) &&
             has_failed_unplanned(user, grant, supported.end) &&
             (is_undetected ||
              std::ranges::any_of(user.get_working_grants(supported.end - 1), is_on_lost_beam));
    };
    if (std::ranges::any_of(user.get_supported_epochs(grant, recent), ends_in_failure) ||
        has_undetected_failure(user, grant, epoch))
      rate_bps += grant.rate_bps;
  }
  if (rate_bps == 0) return false;
  for (const GrantRecord* grant : user.get_working_grants(epoch)) {
    if (!is_copy(*grant)) rate_bps += grant->rate_bps;
  }
  return rate_bps >= user.get_min_rate_bps(epoch);
}

}  // namespace

bool precedes_undated_crash(const RunContext& context, const HeldUnitStore& held_units,
                            AccessNodeId node, Epoch epoch) {
  const std::optional<TimeSpan> dead =
      context.connectivity.get_fault_times(to_address(node), "kill")
          .find_next_span(get_epoch_start(epoch));
  if (!dead || dead->start - get_epoch_start(epoch) > extended_map_timeout - map_timeout ||
      !find_unrecorded_times(context, node).contains(dead->start))
    return false;
  return std::ranges::none_of(list_window_keys(held_units, node), [&](PartitionKey key) {
    return std::ranges::any_of(held_units.read_rows(key), [&](const HeldUnits& row) {
      return row.epochs.contains(get_epoch(dead->start));
    });
  });
}

std::optional<Exemption> find_displacement_exemption(const UserTimeline& user,
                                                     const Displacement& displacement) {
  const Epoch epoch = displacement.epochs.start;
  if (!user.exemptions.token_epochs.contains(epoch)) return Exemption::no_valid_token;
  for (const LostBeam& lost : displacement.lost_beams) {
    const bool is_map_late = lost.cause == OutageCause::missed_grant_map;
    if (is_map_late && has_map_fault(user, lost.beam.node, epoch)) return Exemption::delayed_map;
    if (is_map_late && is_taken_over(user, epoch)) return Exemption::takeover_map;
    // A node that has just lost its gateways sends `no_gateway` instead of a renewal.
    if (lost.cause == OutageCause::gateway_loss) return Exemption::delayed_map;
    if (has_replacement_failed(user, lost, epoch)) return Exemption::failed_replacement;
    if (is_map_late && has_recorded_lag(user, lost.beam.node, epoch))
      return Exemption::cpu_late_map;
  }
  return std::nullopt;
}

}  // namespace skylease::checker
