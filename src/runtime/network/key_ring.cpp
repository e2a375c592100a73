#include "runtime/network/key_ring.hpp"

#include <limits>

#include "protocol/token.hpp"

namespace skylease::runtime {

wire::KeyStatus KeyRing::get_status() const {
  wire::KeyStatus status;
  status.set_key_id(compute_digest(std::string(run_key_.begin(), run_key_.end())));
  status.set_has_switched(has_switched());
  return status;
}

std::vector<Key> KeyRing::order_keys(const Key& newest_key, const std::string& previous_key) const {
  std::vector keys{newest_key};
  if (is_rotating())
    keys.insert(has_switched() ? keys.end() : keys.begin(),
                parse_key(previous_key, "a key in previous.keys"));
  return keys;
}

wire::Credential KeyRing::make_credential(NodeAddress node,
                                          std::span<const NodeAddress> nodes) const {
  const std::vector<Key> run_keys = list_run_keys();
  wire::Credential credential = derive_credential(run_keys.front(), node, nodes);
  if (is_rotating())
    credential.set_secondary_pair_keys(derive_credential(run_keys.back(), node, nodes).pair_keys());
  if (!holds_token_key(node.role)) return credential;

  const std::vector<Key> token_keys = order_keys(token_key_, previous_.token_key());
  credential.set_token_key(token_keys.front().data(), key_bytes);
  *credential.mutable_secondary_token_keys() = previous_.expiring_token_keys();
  if (is_rotating()) {
    wire::SecondaryTokenKey& secondary = *credential.add_secondary_token_keys();
    secondary.set_key(token_keys.back().data(), key_bytes);
    secondary.set_end_epoch(std::numeric_limits<Epoch>::max());
  }
  return credential;
}

void KeyRing::begin_rotation(const Key& run_key, const Key& token_key) {
  if (!is_rotating()) {
    previous_.set_run_key(run_key_.data(), key_bytes);
    previous_.set_token_key(token_key_.data(), key_bytes);
  }
  run_key_ = run_key;
  token_key_ = token_key;
}

void KeyRing::finish_rotation(Time now) {
  const wire::PreviousKeys old = std::exchange(previous_, {});
  for (const wire::SecondaryTokenKey& entry : old.expiring_token_keys()) {
    if (entry.end_epoch() > get_epoch(now)) *previous_.add_expiring_token_keys() = entry;
  }
  wire::SecondaryTokenKey& entry = *previous_.add_expiring_token_keys();
  entry.set_key(old.token_key());
  entry.set_end_epoch(get_epoch(now + token_lifetime));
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
