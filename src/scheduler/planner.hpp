// Incremental link association for one region. See journal/association.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>
#include <set>

#include "core/prefetch.hpp"
#include "core/report.hpp"
#include "core/token_bucket.hpp"
#include "core/user_index_map.hpp"
#include "scheduler/fast_path.hpp"
#include "scheduler/joint_allocator.hpp"
#include "scheduler/review_schedule.hpp"
#include "scheduler/room_reservations.hpp"
#include "scheduler/user_queue.hpp"

namespace skylease::scheduler {

struct UserEvent {
  enum class Kind : std::uint8_t {
    reserved,
    reserved_unprotected,
    reservation_failed,
    reservation_expired,  ///< Access nodes did not reply in time, so they may have room.
  };

  UserId user{};
  Kind kind = Kind::reserved;

  bool operator==(const UserEvent&) const = default;
};

struct PassResult {
  PassNumber pass = 0;
  std::uint32_t planned_count = 0;
  std::uint32_t review_count = 0;  ///< Of those, the users with `Priority::review`.
  /// The priority of the first user that the deadline or the review limit left unplanned.
  Priority interrupted_priority = Priority::none;
  std::vector<UserEvent> events;
  std::vector<UserId> watched_users;  ///< The planned users of `Planner::watch_next_plan`.
};

/// Inputs only queue users. `run_pass` plans them and leaves lease changes in the node loads.
class Planner {
 public:
  Planner(const Network& network, const Tunables& tunables, const Policy& policy, RegionId region,
          ViewCache& views, Epoch epoch);
  Planner(const Planner&) = delete;
  Planner& operator=(const Planner&) = delete;

  /// Call once, before any method except those that add or remove users. Until then the planner
  /// requests no view. With `inherits_leases`, it first needs all access nodes in view.
  void start_at(Epoch epoch, bool inherits_leases = true);
  /// Marks the access nodes of the views that were computed since the last call as needed.
  void collect_views();

  /// Adds an absent user. `phase` is `reserving`, which ends in a `UserEvent`, or `admitted`.
  /// `report_version` is 0 if `report` is a stored one.
  void add_user(const TerminalReport& report, std::uint64_t report_version,
                AccessNodeId uplink_node, const ServiceTerms& terms, UserPhase phase);
  /// Includes `beam` in the reservation of the reserving user `id`, if it has room.
  void prefer_beam(UserId id, AccessNodeId node, BeamIndex beam) {
    preferred_beams_[id] = {node, beam};
  }
  /// Turns the tentative leases of a reserved user into real ones.
  void admit_user(UserId id);
  /// Queues the user ahead of routine work. The pass that plans it lists it in `watched_users`.
  /// Has no effect if the user is absent.
  void watch_next_plan(UserId id);
  /// The admitted user keeps its leases until the next pass plans it with `terms`.
  void change_terms(UserId id, const ServiceTerms& terms);
  void remove_user(UserId id);
  /// Has no effect if the user is absent or a report with a higher version has been applied.
  void apply_report(const TerminalReport& report, std::uint64_t version, AccessNodeId uplink_node);
  /// Applies the location in `report`, which has no version, to a user that the planner has.
  void relocate_user(TerminalReport report);
  /// Starts loading the users of up to a datagram's `reports`, so that their cache misses overlap.
  void prefetch_users(std::span<const TerminalReport> reports) const;
  void prefetch_index(UserId id) const { indexes_.prefetch_index(id); }
  /// Returns null for an absent user.
  const UserState* find_user(UserId id) const;
  /// True if an access node has not acknowledged a lease that carries the minimum of `id`.
  bool awaits_floor_confirmation(UserId id);
  std::size_t get_user_count() const { return users_.size() - free_indexes_.size(); }

  /// Starts planning on a disconnected access node, from the `leases` that it has.
  void connect_node(AccessNodeId id, std::span<const UserLease> leases);
  /// While `expects_more_users`, `connect_node` keeps the leases of unknown users. Call this before
  /// each pass: it gives kept leases to users that were added since, and finally removes the rest.
  void resolve_unknown_leases(bool expects_more_users);
  /// Forgets every lease on the access node.
  void disconnect_node(AccessNodeId id);
  /// The access node has acknowledged the plans of `pass`.
  void confirm_pass(AccessNodeId id, PassNumber pass);
  void set_responsive(AccessNodeId id, bool responsive);
  void set_draining(AccessNodeId id, bool draining);
  /// Sets the indexes of the terminal hosts that do not receive the maps of access node `id`.
  void set_unreachable_hosts(AccessNodeId id, std::span<const std::uint32_t> host_indexes);
  /// Call after an update of the network, before any other method.
  void handle_network_change();
  void set_foreign_loads(AccessNodeId id, std::span<const ForeignLoad> loads);
  /// The access node has no room for the tentative lease of the user.
  void handle_unmet_lease(AccessNodeId node, UserId id);
  /// Makes `in_force` the user's lease on the access node. A stale report does no harm,
  /// because the lease is only a proposal if the link has changed since.
  void adopt_claim(AccessNodeId node, const UserLease& in_force);
  NodeLoad& get_node(AccessNodeId id) { return nodes_[to_index(id)]; }
  /// True if the access node covers, or is about to cover, a tile with users or subscribers. Under
  /// a dense sky, the tile must also be likely to use it.
  bool needs_node(AccessNodeId id) const { return epoch_ < needed_until_epochs_[to_index(id)]; }
  const std::set<AccessNodeId>& get_needed_nodes() const { return needed_nodes_; }

  /// Queues the users whose leases are about to stop working, or are due for a review.
  void begin_epoch(Epoch epoch);
  /// Plans queued users in order of priority until `is_past_deadline` returns true. The leases are
  /// feasible wherever it stops, and the remaining users stay queued.
  PassResult run_pass(const std::function<bool()>& is_past_deadline,
                      Priority lowest_priority = Priority::review,
                      std::size_t max_review_count = std::numeric_limits<std::size_t>::max());
  /// True if a queued user has lost a link or its minimum.
  bool has_urgent_users() const { return get_urgent_user_count() > 0; }
  std::size_t get_urgent_user_count() const;
  /// Returns for how long the oldest user up to `lowest_priority` has been queued.
  Epoch get_wait_epochs(Priority lowest_priority) const;
  std::size_t get_queued_user_count() const {
    std::size_t count = 0;
    for (const UserQueue& queue : queues_) count += queue.size();
    return count;
  }
  std::size_t get_queued_review_count() const { return queues_[to_index(Priority::review)].size(); }

 private:
  using UserIndex = std::uint32_t;

  /// GCC removes the call of a function that only prefetches, unless it is inlined first.
  [[gnu::always_inline]] void prefetch_user(UserId id) const {
    if (const auto index = indexes_.find_index(id)) prefetch_object(users_[*index]);
  }
  void prefetch_queue(const UserQueue& queue) const;
  void queue_user(UserIndex index, Priority priority);
  void queue_urgent_user(UserIndex index);
  /// These two are in planner_settings.cpp.
  void queue_users_of_avoided_satellites();
  void queue_unreachable_users();
  /// Raises the priority of users with `Priority::review` whose satellites set before their turn.
  void queue_expiring_reviews(std::size_t max_review_count);
  /// Queues the users whose backup floors are on a cell among `candidates`, which had no room.
  void queue_backup_cell_users(std::span<const Candidate> candidates);
  /// These are in planner_repacking.cpp. `user` has found no room on `candidates`.
  void record_full_beams(const UserState& user, std::span<const Candidate> candidates);
  void queue_blocking_minimums();
  void update_room_reservations();
  /// Returns the units that smaller floors must yet leave on each beam with a reservation.
  std::map<BeamKey, int> compute_missing_units();
  void store_report(UserIndex index, const TerminalReport& report, std::uint64_t version,
                    AccessNodeId uplink_node);
  void avoid_node(UserState& user, AccessNodeId node) const;
  /// If the view of `tile` is not computed yet, `collect_views` does this later.
  void mark_needed_nodes(TileTable& tile);
  /// Marks all satellites near `tile` as needed, if its view is partial.
  void mark_nearby_satellites(TileTable& tile);
  void mark_needed_node(AccessNodeId node);
  void enter_tile(UserState& user, TileId tile);
  void leave_tile(const UserState& user);
  void queue_users_of_changed_nodes();
  void assign_lease(AccessNodeId id, const UserLease& row);

  /// Returns the number of epochs until the user's next review, or 0 to leave it as scheduled.
  int plan_user(UserIndex index);
  int plan_with_allocator(UserIndex index);
  /// Returns nothing, and changes no lease, if the user needs the general allocator.
  std::optional<int> plan_jointly(UserState& user);
  bool is_dwell_over(const UserState& user) const;
  /// True if an access node that the user has no link to might improve on `allocation`.
  bool is_search_worthwhile(const UserState& user, const Allocation& allocation) const;
  void plan_reservation(UserState& user);
  /// Replaces the second link of `allocation` by one on the user's preferred beam, if it has one.
  void include_preferred_beam(const UserState& user, std::span<const Candidate> candidates,
                              Allocation& allocation) const;
  bool has_unreachable_node(const TileTable& tile);
  /// Returns true if it kept an old link, which a later pass must remove.
  bool keep_links_until_confirmed(const UserState& user, std::span<const Candidate> candidates,
                                  PlannedLinks& links) const;
  void mark_unconfirmed_links(UserState& user, PlannedLinks& links) const;
  int plan_unreported_user(UserState& user);
  void replace_links(UserState& user, const PlannedLinks& links);
  /// Also schedules the expiry of the links, which does not depend on that review.
  int choose_review_delay(const UserState& user, const LeaseValidity& validity,
                          bool in_handover = false);

  const Network& network_;
  const Tunables& tunables_;
  const Policy& policy_;
  Epoch epoch_;
  Epoch first_epoch_ = epoch_;
  bool has_started_ = false;
  /// Until then, any satellite in view can have leases of an earlier leader.
  Epoch lease_search_end_epoch_ = epoch_;
  PassResult result_;
  Random random_{0};

  ViewCache& views_;
  std::vector<NodeLoad> nodes_;
  CandidateFinder finder_;
  FastPath fast_path_{tunables_, policy_, finder_, nodes_};
  JointAllocator joint_allocator_{tunables_, policy_, nodes_};
  std::vector<Epoch> needed_until_epochs_;
  std::set<AccessNodeId> needed_nodes_;  ///< Those for which `needs_node` is true.
  Epoch sweep_phase_ = 0;
  /// The users with links on these access nodes are planned again by the next pass.
  std::vector<AccessNodeId> changed_nodes_;
  bool has_new_unreachable_hosts_ = false;
  std::vector<std::pair<AccessNodeId, UserLease>> unknown_leases_;
  bool keeps_unknown_leases_ = false;
  /// The tiles whose population is positive.
  boost::unordered_flat_map<TileId, std::unique_ptr<TileTable>> tiles_;

  UserIndexMap indexes_;
  std::vector<UserState> users_;
  std::vector<UserIndex> free_indexes_;
  /// Reserving users that wait for no periodic pass. Those of a burst do, which saves datagrams.
  std::vector<UserIndex> prompt_reservations_;
  /// The users whose last allocation had `uses_backup_cell`.
  std::set<UserIndex> backup_cell_users_;
  /// The beams on which a minimum has found no room since the last repacking.
  std::set<BeamKey> full_beams_;
  /// The users for which `is_large_minimum` held in their last allocation.
  std::set<UserIndex> large_minimums_;
  std::map<BeamKey, RoomReservation> room_reservations_;
  Epoch next_repacking_epoch_ = std::numeric_limits<Epoch>::min();
  std::map<UserId, std::pair<AccessNodeId, BeamIndex>> preferred_beams_;
  TokenBucket prompt_reservation_tokens_{tunables_.load_limits.prompt_reservations};
  ReviewSchedule reviews_;
  /// When the links of each best-effort user must be replaced. Its review is due by then, but can
  /// be waiting behind routine work.
  ReviewSchedule link_expiries_;
  std::array<UserQueue, to_index(Priority::none)> queues_;
  /// `queue_expiring_reviews` has seen this many users at the front of the review queue.
  std::size_t checked_review_count_ = 0;
};

}  // namespace skylease::scheduler
