#pragma once

#include <deque>
#include <vector>

#include "terminal/congestion_monitor.hpp"
#include "terminal/group_claimer.hpp"

namespace skylease::terminal {

/// The wait for the next batch of requests, and two maps.
inline constexpr Duration turn_timeout = 3 * epoch_duration;

/// Requests turns for each added user until one works. No step waits for a review, and a turn that
/// a late map has voided is requested again, because a claim would only make the maps later.
class TurnQueue {
 public:
  class Owner {
   public:
    /// Called before each attempt. If it returns false, the user is removed.
    virtual bool needs_turn(Terminal& terminal) = 0;
    /// The user has been removed.
    virtual void handle_working_turn(Terminal& terminal) = 0;
    /// Turns will probably not serve the terminal. With `is_urgent`, no overload explains that.
    virtual void handle_missed_turns(Terminal& terminal, bool is_urgent) = 0;

   protected:
    ~Owner() = default;
  };

  TurnQueue(const HostClock& clock, Radio& radio, TerminalTable& terminals,
            const CongestionMonitor& congestion, GroupClaimer& groups, Owner& owner)
      : clock_(clock),
        radio_(radio),
        terminals_(terminals),
        congestion_(congestion),
        groups_(groups),
        owner_(owner),
        states_(terminals.get_users().user_count) {}

  void extend_users(std::uint32_t user_count) { states_.resize(user_count); }
  /// Only a turn that arrives after this call counts. With `is_delayed`, the first attempt of a new
  /// user requests none.
  void add_user(UserId user, bool is_delayed);
  void remove_user(UserId user);
  /// Restarts the users of `node` that wait without a request, because `node` serves again.
  void resume_users(const NodeState& node);
  /// True from the first attempt of `user` until its removal.
  bool has_request(UserId user) const { return get_state(user).phase > Phase::untried; }
  /// True if `user` is added, and has not missed enough turns for `Owner::handle_missed_turns`.
  bool expects_turn(UserId user) const;
  /// True if no map has answered one of the requests of `user`.
  bool was_denied(UserId user) const { return get_state(user).denial_count > 0; }
  void handle_group_grant(GroupGrant grant);
  /// Works for one slice. Call it once per tick, and at `get_next_timer`.
  void handle_timer();
  Time get_next_timer() const { return next_slice_; }

 private:
  enum class Phase : std::uint8_t {
    none,
    untried,
    waiting,    ///< The last attempt has requested nothing.
    requested,  ///< No map has named the user since.
    voided,     ///< The turn came late, or can have preceded a drop.
    granted,    ///< The turn of `turn_epoch` is not recorded yet.
    failed      ///< That turn has not worked.
  };

  struct UserState {
    Phase phase = Phase::none;
    bool is_delayed = false;
    std::uint8_t attempt_count = 0;
    std::uint8_t miss_count = 0;  ///< Of the attempts that ended for another cause than lateness.
    std::uint8_t denial_count = 0;
    std::uint8_t turn_epoch = 0;  ///< Modulo 256.
    std::uint8_t generation = 0;  ///< Timeouts of another generation are obsolete.
  };

  struct Timeout {
    Time time{};  ///< Reached once all earlier input is handled.
    UserId user{};
    std::uint8_t generation = 0;
  };

  UserState& get_state(UserId user) { return states_[terminals_.get_index(user)]; }
  const UserState& get_state(UserId user) const { return states_[terminals_.get_index(user)]; }
  void handle_turn(Terminal& terminal, const GrantRecord& row);
  void start_timeout(UserId user);
  bool try_request_turns(const Terminal& terminal, const UserState& state);
  void start_attempt(Terminal& terminal);
  void end_attempt(Terminal& terminal);
  /// These two return false if work remains at `slice_end`.
  bool start_first_attempts(Time slice_end);
  bool expire_attempts(Time slice_end);

  const HostClock& clock_;
  Radio& radio_;
  TerminalTable& terminals_;
  const CongestionMonitor& congestion_;
  GroupClaimer& groups_;
  Owner& owner_;
  std::vector<UserState> states_;
  std::size_t untried_count_ = 0;
  /// First attempts follow the order of users, who then share signals and rows.
  std::uint32_t cursor_index_ = 0;
  std::deque<Timeout> timeouts_;  ///< Ascending.
  Time next_slice_ = infinite_time;
};

}  // namespace skylease::terminal
