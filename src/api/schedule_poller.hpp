#pragma once

#include "access_node/schedule.pb.h"
#include "api/cluster_view.hpp"
#include "api/event_stream.hpp"

namespace skylease::api {

/// An `EventPoller` with the `Schedule` of openapi.yaml for each epoch. It omits none, and throws
/// runtime::UnavailableError instead.
class SchedulePoller {
 public:
  SchedulePoller(ClusterView& view, AccessNodeId node) : view_(view), node_(node) {}

  EventBatch operator()();

 private:
  /// Adds empty schedules for the epochs before `epoch` that the node did not announce.
  void skip_to_epoch(Epoch epoch, EventBatch& batch);
  void complete_epoch(EventBatch& batch);

  ClusterView& view_;
  AccessNodeId node_;
  wire::ScheduleQuery query_;
  std::string bytes_;  ///< Of the schedule that is incomplete.
};

}  // namespace skylease::api
