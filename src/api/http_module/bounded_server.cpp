#include "api/http_module/bounded_server.hpp"

#include <future>
#include <list>
#include <thread>

#include "api/http_module/bounded_stream.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::api {
namespace {

/// Lets a shortage of descriptors or memory end before the next `accept`.
constexpr Duration accept_retry_delay = 10ms;
constexpr std::size_t max_rejected_connection_count = 256;

/// Whether `request` has a body that the library does not read.
bool has_ignored_body(const httplib::Request& request) {
  if (request.method == "POST" || request.method == "PUT" || request.method == "PATCH")
    return false;
  if (!request.has_header("Content-Length")) return request.has_header("Transfer-Encoding");
  return request.method != "DELETE" && (request.has_header("Transfer-Encoding") ||
                                        request.get_header_value("Content-Length") != "0");
}

/// Turns off library features that the API does not need: form decoding and compression.
/// Brotli at the library's fixed quality takes longer than any handler.
void simplify_request(httplib::Request& request) {
  for (const char* name : {"Accept-Encoding", "Content-Encoding", "Content-Type"}) {
    request.headers.erase(name);
  }
  // Without either header, the library waits for a body until the connection closes.
  if (!request.has_header("Content-Length") && !request.has_header("Transfer-Encoding")) {
    request.set_header("Content-Length", "0");
  }
}

/// The connection that this thread serves. The library does not pass it to handlers.
thread_local const BoundedStream* served_stream = nullptr;

bool wait_for_disconnect(Duration timeout) { return served_stream->wait_for_disconnect(timeout); }

void copy_response(const HttpResponse& source, httplib::Response& response) {
  response.status = static_cast<int>(source.status);
  for (const auto& [name, value] : source.headers) response.set_header(name, value);
  if (!source.read_chunk) return response.set_content(source.body, source.content_type);
  response.set_chunked_content_provider(
      source.content_type,
      [read_chunk = source.read_chunk](std::size_t /*offset*/, httplib::DataSink& sink) {
        if (const auto chunk = read_chunk(wait_for_disconnect))
          return sink.write(chunk->data(), chunk->size());
        sink.done();
        return true;
      });
}

std::string describe_parse_error(HttpStatus status) {
  if (status == HttpStatus::content_too_large) {
    return "the request body exceeds " + std::to_string(max_body_bytes) + " bytes";
  }
  return "the request is malformed, exceeds " + std::to_string(max_header_bytes) +
         " bytes of headers or " + std::to_string(max_body_bytes) + " of body, or took more than " +
         std::to_string(BoundedStream::timeout.count()) + " s";
}

void reject_connection(socket_t socket) {
  const std::string body =
      make_error_response(
          HttpStatus::unavailable,
          "the server already has " + std::to_string(max_connection_count) + " connections")
          .body;
  const std::string text =
      "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n"
      "Content-Type: application/json\r\nContent-Length: " +
      std::to_string(body.size()) + "\r\n\r\n" + body;
  BoundedStream(socket).write(text.data(), text.size());
  ::shutdown(socket, SHUT_WR);
}

class BoundedServer final : public HttpServer, private httplib::Server {
 public:
  BoundedServer();
  ~BoundedServer() override;

  std::optional<std::uint16_t> bind_port(const std::string& address, std::uint16_t port) override;
  void start_serving(HttpHandler handler, const std::atomic<std::size_t>& exempt_count) override;

 private:
  struct Connection {
    runtime::FileDescriptor socket;
    std::future<void> completion;  ///< Its destructor waits for the thread.

    bool has_ended_by(std::chrono::steady_clock::time_point deadline) const {
      return completion.wait_until(deadline) == std::future_status::ready;
    }
  };

  bool is_at_connection_limit() const {
    return connections_.size() >=
           max_connection_count + std::min(exempt_count_->load(), max_exempt_connection_count);
  }
  void accept_connections();
  void remove_closed_connections();
  void add_connection(socket_t socket);
  void serve_connection(socket_t socket);

  /// Set when a part of this thread's request stays unread. The next bytes are no request.
  static inline thread_local bool has_unread_input = false;

  const std::atomic<std::size_t>* exempt_count_ = nullptr;
  std::thread acceptor_;
  std::list<Connection> connections_;           ///< Belongs to `acceptor_` while that runs.
  std::list<Connection> rejected_connections_;  ///< Likewise. Their input is discarded.
};

BoundedServer::BoundedServer() {
  set_payload_max_length(max_body_bytes);
  set_tcp_nodelay(true);
  // The default is SO_REUSEPORT, with which two clusters would share one port without an error.
  set_socket_options([](socket_t socket) {
    const int enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  });
  set_default_headers({{"Cache-Control", "no-store"},
                       {"Content-Security-Policy",
                        "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'"},
                       {"X-Content-Type-Options", "nosniff"}});
  set_error_handler(Handler([](const httplib::Request&, httplib::Response& response) {
    if (!response.body.empty()) return;
    has_unread_input = true;
    const HttpStatus status = served_stream->exceeds_body_limit()
                                  ? HttpStatus::content_too_large
                                  : static_cast<HttpStatus>(response.status);
    copy_response(make_error_response(status, describe_parse_error(status)), response);
    response.set_header("Connection", "close");
  }));
}

BoundedServer::~BoundedServer() {
  const runtime::FileDescriptor listener(svr_sock_.exchange(INVALID_SOCKET));
  ::shutdown(listener.get(), SHUT_RDWR);
  if (acceptor_.joinable()) acceptor_.join();
  connections_.splice(connections_.end(), rejected_connections_);
  for (const Connection& connection : connections_) ::shutdown(connection.socket.get(), SHUT_RD);
  const auto deadline = std::chrono::steady_clock::now() + 1s;
  for (const Connection& connection : connections_) {
    connection.completion.wait_until(deadline);
    ::shutdown(connection.socket.get(), SHUT_RDWR);
  }
  connections_.clear();
}

std::optional<std::uint16_t> BoundedServer::bind_port(const std::string& address,
                                                      std::uint16_t port) {
  const int bound_port = port == 0                     ? bind_to_any_port(address)
                         : bind_to_port(address, port) ? port
                                                       : -1;
  if (bound_port < 0) return std::nullopt;
  // The library's backlog of 5 overflows when a browser loads the dashboard.
  ::listen(svr_sock_, SOMAXCONN);
  return bound_port;
}

void BoundedServer::start_serving(HttpHandler handler,
                                  const std::atomic<std::size_t>& exempt_count) {
  exempt_count_ = &exempt_count;
  const Handler forward_request = [handler = std::move(handler)](const httplib::Request& request,
                                                                 httplib::Response& response) {
    // The library does not limit a chunked body. The error handler completes the response.
    if (request.body.size() > max_body_bytes) {
      response.status = static_cast<int>(HttpStatus::content_too_large);
      return;
    }
    copy_response(
        handler({request.method == "HEAD" ? "GET" : request.method, request.path,
                 request.get_header_value("Authorization"), request.body, request.params}),
        response);
  };
  const std::string any_path = R"([\s\S]*)";
  Get(any_path, forward_request).Post(any_path, forward_request).Put(any_path, forward_request);
  Delete(any_path, forward_request)
      .Patch(any_path, forward_request)
      .Options(any_path, forward_request);
  acceptor_ = std::thread([this] {
    // The launcher's SIGCHLD must not interrupt `accept`. Connection threads inherit the mask.
    sigset_t signals;
    sigfillset(&signals);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    accept_connections();
  });
}

/// Replaces the library's loop, which closes the listening socket after a transient error.
void BoundedServer::accept_connections() {
  while (svr_sock_ != INVALID_SOCKET) {
    if (const socket_t socket = ::accept4(svr_sock_, nullptr, nullptr, SOCK_CLOEXEC); socket >= 0) {
      add_connection(socket);
    } else {
      std::this_thread::sleep_for(accept_retry_delay);
    }
  }
}

/// At the limit, waits briefly for the threads whose clients have already disconnected.
void BoundedServer::remove_closed_connections() {
  const auto now = std::chrono::steady_clock::now();
  const auto has_ended = [&](const Connection& connection) { return connection.has_ended_by(now); };
  connections_.remove_if(has_ended);
  rejected_connections_.remove_if(has_ended);
  if (!is_at_connection_limit()) return;
  connections_.remove_if([&](const Connection& connection) {
    return BoundedStream(connection.socket.get()).wait_for_disconnect(0s) &&
           connection.has_ended_by(now + 1s);
  });
}

void BoundedServer::add_connection(socket_t socket) {
  runtime::FileDescriptor descriptor(socket);
  remove_closed_connections();
  try {
    if (is_at_connection_limit()) {
      reject_connection(socket);
      // Closing a socket with unread input resets it, and the client can then miss the response.
      if (rejected_connections_.size() < max_rejected_connection_count) {
        rejected_connections_.push_back(
            {std::move(descriptor),
             std::async(std::launch::async, [socket] { BoundedStream(socket).discard_input(); })});
      }
      return;
    }
    connections_.push_back(
        {std::move(descriptor),
         std::async(std::launch::async, &BoundedServer::serve_connection, this, socket)});
  } catch (const std::system_error&) {
    return;  // The process is at its thread limit.
  }
}

void BoundedServer::serve_connection(socket_t socket) {
  BoundedStream stream(socket);
  served_stream = &stream;
  const auto handle_headers = [&stream](httplib::Request& request) {
    if (has_ignored_body(request)) {
      has_unread_input = true;
      // The library copies this header to the response.
      request.headers.erase("Connection");
      request.set_header("Connection", "close");
    }
    simplify_request(request);
    stream.begin_body();
  };
  for (bool is_closed = false; !is_closed && !has_unread_input && stream.begin_request();) {
    if (!process_request(stream, /*close_connection=*/false, is_closed, handle_headers)) break;
  }
  ::shutdown(socket, SHUT_WR);
  if (has_unread_input) stream.discard_input();
  ::shutdown(socket, SHUT_RD);
  served_stream = nullptr;
}

}  // namespace

std::unique_ptr<HttpServer> make_bounded_server() { return std::make_unique<BoundedServer>(); }

}  // namespace skylease::api
