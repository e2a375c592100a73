#pragma once

#include "core/node.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/network/keys.hpp"

namespace skylease::runtime {

/// What a launcher knows about the keys of another one.
struct PeerKeyStatus {
  std::optional<wire::KeyStatus> latest;  ///< From the last message, which can be of any age.
  /// A status that the peer had after this launcher published its newest key.
  std::optional<wire::KeyStatus> confirmed;
};

/// The keys of one launcher. A rotation has three steps: accept the new keys, sign with them, drop
/// the old ones. Another rotation can begin at any step, because that drops no key.
class KeyRing {
 public:
  KeyRing() = default;
  /// `run_key` and `token_key` are the newest keys. If `previous` has others, a rotation begins.
  KeyRing(const Key& run_key, const Key& token_key, const wire::PreviousKeys& previous = {});

  bool is_rotating() const { return entries_.size() > 1; }
  bool has_switched() const { return entries_.front() == newest_; }
  bool is_newest_key(const Key& run_key) const { return run_key == newest_.run_key; }
  bool accepts_key(const std::string& key_id) const;
  /// Returns what the next start needs as `previous`.
  wire::PreviousKeys get_previous_keys() const;
  wire::KeyStatus get_status() const;
  /// Returns the accepted run keys. The first one signs.
  std::vector<Key> list_run_keys() const;
  /// See `derive_credential`.
  wire::Credential make_credential(NodeAddress node, std::span<const NodeAddress> nodes) const;

  void begin_rotation(const Key& run_key, const Key& token_key);
  /// Takes the next step if `peers`, one for each other machine, permit it. Returns whether the
  /// keys have changed. Requires that the local nodes have loaded the present keys.
  bool advance_rotation(std::span<const PeerKeyStatus> peers, Time now);
  void switch_keys();
  /// Drops the old keys that none of `peers` can use. A token key stays until the tokens that it
  /// has signed up to `now` have expired.
  void finish_rotation(Time now, std::span<const PeerKeyStatus> peers = {});

 private:
  struct Entry {
    Key run_key{};
    Key token_key{};

    bool operator==(const Entry&) const = default;
  };

  bool can_switch(std::span<const PeerKeyStatus> peers) const;
  std::vector<Entry> list_unused_entries(std::span<const PeerKeyStatus> peers) const;

  std::vector<Entry> entries_;  ///< The first one signs.
  Entry newest_;
  std::vector<wire::SecondaryTokenKey> expiring_token_keys_;
  std::string run_key_context_;
  std::vector<Entry> unused_entries_;
  Time drop_time_{};  ///< Of `unused_entries_`.
};

std::string compute_key_id(const Key& run_key);

/// Gives `node` the token keys of `credential`, if it has any.
void load_token_keys(const wire::Credential& credential, Node& node);

}  // namespace skylease::runtime
