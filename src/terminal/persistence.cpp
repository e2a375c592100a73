#include "terminal/persistence.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"

namespace skylease::terminal {
namespace {

/// Returns no terms if they are invalid.
std::vector<ServiceTerms> decode_terms(const wire::StoredAdmission& row) {
  if (!row.terms().empty())
    return decode_rows<ServiceTerms>(row.terms()).value_or(std::vector<ServiceTerms>());
  if (row.max_links() < 1 || row.max_links() > max_links_per_user) return {};
  return {{row.min_rate_bps(), static_cast<std::uint8_t>(row.max_links()),
           row.dedicated_protection() ? Protection::dedicated : Protection::shared,
           row.require_protection()}};
}

}  // namespace

void encode_admission(const Terminal& terminal, wire::StoredAdmission& row) {
  const AdmissionState& admission = terminal.admission;
  row.set_user(to_index(terminal.user));
  row.set_sequence(admission.sequence);
  row.set_phase(to_index(admission.phase));
  // A restart repeats a refused request, so it needs no reason that no region has stated.
  if (admission.reason != AdmissionReason::overloaded) row.set_reason(to_index(admission.reason));
  row.set_region(to_index(admission.region));
  row.set_is_bound(admission.is_bound);
  row.set_has_queued_request(admission.has_queued_request);
  append_row(*row.mutable_terms(), admission.terms);
  if (admission.is_changing) append_row(*row.mutable_terms(), admission.requested_terms);
  row.set_change_refusal(to_index(admission.change_refusal));
  if (const auto token = admission.get_token()) append_row(*row.mutable_token(), *token);
  if (admission.terms.min_rate_bps == 0) return;
  row.set_crossing_epoch(admission.crossing_epoch);
  row.set_entry_epoch(admission.entry_epoch);
}

AdmissionState decode_admission(const wire::StoredAdmission& row) {
  const auto tokens = decode_rows<AdmissionToken>(row.token());
  const std::vector<ServiceTerms> terms = decode_terms(row);
  if (!tokens || terms.empty() || row.phase() > to_index(Phase::released) ||
      std::max(row.reason(), row.change_refusal()) > to_index(AdmissionReason::commit_timeout)) {
    throw InputError(fmt::format("the stored admission of user {} is invalid", row.user()));
  }
  return {.token = tokens->empty() ? AdmissionToken{} : tokens->front(),
          .terms = terms.front(),
          .requested_terms = terms.back(),
          .crossing_epoch = row.crossing_epoch(),
          .entry_epoch = row.entry_epoch(),
          .sequence = row.sequence(),
          .region = to_id<RegionId>(row.region()),
          .phase = to_id<Phase>(row.phase()),
          .reason = to_id<AdmissionReason>(row.reason()),
          .change_refusal = to_id<AdmissionReason>(row.change_refusal()),
          .acknowledged_change_refusal = to_id<AdmissionReason>(row.change_refusal()),
          .is_changing = terms.size() > 1,
          .is_bound = row.is_bound(),
          .has_queued_request = row.has_queued_request()};
}

AdmissionState decode_admission(const wire::StoredAdmission& row, const Network& network,
                                UserRange users) {
  if (row.user() - users.first_user >= users.user_count)
    throw InputError(fmt::format("the stored admission of user {} is of another host", row.user()));
  AdmissionState admission = decode_admission(row);
  // A `recover` of region 0 can have lost the split that added the region.
  if (row.region() >= network.regions.size()) admission.region = {};
  return admission;
}

}  // namespace skylease::terminal
