#include "rpc/fragments.hpp"

#include <algorithm>
#include <utility>

#include "core/errors.hpp"

namespace skylease::rpc {
namespace {

constexpr int max_missing_index_count = 512;

}  // namespace

std::uint32_t count_fragments(std::string_view message) {
  return std::max<std::size_t>((message.size() + fragment_bytes - 1) / fragment_bytes, 1);
}

void send_fragments(Router& router, NodeAddress peer, wire::RpcDatagram header,
                    std::string_view message, const FragmentIndexes& indexes) {
  SKYLEASE_ASSERT(message.size() <= max_message_bytes);
  header.set_fragment_count(count_fragments(message));
  const auto send_fragment = [&](std::uint32_t index) {
    if (index >= header.fragment_count()) return;
    header.set_fragment_index(index);
    header.mutable_data()->assign(message.substr(index * fragment_bytes, fragment_bytes));
    router.send_datagram(peer, header.SerializeAsString());
  };
  for (const std::uint32_t index : indexes) send_fragment(index);
  if (!indexes.empty()) return;
  for (std::uint32_t index = 0; index < header.fragment_count(); ++index) send_fragment(index);
}

bool Assembler::add_fragment(const wire::RpcDatagram& fragment) {
  const std::uint32_t count = fragment.fragment_count();
  if (count > max_fragment_count || fragment.fragment_index() >= count ||
      (fragment_count_ > 0 && count != fragment_count_)) {
    return false;
  }
  fragment_count_ = count;
  fragments_.try_emplace(fragment.fragment_index(), fragment.data());
  return true;
}

FragmentIndexes Assembler::list_missing_indexes() const {
  FragmentIndexes indexes;
  for (std::uint32_t index = 0; index < fragment_count_ && indexes.size() < max_missing_index_count;
       ++index) {
    if (!fragments_.contains(index)) indexes.Add(index);
  }
  return indexes;
}

std::string Assembler::take_message() {
  std::string message;
  for (const auto& [index, data] : fragments_) message += data;
  *this = {};
  return message;
}

}  // namespace skylease::rpc
