// Lets a region take more than its share of the gateways. See
// journal/bugs/gateway-shares-refuse-what-fits.md.
#pragma once

#include <array>

#include "forecast/capacity_forecast.hpp"

namespace skylease::controller {

/// The row (key, claimed users, 1 if there are any), so the sum of rows also counts the claimants.
inline constexpr std::uint32_t gateway_claim_row_key = gateway_row_key - 1;

/// Room on the gateways that a region publishes for its deferred requests. It can use the room once
/// all other regions have confirmed that publication. A claim defers the requests of other regions,
/// but is no load that refuses them.
class GatewayClaim {
 public:
  /// `row` is the sum of the rows of all other regions.
  void set_foreign_row(const TileLoad& row) { foreign_row_ = row; }
  void add_deferral() { ++deferral_counts_.front(); }
  /// Call before publication `revision`. All other regions have received `confirmed_revision`.
  void update_claim(std::uint64_t revision, std::uint64_t confirmed_revision, double spare_count);
  /// Returns nothing before the first claim.
  std::optional<TileLoad> make_row() const;
  /// Returns the publication that other regions must confirm, or 0.
  std::uint64_t get_revision() const { return revision_; }

  /// Includes the claims of other regions.
  double count_claimed_users() const { return 1.0 * user_count_ + foreign_row_.min_rate_kbps; }
  /// Whether the claim covers an admission, if the gateways have room for `spare_count` users.
  bool covers_admission(double spare_count) const {
    return is_confirmed_ && user_count_ > 0 && foreign_row_.min_rate_kbps + 1.0 <= spare_count;
  }
  /// Requires `covers_admission`.
  void add_admission() { --user_count_; }

 private:
  /// By publication, latest first. They span the interval at which deferred requests are repeated.
  std::array<std::uint32_t, 5> deferral_counts_{};
  TileLoad foreign_row_{};
  std::uint32_t user_count_ = 0;
  std::uint64_t revision_ = 0;
  bool is_confirmed_ = true;
};

}  // namespace skylease::controller
