#pragma once

#include <deque>
#include <functional>

#include "customer/host_queries.pb.h"
#include "rpc/endpoint.hpp"

namespace skylease::registry {

/// Delays large batches of changes while the leader is behind, so that it finishes the requests of
/// earlier ones first, and applies no commit for as long as an election timeout.
class ChangeQueue {
 public:
  using Handler = std::function<void(const rpc::Ticket&, const wire::TerminalBatch&)>;

  static constexpr int min_delayed_change_count = 100;
  static constexpr std::size_t max_uncommitted_count = 8192;
  static constexpr Duration max_input_delay = 25ms;
  /// Well below an API agent's timeout for a commit.
  static constexpr Duration max_wait = 3s;

  ChangeQueue(NodeContext& context, std::function<std::size_t()> count_uncommitted, Handler handler)
      : context_(context),
        count_uncommitted_(std::move(count_uncommitted)),
        handler_(std::move(handler)) {}

  /// Passes `batch` to the handler, now or later. Batches keep their order.
  void add_batch(const rpc::Ticket& ticket, const wire::TerminalBatch& batch) {
    if (calls_.empty() && (batch.changes_size() < min_delayed_change_count || !is_behind()))
      return handler_(ticket, batch);
    change_count_ += batch.changes_size();
    calls_.push_back({ticket, batch, context_.get_time() + max_wait});
  }

  /// Passes on at most one large batch, and the small ones before it.
  void handle_timer() {
    while (!calls_.empty()) {
      const bool is_large = calls_.front().batch.changes_size() >= min_delayed_change_count;
      if (is_large && is_behind() && context_.get_time() < calls_.front().deadline) return;
      const Call call = std::move(calls_.front());
      calls_.pop_front();
      change_count_ -= call.batch.changes_size();
      handler_(call.ticket, call.batch);
      if (is_large) return;
    }
  }

  std::size_t get_change_count() const { return change_count_; }

 private:
  struct Call {
    rpc::Ticket ticket;
    wire::TerminalBatch batch;
    Time deadline{};
  };

  bool is_behind() const {
    return count_uncommitted_() >= max_uncommitted_count ||
           context_.get_input_delay() >= max_input_delay;
  }

  NodeContext& context_;
  std::function<std::size_t()> count_uncommitted_;
  Handler handler_;
  std::deque<Call> calls_;
  std::size_t change_count_ = 0;
};

}  // namespace skylease::registry
