// Holds each first acknowledgement until the planner has given its user a lease.
// See journal/ledger.md.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "controller/user_table.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

class AcknowledgementQueue {
 public:
  /// Sends the committed answer of a user through an access node.
  using Sender = std::function<void(UserId, AccessNodeId)>;

  AcknowledgementQueue(const Network& network, scheduler::Planner& planner, Sender send_answer)
      : network_(network), planner_(planner), send_answer_(std::move(send_answer)) {}

  std::size_t size() const { return waiters_.size(); }
  bool contains(UserId user) const { return waiters_.contains(user); }
  void prefetch_index(UserId user) const { waiters_.prefetch_index(user); }
  void prefetch_waiter(UserId user) const { waiters_.prefetch_value(user); }
  /// True if `user` is not queued, and has a planned link: one with a floor, if it has a minimum.
  bool can_acknowledge(UserId user) const;

  /// Queues the acknowledgement of `user`, which the planner must have. If it is queued already,
  /// only its `node` changes.
  void add_user(UserId user, AccessNodeId node);
  void remove_user(UserId user);
  /// `users` are the `PassResult::watched_users` of a pass whose plans have been sent.
  void handle_planned_users(std::span<const UserId> users);
  void begin_epoch(Epoch epoch);

 private:
  enum class Stage : std::uint8_t {
    awaits_plan,          ///< The user is in a queue of the planner.
    awaits_retry,         ///< The last pass found no link or floor for it.
    awaits_grant,         ///< Its floor is planned, and the first grant is in flight.
    awaits_confirmation,  ///< The plan with that floor can have been lost once.
  };

  struct Waiter {
    AccessNodeId node{};
    Stage stage = Stage::awaits_plan;
    std::uint8_t failed_plan_count = 0;
    Epoch due_epoch = 0;  ///< When `stage` ends at the latest.
  };

  void start_stage(UserId user, Stage stage, Epoch epoch_count);
  void request_plan(UserId user);
  void end_stage(UserId user);
  void send_acknowledgement(UserId user);

  const Network& network_;
  scheduler::Planner& planner_;
  Sender send_answer_;
  Epoch epoch_ = 0;
  UserTable<Waiter> waiters_;
  /// An entry is obsolete unless its key is the `due_epoch` of its user.
  std::map<Epoch, std::vector<UserId>> due_users_;
};

}  // namespace skylease::controller
