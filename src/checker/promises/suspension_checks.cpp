#include "checker/promises/suspension_checks.hpp"

#include <fmt/format.h>

#include <mutex>

#include "checker/ground_truth/tile_owners.hpp"
#include "checker/measures/outages.hpp"
#include "checker/parallel.hpp"
#include "checker/promises/held_units.hpp"

namespace skylease::checker {
namespace {

/// A cause explains a suspension until this many epochs after its end.
constexpr Epoch cause_effect_epochs = answer_timeout / epoch_duration;
/// An admission tests the minimums around it this far ahead.
constexpr Epoch tested_epochs = 24h / epoch_duration;
constexpr std::size_t suspensions_per_task = 1024;

EpochSet extend_causes(const EpochSet& cause_epochs) {
  EpochSet extended;
  for (const auto [start, end] : cause_epochs)
    extended.add_span({start, end + cause_effect_epochs});
  return extended;
}

/// An instantaneous fault has one epoch.
EpochSpan get_fault_epochs(const RunContext& context, const FaultRecord& fault) {
  const Time end = std::min(fault.end, context.history.summary.end) + fault.sync_duration;
  return {get_epoch(fault.start), get_epoch(end) + 1};
}

EpochSet find_fault_epochs(const RunContext& context, NodeAddress node) {
  EpochSet epochs;
  for (const FaultRecord* fault : context.connectivity.get_faults(node))
    epochs.add_span(get_fault_epochs(context, *fault));
  return epochs;
}

/// The other replicas stand in for one that is dead or paused, so only its failure and its return
/// are causes.
EpochSet find_region_fault_epochs(const RunContext& context, RegionId region) {
  EpochSet epochs = get_overlapped_epochs(context.no_quorum_times[to_index(region)] &
                                          TimeSpan{Time{}, context.history.summary.end});
  for (const ControllerId replica : context.network.get_region(region).replicas) {
    for (const FaultRecord* fault : context.connectivity.get_faults(to_address(replica))) {
      const EpochSpan span = get_fault_epochs(context, *fault);
      if (fault->action == "kill" || fault->action == "pause") {
        epochs.add_span({span.start, span.start + 1});
        epochs.add_span({span.end - 1, span.end});
      } else {
        epochs.add_span(span);
      }
    }
  }
  return epochs;
}

/// Returns those of `epochs` in which `node` has a signal for the user of `channel`.
EpochSet select_signal_epochs(const UserChannel& channel, AccessNodeId node,
                              const EpochSet& epochs) {
  EpochSet signal;
  for (const EpochSpan span : epochs) {
    channel.visit_coverage(node, span, 1, [&](BeamIndex, EpochSpan covered, Cqi cqi) {
      if (cqi > 0) signal.add_span(covered);
    });
  }
  return signal;
}

/// Returns the first epoch in which an access node is retired or added, or an orbit or a gateway's
/// position is replaced.
Epoch find_first_network_change(const Network& network) {
  Epoch first_epoch = Lifetime::unbounded;
  const auto add_change = [&](Epoch epoch) {
    if (epoch > 0) first_epoch = std::min(first_epoch, epoch);
  };
  const auto add_lifetime = [&](const Lifetime& lifetime) {
    add_change(lifetime.first_epoch);
    add_change(lifetime.end_epoch);
  };
  for (const Satellite& satellite : network.satellites) {
    add_lifetime(satellite.lifetime);
    for (const OrbitUpdate& update : satellite.updates) add_change(update.first_epoch);
  }
  for (const GroundCell& cell : network.cells) add_lifetime(cell.lifetime);
  for (const GatewaySite& gateway : network.gateways) {
    for (const GatewayMove& move : gateway.moves) add_change(move.first_epoch);
  }
  return first_epoch;
}

/// Returns the epochs of the causes that have no area. Any area's traffic can use any gateway.
EpochSet find_network_causes(const RunContext& context) {
  EpochSet epochs({find_first_network_change(context.network), context.epochs.end});
  // The causes before a window are unknown.
  if (context.epochs.start > 0) epochs.add_span({context.epochs.start - 1, context.epochs.start});
  for (const FaultRecord& fault : context.history.summary.faults) {
    if (!fault.node || fault.node->role == Role::gateway)
      epochs.add_span(get_fault_epochs(context, fault));
  }
  return epochs;
}

/// Returns the admitted epochs from the first move after a request. A move is never refused, so no
/// test has shown that the minimum fits at its new position.
EpochSet find_moved_epochs(const UserTimeline& user) {
  const RunContext& context = user.context;
  const VehiclePath& path = user.channel.get_path();
  if (path.is_fixed() && !context.world.is_external(user.id)) return {};
  EpochSet moved;
  Time previous_end = Time::min();
  for (const TimeSpan admitted : user.admission.admitted_times) {
    const auto request = std::ranges::lower_bound(
        user.admission.exchanges, std::exchange(previous_end, admitted.end), {},
        [](const Exchange& exchange) { return exchange.pending.start; });
    const EpochSpan epochs =
        context.epochs.clip_to({get_epoch(admitted.start), get_epoch(admitted.end)});
    if (epochs.is_empty()) continue;
    // The moves of a user that was admitted before the recording are unknown.
    if (request == user.admission.exchanges.end() || request->repeated ||
        find_overlapping(user.admission.ranks, epochs).front().rank.admission_epoch <
            std::max(context.epochs.start, get_epoch(request->pending.start) - rank_delay_epochs)) {
      moved.add_span(epochs);
      continue;
    }
    if (path.is_fixed()) continue;
    Epoch epoch = std::clamp(get_epoch(request->pending.start), context.epochs.start, epochs.start);
    const Vec3& position = path.get_position(epoch);
    while (epoch < epochs.end && path.get_position(epoch) == position) ++epoch;
    moved.add_span({epoch, epochs.end});
  }
  return moved;
}

/// Returns when an access node in the user's view has a fault.
EpochSet find_node_fault_epochs(const UserTimeline& user) {
  const RunContext& context = user.context;
  EpochSet epochs;
  if (context.history.summary.faults.empty()) return epochs;
  for (const AccessNodeId node : user.channel.find_candidates()) {
    epochs |= select_signal_epochs(user.channel, node,
                                   find_fault_epochs(context, to_address(node)) & context.epochs);
  }
  return epochs;
}

/// Returns when two or more access nodes have faults, anywhere in the network.
EpochSet find_multiple_fault_epochs(const RunContext& context) {
  std::set<NodeAddress> nodes;
  for (const FaultRecord& fault : context.history.summary.faults) {
    if (fault.node && fault.node->role == Role::access_node) nodes.insert(*fault.node);
  }
  EpochSet faulty;
  EpochSet multiple;
  for (const NodeAddress node : nodes) {
    const EpochSet epochs = extend_causes(find_fault_epochs(context, node));
    multiple |= faulty & epochs;
    faulty |= epochs;
  }
  return multiple;
}

/// Returns when the user's host or a replica of its region has a fault.
EpochSet find_faulty_epochs(const UserTimeline& user) {
  const RunContext& context = user.context;
  EpochSet epochs =
      find_fault_epochs(context, to_address(context.network.get_terminal_host(user.id)));
  if (context.history.summary.faults.empty()) return epochs;
  for (const TileSpan& span : user.channel.get_path().tile_spans) {
    for (const auto& [region, owned] : list_tile_owners(context, span.tile, span.epochs))
      epochs |= find_region_fault_epochs(context, region) & owned;
  }
  return epochs;
}

/// Returns those of `epochs` in which the user is within none of its bookings.
EpochSet select_unbooked_epochs(const UserTimeline& user, const EpochSet& epochs) {
  if (!user.bookings.has_bookings()) return epochs;
  EpochSet unbooked;
  for (const auto [start, end] : epochs) {
    for (Epoch epoch = start; epoch < end; ++epoch) {
      if (!user.bookings.find_booked_epoch(epoch)) unbooked.add_span({epoch, epoch + 1});
    }
  }
  return unbooked;
}

/// Returns the epochs in which the user has stayed beyond a booking. A request that a booking
/// covers is not tested for that time, and the next bookings have the capacity.
EpochSet find_overstayed_epochs(const UserTimeline& user) {
  if (!user.bookings.has_bookings()) return {};
  const EpochSet unbooked = select_unbooked_epochs(user, user.guaranteed);
  EpochSet overstayed;
  Time previous_end = Time::min();
  for (const EpochSpan admitted : user.guaranteed) {
    bool has_first_request = false;
    bool has_booked_request = false;
    for (const Exchange& exchange : user.admission.exchanges) {
      const Time time = exchange.pending.start;
      if (time < previous_end || time >= get_epoch_start(admitted.end)) continue;
      has_first_request |= !exchange.repeated;
      has_booked_request |= user.bookings.find_booked_epoch(get_epoch(time)).has_value();
    }
    previous_end = get_epoch_start(admitted.end);
    const EpochSet booked = EpochSet(admitted) - unbooked;
    if (!booked.is_empty() && (has_booked_request || !has_first_request))
      overstayed |= unbooked & EpochSpan{booked.begin()->start, admitted.end};
  }
  return overstayed;
}

/// Returns the epochs of the fades that exceed, or that are within, the margin of an admission.
EpochSet find_faded_epochs(const UserTimeline& user, bool exceeds_margin) {
  const double margin_db = user.context.scenario.tunables.fade_margin_db;
  EpochSet epochs;
  for (const auto& [faded, tile, fade] : user.channel.get_path().segments) {
    if (fade != Fade{} && (fade.blocked || fade.rain_loss_db > margin_db) == exceeds_margin)
      epochs.add_span(faded);
  }
  return epochs;
}

/// Returns the epochs in which the minimum of `user` can need more than its admission has tested.
EpochSet find_own_causes(const UserTimeline& user) {
  EpochSet epochs = find_faulty_epochs(user);
  epochs |= select_unbooked_epochs(user, find_moved_epochs(user));
  epochs |= user.guaranteed - user.usable;
  epochs |= find_faded_epochs(user, /*exceeds_margin=*/true);
  for (const auto& [ranked, rank] : user.admission.ranks)
    epochs.add_span(
        ranked.clip_to({rank.admission_epoch + tested_epochs, user.context.epochs.end}));
  return epochs;
}

}  // namespace

void Suspensions::Causes::merge_causes(const Causes& other) {
  epochs |= other.epochs;
  transient_epochs |= other.transient_epochs;
}

EpochSet Suspensions::Causes::get_explained_epochs(Epoch start) const {
  EpochSet explained =
      transient_epochs & EpochSpan{start - cause_effect_epochs, start + cause_effect_epochs};
  return explained |= epochs;
}

void Suspensions::add_user(const UserTimeline& user, const std::vector<LinkDrop>& drops) {
  const EpochSet recovery = find_recovery_epochs(user, drops) - (user.guaranteed & user.served);
  for (const GrantRecord& grant : user.records.grants) {
    const EpochSpan epochs{grant.start_epoch, grant.end_epoch};
    if (grant.origin == GrantOrigin::restore && grant.units.unit_count == 1 &&
        recovery.overlaps_span(epochs))
      causes_by_node_[grant.access_node].transient_epochs |= extend_causes(recovery & epochs);
  }
  if (!user.has_minimum()) return;
  Causes causes{extend_causes(find_own_causes(user)),
                extend_causes(find_faded_epochs(user, /*exceeds_margin=*/false))};
  if (const EpochSet faulty = extend_causes(find_node_fault_epochs(user)); !faulty.is_empty()) {
    if (!multiple_fault_epochs_) multiple_fault_epochs_ = find_multiple_fault_epochs(user.context);
    // A protected minimum fits without any one access node.
    causes.epochs |= user.is_protected() ? faulty & *multiple_fault_epochs_ : faulty;
    causes.transient_epochs |= faulty;
  }
  add_grants(user, causes);
  // An overstayer ranks behind the bookings, and counts in the test of every other admission.
  causes.epochs |= extend_causes(find_overstayed_epochs(user));
  for (const EpochSpan epochs : get_lost_minimum_epochs(user) & user.suspended) {
    EpochSet uncaused = EpochSet(epochs) - causes.get_explained_epochs(epochs.start);
    if (!uncaused.is_empty()) {
      suspensions_.push_back(
          {user.id, epochs, std::move(uncaused), user.get_min_rate_bps(epochs.start)});
    }
  }
}

void Suspensions::add_grants(const UserTimeline& user, const Causes& causes) {
  for (const GrantRecord& grant : user.records.grants) {
    const EpochSpan epochs{grant.start_epoch, grant.end_epoch + cause_effect_epochs};
    if (grant.units.unit_count > 0 &&
        (causes.epochs.overlaps_span(epochs) || causes.transient_epochs.overlaps_span(epochs))) {
      causes_by_node_[grant.access_node].merge_causes(
          {causes.epochs & epochs, causes.transient_epochs & epochs});
    }
  }
}

void Suspensions::merge_suspensions(Suspensions&& other) {
  for (const auto& [node, causes] : other.causes_by_node_)
    causes_by_node_[node].merge_causes(causes);
  std::ranges::move(other.suspensions_, std::back_inserter(suspensions_));
}

EpochSet Suspensions::find_area_causes(const RunContext& context, Visibility& visibility,
                                       const Suspension& suspension) const {
  const UserChannel channel(context, visibility, suspension.user,
                            context.world.get_user(suspension.user));
  const Epoch start = suspension.epochs.start;
  const EpochSpan range =
      context.epochs.clip_to({start - cause_effect_epochs, suspension.epochs.end});
  const RunSummary& summary = context.history.summary;
  const auto find_lags = [&](NodeAddress node) {
    Causes causes;
    if (!summary.simulated || summary.models_cpu_time) {
      causes.transient_epochs =
          extend_causes(get_overlapped_epochs(context.node_lags.get_lag_times(node)) & range);
    }
    return causes;
  };
  const NodeAddress host = to_address(context.network.get_terminal_host(suspension.user));
  EpochSet explained = find_lags(host).get_explained_epochs(start);
  for (const AccessNodeId node : channel.find_candidates()) {
    Causes causes = find_lags(to_address(node));
    if (const auto entry = causes_by_node_.find(node); entry != causes_by_node_.end())
      causes.merge_causes(entry->second);
    const EpochSet epochs = causes.get_explained_epochs(start);
    // A node that has just set can have passed its users on to the others.
    explained |= extend_causes(select_signal_epochs(channel, node, epochs & range)) & epochs;
  }
  return explained;
}

void Suspensions::check_causes(const RunContext& context, Threading threading,
                               ViolationLog& log) const {
  if (suspensions_.empty()) return;
  Causes network_causes{extend_causes(find_network_causes(context))};
  // All areas share the capacity of a gateway.
  if (std::ranges::any_of(context.network.gateways,
                          [](const GatewaySite& site) { return site.capacity_bps.has_value(); })) {
    for (const auto& [node, causes] : causes_by_node_) network_causes.merge_causes(causes);
  }
  std::mutex mutex;
  run_batches(
      suspensions_.size(), suspensions_per_task, threading,
      [&](std::size_t start, std::size_t end) {
        Visibility visibility(context);
        ViolationLog task_log;
        for (const Suspension& suspension : std::span(suspensions_).first(end).subspan(start)) {
          const auto& [user, epochs, uncaused_epochs, min_rate_bps] = suspension;
          EpochSet uncaused = uncaused_epochs - network_causes.get_explained_epochs(epochs.start);
          if (!uncaused.is_empty())
            uncaused = uncaused - find_area_causes(context, visibility, suspension);
          if (uncaused.is_empty()) continue;
          uncaused = uncaused - context.unobserved_epochs;
          if (uncaused.is_empty()) {
            task_log.add_exemption(Exemption::unrecorded_users);
            continue;
          }
          task_log.add_violation(
              ViolationKind::uncaused_suspension,
              {get_epoch_start(uncaused.begin()->start), user, std::nullopt,
               fmt::format("its minimum of {} bit/s was suspended in epochs [{}, {}). In {} of "
                           "them, its area had no fault, fade, move, first unit or coverage gap",
                           min_rate_bps, epochs.start, epochs.end, uncaused.get_length())});
        }
        const std::scoped_lock lock(mutex);
        log.merge_log(task_log);
      });
}

}  // namespace skylease::checker
