#pragma once

#include <deque>

#include "runtime/launcher/process_observer.hpp"

namespace skylease::runtime {

/// Collects the metrics of several nodes without blocking. A node executes commands in order, so
/// its answer also shows that it has executed the earlier ones.
class AnswerGatherer {
 public:
  using Answers = std::map<NodeAddress, wire::NodeAnswer>;
  using Handler = std::function<void(const Answers&)>;

  AnswerGatherer(asio::io_context& io, Supervisor& supervisor, ProcessObserver& observer)
      : io_(io), supervisor_(supervisor), observer_(observer) {}

  /// Queues a completion that calls `handler`. The answer of a node is empty if it is dead, paused,
  /// or silent for `timeout`.
  void gather_answers(const std::vector<NodeAddress>& nodes, Duration timeout, Handler handler);
  bool has_completions() const { return !completions_.empty(); }
  /// The caller runs them outside of any Asio handler.
  std::deque<std::function<void()>> take_completions() { return std::exchange(completions_, {}); }

 private:
  asio::io_context& io_;
  Supervisor& supervisor_;
  ProcessObserver& observer_;
  std::deque<std::function<void()>> completions_;
};

/// Returns 0 if `answer` lacks the metric `name`.
inline double get_metric(const wire::NodeAnswer& answer, const std::string& name) {
  return answer.metrics().contains(name) ? answer.metrics().at(name) : 0;
}

}  // namespace skylease::runtime
