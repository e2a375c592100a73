// A user's service terms over time. docs/checker-rules.md defines when a change applies.
#pragma once

#include <optional>

#include "checker/containers/step_function.hpp"
#include "core/records.hpp"
#include "radio/uplink.hpp"

namespace skylease::checker {

struct TermsHistory {
  /// The minimum that the network owes. During a change it is the lower one.
  StepFunction<std::uint32_t> owed_rates_bps;
  /// The minimum for which the user may hold floors. During a change it is the higher one.
  StepFunction<std::uint32_t> held_rates_bps;
  /// The minimums that the network owes in each direction.
  StepFunction<DuplexRate> owed_duplex_rates;
  /// The minimum for which the terminal sizes its floors: that of the last acknowledgement.
  StepFunction<PairedMinimum> acknowledged_minimums;
  /// The same from the first map that can reflect the acknowledgement.
  StepFunction<PairedMinimum> mapped_minimums;
  StepFunction<int> link_limits;  ///< 0 where the rows state none.
  std::uint32_t highest_min_rate_bps = 0;
  std::uint32_t highest_min_downlink_bps = 0;
  std::uint32_t accepted_change_count = 0;
  std::uint32_t refused_change_count = 0;
  bool had_dedicated_protection = false;
  bool had_uplink_minimum = false;

  int get_link_limit(Epoch epoch, const ServiceTerms& scenario_terms) const {
    const int limit = link_limits.get_value(epoch);
    return limit > 0 ? limit : scenario_terms.max_links;
  }
};

/// Builds a `TermsHistory` from rows in the order of recording, without late duplicates.
class TermsReplay {
 public:
  void apply_request(const AdmissionRecord& row, bool is_admitted);
  /// A terminal applies the `max_links` of its next request at once, but records it only when it
  /// transmits. The limit is therefore unknown from a release until that row.
  void apply_release(const AdmissionRecord& row);
  void apply_acknowledgement(const AdmissionRecord& row, bool was_admitted);
  /// True if `row` states a lower minimum or priority than the last acknowledgement, and than each
  /// request since.
  bool is_revocation(const AdmissionRecord& row) const;
  /// True if a request from the last acknowledgement to that of `row` can have raised the minimum.
  bool may_have_raised_minimum(const AdmissionRecord& row) const;
  /// Returns the request that `row` acknowledges for the first time, or null.
  const AdmissionRecord* find_request(const AdmissionRecord& row) const;
  std::uint32_t get_highest_min_rate_bps() const { return history_.highest_min_rate_bps; }
  TermsHistory take_history() { return std::move(history_); }

 private:
  struct Release {
    Epoch epoch = 0;
    int link_limit = 0;
  };

  /// True if `row` can have the terms of a request that was undecided when the recording started.
  bool may_state_unrecorded_terms(const AdmissionRecord& row) const;

  TermsHistory history_;
  std::optional<Release> release_;  ///< Until the next request.
  std::uint32_t released_sequence_ = 0;
  std::uint32_t first_request_sequence_ = UINT32_MAX;
  std::optional<AdmissionRecord> acknowledgement_;
  boost::container::small_vector<AdmissionRecord, 1> unacknowledged_requests_;
};

/// True if `row` has a lower minimum or priority than `reference`.
bool has_lower_terms(const AdmissionRecord& row, const AdmissionRecord& reference);

}  // namespace skylease::checker
