#include "api/schedule_poller.hpp"

#include <fmt/format.h>

#include "history/enum_names.hpp"

namespace skylease::api {
namespace {

/// The maps for an epoch leave at least 30 ms before it.
constexpr Duration poll_interval = 20ms;

Json describe_schedule(Epoch epoch, const std::string& bytes) {
  wire::EpochSchedule schedule;
  schedule.ParseFromString(bytes);
  Json origins = Json::array();
  for (const std::uint32_t origin : schedule.origins())
    origins.push_back(history::get_name(to_id<GrantOrigin>(origin)));
  return {{"epoch", epoch},
          {"is_serving", schedule.is_serving()},
          {"users", schedule.users()},
          {"beams", schedule.beams()},
          {"first_units", schedule.first_units()},
          {"unit_counts", schedule.unit_counts()},
          {"cqis", schedule.cqis()},
          {"origins", std::move(origins)}};
}

}  // namespace

EventBatch SchedulePoller::operator()() {
  wire::ScheduleAnswer answer;
  if (!answer.ParseFromString(view_.query_schedule(node_, query_.SerializeAsString())))
    throw runtime::UnavailableError("the access node's answer is not a ScheduleAnswer");
  if (!query_.has_epoch()) query_.set_epoch(answer.end_epoch());
  if (query_.epoch() < answer.first_epoch()) {
    throw runtime::UnavailableError(fmt::format(
        "the schedule of epoch {} is lost: the node has restarted, or the client reads too slowly",
        query_.epoch()));
  }
  EventBatch batch{.next_poll_delay = answer.has_more_chunks() ? 0ms : poll_interval};
  for (const wire::ScheduleChunk& chunk : answer.chunks()) {
    skip_to_epoch(chunk.epoch(), batch);
    bytes_ += chunk.data();
    if (chunk.is_last()) complete_epoch(batch);
  }
  if (!answer.has_more_chunks()) skip_to_epoch(answer.end_epoch(), batch);
  query_.set_offset(bytes_.size());
  return batch;
}

void SchedulePoller::skip_to_epoch(Epoch epoch, EventBatch& batch) {
  while (query_.epoch() < epoch) complete_epoch(batch);
}

void SchedulePoller::complete_epoch(EventBatch& batch) {
  batch.events.emplace_back(
      std::bind_front(describe_schedule, query_.epoch(), std::exchange(bytes_, {})));
  query_.set_epoch(query_.epoch() + 1);
}

}  // namespace skylease::api
