// Encrypted calls between launchers, over TCP. A connection carries one request and its response.
// See journal/encryption.md.
#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>

#include "runtime/network/udp_socket.hpp"

namespace skylease::runtime {

asio::ip::tcp::endpoint to_tcp_endpoint(Endpoint endpoint);

struct HostCallResult {
  std::optional<std::string> response;
  std::string error;      ///< Why there is no response.
  bool was_sent = false;  ///< If false, the request has no effect.
};

/// Calls `handler` once, from `io`. The callee needs one of `run_keys`, and must accept the call
/// within 2 s. `timeout` limits that too, and the wait for each frame.
void call_host(asio::io_context& io, Endpoint endpoint, std::vector<Key> run_keys,
               std::string request, Duration timeout, std::function<void(HostCallResult)> handler);

class HostCallServer {
 public:
  /// Must be called at most once, on the thread of `io`.
  using ResponseSender = std::function<void(std::string response)>;
  using Handler = std::function<void(std::string request, ResponseSender)>;
  using KeyLister = std::function<std::vector<Key>()>;

  /// Throws InputError if `endpoint` cannot be bound. `io` must not run after the destruction.
  HostCallServer(asio::io_context& io, Endpoint endpoint, KeyLister list_run_keys, Handler handler);

  std::uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept_connection();

  asio::ip::tcp::acceptor acceptor_;
  KeyLister list_run_keys_;
  Handler handler_;
  /// The connections that have not sent their request yet, the oldest first.
  std::vector<std::weak_ptr<asio::ip::tcp::socket>> pending_sockets_;
};

}  // namespace skylease::runtime
