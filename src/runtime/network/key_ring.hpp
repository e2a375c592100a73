#pragma once

#include "core/node.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/network/keys.hpp"

namespace skylease::runtime {

/// The keys of one launcher. A rotation has three steps, and each may start only once all nodes of
/// the cluster have loaded the previous one: accept the new keys, sign with them, drop the old
/// ones.
class KeyRing {
 public:
  KeyRing() = default;
  /// `run_key` and `token_key` are the newest keys.
  KeyRing(const Key& run_key, const Key& token_key, wire::PreviousKeys previous = {})
      : run_key_(run_key), token_key_(token_key), previous_(std::move(previous)) {}

  bool is_rotating() const { return !previous_.run_key().empty(); }
  bool has_switched() const { return !is_rotating() || previous_.has_switched(); }
  bool is_newest_key(const Key& run_key) const { return run_key == run_key_; }
  const wire::PreviousKeys& get_previous_keys() const { return previous_; }
  wire::KeyStatus get_status() const;
  /// Returns the accepted run keys. The first one signs.
  std::vector<Key> list_run_keys() const { return order_keys(run_key_, previous_.run_key()); }
  /// See `derive_credential`.
  wire::Credential make_credential(NodeAddress node, std::span<const NodeAddress> nodes) const;

  /// A second call before `switch_keys` replaces the new keys.
  void begin_rotation(const Key& run_key, const Key& token_key);
  void switch_keys() { previous_.set_has_switched(true); }
  /// The old token key stays until the tokens that it has signed up to `now` have expired.
  void finish_rotation(Time now);

 private:
  std::vector<Key> order_keys(const Key& newest_key, const std::string& previous_key) const;

  Key run_key_{};
  Key token_key_{};
  wire::PreviousKeys previous_;
};

/// Gives `node` the token keys of `credential`, if it has any.
void load_token_keys(const wire::Credential& credential, Node& node);

}  // namespace skylease::runtime
