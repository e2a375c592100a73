#include "scheduler/beam_supply.hpp"

#include <cmath>

namespace skylease::scheduler {
namespace {

/// Returns the rate at which the user's marginal utility equals the marginal cost at `level_bps`.
double get_fair_rate_bps(const UserState& user, double level_bps) {
  return std::min<double>(user.get_offered_rate_bps(), user.terms.weight * level_bps);
}

/// Returns the highest level at which `beams` together give the user its fair rate, or 0.
double find_common_level_bps(std::span<const BeamSupply* const> beams, const UserState& user) {
  double upper_level_bps = uncontended_level_bps;
  double upper_rate_bps = 0;
  for (const BeamSupply* beam : beams) upper_rate_bps += beam->get_idle_rate_bps();
  const double demand_bps = user.get_offered_rate_bps();
  const double weight = user.terms.weight;
  while (upper_rate_bps < demand_bps && upper_level_bps > 0) {
    double level_bps = 0;
    double rate_bps = 0;
    for (const BeamSupply* beam : beams) {
      level_bps = std::max(level_bps, beam->get_next_level_bps(upper_level_bps));
    }
    for (const BeamSupply* beam : beams) rate_bps += beam->get_rate_bps(level_bps);
    if (rate_bps >= get_fair_rate_bps(user, level_bps)) {
      const double slope = (rate_bps - upper_rate_bps) / (upper_level_bps - level_bps);
      return level_bps + std::max((rate_bps - weight * level_bps) / (slope + weight),
                                  rate_bps > demand_bps ? (rate_bps - demand_bps) / slope : 0);
    }
    upper_level_bps = level_bps;
    upper_rate_bps = rate_bps;
  }
  return upper_level_bps;
}

}  // namespace

BeamSupply::BeamSupply(const BeamLoad& beam, const Candidate& candidate, const UserState& user) {
  const Lease own_lease = candidate.is_serving() ? candidate.link->lease : Lease{};
  const double unit_rate_bps = get_unit_rate_bps(candidate.cqi, candidate.bandwidth);
  WaterLevel::Cursor cursor(beam.water);
  const auto get_point = [&] {
    const int level = cursor.get_level();
    auto free_units =
        static_cast<float>(units_per_beam - cursor.get_use() +
                           std::min<int>(level * own_lease.weight, own_lease.cap_units));
    for (const SplitLease& split : beam.splits) {
      if (split.user == user.id) continue;
      const float share_units = split.weight * static_cast<float>(level);
      free_units += std::min(share_units, split.cap_units) -
                    std::clamp(share_units - split.other_units, 0.0F, split.max_units);
    }
    return Point{level * unit_rate_bps, free_units * unit_rate_bps};
  };

  // Above a whole beam, only the shares of splits still grow.
  while (get_point().rate_bps > 0 &&
         (cursor.get_level() < units_per_beam || !beam.splits.empty())) {
    if (!cursor.move_up()) break;
  }
  do {
    const Point point = get_point();
    if (points_.size() == 1 && point.rate_bps <= std::max(points_.front().rate_bps, 0.0)) {
      points_.clear();
    }
    points_.push_back(point);
  } while (points_.back().rate_bps < get_fair_rate_bps(user, points_.back().level_bps) &&
           cursor.move_down());
  Point& first = points_.front();
  if (first.rate_bps < 0 && points_.size() > 1) {
    first.level_bps = std::lerp(first.level_bps, points_[1].level_bps,
                                first.rate_bps / (first.rate_bps - points_[1].rate_bps));
  }
  first.rate_bps = std::max(first.rate_bps, 0.0);
  entry_level_bps_ = find_common_level_bps(std::array<const BeamSupply*, 1>{this}, user);
}

double BeamSupply::get_rate_bps(double level_bps) const {
  const auto lower = std::ranges::find_if(
      points_, [&](const Point& point) { return point.level_bps <= level_bps; });
  if (lower == points_.begin()) return lower->rate_bps;
  const Point& upper = *std::prev(lower);
  if (lower == points_.end()) return upper.rate_bps;
  return lower->rate_bps - (lower->rate_bps - upper.rate_bps) * (level_bps - lower->level_bps) /
                               (upper.level_bps - lower->level_bps);
}

double BeamSupply::get_cost(double level_bps) const {
  double cost = 0;
  for (std::size_t index = 1; index < points_.size(); ++index) {
    const Point& upper = points_[index - 1];
    const Point& lower = points_[index];
    if (upper.level_bps <= level_bps) break;
    cost += (lower.rate_bps - upper.rate_bps) / (upper.level_bps - lower.level_bps) *
            std::log(upper.level_bps / std::max(lower.level_bps, level_bps));
  }
  return cost;
}

double BeamSupply::get_surplus(double level_bps) const {
  const double lowest_level_bps = std::max({level_bps, entry_level_bps_, 1.0});
  return get_rate_bps(lowest_level_bps) / std::max(level_bps, 1.0) - get_cost(lowest_level_bps);
}

double BeamSupply::get_next_level_bps(double level_bps) const {
  const auto next = std::ranges::find_if(
      points_, [&](const Point& point) { return point.level_bps < level_bps; });
  return next == points_.end() ? 0 : next->level_bps;
}

RateSplit split_rate(std::span<const BeamSupply* const> beams, const UserState& user) {
  RateSplit split{.level_bps = find_common_level_bps(beams, user)};
  if (split.level_bps == 0) return split;
  for (std::size_t index = 0; index < beams.size(); ++index) {
    split.rates_bps[index] = std::min(beams[index]->get_rate_bps(split.level_bps),
                                      user.get_offered_rate_bps() - split.total_rate_bps);
    split.total_rate_bps += split.rates_bps[index];
    split.utility -= beams[index]->get_cost(split.level_bps) / user.terms.weight;
  }
  split.utility += std::log1p(split.total_rate_bps);
  return split;
}

}  // namespace skylease::scheduler
