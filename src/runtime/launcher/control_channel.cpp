#include "runtime/launcher/control_channel.hpp"

#include <spdlog/spdlog.h>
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
    if (errno == EAGAIN || errno == ENOBUFS || errno == ENOMEM) return;
    if (errno != EMSGSIZE) check_system_call(size, "send on the control channel");
    spdlog::error("discarding a message of {} bytes, which exceeds the control channel's limit",
                  bytes.size());
  }
}

bool ControlChannel::receive_message(google::protobuf::MessageLite& message) {
  for (std::string bytes; receive_bytes(bytes);) {
    if (message.ParseFromString(bytes)) return true;
    // A string field can hold a client's bytes, which need not be UTF-8.
    spdlog::error("discarding an invalid {} of {} bytes", message.GetTypeName(), bytes.size());
  }
  return false;
}

bool ControlChannel::receive_bytes(std::string& bytes) {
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
  bytes.resize(size);
  while (::recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT) < 0) {
    SKYLEASE_ASSERT(errno == ECONNRESET);
  }
  return true;
}

}  // namespace skylease::runtime
