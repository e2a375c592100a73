// The form of cluster/previous.keys in a backup, which reveals no run key.
#pragma once

#include "runtime/network/keys.hpp"

namespace skylease::runtime {

inline constexpr std::uint32_t sealed_key_ring_version = 3;

/// Encrypts the run keys of `keys`, so that any one of them decrypts all.
wire::PreviousKeys seal_key_ring(wire::PreviousKeys keys);
/// Reverses `seal_key_ring`. If `run_key` is not among the sealed keys, it replaces all of them.
/// Returns keys that are not sealed unchanged.
wire::PreviousKeys unseal_key_ring(wire::PreviousKeys keys, const Key& run_key);

}  // namespace skylease::runtime
