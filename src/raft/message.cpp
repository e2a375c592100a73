#include "raft/message.hpp"

#include <algorithm>
#include <utility>

#include "raft/host.hpp"

namespace skylease::raft {
namespace {

/// Keeps arithmetic on terms, indexes and timestamps from overflowing.
constexpr std::uint64_t max_counter = std::uint64_t{1} << 60;

bool is_valid_append(const wire::Append& append, Term term) {
  if (append.timestamp_us() > max_counter || append.previous_index() > max_counter ||
      append.previous_term() > term) {
    return false;
  }
  if (append.has_chunk()) {
    const wire::SnapshotChunk& chunk = append.chunk();
    return append.entries().empty() && chunk.number() >= 1 &&
           chunk.number() <= chunk.chunk_count() && !has_invalid_membership(chunk);
  }
  return std::all_of(append.entries().begin(), append.entries().end(), [&](const auto& entry) {
    return entry.term() >= append.previous_term() && entry.term() <= term &&
           entry.data().size() <= max_entry_bytes && is_valid_entry(entry);
  });
}

bool has_valid_body(const wire::Message& message) {
  switch (message.body_case()) {
    case wire::Message::kVoteRequest:
      return message.vote_request().last_term() <= message.term();
    case wire::Message::kVoteResponse:
    case wire::Message::kStaleTerm:
      return true;
    case wire::Message::kAppend:
      return is_valid_append(message.append(), message.term());
    case wire::Message::kAcknowledgement: {
      const wire::Acknowledgement& acknowledgement = message.acknowledgement();
      return acknowledgement.timestamp_us() <= max_counter &&
             acknowledgement.durable_index() <= acknowledgement.entries().contiguous();
    }
    case wire::Message::BODY_NOT_SET:
      break;
  }
  return false;
}

}  // namespace

std::optional<wire::Message> parse_message(std::string_view payload) {
  wire::Message message;
  if (payload.size() > max_message_bytes ||
      !message.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      message.version() != protocol_version || message.incarnation() == 0 ||
      message.term() < initial_term || message.term() > max_counter || !has_valid_body(message)) {
    return std::nullopt;
  }
  return message;
}

wire::Entry encode_entry(const Entry& entry) {
  wire::Entry encoded;
  encoded.set_term(entry.term);
  encoded.set_data(entry.data);
  if (entry.membership) *encoded.mutable_membership() = encode_membership(*entry.membership);
  return encoded;
}

bool is_valid_entry(const wire::Entry& entry) {
  return !entry.has_membership() || (entry.data().empty() && !has_invalid_membership(entry));
}

Entry decode_entry(const wire::Entry& entry) {
  return {entry.term(), entry.data(), read_membership(entry)};
}

bool has_slot_count(const wire::Message& message, std::size_t slot_count) {
  const auto matches = [&](const auto& holder) {
    return !holder.has_membership() || std::cmp_equal(holder.membership().slots_size(), slot_count);
  };
  const wire::Append& append = message.append();
  return matches(message.vote_response()) && matches(append.chunk()) &&
         std::all_of(append.entries().begin(), append.entries().end(), matches);
}

}  // namespace skylease::raft
