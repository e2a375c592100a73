#pragma once

#include "registry/host_feed.hpp"
#include "registry/takeover_policy.hpp"

namespace skylease::registry {

/// Commits the assignments that `get_next_assignment` derives from the polls of all instances.
class TakeoverService {
 public:
  TakeoverService(const Environment& environment, ProposalQueue& proposals, const HostFeed& feed)
      : environment_(environment), proposals_(proposals), feed_(feed) {}

  void handle_timer();

 private:
  struct Host {
    std::optional<Time> assignment_time;  ///< Of the last one that this leader committed.
    std::deque<Time> failure_times;       ///< The recent ones of instance 0.
    bool is_proposing = false;
  };

  void review_host(TerminalHostId id, Time now);

  const Environment& environment_;
  ProposalQueue& proposals_;
  const HostFeed& feed_;
  std::map<TerminalHostId, Host> hosts_;
  Time next_review_time_ = Time::min();
};

}  // namespace skylease::registry
