// Validation and conversion of the messages between replicas.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "raft/log.hpp"
#include "raft/quorum.hpp"
#include "raft/raft.pb.h"

namespace skylease::raft {

inline constexpr std::uint32_t protocol_version = 1;

/// Returns nothing unless `payload` has this protocol version and every field is in range.
std::optional<wire::Message> parse_message(std::string_view payload);

wire::Entry encode_entry(const Entry& entry);
bool is_valid_entry(const wire::Entry& entry);
/// Requires `is_valid_entry(entry)`.
Entry decode_entry(const wire::Entry& entry);

/// Returns false if a membership in `message` is that of a group of another size.
bool has_slot_count(const wire::Message& message, std::size_t slot_count);

// `holder` is a message with the field `membership`.
bool has_invalid_membership(const auto& holder) {
  return holder.has_membership() && !decode_membership(holder.membership());
}
std::shared_ptr<const Membership> read_membership(const auto& holder) {
  if (!holder.has_membership()) return nullptr;
  return std::make_shared<Membership>(decode_membership(holder.membership()).value());
}

inline MemberStatus get_sender_status(const wire::Message& message) {
  return {message.incarnation(), message.voting(), message.data_lost()};
}

}  // namespace skylease::raft
