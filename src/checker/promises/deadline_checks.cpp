#include "checker/promises/deadline_checks.hpp"

#include <fmt/format.h>

#include <bit>
#include <boost/range/join.hpp>

#include "checker/ground_truth/tile_owners.hpp"
#include "history/enum_names.hpp"

namespace skylease::checker {
namespace {

/// Calls `visit` for each span of `times` in which the 5 s clock runs out. Counts an exemption
/// where it would run out but for that.
template <typename Visitor>
void visit_overdue_spans(const UserTimeline& user, const TimeSet& times,
                         const EpochSet& enforced_epochs, ViolationLog& log, Visitor&& visit) {
  const Duration timeout = user.context.scale_deadline(answer_timeout);
  if (!times.find_run(Time::min(), timeout)) return;
  for (const TimeSpan usable : to_times(user.usable) & times) {
    if (usable.get_length() <= timeout) continue;
    bool is_exempt = true;
    for (const TimeSpan enforced : to_times(enforced_epochs) & usable) {
      if (enforced.get_length() <= timeout) continue;
      is_exempt = false;
      visit(enforced);
    }
    if (is_exempt)
      log.add_exemption(user.exemptions.find_reason(*get_overlapped_epochs(usable).begin()));
  }
}

/// A token makes an access node grant units, but only a replica can answer a request.
bool has_replica_path_until_timeout(const UserTimeline& user, TimeSpan pending) {
  if (!user.context.has_isolations()) return true;
  const EpochSet unreachable = user.channel.find_unusable_epochs(
      get_overlapped_epochs(pending),
      [&](AccessNodeId node) { return user.channel.get_isolation(node).epochs_without_replica; });
  return std::ranges::any_of(TimeSet(pending) - to_times(unreachable), [&](TimeSpan span) {
    return span.get_length() > user.context.scale_deadline(answer_timeout);
  });
}

void check_answers(const UserTimeline& user, ViolationLog& log) {
  // Without a quorum, a replica or an access node still answers with `commit_timeout`.
  EpochSet enforced = user.usable - get_contained_epochs(user.exemptions.quorum_times);
  enforced |= user.enforced;
  for (const Exchange& exchange :
       boost::join(user.admission.exchanges, user.admission.unsent_requests)) {
    visit_overdue_spans(user, exchange.get_wait(), enforced, log, [&](TimeSpan pending) {
      if (!has_replica_path_until_timeout(user, pending))
        return log.add_exemption(Exemption::no_replica_path);
      log.add_violation(
          ViolationKind::unanswered_request,
          {pending.start, user.id, std::nullopt,
           fmt::format("{}request {} had no answer for {:.3f} s with a usable access node; it was "
                       "sent {} times",
                       exchange.repeated ? "repeated " : "", exchange.sequence,
                       to_seconds(pending.get_length()), exchange.transmission_count)});
    });
  }
}

/// Returns when the user's request needs the registry, and its region cannot use that.
TimeSet find_registry_waits(const UserTimeline& user) {
  TimeSet times;
  for (const TileSpan& span : user.channel.get_path().tile_spans) {
    for (const auto& [region, epochs] : list_tile_owners(user.context, span.tile, span.epochs))
      times |= user.context.no_registry_times[to_index(region)] & to_times(epochs);
  }
  return times & user.admission.increase_times;
}

/// A `commit_timeout` decides nothing, so a working quorum still owes a committed answer.
void check_decisions(const UserTimeline& user, ViolationLog& log) {
  constexpr Duration decision_timeout = 20s;
  if (user.admission.timed_out_times.is_empty()) return;
  const TimeSet registry_waits = find_registry_waits(user);
  const TimeSet undecided_times =
      user.admission.timed_out_times & to_times(user.enforced & user.connected);
  const auto is_overdue = [&](TimeSpan span) {
    return span.get_length() > user.context.scale_deadline(decision_timeout);
  };
  for (const TimeSpan undecided : undecided_times) {
    if (is_overdue(undecided) &&
        std::ranges::none_of(TimeSet(undecided) - registry_waits, is_overdue))
      log.add_exemption(Exemption::no_registry);
  }
  for (const TimeSpan undecided : undecided_times - registry_waits) {
    if (!is_overdue(undecided)) continue;
    log.add_violation(ViolationKind::unanswered_request,
                      {undecided.start, user.id, std::nullopt,
                       fmt::format("got only commit_timeout for {:.3f} s with a path to the quorum",
                                   to_seconds(undecided.get_length()))});
  }
}

void check_admission_kept(const UserTimeline& user, ViolationLog& log) {
  const AdmissionHistory& admission = user.admission;
  for (const AdmissionRecord& answer : admission.revoking_answers) {
    // Before a window, only some instances have rows, so another one can have had the request.
    if (answer.event == AdmissionEvent::admitted &&
        answer.time < user.context.history.summary.start &&
        std::ranges::none_of(user.records.admissions, [&](const AdmissionRecord& row) {
          return row.sequence == answer.sequence && row.time < answer.time;
        })) {
      log.add_exemption(Exemption::unrecorded_users);
      continue;
    }
    const std::string outcome =
        answer.event == AdmissionEvent::refused
            ? fmt::format("refused for {}", history::get_name(answer.reason))
            : fmt::format("acknowledged with {} bit/s at priority {}", answer.min_rate_bps,
                          answer.priority);
    log.add_violation(
        ViolationKind::lost_admission,
        {answer.time, user.id, std::nullopt,
         fmt::format(
             "request {} was acknowledged at {:.3f} s with {} bit/s, then request {} was {}",
             admission.acknowledgement->sequence, to_seconds(admission.acknowledgement->time),
             admission.acknowledgement->min_rate_bps, answer.sequence, outcome)});
  }
  for (const auto& [answer, request] : admission.partial_answers) {
    log.add_violation(
        ViolationKind::lost_admission,
        {answer.time, user.id, std::nullopt,
         fmt::format(
             "request {} for {} bit/s at priority {} was acknowledged with {} bit/s at priority {}",
             answer.sequence, request.min_rate_bps, request.priority, answer.min_rate_bps,
             answer.priority)});
  }
  for (const AdmissionRecord& answer : admission.unjustified_voids) {
    log.add_violation(
        ViolationKind::lost_admission,
        {answer.time, user.id, std::nullopt,
         fmt::format("an answer to request {} was voided but is no overtaken commit_timeout",
                     answer.sequence)});
  }

  TimeSet forgotten = admission.admitted_times - admission.suspended_times;
  for (const LinkRecord& link : user.records.links) {
    forgotten = forgotten - TimeSpan{link.start, link.end};
  }
  visit_overdue_spans(user, forgotten, user.enforced, log, [&](TimeSpan span) {
    log.add_violation(ViolationKind::lost_admission,
                      {span.start, user.id, std::nullopt,
                       fmt::format("forgotten: admitted, but without any link or notice for {:.3f} "
                                   "s with a usable access node",
                                   to_seconds(span.get_length()))});
  });
}

/// A longer pause skips a grant map, and a longer cut loses three gateway probes in a row. Shorter
/// ones can fall between two messages, or look like the delay or loss of single datagrams.
constexpr Duration max_undetectable_pause = 2 * epoch_duration;
constexpr Duration max_undetectable_cut = 3 * epoch_duration;
/// New demand needs this long for a report, a plan and a map. A shorter burst gets no grant.
constexpr Epoch new_demand_epochs = 5;

/// Whether `drop` is the start of a short interruption through which the terminal kept the link.
bool is_undetectable(const UserTimeline& user, const LinkDrop& drop) {
  const NodeAddress node = to_address(drop.access_node);
  const auto resumed = user.context.operating_times[node.index].find_next_span(drop.time);
  if (!resumed || resumed->start <= drop.time) return false;
  const TimeSpan interruption = {drop.time, resumed->start};
  const Connectivity& connectivity = user.context.connectivity;
  const auto is_long_pause = [](TimeSpan pause) {
    return pause.get_length() > max_undetectable_pause;
  };
  const auto survives = [&](const LinkRecord& link) {
    const bool detected = (link.end_reason == LinkEndReason::map_timeout ||
                           link.end_reason == LinkEndReason::no_gateway) &&
                          link.end <= interruption.end + epoch_duration;
    return link.access_node == drop.access_node &&
           TimeSpan{link.start, link.end}.contains(drop.time) && !detected;
  };
  return interruption.get_length() <= max_undetectable_cut &&
         !connectivity.get_fault_times(node, "kill").overlaps_span(interruption) &&
         std::ranges::none_of(connectivity.get_fault_times(node, "pause") & interruption,
                              is_long_pause) &&
         std::ranges::any_of(user.records.links, survives);
}

/// Whether the network took the link away before the terminal could detect `drop`.
bool is_removed_before_detection(const UserTimeline& user, const LinkDrop& drop) {
  return std::ranges::any_of(user.records.links, [&](const LinkRecord& link) {
    return link.access_node == drop.access_node && link.start < drop.time &&
           TimeSpan{drop.time, drop.time + max_undetectable_cut}.contains(link.end) &&
           (link.end_reason == LinkEndReason::removed ||
            link.end_reason == LinkEndReason::link_limit);
  });
}

/// Returns the epochs in which a grant is owed, if the clock starts at `start`.
EpochSpan get_restore_clock(const RunContext& context, Time start) {
  return {round_up_to_epoch(start), get_epoch(start + context.scale_deadline(restore_timeout)) + 1};
}

/// Whether the user has no working grant from `drop` to the end of `clock`, although another access
/// node is usable throughout `clock`.
bool is_restore_overdue(const UserTimeline& user, const LinkDrop& drop, EpochSpan clock,
                        bool applies_exemptions) {
  const auto get_excluded_epochs = [&](AccessNodeId node) {
    if (node == drop.access_node) return EpochSet(clock);
    return applies_exemptions ? user.exemptions.get_exempt_epochs(user.channel, node) : EpochSet();
  };
  return !user.working.overlaps_span({get_epoch(drop.time), clock.end}) &&
         user.admitted.contains_span(clock) &&
         user.channel.find_unusable_epochs(clock, get_excluded_epochs).is_empty();
}

/// The restore after `drop` is overdue at the end of `clock`, which started with the drop.
std::optional<Exemption> find_restore_exemption(const UserTimeline& user, const LinkDrop& drop,
                                                EpochSpan clock) {
  const std::optional<Time> start = user.exemptions.quorum_times.find_run(
      drop.time, user.context.scale_deadline(restore_timeout));
  if (!start) return Exemption::no_quorum;
  if (!is_restore_overdue(user, drop, get_restore_clock(user.context, *start),
                          /*applies_exemptions=*/true)) {
    return *start > drop.time ? Exemption::no_quorum : user.exemptions.find_reason(clock);
  }
  // Without demand, only a detected drop can prompt a grant.
  if ((user.active & clock).find_run(clock.start, new_demand_epochs + 1) ||
      user.guaranteed.overlaps_span(clock))
    return std::nullopt;
  if (is_undetectable(user, drop)) return Exemption::idle_short_interruption;
  if (is_removed_before_detection(user, drop)) return Exemption::idle_link_removed;
  return std::nullopt;
}

/// Lists the other access nodes that are usable in the last epoch of `clock`.
std::string describe_alternatives(const UserTimeline& user, const LinkDrop& drop, EpochSpan clock) {
  const Time time = get_epoch_start(clock.end - 1);
  std::vector<std::string> parts;
  for (const AccessNodeId node : user.channel.find_candidates()) {
    if (node == drop.access_node || !user.channel.get_usable_epochs(node).contains(clock.end - 1))
      continue;
    const bool is_linked = std::ranges::any_of(user.records.links, [&](const LinkRecord& link) {
      return link.access_node == node && TimeSpan{link.start, link.end}.contains(time);
    });
    parts.push_back(
        fmt::format("{} (beam {}{})", to_index(node),
                    std::countr_zero(user.channel.get_covering_beams(node, clock.end - 1)),
                    is_linked ? ", linked" : ""));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

void check_restore(const UserTimeline& user, const LinkDrop& drop, ViolationLog& log) {
  const EpochSpan clock = get_restore_clock(user.context, drop.time);
  if (!is_restore_overdue(user, drop, clock, /*applies_exemptions=*/false)) return;
  if (const auto exemption = find_restore_exemption(user, drop, clock))
    return log.add_exemption(*exemption);
  const std::optional<EpochSpan> next = user.working.find_next_span(clock.end);
  log.add_violation(
      ViolationKind::slow_restore,
      {drop.time, user.id, drop.access_node,
       fmt::format("{} drop of a {} of {} user; no working grant in epochs [{}, {}), with demand "
                   "or a minimum in {} of them; {}. Usable access nodes: {}",
                   drop.planned ? "planned" : "unplanned",
                   drop.carried_units ? "link with units" : "standby link",
                   user.guaranteed.overlaps_span(clock) ? "a minimum-rate"
                   : user.active.overlaps_span(clock)   ? "a best-effort"
                                                        : "an idle",
                   clock.start, clock.end, (user.active & clock).get_length(),
                   next ? fmt::format("the next working grant came {:.3f} s later",
                                      to_seconds(get_epoch_start(next->start) - drop.time))
                        : "no working grant followed",
                   describe_alternatives(user, drop, clock))});
}

}  // namespace

void check_deadlines(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                     ViolationLog& log) {
  check_answers(user, log);
  check_decisions(user, log);
  check_admission_kept(user, log);
  for (const LinkDrop& drop : drops) check_restore(user, drop, log);
}

}  // namespace skylease::checker
