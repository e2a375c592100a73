// What a run with shared CPUs owes beyond the checker's promises, none of which is waived.
#pragma once

#include <span>

#include "fault_search/scenario_check.hpp"
#include "history/run_history.hpp"
#include "scenario/scenario.hpp"
#include "simulator/cpu_group_spec.hpp"

namespace skylease::fault_search {

/// A scenario with this comment line must also pass `check_overload`.
inline constexpr std::string_view overload_line = "# overload";
/// Newcomers are admitted again this long after the last CPU group has ended.
inline constexpr Duration overload_recovery_duration = 5s;
/// The time that such a newcomer's admission may take.
inline constexpr Duration late_admission_duration = 2s;

/// Adds `low_availability` to `result` if minimums got under 99.99% without a fault or a fade, and
/// `unadmitted_after_overload` for the users that ask after the recovery and are never admitted.
void check_overload(const Scenario& scenario, std::span<const simulator::CpuGroupSpec> cpu_groups,
                    const RunHistory& history, CheckResult& result);

/// Adds `false_overload` for each refusal as `overloaded` that follows no fault and no period of
/// `cpu_groups`. With charged work, a large burst can also saturate a node's own CPU.
void check_absent_overload(std::span<const simulator::CpuGroupSpec> cpu_groups,
                           const RunHistory& history, CheckResult& result);

}  // namespace skylease::fault_search
