#include "runtime/hosts/host_calls.hpp"

#include <fmt/format.h>

#include <asio/co_spawn.hpp>
#include <asio/read.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

#include "core/errors.hpp"
#include "runtime/directories/record_framing.hpp"
#include "runtime/hosts/frame_cipher.hpp"

namespace skylease::runtime {
namespace {

using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr Duration handshake_timeout = 2s;
/// How long a callee waits for each later frame to be received or sent.
constexpr Duration callee_timeout = 10s;
constexpr Duration accept_retry_delay = 10ms;
constexpr std::size_t max_greeting_bytes = 64 * trailer_bytes;
constexpr std::size_t max_message_bytes = 256 << 20;
constexpr std::size_t max_pending_connection_count = 64;

std::unique_ptr<FrameCipher> make_cipher(const Key& run_key) {
  return std::make_unique<FrameCipher>(derive_key(run_key, "host calls, version 1"));
}

/// The caller greets with an empty frame for each of its keys. The callee continues the first chain
/// that it can open with an empty frame. A message is then any frames, and an empty one.
/// The coroutines throw `std::runtime_error`.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(tcp::socket socket) : socket_(std::move(socket)) {}

  tcp::socket& get_socket() { return socket_; }

  awaitable<void> connect_to_callee(Endpoint endpoint, std::vector<Key> run_keys,
                                    Duration timeout) {
    set_timeout(std::min(timeout, handshake_timeout));
    co_await socket_.async_connect(to_tcp_endpoint(endpoint), use_awaitable);
    socket_.set_option(tcp::no_delay(true));
    std::vector<std::unique_ptr<FrameCipher>> ciphers;
    std::string greeting;
    for (const Key& key : run_keys)
      greeting += ciphers.emplace_back(make_cipher(key))->seal_frame({});
    co_await write_record(std::move(greeting));
    const std::string answer = co_await read_record(trailer_bytes);
    for (auto& cipher : ciphers) {
      if (!cipher->open_frame(answer)) continue;
      cipher_ = std::move(cipher);
      co_return;
    }
    throw std::runtime_error("it has another key");
  }

  awaitable<void> accept_caller(std::vector<Key> run_keys) {
    set_timeout(handshake_timeout);
    socket_.set_option(tcp::no_delay(true));
    const std::string greeting = co_await read_record(max_greeting_bytes);
    for (const Key& key : run_keys) {
      cipher_ = make_cipher(key);
      for (std::size_t offset = 0; offset < greeting.size(); offset += trailer_bytes) {
        if (cipher_->open_frame(std::string_view(greeting).substr(offset, trailer_bytes)))
          co_return co_await write_record(cipher_->seal_frame({}));
      }
    }
    co_await write_record({});
    throw std::runtime_error("the caller has another key");
  }

  awaitable<void> send_message(std::string message, Duration timeout) {
    for (std::string_view rest = message; true;) {
      const std::string_view frame = rest.substr(0, max_frame_bytes);
      set_timeout(timeout);
      co_await write_record(cipher_->seal_frame(std::string(frame)));
      if (frame.empty()) co_return;
      rest.remove_prefix(frame.size());
    }
  }

  awaitable<std::string> receive_message(Duration timeout) {
    for (std::string message; message.size() <= max_message_bytes;) {
      set_timeout(timeout);
      const std::string sealed = co_await read_record(max_frame_bytes + trailer_bytes);
      const std::optional<std::string_view> frame = cipher_->open_frame(sealed);
      if (!frame) throw std::runtime_error("a frame is not authentic");
      if (frame->empty()) {
        timer_.cancel();
        co_return message;
      }
      message += *frame;
    }
    throw std::runtime_error(fmt::format("a message exceeds {} bytes", max_message_bytes));
  }

  std::string describe_error(const std::exception& error) const {
    return has_timed_out_ ? fmt::format("no answer within {} s", to_seconds(timeout_))
                          : error.what();
  }

 private:
  void set_timeout(Duration timeout) {
    timeout_ = timeout;
    timer_.expires_after(timeout);
    timer_.async_wait([reference = weak_from_this()](std::error_code error) {
      const auto self = reference.lock();
      if (error || !self) return;
      self->has_timed_out_ = true;
      self->socket_.close(error);
    });
  }

  awaitable<void> write_record(std::string record) {
    std::string bytes;
    append_record(record, bytes);
    co_await asio::async_write(socket_, asio::buffer(bytes), use_awaitable);
  }

  awaitable<std::string> read_record(std::size_t max_bytes) {
    boost::endian::little_uint32_t size = 0;
    co_await asio::async_read(socket_, asio::buffer(size.data(), sizeof size), use_awaitable);
    if (size > max_bytes) throw std::runtime_error("a frame is too large");
    std::string record(size, '\0');
    co_await asio::async_read(socket_, asio::buffer(record), use_awaitable);
    co_return record;
  }

  tcp::socket socket_;
  asio::steady_timer timer_{socket_.get_executor()};
  Duration timeout_{};
  bool has_timed_out_ = false;
  std::unique_ptr<FrameCipher> cipher_;
};

awaitable<HostCallResult> run_call(std::shared_ptr<Connection> connection, Endpoint endpoint,
                                   std::vector<Key> run_keys, std::string request,
                                   Duration timeout) {
  HostCallResult result;
  try {
    co_await connection->connect_to_callee(endpoint, std::move(run_keys), timeout);
    result.was_sent = true;
    co_await connection->send_message(std::move(request), timeout);
    result.response = co_await connection->receive_message(timeout);
  } catch (const std::exception& error) {
    result.error = connection->describe_error(error);
  }
  co_return result;
}

awaitable<std::string> receive_request(std::shared_ptr<Connection> connection,
                                       std::vector<Key> run_keys) {
  co_await connection->accept_caller(std::move(run_keys));
  co_return co_await connection->receive_message(callee_timeout);
}

void send_response(const std::shared_ptr<Connection>& connection, std::string response) {
  asio::co_spawn(connection->get_socket().get_executor(),
                 connection->send_message(std::move(response), callee_timeout),
                 [connection](const std::exception_ptr&) {});
}

}  // namespace

tcp::endpoint to_tcp_endpoint(Endpoint endpoint) {
  return {asio::ip::address_v4(endpoint.ipv4_address), endpoint.port};
}

void call_host(asio::io_context& io, Endpoint endpoint, std::vector<Key> run_keys,
               std::string request, Duration timeout, std::function<void(HostCallResult)> handler) {
  asio::co_spawn(io,
                 run_call(std::make_shared<Connection>(tcp::socket(io)), endpoint,
                          std::move(run_keys), std::move(request), timeout),
                 [handler = std::move(handler)](const std::exception_ptr&, HostCallResult result) {
                   handler(std::move(result));
                 });
}

HostCallServer::HostCallServer(asio::io_context& io, Endpoint endpoint, KeyLister list_run_keys,
                               Handler handler) try
    : acceptor_(io, to_tcp_endpoint(endpoint)),
      list_run_keys_(std::move(list_run_keys)),
      handler_(std::move(handler)) {
  accept_connection();
} catch (const std::system_error& error) {
  throw InputError(
      fmt::format("cannot listen on TCP {}: {}", to_string(endpoint), error.code().message()));
}

void HostCallServer::accept_connection() {
  acceptor_.async_accept([this](std::error_code error, tcp::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (error) {
      const auto timer =
          std::make_shared<asio::steady_timer>(acceptor_.get_executor(), accept_retry_delay);
      return timer->async_wait([this, timer](std::error_code) { accept_connection(); });
    }
    // Idle connections of a peer without a key must neither lock others out nor use descriptors up.
    std::erase_if(pending_sockets_, [](const auto& entry) { return entry.expired(); });
    if (pending_sockets_.size() == max_pending_connection_count) {
      pending_sockets_.front().lock()->close(error);
      pending_sockets_.erase(pending_sockets_.begin());
    }
    const auto connection = std::make_shared<Connection>(std::move(socket));
    const std::shared_ptr<tcp::socket> pending(&connection->get_socket(), [](tcp::socket*) {});
    pending_sockets_.push_back(pending);
    asio::co_spawn(
        acceptor_.get_executor(), receive_request(connection, list_run_keys_()),
        [this, connection, pending](const std::exception_ptr& failure, std::string text) {
          if (!failure) handler_(std::move(text), std::bind_front(send_response, connection));
        });
    accept_connection();
  });
}

}  // namespace skylease::runtime
