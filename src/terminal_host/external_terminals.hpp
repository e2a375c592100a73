#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "core/token_bucket.hpp"
#include "terminal/terminal_group.hpp"
#include "terminal_host/host_queries.pb.h"
#include "terminal_host/settings_merge.hpp"
#include "terminal_host/tombstone_table.hpp"
#include "terminal_host/world_radio.hpp"

namespace skylease::terminal_host {

/// A move to another tile can drop every link of a terminal without a prediction, and start a
/// transfer. A host therefore accepts such moves only at this rate, after a burst.
inline constexpr Duration tile_move_interval = 500us;
inline constexpr int max_tile_move_burst = 250;

/// Drives the terminals of external populations with commands instead of generated load, and
/// records what the checker cannot derive from the scenario.
class ExternalTerminals {
 public:
  /// `radio` reads `world`.
  ExternalTerminals(World& world, WorldRadio& radio, terminal::UserRange users,
                    terminal::TerminalGroup& terminals, NodeContext& context)
      : world_(world), radio_(radio), users_(users), terminals_(terminals), context_(context) {}

  /// Gives a terminal that is absent, outdated or has never requested the `entry` of the ledger of
  /// `region`. An absent one is created at `position`.
  void recover_entry(RegionId region, const Answer& entry, const LatLon& position);
  /// Whether the decoded `copy` has a change that this host lacks.
  bool lacks_change(const wire::ExternalTerminal& copy) const;
  /// Creates or changes a terminal from its decoded `copies`. Returns false if it lacks none of
  /// their changes. `recover_admission` applies `entry`, and is called before a request or release.
  bool recover_copies(std::vector<wire::ExternalTerminal> copies,
                      const std::optional<Answer>& entry,
                      const std::function<void()>& recover_admission);
  wire::TerminalCopy make_copy(UserId user) const;
  std::int64_t get_max_revision() const { return max_revision_; }
  /// Returns the settings of the terminals in [first_user, end_user) that are not freed.
  auto list_settings(std::uint32_t first_user, std::uint32_t end_user) const {
    return std::ranges::subrange(settings_.lower_bound(to_id<UserId>(first_user)),
                                 settings_.lower_bound(to_id<UserId>(end_user))) |
           std::views::values;
  }
  /// Returns the users and revisions of all terminals in [first_user, end_user), in no order.
  std::vector<std::pair<std::uint32_t, std::int64_t>> list_revisions(std::uint32_t first_user,
                                                                     std::uint32_t end_user) const;
  /// Replaces some deleted customers by tombstones. Call regularly, except during a recovery.
  void free_deleted_terminals();
  const TombstoneTable& get_tombstones() const { return tombstones_; }
  /// Returns nothing if this host has no unused identifier of the population.
  std::optional<UserId> create_terminal(const wire::TerminalCreation& creation);
  /// Returns false if `change` must be throttled, because it would start the clock of a promise
  /// that the host cannot yet work on.
  bool try_accept_change(const wire::TerminalChange& change);
  /// Applies a command that changes or deletes one terminal. Returns why it is rejected, if it is.
  std::optional<std::string> apply_command(const wire::HostQuery& command);
  /// Call after each review. A refusal makes a terminal stationary again, like a release.
  void handle_review(const terminal::Terminal& state);
  /// Call after each review. Returns true once for each refused change, whose terms the terminal's
  /// copy must then lose, so that no recovery repeats it.
  bool try_record_refused_change(const terminal::Terminal& state);
  /// Call after each review. Returns true once for each release that a request has waited for.
  /// The terminal then needs a newer copy, so that no recovery repeats that release.
  bool try_record_finished_release(const terminal::Terminal& state, bool awaits_recovery);

  /// Returns null unless a terminal was created for `user`. The settings of a freed terminal are
  /// valid until a call for another user.
  const wire::ExternalTerminal* find_settings(UserId user) const {
    if (tombstones_.contains_user(user))
      return &tombstones_.decode_rows(user).external_terminals(0);
    const auto found = settings_.find(user);
    return found == settings_.end() ? nullptr : &found->second;
  }
  std::optional<UserId> find_user(const std::string& name) const {
    const auto found = users_by_name_.find(name);
    return found == users_by_name_.end() ? std::nullopt : std::optional(found->second);
  }
  /// Whether a terminal has lost `name` by a change that is not saved yet.
  bool has_unsaved_release(const std::string& name) const;
  /// Makes the tables of the host include `user`. Throws InputError if it is of another host.
  void extend_users(std::uint32_t user);
  /// Call after the admissions were restored. A user's last row holds.
  void restore_terminals(const google::protobuf::RepeatedPtrField<wire::ExternalTerminal>& rows);
  /// Repeats the current positions, terms and names at the start of a new history file.
  void record_opening_rows();

 private:
  bool try_free_terminal(UserId user);
  /// Reverts `try_free_terminal`, if `user` has a tombstone.
  void reload_terminal(UserId user);
  void add_terminal(const wire::ExternalTerminal& terminal);
  void advance_revision(wire::ExternalTerminal& terminal,
                        std::optional<SettingsField> changed_field);
  void release_name(const wire::ExternalTerminal& terminal);
  void set_name(wire::ExternalTerminal& terminal, const std::string& name);
  /// Whether the history needs the terminal: it is not deleted, or still has an admission or link.
  bool is_recorded(const wire::ExternalTerminal& terminal) const;
  void record_terminal(const wire::ExternalTerminal& terminal);
  /// Whether the request has left, or leaves in this epoch after waiting for a move. No further
  /// move delays it, so moves in every epoch cannot starve it.
  bool has_started_request(const terminal::Terminal& state) const;
  void move_terminal(wire::ExternalTerminal& terminal, const wire::TerminalPosition& position);
  void request_admission(const wire::ExternalTerminal& terminal);
  bool requests_admission(UserId user) const;
  void apply_demand(const wire::ExternalTerminal& terminal);

  World& world_;
  WorldRadio& radio_;
  terminal::UserRange users_;
  terminal::TerminalGroup& terminals_;
  NodeContext& context_;
  std::map<UserId, wire::ExternalTerminal>
      settings_;  ///< Deleted terminals too, until they are freed.
  std::unordered_map<std::string, UserId> users_by_name_;  ///< Without deleted terminals.
  std::map<terminal::BatchNumber, std::unordered_set<std::string>> released_names_;
  TombstoneTable tombstones_{users_};
  std::deque<UserId> deleted_users_;  ///< Those that are still to be freed. It can have duplicates.
  std::size_t freed_count_ = 0;       ///< Since the last trim of the heap.
  std::unordered_set<UserId> users_with_queued_request_;
  std::int64_t max_revision_ = 0;
  TokenBucket change_tokens_{max_tile_move_burst, tile_move_interval};
};

TileId get_position_tile(const wire::TerminalPosition& position);
/// Returns the users of `population` among `users`.
terminal::UserRange get_population_users(const Population& population, terminal::UserRange users);

}  // namespace skylease::terminal_host
