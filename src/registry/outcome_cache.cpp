#include "registry/outcome_cache.hpp"

#include <utility>

#include "core/hash_tables.hpp"

namespace skylease::registry {
namespace {

using wire::RegistryEntry;

constexpr std::size_t outcomes_per_snapshot_step = 16'384;
/// See `RegistryEntry::WALL_CLOCK`.
constexpr std::size_t max_wall_clock_outcome_count = 1'000'000;

}  // namespace

bool OutcomeCache::has_expired_entry(Time time) const {
  // A time in the future is from a wrong wall clock, and must not keep all later entries.
  return entries_.size() > unconfirmed_count_ &&
         std::chrono::abs(time - entries_.front().time) >= retention;
}

bool OutcomeCache::is_full(std::optional<Time> time) const {
  return size() >= max_outcome_count &&
         !(time && (unconfirmed_count_ == size() || has_expired_entry(*time)));
}

std::optional<Outcome> OutcomeCache::find_outcome(std::uint64_t key) const {
  const auto& shard = shards_[key % shard_count];
  const auto found = shard.find(key);
  return found == shard.end() ? std::nullopt : std::optional(found->second);
}

void OutcomeCache::set_time(Time time, RegistryEntry::TimeSource source) {
  time_ = time;
  time_source_ = source;
  if (source == RegistryEntry::UNCONFIRMED) return;
  for (; unconfirmed_count_ > 0; --unconfirmed_count_)
    entries_[entries_.size() - unconfirmed_count_].time = time;
}

void OutcomeCache::remove_oldest_entry() {
  auto& shard = shards_[entries_.front().key % shard_count];
  shard.erase(entries_.front().key);
  shrink_if_sparse(shard);
  entries_.pop_front();
  if (encoded_count_ == 0) return;
  --encoded_count_;
  ++expired_encoded_count_;
}

void OutcomeCache::add_outcome(std::uint64_t key, Outcome outcome) {
  const bool is_wall_clock = time_source_ == RegistryEntry::WALL_CLOCK;
  while (is_wall_clock && size() > max_wall_clock_outcome_count) remove_oldest_entry();
  const auto can_remove_entry = [&] {
    if (!is_wall_clock) return time_source_ == RegistryEntry::CONFIRMED && has_expired_entry(time_);
    return size() == max_wall_clock_outcome_count ||
           (size() > 0 && time_ >= entries_.front().time + promised_retention);
  };
  // Two removals per addition shrink the cache after a burst, and bound the work of one call.
  for (int count = 0; count < 2 && can_remove_entry(); ++count) remove_oldest_entry();
  entries_.push_back({key, time_});
  shards_[key % shard_count][key] = outcome;
  unconfirmed_count_ += time_source_ == RegistryEntry::UNCONFIRMED;
}

void OutcomeCache::encode_entries(std::size_t end_index, wire::KeyedOutcomes& part) {
  for (; encoded_count_ < end_index; ++encoded_count_) {
    const auto [key, time] = entries_[encoded_count_];
    const Outcome outcome = find_outcome(key).value_or(Outcome());
    part.add_keys(key);
    part.add_times_us(time.count());
    part.add_kinds(to_index(outcome.kind));
    part.add_users(to_index(outcome.user));
  }
}

bool OutcomeCache::continue_encoding(wire::KeyedOutcomes& part) {
  // The times of unconfirmed entries can still change.
  const std::size_t end_index = size() - unconfirmed_count_;
  encode_entries(std::min(end_index, encoded_count_ + outcomes_per_snapshot_step), part);
  return encoded_count_ == end_index;
}

void OutcomeCache::finish_encoding(wire::KeyedOutcomes& part) {
  encode_entries(size(), part);
  encoded_count_ = 0;
  part.set_expired_count(std::exchange(expired_encoded_count_, 0));
  part.set_unconfirmed_count(unconfirmed_count_);
}

void OutcomeCache::decode_outcomes(const wire::KeyedOutcomes& outcomes) {
  for (auto& shard : shards_) shard.reserve(outcomes.keys_size() / shard_count);
  for (auto index = static_cast<int>(outcomes.expired_count()); index < outcomes.keys_size();
       ++index) {
    const std::uint64_t key = outcomes.keys(index);
    entries_.push_back({key, Time(outcomes.times_us(index))});
    shards_[key % shard_count][key] = {to_id<Outcome::Kind>(outcomes.kinds(index)),
                                       to_id<UserId>(outcomes.users(index))};
  }
  unconfirmed_count_ = std::min<std::size_t>(outcomes.unconfirmed_count(), size());
}

}  // namespace skylease::registry
