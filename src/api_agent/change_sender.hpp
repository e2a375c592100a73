#pragma once

#include <deque>
#include <memory>

#include "api_agent/live_states.hpp"
#include "rpc/leader_client.hpp"
#include "topology/network.hpp"

namespace skylease::api_agent {

/// Batches changes for the registry's leader, and repeats each under its idempotency key until it
/// has a final result or its deadline has passed.
class ChangeSender {
 public:
  ChangeSender(const Network& network, NodeContext& context, rpc::LeaderClient& registry,
               HostClient& hosts)
      : network_(network), context_(context), registry_(registry), hosts_(hosts) {}

  /// The deadlines count from `start`.
  void send_changes(const wire::TerminalBatch& batch, Time start, AnswerHandler handler);
  void handle_timer();
  Time get_next_timer() const;

 private:
  struct Request {
    wire::HostAnswer answer;  ///< A pending change has its last error here.
    int pending_count = 0;
    AnswerHandler handler;
  };

  struct Change {
    std::shared_ptr<Request> request;
    wire::HostAnswer* result = nullptr;
    wire::TerminalChange change;
    Time deadline{};
    Time retry_time{};
    bool may_be_committed = false;  ///< A call with it has failed.
  };

  struct Call {
    std::vector<Change> changes;
    Time deadline{};
    /// Runs beside the commit, so that it adds no round trip, nor a dead host's timeout.
    LiveStateQuery live_states;
  };

  bool can_start_call() const;
  void start_call(Time now);
  void handle_reply(std::uint64_t call_number, std::optional<wire::HostAnswer> answer);
  void retry_change(Change change, Time time);
  void fail_change(const Change& change);
  static void finish_change(const Change& change);

  const Network& network_;
  NodeContext& context_;
  rpc::LeaderClient& registry_;
  HostClient& hosts_;
  std::deque<Change> due_changes_;
  std::deque<Change> delayed_changes_;
  std::map<std::uint64_t, Call> calls_;
  std::uint64_t call_count_ = 0;
  Time next_call_time_ = Time::min();
};

}  // namespace skylease::api_agent
