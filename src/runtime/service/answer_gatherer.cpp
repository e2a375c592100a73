#include "runtime/service/answer_gatherer.hpp"

namespace skylease::runtime {
namespace {

struct PendingAnswers {
  asio::steady_timer timer;
  std::size_t missing_count = 0;
  AnswerGatherer::Answers answers;
};

}  // namespace

void AnswerGatherer::gather_answers(const std::vector<NodeAddress>& nodes, Duration timeout,
                                    Handler handler) {
  const auto pending = std::make_shared<PendingAnswers>(
      PendingAnswers{asio::steady_timer(io_, nodes.empty() ? 0s : timeout), nodes.size()});
  // The last answer cancels the timer, so both outcomes end in this handler.
  pending->timer.async_wait([this, pending, handler = std::move(handler)](std::error_code) {
    completions_.emplace_back([pending, handler] { handler(std::exchange(pending->answers, {})); });
  });
  for (const NodeAddress node : nodes) {
    pending->answers.try_emplace(node);
    const auto store_answer = [reference = std::weak_ptr(pending),
                               node](wire::NodeAnswer&& answer) {
      const auto target = reference.lock();
      if (!target) return;
      target->answers[node] = std::move(answer);
      if (--target->missing_count == 0) target->timer.cancel();
    };
    if (supervisor_.is_local(node)) {
      supervisor_.query_node(node, {}, store_answer);
    } else {
      observer_.send_query(node, {}, store_answer);
    }
  }
}

}  // namespace skylease::runtime
