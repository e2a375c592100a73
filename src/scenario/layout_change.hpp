// Changes of the layout: the regions, their replicas and the replicas' hosts. See docs/machines.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/identifiers.hpp"
#include "core/time.hpp"
#include "topology/partition.hpp"

namespace skylease {

struct HostSpec;
struct Scenario;

/// The time of a change is from the clock of the machine that proposed it.
inline constexpr Duration max_change_clock_error = 1s;

enum class LayoutAction : std::uint8_t {
  move,
  split,
  add_host,
  retire_host,
  // The registry adds these once an earlier change has progressed far enough.
  activate_region,
  remove_replicas,
};

struct LayoutChange {
  LayoutAction action = LayoutAction::move;
  std::optional<Time> at;             ///< Absent in a `split` that waits for `activate_region`.
  std::vector<std::string> replicas;  ///< `move` and `remove_replicas`: names such as `3.0`.
  /// `split`: the region to divide. `activate_region`: the new one.
  std::uint32_t region = 0;
  std::optional<topology::HalfSpace> part;  ///< `split`; by default half of the subscribers.
  std::string host;                         ///< Optional in a `move`.
  std::string address;                      ///< `add_host`
  std::string zone;                         ///< `add_host`
  std::uint64_t term = 0;  ///< Before state format 6: the term in which region 0 committed it.
  /// `add_host`: what it runs. Empty for controllers only. Nodes of the other roles never move, so
  /// it gets only those after the next two members, until those of a `retire_host`.
  std::vector<Role> roles;
  std::uint32_t network_revision = 0;
  std::uint32_t terminal_host_count = 0;

  bool operator==(const LayoutChange&) const = default;
};

/// Applies `scenario.changes[change_index]` to `network`, which has the earlier ones. The result
/// depends only on those changes and on the first scenario, so all machines compute the same.
/// Throws `InputError` if the change is impossible; `network` is then unusable.
void apply_layout_change(const Scenario& scenario, std::size_t change_index, Network& network);
/// Adds `change` to `scenario`, and applies it. After an `InputError`, both are unusable.
void append_layout_change(LayoutChange change, Scenario& scenario, Network& network);

/// Throws `InputError` unless `change` can be appended at `now`. Returns the resulting network.
Network check_layout_change(const LayoutChange& change, Scenario scenario, Network network,
                            Time now);

/// Returns the time of a `[[changes]]` entry that is still to come at `now`.
std::optional<Time> find_scheduled_change(const Scenario& scenario, Time now);
/// Whether `host` takes controllers after `changes`.
bool accepts_replicas(const HostSpec& host, std::span<const LayoutChange> changes);
LayoutChange make_join_change(const HostSpec& host);
/// Whether `host` is in service with this address and zone, and takes controllers if that is its
/// role.
bool has_joined(const Scenario& scenario, const HostSpec& host);

/// Returns the latest replica of each slot of `region`, which is or will become its member.
std::vector<ControllerId> list_latest_replicas(const Network& network, const Region& region);

std::string serialize_layout_change(const LayoutChange& change);
/// Throws `InputError` if `text` is corrupt.
LayoutChange deserialize_layout_change(std::string_view text);

}  // namespace skylease
