#pragma once

#include <fmt/format.h>

#include <tuple>

#include "checker/containers/interval_set.hpp"
#include "core/identifiers.hpp"

namespace skylease::checker {

/// When a terminal learns a lower rank, the maps of that epoch and of the next can have been sent.
inline constexpr Epoch rank_delay_epochs = 2;

/// The order in which minimums are served in a shortage.
struct Rank {
  Epoch admission_epoch = 0;
  UserId user{};
  int priority = 0;

  bool is_higher_than(const Rank& other) const {
    return std::tuple(-priority, admission_epoch, user) <
           std::tuple(-other.priority, other.admission_epoch, other.user);
  }
  bool operator==(const Rank&) const = default;
};

struct RankSpan {
  EpochSpan epochs;
  Rank rank;
};

inline std::string describe_rank(const Rank& rank) {
  return fmt::format("priority {}, admission epoch {}", rank.priority, rank.admission_epoch);
}

}  // namespace skylease::checker
