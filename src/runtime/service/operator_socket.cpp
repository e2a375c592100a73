#include "runtime/service/operator_socket.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <deque>
#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/service/stopped_launcher_error.hpp"

namespace skylease::runtime {
namespace {

using nlohmann::json;
using Protocol = asio::local::stream_protocol;

constexpr int protocol_version = 1;
constexpr std::size_t max_request_bytes = 256 << 20;

struct Connection {
  Protocol::socket socket;
  std::string buffer;
};

/// The socket is in the key directory, which only its owner can enter. An address has at most 107
/// bytes, so it names that directory by a descriptor.
class SocketAddress {
 public:
  explicit SocketAddress(const std::filesystem::path& state_directory)
      : directory_(open_file(ClusterDirectory(state_directory).get_keys_path(), O_PATH)) {}

  Protocol::endpoint get_endpoint() const {
    return fmt::format("/proc/self/fd/{}/operator.socket", directory_.get());
  }

 private:
  FileDescriptor directory_;
};

std::string encode_message(const json& message) {
  return message.dump(-1, ' ', false, json::error_handler_t::replace);
}

json parse_request(std::string_view text) {
  json request = json::parse(text);
  if (request.at("version") != protocol_version) {
    throw InputError(fmt::format("the request has version {}; the launcher expects {}",
                                 request["version"].dump(), protocol_version));
  }
  return request;
}

json make_response(const std::function<json()>& get_result) {
  try {
    return {{"result", get_result()}};
  } catch (const InputError& error) {
    return {{"input_error", error.what()}};
  } catch (const std::exception& error) {
    return {{"error", error.what()}};
  }
}

json take_result(json response) {
  if (response.contains("input_error"))
    throw InputError(response["input_error"].get<std::string>());
  if (response.contains("error")) throw std::runtime_error(response["error"].get<std::string>());
  return std::move(response["result"]);
}

void write_response(const std::shared_ptr<Connection>& connection, std::string response) {
  connection->buffer = std::move(response);
  asio::async_write(
      connection->socket, asio::buffer(connection->buffer),
      [connection](std::error_code error, std::size_t) { connection->socket.close(error); });
}

std::string exchange_messages(const std::filesystem::path& state_directory,
                              const std::string& request, Duration timeout) {
  asio::io_context io;
  Protocol::socket socket(io);
  socket.connect(SocketAddress(state_directory).get_endpoint());
  std::string response;
  std::error_code result = asio::error::timed_out;
  asio::async_write(socket, asio::buffer(request), [&](std::error_code error, std::size_t) {
    socket.shutdown(Protocol::socket::shutdown_send, error);
  });
  asio::async_read(socket, asio::dynamic_buffer(response),
                   [&](std::error_code error, std::size_t) { result = error; });
  io.run_for(timeout);
  if (result != asio::error::eof || response.empty()) throw std::system_error(result);
  return response;
}

}  // namespace

struct OperatorSocket::Listener {
  void accept_connections() {
    acceptor.async_accept([this](std::error_code error, Protocol::socket socket) {
      if (error == asio::error::operation_aborted) return;
      if (!error) read_request(std::make_shared<Connection>(Connection{std::move(socket)}));
      accept_connections();
    });
  }

  void read_request(const std::shared_ptr<Connection>& connection) {
    ::fcntl(connection->socket.native_handle(), F_SETFD, FD_CLOEXEC);
    asio::async_read(connection->socket,
                     asio::dynamic_buffer(connection->buffer, max_request_bytes),
                     [this, connection](std::error_code error, std::size_t) {
                       if (error != asio::error::eof) return;
                       requests.emplace_back(std::move(connection->buffer),
                                             std::bind_front(write_response, connection));
                     });
  }

  Protocol::acceptor acceptor;
  std::deque<std::pair<std::string, HostCallServer::ResponseSender>> requests;
};

OperatorSocket::OperatorSocket(asio::io_context& io, const std::filesystem::path& state_directory)
    : listener_(std::make_unique<Listener>(
          Listener{Protocol::acceptor(io, SocketAddress(state_directory).get_endpoint())})) {
  ::fcntl(listener_->acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  listener_->accept_connections();
}

OperatorSocket::~OperatorSocket() = default;

void OperatorSocket::add_request(std::string text, HostCallServer::ResponseSender send_response) {
  listener_->requests.emplace_back(std::move(text), std::move(send_response));
}

bool OperatorSocket::has_requests() const { return !listener_->requests.empty(); }

void OperatorSocket::answer_requests(const Handler& handler) {
  // A handler that waits for the disk calls this function again, for the remaining requests.
  for (std::size_t count = listener_->requests.size(); count > 0 && has_requests(); --count) {
    const auto request = std::move(listener_->requests.front());
    listener_->requests.pop_front();
    const Responder respond = [send = request.second](const std::function<json()>& get_result) {
      send(encode_message(make_response(get_result)));
    };
    try {
      handler(parse_request(request.first), respond);
    } catch (const std::exception&) {
      respond([]() -> json { throw; });
    }
  }
}

json send_operator_request(const std::filesystem::path& state_directory, json request,
                           Duration timeout) {
  request["version"] = protocol_version;
  json response;
  try {
    response = json::parse(exchange_messages(state_directory, encode_message(request), timeout));
  } catch (const std::system_error& error) {
    const std::string name = state_directory;
    if (!is_launcher_running(state_directory)) {
      throw StoppedLauncherError(fmt::format("--state {}: no cluster is running", name));
    }
    throw std::system_error(error.code(), "--state " + name + ": cannot reach the launcher");
  }
  return take_result(std::move(response));
}

void call_launcher(asio::io_context& io, Endpoint endpoint, std::vector<Key> run_keys, json request,
                   Duration timeout, OperatorSocket::Responder respond) {
  request["version"] = protocol_version;
  call_host(io, endpoint, std::move(run_keys), encode_message(request), timeout,
            [endpoint, respond = std::move(respond)](const HostCallResult& result) {
              respond([&] {
                if (result.response) return take_result(json::parse(*result.response));
                throw std::runtime_error(fmt::format(
                    "{} {}: {}", result.was_sent ? "the outcome is unknown at" : "cannot reach",
                    to_string(endpoint), result.error));
              });
            });
}

}  // namespace skylease::runtime
