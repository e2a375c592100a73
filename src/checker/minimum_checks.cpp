#include "checker/minimum_checks.hpp"

#include <fmt/format.h>

#include <array>
#include <map>
#include <mutex>
#include <numeric>

#include "checker/outages.hpp"
#include "checker/parallel.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

/// Withdrawn units can be granted again within this many epochs: the longest renewal, and one.
constexpr Epoch reuse_epochs = 6;

/// Returns the length of the shortest shortfall that misses the deadline.
Epoch get_overdue_epochs(const RunContext& context) {
  return context.scale_deadline(restore_timeout) / epoch_duration + 1;
}

std::vector<NeededUnits> find_needed_units(const UserTimeline& user) {
  std::vector<NeededUnits> needed;
  const EpochSpan until_release = {0, std::prev(user.admitted.end())->end};
  for (const ServiceSpan& span : user.service) {
    const EpochSpan epochs = span.epochs.clip_to(until_release);
    std::int64_t remaining_bps = epochs.is_empty() ? 0 : user.min_rate_bps;
    // A protection copy is needed only for what the other grants do not carry.
    for (const bool is_copy : {false, true}) {
      for (const GrantRecord* grant : span.grants) {
        if (remaining_bps == 0 || (grant->origin == GrantOrigin::protection) != is_copy) continue;
        const std::int64_t rate_bps = std::min<std::int64_t>(remaining_bps, grant->rate_bps);
        const int unit_count = (rate_bps * grant->units.unit_count - 1) / grant->rate_bps + 1;
        needed.push_back({epochs, user.admission.acknowledgement->time, user.id, get_beam(*grant),
                          unit_count, &span == &user.service.front()});
        remaining_bps -= rate_bps;
      }
    }
  }
  return needed;
}

void collect_withdrawn_units(const UserTimeline& user, const Outage& outage,
                             const std::vector<NeededUnits>& needed, MinimumEvidence& evidence) {
  const bool withdrawn =
      outage.cause == OutageCause::grant_withdrawn || outage.cause == OutageCause::grant_reduced;
  // In rain, the units can have been withdrawn because they no longer sufficed.
  if (!withdrawn || user.channel.get_path().get_segment(outage.epochs.start).fade != Fade{}) return;
  const auto units = std::ranges::find_if(needed, [&](const NeededUnits& candidate) {
    return candidate.epochs.end == outage.epochs.start &&
           candidate.beam == get_beam(*outage.lost_grant);
  });
  if (units != needed.end()) evidence.withdrawn_units.push_back(*units);
}

void store_needed_units(const NeededUnits& units, NeededUnitStore::Writer& writer,
                        MinimumEvidence& evidence) {
  for (Epoch epoch = units.epochs.start; epoch < units.epochs.end; epoch = get_window(epoch).end) {
    writer.add_row(get_window_key(units.beam.node, epoch), units);
  }
  if (units.is_first_grant &&
      get_epoch_start(units.epochs.start) <= units.admission_time + restore_timeout) {
    evidence.admitted_units.push_back(units);
  }
}

/// Sums the needed units of a window on first use. Not thread-safe.
class SpareCapacity {
 public:
  explicit SpareCapacity(const NeededUnitStore& store) : store_(store) {}

  /// Returns the number of units that no minimum needs, other than one with `own_units`.
  int get_spare_units(BeamId beam, Epoch epoch, std::span<const NeededUnits> own_units = {}) {
    const NeededByBeam& beams = load_window(beam.node, epoch);
    const auto needed = beams.find(beam.index);
    if (needed == beams.end()) return units_per_beam;
    int spare_units = units_per_beam - needed->second[epoch];
    for (const NeededUnits& units : own_units) {
      if (units.beam == beam && units.epochs.contains(epoch)) spare_units += units.unit_count;
    }
    return spare_units;
  }

  /// Returns the number of units that minimums admitted after `admission_time` need.
  int count_later_units(BeamId beam, Epoch epoch, Time admission_time) const {
    int unit_count = 0;
    for (const NeededUnits& units : store_.read_rows(get_window_key(beam.node, epoch))) {
      if (units.beam == beam && units.epochs.contains(epoch) &&
          units.admission_time > admission_time) {
        unit_count += units.unit_count;
      }
    }
    return unit_count;
  }

 private:
  using NeededByBeam = std::map<BeamIndex, EpochVector<int>>;
  /// More than the access nodes that a user of the largest constellation sees in one window.
  static constexpr std::size_t max_window_count = 512;

  const NeededByBeam& load_window(AccessNodeId node, Epoch epoch) {
    const PartitionKey key = get_window_key(node, epoch);
    if (const auto found = windows_.find(key); found != windows_.end()) return found->second;
    if (windows_.size() == max_window_count) windows_.clear();
    const EpochSpan window = get_window(epoch);
    NeededByBeam& beams = windows_[key];
    for (const NeededUnits& units : store_.read_rows(key)) {
      EpochVector<int>& changes =
          beams.try_emplace(units.beam.index, EpochSpan{window.start, window.end + 1})
              .first->second;
      const EpochSpan epochs = units.epochs.clip_to(window);
      changes[epochs.start] += units.unit_count;
      changes[epochs.end] -= units.unit_count;
    }
    for (auto& [beam, counts] : beams) {
      std::partial_sum(counts.begin(), counts.end(), counts.begin());
    }
    return beams;
  }

  const NeededUnitStore& store_;
  std::map<PartitionKey, NeededByBeam> windows_;
};

/// What the best beam of one access node could carry for a user.
struct Offer {
  std::int64_t rate_bps = 0;
  BeamId beam;
};

/// Returns, for each epoch of `shortfall`, the offers of the best access nodes in descending order.
std::vector<std::array<Offer, max_links_per_user>> find_best_offers(const RunContext& context,
                                                                    SpareCapacity& spare,
                                                                    const UserChannel& channel,
                                                                    const Shortfall& shortfall) {
  std::vector<std::array<Offer, max_links_per_user>> best_offers(shortfall.epochs.get_length());
  for (const AccessNodeId node : channel.find_candidates()) {
    std::vector<Offer> offers(best_offers.size());
    const auto add_offers = [&](BeamIndex index, EpochSpan epochs, Cqi cqi) {
      const BeamId beam{node, index};
      for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
        const std::int64_t rate_bps = std::int64_t{get_unit_rate_bps(cqi)} *
                                      spare.get_spare_units(beam, epoch, shortfall.own_units);
        Offer& offer = offers[epoch - shortfall.epochs.start];
        if (rate_bps > offer.rate_bps) offer = {rate_bps, beam};
      }
    };
    const EpochSet plannable =
        context.operating_epochs[to_index(node)] - channel.get_isolated_epochs(node);
    for (const EpochSpan epochs : plannable& shortfall.epochs) {
      channel.visit_coverage(node, epochs, max_cqi, add_offers);
    }
    for (std::size_t index = 0; index < offers.size(); ++index) {
      for (Offer& best : best_offers[index]) {
        if (offers[index].rate_bps > best.rate_bps) std::swap(offers[index], best);
      }
    }
  }
  return best_offers;
}

struct ShortfallVerdict {
  std::optional<Violation> violation;
  bool unserved_at_end = false;
};

ShortfallVerdict evaluate_shortfall(const RunContext& context, SpareCapacity& spare,
                                    Visibility& visibility, const Shortfall& shortfall) {
  const UserProfile profile = context.world.get_user(shortfall.user);
  const UserChannel channel(context, visibility, shortfall.user, profile);
  const auto best_offers = find_best_offers(context, spare, channel, shortfall);
  EpochSet servable;
  for (Epoch epoch = shortfall.epochs.start; const auto& offers : best_offers) {
    std::int64_t rate_bps = 0;
    for (const Offer& offer : std::span(offers).first(profile.terms.max_links)) {
      rate_bps += offer.rate_bps;
    }
    if (rate_bps >= shortfall.min_rate_bps) servable.add_span({epoch, epoch + 1});
    ++epoch;
  }
  ShortfallVerdict verdict{.unserved_at_end = servable.contains_span(context.final_epochs)};
  if (const auto start = servable.find_run(shortfall.epochs.start, get_overdue_epochs(context))) {
    const Offer& offer = best_offers[*start - shortfall.epochs.start].front();
    verdict.violation = {
        get_epoch_start(*start), shortfall.user, offer.beam.node,
        fmt::format("under its minimum of {} bit/s, with a notice, beside enough spare capacity "
                    "until {:.1f} s; beam {} of this node alone had {} bit/s spare",
                    shortfall.min_rate_bps,
                    to_seconds(get_epoch_start(servable.find_next_span(*start)->end)),
                    offer.beam.index, offer.rate_bps)};
  }
  return verdict;
}

void check_displacements(const MinimumEvidence& evidence, SpareCapacity spare, ViolationLog& log) {
  std::map<std::tuple<BeamId, Epoch, UserId>, const NeededUnits*> new_admissions;
  for (const NeededUnits& units : evidence.admitted_units) {
    new_admissions[{units.beam, units.epochs.start, units.user}] = &units;
  }
  for (const NeededUnits& withdrawn : evidence.withdrawn_units) {
    const Epoch epoch = withdrawn.epochs.end;
    const auto first = new_admissions.lower_bound({withdrawn.beam, epoch, UserId{}});
    const auto last = new_admissions.lower_bound({withdrawn.beam, epoch + reuse_epochs, UserId{}});
    const auto successor = std::find_if(first, last, [&](const auto& entry) {
      const NeededUnits& units = *entry.second;
      const int missing_count =
          withdrawn.unit_count - spare.get_spare_units(units.beam, units.epochs.start);
      return units.admission_time > withdrawn.admission_time && missing_count > 0 &&
             missing_count <=
                 spare.count_later_units(units.beam, units.epochs.start, withdrawn.admission_time);
    });
    if (successor == last) continue;
    log.add_violation(
        ViolationKind::overcommit,
        {get_epoch_start(epoch), withdrawn.user, withdrawn.beam.node,
         fmt::format("fell under its minimum when full beam {} was given to user {}, admitted at "
                     "{:.3f} s",
                     withdrawn.beam.index, to_index(successor->second->user),
                     to_seconds(successor->second->admission_time))});
  }
}

}  // namespace

void check_minimum(const UserTimeline& user, NeededUnitStore::Writer& needed_units,
                   MinimumEvidence& evidence, ViolationLog& log) {
  if (!user.has_minimum() || user.admitted.is_empty()) return;
  const std::vector<NeededUnits> needed = find_needed_units(user);
  for (const NeededUnits& units : needed) store_needed_units(units, needed_units, evidence);
  for (const EpochSpan lost : get_lost_epochs(user) & user.enforced) {
    if (lost.get_length() < reuse_epochs) continue;
    const Outage outage = find_outage_at(user, lost.start);
    if (outage.epochs.start == lost.start) collect_withdrawn_units(user, outage, needed, evidence);
    const EpochSet without_notice = EpochSet(lost) - user.suspended;
    if (const auto start = without_notice.find_run(lost.start, get_overdue_epochs(user.context))) {
      const Epoch length = without_notice.find_next_span(*start)->get_length();
      log.add_violation(
          ViolationKind::unserved_minimum,
          {get_epoch_start(*start), user.id, std::nullopt,
           fmt::format("under its minimum of {} bit/s for {:.1f} s without a notice ({})",
                       user.min_rate_bps, to_seconds(length * epoch_duration),
                       describe_outage(user, outage))});
    } else if (user.suspended.overlaps_span(lost)) {
      Shortfall& shortfall =
          evidence.shortfalls.emplace_back(Shortfall{user.id, user.min_rate_bps, lost});
      std::ranges::copy_if(
          needed, std::back_inserter(shortfall.own_units),
          [&](const NeededUnits& units) { return !units.epochs.clip_to(lost).is_empty(); });
    }
  }
}

void merge_evidence(const MinimumEvidence& part, MinimumEvidence& total) {
  std::ranges::copy(part.admitted_units, std::back_inserter(total.admitted_units));
  std::ranges::copy(part.shortfalls, std::back_inserter(total.shortfalls));
  std::ranges::copy(part.withdrawn_units, std::back_inserter(total.withdrawn_units));
}

std::uint64_t check_spare_capacity(const RunContext& context, const NeededUnitStore& needed_units,
                                   MinimumEvidence evidence, Threading threading,
                                   ViolationLog& log) {
  check_displacements(evidence, SpareCapacity(needed_units), log);

  std::ranges::sort(evidence.shortfalls, {}, &Shortfall::user);
  std::uint64_t unserved_count = 0;
  std::mutex mutex;
  run_batches(evidence.shortfalls.size(), users_per_task, threading,
              [&](std::size_t start, std::size_t end) {
                Visibility visibility(context);
                SpareCapacity spare(needed_units);
                for (std::size_t index = start; index < end; ++index) {
                  const ShortfallVerdict verdict =
                      evaluate_shortfall(context, spare, visibility, evidence.shortfalls[index]);
                  const std::scoped_lock lock(mutex);
                  unserved_count += verdict.unserved_at_end;
                  if (verdict.violation) {
                    log.add_violation(ViolationKind::unserved_minimum, *verdict.violation);
                  }
                }
              });
  return unserved_count;
}

}  // namespace skylease::checker
