// The two kinds of quorum: a majority of voting members, or all members.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>

#include "raft/membership.hpp"

namespace skylease::raft {

/// What every message says about its sender.
struct MemberStatus {
  std::uint64_t incarnation = 0;  ///< Random for each start of the process. 0 means unknown.
  bool voting = false;
  bool data_lost = false;
};

constexpr std::size_t get_majority_count(std::size_t member_count) { return member_count / 2 + 1; }

/// Collects at most one value per member, such as its durable index, and finds the highest value
/// that a quorum has reached. Without a quorum the result is 0.
class Tally {
 public:
  /// `membership` must outlive the tally.
  explicit Tally(const Membership& membership)
      : membership_(membership), slots_(membership.slots.size()) {}

  /// Ignores a replica that is not a member.
  void add_member(std::size_t member_index, const MemberStatus& status, std::uint64_t value = 1);

  /// The quorum is a majority of the slots, with voting members only.
  std::uint64_t get_majority_value() const;
  /// The quorum is the whole group, voting or not, unless a majority is known to have lost data.
  /// It is safe only if all counted incarnations were running at one instant before they answered:
  /// otherwise each member could answer in turn from an empty disk.
  std::uint64_t get_unanimous_value() const;
  bool has_quorum() const { return get_majority_value() > 0 || get_unanimous_value() > 0; }

 private:
  struct Slot {
    std::size_t added_count = 0;
    bool voting = true;
    bool data_lost = false;
    std::uint64_t value = UINT64_MAX;
  };

  /// Returns 0 unless all members of the slot were added.
  std::uint64_t get_slot_value(std::size_t slot) const;

  const Membership& membership_;
  boost::container::small_vector<Slot, 8> slots_;
};

}  // namespace skylease::raft
