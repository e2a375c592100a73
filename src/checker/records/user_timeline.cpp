#include "checker/records/user_timeline.hpp"

#include <tuple>

#include "checker/records/uplink_service.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

/// Returns the epochs of each non-empty adopted grant between its receipt and its replacement.
std::vector<GrantSpan> find_held_grants(std::span<const GrantRecord> grants) {
  std::vector<GrantSpan> held;
  for (const GrantRecord& grant : grants) {
    if (!grant.adopted) continue;
    held.push_back(
        {&grant,
         {std::max(grant.start_epoch, round_up_to_epoch(grant.received)), grant.end_epoch}});
  }
  const auto get_version = [](const GrantSpan& span) {
    return std::pair(span.grant->access_node, span.grant->version);
  };
  std::ranges::sort(held, {}, [&](const GrantSpan& span) {
    return std::tuple(get_version(span), span.epochs.start, span.grant->units.first_unit);
  });
  for (GrantSpan& span : held) {
    const auto successor = std::ranges::upper_bound(held, get_version(span), {}, get_version);
    if (successor != held.end() && successor->grant->access_node == span.grant->access_node) {
      span.epochs.end = std::min(span.epochs.end, successor->epochs.start);
    }
  }
  std::erase_if(held, [](const GrantSpan& span) {
    return span.grant->units.unit_count == 0 || span.grant->rate_bps == 0;
  });
  return held;
}

/// Returns the epochs of `range` in which `grant` works at `cqi` unless it is jammed.
EpochSet find_planned_epochs(const UserTimeline& user, const GrantRecord& grant, Cqi cqi,
                             EpochSpan range) {
  const EpochSet epochs = user.channel.get_supported_epochs(get_beam(grant), cqi, range) &
                          user.context.operating_epochs[to_index(grant.access_node)];
  const NodeTraffic* traffic = user.context.backhaul.find_traffic(grant.access_node);
  return traffic ? epochs - traffic->failed_epochs : epochs;
}

/// Returns the epochs of `range` in which non-empty `grant` would work on the downlink.
EpochSet find_working_epochs(const UserTimeline& user, const GrantRecord& grant, EpochSpan range) {
  const std::optional<Cqi> cqi = find_modulation(user.context.network, grant);
  if (!cqi) return {};
  const EpochSet planned = find_planned_epochs(user, grant, *cqi, range);
  return planned - user.channel.find_jammed_epochs(grant, *cqi, planned, /*includes_rain=*/true);
}

/// Returns those epochs of `failure` for which interference alone is to blame: the grant is jammed
/// although the planned channel supports it, or would be jammed even without rain.
EpochSet find_interfered_epochs(const UserTimeline& user, const GrantSpan& failure) {
  const GrantRecord& grant = *failure.grant;
  const std::optional<Cqi> cqi = find_modulation(user.context.network, grant);
  if (!cqi) return {};
  EpochSet epochs = user.channel.find_jammed_epochs(
      grant, *cqi, user.context.operating_epochs[to_index(grant.access_node)] & failure.epochs,
      /*includes_rain=*/false);
  epochs |= find_planned_epochs(user, grant, *cqi, failure.epochs);
  return epochs;
}

/// Returns the working grants, and fills `user.interfered_grants`.
std::vector<GrantSpan> classify_held_grants(UserTimeline& user) {
  std::vector<GrantSpan> working;
  for (const auto& [grant, held_epochs] : find_held_grants(user.records.grants)) {
    const EpochSet supported = find_working_epochs(user, *grant, held_epochs);
    for (const EpochSpan epochs : supported) working.push_back({grant, epochs});
    if (supported.contains_span(held_epochs)) continue;
    for (const EpochSpan failed : EpochSet(held_epochs.clip_to(user.context.epochs)) - supported) {
      for (const EpochSpan epochs : find_interfered_epochs(user, {grant, failed}))
        user.interfered_grants.push_back({grant, epochs});
    }
  }
  return working;
}

std::vector<ServiceSpan> split_into_service_spans(const std::vector<GrantSpan>& working,
                                                  const TermsHistory& terms,
                                                  const BackhaulTraffic& backhaul) {
  std::vector<Epoch> boundaries;
  for (const auto* rates : {&terms.owed_rates_bps, &terms.held_rates_bps}) {
    for (const auto& step : rates->get_steps().subspan(1)) boundaries.push_back(step.epochs.start);
  }
  for (const GrantSpan& span : working) {
    boundaries.insert(boundaries.end(), {span.epochs.start, span.epochs.end});
    const NodeTraffic* traffic = backhaul.find_traffic(span.grant->access_node);
    if (!traffic) continue;
    for (const auto [start, end] : traffic->reduced_epochs& span.epochs) {
      for (Epoch epoch = start; epoch <= end; ++epoch) boundaries.push_back(epoch);
    }
  }
  std::ranges::sort(boundaries);
  boundaries.erase(std::unique(boundaries.begin(), boundaries.end()), boundaries.end());

  std::vector<ServiceSpan> service(boundaries.size());
  for (const auto& [grant, epochs] : working) {
    auto index = std::ranges::lower_bound(boundaries, epochs.start) - boundaries.begin();
    for (; boundaries[index] < epochs.end; ++index) {
      ServiceSpan& span = service[index];
      span.epochs = {boundaries[index], boundaries[index + 1]};
      span.grants.push_back(grant);
    }
  }
  std::erase_if(service, [](const ServiceSpan& span) { return span.grants.empty(); });
  return service;
}

/// Removes from the rate of `span` the bits beyond `min_rate_bps` that the backhaul drops.
void limit_rate(const BackhaulTraffic& backhaul, std::int64_t min_rate_bps, ServiceSpan& span) {
  double share = 1;
  for (const GrantRecord* grant : span.grants) {
    if (const NodeTraffic* traffic = backhaul.find_traffic(grant->access_node))
      share = std::min(share, traffic->get_delivered_share(span.epochs.start));
  }
  if (share == 1 || span.rate_bps <= min_rate_bps) return;
  span.rate_bps = min_rate_bps + static_cast<std::int64_t>(
                                     static_cast<double>(span.rate_bps - min_rate_bps) * share);
}

std::vector<DemandSpan> sample_demand(std::span<const DemandRecord> rows,
                                      std::uint32_t DemandRecord::*rate_bps, EpochSpan run_epochs) {
  std::vector<DemandSpan> demand;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].*rate_bps == 0) continue;
    const Time end = index + 1 < rows.size() ? rows[index + 1].time : infinite_time;
    const EpochSpan epochs =
        run_epochs.clip_to({round_up_to_epoch(rows[index].time), round_up_to_epoch(end)});
    if (!epochs.is_empty()) demand.push_back({epochs, rows[index].*rate_bps});
  }
  return demand;
}

EpochSet find_usable_epochs(const UserTimeline& user) {
  // The linked nodes are needed anyway and usually cover the run, which saves searching the sky.
  EpochSet remaining = user.context.epochs;
  for (const LinkRecord& link : user.records.links) {
    if (remaining.is_empty()) break;
    remaining = remaining - user.channel.get_usable_epochs(link.access_node);
  }
  return EpochSet(user.context.epochs) -
         user.channel.find_unusable_epochs(remaining, [](AccessNodeId) { return EpochSet(); });
}

/// Returns those of `usable` in which some usable node is not in `get_isolated_epochs(node)`.
EpochSet remove_isolated_epochs(const UserTimeline& user, const EpochSet& usable,
                                const auto& get_isolated_epochs) {
  if (!user.context.has_isolations()) return usable;
  return usable - user.channel.find_unusable_epochs(usable, get_isolated_epochs);
}

}  // namespace

std::optional<Cqi> find_modulation(const Network& network, const GrantRecord& grant) {
  const Bandwidth bandwidth = network.get_bandwidth(grant.access_node);
  for (Cqi cqi = 1; cqi <= max_cqi; ++cqi) {
    if (std::uint64_t{get_unit_rate_bps(cqi, bandwidth)} * grant.units.unit_count >=
        grant.rate_bps) {
      return cqi;
    }
  }
  return std::nullopt;
}

void ServiceSpan::compute_rate(std::uint32_t min_rate_bps) {
  const auto sum_rates = [&](std::optional<AccessNodeId> copy_node) {
    std::int64_t sum_bps = 0;
    for (const GrantRecord* grant : grants) {
      if (is_copy(*grant) ? copy_node == grant->access_node : !copy_node)
        sum_bps += grant->rate_bps;
    }
    return sum_bps;
  };
  rate_bps = sum_rates(std::nullopt);
  const bool needs_copy = rate_bps < std::max(min_rate_bps, 1U);
  for (const GrantRecord* grant : grants) {
    const std::int64_t copy_rate_bps = is_copy(*grant) ? sum_rates(grant->access_node) : 0;
    if (copy_rate_bps <= rate_bps) continue;
    rate_bps = copy_rate_bps;
    if (needs_copy) serving_copy = grant->access_node;
  }
}

UserTimeline::UserTimeline(const RunContext& context, Visibility& visibility, UserId id,
                           UserRecords records)
    : context(context),
      id(id),
      profile(context.world.get_user(id)),
      records(records),
      channel(context, visibility, id, profile),
      bookings(context.world, id, records.admissions),
      admission(replay_admissions(records.admissions, &bookings)),
      demand(sample_demand(records.demand, &DemandRecord::demand_bps, context.epochs)),
      uplink_demand(
          sample_demand(records.demand, &DemandRecord::uplink_demand_bps, context.epochs)),
      admitted(get_contained_epochs(admission.admitted_times) & context.epochs),
      suspended(get_started_epochs(admission.suspended_times) & admitted) {
  EpochSet demanded;
  for (const DemandSpan& span : demand) demanded.add_span(span.epochs);
  for (const DemandSpan& span : uplink_demand) demanded.add_span(span.epochs);
  for (const auto& [epochs, rate_bps] : admission.terms.owed_rates_bps.get_steps()) {
    if (rate_bps > 0) guaranteed |= admitted & epochs;
  }
  active = admitted & demanded;
  active |= guaranteed;

  service =
      split_into_service_spans(classify_held_grants(*this), admission.terms, context.backhaul);
  for (ServiceSpan& span : service) {
    const std::uint32_t min_rate_bps = get_min_rate_bps(span.epochs.start);
    span.compute_rate(min_rate_bps);
    limit_rate(context.backhaul, min_rate_bps, span);
    working.add_span(span.epochs);
    if (span.rate_bps >= min_rate_bps) served.add_span(span.epochs);
  }
  uplink_service = compute_uplink_service(*this);
  if (admission.terms.had_uplink_minimum) served = served & find_served_uplink_epochs(*this);
  usable = find_usable_epochs(*this);
  connected = remove_isolated_epochs(
      *this, usable, [&](AccessNodeId node) { return channel.get_isolation(node).epochs; });
  exemptions = find_exemptions(context, channel.get_path(), admitted, connected);
  enforced = remove_isolated_epochs(*this, usable - connected, [&](AccessNodeId node) {
    return exemptions.get_exempt_epochs(channel, node);
  });
  enforced |= connected;
  enforced = enforced & get_contained_epochs(exemptions.quorum_times);
}

EpochSet UserTimeline::get_supported_epochs(const GrantRecord& grant, EpochSpan range) const {
  EpochSet epochs = find_working_epochs(*this, grant, range);
  if (!admission.terms.had_uplink_minimum || epochs.is_empty()) return epochs;
  const Cqi cqi = find_modulation(context.network, grant).value();
  const TermsHistory& terms = admission.terms;
  epochs =
      epochs & channel.get_floor_epochs(get_beam(grant), cqi, range, terms.acknowledged_minimums);
  if (terms.mapped_minimums.get_steps().size() == 1) return epochs;
  return epochs & channel.get_floor_epochs(get_beam(grant), cqi, range, terms.mapped_minimums);
}

std::span<const GrantRecord* const> UserTimeline::get_working_grants(Epoch epoch) const {
  const auto span = std::ranges::upper_bound(
      service, epoch, {}, [](const ServiceSpan& candidate) { return candidate.epochs.end; });
  if (span == service.end() || !span->epochs.contains(epoch)) return {};
  return {span->grants.data(), span->grants.size()};
}

}  // namespace skylease::checker
