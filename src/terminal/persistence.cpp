#include "terminal/persistence.hpp"

#include <fmt/format.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "core/errors.hpp"
#include "terminal/persistence.pb.h"

namespace skylease::terminal {
namespace {

constexpr std::uint32_t format_version = 1;
/// More sequence numbers than a terminal uses between two saves of its state.
constexpr std::uint32_t sequence_gap = 1024;

struct StoredAdmission {
  boost::endian::little_uint32_t sequence;
  boost::endian::little_uint32_t min_rate_bps;
  boost::endian::little_uint16_t region;
  Phase phase;
  AdmissionReason reason;
  Protection protection;
  std::uint8_t require_protection;
  std::uint8_t max_links;
  std::uint8_t was_transmitted;
};
static_assert(sizeof(StoredAdmission) == 16);

StoredAdmission encode_admission(const AdmissionState& admission) {
  const ServiceTerms& terms = admission.terms;
  return {.sequence = admission.sequence,
          .min_rate_bps = terms.min_rate_bps,
          .region = static_cast<std::uint16_t>(admission.region),
          .phase = admission.phase,
          .reason = admission.reason,
          .protection = terms.protection,
          .require_protection = terms.require_protection,
          .max_links = terms.max_links,
          .was_transmitted = admission.last_transmission != initial_time};
}

bool is_valid(const StoredAdmission& row, const Network& network) {
  return row.region < network.regions.size() && row.phase <= Phase::released &&
         row.reason <= AdmissionReason::commit_timeout && row.protection <= Protection::dedicated &&
         row.max_links >= 1 && row.max_links <= max_links_per_user;
}

/// A request or release goes to the stored region again, which may have committed it.
AdmissionState decode_admission(const StoredAdmission& row, bool is_final, Time now) {
  const bool is_settled =
      row.phase == Phase::inactive || (row.phase == Phase::admitted && is_final);
  const bool is_answered =
      is_final && (row.phase == Phase::admitted || row.phase == Phase::refused);
  const bool is_timeout = row.reason == AdmissionReason::commit_timeout;
  return {.next_transmission = is_settled ? infinite_time : now,
          .last_transmission = row.was_transmitted != 0 ? now : initial_time,
          .terms = {row.min_rate_bps, row.max_links, row.protection, row.require_protection != 0},
          .sequence = row.sequence,
          .committed_mask = is_answered && !is_timeout,
          .region = to_id<RegionId>(row.region.value()),
          .phase = row.phase,
          .reason = row.reason,
          .awaits_answer = row.phase == Phase::requesting && row.was_transmitted != 0,
          .last_answer_refused = row.phase == Phase::refused};
}

wire::StoredAdmissions parse_admissions(UserRange users, std::string_view bytes) {
  wire::StoredAdmissions stored;
  if (!stored.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      stored.version() != format_version || stored.first_user() != users.first_user ||
      stored.rows().size() != users.user_count * sizeof(StoredAdmission)) {
    throw InputError(
        fmt::format("the stored admissions are not those of {} users from {} in format version {}",
                    users.user_count, users.first_user, format_version));
  }
  return stored;
}

/// Controllers ignore a number below the one that they have committed. A terminal uses less than
/// one number per epoch on average, so the epoch is a bound even if nothing was stored.
void skip_sequences(TerminalTable& terminals, Time now) {
  const auto epoch = static_cast<std::uint32_t>(std::max<Epoch>(get_epoch(now), 0));
  for (Terminal& terminal : terminals.get_terminals()) {
    terminal.admission.sequence = std::max(terminal.admission.sequence, epoch) + sequence_gap;
  }
}

}  // namespace

std::string encode_admissions(const TerminalTable& terminals, bool is_final) {
  const UserRange users = terminals.get_users();
  wire::StoredAdmissions stored;
  stored.set_version(format_version);
  stored.set_first_user(users.first_user);
  stored.set_is_final(is_final);
  std::string& rows = *stored.mutable_rows();
  rows.reserve(users.user_count * sizeof(StoredAdmission));
  for (const Terminal& terminal : terminals.get_terminals()) {
    const StoredAdmission row = encode_admission(terminal.admission);
    rows.append(reinterpret_cast<const char*>(&row), sizeof row);
  }
  return stored.SerializeAsString();
}

void restore_admissions(TerminalTable& terminals, ReviewQueue& reviews, const Network& network,
                        Time now, std::string_view bytes) {
  if (bytes.empty()) return skip_sequences(terminals, now);
  const wire::StoredAdmissions stored = parse_admissions(terminals.get_users(), bytes);
  for (Terminal& terminal : terminals.get_terminals()) {
    StoredAdmission row{};
    std::memcpy(&row, &stored.rows()[terminals.get_index(terminal.user) * sizeof row], sizeof row);
    if (!is_valid(row, network)) {
      throw InputError(
          fmt::format("the stored admission of user {} is invalid", to_index(terminal.user)));
    }
    terminal.admission = decode_admission(row, stored.is_final(), now);
    if (row.phase == Phase::inactive) continue;
    terminal.mark_changed(Priority::routine);
    reviews.request_review(terminal.user, Priority::routine);
  }
  if (!stored.is_final()) skip_sequences(terminals, now);
}

}  // namespace skylease::terminal
