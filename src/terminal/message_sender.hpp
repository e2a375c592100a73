#pragma once

#include "core/host_instances.hpp"
#include "core/node.hpp"
#include "protocol/messages.pb.h"

namespace skylease::terminal {

/// Sends datagrams from one terminal host to access nodes.
class MessageSender {
 public:
  MessageSender(NodeContext& context, NodeAddress address) : context_(context), address_(address) {}

  std::uint32_t get_host_index() const { return to_index(get_host_id(address_)); }
  void set_assignment(Assignment assignment) {
    wire::Message message;
    message.set_assignment(assignment);
    suffix_ = message.SerializeAsString();
  }
  void send_message(AccessNodeId node, const wire::Message& message,
                    bool is_deferrable = false) const {
    context_.send_message({address_, to_address(node), std::nullopt, is_deferrable},
                          message.SerializeAsString() + suffix_);
  }

 private:
  NodeContext& context_;
  NodeAddress address_;
  std::string suffix_;  ///< The encoded assignment, which merges into any message.
};

}  // namespace skylease::terminal
