// Collects receipts and answers, so that they leave in few datagrams.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "controller/environment.hpp"

namespace skylease::controller {

/// Estimates of how long the leader needs for the work that it has queued.
struct Backlog {
  Duration total{};
  Duration requests{};
  std::uint32_t stall_percent = 0;  ///< See `StallMeter`.
};

class DownlinkQueue {
 public:
  using MessageSender = std::function<void(AccessNodeId, const wire::Message&, bool is_deferrable)>;

  explicit DownlinkQueue(const Environment& environment) : environment_(environment) {}

  /// `observer` is called for each added answer.
  void set_answer_observer(std::function<void(const Answer&)> observer) {
    answer_observer_ = std::move(observer);
  }
  /// Tells `node` that it has forwarded an uplink of an instance below `assignment`.
  void add_assignment(AccessNodeId node, TerminalHostId host, Assignment assignment) {
    find_pending(node, host).assignment = assignment;
  }
  void add_receipt(AccessNodeId node, TerminalHostId host, std::uint64_t batch_id);
  void add_answer(AccessNodeId node, const Answer& answer);
  /// Makes the next receipts for `host` wake `node`, as answers do.
  void mark_urgent(AccessNodeId node, TerminalHostId host) {
    find_pending(node, host).is_urgent = true;
  }
  void flush_messages(const Backlog& backlog, const MessageSender& send_message);

 private:
  using Key = std::pair<AccessNodeId, TerminalHostId>;

  struct Pending {
    Key key;
    Assignment assignment = 0;
    bool is_urgent = false;
    std::vector<std::uint64_t> batch_ids;
    std::vector<Answer> answers;
  };

  /// Adds it if it is missing.
  Pending& find_pending(AccessNodeId node, TerminalHostId host);

  const Environment& environment_;
  std::function<void(const Answer&)> answer_observer_;
  boost::unordered_flat_map<Key, std::size_t> indexes_;
  /// Those from `indexes_.size()` on are empty, and keep their memory for the next flush.
  std::vector<Pending> pending_;
};

}  // namespace skylease::controller
