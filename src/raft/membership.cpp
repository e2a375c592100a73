#include "raft/membership.hpp"

#include <algorithm>
#include <numeric>

#include "raft/raft.pb.h"

namespace skylease::raft {

Membership Membership::make_initial(std::size_t slot_count) {
  Membership membership{MemberIndexes(slot_count)};
  std::iota(membership.slots.begin(), membership.slots.end(), std::size_t{0});
  return membership;
}

std::optional<std::size_t> Membership::find_slot(std::size_t member_index) const {
  if (joining && joining->member_index == member_index) return joining->slot;
  const auto found = std::find(slots.begin(), slots.end(), member_index);
  if (found == slots.end()) return std::nullopt;
  return found - slots.begin();
}

MemberIndexes Membership::list_members() const {
  MemberIndexes members = slots;
  if (joining) members.push_back(joining->member_index);
  return members;
}

wire::Membership encode_membership(const Membership& membership) {
  wire::Membership message;
  for (const std::size_t index : membership.slots) message.add_slots(index);
  if (membership.joining) {
    message.set_joining_slot(membership.joining->slot);
    message.set_joining_member(membership.joining->member_index);
  }
  return message;
}

std::optional<Membership> decode_membership(const wire::Membership& message) {
  Membership membership{{message.slots().begin(), message.slots().end()}};
  if (message.joining_member() > 0) {
    membership.joining = {message.joining_slot(), message.joining_member()};
  }
  const MemberIndexes members = membership.list_members();
  const auto is_valid = [&](std::size_t index) {
    return index <= max_member_index && std::count(members.begin(), members.end(), index) == 1;
  };
  if (message.joining_slot() >= membership.slots.size() ||
      !std::all_of(members.begin(), members.end(), is_valid)) {
    return std::nullopt;
  }
  return membership;
}

}  // namespace skylease::raft
