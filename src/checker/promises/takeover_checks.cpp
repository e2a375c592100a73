#include "checker/promises/takeover_checks.hpp"

#include <fmt/format.h>

namespace skylease::checker {
namespace {

struct AssignedGrant {
  Assignment assignment = 0;
  const GrantRecord* row = nullptr;
};

/// `earlier` was sent no later than `later`, by the same access node, under another assignment.
void compare_grants(const RunContext& context, const AssignedGrant& earlier,
                    const AssignedGrant& later, ViolationLog& log) {
  const GrantRecord& first = *earlier.row;
  const GrantRecord& second = *later.row;
  const auto add_violation = [&](ViolationKind kind, std::string_view problem) {
    log.add_violation(
        kind, {second.sent, second.user, second.access_node,
               fmt::format("version {} under assignment {} {} version {} under assignment {}",
                           second.version, later.assignment, problem, first.version,
                           earlier.assignment)});
  };
  if (first.units.unit_count > 0 && second.units.unit_count > 0 &&
      second.start_epoch < first.end_epoch) {
    add_violation(ViolationKind::double_grant, "starts before the expiry of");
  }
  if (second.version <= first.version)
    add_violation(ViolationKind::version_regression, "was sent after");
  // An access node forgets assignments when it restarts.
  const auto is_restart = [&](const FaultRecord* fault) {
    return fault->action == "kill" && fault->start <= second.sent && fault->end >= first.sent;
  };
  if (later.assignment < earlier.assignment &&
      std::ranges::none_of(context.connectivity.get_faults(to_address(second.access_node)),
                           is_restart)) {
    add_violation(ViolationKind::stale_term, "was sent after");
  }
}

}  // namespace

void check_takeovers(const RunContext& context, std::span<const TenureRecords> tenures,
                     ViolationLog& log) {
  if (tenures.size() < 2) return;
  std::vector<AssignedGrant> grants;
  for (const auto& [assignment, records] : tenures) {
    for (const GrantRecord& row : records.grants) grants.push_back({assignment, &row});
  }
  std::ranges::stable_sort(grants, {}, [](const AssignedGrant& grant) {
    return std::tuple(grant.row->access_node, grant.row->sent, grant.row->end_epoch);
  });
  // For each assignment at the current node: the row sent last, and the one that expires last.
  std::map<Assignment, std::array<AssignedGrant, 2>> last_grants;
  std::optional<AccessNodeId> node;
  for (const AssignedGrant& grant : grants) {
    if (std::exchange(node, grant.row->access_node) != grant.row->access_node) last_grants.clear();
    for (const auto& [assignment, last] : last_grants) {
      if (assignment == grant.assignment) continue;
      compare_grants(context, last[0], grant, log);
      if (last[1].row != last[0].row) compare_grants(context, last[1], grant, log);
    }
    auto& [newest, longest] =
        last_grants.try_emplace(grant.assignment, std::array{grant, grant}).first->second;
    newest = grant;
    if (grant.row->units.unit_count > 0 && grant.row->end_epoch >= longest.row->end_epoch)
      longest = grant;
  }
}

}  // namespace skylease::checker
