// The threads of a forecast. No result depends on their number or on their timing.
#pragma once

#include <functional>
#include <mutex>

namespace skylease::forecast {

class Workers {
 public:
  explicit Workers(bool is_parallel = false) : is_parallel_(is_parallel) {}

  bool is_parallel() const { return is_parallel_; }
  /// Calls `run_task` for each index below `task_count`. Each call takes about `task_work` links,
  /// and writes only what no other call accesses.
  void run_tasks(std::size_t task_count, std::size_t task_work,
                 const std::function<void(std::size_t)>& run_task) const;

 private:
  bool is_parallel_;
};

/// The result of a pure function, computed by the first thread that needs it.
template <typename Value>
class Memo {
 public:
  const Value& get_value(const auto& compute_value) const {
    std::call_once(flag_, [&] { value_ = compute_value(); });
    return value_;
  }

 private:
  mutable std::once_flag flag_;
  mutable Value value_;
};

}  // namespace skylease::forecast
