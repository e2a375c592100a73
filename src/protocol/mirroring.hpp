#pragma once

#include <optional>
#include <string>

#include "core/node.hpp"
#include "protocol/messages.pb.h"

namespace skylease {

/// Returns `payload` as a serialized MirroredMessage, or nothing if that exceeds a datagram.
inline std::optional<std::string> encode_mirrored_message(NodeAddress leader, AccessNodeId node,
                                                          std::string payload) {
  wire::Message message;
  wire::MirroredMessage& mirrored = *message.mutable_mirrored_message();
  mirrored.set_leader(leader.index);
  mirrored.set_access_node(to_index(node));
  mirrored.set_payload(std::move(payload));
  if (message.ByteSizeLong() > max_payload_bytes) return std::nullopt;
  return message.SerializeAsString();
}

}  // namespace skylease
