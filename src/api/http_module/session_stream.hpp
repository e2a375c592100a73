#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <optional>

namespace skylease::api {

/// An asynchronous stream over a socket, with TLS if it has a context.
class SessionStream {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using executor_type = Socket::executor_type;  // NOLINT(readability-identifier-naming)

  /// `socket` must outlive the stream.
  SessionStream(Socket& socket, std::shared_ptr<boost::asio::ssl::context> context)
      : socket_(socket), context_(std::move(context)) {
    if (context_) tls_.emplace(socket, *context_);
  }

  executor_type get_executor() { return socket_.get_executor(); }

  boost::asio::awaitable<void> accept_handshake() {
    if (tls_)
      co_await tls_->async_handshake(boost::asio::ssl::stream_base::server,
                                     boost::asio::use_awaitable);
  }

  /// Later reads return the raw input.
  boost::asio::awaitable<void> end_output() {
    if (tls_) {
      // The client need not answer the notification.
      ::SSL_set_shutdown(tls_->native_handle(), SSL_RECEIVED_SHUTDOWN);
      co_await tls_->async_shutdown(boost::asio::use_awaitable);
      tls_.reset();
    }
    socket_.shutdown(Socket::shutdown_send);
  }

  template <typename Buffers, typename Token>
  auto async_read_some(const Buffers& buffers, Token&& token) {
    return boost::asio::async_initiate<Token, Signature>(
        [this](auto handler, const Buffers& target) {
          if (tls_) return tls_->async_read_some(target, std::move(handler));
          socket_.async_read_some(target, std::move(handler));
        },
        token, buffers);
  }

  template <typename Buffers, typename Token>
  auto async_write_some(const Buffers& buffers, Token&& token) {
    return boost::asio::async_initiate<Token, Signature>(
        [this](auto handler, const Buffers& source) {
          if (tls_) return tls_->async_write_some(source, std::move(handler));
          socket_.async_write_some(source, std::move(handler));
        },
        token, buffers);
  }

 private:
  using Signature = void(boost::system::error_code, std::size_t);

  Socket& socket_;
  std::shared_ptr<boost::asio::ssl::context> context_;
  std::optional<boost::asio::ssl::stream<Socket&>> tls_;
};

}  // namespace skylease::api
