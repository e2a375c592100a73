#include "checker/deadline_checks.hpp"

#include <fmt/format.h>

#include "history/enum_names.hpp"

namespace skylease::checker {
namespace {

/// Calls `visit` for each span of `times` that is longer than the answer timeout.
template <typename Visitor>
void visit_overdue_spans(const RunContext& context, const TimeSet& times, Visitor&& visit) {
  for (const TimeSpan span : times) {
    if (span.get_length() > context.scale_deadline(answer_timeout)) visit(span);
  }
}

void check_answers(const UserTimeline& user, const TimeSet& enforced_times, ViolationLog& log) {
  for (const Exchange& exchange : user.admission.exchanges) {
    visit_overdue_spans(user.context, enforced_times & exchange.pending, [&](TimeSpan pending) {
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

void check_admission_kept(const UserTimeline& user, const TimeSet& enforced_times,
                          ViolationLog& log) {
  const AdmissionHistory& admission = user.admission;
  for (const AdmissionRecord& answer : admission.revoking_answers) {
    const std::string outcome =
        answer.event == AdmissionEvent::refused
            ? fmt::format("refused for {}", history::get_name(answer.reason))
            : fmt::format("acknowledged with {} bit/s", answer.min_rate_bps);
    log.add_violation(
        ViolationKind::lost_admission,
        {answer.time, user.id, std::nullopt,
         fmt::format(
             "request {} was acknowledged at {:.3f} s with {} bit/s, then request {} was {}",
             admission.acknowledgement->sequence, to_seconds(admission.acknowledgement->time),
             user.min_rate_bps, answer.sequence, outcome)});
  }
  for (const AdmissionRecord& answer : admission.unjustified_voids) {
    log.add_violation(
        ViolationKind::lost_admission,
        {answer.time, user.id, std::nullopt,
         fmt::format("an answer to request {} was voided but is no overtaken commit_timeout",
                     answer.sequence)});
  }

  TimeSet forgotten = (admission.admitted_times & enforced_times) - admission.suspended_times;
  for (const LinkRecord& link : user.records.links) {
    forgotten = forgotten - TimeSpan{link.start, link.end};
  }
  visit_overdue_spans(user.context, forgotten, [&](TimeSpan span) {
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

/// Whether the terminal can get units throughout `clock` by a restore, which needs no leader.
bool has_restorable_link(const UserTimeline& user, EpochSpan clock, AccessNodeId dropped_node) {
  return std::ranges::any_of(user.records.links, [&](const LinkRecord& link) {
    return link.access_node != dropped_node && link.start <= get_epoch_start(clock.start) &&
           link.end >= get_epoch_start(clock.end) &&
           user.channel.get_usable_epochs(link.access_node).contains_span(clock);
  });
}

void check_restore(const UserTimeline& user, const LinkDrop& drop, ViolationLog& log) {
  const Duration timeout = user.context.scale_deadline(restore_timeout);
  const std::optional<Time> clock_start = user.quorum_times.find_run(drop.time, timeout);
  if (!clock_start) return;
  const Epoch end_epoch = get_epoch(*clock_start + timeout) + 1;
  const EpochSpan window = {get_epoch(drop.time), end_epoch};
  const EpochSpan clock = {round_up_to_epoch(*clock_start), end_epoch};
  if (user.working.overlaps_span(window) || !user.admitted.contains_span(clock) ||
      (!user.channel.find_unplannable_epochs(clock, drop.access_node).is_empty() &&
       !has_restorable_link(user, clock, drop.access_node))) {
    return;
  }
  // Without demand, only a detected drop can prompt a grant.
  if (!user.active.contains_span(clock) &&
      (is_undetectable(user, drop) || is_removed_before_detection(user, drop))) {
    return;
  }
  const std::optional<EpochSpan> next = user.working.find_next_span(end_epoch);
  log.add_violation(
      ViolationKind::slow_restore,
      {drop.time, user.id, drop.access_node,
       fmt::format("{} drop of a {} of {} user; {}", drop.planned ? "planned" : "unplanned",
                   drop.carried_units ? "link with units" : "standby link",
                   user.has_minimum()                  ? "a minimum-rate"
                   : user.active.overlaps_span(window) ? "a best-effort"
                                                       : "an idle",
                   next ? fmt::format("the next working grant came {:.3f} s later",
                                      to_seconds(get_epoch_start(next->start) - drop.time))
                        : "no working grant followed")});
}

}  // namespace

void check_deadlines(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                     ViolationLog& log) {
  const TimeSet enforced_times = to_times(user.enforced);
  check_answers(user, enforced_times, log);
  check_admission_kept(user, enforced_times, log);
  for (const LinkDrop& drop : drops) check_restore(user, drop, log);
}

}  // namespace skylease::checker
