#include "controller/gateway_claim.hpp"

#include <algorithm>
#include <numeric>

namespace skylease::controller {
namespace {

/// Of the room, for all claims together. The rest remains for the shares of the other regions.
constexpr double max_claimed_fraction = 0.875;
/// While a region is silent, a claim is unusable and would only reduce the shares.
constexpr std::uint64_t max_unconfirmed_publications = 15;

}  // namespace

void GatewayClaim::update_claim(std::uint64_t revision, std::uint64_t confirmed_revision,
                                double spare_count) {
  const double deferral_count = std::reduce(deferral_counts_.begin(), deferral_counts_.end());
  std::shift_right(deferral_counts_.begin(), deferral_counts_.end(), 1);
  deferral_counts_.front() = 0;
  const double claimant_count = 1.0 + foreign_row_.best_effort_kbps;
  const auto max_user_count = static_cast<std::uint32_t>(
      std::clamp(max_claimed_fraction * spare_count / claimant_count, 0.0, deferral_count));

  is_confirmed_ = confirmed_revision >= revision_;
  if (!is_confirmed_ && revision > revision_ + max_unconfirmed_publications) {
    user_count_ = 0;
  } else if (is_confirmed_ && user_count_ == 0 && max_user_count > 0) {
    user_count_ = max_user_count;
    revision_ = revision;
    is_confirmed_ = false;
  } else {
    // Only an increase needs a confirmation.
    user_count_ = std::min(user_count_, max_user_count);
  }
}

std::optional<TileLoad> GatewayClaim::make_row() const {
  if (revision_ == 0) return std::nullopt;
  return TileLoad{to_id<TileId>(gateway_claim_row_key), user_count_, std::min(user_count_, 1U)};
}

}  // namespace skylease::controller
