// The capacity of all gateways together. Cells and satellites with inter-satellite links reach
// every gateway, so this is their only limit there. Bent pipes also have ledgers per gateway.
#pragma once

#include "forecast/links.hpp"

namespace skylease::forecast {

/// Returns false if fewer than two gateways are in use, so that one failure ends all service.
bool has_spare_gateway(const Network& network, Epoch epoch);

class GatewayPool {
 public:
  explicit GatewayPool(const Network& network) : network_(network) {}

  /// Counts the gateways that are in use in `epoch`.
  void set_epoch(Epoch epoch);
  /// Adds a user for `sign` 1, and removes it for -1.
  void update_user(const ServiceTerms& terms, const UserCost& cost, int sign);

  /// Returns the rate of all floors for other regions, if all gateways have a limit.
  std::optional<TileLoad> make_row() const;
  /// `row` is the sum of the rows of all other regions.
  void set_foreign_row(const TileLoad& row);

  bool has_spare_gateway() const { return has_spare_gateway_; }
  /// Returns the share of the minimums that does not fit after the loss of the largest gateway, or
  /// with dedicated copies and without a loss, beside `booked_kbps` of bookings.
  double get_excess_share(double booked_kbps = 0) const;
  bool is_limited() const { return surviving_kbps_ < unlimited_kbps; }
  /// Returns what best-effort floors and minimums leave free without a loss; negative if too much.
  double get_spare_floor_kbps() const {
    return capacity_kbps_ - minimum_kbps_ - copy_kbps_ - best_effort_kbps_ - foreign_kbps_;
  }

 private:
  const Network& network_;
  std::optional<std::pair<Epoch, std::uint32_t>> state_;  ///< The epoch and network revision.
  double capacity_kbps_ = unlimited_kbps;
  double surviving_kbps_ = unlimited_kbps;
  bool has_spare_gateway_ = true;
  double minimum_kbps_ = 0;
  double copy_kbps_ = 0;
  double best_effort_kbps_ = 0;
  double foreign_kbps_ = 0;
};

}  // namespace skylease::forecast
