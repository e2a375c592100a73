#include "checker/promises/lease_checks.hpp"

#include <fmt/format.h>

#include <boost/container/flat_map.hpp>

#include "checker/ground_truth/tile_owners.hpp"
#include "core/errors.hpp"
#include "history/enum_names.hpp"

namespace skylease::checker {
namespace {

/// Returns the epochs throughout which the node of `grant` runs and has a path to the quorum of the
/// grant's region.
EpochSet get_leader_path_epochs(const RunContext& context, const GrantRecord& grant) {
  if (to_index(grant.region) >= context.controller_paths.size()) {
    if (grant.sent > context.history.summary.end) return {};  // It follows a checkpoint.
    throw InputError(fmt::format("a grant of user {} names region {}, which does not exist",
                                 to_index(grant.user), to_index(grant.region)));
  }
  const ControllerPaths& paths = context.controller_paths[to_index(grant.region)];
  const std::size_t index = to_index(grant.access_node);
  const EpochSet epochs = context.operating_epochs[index] & paths.quorum_epochs & context.epochs;
  return context.has_isolations() ? epochs - paths.isolations[index].epochs : epochs;
}

void check_leaks(const UserTimeline& user, TimeSpan unentitled, ViolationLog& log) {
  const Duration timeout = user.context.scale_deadline(answer_timeout);
  std::vector<AccessNodeId> counted_nodes;
  for (const GrantRecord& grant : user.records.grants) {
    // Of a discarded version's renewals only the last has a row, which can be past the run's end.
    const TimeSpan granted = {grant.adopted ? get_epoch_start(grant.start_epoch) : grant.sent,
                              get_epoch_start(grant.end_epoch)};
    if (grant.units.unit_count == 0 ||
        granted.clip_to({unentitled.start + timeout, unentitled.end}).is_empty() ||
        std::ranges::count(counted_nodes, grant.access_node) > 0) {
      continue;
    }
    // The terminal needs a usable access node to send its release.
    const EpochSet connected = get_leader_path_epochs(user.context, grant) & user.usable;
    for (const TimeSpan clock : to_times(connected) & unentitled) {
      const EpochSet overdue =
          get_started_epochs(granted.clip_to({clock.start + timeout, clock.end}));
      if (overdue.is_empty()) continue;
      counted_nodes.push_back(grant.access_node);
      log.add_violation(
          ViolationKind::leaked_lease,
          {get_epoch_start(overdue.begin()->start), user.id, grant.access_node,
           fmt::format(
               "version {} of region {} (origin {}) grants {} units of beam {} in epochs [{}, {}), "
               "although the user was released or refused at {:.3f} s",
               grant.version, to_index(grant.region), history::get_name(grant.origin),
               grant.units.unit_count, grant.beam, grant.start_epoch, grant.end_epoch,
               to_seconds(unentitled.start))});
      break;
    }
  }
}

/// Finds a region that keeps planning for a user in the tiles of another region.
void check_transfers(const UserTimeline& user, ViolationLog& log) {
  constexpr Epoch transfer_epochs = 10s / epoch_duration;
  const RunContext& context = user.context;
  if (context.network.regions.size() == 1) return;
  boost::container::flat_map<RegionId, EpochSet> owned_epochs;
  for (const TileSpan& span : user.channel.get_path().tile_spans) {
    for (const auto& [region, epochs] : list_tile_owners(context, span.tile, span.epochs))
      owned_epochs[region].add_span(epochs);
  }
  for (const GrantRecord& grant : user.records.grants) {
    const EpochSpan granted = context.epochs.clip_to({grant.start_epoch, grant.end_epoch});
    if (grant.origin == GrantOrigin::restore || grant.units.unit_count == 0 || !grant.adopted ||
        granted.is_empty() || owned_epochs[grant.region].contains_span(granted)) {
      continue;
    }
    const EpochSet foreign =
        (get_leader_path_epochs(context, grant) & user.admitted & user.enforced & user.connected) -
        owned_epochs[grant.region];
    const std::optional<Epoch> start =
        foreign.find_run(granted.start - transfer_epochs, transfer_epochs + 1);
    if (!start || *start + transfer_epochs >= granted.end) continue;
    return log.add_violation(ViolationKind::leaked_lease,
                             {get_epoch_start(*start + transfer_epochs), user.id, grant.access_node,
                              fmt::format("version {} is planned by region {}, although the user's "
                                          "transfer from it has been due "
                                          "since epoch {}",
                                          grant.version, to_index(grant.region), *start)});
  }
}

bool is_claim(const GrantRecord& grant) {
  return grant.origin == GrantOrigin::restore && grant.units.unit_count > 0;
}

void check_claims(const UserTimeline& user, ViolationLog& log) {
  boost::container::flat_map<AccessNodeId, EpochSet> epochs_by_node;
  for (const GrantRecord& grant : user.records.grants) {
    if (!is_claim(grant)) continue;
    epochs_by_node[grant.access_node] |=
        get_leader_path_epochs(user.context, grant) & EpochSpan{grant.start_epoch, grant.end_epoch};
  }
  for (const auto& [node, epochs] : epochs_by_node) {
    for (const EpochSpan claimed : epochs& get_contained_epochs(user.exemptions.quorum_times)) {
      if (claimed.get_length() * epoch_duration <= user.context.scale_deadline(restore_timeout))
        continue;
      const GrantRecord& first =
          *std::ranges::find_if(user.records.grants, [&, node = node](const GrantRecord& grant) {
            return is_claim(grant) && grant.access_node == node &&
                   EpochSpan{grant.start_epoch, grant.end_epoch}.contains(claimed.start);
          });
      log.add_violation(
          ViolationKind::unadopted_claim,
          {get_epoch_start(claimed.start), user.id, node,
           fmt::format(
               "the grant on beam {}, from version {}, kept the origin restore in epochs [{}, {}), "
               "although "
               "the node had a path to the quorum of region {}; the user's minimum is {} bit/s",
               first.beam, first.version, claimed.start, claimed.end, to_index(first.region),
               user.get_min_rate_bps(claimed.start))});
    }
  }
}

}  // namespace

void check_leases(const UserTimeline& user, ViolationLog& log) {
  for (const TimeSpan unentitled : user.admission.unentitled_times)
    check_leaks(user, unentitled, log);
  check_transfers(user, log);
  check_claims(user, log);
}

}  // namespace skylease::checker
