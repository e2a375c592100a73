#include "api/run_verdict.hpp"

namespace skylease::api {
namespace {

/// Below the dashboard's timeout of a response.
constexpr Duration max_wait = 8s;
constexpr Duration max_delivery_delay = 1500ms;

}  // namespace

Json RunVerdict::wait_for_change(std::string_view known_state) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, max_wait, [&] { return state_ != known_state || state_ == "finished"; });
  if (!known_state.empty())
    pending_client_count_ += int{state_ == "checking"} - int{known_state == "checking"};
  changed_.notify_all();
  return {{"state", state_}, {"verdict", result_}};
}

void RunVerdict::run_check(const std::function<Json()>& check) {
  std::unique_lock lock(mutex_);
  state_ = "checking";
  changed_.notify_all();
  lock.unlock();
  Json result = check();
  lock.lock();
  state_ = "finished";
  result_ = std::move(result);
}

void RunVerdict::finish_run() {
  std::unique_lock lock(mutex_);
  state_ = "finished";
  changed_.notify_all();
  changed_.wait_for(lock, max_delivery_delay, [this] { return pending_client_count_ <= 0; });
}

}  // namespace skylease::api
