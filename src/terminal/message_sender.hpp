#pragma once

#include "core/node.hpp"
#include "protocol/messages.pb.h"

namespace skylease::terminal {

/// Sends datagrams from one terminal host to access nodes.
class MessageSender {
 public:
  MessageSender(NodeContext& context, NodeAddress address) : context_(context), address_(address) {}

  std::uint32_t get_host_index() const { return address_.index; }
  void send_message(AccessNodeId node, const wire::Message& message) const {
    context_.send_message({address_, to_address(node)}, message.SerializeAsString());
  }

 private:
  NodeContext& context_;
  NodeAddress address_;
};

}  // namespace skylease::terminal
