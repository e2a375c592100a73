#include "usage/usage_report.hpp"

#include <algorithm>
#include <limits>
#include <numeric>

namespace skylease::usage {
namespace {

using customer::OutageCause;
using wire::UsageRecord;

constexpr Epoch never = std::numeric_limits<Epoch>::max();
constexpr std::uint64_t rate_sum_bps_per_byte = 8 * (1s / epoch_duration);
/// Of a launcher's last stored time. That of an older directory can be earlier by any amount.
constexpr Epoch max_stop_time_error_epochs = 2s / epoch_duration;

/// In ascending order of precedence. An isolated host would blame the access nodes.
enum class Evidence : std::uint8_t { none, outage, host_downtime, service };

/// What one source says about some epochs in which a minimum was owed.
struct Claim {
  EpochRange epochs;
  Evidence evidence = Evidence::none;
  OutageCause cause = OutageCause::platform_down;
  const UsageRecord* record = nullptr;  ///< For the fleet and the name.
};

class ClaimList {
 public:
  explicit ClaimList(EpochRange bounds) : bounds_(bounds) {}

  void add_claim(Claim claim) {
    claim.epochs = {std::max(claim.epochs.start, bounds_.start),
                    std::min(claim.epochs.end, bounds_.end)};
    if (claim.epochs.start < claim.epochs.end) claims_.push_back(claim);
  }

  /// Outages count only before `end_of_duty`.
  void add_record(const UsageRecord& record, Epoch end_of_duty, const HostTimeline& host) {
    add_downtimes({record.start_epoch(), std::min(record.end_epoch(), end_of_duty)}, record, host);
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

  /// Adds time without a record, which follows `record` and in which the minimum was owed.
  void add_gap(EpochRange gap, const UsageRecord& record, const HostTimeline& host) {
    if (gap.start >= gap.end) return;
    add_claim({gap, Evidence::none, {}, &record});
    add_downtimes(gap, record, host);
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
      const Claim& best = *std::ranges::max(active, {}, &Claim::evidence);
      const Epoch end = std::min(best.epochs.end, next == claims_.end() ? never : get_start(*next));
      visit(EpochRange{epoch, end}, best);
      epoch = end;
      std::erase_if(active, [&](const Claim* claim) { return claim->epochs.end <= epoch; });
    }
  }

 private:
  void add_downtimes(EpochRange epochs, const UsageRecord& record, const HostTimeline& host) {
    for (const auto [downtime, refutation_epoch] : host.get_downtimes()) {
      if (record.end_epoch() > refutation_epoch) continue;
      add_claim({{std::max(downtime.start, epochs.start), std::min(downtime.end, epochs.end)},
                 Evidence::host_downtime,
                 OutageCause::platform_down,
                 &record});
    }
  }

  EpochRange bounds_;
  std::vector<Claim> claims_;
};

ClaimList list_claims(const Records& records, const HostTimeline& host,
                      const UsageSelection& selection) {
  ClaimList claims(selection.get_epochs());
  const UsageRecord* previous = nullptr;  // Of those that had the duty.
  const auto add_gap_before = [&](Epoch epoch, bool had_minimum) {
    if (!previous || !previous->has_minimum()) return;
    const Epoch end_of_duty = host.find_supersession(previous->assignment());
    if (previous->has_ended_minimum() && previous->end_epoch() < end_of_duty) return;
    const Epoch start = std::min(previous->end_epoch(), end_of_duty);
    if (had_minimum) return claims.add_gap({start, epoch}, *previous, host);
    // A minimum that the next tenure does not mention was released at an unknown time before it,
    // possibly before the downtime. A recent tenure can still mention it.
    if (!host.is_next_tenure_unreported(previous->start_epoch(), selection.current_epoch))
      epoch = std::min(epoch, host.find_next_tenure(previous->start_epoch()));
    claims.add_claim({{start, epoch}, Evidence::none, {}, previous});
  };
  for (const UsageRecord& record : records) {
    const Epoch end_of_duty = host.find_supersession(record.assignment());
    if (record.start_epoch() < end_of_duty) {
      add_gap_before(record.start_epoch(), record.had_minimum_before());
      previous = &record;
    }
    if (record.has_minimum()) claims.add_record(record, end_of_duty, host);
  }
  add_gap_before(selection.current_epoch, /*had_minimum=*/false);
  return claims;
}

void add_outage(EpochRange epochs, OutageCause cause, std::vector<Outage>& outages) {
  if (!outages.empty() && outages.back().epochs.end == epochs.start &&
      outages.back().cause == cause) {
    outages.back().epochs.end = epochs.end;
  } else {
    outages.push_back({epochs, cause});
  }
}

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

UsageTotals TerminalUsage::sum_days() const {
  UsageTotals totals;
  for (const UsageTotals& day : days) totals.add_totals(day);
  return totals;
}

HostTimeline::HostTimeline(Records records) {
  std::ranges::sort(records, {}, [](const UsageRecord& record) {
    return std::pair(record.end_epoch(), record.assignment());
  });
  tenures_.push_back({std::numeric_limits<Epoch>::min(), 0});
  for (const UsageRecord& record : records) {
    if (record.kind() != UsageRecord::TENURE || record.assignment() < tenures_.back().assignment)
      continue;
    tenures_.push_back({record.end_epoch(), record.assignment(), record.reported_epoch()});
    downtimes_.push_back({{record.start_epoch(), record.end_epoch()}, never});
  }
  for (const UsageRecord& record : records) {
    if (record.kind() != UsageRecord::DOWNTIME) continue;
    for (auto tenure = std::prev(
             std::ranges::upper_bound(tenures_, record.start_epoch(), {}, &Tenure::first_epoch));
         tenure != tenures_.end() && tenure->first_epoch < record.end_epoch(); ++tenure) {
      if (get_assigned_index(tenure->assignment) != record.assignment()) continue;
      downtimes_.push_back({{std::max(record.start_epoch(), tenure->first_epoch),
                             std::min(record.end_epoch(), find_next_tenure(tenure->first_epoch))},
                            record.start_epoch() + max_stop_time_error_epochs});
    }
  }
}

Epoch HostTimeline::find_supersession(Assignment assignment) const {
  const auto next = std::ranges::upper_bound(tenures_, assignment, {}, &Tenure::assignment);
  return next == tenures_.end() ? never : next->first_epoch;
}

Epoch HostTimeline::find_next_tenure(Epoch epoch) const {
  const auto next = std::ranges::upper_bound(tenures_, epoch, {}, &Tenure::first_epoch);
  return next == tenures_.end() ? never : next->first_epoch;
}

bool HostTimeline::is_next_tenure_unreported(Epoch epoch, Epoch current_epoch) const {
  const auto next = std::ranges::upper_bound(tenures_, epoch, {}, &Tenure::first_epoch);
  return next != tenures_.end() && current_epoch < next->reported_epoch;
}

TerminalUsage summarize_usage(UserId user, const Records& records, const HostTimeline& host,
                              const UsageSelection& selection) {
  TerminalUsage usage{.user = user, .days = std::vector<UsageTotals>(selection.count_days())};
  const auto is_selected = [&](const UsageRecord& record) {
    return selection.fleet.empty() || record.fleet() == selection.fleet;
  };
  const auto get_day = [&](Epoch epoch) -> UsageTotals& {
    return usage.days[(selection.calendar.get_day(epoch) - selection.first_day).count()];
  };
  const EpochRange bounds = selection.get_epochs();
  for (const UsageRecord& record : records) {
    if (!is_selected(record)) continue;
    if (std::exchange(usage.has_records, true) && record.start_epoch() >= bounds.end) continue;
    usage.name = record.name();
    usage.fleet = record.fleet();
    if (record.start_epoch() < bounds.start || record.start_epoch() >= bounds.end) continue;
    // No two instances have units for one user in one epoch, so their bytes add up.
    UsageTotals& day = get_day(record.start_epoch());
    day.downlink_bytes += record.downlink_rate_sum_bps() / rate_sum_bps_per_byte;
    day.uplink_bytes += record.uplink_rate_sum_bps() / rate_sum_bps_per_byte;
  }
  list_claims(records, host, selection).resolve_claims([&](EpochRange epochs, const Claim& claim) {
    if (!is_selected(*claim.record)) return;
    const bool is_lost = claim.evidence != Evidence::service && claim.evidence != Evidence::none;
    if (is_lost) add_outage(epochs, claim.cause, usage.outages);
    while (epochs.start < epochs.end) {
      UsageTotals& day = get_day(epochs.start);
      Epoch& counter = is_lost ? day.lost_epochs[to_index(claim.cause)]
                       : claim.evidence == Evidence::service ? day.served_epochs
                                                             : day.unknown_epochs;
      const Epoch end = std::min(epochs.end, selection.calendar.get_next_day_epoch(epochs.start));
      counter += end - std::exchange(epochs.start, end);
    }
  });
  return usage;
}

TerminalUsage UsageReader::read_terminal(UserId user, TerminalHostId host) {
  if (!hosts_.contains(host)) hosts_.emplace(host, store_.read_host_records(host));
  const auto [start, end] = selection_.get_epochs();
  return summarize_usage(user, store_.read_service(user, start, end), hosts_.at(host), selection_);
}

}  // namespace skylease::usage
