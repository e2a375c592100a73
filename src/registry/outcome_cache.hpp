#pragma once

#include <array>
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
  /// So can an `expired` one, which missed its deadline and is not in the log.
  enum class Kind : std::uint8_t {
    applied,
    absent,
    deleted,
    name_taken,
    blocked,
    refused,
    expired
  };

  Kind kind = Kind::applied;
  UserId user{};  ///< With `name_taken`, the owner of the name.
};

/// The outcomes of the recent changes by idempotency key. It is a part of the replicated state. No
/// call takes time in proportion to its size, except when a snapshot is loaded.
class OutcomeCache {
 public:
  static constexpr Duration promised_retention = 10min;
  /// Also covers the deadline of a repeated change, and the errors of two leaders' clocks.
  static constexpr Duration retention = promised_retention + 15s;
  /// About 20,000 changes per second. Leaders throttle further ones, because no key may be dropped.
  static constexpr std::size_t max_outcome_count = 12'500'000;

  std::size_t size() const { return entries_.size(); }
  /// True if a further outcome would exceed `max_outcome_count` at the confirmed `time`, if any.
  bool is_full(std::optional<Time> time) const;
  std::optional<Outcome> find_outcome(std::uint64_t key) const;
  /// Call before the operations of each entry of the log.
  void set_time(Time time, wire::RegistryEntry::TimeSource source);
  /// `key` must be new.
  void add_outcome(std::uint64_t key, Outcome outcome);

  /// Encodes a few more outcomes, and returns true if few remain. The merged `part` of all calls,
  /// and of `finish_encoding`, is the snapshot.
  bool continue_encoding(wire::KeyedOutcomes& part);
  void finish_encoding(wire::KeyedOutcomes& part);
  void decode_outcomes(const wire::KeyedOutcomes& outcomes);

 private:
  struct Entry {
    std::uint64_t key = 0;
    Time time{};
  };

  /// One table of millions of keys would stall the replica while it grows.
  static constexpr std::size_t shard_count = 251;

  bool has_expired_entry(Time time) const;
  void remove_oldest_entry();
  void encode_entries(std::size_t end_index, wire::KeyedOutcomes& part);

  std::deque<Entry> entries_;
  std::array<boost::unordered_flat_map<std::uint64_t, Outcome>, shard_count> shards_;
  Time time_{};
  wire::RegistryEntry::TimeSource time_source_ = wire::RegistryEntry::UNCONFIRMED;
  /// The last entries, which take the next confirmed time.
  std::size_t unconfirmed_count_ = 0;
  std::size_t encoded_count_ = 0;          ///< The first entries, which the next snapshot has.
  std::size_t expired_encoded_count_ = 0;  ///< It also has these removed ones.
};

}  // namespace skylease::registry
