#pragma once

#include <google/protobuf/message_lite.h>

#include <deque>
#include <string>
#include <utility>

#include "runtime/system/posix.hpp"

namespace skylease::runtime {

/// One end of the socket pair between a launcher and a node. No call blocks, so a paused node
/// cannot stall its launcher. A message that is too large or invalid is logged and discarded.
class ControlChannel {
 public:
  static std::pair<FileDescriptor, FileDescriptor> create_socket_pair();

  explicit ControlChannel(FileDescriptor socket) : socket_(std::move(socket)) {}

  int get_descriptor() const { return socket_.get(); }
  /// Whether `receive_message` has found that the other process has exited.
  bool is_closed() const { return is_closed_; }
  /// While this is positive, call `flush_messages` when the descriptor is writable.
  std::size_t get_unsent_count() const { return unsent_.size(); }

  void send_message(const google::protobuf::MessageLite& message);
  void flush_messages();
  /// Returns false if no message is waiting.
  bool receive_message(google::protobuf::MessageLite& message);

 private:
  bool receive_bytes(std::string& bytes);

  FileDescriptor socket_;
  std::deque<std::string> unsent_;
  bool is_closed_ = false;
};

}  // namespace skylease::runtime
