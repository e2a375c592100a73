#include "protocol/charge_rows.hpp"

#include <functional>

#include "protocol/term_changes.hpp"

namespace skylease {

auto RowCodec<HoldVerdict>::encode_row(const HoldVerdict& row) -> Values {
  return {to_index(row.user), row.call_number, row.is_admitted, to_index(row.reason)};
}

std::optional<HoldVerdict> RowCodec<HoldVerdict>::decode_row(const Values& values) {
  const auto [user, call_number, is_admitted, reason] = values;
  if (is_admitted > 1 || reason > to_index(AdmissionReason::commit_timeout)) return std::nullopt;
  return HoldVerdict{to_id<UserId>(user), call_number, is_admitted == 1,
                     to_id<AdmissionReason>(reason)};
}

LedgerEntry make_hold(LedgerEntry request, const LedgerEntry* current) {
  if (!current || !current->is_served()) return request;
  const ServiceTerms requested = request.terms;
  const auto get_higher = [&](auto get_value) {
    return std::max(std::invoke(get_value, requested), std::invoke(get_value, current->terms));
  };
  const std::uint32_t min_downlink_bps =
      get_higher([](const ServiceTerms& terms) { return terms.get_rates().min_downlink_bps; });
  request.terms.set_rates({.min_downlink_bps = min_downlink_bps,
                           .min_uplink_bps = get_higher(&ServiceTerms::get_min_uplink_bps)},
                          get_higher(&ServiceTerms::get_uplink_ratio));
  if (has_dedicated_copy(current->terms)) {
    request.terms.protection = Protection::dedicated;
    request.terms.max_links = current->terms.max_links;
  }
  return request;
}

}  // namespace skylease
