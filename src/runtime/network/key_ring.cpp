#include "runtime/network/key_ring.hpp"

#include <algorithm>
#include <limits>

#include "protocol/token.hpp"

namespace skylease::runtime {
namespace {

/// Datagrams that were signed with an old key arrive within this time.
constexpr Duration old_key_grace_period = 2s;

bool uses_key(const wire::KeyStatus& status, const std::string& key_id) {
  return status.key_id() == key_id || status.signing_key_id() == key_id;
}

}  // namespace

std::string compute_key_id(const Key& run_key) {
  return compute_digest(std::string(run_key.begin(), run_key.end()));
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
  std::ranges::for_each(previous.entries(), add_entry);
  if (!previous.run_key().empty()) add_entry(previous);
  begin_rotation(run_key, token_key);
  if (previous.has_switched()) switch_keys();
}

bool KeyRing::accepts_key(const std::string& key_id) const {
  return std::ranges::count(list_run_keys(), key_id, compute_key_id) > 0;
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
  return keys;
}

wire::KeyStatus KeyRing::get_status() const {
  wire::KeyStatus status;
  status.set_key_id(compute_key_id(newest_.run_key));
  status.set_signing_key_id(compute_key_id(entries_.front().run_key));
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
  unused_entries_.clear();
  // Without a key file, each start pairs the stored token key with another run key.
  const auto found = std::ranges::find(entries_, token_key, &Entry::token_key);
  (found == entries_.end() ? entries_.emplace_back() : *found) = newest_;
}

bool KeyRing::advance_rotation(std::span<const PeerKeyStatus> peers, Time now) {
  if (!has_switched() && can_switch(peers)) {
    switch_keys();
    return true;
  }
  const std::vector<Entry> unused = list_unused_entries(peers);
  if (std::exchange(unused_entries_, unused) != unused) drop_time_ = now + old_key_grace_period;
  if (unused.empty() || now < drop_time_) return false;
  finish_rotation(now, peers);
  return true;
}

bool KeyRing::can_switch(std::span<const PeerKeyStatus> peers) const {
  const wire::KeyStatus own = get_status();
  bool is_unanimous = true;
  // A machine from an old backup has missed the rotation, and must not wait for one that is down.
  bool has_switched_peer = false;
  for (const auto& [latest, confirmed] : peers) {
    if (latest && !uses_key(*latest, own.key_id())) return false;
    is_unanimous &= confirmed && confirmed->key_id() == own.key_id();
    has_switched_peer |= confirmed && confirmed->signing_key_id() == own.key_id() &&
                         !uses_key(*confirmed, own.signing_key_id());
  }
  return is_unanimous || has_switched_peer;
}

void KeyRing::switch_keys() {
  std::iter_swap(entries_.begin(), std::ranges::find(entries_, newest_));
}

std::vector<KeyRing::Entry> KeyRing::list_unused_entries(
    std::span<const PeerKeyStatus> peers) const {
  std::vector<Entry> unused(entries_.begin() + 1, entries_.end());
  std::erase_if(unused, [&](const Entry& entry) {
    return entry == newest_ || std::ranges::any_of(peers, [&](const PeerKeyStatus& peer) {
             return !peer.confirmed || uses_key(*peer.confirmed, compute_key_id(entry.run_key));
           });
  });
  return unused;
}

void KeyRing::finish_rotation(Time now, std::span<const PeerKeyStatus> peers) {
  std::erase_if(expiring_token_keys_,
                [&](const auto& key) { return key.end_epoch() <= get_epoch(now); });
  for (const Entry& entry : list_unused_entries(peers)) {
    wire::SecondaryTokenKey& expiring = expiring_token_keys_.emplace_back();
    expiring.set_key(entry.token_key.data(), key_bytes);
    expiring.set_end_epoch(get_epoch(now + token_lifetime));
    std::erase(entries_, entry);
  }
}

void load_token_keys(const wire::Credential& credential, Node& node) {
  if (credential.token_key().empty()) return;
  constexpr const char* description = "a token key that the launcher wrote";
  std::vector<SecondaryTokenKey> secondary_keys;
  for (const wire::SecondaryTokenKey& entry : credential.secondary_token_keys()) {
    secondary_keys.push_back({parse_key(entry.key(), description), entry.end_epoch()});
  }
  node.set_token_keys(parse_key(credential.token_key(), description), secondary_keys);
}

}  // namespace skylease::runtime
