#include "registry/outcome_cache.hpp"

namespace skylease::registry {

std::optional<Outcome> OutcomeCache::find_outcome(std::uint64_t key) const {
  const auto found = outcomes_.find(key);
  return found == outcomes_.end() ? std::nullopt : std::optional(found->second);
}

void OutcomeCache::add_outcome(std::uint64_t key, Time time, Outcome outcome) {
  // Two removals per addition shrink the cache after a burst, and bound the work of one call.
  for (int count = 0; count < 2 && !entries_.empty(); ++count) {
    if (entries_.size() < max_outcome_count && time < entries_.front().time + retention) break;
    outcomes_.erase(entries_.front().key);
    entries_.pop_front();
  }
  entries_.push_back({key, time, outcome});
  outcomes_[key] = outcome;
}

wire::KeyedOutcomes OutcomeCache::encode_outcomes() const {
  wire::KeyedOutcomes outcomes;
  for (const Entry& entry : entries_) {
    outcomes.add_keys(entry.key);
    outcomes.add_times_us(entry.time.count());
    outcomes.add_kinds(to_index(entry.outcome.kind));
    outcomes.add_users(to_index(entry.outcome.user));
  }
  return outcomes;
}

void OutcomeCache::decode_outcomes(const wire::KeyedOutcomes& outcomes) {
  for (int index = 0; index < outcomes.keys_size(); ++index) {
    const Outcome outcome{to_id<Outcome::Kind>(outcomes.kinds(index)),
                          to_id<UserId>(outcomes.users(index))};
    entries_.push_back({outcomes.keys(index), Time(outcomes.times_us(index)), outcome});
    outcomes_[outcomes.keys(index)] = outcome;
  }
}

}  // namespace skylease::registry
