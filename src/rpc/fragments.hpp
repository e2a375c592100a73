#pragma once

#include <map>
#include <string>
#include <string_view>

#include "rpc/router.hpp"

namespace skylease::rpc {

/// The remainder has the headers of an `RpcDatagram` and a `RelayedRpcDatagram`.
inline constexpr std::size_t fragment_bytes = max_payload_bytes - 56;
inline constexpr std::uint32_t max_fragment_count = 1024;
inline constexpr std::size_t max_message_bytes = fragment_bytes * max_fragment_count;

using FragmentIndexes = google::protobuf::RepeatedField<std::uint32_t>;

std::uint32_t count_fragments(std::string_view message);

/// Sends the fragments of `message` with `indexes`, or all if there are none. `header` has the kind
/// and the identifiers.
void send_fragments(Router& router, NodeAddress peer, wire::RpcDatagram header,
                    std::string_view message, const FragmentIndexes& indexes = {});

/// Joins the fragments of one message.
class Assembler {
 public:
  /// Returns false, without effect, if `fragment` is invalid or contradicts the earlier ones.
  bool add_fragment(const wire::RpcDatagram& fragment);
  bool is_complete() const { return fragment_count_ > 0 && fragments_.size() == fragment_count_; }
  bool is_empty() const { return fragments_.empty(); }
  /// Returns as many as fit in a datagram.
  FragmentIndexes list_missing_indexes() const;
  std::string take_message();

 private:
  std::uint32_t fragment_count_ = 0;
  std::map<std::uint32_t, std::string> fragments_;
};

}  // namespace skylease::rpc
