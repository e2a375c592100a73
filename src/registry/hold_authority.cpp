#include "registry/hold_authority.hpp"

#include "raft/host.hpp"

namespace skylease::registry {
namespace {

/// A shorter run ends within the orbit for which its minimums were admitted.
constexpr Duration min_monitored_run_duration = 1h;
/// While holds are requested, quotes and bookings get one slice in this time.
constexpr Epoch max_slice_delay_epochs = 1;
/// Leaves room for one more row, and for the other fields of a Raft entry.
constexpr std::size_t change_budget_bytes = raft::max_entry_bytes - 192;

}  // namespace

HoldAuthority::HoldAuthority(const Network& network, const Tunables& tunables, Time run_end,
                             Term term, bool is_complete, RouteSource routes)
    : network_(network),
      monitors_shortfalls_(run_end >= min_monitored_run_duration),
      term_(term),
      is_complete_(is_complete),
      charges_(network, tunables, {run_end}, std::move(routes)) {}

void HoldAuthority::apply_report(const RegionReport& report) {
  const RegionId region = report.region;
  auto& serials = request_serials_[region];
  if (report.number == 0) {
    serials.clear();
    charges_.begin_ledger(region);
  }
  for (const LedgerEntry& entry : report.charges) {
    serials.erase(entry.user);
    charges_.apply_report(region, entry, /*accepts_any_departure=*/!is_complete_);
  }
  if (report.completes_ledger) {
    charges_.complete_ledger(region);
    read_regions_.insert(region);
  }
  for (const LedgerEntry& departure : report.answered_inquiries) charges_.end_departure(departure);
  for (const LedgerEntry& entry : report.requests) {
    serials[entry.user] = ++last_serial_;
    requests_.push_back({region, entry, last_serial_, static_cast<std::uint32_t>(report.number)});
  }
}

std::vector<RegionId> HoldAuthority::list_unread_regions(Epoch epoch) const {
  std::vector<RegionId> regions;
  for (std::size_t index = 0; !is_complete_ && index < network_.regions.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    if (network_.regions[index].can_have_users(epoch) && !read_regions_.contains(region))
      regions.push_back(region);
  }
  return regions;
}

bool HoldAuthority::decide_requests(std::span<const RegionId> unread_regions, HoldBatch& batch) {
  std::erase_if(requests_, [this](const Request& request) {
    const auto& serials = request_serials_[request.region];
    const auto found = serials.find(request.entry.user);
    return found == serials.end() || found->second != request.serial;
  });
  std::vector<std::pair<RegionId, LedgerEntry>> entries;
  std::vector<const Request*> evaluated_requests;
  for (const Request& request : requests_) {
    if (std::ranges::any_of(unread_regions, [&](RegionId region) {
          return region == request.region || reach_.is_near_region(request.entry.tile, region);
        })) {
      continue;
    }
    entries.emplace_back(request.region, request.entry);
    evaluated_requests.push_back(&request);
  }
  if (entries.empty()) return true;
  bool has_deferred_refusal = false;
  const auto verdicts = charges_.admit_requests(entries, epoch_);
  for (std::size_t index = 0; index < verdicts.size(); ++index) {
    const std::optional<AdmissionVerdict>& verdict = verdicts[index];
    batch.has_undecided_requests |= !verdict;
    if (!verdict) continue;
    if (!verdict->admitted && charges_.has_uncommitted_replacement()) {
      has_deferred_refusal = true;
      continue;
    }
    const Request& request = *evaluated_requests[index];
    request_serials_[request.region].erase(request.entry.user);
    if (verdict->bottleneck.kind != BottleneckKind::none)
      batch.refusals.push_back({request.entry.user, request.entry.sequence, verdict->bottleneck});
    batch.results[request.region].verdicts.push_back({request.entry.user, request.call_number,
                                                      verdict->admitted, verdict->reason,
                                                      charges_.find_booked_epoch(request.entry)});
  }
  return !has_deferred_refusal;
}

void HoldAuthority::encode_changes(HoldBatch& batch) {
  for (const auto& [region, entries] : charges_.take_changes()) {
    wire::ChargeChanges changes;
    changes.set_region(to_index(region));
    split_rows(
        entries, *changes.mutable_charges(), [&] { batch.changes.push_back(changes); },
        change_budget_bytes);
  }
  if (is_complete_ && !std::exchange(has_stated_completeness_, true))
    batch.changes.emplace_back().set_complete_term(term_);
}

void HoldAuthority::run_batch(HoldBatch& batch) {
  if (std::exchange(network_revision_, network_.revision) != network_.revision)
    reach_.handle_network_change();
  const bool is_periodic = batch.epoch > epoch_;
  epoch_ = std::max(epoch_, batch.epoch);
  CapacityForecast& forecast = charges_.get_forecast();
  while (!is_cancelled_ && !forecast.is_window_complete()) charges_.advance_epoch(epoch_);
  if (is_cancelled_) return;
  charges_.advance_bookings(epoch_);
  apply_booking_rows(batch.bookings, charges_);
  charges_.inherit_charges(std::exchange(batch.inherited_charges, {}));
  for (const RegionReport& report : batch.reports) apply_report(report);
  for (const RegionReport& report : batch.reports) {
    if (report.accepts_inquiries && batch.results[report.region].inquiries.empty())
      charges_.list_departures(report.region, batch.results[report.region].inquiries);
  }
  const std::vector<RegionId> unread_regions = list_unread_regions(epoch_);
  is_complete_ = unread_regions.empty();
  // A further replacement would defer the refusal again.
  const bool allows_replacements = decide_requests(unread_regions, batch);
  const bool has_requests = !requests_.empty();
  // A verdict is sent when its task ends, so quotes yield to it, though not for ever.
  const bool yields = has_requests && epoch_ < last_slice_epoch_ + max_slice_delay_epochs;
  if (is_complete_ && allows_replacements && !yields) {
    decide_booking_requests(batch.bookings, charges_, epoch_);
    last_slice_epoch_ = epoch_;
  }
  encode_changes(batch);
  batch.unread_ledger_count = unread_regions.size();
  batch.charged_rate_bps = charges_.get_charged_rate_bps();
  batch.booked_rate_bps = charges_.get_booked_rate_bps();
  if (!is_periodic) return;
  charges_.advance_epoch(epoch_);
  if (monitors_shortfalls_ && is_complete_) batch.shortfalls = forecast.monitor_shortfalls();
}

}  // namespace skylease::registry
