// The messages that a node or forwarder may handle late, or discard under overload.
#pragma once

#include <string_view>

#include "core/node.hpp"
#include "core/timing.hpp"

namespace skylease {

/// The first byte of a serialized `wire::Message` with an `uplink`: field 1, length-delimited.
inline constexpr char uplink_message_tag = 1 << 3 | 2;
inline constexpr char downlink_message_tag = 2 << 3 | 2;

/// True for uplinks and downlinks. Their volume has no bound, and hosts recover from their loss.
constexpr bool is_bulk_message(const Envelope& envelope, std::string_view payload) {
  return (envelope.source.role == Role::access_node ||
          envelope.destination.role == Role::access_node) &&
         (payload.starts_with(uplink_message_tag) || payload.starts_with(downlink_message_tag));
}

/// True if a node of `role` does not wake for a message with `Envelope::is_deferrable`.
constexpr bool defers_messages(Role role) {
  return role == Role::access_node || role == Role::controller;
}

/// Returns the input delay beyond which a gateway or controller discards bulk messages.
constexpr Duration get_max_bulk_delay(Role role) {
  return role == Role::gateway ? min_receipt_timeout : uplink_lifetime;
}
static_assert(get_max_bulk_delay(Role::gateway) < max_gateway_input_delay);

}  // namespace skylease
