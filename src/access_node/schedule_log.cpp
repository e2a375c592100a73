#include "access_node/schedule_log.hpp"

#include "access_node/schedule.pb.h"

namespace skylease::access_node {
namespace {

constexpr Epoch retention_epochs = 50;
/// An answer from another machine is one datagram.
constexpr std::size_t max_answer_bytes = 32 << 10;

void add_range(const Grant& grant, UnitRange range, wire::EpochSchedule& schedule) {
  schedule.add_users(to_index(grant.user));
  schedule.add_beams(grant.beam);
  schedule.add_first_units(range.first_unit);
  schedule.add_unit_counts(range.unit_count);
  schedule.add_cqis(grant.cqi);
  schedule.add_origins(to_index(grant.origin));
}

wire::EpochSchedule make_schedule(const Placement& placement, std::span<const GroupGrant> turns) {
  wire::EpochSchedule schedule;
  schedule.set_is_serving(true);
  for (const Grant& grant : placement.list_grants(std::nullopt)) {
    for (const UnitRange range : grant.ranges) add_range(grant, range, schedule);
  }
  for (const auto& [host, row] : turns) {
    auto unit = static_cast<std::uint16_t>(row.first_unit());
    for (const UserId user : decode_group(row.group()).value_or(std::vector<UserId>())) {
      add_range({.user = user,
                 .beam = static_cast<BeamIndex>(row.group().beam()),
                 .cqi = group_cqi,
                 .origin = GrantOrigin::restore},
                {unit++, 1}, schedule);
    }
  }
  return schedule;
}

}  // namespace

void ScheduleLog::add_epoch(Epoch epoch, const Placement* placement,
                            std::span<const GroupGrant> turns) {
  if (!first_epoch_) return;
  // A clock that steps back repeats epochs.
  if (epoch > last_query_epoch_ + retention_epochs ||
      (!schedules_.empty() && epoch <= schedules_.back().first)) {
    first_epoch_.reset();
    return schedules_.clear();
  }
  first_epoch_ = std::max(*first_epoch_, epoch - retention_epochs);
  while (!schedules_.empty() && schedules_.front().first < *first_epoch_) schedules_.pop_front();
  schedules_.emplace_back(epoch,
                          placement ? make_schedule(*placement, turns).SerializeAsString() : "");
}

std::string ScheduleLog::answer_query(const std::string& serialized_query, Epoch next_epoch) {
  wire::ScheduleQuery query;
  if (!query.ParseFromString(serialized_query)) return {};
  last_query_epoch_ = next_epoch;
  if (!first_epoch_) first_epoch_ = next_epoch;
  wire::ScheduleAnswer answer;
  answer.set_first_epoch(*first_epoch_);
  answer.set_end_epoch(next_epoch);
  std::size_t byte_count = 0;
  for (const auto& [epoch, bytes] : schedules_) {
    if (!query.has_epoch() || epoch < query.epoch()) continue;
    if (byte_count == max_answer_bytes) {
      answer.set_has_more_chunks(true);
      break;
    }
    const std::size_t offset =
        epoch == query.epoch() ? std::min<std::size_t>(query.offset(), bytes.size()) : 0;
    wire::ScheduleChunk& chunk = *answer.add_chunks();
    chunk.set_epoch(epoch);
    chunk.set_data(bytes.substr(offset, max_answer_bytes - byte_count));
    chunk.set_is_last(offset + chunk.data().size() == bytes.size());
    answer.set_has_more_chunks(!chunk.is_last());
    byte_count += chunk.data().size();
  }
  return answer.SerializeAsString();
}

}  // namespace skylease::access_node
