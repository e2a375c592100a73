#pragma once

#include "core/node.hpp"
#include "runtime/network/keys.hpp"
#include "specification/specification.pb.h"

namespace skylease::runtime {

/// The keys of one launcher. A rotation has three steps: accept the new keys, sign with them, drop
/// the old ones. Another rotation can begin at any step, because that drops no key. The registry
/// decides the last two steps for all machines.
class KeyRing {
 public:
  KeyRing() = default;
  /// `run_key` and `token_key` are the newest keys. If `previous` has others, a rotation begins.
  KeyRing(const Key& run_key, const Key& token_key, const wire::PreviousKeys& previous = {});

  bool is_rotating() const { return entries_.size() > 1; }
  const Key& get_newest_key() const { return newest_.run_key; }
  /// Whether a rotation has ended within the lifetime of a token before `now`.
  bool has_recently_rotated(Time now) const;
  bool accepts_key(const std::string& key_id) const;
  /// Returns what the next start needs as `previous`.
  wire::PreviousKeys get_previous_keys() const;
  wire::KeyStatus get_status() const;
  /// Returns the accepted run keys. The first one signs.
  std::vector<Key> list_run_keys() const;
  /// See `derive_credential`.
  wire::Credential make_credential(NodeAddress node, std::span<const NodeAddress> nodes) const;

  void begin_rotation(const Key& run_key, const Key& token_key);
  /// Returns the keys part of the specification that `follow_phase` had last.
  const wire::SpecificationPart& get_phase() const { return phase_; }
  /// Signs with the key that `part` names, and drops its obsolete keys. A token key stays until the
  /// tokens that it has signed up to `now` have expired. Returns whether the keys have changed.
  bool follow_phase(const wire::SpecificationPart& part, Time now);

 private:
  struct Entry {
    Key run_key{};
    Key token_key{};

    /// Without a key file, each start pairs the stored token key with another run key.
    std::string compute_id() const;
    bool operator==(const Entry&) const = default;
  };

  std::vector<Entry> entries_;  ///< The first one signs.
  Entry newest_;
  std::vector<wire::SecondaryTokenKey> expiring_token_keys_;
  std::string run_key_context_;
  wire::SpecificationPart phase_;
};

}  // namespace skylease::runtime
