// The Unix socket through which commands reach the launcher of a state directory. A connection
// carries one JSON request and its response.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>

namespace asio {
class io_context;
}

namespace skylease::runtime {

class OperatorSocket {
 public:
  /// Returns the result. The requester gets any exception that it throws.
  using Handler = std::function<nlohmann::json(const nlohmann::json& request)>;

  OperatorSocket(asio::io_context& io, const std::filesystem::path& state_directory);
  ~OperatorSocket();

  bool has_requests() const;
  /// Answers the requests that have arrived. `handler` may run the event loop.
  void answer_requests(const Handler& handler);

 private:
  struct Listener;
  std::unique_ptr<Listener> listener_;
};

/// Returns the launcher's result. Throws InputError if no launcher runs or it rejects `request`.
nlohmann::json send_operator_request(const std::filesystem::path& state_directory,
                                     nlohmann::json request);

}  // namespace skylease::runtime
