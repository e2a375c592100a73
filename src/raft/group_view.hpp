// What a replica last heard from each member. It serves diagnostics only, never a decision.
#pragma once

#include <map>
#include <string>

#include "core/time.hpp"
#include "raft/quorum.hpp"

namespace skylease::raft {

class GroupView {
 public:
  void record_status(std::size_t member_index, const MemberStatus& status, Time now) {
    members_[member_index] = {status, now};
  }
  /// Says what a group without a leader is waiting for.
  std::string describe_wait(const Membership& membership, Time now) const;

 private:
  struct Observation {
    MemberStatus status;
    Time time = Time::min();
  };

  std::map<std::size_t, Observation> members_;
};

}  // namespace skylease::raft
