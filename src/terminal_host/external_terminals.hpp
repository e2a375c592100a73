#pragma once

#include <map>
#include <optional>
#include <string>

#include "terminal/terminal_group.hpp"
#include "terminal_host/host_queries.pb.h"
#include "terminal_host/world_radio.hpp"

namespace skylease::terminal_host {

/// Drives the terminals of external populations with commands instead of generated load, and
/// records what the checker cannot derive from the scenario.
class ExternalTerminals {
 public:
  /// `radio` reads `world`.
  ExternalTerminals(World& world, WorldRadio& radio, terminal::UserRange users,
                    terminal::TerminalGroup& terminals, NodeContext& context)
      : world_(world), radio_(radio), users_(users), terminals_(terminals), context_(context) {}

  /// Returns the identifiers of the population on this host after the highest used one.
  wire::UserInterval get_unused_users(std::size_t population_index) const;
  /// Adds the terminal of `entry`, unless it exists.
  void recover_terminal(const wire::LedgerTerminal& entry);
  /// Returns nothing if this host has no unused identifier of the population.
  std::optional<UserId> create_terminal(const wire::TerminalCreation& creation);
  /// Applies a change of position, demand or admission. Returns why it is rejected, if it is.
  std::optional<std::string> apply_command(const wire::HostQuery& command);

  /// Returns null unless a terminal was created for `user`.
  const wire::ExternalTerminal* find_settings(UserId user) const {
    const auto found = settings_.find(user);
    return found == settings_.end() ? nullptr : &found->second;
  }
  /// Call after the admissions were restored. A user's last row holds. Throws InputError for a user
  /// of another host.
  void restore_terminals(const google::protobuf::RepeatedPtrField<wire::ExternalTerminal>& rows);
  /// Repeats the current positions and terms at the start of a new history file.
  void record_opening_rows();

 private:
  void add_terminal(const wire::ExternalTerminal& terminal);
  void record_terminal(const wire::ExternalTerminal& terminal);
  void apply_demand(const wire::ExternalTerminal& terminal);

  World& world_;
  WorldRadio& radio_;
  terminal::UserRange users_;
  terminal::TerminalGroup& terminals_;
  NodeContext& context_;
  std::map<UserId, wire::ExternalTerminal> settings_;
};

/// Returns the users of `population` among `users`.
terminal::UserRange get_population_users(const Population& population, terminal::UserRange users);

}  // namespace skylease::terminal_host
