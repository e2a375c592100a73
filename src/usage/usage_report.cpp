#include "usage/usage_report.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

namespace skylease::usage {
namespace {

using customer::OutageCause;
using wire::UsageRecord;

constexpr std::uint64_t rate_sum_bps_per_byte = 8 * (1s / epoch_duration);

/// In ascending order of precedence. An isolated host would blame the access nodes.
enum class Evidence : std::uint8_t { none, outage, host_downtime, service, release };

/// What one source says about some epochs.
struct Claim {
  EpochRange epochs;
  Evidence evidence = Evidence::none;
  OutageCause cause = OutageCause::platform_down;
  const UsageRecord* record = nullptr;  ///< If the source is a SERVICE.

  auto get_precedence() const { return std::pair(evidence, record ? record->assignment() : 0); }
};

class ClaimList {
 public:
  explicit ClaimList(EpochRange bounds) : bounds_(bounds) {}

  void add_claim(Claim claim) {
    claim.epochs = claim.epochs.clip_to(bounds_);
    if (!claim.epochs.is_empty()) claims_.push_back(claim);
  }

  /// Outages count only before `end_of_duty`.
  void add_record(const UsageRecord& record, Epoch end_of_duty) {
    Epoch epoch = record.start_epoch();
    for (int index = 0; index + 2 < record.outages_size(); index += 3) {
      const Epoch start = record.start_epoch() + record.outages(index);
      add_claim({{epoch, start}, Evidence::service, {}, &record});
      epoch = start + record.outages(index + 1);
      const auto cause =
          std::min<std::uint32_t>(record.outages(index + 2), to_index(OutageCause::other));
      add_claim({{start, std::min(epoch, end_of_duty)},
                 Evidence::outage,
                 to_id<OutageCause>(cause),
                 &record});
    }
    add_claim({{epoch, record.end_epoch()}, Evidence::service, {}, &record});
  }

  /// Calls `visit(epochs, claim)` in order of time, with the claim that has precedence.
  template <typename Visitor>
  void resolve_claims(const Visitor& visit) {
    const auto get_start = [](const Claim& claim) { return claim.epochs.start; };
    if (!std::ranges::is_sorted(claims_, {}, get_start))
      std::ranges::stable_sort(claims_, {}, get_start);
    std::vector<const Claim*> active;
    Epoch epoch = bounds_.start;
    for (auto next = claims_.begin(); next != claims_.end() || !active.empty();) {
      if (active.empty()) epoch = next->epochs.start;
      for (; next != claims_.end() && next->epochs.start == epoch; ++next) active.push_back(&*next);
      const Claim& best = *std::ranges::max(active, {}, &Claim::get_precedence);
      const Epoch end = std::min(best.epochs.end, next == claims_.end() ? never : get_start(*next));
      visit(EpochRange{epoch, end}, best);
      epoch = end;
      std::erase_if(active, [&](const Claim* claim) { return claim->epochs.end <= epoch; });
    }
  }

 private:
  EpochRange bounds_;
  std::vector<Claim> claims_;
};

ClaimList list_time_claims(const TerminalRecords& records, const UsageSelection& selection) {
  ClaimList claims(selection.get_epochs());
  std::vector<Downtime> downtimes;
  for (const Downtime& downtime : records.host.get_downtimes()) {
    if (!downtime.epochs.clip_to(selection.get_epochs()).is_empty() &&
        std::ranges::none_of(records.services, std::bind_front(&Downtime::is_refuted_by, downtime)))
      downtimes.push_back(downtime);
  }
  for (const auto& [epochs, obligation] : list_obligations(records, selection.current_epoch)) {
    if (obligation == Obligation::none) continue;
    if (obligation == Obligation::released) {
      claims.add_claim({epochs, Evidence::release});
      continue;
    }
    claims.add_claim({{epochs.start, std::min(epochs.end, selection.current_epoch)}});
    if (obligation == Obligation::uncertain) continue;
    for (const Downtime& downtime : downtimes)
      claims.add_claim({downtime.clip_to_minimum(epochs), Evidence::host_downtime});
  }
  for (const UsageRecord& record : records.services) {
    if (record.has_minimum())
      claims.add_record(record, records.host.find_supersession(record.assignment()));
  }
  return claims;
}

/// Returns the epochs whose bytes count, each with its record, in order of time.
std::vector<Period<const UsageRecord*>> list_byte_sources(const Records& services,
                                                          EpochRange bounds) {
  ClaimList claims(bounds);
  for (const UsageRecord& record : services) claims.add_record(record, never);
  std::vector<Period<const UsageRecord*>> sources;
  claims.resolve_claims([&](EpochRange epochs, const Claim& claim) {
    if (!sources.empty() && sources.back().value == claim.record) {
      sources.back().epochs.end = epochs.end;
    } else {
      sources.push_back({epochs, claim.record});
    }
  });
  return sources;
}

Epoch count_served_epochs(const UsageRecord& record, EpochRange epochs) {
  Epoch count = epochs.end - epochs.start;
  for (int index = 0; index + 2 < record.outages_size(); index += 3) {
    const Epoch start = record.start_epoch() + record.outages(index);
    const EpochRange lost = epochs.clip_to({start, start + record.outages(index + 1)});
    if (!lost.is_empty()) count -= lost.end - lost.start;
  }
  return count;
}

/// Returns the downlink and uplink bytes of `record` before `epoch`. Between two checkpoints, each
/// served epoch has the same share.
std::array<std::uint64_t, 2> count_bytes_before(const UsageRecord& record, Epoch epoch) {
  EpochRange epochs{record.start_epoch(), record.end_epoch()};
  std::array<std::uint64_t, 2> first_sums{};
  std::array last_sums{record.downlink_rate_sum_bps(), record.uplink_rate_sum_bps()};
  for (int index = 0; index + 2 < record.checkpoints_size() && epoch < epochs.end; index += 3) {
    const Epoch checkpoint = record.start_epoch() + static_cast<Epoch>(record.checkpoints(index));
    const std::array sums{record.checkpoints(index + 1), record.checkpoints(index + 2)};
    if (checkpoint > epoch) {
      epochs.end = checkpoint;
      last_sums = sums;
      break;
    }
    epochs.start = checkpoint;
    first_sums = sums;
  }
  double share = epoch >= epochs.end;
  if (epochs.start < epoch && epoch < epochs.end) {
    const Epoch served_count = count_served_epochs(record, epochs);
    share = served_count > 0
                ? static_cast<double>(count_served_epochs(record, {epochs.start, epoch})) /
                      static_cast<double>(served_count)
                : static_cast<double>(epoch - epochs.start) /
                      static_cast<double>(epochs.end - epochs.start);
  }
  const auto interpolate = [&](std::size_t direction) {
    const auto increase = static_cast<double>(last_sums[direction] - first_sums[direction]);
    return (first_sums[direction] + std::llround(share * increase)) / rate_sum_bps_per_byte;
  };
  return {interpolate(0), interpolate(1)};
}

/// Adds time and bytes to the days of the selected memberships.
class UsageBuilder {
 public:
  UsageBuilder(UserId user, const TerminalRecords& records, const UsageSelection& selection)
      : selection_(selection),
        usage_{.user = user, .days = std::vector<UsageTotals>(selection.count_days())} {
    for (const auto& [all_epochs, record] : list_fleet_periods(records)) {
      const EpochRange epochs = all_epochs.clip_to(selection.get_epochs());
      if (!is_selected(*record)) continue;
      if (!std::exchange(usage_.has_records, true) || all_epochs.start < selection.get_epochs().end)
        usage_.fleet = record->fleet();
      if (epochs.is_empty()) continue;
      membership_epochs_.push_back(epochs);
      const std::size_t first_index = get_day_index(epochs.start);
      usage_.memberships.push_back(
          {record->fleet(), first_index,
           std::vector<UsageTotals>(get_day_index(epochs.end - 1) + 1 - first_index)});
    }
    choose_name(records);
  }

  void add_time(EpochRange all_epochs, const Claim& claim) {
    if (claim.evidence == Evidence::release) return;
    const bool is_lost = claim.evidence != Evidence::service && claim.evidence != Evidence::none;
    visit_days(all_epochs, [&](EpochRange epochs, std::size_t membership_index, UsageTotals& day) {
      if (is_lost) add_outage({epochs, claim.cause, membership_index});
      Epoch& counter = is_lost ? day.lost_epochs[to_index(claim.cause)]
                       : claim.evidence == Evidence::service ? day.served_epochs
                                                             : day.unknown_epochs;
      counter += epochs.end - epochs.start;
    });
  }

  void add_bytes(EpochRange all_epochs, const UsageRecord& record) {
    visit_days(all_epochs, [&](EpochRange epochs, std::size_t, UsageTotals& day) {
      const auto first_counts = count_bytes_before(record, epochs.start);
      const auto last_counts = count_bytes_before(record, epochs.end);
      day.downlink_bytes += last_counts[0] - first_counts[0];
      day.uplink_bytes += last_counts[1] - first_counts[1];
    });
  }

  TerminalUsage finish_usage() && {
    for (const Membership& membership : usage_.memberships) {
      for (std::size_t index = membership.first_day_index; const UsageTotals& day : membership.days)
        usage_.days[index++].add_totals(day);
    }
    return std::move(usage_);
  }

 private:
  bool is_selected(const UsageRecord& record) const {
    return selection_.fleet.empty() || record.fleet() == selection_.fleet;
  }

  std::size_t get_day_index(Epoch epoch) const {
    return (selection_.calendar.get_day(epoch) - selection_.first_day).count();
  }

  /// Takes the latest selected record that began by the last day, or else the first one.
  void choose_name(const TerminalRecords& records) {
    const Epoch end_epoch = selection_.get_epochs().end;
    std::optional<std::pair<bool, Epoch>> best_rank;
    for (const Records* const list : {&records.changes, &records.services}) {
      for (const UsageRecord& record : *list) {
        const bool has_begun = record.start_epoch() < end_epoch;
        const std::pair rank(has_begun, has_begun ? record.end_epoch() : -record.start_epoch());
        if (!is_selected(record) || (best_rank && rank < *best_rank)) continue;
        best_rank = rank;
        usage_.name = record.name();
      }
    }
  }

  /// Calls `visit(epochs, membership_index, totals)` for each selected day and membership.
  void visit_days(EpochRange all_epochs, const auto& visit) {
    for (auto next =
             std::ranges::upper_bound(membership_epochs_, all_epochs.start, {}, &EpochRange::end);
         next != membership_epochs_.end() && next->start < all_epochs.end; ++next) {
      const std::size_t index = next - membership_epochs_.begin();
      Membership& membership = usage_.memberships[index];
      for (EpochRange rest = all_epochs.clip_to(*next); !rest.is_empty();) {
        const Epoch end = std::min(rest.end, selection_.calendar.get_next_day_epoch(rest.start));
        visit(EpochRange{rest.start, end}, index,
              membership.days[get_day_index(rest.start) - membership.first_day_index]);
        rest.start = end;
      }
    }
  }

  void add_outage(const Outage& outage) {
    if (Outage* const last = usage_.outages.empty() ? nullptr : &usage_.outages.back();
        last && last->epochs.end == outage.epochs.start && last->cause == outage.cause &&
        last->membership_index == outage.membership_index) {
      last->epochs.end = outage.epochs.end;
    } else {
      usage_.outages.push_back(outage);
    }
  }

  const UsageSelection& selection_;
  TerminalUsage usage_;
  std::vector<EpochRange> membership_epochs_;  ///< One for each of `usage_.memberships`.
};

}  // namespace

void UsageTotals::add_totals(const UsageTotals& other) {
  served_epochs += other.served_epochs;
  unknown_epochs += other.unknown_epochs;
  std::ranges::transform(lost_epochs, other.lost_epochs, lost_epochs.begin(), std::plus());
  downlink_bytes += other.downlink_bytes;
  uplink_bytes += other.uplink_bytes;
}

Epoch UsageTotals::count_lost_epochs() const {
  return std::reduce(lost_epochs.begin(), lost_epochs.end());
}

std::optional<double> UsageTotals::get_availability() const {
  const Epoch known_epochs = served_epochs + count_lost_epochs();
  if (known_epochs == 0) return std::nullopt;
  return static_cast<double>(served_epochs) / static_cast<double>(known_epochs);
}

UsageTotals sum_totals(const std::vector<UsageTotals>& days) {
  UsageTotals totals;
  for (const UsageTotals& day : days) totals.add_totals(day);
  return totals;
}

TerminalUsage summarize_usage(UserId user, const TerminalRecords& records,
                              const UsageSelection& selection) {
  UsageBuilder builder(user, records, selection);
  list_time_claims(records, selection)
      .resolve_claims(std::bind_front(&UsageBuilder::add_time, &builder));
  for (const auto& [epochs, record] : list_byte_sources(records.services, selection.get_epochs()))
    builder.add_bytes(epochs, *record);
  return std::move(builder).finish_usage();
}

TerminalUsage UsageReader::read_terminal(UserId user, TerminalHostId host) {
  if (!hosts_.contains(host)) hosts_.try_emplace(host, store_.read_host_records(host), recoveries_);
  const auto [start, end] = selection_.get_epochs();
  return summarize_usage(user,
                         {store_.read_service(user, start, end),
                          store_.read_changes(user, start, end), recoveries_, hosts_.at(host)},
                         selection_);
}

}  // namespace skylease::usage
