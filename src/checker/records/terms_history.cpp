#include "checker/records/terms_history.hpp"

#include <functional>
#include <utility>

#include "checker/records/rank.hpp"

namespace skylease::checker {
namespace {

std::uint32_t get_lower(std::uint32_t first, std::uint32_t second) {
  return std::min(first, second);
}

DuplexRate get_lower(DuplexRate first, DuplexRate second) {
  return {std::min(first.downlink_bps, second.downlink_bps),
          std::min(first.uplink_bps, second.uplink_bps)};
}

DuplexRate get_duplex_minimum(const AdmissionRecord& row) { return row.get_rates().clamp_rate({}); }

template <typename Value>
void lower_values(StepFunction<Value>& function, Epoch epoch, Value limit) {
  function.transform_values(epoch, [&](Value value) { return get_lower(value, limit); });
}

template <typename Value>
void raise_values(StepFunction<Value>& function, Epoch epoch, Value limit) {
  function.transform_values(epoch, [&](Value value) { return std::max(value, limit); });
}

auto tie_terms(const AdmissionRecord& row) {
  return std::tie(row.min_rate_bps, row.max_rate_bps, row.priority, row.weight, row.max_links,
                  row.protection, row.rates);
}

}  // namespace

bool has_lower_terms(const AdmissionRecord& row, const AdmissionRecord& reference) {
  const DuplexRate minimum = get_duplex_minimum(reference);
  return get_lower(get_duplex_minimum(row), minimum) != minimum ||
         row.priority < reference.priority;
}

void TermsReplay::apply_request(const AdmissionRecord& row, bool is_admitted) {
  if (find_request(row)) return;
  unacknowledged_requests_.push_back(row);
  first_request_sequence_ = std::min(first_request_sequence_, row.sequence);
  if (const std::optional<Release> release = std::exchange(release_, std::nullopt);
      release && row.sequence == released_sequence_ + 1) {
    history_.link_limits.set_values(release->epoch,
                                    std::max<int>(release->link_limit, row.max_links));
  }
  if (is_admitted) {
    lower_values(history_.owed_rates_bps, get_epoch(row.time) + 1, row.min_rate_bps);
    lower_values(history_.owed_duplex_rates, get_epoch(row.time) + 1, get_duplex_minimum(row));
  } else if (acknowledgement_ || unacknowledged_requests_.size() > 1 ||
             history_.link_limits.get_steps().size() > 1) {
    raise_values<int>(history_.link_limits, get_epoch(row.time), row.max_links);
    history_.link_limits.set_values(get_epoch(row.time) + change_delay_epochs, row.max_links);
  } else {
    history_.link_limits = StepFunction<int>(row.max_links);
  }
}

void TermsReplay::apply_release(const AdmissionRecord& row) {
  if (row.max_links == 0) return;
  const Epoch epoch = get_epoch(row.time);
  released_sequence_ = row.sequence;
  release_ = {epoch, history_.link_limits.get_value(epoch)};
  history_.link_limits.set_values(epoch, max_links_per_user);
}

void TermsReplay::apply_acknowledgement(const AdmissionRecord& row, bool was_admitted) {
  if (was_admitted && acknowledgement_ && row.sequence > acknowledgement_->sequence &&
      find_request(row)) {
    history_.accepted_change_count += tie_terms(row) != tie_terms(*acknowledgement_);
    history_.refused_change_count += row.change_refusal != AdmissionReason::none;
  }
  auto& requests = unacknowledged_requests_;
  requests.erase(
      std::remove_if(requests.begin(), requests.end(),
                     [&](const auto& request) { return request.sequence <= row.sequence; }),
      requests.end());
  const Epoch epoch = get_epoch(row.time);
  const PairedMinimum minimum{row.min_rate_bps, row.rates.min_uplink_bps};
  if (!std::exchange(acknowledgement_, row)) {
    history_.owed_rates_bps = history_.held_rates_bps = StepFunction(row.min_rate_bps);
    history_.owed_duplex_rates = StepFunction(get_duplex_minimum(row));
    history_.acknowledged_minimums = history_.mapped_minimums = StepFunction(minimum);
    if (history_.link_limits.get_value(epoch) == 0)
      history_.link_limits = StepFunction<int>(row.max_links);
  }
  history_.highest_min_rate_bps = std::max(history_.highest_min_rate_bps, row.min_rate_bps);
  history_.highest_min_downlink_bps =
      std::max(history_.highest_min_downlink_bps, row.get_rates().min_downlink_bps);
  history_.had_dedicated_protection |= row.protection == Protection::dedicated;
  history_.had_uplink_minimum |= minimum.uplink_bps > 0;
  history_.acknowledged_minimums.set_values(epoch, minimum);
  history_.mapped_minimums.set_values(epoch + rank_delay_epochs, minimum);

  const Epoch end_epoch = epoch + change_delay_epochs;
  const auto update_owed_rates = [&](auto& owed_rates, auto get_minimum) {
    auto owed = get_minimum(row);
    for (const AdmissionRecord& request : requests) owed = get_lower(owed, get_minimum(request));
    lower_values(owed_rates, epoch + 1, owed);
    owed_rates.set_values(was_admitted ? end_epoch : epoch, owed);
  };
  update_owed_rates(history_.owed_rates_bps, std::mem_fn(&AdmissionRecord::min_rate_bps));
  update_owed_rates(history_.owed_duplex_rates, get_duplex_minimum);
  raise_values(history_.held_rates_bps, epoch, row.min_rate_bps);
  history_.held_rates_bps.set_values(end_epoch, row.min_rate_bps);
  if (row.sequence < released_sequence_) return;  // The terminal ignores these terms.
  raise_values<int>(history_.link_limits, epoch, row.max_links);
  history_.link_limits.set_values(end_epoch, row.max_links);
}

bool TermsReplay::is_revocation(const AdmissionRecord& row) const {
  return acknowledgement_ && has_lower_terms(row, *acknowledgement_) &&
         !may_state_unrecorded_terms(row) &&
         std::ranges::all_of(unacknowledged_requests_, [&](const AdmissionRecord& request) {
           return request.sequence > row.sequence || has_lower_terms(row, request);
         });
}

bool TermsReplay::may_have_raised_minimum(const AdmissionRecord& row) const {
  if (!acknowledgement_) return true;
  if (row.sequence > acknowledgement_->sequence &&
      acknowledgement_->sequence + 1 < first_request_sequence_) {
    return true;
  }
  const AdmissionRecord* previous = &*acknowledgement_;
  const auto exceeds_previous = [&](const AdmissionRecord& next) {
    return next.min_rate_bps > previous->min_rate_bps ||
           next.rates.min_uplink_bps > previous->rates.min_uplink_bps;
  };
  for (const AdmissionRecord& request : unacknowledged_requests_) {
    if (request.sequence >= row.sequence) continue;
    if (exceeds_previous(request)) return true;
    previous = &request;
  }
  return exceeds_previous(row);
}

bool TermsReplay::may_state_unrecorded_terms(const AdmissionRecord& row) const {
  const std::uint32_t next_sequence = acknowledgement_.value().sequence + 1;
  // A refused change leaves the terms of an earlier request in force.
  return next_sequence < first_request_sequence_ && row.sequence >= next_sequence &&
         (row.sequence < first_request_sequence_ || row.change_refusal != AdmissionReason::none);
}

const AdmissionRecord* TermsReplay::find_request(const AdmissionRecord& row) const {
  const auto request =
      std::ranges::find(unacknowledged_requests_, row.sequence, &AdmissionRecord::sequence);
  return request == unacknowledged_requests_.end() ? nullptr : &*request;
}

}  // namespace skylease::checker
