#include "checker/promises/minimum_checks.hpp"

#include <fmt/format.h>

#include <array>
#include <map>
#include <mutex>

#include "checker/parallel.hpp"
#include "checker/promises/spare_backhaul.hpp"
#include "checker/promises/spare_capacity.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

/// A user may be unserved for at most `restore_timeout` of this many steady epochs.
constexpr Epoch sliding_window_epochs = 5s / epoch_duration;
/// Each task loads the usage of all beams that its users see.
constexpr std::size_t shortfalls_per_task = 1024;

/// Returns the periods in which `unserved` lasts for over 2 s in a row, or for over 2 s of 5 s that
/// are all in `steady`.
EpochSet find_overdue_periods(const RunContext& context, const EpochSet& unserved,
                              const EpochSet& steady) {
  const Epoch max_count = context.scale_deadline(restore_timeout) / epoch_duration;
  EpochSet periods;
  if (unserved.get_length() <= max_count) return periods;
  for (const EpochSpan span : unserved) {
    if (span.get_length() > max_count) periods.add_span(span);
  }
  for (const EpochSpan steady_span : steady) {
    if (steady_span.get_length() < sliding_window_epochs) continue;
    std::vector<Epoch> epochs;
    for (const EpochSpan span : EpochSet(steady_span) & unserved) {
      for (Epoch epoch = span.start; epoch < span.end; ++epoch) epochs.push_back(epoch);
    }
    for (Epoch index = max_count; index < std::ssize(epochs); ++index) {
      const EpochSpan period = {epochs[index - max_count], epochs[index] + 1};
      if (period.get_length() <= sliding_window_epochs) periods.add_span(period);
    }
  }
  return periods;
}

EpochSet find_steady_epochs(const UserTimeline& user, const std::vector<LinkDrop>& drops) {
  EpochSet events;
  for (const LinkDrop& drop : drops) {
    events.add_span({get_epoch(drop.time), get_epoch(drop.time) + 1});
  }
  const std::vector<PathSegment>& segments = user.channel.get_path().segments;
  for (Fade previous = segments.front().fade; const auto& [epochs, tile, fade] : segments) {
    if (fade.rain_loss_db > previous.rain_loss_db || (fade.blocked && !previous.blocked)) {
      events.add_span({epochs.start, epochs.start + 1});
    }
    previous = fade;
  }
  return EpochSet(user.context.epochs) - events;
}

/// What the spare units of one beam could carry for a user in one epoch.
struct Offer {
  std::int64_t rate_bps = 0;
  BeamId beam;
  Cqi cqi = 0;
  int unit_count = 0;
  /// Those of `unit_count` that lower priorities hold, or lower ranks acquired during the wait.
  int lower_rank_count = 0;
  std::int64_t gateway_bps = no_limit_bps;  ///< What the gateways of its node have spare.
};

/// The best offers of distinct access nodes, in descending order.
using BestOffers = std::array<Offer, max_links_per_user>;

void insert_offer(Offer offer, BestOffers& offers) {
  for (Offer& best : offers) {
    if (offer.rate_bps > best.rate_bps) std::swap(offer, best);
  }
}

class ShortfallCheck {
 public:
  ShortfallCheck(const RunContext& context, SpareCapacity& spare, SpareBackhaul& backhaul,
                 Visibility& visibility, const Shortfall& shortfall)
      : context_(context),
        spare_(spare),
        backhaul_(backhaul),
        shortfall_(shortfall),
        profile_(context.world.get_user(shortfall.user)),
        channel_(context, visibility, shortfall.user, profile_),
        candidates_(channel_.find_candidates()) {}

  /// Returns whether the user was suspended beside enough spare capacity in the last second.
  bool check_waits(ViolationLog& log) {
    EpochSet waiting;
    for (const Wait& wait : shortfall_.waits) waiting.add_span(wait.epochs);
    const EpochSet apparently_unserved = find_enforced_unserved_epochs(waiting, log);
    const EpochSet unobserved = shortfall_.suspended & context_.unobserved_epochs;
    const EpochSet unserved = apparently_unserved - unobserved;
    const EpochSet periods = find_overdue_periods(context_, unserved, shortfall_.steady);
    for (const EpochSpan period : periods) {
      log.add_violation(ViolationKind::unserved_minimum, describe_period(unserved & period));
    }
    for (const EpochSpan period :
         find_overdue_periods(context_, apparently_unserved, shortfall_.steady)) {
      if (!periods.overlaps_span(period)) log.add_exemption(Exemption::unrecorded_users);
    }
    if (context_.has_isolations() || !(waiting - shortfall_.enforced).is_empty()) {
      const EpochSet all_unserved =
          find_unserved_epochs(waiting, /*applies_exemptions=*/false) - unobserved;
      for (const EpochSpan period :
           find_overdue_periods(context_, all_unserved, shortfall_.steady)) {
        if (!periods.overlaps_span(period))
          log.add_exemption(shortfall_.exemptions.find_reason(period));
      }
    }
    return unserved.contains_span(context_.final_epochs) &&
           shortfall_.suspended.overlaps_span(context_.final_epochs);
  }

 private:
  /// Few waits depend on `release_after_map`, so only those that fail without it are judged again.
  EpochSet find_enforced_unserved_epochs(const EpochSet& waiting, ViolationLog& log) {
    const auto find_epochs = [&] {
      return find_unserved_epochs(waiting, /*applies_exemptions=*/true) & shortfall_.enforced;
    };
    EpochSet unserved = find_epochs();
    const EpochSet periods = find_overdue_periods(context_, unserved, shortfall_.steady);
    if (periods.is_empty()) return unserved;
    excludes_announced_units_ = true;
    unserved = find_epochs();
    const EpochSet remaining = find_overdue_periods(context_, unserved, shortfall_.steady);
    for (const EpochSpan period : periods) {
      if (!remaining.overlaps_span(period)) log.add_exemption(Exemption::release_after_map);
    }
    return unserved;
  }

  /// Returns those of `waiting` without a notice or with enough spare capacity.
  EpochSet find_unserved_epochs(const EpochSet& waiting, bool applies_exemptions) {
    EpochSet unserved;
    for (const Wait& wait : shortfall_.waits) {
      for (const EpochSpan suspended : shortfall_.suspended& wait.epochs) {
        for (Epoch epoch = suspended.start; epoch < suspended.end;) {
          const EpochSpan epochs = suspended.clip_to(get_window(epoch));
          for (const BestOffers& offers : find_best_offers(wait, epochs, applies_exemptions)) {
            if (carries_minimum(offers, epoch)) unserved.add_span({epoch, epoch + 1});
            ++epoch;
          }
        }
      }
    }
    return unserved |= waiting - shortfall_.suspended;
  }

  std::uint32_t get_min_rate_bps(Epoch epoch) const {
    return shortfall_.terms.owed_rates_bps.get_value(epoch);
  }

  bool carries_minimum(const BestOffers& offers, Epoch epoch) const {
    std::int64_t rate_bps = 0;
    // The nodes of the parts can have the same gateways.
    std::int64_t gateway_bps = 0;
    for (const Offer& offer :
         std::span(offers).first(shortfall_.terms.get_link_limit(epoch, profile_.terms))) {
      if (offer.rate_bps == 0) break;
      gateway_bps = std::max(gateway_bps, offer.gateway_bps);
      rate_bps = std::min(rate_bps + offer.rate_bps, gateway_bps);
    }
    return rate_bps >= get_min_rate_bps(epoch);
  }

  /// `epochs` are a part of `wait`, within one window.
  EpochVector<BestOffers> find_best_offers(const Wait& wait, EpochSpan epochs,
                                           bool applies_exemptions) {
    EpochVector<BestOffers> best_offers(epochs);
    for (const AccessNodeId node : candidates_) {
      EpochSet operating = EpochSet(epochs) & context_.operating_epochs[to_index(node)];
      if (applies_exemptions) {
        operating = operating - shortfall_.exemptions.get_exempt_epochs(channel_, node);
      }
      std::map<BeamIndex, EpochVector<Cqi>> cqis_by_beam;
      for (const EpochSpan span : operating) {
        channel_.visit_floor_coverage(
            node, span, shortfall_.terms.acknowledged_minimums,
            [&](BeamIndex index, EpochSpan covered, Cqi cqi) {
              if (cqi > 0)
                cqis_by_beam.try_emplace(index, epochs).first->second.add_value(covered, cqi);
            });
      }
      if (cqis_by_beam.empty()) continue;
      EpochVector<Offer> offers(epochs);
      for (const auto& [index, cqis] : cqis_by_beam)
        improve_offers(wait, {node, index}, cqis, offers);
      if (backhaul_.is_limited(node)) limit_offers(wait, node, offers);
      for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
        insert_offer(offers[epoch], best_offers[epoch]);
      }
    }
    return best_offers;
  }

  /// Replaces those of `offers` that `beam` exceeds.
  void improve_offers(const Wait& wait, BeamId beam, const EpochVector<Cqi>& cqis,
                      EpochVector<Offer>& offers) {
    const EpochSpan epochs = offers.get_epochs();
    const Bandwidth bandwidth = context_.network.get_bandwidth(beam.node);
    EpochVector<int> lower_rank_counts(epochs);
    visit_lower_ranks(wait, beam, epochs, [&](const NeededUnits& row, EpochSpan overlap) {
      lower_rank_counts.add_value(overlap, row.unit_count);
    });
    const BeamUsage& usage = spare_.load_usage(beam, epochs.start);
    const EpochVector<int> spare_counts = usage.count_spare_units(epochs, shortfall_.user);
    for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
      const int unit_count = spare_counts[epoch] + lower_rank_counts[epoch] -
                             (excludes_announced_units_ ? usage.get_announced_count(epoch) : 0);
      const std::int64_t rate_bps =
          std::int64_t{get_unit_rate_bps(cqis[epoch], bandwidth)} * unit_count;
      if (rate_bps > offers[epoch].rate_bps) {
        offers[epoch] = {rate_bps, beam, cqis[epoch], unit_count, lower_rank_counts[epoch]};
      }
    }
  }

  /// Lowers `offers` to what the feeder link and the gateways of `node` have spare.
  void limit_offers(const Wait& wait, AccessNodeId node, EpochVector<Offer>& offers) {
    const EpochSpan epochs = offers.get_epochs();
    EpochVector<std::int64_t> needed_bps(epochs);
    for (BeamIndex index = 0; index < static_cast<BeamIndex>(context_.network.get_beam_count(node));
         ++index) {
      visit_lower_ranks(wait, {node, index}, epochs,
                        [&](const NeededUnits& row, EpochSpan overlap) {
                          needed_bps.add_value(overlap, -row.get_rate_bps());
                        });
      for (const NeededUnits& row : spare_.load_usage({node, index}, epochs.start).get_rows()) {
        if (row.rank.user != shortfall_.user) needed_bps.add_value(row.epochs, row.get_rate_bps());
      }
    }
    const int priority =
        std::ranges::min(find_overlapping(shortfall_.ranks, epochs), {}, [](const RankSpan& own) {
          return own.rank.priority;
        }).rank.priority;
    const EpochVector<std::int64_t> gateway_bps =
        backhaul_.compute_gateway_rates(node, epochs, priority);
    for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
      Offer& offer = offers[epoch];
      if (offer.rate_bps == 0) continue;
      const std::int64_t unit_rate_bps =
          get_unit_rate_bps(offer.cqi, context_.network.get_bandwidth(node));
      const auto count_units = [&](std::int64_t limit_bps) {
        return std::max<std::int64_t>(limit_bps - needed_bps[epoch], 0) / unit_rate_bps;
      };
      offer.gateway_bps = count_units(gateway_bps[epoch]) * unit_rate_bps;
      offer.unit_count = static_cast<int>(std::min<std::int64_t>(
          offer.unit_count,
          count_units(std::min(gateway_bps[epoch], backhaul_.get_feeder_bps(node)))));
      offer.rate_bps = offer.unit_count * unit_rate_bps;
    }
  }

  /// Calls `visit(row, overlap)` for the units in `epochs` that users of a lower priority hold, and
  /// those that other lower ranks acquired after the start of `wait`, while `beam` had a signal for
  /// the waiting user.
  template <typename Visitor>
  void visit_lower_ranks(const Wait& wait, BeamId beam, EpochSpan epochs, const Visitor& visit) {
    const EpochSpan range = wait.epochs.clip_to({wait.epochs.start + 1, epochs.end + reuse_epochs});
    const BeamUsage& usage = spare_.load_usage(beam, epochs.start);
    for (const RankSpan& own : find_overlapping(shortfall_.ranks, epochs)) {
      if (own.rank.priority == 0) continue;
      for (const NeededUnits& row : usage.get_rows()) {
        const EpochSpan overlap = row.epochs.clip_to(epochs).clip_to(own.epochs);
        if (row.rank.priority < own.rank.priority && row.rank.user != own.rank.user &&
            !overlap.is_empty())
          visit(row, overlap);
      }
    }
    const auto acquisitions = usage.get_acquisitions(range);
    if (acquisitions.empty()) return;
    const EpochSet signal =
        channel_.get_floor_epochs(beam, 1, range, shortfall_.terms.acknowledged_minimums);
    for (const RankSpan& own : find_overlapping(shortfall_.ranks, epochs)) {
      for (const NeededUnits* row : acquisitions) {
        const EpochSpan overlap = row->epochs.clip_to(epochs).clip_to(own.epochs);
        if (own.rank.priority == row->rank.priority && own.rank.is_higher_than(row->rank) &&
            !overlap.is_empty() && signal.contains(row->acquisition_epoch.value())) {
          visit(*row, overlap);
        }
      }
    }
  }

  std::string describe_offer(const Wait& wait, Epoch epoch, const Offer& offer) {
    std::string text = fmt::format("{}, beam {}: {} units at CQI {}, {} bit/s",
                                   context_.describe_access_node(offer.beam.node), offer.beam.index,
                                   offer.unit_count, offer.cqi, offer.rate_bps);
    std::optional<NeededUnits> last;
    visit_lower_ranks(wait, offer.beam, {epoch, epoch + 1},
                      [&](const NeededUnits& row, EpochSpan) { last = row; });
    if (!last) return text;
    return text +
           fmt::format(", of which lower ranks hold {} units, last user {} ({}) since epoch {}",
                       offer.lower_rank_count, to_index(last->rank.user), describe_rank(last->rank),
                       last->acquisition_epoch.value_or(last->epochs.start));
  }

  const Wait& get_wait(Epoch epoch) const {
    return find_overlapping(shortfall_.waits, {epoch, epoch + 1}).front();
  }

  Violation describe_period(const EpochSet& unserved) {
    const EpochSpan period = {unserved.begin()->start, std::prev(unserved.end())->end};
    const EpochSet with_notice = unserved & shortfall_.suspended;
    const Wait& first_wait = get_wait(period.start);
    Violation violation{
        get_epoch_start(period.start), shortfall_.user, std::nullopt,
        fmt::format(
            "under its minimum of {} bit/s ({}) in {} of epochs [{}, {}): {} without a notice, "
            "{} suspended beside enough spare capacity. Waiting since epoch {} ({})",
            get_min_rate_bps(period.start),
            describe_rank(find_overlapping(shortfall_.ranks, period).front().rank),
            unserved.get_length(), period.start, period.end,
            unserved.get_length() - with_notice.get_length(), with_notice.get_length(),
            first_wait.epochs.start,
            describe_cause(context_, first_wait.cause, first_wait.last_beam))};
    if (with_notice.is_empty()) return violation;
    // The spare capacity at the deadline says more than that of the first, transient epochs.
    const Epoch deadline =
        std::min(period.start + restore_timeout_epochs, std::prev(with_notice.end())->end - 1);
    const Epoch epoch = with_notice.find_run(deadline, 1).value();
    const Wait& wait = get_wait(epoch);
    const BestOffers offers =
        find_best_offers(wait, {epoch, epoch + 1}, /*applies_exemptions=*/true)[epoch];
    std::vector<std::string> parts;
    for (std::int64_t rate_bps = 0; const Offer& offer : offers) {
      if (rate_bps < get_min_rate_bps(epoch)) parts.push_back(describe_offer(wait, epoch, offer));
      rate_bps += offer.rate_bps;
    }
    violation.access_node = offers.front().beam.node;
    violation.explanation += fmt::format(". Spare in epoch {}: {}", epoch, fmt::join(parts, "; "));
    return violation;
  }

  const RunContext& context_;
  SpareCapacity& spare_;
  SpareBackhaul& backhaul_;
  const Shortfall& shortfall_;
  UserProfile profile_;
  UserChannel channel_;
  std::vector<AccessNodeId> candidates_;
  bool excludes_announced_units_ = false;
};

}  // namespace

void collect_shortfall(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                       std::vector<Shortfall>& shortfalls) {
  if (!user.has_minimum()) return;
  const EpochSet lost = get_lost_minimum_epochs(user);
  if (lost.is_empty()) return;
  const EpochSet steady = find_steady_epochs(user, drops);
  const EpochSet periods = find_overdue_periods(user.context, lost, steady);
  std::vector<Wait> waits;
  for (const EpochSpan epochs : lost) {
    if (!periods.overlaps_span(epochs) &&
        !EpochSet(epochs).contains_span(user.context.final_epochs)) {
      continue;
    }
    const Outage outage = attribute_outage(user, epochs);
    waits.push_back({epochs, outage.cause, outage.get_lost_beam()});
  }
  if (waits.empty()) return;
  shortfalls.push_back({user.id, user.admission.terms, std::move(waits), user.admission.ranks,
                        steady, user.suspended, user.enforced, user.exemptions});
}

std::uint64_t check_shortfalls(const RunContext& context, const NeededUnitStore& needed_units,
                               const HeldUnitStore& held_units, std::vector<Shortfall> shortfalls,
                               Threading threading, ViolationLog& log) {
  std::ranges::sort(shortfalls, {}, &Shortfall::user);
  std::uint64_t unserved_count = 0;
  std::mutex mutex;
  run_batches(
      shortfalls.size(), shortfalls_per_task, threading, [&](std::size_t start, std::size_t end) {
        Visibility visibility(context);
        SpareCapacity spare(needed_units);
        SpareBackhaul backhaul(context, held_units);
        ViolationLog task_log;
        std::uint64_t task_unserved_count = 0;
        for (const Shortfall& shortfall : std::span(shortfalls).first(end).subspan(start)) {
          task_unserved_count +=
              ShortfallCheck(context, spare, backhaul, visibility, shortfall).check_waits(task_log);
        }
        const std::scoped_lock lock(mutex);
        unserved_count += task_unserved_count;
        log.merge_log(task_log);
      });
  return unserved_count;
}

}  // namespace skylease::checker
