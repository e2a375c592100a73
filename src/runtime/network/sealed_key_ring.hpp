// The form of cluster/previous.keys in a backup, which reveals no run key.
#pragma once

#include "runtime/network/keys.hpp"

namespace skylease::runtime {

inline constexpr std::uint32_t sealed_key_ring_version = 3;

/// Encrypts the run keys of the rings of all machines. Any key of any ring decrypts all rings,
/// because the machines of a restored cluster must agree on their keys.
std::vector<wire::PreviousKeys> seal_key_rings(std::vector<wire::PreviousKeys> rings);
/// Reverses `seal_key_rings`. If `run_key` does not decrypt the keys, it replaces all of them.
/// Returns keys that are not sealed unchanged.
wire::PreviousKeys unseal_key_ring(wire::PreviousKeys keys, const Key& run_key);

}  // namespace skylease::runtime
