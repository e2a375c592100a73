#pragma once

#include <condition_variable>
#include <mutex>

#include "api/http.hpp"

namespace skylease::api {

/// How far a `run` is, for the clients that wait for its verdict. Thread-safe.
class RunVerdict {
 public:
  /// Returns the description once the state differs from `known_state`, or after some seconds.
  Json wait_for_change(std::string_view known_state);

  /// `check` returns the verdict.
  void run_check(const std::function<Json()>& check);
  /// Returns once the clients that saw the check begin have the verdict, or after a short time.
  /// Without a completed check, that is null.
  void finish_run();

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::string state_ = "running";
  Json result_;
  int pending_client_count_ = 0;  ///< Those that know of the check, and not of its result.
};

}  // namespace skylease::api
