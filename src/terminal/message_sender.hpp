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
  /// A muted host still serves its time, and still asks for a session that it can follow.
  void set_muted(bool is_muted) { is_muted_ = is_muted; }
  void send_message(AccessNodeId node, const wire::Message& message,
                    bool is_deferrable = false) const {
    if (!is_muted_ || message.has_time_response() || message.map_segment().restart_session())
      forward_message(node, message, is_deferrable);
  }
  /// Sends even if muted.
  void forward_message(AccessNodeId node, const wire::Message& message,
                       bool is_deferrable = false) const {
    context_.send_message({address_, to_address(node), std::nullopt, is_deferrable},
                          message.SerializeAsString() + suffix_);
  }

 private:
  NodeContext& context_;
  NodeAddress address_;
  bool is_muted_ = false;
  std::string suffix_;  ///< The encoded assignment, which merges into any message.
};

}  // namespace skylease::terminal
