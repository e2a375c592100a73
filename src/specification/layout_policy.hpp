// The layout changes that a running cluster makes by itself. See journal/growth.md.
#pragma once

#include <map>

#include "membership/layout.pb.h"
#include "scenario/scenario.hpp"

namespace skylease {

using LayoutAnswers = std::map<ControllerId, wire::LayoutAnswer>;

/// Returns how many users make a region split by itself, or nothing if it never does.
std::optional<std::uint32_t> get_split_user_count(const Tunables& tunables);

topology::HalfSpace decode_half_space(const wire::RegionBisection& bisection);

/// Returns the change that `answers` call for. `may_activate` says that all running machines know
/// the current layout, and `may_split` that all machines with controllers run. A replica of region
/// 0 is removed only once the registry's `registry_members`, by slot, have its successor too.
std::optional<LayoutChange> choose_layout_change(const Network& network,
                                                 const LayoutAnswers& answers, Time now,
                                                 bool may_activate, bool may_split,
                                                 std::span<const std::uint32_t> registry_members);

/// Returns the added replicas that may replace a member now. One waits while its machine has a
/// member of the same region that an earlier move takes away, so that no step is less tolerant of a
/// machine's loss than the moves in their order.
wire::ControllerList list_due_replacements(const Scenario& scenario, const Network& network,
                                           Time now);

/// Describes a move or split that has begun and not ended. `answers` covers all leaders, and is not
/// older than `answer_time`.
std::optional<std::string> find_unfinished_change(const Network& network,
                                                  const LayoutAnswers& answers, Time answer_time,
                                                  Time now);

}  // namespace skylease
