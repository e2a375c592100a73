// Which members form a group. See journal/consensus.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <optional>

namespace skylease::raft {

namespace wire {
class Membership;
}

/// Keeps an encoded membership within `message_overhead_bytes`.
inline constexpr std::size_t max_member_index = 16'383;

using MemberIndexes = boost::container::small_vector<std::size_t, 8>;

/// A member that is to take over `slot`. Its index exceeds that of all earlier members of the slot.
struct Replacement {
  std::size_t slot = 0;
  std::size_t member_index = 0;

  bool operator==(const Replacement&) const = default;
};

/// A group has a fixed number of slots, and quorums count slots.
struct Membership {
  /// Member `i` has slot `i`.
  static Membership make_initial(std::size_t slot_count);

  std::optional<std::size_t> find_slot(std::size_t member_index) const;
  bool contains(std::size_t member_index) const { return find_slot(member_index).has_value(); }
  bool is_joint_slot(std::size_t slot) const { return joining && joining->slot == slot; }
  MemberIndexes list_members() const;

  MemberIndexes slots;
  /// If set, the membership is joint: that slot counts only if both of its members do.
  std::optional<Replacement> joining;

  bool operator==(const Membership&) const = default;
};

wire::Membership encode_membership(const Membership& membership);
/// Returns nothing unless the members are distinct and all indexes are in range.
std::optional<Membership> decode_membership(const wire::Membership& message);

}  // namespace skylease::raft
