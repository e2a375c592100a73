// Collects receipts and answers, so that they leave in few datagrams.
#pragma once

#include <functional>
#include <map>

#include "controller/environment.hpp"

namespace skylease::controller {

/// Estimates of how long the leader needs for the work that it has queued.
struct Backlog {
  Duration total{};
  Duration requests{};
};

class DownlinkQueue {
 public:
  explicit DownlinkQueue(const Environment& environment) : environment_(environment) {}

  /// `observer` is called for each added answer.
  void set_answer_observer(std::function<void(const Answer&)> observer) {
    answer_observer_ = std::move(observer);
  }
  /// Tells `node` that it has forwarded an uplink of an instance below `assignment`.
  void add_assignment(AccessNodeId node, TerminalHostId host, Assignment assignment) {
    pending_[{node, host}].assignment = assignment;
  }
  void add_receipt(AccessNodeId node, TerminalHostId host, std::uint64_t batch_id);
  void add_answer(AccessNodeId node, const Answer& answer);
  void flush_messages(const Backlog& backlog,
                      const std::function<void(AccessNodeId, const wire::Message&)>& send_message);

 private:
  struct Pending {
    Assignment assignment = 0;
    std::vector<std::uint64_t> batch_ids;
    std::vector<Answer> answers;
  };

  const Environment& environment_;
  std::function<void(const Answer&)> answer_observer_;
  std::map<std::pair<AccessNodeId, TerminalHostId>, Pending> pending_;
};

}  // namespace skylease::controller
