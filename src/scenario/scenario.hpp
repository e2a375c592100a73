// A scenario with all includes and input files resolved. docs/scenario.md describes each member.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/identifiers.hpp"
#include "core/time.hpp"
#include "core/tunables.hpp"
#include "scenario/layout_change.hpp"
#include "scenario/skipped_record.hpp"
#include "topology/network.hpp"
#include "topology/network_builder.hpp"
#include "world/specs.hpp"
#include "world/world.hpp"

namespace skylease {

struct RunSpec {
  UtcTime start{};
  Duration duration = 60s;  ///< Includes `warmup`.
  Duration warmup{};
  std::uint64_t seed = 1;
  std::optional<double> max_generator_lag_ms;
  std::uint32_t users_per_host = 50'000;  ///< The most users on one terminal host.
  bool starts_now = false;                ///< `start` is the wall-clock time of the first start.

  bool operator==(const RunSpec&) const = default;
};

struct RadioSpec {
  double elevation_mask_deg = 25;
  /// Protects geostationary networks, where a licence demands it. Off by default, because it costs
  /// capacity at low latitudes: see journal/interference.md.
  double gso_avoidance_deg = 0;
  FrequencyPlan frequency_plan = FrequencyPlan::eight_colours;

  bool operator==(const RadioSpec&) const = default;
};

/// Selectors as written, such as `leader:ferries`; see scenario/selector.hpp.
using SelectorList = std::vector<std::string>;

/// One `[[relay]]` entry. An absent member keeps the value of earlier entries.
struct RelaySpec {
  Time start = Time::min();
  Time end = infinite_time;
  SelectorList target = {"*"};
  std::optional<Interval> delay_ms;
  std::optional<double> loss;
  std::optional<double> duplicate;
  std::optional<double> radio_loss;
  std::optional<double> reorder;
  std::optional<double> reorder_ms;  ///< Present whenever `reorder` is.

  bool operator==(const RelaySpec&) const = default;
};

enum class FaultAction : std::uint8_t {
  kill,
  pause,
  cut,
  hold,
  replay,
  clock_step,
  slow_disk,
  full_disk,
  rerequest,
  drain,
  slow_cpu
};
/// Indexed by `FaultAction`.
inline constexpr std::string_view fault_action_names[] = {
    "kill",      "pause",     "cut",       "hold",  "replay",  "clock_step",
    "slow_disk", "full_disk", "rerequest", "drain", "slow_cpu"};

enum class RestartDisk : std::uint8_t { kept, empty, old };
/// Seen from the fault's target.
enum class CutDirection : std::uint8_t { both, in, out };

struct FaultSpec {
  std::string name;  ///< Empty, or unique among the faults.
  Time at{};
  FaultAction action = FaultAction::kill;
  SelectorList target;
  SelectorList except;
  std::optional<Duration> duration;  ///< Absent: permanent. Always present for `hold`.
  Duration spread{};
  Duration end_spread{};

  RestartDisk disk = RestartDisk::kept;         ///< `kill`
  Time disk_at{};                               ///< `kill` with an old disk; at most `at`.
  SelectorList peer;                            ///< `cut`; empty means all other nodes.
  CutDirection direction = CutDirection::both;  ///< `cut`
  Time deliver_at{};                            ///< `hold`; at least `at + *duration`.
  Time window_start{};                          ///< `replay`
  Time window_end{};                            ///< `replay`; at most `at`.
  Duration clock_offset{};                      ///< `clock_step`
  Duration sync_duration{};                     ///< `slow_disk`
  double cpu_share = 1;                         ///< `slow_cpu`

  bool operator==(const FaultSpec&) const = default;
};

struct HostSpec {
  std::string name;
  std::string address;
  std::vector<Role> roles;  ///< All four by default. None if a layout change added it.
  std::string zone;         ///< Empty: any zone.

  bool operator==(const HostSpec&) const = default;
};

struct Scenario {
  std::string name;  ///< The file name without its extension.
  RunSpec run;
  RadioSpec radio;
  Tunables tunables;
  std::vector<Payload> payloads;
  std::vector<TerminalType> terminal_types;
  std::vector<Satellite> satellites;  ///< Those of all `shells`, then those of `element_files`.
  std::vector<GatewayInput> gateways;
  std::vector<GroundCell> ground_cells;
  std::vector<PopulationSpec> populations;
  std::vector<FadeSpec> fades;
  std::vector<LayoutChange> changes;  ///< In order of time.
  std::vector<RelaySpec> relay;
  std::vector<FaultSpec> faults;  ///< In file order, included files first.
  std::vector<HostSpec> hosts;
  std::uint32_t revision = 0;  ///< See `Network::revision`.
  Epoch update_epoch = 0;      ///< The `first_epoch` of the update that made `revision`.
  // Of the parts of the specification that a state directory has; see specification/parts.hpp.
  std::uint64_t network_version = 0;
  std::uint64_t layout_version = 0;
  std::vector<SkippedRecord> skipped_records;  ///< Not serialized.
  std::vector<std::string> warnings;           ///< About ambiguous input. Not serialized.

  bool operator==(const Scenario&) const = default;
};

/// Throws `InputError`, naming the file, line, key and value, for any bad input.
/// `start = "now"` stands for `now`, or without it for the wall-clock time.
Scenario load_scenario(const std::filesystem::path& path, std::optional<UtcTime> now = {});
/// Returns `path` and all files that it includes or names, without reading the latter.
std::vector<std::filesystem::path> list_input_files(const std::filesystem::path& path);
/// As `load_scenario` for the TOML in `text`, whose paths are relative to `base_directory`.
Scenario parse_scenario(std::string_view text, const std::filesystem::path& base_directory = ".");

/// Prints the warnings, and the counts of skipped records with examples, to standard error.
void print_input_notices(const Scenario& scenario);

/// Parses the keys of one `[[faults]]` entry, as TOML, for injection into a running cluster. Times
/// are relative to the injection. Throws `InputError` for `at_s`, `name`, and for actions that need
/// preparation before they start.
FaultSpec parse_fault(std::string_view text, const Scenario& scenario, const Network& network);
/// As `parse_fault`, for `FaultSchedule::add_fault`. Accepts every key; `at_s` defaults to 0.
FaultSpec parse_scheduled_fault(std::string_view text, const Scenario& scenario,
                                const Network& network);

/// Uses `scenario.run.seed`.
World make_world(const Scenario& scenario);
Network make_network(const Scenario& scenario, const World& world);

/// Returns versioned JSON that refers to no other file.
std::string serialize_scenario(const Scenario& scenario);
/// Restores every value exactly. Throws `InputError` if `text` is corrupt or of a newer version.
Scenario deserialize_scenario(std::string_view text);

}  // namespace skylease
