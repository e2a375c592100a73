#include "runtime/launcher/control_channel.hpp"

#include <sys/socket.h>

#include <array>

#include "core/errors.hpp"

namespace skylease::runtime {

std::pair<FileDescriptor, FileDescriptor> ControlChannel::create_socket_pair() {
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()),
                    "socketpair");
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

void ControlChannel::send_message(const google::protobuf::MessageLite& message) {
  unsent_.push_back(message.SerializeAsString());
  // The receiver could not tell an empty message from the end of the stream.
  SKYLEASE_ASSERT(!unsent_.back().empty());
  if (unsent_.size() == 1) flush_messages();
}

void ControlChannel::flush_messages() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    const std::string& bytes = unsent_.front();
    const ssize_t size =
        ::send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size >= 0 || errno == EPIPE || errno == ECONNRESET) continue;
    if (errno == EAGAIN) return;
    check_system_call(size, "send on the control channel");
  }
}

bool ControlChannel::receive_message(google::protobuf::MessageLite& message) {
  ssize_t size = 0;
  // A peer that exits with unread input causes one ECONNRESET, ahead of its last messages.
  do {
    size = ::recv(socket_.get(), nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  } while (size < 0 && errno == ECONNRESET);
  if (size < 0 && errno == EAGAIN) return false;
  if (check_system_call(size, "recv on the control channel") == 0) {
    is_closed_ = true;
    return false;
  }
  std::string bytes(size, '\0');
  while (::recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT) < 0) {
    SKYLEASE_ASSERT(errno == ECONNRESET);
  }
  const bool is_valid = message.ParseFromString(bytes);
  SKYLEASE_ASSERT(is_valid);
  return true;
}

}  // namespace skylease::runtime
