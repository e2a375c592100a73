#pragma once

#include <deque>
#include <functional>
#include <map>

#include "registry/feed_throttle.hpp"
#include "registry/importer.hpp"
#include "registry/lost_row_importer.hpp"
#include "registry/proposal_queue.hpp"
#include "registry/row_pusher.hpp"
#include "registry/takeover_policy.hpp"

namespace skylease::registry {

/// Sends each instance of a terminal host its changed rows, and grants the read lease to one at a
/// time. A revision is *visible* once no host that has a lease can lack it; nothing outside the
/// registry learns of it earlier.
class HostFeed {
 public:
  HostFeed(const Environment& environment, ProposalQueue& proposals, Importer& importer)
      : environment_(environment), proposals_(proposals), importer_(importer) {}

  /// Returns false if `poll` is invalid.
  bool handle_poll(const rpc::Ticket& ticket, const wire::FeedPoll& poll);
  /// Calls `action` from a later `update_hosts`, once all applied changes are visible.
  void wait_until_visible(std::function<void()> action);
  /// Calls `action` from a later `update_hosts`, once a quorum has confirmed this leader.
  void wait_until_confirmed(std::function<void()> action);
  /// Call after each event.
  void update_hosts();
  void handle_row(const wire::Customer& row);
  FeedThrottle& get_throttle() { return throttle_; }

  std::uint64_t get_visible_revision() const { return visible_revision_; }
  /// True if the instance with the host's latest known assignment is the assigned one and has
  /// polled within the last second, and so has stated the identifiers that it knows.
  bool is_responsive(TerminalHostId host) const;
  /// True while an instance of `host` can have rows that `recover` or `restore` made the table
  /// lose.
  bool may_have_lost_rows(TerminalHostId host) const;
  /// True while a host can have terminals, and so names, that the table lacks.
  bool has_unimported_host() const;
  bool is_cache_damaged(TerminalHostId host) const {
    return hosts_.contains(to_address(host)) && hosts_.at(to_address(host)).is_cache_damaged;
  }
  bool is_overloaded(TerminalHostId host) const;
  Assignment get_started_assignment(TerminalHostId host) const {
    return started_assignments_.contains(host) ? started_assignments_.at(host) : 0;
  }
  InstanceStatus get_instance_status(NodeAddress instance) const;

 private:
  struct Host {
    std::optional<rpc::Ticket> ticket;  ///< Of the poll that waits.
    wire::FeedCursor cursor;
    Time poll_time{};
    std::optional<Time>
        active_time;  ///< Of its last poll after which it had all rows at least once.
    int max_row_count = 0;
    Time lease_end = Time::min();
    std::optional<Time> ready_time;   ///< Of the first complete page since a gap in its polls.
    Time overload_start{};            ///< Its first poll of the latest series that reported one.
    Time recovery_end = Time::min();  ///< Until then, it still counts as overloaded.
    Assignment sent_assignment = 0;
    Assignment sent_started_assignment = 0;
    Assignment started_assignment = 0;               ///< Of its last poll.
    std::optional<std::uint64_t> complete_revision;  ///< Of the last complete page that was sent.
    bool is_standby = false;
    bool is_draining = false;
    bool has_ranges = false;
    bool is_overloaded = false;
    bool is_cache_damaged = false;
    bool is_registering_range = false;
    bool has_complete_page = false;  ///< The last one that was sent.
    bool may_have_lost_rows = false;
  };

  template <typename Key>
  using Actions = std::deque<std::pair<Key, std::function<void()>>>;

  NodeAddress get_assigned_instance(TerminalHostId host) const {
    return get_assigned_address(host, environment_.table.get_assignment(host));
  }
  void register_ranges(NodeAddress instance, const wire::FeedPoll& poll);
  void update_confirmation(Time now);
  /// False if neither this leader nor an earlier one can have granted a lease that still lasts.
  bool may_have_lease(NodeAddress instance, Time now) const;
  /// True if `instance` has started the committed assignment, and no other one can have a lease.
  bool is_sole_reader(NodeAddress instance, Time now) const;
  void answer_poll(TerminalHostId id, Host& host, Time now);

  const Environment& environment_;
  ProposalQueue& proposals_;
  Importer& importer_;
  RowPusher pusher_{environment_};
  FeedThrottle throttle_;
  LostRowImporter lost_rows_{environment_, proposals_};
  /// The table has no entry of this term yet.
  Term previous_term_ = environment_.table.get_cursor().term();
  Time start_time_ = environment_.get_time();
  std::map<NodeAddress, Host> hosts_;  ///< By instance.
  std::map<TerminalHostId, Assignment> started_assignments_;
  std::uint64_t visible_revision_ = 0;
  Actions<std::uint64_t> visibility_actions_;    ///< By revision.
  Actions<std::uint64_t> confirmation_actions_;  ///< By round.
  Time confirmed_time_ = Time::min();            ///< When the last confirmed round began.
  Time next_round_time_ = start_time_;
};

}  // namespace skylease::registry
