#include "checker/promises/displacement_checks.hpp"

#include <fmt/format.h>

#include <mutex>

#include "checker/parallel.hpp"
#include "checker/promises/displacement_exemptions.hpp"
#include "checker/promises/spare_backhaul.hpp"
#include "checker/promises/spare_capacity.hpp"
#include "checker/records/uplink_service.hpp"
#include "history/enum_names.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

constexpr std::size_t displacements_per_task = 4096;

struct GrantTotals {
  std::int64_t rate_bps = 0;
  int unit_count = 0;
};

/// Sums the grants that have the beam of `example` and, like it, are or are not copies.
GrantTotals sum_grants(const auto& grants, const GrantRecord& example) {
  GrantTotals totals;
  for (const GrantRecord* grant : grants) {
    if (get_beam(*grant) != get_beam(example) || is_copy(*grant) != is_copy(example)) continue;
    totals.rate_bps += grant->rate_bps;
    totals.unit_count += grant->units.unit_count;
  }
  return totals;
}

/// Returns the lowest rank that an access node can have known for the user in the map of `epoch`.
Rank find_lowest_rank(const UserTimeline& user, Epoch epoch) {
  const EpochSpan epochs{epoch - rank_delay_epochs, epoch + rank_delay_epochs};
  Rank lowest = std::ranges::max(find_overlapping(user.admission.ranks, epochs),
                                 &Rank::is_higher_than, &RankSpan::rank)
                    .rank;
  for (const RankSpan& superseded : user.admission.superseded_ranks) {
    if (!superseded.epochs.clip_to(epochs).is_empty())
      lowest = std::ranges::max(lowest, superseded.rank, &Rank::is_higher_than);
  }
  return lowest;
}

/// Returns true if the `inside` grants on `beam` and the `outside` grants on other beams carry
/// `min_rate_bps`.
bool carries_rate(BeamId beam, const auto& inside, const auto& outside,
                  std::uint32_t min_rate_bps) {
  ServiceSpan span;
  const auto is_on_beam = [&](const GrantRecord* grant) { return get_beam(*grant) == beam; };
  std::ranges::copy_if(inside, std::back_inserter(span.grants), is_on_beam);
  std::ranges::remove_copy_if(outside, std::back_inserter(span.grants), is_on_beam);
  span.compute_rate(min_rate_bps);
  return span.rate_bps >= min_rate_bps;
}

/// True if the terminal dropped its link to `node` for another one, with effect from `epoch`.
bool is_evicted(const UserTimeline& user, AccessNodeId node, Epoch epoch) {
  return std::ranges::any_of(user.records.links, [&](const LinkRecord& link) {
    return link.access_node == node && link.end_reason == LinkEndReason::link_limit &&
           round_up_to_epoch(link.end) == epoch;
  });
}

/// Removes the grants of all but the `node_count` access nodes with the highest rates.
void keep_best_nodes(int node_count, std::vector<const GrantRecord*>& grants) {
  std::map<AccessNodeId, std::int64_t> rates_bps;
  for (const GrantRecord* grant : grants) rates_bps[grant->access_node] += grant->rate_bps;
  while (std::ssize(rates_bps) > std::max(node_count, 0))
    rates_bps.erase(
        std::ranges::min_element(rates_bps, {}, [](const auto& each) { return each.second; }));
  std::erase_if(grants,
                [&](const GrantRecord* grant) { return !rates_bps.contains(grant->access_node); });
}

void mark_immaterial_beams(const UserTimeline& user, const auto& previous_grants,
                           const auto& grants, Displacement& displacement) {
  const auto is_decisive = [&](const LostBeam& lost) {
    return !is_evicted(user, lost.beam.node, displacement.epochs.start) &&
           !carries_rate(lost.beam, grants, previous_grants, displacement.min_rate_bps);
  };
  if (std::ranges::none_of(displacement.lost_beams, is_decisive)) return;
  const Epoch epoch = displacement.epochs.start;
  const int link_limit = user.admission.terms.get_link_limit(epoch, user.profile.terms);
  for (LostBeam& lost : displacement.lost_beams) {
    std::vector<const GrantRecord*> other_grants(grants.begin(), grants.end());
    // An evicted link could only have stayed instead of another one.
    if (is_evicted(user, lost.beam.node, epoch)) keep_best_nodes(link_limit - 1, other_grants);
    const bool would_have_served =
        carries_rate(lost.beam, previous_grants, other_grants, displacement.min_rate_bps);
    lost.is_immaterial = !is_decisive(lost) && !would_have_served;
  }
}

/// `unserved` follows a served epoch.
std::optional<Displacement> find_displacement(const UserTimeline& user, EpochSpan unserved) {
  const Epoch epoch = unserved.start;
  ServiceSpan same_grants;
  for (const GrantRecord* grant : user.get_working_grants(epoch - 1)) {
    if (user.is_supported(*grant, epoch)) same_grants.grants.push_back(grant);
  }
  same_grants.compute_rate(user.get_min_rate_bps(epoch));
  if (same_grants.rate_bps < user.get_min_rate_bps(epoch) ||
      !carries_uplink_minimum(user, same_grants, epoch))
    return std::nullopt;

  Displacement displacement{
      .epochs = unserved,
      .rank = find_lowest_rank(user, epoch),
      .min_rate_bps = user.get_min_rate_bps(epoch),
      .has_notice = user.admission.suspended_times.overlaps_span(
          {get_epoch_start(epoch), get_epoch_start(epoch + 1)}),
      .is_in_fade = user.channel.get_path().get_segment(epoch).fade != Fade{}};
  // A floor is preempted whole, and shrinks only after the acknowledgement of a lower minimum.
  const std::uint32_t floor_rate_bps =
      std::max(displacement.min_rate_bps, user.admission.terms.held_rates_bps.get_value(epoch));
  for (const GrantRecord* grant : same_grants.grants) {
    const GrantTotals previous = sum_grants(same_grants.grants, *grant);
    if (std::ranges::count(displacement.lost_beams, get_beam(*grant), &LostBeam::beam) > 0 ||
        sum_grants(user.get_working_grants(epoch), *grant).rate_bps >= previous.rate_bps) {
      continue;
    }
    displacement.lost_beams.push_back(
        {get_beam(*grant),
         std::min(previous.unit_count, count_units_for_rate(*grant, floor_rate_bps)),
         grant->version, grant->origin, find_grant_loss_cause(user, *grant, epoch),
         get_granted_unit_rate(*grant)});
  }
  if (displacement.lost_beams.empty()) {
    // No rate fell, so the uplink fails because the units moved to other slots.
    const GrantRecord& grant = *same_grants.grants.front();
    displacement.lost_beams.push_back({get_beam(grant), grant.units.unit_count, grant.version,
                                       grant.origin, OutageCause::uplink_power,
                                       get_granted_unit_rate(grant)});
  }
  mark_immaterial_beams(user, same_grants.grants, user.get_working_grants(epoch), displacement);
  return displacement;
}

/// Restricts the rows that can explain a displacement without a later arrival. Both are sorted.
struct PrecedenceFilter {
  std::vector<UserId> later_users;       ///< Their minimums do not count.
  std::vector<UserId> first_unit_users;  ///< The access node recorded only these first units.
};

/// Whether `row` may preempt `rank`. `filter` can be null.
bool has_precedence(const HeldUnits& row, const Rank& rank, const PrecedenceFilter* filter) {
  if (row.rank.user == rank.user || !row.rank.is_higher_than(rank)) return false;
  if (!filter) return true;
  return row.rank.priority == first_unit_priority
             ? std::ranges::binary_search(filter->first_unit_users, row.rank.user)
             : !std::ranges::binary_search(filter->later_users, row.rank.user);
}

/// The most units that higher ranks and first units hold at once.
struct Occupancy {
  int unit_count = 0;
  Epoch epoch = 0;
};

class DisplacementCheck {
 public:
  DisplacementCheck(const RunContext& context, const NeededUnitStore& needed_units,
                    const HeldUnitStore& held_units, const ObservationGapStore& gaps)
      : context_(context),
        spare_(needed_units),
        held_units_(held_units),
        backhaul_(context, held_units),
        unobserved_(context, gaps) {}

  void check_preemption(const Displacement& displacement, ViolationLog& log) {
    std::vector<std::string> parts;
    for (const LostBeam& lost : displacement.lost_beams) {
      if (lost.cause == OutageCause::missed_grant_map &&
          precedes_undated_crash(context_, held_units_, lost.beam.node, displacement.epochs.start))
        return log.add_exemption(Exemption::undated_crash);
      const Occupancy occupancy =
          find_occupancy(displacement, lost.beam, get_reuse_epochs(displacement));
      if (displacement.has_notice && occupancy.unit_count + lost.unit_count > units_per_beam) {
        return log.add_exemption(Exemption::preemption);
      }
      if (displacement.has_notice && lacks_backhaul(displacement, lost))
        return log.add_exemption(Exemption::backhaul_preemption);
      if (displacement.has_notice &&
          count_announced_units(displacement, lost.beam) + lost.unit_count > units_per_beam) {
        return log.add_exemption(Exemption::unobserved_preemption);
      }
      parts.push_back(fmt::format(
          "{}, with {} units of version {} (origin {}), where higher ranks and first units held {} "
          "of {} units in epoch {}",
          describe_cause(context_, lost.cause, lost.beam), lost.unit_count, lost.version,
          history::get_name(lost.origin), occupancy.unit_count, units_per_beam, occupancy.epoch));
    }
    if (displacement.has_notice && context_.unobserved_epochs.contains(displacement.epochs.start))
      return log.add_exemption(Exemption::unrecorded_users);
    log.add_violation(
        ViolationKind::displaced_minimum,
        make_violation(
            displacement, displacement.lost_beams.front(),
            fmt::format("{} a notice, although its grants would still have worked. {}",
                        displacement.has_notice ? "with" : "without", fmt::join(parts, ". "))));
  }

  void check_overcommit(const Displacement& displacement, ViolationLog& log) {
    for (const LostBeam& lost : displacement.lost_beams) {
      const std::optional<NeededUnits> successor = find_later_arrival(displacement, lost);
      if (!successor) {
        if (has_reentry(displacement, lost)) log.add_exemption(Exemption::entry_hysteresis);
        continue;
      }
      if (lost.is_immaterial) {
        log.add_exemption(Exemption::immaterial_beam);
        continue;
      }
      // The earlier arrivals of a host without history can have filled the beam.
      if (context_.unobserved_epochs.contains(displacement.epochs.start))
        return log.add_exemption(Exemption::unrecorded_users);
      const bool has_moved_in = successor->arrival_epoch > successor->rank.admission_epoch;
      return log.add_violation(
          ViolationKind::overcommit,
          make_violation(displacement, lost,
                         fmt::format("when it lost {} units of full beam {}. User {} ({}{}) got {} "
                                     "units there in epoch {}",
                                     lost.unit_count, lost.beam.index,
                                     to_index(successor->rank.user), describe_rank(successor->rank),
                                     has_moved_in ? fmt::format(", moved in at epoch {}",
                                                                successor->arrival_epoch)
                                                  : "",
                                     successor->added_count, successor->epochs.start)));
    }
  }

 private:
  /// The units of a displaced user can be granted again in these epochs.
  static EpochSpan get_reuse_epochs(const Displacement& displacement) {
    return {displacement.epochs.start, displacement.epochs.start + reuse_epochs + 1};
  }

  static Violation make_violation(const Displacement& displacement, const LostBeam& lost,
                                  std::string_view reason) {
    const auto [start, end] = displacement.epochs;
    return {get_epoch_start(start), displacement.rank.user, lost.beam.node,
            fmt::format("fell under its minimum of {} bit/s ({}) for epochs [{}, {}) {}",
                        displacement.min_rate_bps, describe_rank(displacement.rank), start, end,
                        reason)};
  }

  std::span<const HeldUnits> load_held_units(BeamId beam, Epoch epoch) {
    const PartitionKey key = get_window_key(beam.node, epoch);
    if (!held_by_window_.contains(key)) {
      if (held_by_window_.size() == max_cached_window_count) held_by_window_.clear();
      std::ranges::sort(held_by_window_[key] = held_units_.read_rows(key), {}, &HeldUnits::beam);
    }
    return std::ranges::equal_range(held_by_window_[key], beam, {}, &HeldUnits::beam);
  }

  Occupancy find_occupancy(const Displacement& displacement, BeamId beam, EpochSpan epochs,
                           const PrecedenceFilter* filter = nullptr) {
    EpochVector<int> counts(epochs);
    for (Epoch epoch = epochs.start; epoch < epochs.end; epoch = get_window(epoch).end) {
      const EpochSpan part = epochs.clip_to(get_window(epoch));
      for (const HeldUnits& row : load_held_units(beam, epoch)) {
        const EpochSpan overlap = row.epochs.clip_to(part);
        if (!overlap.is_empty() && has_precedence(row, displacement.rank, filter)) {
          counts.add_value(overlap, row.unit_count);
        }
      }
    }
    const auto peak = std::ranges::max_element(counts);
    return {*peak, epochs.start + (peak - counts.begin())};
  }

  /// True if the feeder link or the gateways cannot carry `lost` beside the higher ranks and first
  /// units of its node.
  bool lacks_backhaul(const Displacement& displacement, const LostBeam& lost) {
    const AccessNodeId node = lost.beam.node;
    if (!backhaul_.is_limited(node)) return false;
    const Epoch start = displacement.epochs.start;
    const EpochSpan epochs =
        get_reuse_epochs(displacement).clip_to(get_window(start)).clip_to(context_.epochs);
    // A lease is irrevocable, so the floors of any priority can displace one for a moment.
    EpochVector<std::int64_t> rates_bps =
        backhaul_.compute_gateway_rates(node, epochs, /*priority=*/0);
    for (std::int64_t& rate_bps : rates_bps)
      rate_bps = std::min(rate_bps, backhaul_.get_feeder_bps(node));
    for (BeamIndex index = 0; index < static_cast<BeamIndex>(context_.network.get_beam_count(node));
         ++index) {
      for (const HeldUnits& row : load_held_units({node, index}, start)) {
        if (has_precedence(row, displacement.rank, nullptr))
          rates_bps.add_value(row.epochs, -row.get_rate_bps());
      }
    }
    return std::ranges::min(rates_bps) < std::int64_t{lost.unit_rate_bps} * lost.unit_count;
  }

  /// Returns the units of higher ranks and first units in the first epoch of `displacement`, with
  /// the floors that their terminals could not record. Returns 0 if those floors do not fit beside
  /// the recorded ones.
  int count_announced_units(const Displacement& displacement, BeamId beam,
                            const PrecedenceFilter* filter = nullptr) {
    const Epoch epoch = displacement.epochs.start;
    struct UnitCounts {
      int total = 0;
      int of_higher_rank = 0;
    };
    std::map<UserId, UnitCounts> counts_by_user;
    const auto add_rows = [&](std::span<const HeldUnits> rows) {
      for (const HeldUnits& row : rows) {
        if (!row.epochs.contains(epoch)) continue;
        UnitCounts& counts = counts_by_user[row.rank.user];
        counts.total = std::max(counts.total, row.unit_count);
        if (has_precedence(row, displacement.rank, filter))
          counts.of_higher_rank = std::max(counts.of_higher_rank, row.unit_count);
      }
    };
    add_rows(load_held_units(beam, epoch));
    add_rows(unobserved_.list_floors(beam, epoch));
    UnitCounts sums;
    for (const auto& [user, counts] : counts_by_user) {
      sums.total += counts.total;
      sums.of_higher_rank += counts.of_higher_rank;
    }
    return sums.total <= units_per_beam ? sums.of_higher_rank : 0;
  }

  /// Whether units of `lost` went to a customer that only the hysteresis makes no later arrival.
  bool has_reentry(const Displacement& displacement, const LostBeam& lost) {
    return std::ranges::any_of(spare_.load_usage(lost.beam, displacement.epochs.start).get_rows(),
                               [&](const NeededUnits& row) {
                                 return row.is_reentry &&
                                        row.rank.priority <= displacement.rank.priority &&
                                        get_reuse_epochs(displacement).contains(row.epochs.start);
                               });
  }

  /// Returns the first grant of a later arrival without which, and others like it, `lost` would
  /// fit.
  std::optional<NeededUnits> find_later_arrival(const Displacement& displacement,
                                                const LostBeam& lost) {
    const Rank& rank = displacement.rank;
    const Epoch epoch = displacement.epochs.start;
    const BeamUsage& usage = spare_.load_usage(lost.beam, epoch);
    Epoch arrival_epoch = rank.admission_epoch;
    for (const NeededUnits& row : usage.get_rows(rank.user)) {
      if (row.epochs.contains(epoch - 1))
        arrival_epoch = std::max(arrival_epoch, row.arrival_epoch);
    }
    const EpochSpan epochs = get_reuse_epochs(displacement);
    EpochVector<int> earlier_counts(epochs);
    EpochVector<int> later_counts(epochs);
    std::vector<const NeededUnits*> first_grants;
    PrecedenceFilter filter{.first_unit_users =
                                unobserved_.list_first_unit_users(lost.beam, epoch)};
    for (const NeededUnits& row : usage.get_rows()) {
      const bool is_later = row.arrival_epoch > arrival_epoch && row.rank.priority <= rank.priority;
      if (is_later && (row.arrival_epoch <= epoch || row.rank.is_higher_than(rank)) &&
          !row.epochs.clip_to({epoch, epoch + restore_timeout_epochs}).is_empty()) {
        filter.later_users.push_back(row.rank.user);
      }
      if (row.epochs.clip_to(epochs).is_empty() || row.rank.user == rank.user) continue;
      (is_later ? later_counts : earlier_counts).add_value(row.epochs, row.unit_count);
      if (is_later && row.is_first_grant && epochs.contains(row.epochs.start))
        first_grants.push_back(&row);
    }
    // Earlier arrivals also leave no room with floors that they hold ahead of a handover.
    if (find_occupancy(displacement, lost.beam, {epoch, epoch + 1}, &filter).unit_count +
            lost.unit_count >
        units_per_beam) {
      return std::nullopt;
    }
    const bool is_short_in_fade =
        displacement.is_in_fade && displacement.epochs.get_length() * epoch_duration <=
                                       context_.scale_deadline(restore_timeout);
    for (const NeededUnits* row : first_grants) {
      // A fade also leaves users waiting that arrived, and were served, long before.
      if (is_short_in_fade && row->arrival_epoch < epoch - restore_timeout_epochs) continue;
      // If earlier arrivals alone left no room meanwhile, the later one displaced nobody.
      const int earlier_count = *std::max_element(
          earlier_counts.begin(), earlier_counts.begin() + (row->epochs.start - epochs.start) + 1);
      const int remaining_count = units_per_beam - earlier_count - lost.unit_count;
      // Nor did it if it got units beside which the lost ones still fit.
      const int free_count =
          units_per_beam - earlier_counts[row->epochs.start] - later_counts[row->epochs.start];
      if (remaining_count >= 0 && free_count < lost.unit_count &&
          count_announced_units(displacement, lost.beam, &filter) + lost.unit_count <=
              units_per_beam)
        return *row;
    }
    return std::nullopt;
  }

  const RunContext& context_;
  SpareCapacity spare_;
  const HeldUnitStore& held_units_;
  SpareBackhaul backhaul_;
  UnobservedFloors unobserved_;
  std::map<PartitionKey, std::vector<HeldUnits>> held_by_window_;
};

}  // namespace

void collect_displacements(const UserTimeline& user, std::vector<Displacement>& displacements,
                           ViolationLog& log) {
  if (!user.has_minimum()) return;
  for (const EpochSpan unserved : user.guaranteed - user.served) {
    if (!user.served.contains(unserved.start - 1) || !user.guaranteed.contains(unserved.start - 1))
      continue;
    std::optional<Displacement> displacement = find_displacement(user, unserved);
    if (!displacement) continue;
    if (const std::optional<Exemption> exemption =
            find_displacement_exemption(user, *displacement)) {
      log.add_exemption(*exemption);
    } else {
      displacements.push_back(std::move(*displacement));
    }
  }
}

void check_displacements(const RunContext& context, const NeededUnitStore& needed_units,
                         const HeldUnitStore& held_units, const ObservationGapStore& gaps,
                         std::vector<Displacement> displacements, Threading threading,
                         ViolationLog& log) {
  std::ranges::sort(displacements, {}, [](const Displacement& displacement) {
    return get_window_key(displacement.lost_beams.front().beam.node, displacement.epochs.start);
  });
  std::mutex mutex;
  run_batches(displacements.size(), displacements_per_task, threading,
              [&](std::size_t start, std::size_t end) {
                DisplacementCheck check(context, needed_units, held_units, gaps);
                ViolationLog task_log;
                for (const Displacement& displacement :
                     std::span(displacements).first(end).subspan(start)) {
                  check.check_preemption(displacement, task_log);
                  check.check_overcommit(displacement, task_log);
                }
                const std::scoped_lock lock(mutex);
                log.merge_log(task_log);
              });
}

}  // namespace skylease::checker
