#pragma once

#include <set>
#include <vector>

#include "rpc/endpoint.hpp"

namespace skylease::rpc {

/// Finds the leader of a Raft group, and calls it. A member answers an empty request, the *probe*,
/// while it leads, and otherwise rejects all calls. Destruction cancels the calls in progress.
class LeaderClient {
 public:
  using MemberLister = std::function<std::vector<NodeAddress>()>;

  /// With `uses_detours`, a search that lasts also tries the silent members through the others.
  LeaderClient(Endpoint& endpoint, MemberLister list_members, bool uses_detours = false,
               Duration silence_timeout = default_silence_timeout)
      : endpoint_(endpoint),
        list_members_(std::move(list_members)),
        uses_detours_(uses_detours),
        silence_timeout_(silence_timeout) {}
  LeaderClient(const LeaderClient&) = delete;
  LeaderClient& operator=(const LeaderClient&) = delete;
  ~LeaderClient();

  bool has_leader() const { return leader_.has_value(); }
  /// Returns for how long no leader has been known.
  Duration get_outage_duration() const;
  /// Requires `has_leader()`. A failure starts the search for another leader.
  void start_call(std::string request, Endpoint::ReplyHandler handler,
                  Execution execution = Execution::repeatable);
  /// Requires `has_leader()`. See `Endpoint::to_callee_time`.
  std::optional<Time> to_leader_time(Time time) const {
    return endpoint_.to_callee_time(leader_.value(), time);
  }
  void handle_timer();
  Time get_next_timer() const { return next_probe_time_; }

 private:
  void call_member(NodeAddress member, std::string request, Endpoint::ReplyHandler handler,
                   Execution execution);
  void start_detours();

  Endpoint& endpoint_;
  MemberLister list_members_;
  bool uses_detours_;
  Duration silence_timeout_;
  std::map<NodeAddress, Time> rejection_times_;
  std::size_t detour_count_ = 0;
  std::optional<NodeAddress> leader_;
  std::set<std::uint64_t> call_ids_;
  Time outage_start_ = endpoint_.get_time();
  Time next_probe_time_ = endpoint_.get_time();
};

}  // namespace skylease::rpc
