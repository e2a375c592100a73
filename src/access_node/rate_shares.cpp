#include "access_node/rate_shares.hpp"

#include <algorithm>
#include <cmath>

namespace skylease::access_node {
namespace {

/// Enough for 0.1% of a level from 1/16 to 10,000 units.
constexpr int bisection_count = 14;
constexpr float min_level_units = 1.0F / 16;
/// A correction leaves this fraction of the rate, so that the next arrivals change no other grant.
constexpr double headroom_share = 0.003;
/// Without a limit, a beam's balancer gives a link up to this much more than its share.
constexpr float beam_slack = 1.15F;

float get_units_at_level(const RateShare& share, float level_units) {
  return std::max(std::min(share.weight * level_units, share.beam_units),
                  static_cast<float>(share.min_units));
}

float find_level(std::span<const RateShare> shares, double rate_bps) {
  float low_units = min_level_units;
  float high_units = units_per_beam;
  if (sum_rates_at_level(shares, high_units) <= rate_bps) return high_units;
  for (int count = 0; count < bisection_count; ++count) {
    const float middle_units = std::sqrt(low_units * high_units);
    (sum_rates_at_level(shares, middle_units) <= rate_bps ? low_units : high_units) = middle_units;
  }
  return low_units;
}

int clamp_units(float units, const RateShare& share) {
  return std::clamp(static_cast<int>(units), share.min_units, share.cap_units);
}

class Balancer {
 public:
  Balancer(std::span<RateShare> shares, std::int64_t rate_bps, std::size_t start_index)
      : shares_(shares), spare_bps_(rate_bps), start_index_(start_index % shares.size()) {}

  void enforce_tolerance(float level_units, float tolerance) {
    for (RateShare& share : shares_) {
      const float fair = share.fair_units = get_units_at_level(share, level_units);
      const int lowest = clamp_units(std::min(fair, std::ceil(fair * (1 - tolerance))), share);
      const int highest = clamp_units(std::max(std::ceil(fair), fair * (1 + tolerance)), share);
      if (share.unit_count < lowest || share.unit_count > highest)
        share.unit_count = clamp_units(std::round(fair), share);
      spare_bps_ -= share.get_rate_bps(share.unit_count);
      excesses_bps_[share.beam] +=
          (share.unit_count - static_cast<double>(fair)) * share.unit_rate_bps;
    }
  }

  /// Lowers counts to `fraction` of their fair shares until `goal_bps` are spare.
  void shrink_counts(float fraction, std::int64_t goal_bps, bool keeps_beam_shares) {
    visit_shares([&](RateShare& share) {
      if (spare_bps_ >= goal_bps || (keeps_beam_shares && excesses_bps_[share.beam] <= 0)) return;
      const auto needed_units = (goal_bps - spare_bps_ - 1) / share.unit_rate_bps + 1;
      const auto excess_units = share.unit_count - clamp_units(share.fair_units * fraction, share);
      add_units(share, -std::clamp<std::int64_t>(excess_units, 0, needed_units));
    });
  }

  /// Raises counts to `fraction` of their fair shares while `goal_bps` remain spare.
  void grow_counts(float fraction, std::int64_t goal_bps, bool keeps_beam_shares) {
    visit_shares([&](RateShare& share) {
      if (spare_bps_ <= goal_bps || (keeps_beam_shares && excesses_bps_[share.beam] >= 0)) return;
      const auto missing_units =
          clamp_units(std::ceil(share.fair_units * fraction), share) - share.unit_count;
      add_units(share, std::clamp<std::int64_t>(missing_units, 0,
                                                (spare_bps_ - goal_bps) / share.unit_rate_bps));
    });
  }

  std::int64_t get_spare_bps() const { return spare_bps_; }

 private:
  void visit_shares(const auto& visit) {
    std::ranges::for_each(shares_.subspan(start_index_), visit);
    std::ranges::for_each(shares_.first(start_index_), visit);
  }

  void add_units(RateShare& share, std::int64_t unit_count) {
    share.unit_count += static_cast<int>(unit_count);
    spare_bps_ -= share.unit_rate_bps * unit_count;
    excesses_bps_[share.beam] += static_cast<double>(share.unit_rate_bps * unit_count);
  }

  std::span<RateShare> shares_;
  std::int64_t spare_bps_;
  std::size_t start_index_;
  /// By beam: the rate of its counts beyond that of its fair shares.
  std::array<double, max_beams_per_node> excesses_bps_{};
};

}  // namespace

double sum_rates_at_level(std::span<const RateShare> shares, float level_units) {
  double sum_bps = 0;
  for (const RateShare& share : shares)
    sum_bps += static_cast<double>(get_units_at_level(share, level_units)) * share.unit_rate_bps;
  return sum_bps;
}

float balance_rates(std::span<RateShare> shares, std::int64_t rate_bps, float tolerance,
                    std::size_t start_index) {
  if (shares.empty()) return units_per_beam;
  const float level_units = find_level(shares, static_cast<double>(rate_bps));
  const auto headroom_bps =
      static_cast<std::int64_t>(static_cast<double>(rate_bps) * headroom_share);
  Balancer balancer(shares, rate_bps, start_index);
  balancer.enforce_tolerance(level_units, tolerance);
  if (balancer.get_spare_bps() < 0) {
    // Both corrections overshoot the share: a few large changes replace many small ones.
    balancer.shrink_counts(1 - tolerance / 2, headroom_bps, /*keeps_beam_shares=*/true);
    balancer.shrink_counts(1, 0, /*keeps_beam_shares=*/false);
    balancer.shrink_counts(0, 0, /*keeps_beam_shares=*/false);
  } else if (balancer.get_spare_bps() > 2 * headroom_bps) {
    balancer.grow_counts(1, headroom_bps, /*keeps_beam_shares=*/true);
    balancer.grow_counts(level_units < units_per_beam ? 1 : beam_slack, headroom_bps,
                         /*keeps_beam_shares=*/false);
  }
  return level_units;
}

}  // namespace skylease::access_node
