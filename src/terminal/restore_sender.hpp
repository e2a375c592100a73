#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/token_bucket.hpp"
#include "terminal/assessment.hpp"
#include "terminal/congestion_monitor.hpp"
#include "terminal/message_sender.hpp"
#include "terminal/review_queue.hpp"

namespace skylease::terminal {

struct ActiveRestore {
  Restore request;
  AccessNodeId node{};
  bool replaces_failing_grant = false;  ///< The link's own planned grant does not work.
  std::uint32_t attempt_count = 0;      ///< Transmissions since the last sufficient grant.
  Time sent{};
};

/// Requests units directly from an access node while a terminal's planned grants fail.
class RestoreSender {
 public:
  RestoreSender(const HostClock& clock, Radio& radio, const NodeTable& nodes, ReviewQueue& reviews,
                const CongestionMonitor& congestion, const LinkAssessor& assessor,
                const MessageSender& sender, UserRange users)
      : clock_(clock),
        radio_(radio),
        nodes_(nodes),
        reviews_(reviews),
        congestion_(congestion),
        assessor_(assessor),
        sender_(sender),
        users_(users),
        states_(users.user_count) {}

  /// Starts, repeats, moves or undoes the terminal's restore.
  void update_restore(Terminal& terminal, const Assessment& assessment);
  /// Sends the rows that `update_restore` has produced. A congested host sends them once per epoch,
  /// unless a minimum needs a restore.
  void flush_requests();
  std::uint64_t get_restore_count() const { return restore_count_; }

 private:
  struct RestoreState {
    std::optional<ActiveRestore> restore;
    Time undo_time = infinite_time;  ///< When to undo a restore other than `restore`.
  };

  RestoreState& get_state(const Terminal& terminal) {
    return states_[users_.get_index(terminal.user)];
  }
  bool needs_restore(const Terminal& terminal, const Assessment& assessment);
  bool is_replaced_grant_usable(const Terminal& terminal);
  std::optional<Restore> make_request(const Terminal& terminal, const Link& link);
  std::optional<ActiveRestore> select_restore(const Terminal& terminal);
  bool take_request_token(const Terminal& terminal);
  bool send_request(const Terminal& terminal, const ActiveRestore& restore);
  void maintain_restore(Terminal& terminal, const Assessment& assessment);
  void retain_planned_grant(const Terminal& terminal, const Assessment& assessment);
  void undo_restore(Terminal& terminal);
  void repeat_undo(Terminal& terminal);

  const HostClock& clock_;
  Radio& radio_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  const CongestionMonitor& congestion_;
  const LinkAssessor& assessor_;
  const MessageSender& sender_;
  UserRange users_;
  std::vector<RestoreState> states_;
  std::uint64_t restore_count_ = 0;
  /// Suffices for the loss of one node that all terminals of a host have a link to.
  TokenBucket best_effort_requests_{60'000, 200us};
  std::map<AccessNodeId, std::vector<Restore>> pending_rows_;
  Time next_flush_ = initial_time;
};

}  // namespace skylease::terminal
