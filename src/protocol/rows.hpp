// The row types of messages.proto.
#pragma once

#include <boost/container/small_vector.hpp>

#include "core/lease.hpp"
#include "core/report.hpp"
#include "core/service.hpp"
#include "protocol/packed_rows.hpp"

namespace skylease {

struct AdmissionRequest {
  TerminalReport report;
  std::uint32_t sequence = 0;  ///< Positive.
  bool release = false;
  ServiceTerms terms;
};

struct OverdueRequest {
  UserId user{};
  std::uint32_t sequence = 0;
  bool is_admitted = false;  ///< The terminal has an acknowledgement, so it must not be refused.
};

enum class AnswerKind : std::uint8_t {
  admitted,
  refused,
  released,
  suspended,
  resumed,
  redirected
};

struct Answer {
  UserId user{};
  std::uint32_t sequence = 0;
  AnswerKind kind = AnswerKind::admitted;
  AdmissionReason reason = AdmissionReason::none;
  std::uint32_t min_rate_bps = 0;
  std::uint32_t retry_after_ms = 0;  ///< With `refused`.
  RegionId region{};                 ///< With `redirected`: the region to address from now on.
};

struct Restore {
  UserId user{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
  std::uint16_t floor_units = 0;
  std::uint16_t cap_units = 0;

  bool operator==(const Restore&) const = default;
};

struct UnusedLink {
  UserId user{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
};

SKYLEASE_DECLARE_ROW_CODEC(TerminalReport, 12);
SKYLEASE_DECLARE_ROW_CODEC(AdmissionRequest, 18);
SKYLEASE_DECLARE_ROW_CODEC(OverdueRequest, 3);
SKYLEASE_DECLARE_ROW_CODEC(Answer, 7);
SKYLEASE_DECLARE_ROW_CODEC(Restore, 5);
SKYLEASE_DECLARE_ROW_CODEC(UnusedLink, 3);
SKYLEASE_DECLARE_ROW_CODEC(UserId, 1);
SKYLEASE_DECLARE_ROW_CODEC(UserLease, 8);
SKYLEASE_DECLARE_ROW_CODEC(BeamLevel, 2);
SKYLEASE_DECLARE_ROW_CODEC(ForeignLoad, 4);

/// One term of a plan's digest: `hash = mix_bits(hash + low + (high << 32))` over the four pairs
/// (low, high) of the lease's row, starting from 1.
std::uint64_t hash_lease(const UserLease& lease);

/// Keeps a grant row within the slack that `row_budget_bytes` leaves.
inline constexpr std::size_t max_ranges_per_grant = 16;

/// One link in a grant map.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector does not allocate.
struct Grant {
  UserId user{};
  RegionId region{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
  GrantOrigin origin = GrantOrigin::plan;
  std::uint8_t renewal_epochs = 1;
  boost::container::small_vector<UnitRange, 4> ranges;
};

/// Returns the number of bytes that the grant takes on the wire.
std::size_t append_grant(PackedValues& packed, const Grant& grant);
/// Returns nothing if any grant is incomplete or out of range.
std::optional<std::vector<Grant>> decode_grants(const PackedValues& packed);

}  // namespace skylease
