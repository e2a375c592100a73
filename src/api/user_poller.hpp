#pragma once

#include <deque>

#include "api/cluster_view.hpp"
#include "api/router.hpp"

namespace skylease::api {

struct PollResult {
  google::protobuf::RepeatedPtrField<wire::UserSnapshot> snapshots;
  Duration next_poll_delay{};
};

/// Returns the current state of one user, and then each change. Its host samples the links. A host
/// gets only the last of several versions of a row, so the others are read from the registry.
class UserPoller {
 public:
  UserPoller(ClusterView& view, const RouteRequest& request);

  /// Throws `runtime::UnavailableError` rather than omit a change.
  PollResult operator()();

 private:
  void read_samples();
  /// Returns the versions between the last state and `revision`, or nothing if the registry is
  /// unavailable for now.
  std::optional<wire::HostAnswer> try_read_history(std::uint64_t revision);
  /// Skips `snapshot` if it is no change of the last state.
  void add_state(wire::UserSnapshot snapshot, PollResult& result);

  ClusterView& view_;
  Permission permission_;
  wire::HostQuery query_;
  Assignment assignment_ = 0;               ///< Of the instance that answered last.
  std::deque<wire::UserSnapshot> samples_;  ///< Those that wait for earlier versions.
  wire::UserSnapshot last_state_;
  std::uint64_t revision_ = 0;  ///< The highest of all states so far.
  Time history_deadline_ = infinite_time;
};

}  // namespace skylease::api
