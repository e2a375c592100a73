#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease::checker {

enum class ViolationKind : std::uint8_t {
  double_grant,
  stale_term,
  version_regression,
  lost_admission,
  unserved_minimum,
  slow_restore,
  unanswered_request,
  overcommit,
  link_limit,
  displaced_minimum,
  leaked_lease,
  unadopted_claim,
  uncaused_suspension,
};

/// Indexed by `ViolationKind`.
inline constexpr std::array<std::string_view, 13> violation_names = {
    "double_grant",       "stale_term",        "version_regression", "lost_admission",
    "unserved_minimum",   "slow_restore",      "unanswered_request", "overcommit",
    "link_limit",         "displaced_minimum", "leaked_lease",       "unadopted_claim",
    "uncaused_suspension"};

/// Why an event that would be a violation is not counted as one. docs/report.md defines these.
enum class Exemption : std::uint8_t {
  no_quorum,
  no_term,
  no_valid_token,
  idle_short_interruption,
  idle_link_removed,
  delayed_map,
  failed_replacement,
  preemption,
  unobserved_preemption,
  cpu_late_map,
  unrecorded_users,
  release_after_map,
  no_replica_path,
  no_registry,
  backhaul_preemption,
  takeover_map,
  undated_crash,
  inherited_grant,
  immaterial_beam,
  entry_hysteresis,
  unrecorded_move,
  cancelled_move,
  late_booking_exit,
};

/// Indexed by `Exemption`.
inline constexpr std::array<std::string_view, 23> exemption_names = {"no_quorum",
                                                                     "no_term",
                                                                     "no_valid_token",
                                                                     "idle_short_interruption",
                                                                     "idle_link_removed",
                                                                     "delayed_map",
                                                                     "failed_replacement",
                                                                     "preemption",
                                                                     "unobserved_preemption",
                                                                     "cpu_late_map",
                                                                     "unrecorded_users",
                                                                     "release_after_map",
                                                                     "no_replica_path",
                                                                     "no_registry",
                                                                     "backhaul_preemption",
                                                                     "takeover_map",
                                                                     "undated_crash",
                                                                     "inherited_grant",
                                                                     "immaterial_beam",
                                                                     "entry_hysteresis",
                                                                     "unrecorded_move",
                                                                     "cancelled_move",
                                                                     "late_booking_exit"};

struct Violation {
  Time time{};
  std::optional<UserId> user;
  std::optional<AccessNodeId> access_node;
  std::string explanation;

  auto operator<=>(const Violation&) const = default;
};

/// Counts violations and keeps the earliest of each kind, whatever the order of insertion.
class ViolationLog {
 public:
  static constexpr std::size_t max_example_count = 5;

  void add_violation(ViolationKind kind, Violation violation);
  void add_exemption(Exemption exemption) { ++exemption_counts_[to_index(exemption)]; }
  void merge_log(const ViolationLog& other);

  std::uint64_t get_count(ViolationKind kind) const { return counts_[to_index(kind)]; }
  std::uint64_t get_count(Exemption exemption) const {
    return exemption_counts_[to_index(exemption)];
  }
  std::uint64_t get_total_count() const;
  const std::set<Violation>& get_examples(ViolationKind kind) const {
    return examples_[to_index(kind)];
  }

 private:
  std::array<std::uint64_t, violation_names.size()> counts_{};
  std::array<std::uint64_t, exemption_names.size()> exemption_counts_{};
  std::array<std::set<Violation>, violation_names.size()> examples_;
};

}  // namespace skylease::checker
