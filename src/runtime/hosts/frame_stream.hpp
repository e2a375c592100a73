#pragma once

#include <asio/ip/tcp.hpp>

#include "runtime/network/udp_socket.hpp"

namespace skylease::runtime {

asio::ip::tcp::endpoint to_tcp_endpoint(Endpoint endpoint);

/// Encrypted frames on one blocking connection. Each frame's key depends on all earlier frames, so
/// none can be reordered, omitted or reflected, and a frame that follows one of the receiver's
/// cannot be replayed. The functions throw `std::runtime_error`.
class FrameStream {
 public:
  static constexpr std::size_t max_frame_bytes = 2 << 20;

  /// `timeout` applies to each frame.
  FrameStream(asio::ip::tcp::iostream stream, const Key& key, Duration timeout)
      : stream_(std::move(stream)), timeout_(timeout), key_(key) {}

  void send_frame(std::string frame);
  std::string receive_frame();

 private:
  void advance_key(std::string_view sealed);
  void check_stream() const;

  asio::ip::tcp::iostream stream_;
  Duration timeout_;
  Key key_;
  Cipher cipher_;
};

}  // namespace skylease::runtime
