#include "runtime/hosts/frame_stream.hpp"

#include "runtime/directories/record_framing.hpp"

namespace skylease::runtime {

asio::ip::tcp::endpoint to_tcp_endpoint(Endpoint endpoint) {
  return {asio::ip::address_v4(endpoint.ipv4_address), endpoint.port};
}

void FrameStream::send_frame(std::string frame) {
  cipher_.seal_message(key_, frame, 0);
  advance_key(frame);
  std::string bytes;
  append_record(frame, bytes);
  stream_.expires_after(timeout_);
  stream_ << bytes << std::flush;
  check_stream();
}

std::string FrameStream::receive_frame() {
  stream_.expires_after(timeout_);
  boost::endian::little_uint32_t size = 0;
  stream_.read(reinterpret_cast<char*>(size.data()), sizeof size);
  std::string sealed(size <= max_frame_bytes + trailer_bytes ? size.value() : 0, '\0');
  stream_.read(sealed.data(), std::ssize(sealed));
  check_stream();
  const std::optional<std::string_view> frame = cipher_.open_message(key_, sealed, 0);
  if (!frame) throw std::runtime_error("a frame is not authentic");
  advance_key(sealed);
  return std::string(*frame);
}

void FrameStream::advance_key(std::string_view sealed) {
  key_ = derive_key(key_, sealed.substr(sealed.size() - trailer_bytes));
}

void FrameStream::check_stream() const {
  if (!stream_) throw std::runtime_error(stream_.error().message());
}

}  // namespace skylease::runtime
