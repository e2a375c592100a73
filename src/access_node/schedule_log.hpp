#pragma once

#include <deque>
#include <optional>
#include <span>

#include "access_node/group_scheduler.hpp"

namespace skylease::access_node {

/// The schedules of the last seconds. It costs nothing unless somebody reads them.
class ScheduleLog {
 public:
  /// Call for each epoch that the node announces. `placement` is null unless the node serves.
  void add_epoch(Epoch epoch, const Placement* placement, std::span<const GroupGrant> turns);
  /// Answers a `ScheduleQuery` with a `ScheduleAnswer`. The next maps are for `next_epoch`.
  std::string answer_query(const std::string& serialized_query, Epoch next_epoch);

 private:
  /// Absent while nobody reads.
  std::optional<Epoch> first_epoch_;
  Epoch last_query_epoch_ = 0;
  std::deque<std::pair<Epoch, std::string>> schedules_;
};

}  // namespace skylease::access_node
