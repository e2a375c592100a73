// The row types of messages.proto.
#pragma once

#include <boost/container/small_vector.hpp>

#include "core/lease.hpp"
#include "core/report.hpp"
#include "core/service.hpp"
#include "protocol/claim_rows.hpp"
#include "protocol/packed_rows.hpp"
#include "protocol/token.hpp"

namespace skylease {

struct AdmissionRequest {
  TerminalReport report;
  std::uint32_t sequence = 0;  ///< Positive.
  bool release = false;
  ServiceTerms terms;
  /// `terms` can be out of date, so they replace no terms that are in force.
  bool keeps_terms = false;
};

struct OverdueRequest {
  UserId user{};
  std::uint32_t sequence = 0;
  bool is_admitted = false;  ///< It repeats an acknowledged request, so it must not be refused.
};

/// `unknown` answers a report of a user that the region has neither admitted nor transferred.
enum class AnswerKind : std::uint8_t { admitted, refused, released, redirected, unknown };

struct Answer {
  UserId user{};
  std::uint32_t sequence = 0;
  AnswerKind kind = AnswerKind::admitted;
  AdmissionReason reason = AdmissionReason::none;
  ServiceTerms terms;                   ///< With `admitted`: the terms in force.
  std::uint32_t retry_after_ms = 0;     ///< With `refused`.
  RegionId region{};                    ///< With `redirected`: the region to address from now on.
  std::optional<AdmissionToken> token;  ///< With `admitted`. It has a row of its own.
  /// With `admitted`: why the request for other terms was refused, or `none`.
  AdmissionReason change_refusal = AdmissionReason::none;
};

SKYLEASE_DECLARE_ROW_CODEC(ServiceTerms, 3);
SKYLEASE_DECLARE_ROW_CODEC(UplinkTerms, 3);
SKYLEASE_DECLARE_ROW_CODEC(TerminalReport, 12);
SKYLEASE_DECLARE_ROW_CODEC(AdmissionRequest, 17);
SKYLEASE_DECLARE_ROW_CODEC(OverdueRequest, 3);
SKYLEASE_DECLARE_ROW_CODEC(Answer, 10);
SKYLEASE_DECLARE_ROW_CODEC(UserId, 1);
SKYLEASE_DECLARE_ROW_CODEC(UserLease, 8);
SKYLEASE_DECLARE_ROW_CODEC(BeamLevel, 2);
SKYLEASE_DECLARE_ROW_CODEC(ForeignLoad, 4);

/// The tail of a row whose terms end at `options_index`.
template <std::size_t options_index>
struct UplinkTermsTail {
  using Tail = UplinkTerms;
  static constexpr std::size_t flag_index = options_index;
  static constexpr std::uint32_t flag_mask = 1024;

  static std::optional<UplinkTerms> get_tail(const ServiceTerms& terms) {
    return terms.has_uplink() ? std::optional(terms.uplink) : std::nullopt;
  }
  static std::optional<UplinkTerms> get_tail(const auto& row) { return get_tail(row.terms); }
  static void set_tail(ServiceTerms& terms, const UplinkTerms& tail) { terms.uplink = tail; }
  static void set_tail(auto& row, const UplinkTerms& tail) { set_tail(row.terms, tail); }
  static bool is_valid(const ServiceTerms& terms) {
    return terms.limit_rate(terms.min_rate_bps) == terms.min_rate_bps;
  }
  static bool is_valid(const auto& row) { return is_valid(row.terms); }
};

template <>
struct RowTail<ServiceTerms> : UplinkTermsTail<2> {};
template <>
struct RowTail<AdmissionRequest> : UplinkTermsTail<16> {};
template <>
struct RowTail<Answer> : UplinkTermsTail<9> {};

/// One term of a plan's digest: `hash = mix_bits(hash + low + (high << 32))` over the four pairs
/// (low, high) of the lease's row, starting from 1.
std::uint64_t hash_lease(const UserLease& lease);

/// Keeps a grant row within the slack that `row_budget_bytes` leaves.
inline constexpr std::size_t max_ranges_per_row = 16;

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
  FloorStatus floor;
  /// Set on a decoded row if the next one has further ranges of the same grant.
  bool is_continued = false;
  Bandwidth bandwidth;  ///< Of the access node. It is not sent, so the receiver sets it.

  Floor get_floor() const { return {beam, cqi, floor.unit_count}; }
};

/// Appends the row with the ranges from `first_range`. Returns its number of bytes on the wire.
std::size_t append_grant(PackedValues& packed, const Grant& grant, std::size_t first_range = 0);
/// Returns nothing if any grant is incomplete or out of range.
std::optional<std::vector<Grant>> decode_grants(const PackedValues& packed);

/// Joins the rows of one stream into whole grants.
class GrantAssembler {
 public:
  /// Returns the grant if `row` is its last.
  std::optional<Grant> add_row(Grant row);

 private:
  std::optional<Grant> incomplete_;
};

}  // namespace skylease
