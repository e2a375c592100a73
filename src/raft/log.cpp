#include "raft/log.hpp"

#include <algorithm>

#include "core/errors.hpp"

namespace skylease::raft {

LogPosition Log::get_position(Index index) const {
  return index == base_.index ? base_ : LogPosition{get_entry(index).term, index};
}

const Entry& Log::get_entry(Index index) const {
  SKYLEASE_ASSERT(index > base_.index && index <= get_last_index());
  return entries_[index - base_.index - 1];
}

bool Log::contains_position(LogPosition position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

const Membership* Log::find_membership(Index index) const {
  const auto next = std::ranges::upper_bound(membership_indexes_, index);
  return next == membership_indexes_.begin() ? nullptr : get_entry(*(next - 1)).membership.get();
}

void Log::append_entry(Entry entry) {
  if (entry.membership) membership_indexes_.push_back(get_last_index() + 1);
  entries_.push_back(std::move(entry));
}

void Log::truncate_after(Index index) {
  SKYLEASE_ASSERT(index >= base_.index && index <= get_last_index());
  entries_.resize(index - base_.index);
  std::erase_if(membership_indexes_, [&](Index each) { return each > index; });
}

void Log::discard_through(Index index) {
  while (base_.index < index) {
    base_ = get_position(base_.index + 1);
    entries_.pop_front();
  }
  std::erase_if(membership_indexes_, [&](Index each) { return each <= index; });
}

}  // namespace skylease::raft
