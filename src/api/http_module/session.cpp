#include "api/http_module/session.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <future>

#include "api/http_module/request_target.hpp"
#include "api/http_module/session_stream.hpp"

namespace skylease::api {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

using asio::awaitable;
using asio::use_awaitable;
using boost::system::error_code;

/// Discards the trailer of a chunked body. Beast would add its fields to the header after that was
/// checked, and `header_limit` does not cover them, so a large one would throw on the I/O thread.
class Parser final : public http::request_parser<http::string_body> {
  void on_field_impl(http::field name, boost::beast::string_view name_text,
                     boost::beast::string_view value, error_code&) override {
    if (!is_header_done()) get().insert(name, name_text, value);
  }
};

constexpr std::size_t first_read_bytes = 1024;
constexpr std::size_t discard_buffer_bytes = 16 << 10;
/// The kernel keeps only this much unsent data of a stream, and a chunk ends at the first line
/// break after as much. The rest of the socket's buffer is the room for the end of a stalled
/// stream.
constexpr int max_unsent_stream_bytes = 16 << 10;
constexpr std::string_view continue_response = "HTTP/1.1 100 Continue\r\n\r\n";

HttpError make_parse_error(const error_code& error, Duration timeout) {
  if (error == http::error::body_limit) {
    return {HttpStatus::content_too_large,
            fmt::format("the request body exceeds {} bytes", max_body_bytes)};
  }
  if (error == http::error::header_limit || error == http::error::buffer_overflow) {
    return {HttpStatus::bad_request,
            fmt::format("the request's headers exceed {} bytes", max_header_bytes)};
  }
  if (error == asio::error::operation_aborted) {
    return {HttpStatus::bad_request,
            fmt::format("the request is incomplete after {} s", to_seconds(timeout))};
  }
  return {HttpStatus::bad_request, "the request is malformed: " + error.message()};
}

HttpResponse make_server_error(HttpStatus status, const std::string& message,
                               bool may_take_effect) {
  Json body = describe_error(status, message);
  if (status == HttpStatus::unavailable) body["error"]["may_take_effect"] = may_take_effect;
  return make_json_response(body, status);
}

/// Throws HttpError unless the header `name` is absent or has exactly `expected_value`.
void check_header(const Parser& parser, http::field name, std::string_view expected_value) {
  const auto [begin, end] = parser.get().equal_range(name);
  for (auto header = begin; header != end; ++header) {
    if (header == begin && boost::beast::iequals(header->value(), expected_value)) continue;
    throw HttpError(HttpStatus::bad_request,
                    fmt::format("header {}: {}: expected only {}", std::string(to_string(name)),
                                std::string(header->value()), expected_value));
  }
}

HttpRequest convert_request(http::request<http::string_body>& message) {
  HttpRequest request{
      .method = message.method() == http::verb::head ? "GET" : std::string(message.method_string()),
      .body = std::move(message.body())};
  parse_request_target(message.target(), request);
  for (const auto& header : message) {
    const auto [entry, is_new] = request.headers.emplace(
        boost::to_lower_copy(std::string(header.name_string())), header.value());
    if (!is_new) entry->second.append(", ").append(header.value());
  }
  return request;
}

/// Returns for how long the kernel has received no data on `socket`. A request waits there while
/// this process is paused, and its client can have given up since.
std::chrono::milliseconds get_input_age(asio::ip::tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

/// 0 stands for no limit.
void limit_unsent_bytes(asio::ip::tcp::socket& socket, int byte_count) {
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count,
               sizeof byte_count);
}

class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(SessionContext& context, asio::ip::tcp::socket socket,
          std::shared_ptr<asio::ssl::context> tls_context)
      : context_(context),
        connection_(std::make_shared<Connection>(std::move(socket))),
        stream_(connection_->socket, std::move(tls_context)) {}

  void start_serving() {
    is_over_limit_ = !table_.add_connection(connection_);
    // A failed read or write throws, and ends the session.
    asio::co_spawn(stream_.get_executor(), serve_requests(),
                   [self = shared_from_this()](const std::exception_ptr&) {
                     self->table_.close_connection(*self->connection_);
                   });
  }

 private:
  awaitable<void> serve_requests() {
    table_.set_timeout(*connection_, limits_.transfer_timeout);
    co_await stream_.accept_handshake();
    do {
      if (buffer_.size() == 0) {
        table_.set_timeout(*connection_, limits_.idle_timeout);
        buffer_.shrink_to_fit();
        buffer_.commit(
            co_await stream_.async_read_some(buffer_.prepare(first_read_bytes), use_awaitable));
      }
      HttpResponse response = co_await handle_next_request();
      connection_->is_reading = false;
      keeps_alive_ &= !response.read_chunk && !table_.is_stopping();
      co_await write_response(response);
      if (response.read_chunk && !is_head_) co_return co_await write_chunks(response);
      connection_->is_reading = true;
    } while (keeps_alive_ && !table_.is_stopping());
    // Closing a socket with unread input resets it, and the client can then miss the response.
    table_.set_timeout(*connection_, limits_.transfer_timeout);
    co_await stream_.end_output();
    if (!table_.is_stopping()) co_await discard_input();
  }

  awaitable<HttpResponse> handle_next_request() {
    keeps_alive_ = is_head_ = false;
    std::optional<HttpRequest> request;
    try {
      request = co_await read_request();
    } catch (const HttpError& error) {
      co_return make_server_error(error.get_status(), error.what(), /*may_take_effect=*/false);
    }
    // Nobody would learn the result of a request whose connection was evicted.
    if (!connection_->socket.is_open())
      throw boost::system::system_error(asio::error::connection_aborted);
    connection_->is_reading = false;
    // A pipelined request starts once its predecessor is answered. If that took long, this process
    // can have been paused, and the client can have given up, so the wait counts.
    const auto start = request->arrival_instant =
        std::max(request->arrival_instant - get_input_age(connection_->socket), pipeline_instant_);
    const auto completion = make_completion<HttpResponse>();
    context_.handler(std::move(*request), make_callback(completion));
    co_await wait_for_completion(*completion);
    if (const auto now = Connection::Clock::now(); now < start + limits_.transfer_timeout)
      pipeline_instant_ = now;
    if (completion->result) co_return std::move(*completion->result);
    co_return make_server_error(
        HttpStatus::unavailable,
        fmt::format("the request has no result after {} s, and can still take effect",
                    to_seconds(limits_.handler_timeout)),
        /*may_take_effect=*/true);
  }

  awaitable<HttpRequest> read_request() {
    table_.set_timeout(*connection_, limits_.transfer_timeout);
    Parser parser;
    parser.header_limit(max_header_bytes);
    parser.body_limit(max_body_bytes);
    error_code error;
    co_await http::async_read_header(stream_, buffer_, parser,
                                     asio::redirect_error(use_awaitable, error));
    if (error) throw make_parse_error(error, limits_.transfer_timeout);
    is_head_ = parser.get().method() == http::verb::head;
    version_ = parser.get().version();
    check_header(parser, http::field::transfer_encoding, "chunked");
    check_header(parser, http::field::content_encoding, "identity");
    check_header(parser, http::field::expect, "100-continue");
    // A chunked body counts as far as it has arrived.
    const std::size_t stated_bytes = parser.content_length().value_or(0);
    reserve_body_bytes(stated_bytes);
    if (!parser.is_done()) {
      if (version_ > 10 && parser.get().count(http::field::expect) > 0)
        co_await asio::async_write(stream_, asio::buffer(continue_response), use_awaitable);
      // Beast reads no more than the buffer's capacity at once.
      buffer_.reserve(std::min(stated_bytes, max_header_bytes));
      parser.eager(true);
    }
    while (!parser.is_done()) {
      co_await http::async_read_some(stream_, buffer_, parser,
                                     asio::redirect_error(use_awaitable, error));
      if (error) throw make_parse_error(error, limits_.transfer_timeout);
      if (parser.chunked()) reserve_body_bytes(parser.get().body().size() + buffer_.capacity());
    }
    keeps_alive_ = parser.keep_alive();
    co_return convert_request(parser.get());
  }

  void reserve_body_bytes(std::size_t byte_count) {
    if (!is_over_limit_ && table_.reserve_bytes(*connection_, byte_count)) return;
    throw HttpError(HttpStatus::unavailable,
                    fmt::format("the requests in progress occupy all {} connections or {} bytes",
                                limits_.connection_count, limits_.total_body_bytes));
  }

  /// Writes only the header of a stream.
  awaitable<void> write_response(HttpResponse& response) {
    table_.reserve_bytes(*connection_, response.body.size());
    http::response<http::string_body> message;
    message.version(version_);
    message.result(static_cast<unsigned>(response.status));
    message.set(http::field::content_type, response.content_type);
    message.set(http::field::cache_control, "no-store");
    message.set("Content-Security-Policy",
                "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'");
    message.set("X-Content-Type-Options", "nosniff");
    if (response.status == HttpStatus::too_many_requests ||
        response.status == HttpStatus::unavailable) {
      message.set(http::field::retry_after, "1");
    }
    for (const auto& [name, value] : response.headers) message.set(name, value);
    message.keep_alive(keeps_alive_);
    if (response.read_chunk) {
      message.chunked(version_ > 10);
    } else {
      message.content_length(response.body.size());
      message.body() = std::move(response.body);
    }
    http::response_serializer<http::string_body> serializer(message);
    const bool omits_body = is_head_ || response.read_chunk;
    serializer.split(omits_body);
    while (omits_body ? !serializer.is_header_done() : !serializer.is_done()) {
      table_.set_timeout(*connection_, limits_.transfer_timeout);
      co_await http::async_write_some(stream_, serializer, use_awaitable);
    }
    table_.reserve_bytes(*connection_, 0);
  }

  awaitable<void> write_chunks(const HttpResponse& response) {
    // A stream's client sends nothing more, so the end of its input is a disconnection. The
    // cancellation of this read by a stopping server counts as one.
    const auto input_end = std::make_shared<std::promise<void>>();
    const DisconnectWaiter wait_for_disconnect =
        [future = input_end->get_future().share()](Duration timeout) {
          return future.wait_for(timeout) == std::future_status::ready;
        };
    connection_->is_reading = true;
    asio::co_spawn(stream_.get_executor(), discard_input(),
                   [self = shared_from_this(), input_end](const std::exception_ptr&) {
                     self->connection_->is_reading = false;
                     input_end->set_value();
                   });
    limit_unsent_bytes(connection_->socket, max_unsent_stream_bytes);
    // `read_chunk` has state, so it must not be copied for each call.
    const auto source = std::make_shared<HttpResponse>(response);
    while (true) {
      const auto completion = make_completion<std::optional<std::string>>();
      context_.stream_workers.post_task(
          [source, wait_for_disconnect, callback = make_callback(completion)] {
            callback(source->read_chunk(wait_for_disconnect));
          });
      co_await wait_for_completion(*completion);
      if (!completion->result) co_return;
      const std::optional<std::string>& chunk = *completion->result;
      if (!chunk) break;
      co_await write_lines(*chunk);
      if (!is_stalled_) continue;
      const HttpResponse error = make_error_response(
          HttpStatus::unavailable, fmt::format("the client has not read the stream for {} s",
                                               to_seconds(limits_.idle_timeout)));
      co_await write_chunk(error.body);
      break;
    }
    co_await write_chunk({});
  }

  /// Ends early, after a whole line, if the client stalls.
  awaitable<void> write_lines(std::string_view lines) {
    // A client's window opens in steps of up to megabytes, so a steady reader can seem silent for
    // far longer than `transfer_timeout`.
    asio::steady_timer stall_timer(stream_.get_executor());
    while (!lines.empty() && !is_stalled_) {
      stall_timer.expires_after(limits_.idle_timeout);
      stall_timer.async_wait([self = shared_from_this()](const error_code& error) {
        if (error || !self->connection_->socket.is_open()) return;
        self->is_stalled_ = true;
        limit_unsent_bytes(self->connection_->socket, 0);
      });
      const std::size_t byte_count =
          std::min(lines.find('\n', max_unsent_stream_bytes), lines.size() - 1) + 1;
      co_await write_chunk(lines.substr(0, byte_count));
      lines.remove_prefix(byte_count);
    }
  }

  /// An empty `text` ends the response.
  awaitable<void> write_chunk(std::string_view text) {
    const asio::const_buffer body = asio::buffer(text);
    // GCC 12 evaluates both branches of a conditional expression in the operand of `co_await`.
    if (version_ > 10) {
      co_await write_buffers(http::make_chunk(body));
    } else {
      co_await write_buffers(body);
    }
  }

  template <typename Buffers>
  awaitable<void> write_buffers(Buffers buffers) {
    for (boost::beast::buffers_suffix unsent(buffers); asio::buffer_size(unsent) > 0;) {
      table_.set_timeout(*connection_,
                         limits_.transfer_timeout + (is_stalled_ ? 0s : limits_.idle_timeout));
      unsent.consume(co_await stream_.async_write_some(unsent, use_awaitable));
    }
  }

  /// Throws at the end of the input.
  awaitable<void> discard_input() {
    buffer_.clear();
    while (true)
      co_await stream_.async_read_some(buffer_.prepare(discard_buffer_bytes), use_awaitable);
  }

  /// The result of work on another thread. The timer is cancelled when it arrives.
  template <typename Result>
  struct Completion {
    asio::steady_timer timer;
    std::optional<Result> result;
  };

  template <typename Result>
  std::shared_ptr<Completion<Result>> make_completion() {
    return std::make_shared<Completion<Result>>(
        asio::steady_timer(stream_.get_executor(), limits_.handler_timeout));
  }

  /// Any thread can call the result, at any time. Only its first call counts.
  template <typename Result>
  std::function<void(Result)> make_callback(const std::shared_ptr<Completion<Result>>& completion) {
    return [queue = context_.completions, target = std::weak_ptr(completion)](Result result) {
      const std::lock_guard lock(queue->mutex);
      if (!queue->executor) return;
      asio::post(*queue->executor, [target, result = std::move(result)]() mutable {
        if (const auto completion = target.lock(); completion && !completion->result) {
          completion->result = std::move(result);
          completion->timer.cancel();
        }
      });
    };
  }

  template <typename Result>
  awaitable<void> wait_for_completion(Completion<Result>& completion) {
    connection_->is_handling = true;
    connection_->deadline = Connection::Clock::time_point::max();
    error_code ignored;
    co_await completion.timer.async_wait(asio::redirect_error(use_awaitable, ignored));
    connection_->is_handling = false;
  }

  SessionContext& context_;
  ConnectionTable& table_ = context_.connections;
  const HttpLimits& limits_ = table_.get_limits();
  std::shared_ptr<Connection> connection_;
  SessionStream stream_;
  boost::beast::flat_buffer buffer_{2 * max_header_bytes};
  bool is_over_limit_ = false;
  Connection::Clock::time_point pipeline_instant_;  ///< Of the last timely response.
  bool is_stalled_ = false;  ///< The client of a stream has read nothing for `idle_timeout`.
  // These describe the current request.
  unsigned version_ = 11;
  bool is_head_ = false;
  bool keeps_alive_ = false;
};

}  // namespace

void start_session(SessionContext& context, asio::ip::tcp::socket socket,
                   std::shared_ptr<asio::ssl::context> tls_context) {
  std::make_shared<Session>(context, std::move(socket), std::move(tls_context))->start_serving();
}

}  // namespace skylease::api
