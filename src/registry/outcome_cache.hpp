#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "core/identifiers.hpp"
#include "core/time.hpp"
#include "registry/registry_log.pb.h"

namespace skylease::registry {

/// The result of one operation of the log.
struct Outcome {
  /// The values are stored. `blocked` is not final: the change had no effect, and can be repeated.
  enum class Kind : std::uint8_t { applied, absent, deleted, name_taken, blocked, refused };

  Kind kind = Kind::applied;
  UserId user{};  ///< With `name_taken`, the owner of the name.
};

/// The outcomes of the last changes by idempotency key. It is a part of the replicated state.
class OutcomeCache {
 public:
  static constexpr Duration retention = 10min;
  static constexpr std::size_t max_outcome_count = 1'000'000;

  std::optional<Outcome> find_outcome(std::uint64_t key) const;
  /// `key` must be new.
  void add_outcome(std::uint64_t key, Time time, Outcome outcome);

  wire::KeyedOutcomes encode_outcomes() const;
  void decode_outcomes(const wire::KeyedOutcomes& outcomes);

 private:
  struct Entry {
    std::uint64_t key = 0;
    Time time{};
    Outcome outcome;
  };

  std::deque<Entry> entries_;
  boost::unordered_flat_map<std::uint64_t, Outcome> outcomes_;
};

}  // namespace skylease::registry
