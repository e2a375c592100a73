#include "checker/records/link_events.hpp"

#include <boost/container/flat_map.hpp>

#include "checker/measures/outages.hpp"

namespace skylease::checker {
namespace {

constexpr Duration storm_window = 10s;

bool is_setting(const UserTimeline& user, AccessNodeId node, Epoch epoch) {
  const VehiclePath& path = user.channel.get_path();
  return user.context.network.is_satellite(node) && epoch < user.context.epochs.end &&
         user.channel.get_covering_beams(node, epoch) == 0 &&
         path.get_segment(epoch).tile == path.get_segment(epoch - 1).tile;
}

bool was_held_at(const LinkRecord& link, Time time) {
  const bool ended_by_signal_loss = link.end == time && link.end_reason == LinkEndReason::no_signal;
  return link.start < time && (time < link.end || ended_by_signal_loss);
}

/// A protection copy counts only if it carries the traffic.
bool carries_units(const UserTimeline& user, AccessNodeId node, Time time) {
  // A grant does not work in the epoch of its node's failure.
  const auto last_service = find_overlapping(user.service, {get_epoch(time) - 1, get_epoch(time)});
  const bool is_serving_copy = !last_service.empty() && last_service.front().serving_copy == node;
  const Epoch epoch = round_up_to_epoch(time) - 1;
  return std::ranges::any_of(user.records.grants, [&](const GrantRecord& grant) {
    return grant.access_node == node && grant.adopted && grant.units.unit_count > 0 &&
           (is_serving_copy || !is_copy(grant)) &&
           EpochSpan{grant.start_epoch, grant.end_epoch}.contains(epoch);
  });
}

bool ends_in_handover(const UserTimeline& user, BeamId beam, EpochSpan serving) {
  const Epoch epoch = serving.end;
  // A grant that is revoked after a pause in demand, or for a suspension, has no successor.
  const EpochSpan recent = {std::max(serving.start, epoch - epochs_per_second), epoch + 1};
  if (!user.active.contains_span(recent) ||
      user.suspended.overlaps_span({epoch, epoch + restore_timeout_epochs})) {
    return false;
  }
  const auto grants = user.get_working_grants(epoch - 1);
  const GrantRecord& grant = **std::ranges::find(
      grants, beam, [](const GrantRecord* candidate) { return get_beam(*candidate); });
  const OutageCause cause = find_grant_loss_cause(user, grant, epoch);
  return cause == OutageCause::setting || cause == OutageCause::beam_change ||
         cause == OutageCause::grant_withdrawn || cause == OutageCause::grant_reduced;
}

}  // namespace

std::vector<LinkDrop> find_link_drops(const UserTimeline& user) {
  const Time run_end = get_epoch_start(user.context.epochs.end);
  std::vector<LinkDrop> drops;
  for (const LinkRecord& link : user.records.links) {
    const AccessNodeId node = link.access_node;
    const TimeSet usable_times = to_times(user.channel.get_signal_epochs(node)) &
                                 user.context.operating_times[to_index(node)];
    for (const TimeSpan usable : usable_times) {
      if (usable.end >= run_end || !was_held_at(link, usable.end)) continue;
      drops.push_back({.time = usable.end,
                       .access_node = node,
                       .planned = is_setting(user, node, get_epoch(usable.end)),
                       .carried_units = carries_units(user, node, usable.end)});
    }
  }
  return drops;
}

std::vector<Epoch> find_handovers(const UserTimeline& user, const std::vector<LinkDrop>& drops) {
  boost::container::flat_map<BeamId, EpochSet> serving_epochs;
  for (const ServiceSpan& span : user.service) {
    for (const GrantRecord* grant : span.grants) {
      if (is_copy(*grant)) continue;
      serving_epochs[get_beam(*grant)].add_span(span.epochs);
    }
  }
  std::vector<Epoch> handovers;
  for (const auto& [beam, epochs] : serving_epochs) {
    for (const EpochSpan serving : epochs) {
      const auto is_same_event = [&, node = beam.node](const LinkDrop& drop) {
        return drop.access_node == node && get_epoch(drop.time) == serving.end;
      };
      const bool resumes =
          epochs.overlaps_span({serving.end, serving.end + restore_timeout_epochs});
      if (!resumes && std::ranges::none_of(drops, is_same_event) &&
          ends_in_handover(user, beam, serving)) {
        handovers.push_back(serving.end);
      }
    }
  }
  return handovers;
}

std::vector<Setting> find_settings(const UserTimeline& user) {
  std::vector<Setting> settings;
  for (const LinkRecord& link : user.records.links) {
    for (const EpochSpan signal : user.channel.get_signal_epochs(link.access_node)) {
      const Time time = get_epoch_start(signal.end);
      const Setting setting{link.access_node, signal.end};
      if (link.start < time && time - storm_window <= link.end &&
          is_setting(user, link.access_node, signal.end) &&
          std::ranges::count(settings, setting) == 0) {
        settings.push_back(setting);
      }
    }
  }
  return settings;
}

}  // namespace skylease::checker
