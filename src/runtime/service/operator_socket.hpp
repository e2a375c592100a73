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
  /// Sends the result of `get_result`, or the exception that it throws, to the requester.
  using Responder = std::function<void(const std::function<nlohmann::json()>& get_result)>;
  /// Either throws, or calls `respond` once, which can be after it has returned.
  using Handler = std::function<void(const nlohmann::json& request, const Responder& respond)>;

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
