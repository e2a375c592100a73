#pragma once

#include <atomic>
#include <deque>

#include "core/node.hpp"
#include "forecast/borders.hpp"
#include "protocol/charge_calls.pb.h"
#include "registry/booking_batch.hpp"
#include "registry/bottleneck_table.hpp"
#include "registry/charged_forecast.hpp"

namespace skylease::registry {

/// A `wire::ChargeCall` of a region's current session.
struct RegionReport {
  RegionId region{};
  std::uint64_t number = 0;
  std::vector<LedgerEntry> charges;
  std::vector<LedgerEntry> requests;
  std::vector<LedgerEntry> answered_inquiries;
  bool completes_ledger = false;
  bool accepts_inquiries = false;
};

/// The input and the results of one background task.
struct HoldBatch {
  struct RegionResult {
    std::vector<HoldVerdict> verdicts;
    std::vector<LedgerEntry> inquiries;
  };

  Epoch epoch = 0;
  std::vector<std::pair<RegionId, LedgerEntry>> inherited_charges;
  std::vector<RegionReport> reports;
  BookingBatch bookings;

  /// They must be committed before any of `results` is sent.
  std::vector<wire::ChargeChanges> changes;
  std::map<RegionId, RegionResult> results;
  std::vector<CapacityRefusal> refusals;
  bool has_undecided_requests = false;
  std::size_t unread_ledger_count = 0;
  std::uint64_t charged_rate_bps = 0;
  std::uint64_t booked_rate_bps = 0;
  std::optional<std::vector<Shortfall>> shortfalls;
};

/// Decides the holds of one term. All calls but `cancel_work` run in background tasks.
class HoldAuthority {
 public:
  /// `is_complete`: the inherited charges include every admitted minimum.
  HoldAuthority(const Network& network, const Tunables& tunables, Time run_end, Term term,
                bool is_complete, RouteSource routes = {});

  void run_batch(HoldBatch& batch);
  void cancel_work() { is_cancelled_ = true; }

 private:
  struct Request {
    RegionId region{};
    LedgerEntry entry;
    std::uint64_t serial = 0;
    std::uint32_t call_number = 0;
  };

  void apply_report(const RegionReport& report);
  /// Returns the regions whose minimums the forecast can lack.
  std::vector<RegionId> list_unread_regions(Epoch epoch) const;
  /// Returns false if a refusal waits for the outcome of a booking's replacement.
  bool decide_requests(std::span<const RegionId> unread_regions, HoldBatch& batch);
  void encode_changes(HoldBatch& batch);

  const Network& network_;
  const bool monitors_shortfalls_;
  const Term term_;
  bool is_complete_;
  bool has_stated_completeness_ = false;
  std::atomic<bool> is_cancelled_ = false;
  ChargedForecast charges_;
  forecast::BeamReach reach_{network_};
  std::uint32_t network_revision_ = network_.revision;
  std::set<RegionId> read_regions_;
  Epoch epoch_ = std::numeric_limits<Epoch>::min();
  Epoch last_slice_epoch_ = std::numeric_limits<Epoch>::min();  ///< Of quotes and bookings.
  /// In order of arrival. One whose serial is not in `request_serials_` was cancelled.
  std::vector<Request> requests_;
  std::map<RegionId, boost::unordered_flat_map<UserId, std::uint64_t>> request_serials_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace skylease::registry
