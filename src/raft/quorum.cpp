#include "raft/quorum.hpp"

#include <algorithm>
#include <functional>

namespace skylease::raft {

void Tally::add_member(std::size_t member_index, const MemberStatus& status, std::uint64_t value) {
  const std::optional<std::size_t> index = membership_.find_slot(member_index);
  if (!index) return;
  Slot& slot = slots_[*index];
  ++slot.added_count;
  slot.voting &= status.voting;
  slot.data_lost |= status.data_lost;
  slot.value = std::min(slot.value, value);
}

std::uint64_t Tally::get_slot_value(std::size_t slot) const {
  return slots_[slot].added_count == (membership_.is_joint_slot(slot) ? 2 : 1) ? slots_[slot].value
                                                                               : 0;
}

std::uint64_t Tally::get_majority_value() const {
  boost::container::small_vector<std::uint64_t, 8> values;  // In descending order.
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    if (!slots_[slot].voting) continue;
    const std::uint64_t value = get_slot_value(slot);
    values.insert(std::upper_bound(values.begin(), values.end(), value, std::greater()), value);
  }
  const std::size_t majority_count = get_majority_count(slots_.size());
  return values.size() >= majority_count ? values[majority_count - 1] : 0;
}

std::uint64_t Tally::get_unanimous_value() const {
  std::size_t data_lost_count = 0;
  std::uint64_t value = UINT64_MAX;
  for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
    data_lost_count += slots_[slot].data_lost;
    value = std::min(value, get_slot_value(slot));
  }
  return data_lost_count < get_majority_count(slots_.size()) ? value : 0;
}

}  // namespace skylease::raft
