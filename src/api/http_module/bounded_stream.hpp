#pragma once

#include <httplib.h>
#include <poll.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <string_view>

#include "api/http.hpp"
#include "core/time.hpp"

namespace skylease::api {

/// A connection whose reads fail once the current request is too large or too slow. It omits
/// `Range` headers: the API ignores them, and the library would answer an unknown unit with 416.
class BoundedStream final : public httplib::Stream {
 public:
  static constexpr std::chrono::seconds timeout = 5s;

  explicit BoundedStream(socket_t socket) : socket_(socket) {}

  /// Waits for the first byte of a request. Returns false if the connection is idle or closed.
  bool begin_request() {
    deadline_ = Clock::now() + timeout;
    if (!fill_buffer()) return false;
    deadline_ = Clock::now() + timeout;
    remaining_bytes_ = max_header_bytes;
    is_in_body_ = false;
    return true;
  }

  void begin_body() {
    remaining_bytes_ = max_encoded_body_bytes;
    is_in_body_ = true;
  }

  bool exceeds_body_limit() const { return is_in_body_ && remaining_bytes_ == 0; }

  /// Lets a client that is still sending a rejected request finish and read the response.
  void discard_input() {
    for (deadline_ = Clock::now() + timeout; fill_buffer();) unread_ = {};
  }

  /// See `DisconnectWaiter`.
  bool wait_for_disconnect(Duration duration) const { return wait_for_event(POLLRDHUP, duration); }

  bool is_readable() const override {
    const Clock::duration remaining = deadline_ - Clock::now();
    return remaining > 0s && wait_for_event(POLLIN, remaining);
  }
  bool is_writable() const override { return wait_for_event(POLLOUT, timeout); }

  ssize_t read(char* output, std::size_t size) override {
    if (is_in_body_) return read_bytes(output, size);
    if (unread_line_.empty() && !read_header_line()) return -1;
    size = unread_line_.copy(output, size);
    unread_line_.remove_prefix(size);
    return size;
  }

  ssize_t write(const char* input, std::size_t size) override {
    for (std::string_view unsent(input, size); !unsent.empty();) {
      if (!is_writable()) return -1;
      const ssize_t count =
          ::send(socket_, unsent.data(), unsent.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
      if (count < 0) return -1;
      unsent.remove_prefix(count);
    }
    return size;
  }

  // No handler uses the addresses.
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  using Clock = std::chrono::steady_clock;

  /// A chunk of 1 byte has 5 bytes of framing.
  static constexpr std::size_t max_encoded_body_bytes = 6 * max_body_bytes + max_header_bytes;

  ssize_t read_bytes(char* output, std::size_t size) {
    if (remaining_bytes_ == 0 || !fill_buffer()) return -1;
    size = unread_.copy(output, std::min(size, remaining_bytes_));
    unread_.remove_prefix(size);
    remaining_bytes_ -= size;
    return size;
  }

  bool read_header_line() {
    do {
      line_.clear();
      for (char byte = 0; byte != '\n' && read_bytes(&byte, 1) > 0;) line_ += byte;
    } while (boost::istarts_with(line_, "Range:"));
    unread_line_ = line_;
    return !line_.empty();
  }

  bool wait_for_event(short event, Clock::duration duration) const {
    pollfd descriptor{socket_, event};
    return TEMP_FAILURE_RETRY(::poll(&descriptor, 1, duration / 1ms)) > 0;
  }

  bool fill_buffer() {
    if (unread_.empty() && is_readable()) {
      const ssize_t count = ::recv(socket_, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
      if (count > 0) unread_ = std::string_view(buffer_.data(), count);
    }
    return !unread_.empty();
  }

  socket_t socket_;
  Clock::time_point deadline_;
  std::size_t remaining_bytes_ = 0;
  std::array<char, 4096> buffer_{};
  std::string_view unread_;
  bool is_in_body_ = false;
  std::string line_;
  std::string_view unread_line_;
};

}  // namespace skylease::api
