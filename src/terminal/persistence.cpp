#include "terminal/persistence.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"

namespace skylease::terminal {

void encode_admission(const Terminal& terminal, wire::StoredAdmission& row) {
  const AdmissionState& admission = terminal.admission;
  row.set_user(to_index(terminal.user));
  row.set_sequence(admission.sequence);
  row.set_phase(to_index(admission.queued_release_time ? Phase::released : admission.phase));
  row.set_reason(to_index(admission.reason));
  row.set_region(to_index(admission.region));
  row.set_is_bound(admission.is_bound);
  row.set_has_queued_request(admission.has_queued_request);
  row.set_min_rate_bps(admission.terms.min_rate_bps);
  row.set_max_links(admission.terms.max_links);
  row.set_dedicated_protection(admission.terms.protection == Protection::dedicated);
  row.set_require_protection(admission.terms.require_protection);
  if (const auto token = admission.get_token()) append_row(*row.mutable_token(), *token);
}

AdmissionState decode_admission(const wire::StoredAdmission& row, const Network& network,
                                UserRange users) {
  const auto tokens = decode_rows<AdmissionToken>(row.token());
  if (!tokens || row.user() - users.first_user >= users.user_count ||
      row.region() >= network.regions.size() || row.phase() > to_index(Phase::released) ||
      row.reason() > to_index(AdmissionReason::commit_timeout) || row.max_links() < 1 ||
      row.max_links() > max_links_per_user) {
    throw InputError(fmt::format("the stored admission of user {} is invalid", row.user()));
  }
  return {.token = tokens->empty() ? AdmissionToken{} : tokens->front(),
          .terms = {row.min_rate_bps(), static_cast<std::uint8_t>(row.max_links()),
                    row.dedicated_protection() ? Protection::dedicated : Protection::shared,
                    row.require_protection()},
          .sequence = row.sequence(),
          .region = to_id<RegionId>(row.region()),
          .phase = to_id<Phase>(row.phase()),
          .reason = to_id<AdmissionReason>(row.reason()),
          .is_bound = row.is_bound(),
          .has_queued_request = row.has_queued_request()};
}

}  // namespace skylease::terminal
