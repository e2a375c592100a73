#include "raft/group_view.hpp"

#include <fmt/format.h>

#include <vector>

#include "raft/limits.hpp"

namespace skylease::raft {

std::string GroupView::describe_wait(const Membership& membership, Time now) const {
  std::vector<std::size_t> unreachable;
  std::vector<std::size_t> data_lost;
  std::size_t voter_count = 0;
  Tally voters(membership);
  const MemberIndexes members = membership.list_members();
  for (const std::size_t index : members) {
    const auto [status, time] = members_.contains(index) ? members_.at(index) : Observation{};
    // A reachable member answers each pre-vote at least once.
    if (time < now - 2 * pre_vote_timeout) {
      unreachable.push_back(index);
    } else if (status.data_lost) {
      data_lost.push_back(index);
    } else if (status.voting) {
      ++voter_count;
      voters.add_member(index, status);
    }
  }

  const std::size_t majority_count = get_majority_count(membership.slots.size());
  if (data_lost.size() >= majority_count) {
    return fmt::format(
        "waiting for disks to be restored: members {} are a majority and have lost their logs",
        fmt::join(data_lost, ", "));
  }
  if (voters.get_majority_value() > 0) return "waiting for an election";
  if (unreachable.empty()) return "waiting for all members to compare logs";
  return fmt::format(
      "waiting for members {}: {} reachable members can vote, and an election needs {} voting "
      "members or all {} members",
      fmt::join(unreachable, ", "), voter_count, majority_count, members.size());
}

}  // namespace skylease::raft
