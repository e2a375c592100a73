#pragma once

#include <map>

#include "api_agent/host_client.hpp"
#include "rpc/leader_client.hpp"

namespace skylease::api_agent {

/// Sends queries about capacity and bookings to the registry's leader, also across its failovers.
class BookingSender {
 public:
  BookingSender(NodeContext& context, rpc::LeaderClient& registry)
      : context_(context), registry_(registry) {}

  /// The deadlines count from `start`.
  void send_query(const wire::BookingQuery& query, Time start, AnswerHandler handler);
  void handle_timer();
  Time get_next_timer() const { return queries_.empty() ? infinite_time : next_timer_; }

 private:
  struct Query {
    wire::RegistryCall call;
    AnswerHandler handler;
    Time start{};
    bool is_in_flight = false;
    bool may_be_committed = false;
  };

  void start_call(std::uint64_t number, Query& query);
  void finish_query(std::uint64_t number, wire::HostAnswer answer);

  NodeContext& context_;
  rpc::LeaderClient& registry_;
  std::map<std::uint64_t, Query> queries_;
  std::uint64_t query_count_ = 0;
  Time next_timer_{};
};

}  // namespace skylease::api_agent
