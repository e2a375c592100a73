#include "runtime/network/key_ring.hpp"

#include <algorithm>
#include <limits>

#include "protocol/token.hpp"
#include "runtime/network/sealed_key_ring.hpp"
#include "specification/parts.hpp"

namespace skylease::runtime {

std::string KeyRing::Entry::compute_id() const {
  return compute_digest(std::string(token_key.begin(), token_key.end()));
}

KeyRing::KeyRing(const Key& run_key, const Key& token_key, const wire::PreviousKeys& previous)
    : expiring_token_keys_(previous.expiring_token_keys().begin(),
                           previous.expiring_token_keys().end()),
      run_key_context_(previous.run_key_context()) {
  const auto add_entry = [this](const auto& stored) {
    constexpr const char* description = "a key in previous.keys";
    entries_.push_back(
        {parse_key(stored.run_key(), description), parse_key(stored.token_key(), description)});
  };
  const wire::PreviousKeys unsealed = unseal_key_ring(previous, run_key);
  std::ranges::for_each(unsealed.entries(), add_entry);
  if (!previous.run_key().empty()) add_entry(previous);
  begin_rotation(run_key, token_key);
  if (previous.has_switched()) std::swap(entries_.front(), entries_.back());
  phase_.ParseFromString(previous.phase());
}

bool KeyRing::has_recently_rotated(Time now) const {
  return std::ranges::any_of(expiring_token_keys_,
                             [&](const auto& key) { return key.end_epoch() > get_epoch(now); });
}

bool KeyRing::accepts_key(const std::string& key_id) const {
  return std::ranges::count(entries_, key_id, &Entry::compute_id) > 0;
}

wire::PreviousKeys KeyRing::get_previous_keys() const {
  wire::PreviousKeys keys;
  for (const Entry& entry : entries_) {
    wire::KeyRingEntry& stored = *keys.add_entries();
    stored.set_run_key(entry.run_key.data(), key_bytes);
    stored.set_token_key(entry.token_key.data(), key_bytes);
  }
  keys.mutable_expiring_token_keys()->Add(expiring_token_keys_.begin(), expiring_token_keys_.end());
  keys.set_run_key_context(run_key_context_);
  keys.set_phase(phase_.SerializeAsString());
  return keys;
}

wire::KeyStatus KeyRing::get_status() const {
  wire::KeyStatus status;
  status.set_newest_id(newest_.compute_id());
  status.set_signing_id(entries_.front().compute_id());
  for (const Entry& entry : entries_) status.add_accepted_ids(entry.compute_id());
  return status;
}

std::vector<Key> KeyRing::list_run_keys() const {
  std::vector<Key> keys(entries_.size());
  std::ranges::transform(entries_, keys.begin(), &Entry::run_key);
  return keys;
}

wire::Credential KeyRing::make_credential(NodeAddress node,
                                          std::span<const NodeAddress> nodes) const {
  const auto secondary_entries = std::span(entries_).subspan(1);
  wire::Credential credential = derive_credential(entries_.front().run_key, node, nodes);
  for (const Entry& entry : secondary_entries)
    credential.add_secondary_pair_keys(derive_credential(entry.run_key, node, nodes).pair_keys());
  if (!holds_token_key(node.role)) return credential;

  credential.set_token_key(entries_.front().token_key.data(), key_bytes);
  credential.mutable_secondary_token_keys()->Add(expiring_token_keys_.begin(),
                                                 expiring_token_keys_.end());
  for (const Entry& entry : secondary_entries) {
    wire::SecondaryTokenKey& secondary = *credential.add_secondary_token_keys();
    secondary.set_key(entry.token_key.data(), key_bytes);
    secondary.set_end_epoch(std::numeric_limits<Epoch>::max());
  }
  return credential;
}

void KeyRing::begin_rotation(const Key& run_key, const Key& token_key) {
  newest_ = {run_key, token_key};
  const auto found = std::ranges::find(entries_, token_key, &Entry::token_key);
  (found == entries_.end() ? entries_.emplace_back() : *found) = newest_;
}

bool KeyRing::follow_phase(const wire::SpecificationPart& part, Time now) {
  phase_ = part;
  const wire::KeyPhase phase = specification::decode_key_phase(part);
  const std::vector<Entry> previous = entries_;
  const auto signing = std::ranges::find(entries_, phase.signing_id(), &Entry::compute_id);
  if (signing != entries_.end()) std::iter_swap(entries_.begin(), signing);
  for (const Entry& entry : previous) {
    if (entry == newest_ || entry == entries_.front() ||
        std::ranges::count(phase.obsolete_ids(), entry.compute_id()) == 0)
      continue;
    std::erase_if(expiring_token_keys_,
                  [&](const auto& key) { return key.end_epoch() <= get_epoch(now); });
    wire::SecondaryTokenKey& expiring = expiring_token_keys_.emplace_back();
    expiring.set_key(entry.token_key.data(), key_bytes);
    expiring.set_end_epoch(get_epoch(now + token_lifetime));
    std::erase(entries_, entry);
  }
  return entries_ != previous;
}

}  // namespace skylease::runtime
