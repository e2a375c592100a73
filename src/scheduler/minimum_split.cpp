#include "scheduler/minimum_split.hpp"

namespace skylease::scheduler {
namespace {

/// If it can, a split minimum leaves this much of a beam for best-effort users to take turns on.
constexpr int turn_units = units_per_beam / 200;

class SplitBuilder {
 public:
  explicit SplitBuilder(const ServiceTerms& terms)
      : missing_bps_(terms.min_rate_bps), max_part_count_(terms.max_links) {}

  bool can_add_part(const Candidate& candidate) const {
    return missing_bps_ > 0 && parts_.size() < max_part_count_ &&
           std::ranges::none_of(parts_, [&](const FloorPart& part) {
             return part.candidate->node == candidate.node;
           });
  }

  void add_part(const Candidate& candidate, int max_units) {
    const auto floor_units = static_cast<int>(
        std::min<std::int64_t>(get_required_units(missing_bps_, candidate.cqi), max_units));
    parts_.push_back({&candidate, floor_units});
    missing_bps_ -= std::int64_t{floor_units} * get_unit_rate_bps(candidate.cqi);
  }

  std::optional<MinimumSplit> get_split() const {
    return missing_bps_ <= 0 ? std::optional(parts_) : std::nullopt;
  }

 private:
  std::int64_t missing_bps_;
  std::size_t max_part_count_;
  MinimumSplit parts_;
};

/// Keeps floors that still carry the minimum, even on a beam that seems overfull. The loads of
/// other regions are out of date, and the access node reports each floor that does not fit.
std::optional<MinimumSplit> keep_floors(const UserState& user,
                                        std::span<const Candidate> candidates) {
  if (user.shortfall || user.phase != UserPhase::admitted) return std::nullopt;
  SplitBuilder builder(user.terms);
  for (const Candidate& candidate : candidates) {
    if (!holds_floor(candidate) || !builder.can_add_part(candidate)) continue;
    const int floor_units = candidate.link->lease.floor_units;
    const bool may_be_unmet = user.underserved && candidate.free_floor_units < floor_units / 2;
    if (!may_be_unmet) builder.add_part(candidate, floor_units);
  }
  return builder.get_split();
}

template <typename Predicate>
std::optional<MinimumSplit> fill_beams(const UserState& user, std::span<const Candidate> candidates,
                                       Predicate is_eligible, int unused_units) {
  SplitBuilder builder(user.terms);
  const auto get_free_rate_bps = [&](const Candidate& candidate) {
    return is_eligible(candidate) && builder.can_add_part(candidate)
               ? std::int64_t{candidate.free_floor_units - unused_units} *
                     get_unit_rate_bps(candidate.cqi)
               : 0;
  };
  while (true) {
    const auto best = std::ranges::max_element(candidates, {}, get_free_rate_bps);
    if (best == candidates.end() || get_free_rate_bps(*best) <= 0) return builder.get_split();
    builder.add_part(*best, best->free_floor_units - unused_units);
  }
}

/// New sizes take effect in different epochs on different access nodes, which leaves a gap.
template <typename Predicate>
std::optional<MinimumSplit> keep_fitting_floors(const UserState& user,
                                                std::span<const Candidate> candidates,
                                                Predicate is_eligible) {
  SplitBuilder builder(user.terms);
  for (const Candidate& candidate : candidates) {
    const int floor_units = candidate.is_serving() ? candidate.link->lease.floor_units : 0;
    if (floor_units > 0 && floor_units <= candidate.free_floor_units && candidate.is_durable() &&
        is_eligible(candidate) && builder.can_add_part(candidate)) {
      builder.add_part(candidate, floor_units);
    }
  }
  return builder.get_split();
}

/// Uses the units for turns, and then avoided access nodes, only if the minimum needs them.
std::optional<MinimumSplit> split_minimum(const UserState& user,
                                          std::span<const Candidate> candidates,
                                          bool (*is_eligible)(const Candidate&)) {
  for (const bool uses_avoided : {false, true}) {
    const auto is_usable = [&](const Candidate& candidate) {
      return candidate.score > 0 && is_eligible(candidate) && (uses_avoided || !candidate.avoided);
    };
    if (auto split = keep_fitting_floors(user, candidates, is_usable)) return split;
    for (const int unused_units : {turn_units, 0}) {
      if (auto split = fill_beams(user, candidates, is_usable, unused_units)) return split;
    }
    if (std::ranges::none_of(candidates, &Candidate::avoided)) break;
  }
  return std::nullopt;
}

}  // namespace

bool holds_floor(const Candidate& candidate) {
  return candidate.is_serving() && candidate.link->lease.floor_units > 0 &&
         candidate.is_durable() && !candidate.avoided && candidate.score > 0;
}

std::optional<MinimumSplit> find_split_in_place(const UserState& user,
                                                std::span<const Candidate> candidates) {
  if (auto split = keep_floors(user, candidates)) return split;
  return split_minimum(user, candidates, [](const Candidate& candidate) {
    return candidate.shortage && holds_floor(candidate);
  });
}

std::optional<MinimumSplit> find_split(const UserState& user,
                                       std::span<const Candidate> candidates) {
  return split_minimum(user, candidates, [](const Candidate&) { return true; });
}

}  // namespace skylease::scheduler
