// The Unix socket through which commands reach the launcher of a state directory. A connection
// carries one JSON request and its response. Other launchers send the same requests over TCP.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "runtime/hosts/host_calls.hpp"

namespace skylease::runtime {

class OperatorSocket {
 public:
  /// Sends the result of `get_result`, or the exception that it throws, to the requester.
  using Responder = std::function<void(const std::function<nlohmann::json()>& get_result)>;
  /// Either throws, or calls `respond` once, which can be after it has returned.
  using Handler = std::function<void(const nlohmann::json& request, const Responder& respond)>;

  OperatorSocket(asio::io_context& io, const std::filesystem::path& state_directory);
  ~OperatorSocket();

  /// Queues a request of another launcher; see `HostCallServer::Handler`.
  void add_request(std::string text, HostCallServer::ResponseSender send_response);
  bool has_requests() const;
  /// Answers the requests that have arrived. `handler` may run the event loop.
  void answer_requests(const Handler& handler);

 private:
  struct Listener;
  std::unique_ptr<Listener> listener_;
};

/// Returns the launcher's result. Throws InputError if no launcher runs or it rejects `request`.
nlohmann::json send_operator_request(const std::filesystem::path& state_directory,
                                     nlohmann::json request, Duration timeout = 180s);

/// Sends `request` to another machine's launcher, with the arguments of `call_host`. `respond` gets
/// its result or its exception, or a `std::runtime_error` if it does not answer.
void call_launcher(asio::io_context& io, Endpoint endpoint, std::vector<Key> run_keys,
                   nlohmann::json request, Duration timeout, OperatorSocket::Responder respond);

}  // namespace skylease::runtime
