#include "checker/findings.hpp"

#include <atomic>
#include <mutex>

#include "checker/parallel.hpp"
#include "checker/promises/admitted_loads.hpp"
#include "checker/promises/backhaul_checks.hpp"
#include "checker/promises/deadline_checks.hpp"
#include "checker/promises/displacement_checks.hpp"
#include "checker/promises/double_grants.hpp"
#include "checker/promises/grant_checks.hpp"
#include "checker/promises/granted_terms.hpp"
#include "checker/promises/lease_checks.hpp"
#include "checker/promises/ledger_audit.hpp"
#include "checker/promises/minimum_checks.hpp"
#include "checker/promises/rank_checks.hpp"
#include "checker/promises/suspension_checks.hpp"
#include "checker/promises/takeover_checks.hpp"

namespace skylease::checker {
namespace {

/// Bounds the temporary files, which hold the rows of these hosts. All threads share their users.
constexpr std::size_t max_loaded_hosts = 8;

/// The users of a town alternate between its tiles, and in a long run `Visibility` holds only a
/// few.
std::vector<std::pair<TileId, UserId>> sort_by_tile(const RunContext& context, UserSpan users) {
  std::vector<std::pair<TileId, UserId>> sorted;
  for (std::uint32_t index = users.start; index < users.end; ++index) {
    const auto id = to_id<UserId>(index);
    sorted.emplace_back(get_tile(context.world.get_position(id, context.epochs.start)), id);
  }
  std::ranges::sort(sorted);
  return sorted;
}

std::vector<TileId> list_fixed_tiles(const World& world,
                                     std::span<const std::pair<TileId, UserId>> sorted_users) {
  std::vector<TileId> tiles;
  for (const auto& [tile, id] : sorted_users) {
    if ((tiles.empty() || tiles.back() != tile) && !world.get_user(id).is_moving)
      tiles.push_back(tile);
  }
  return tiles;
}

/// Analyzes the users in batches, then applies the checks that compare users.
class RunAnalysis {
 public:
  RunAnalysis(const RunContext& context, Threading threading)
      : context_(context),
        threading_(threading),
        ledgers_(context),
        findings_{.service = ServiceMeasures(context)},
        control_plane_(check_control_plane(context, threading, findings_.violations)) {}

  Findings take_findings() {
    analyze_hosts();
    std::exchange(admitted_loads_, {})
        .check_capacity(context_.network, threading_, findings_.violations);
    compare_holdings();
    check_backhaul(context_, findings_.violations);
    granted_terms_.check_terms(control_plane_.terms, findings_.violations);
    findings_.service.unserved_users_at_end +=
        check_shortfalls(context_, needed_units_, held_units_, std::move(shortfalls_), threading_,
                         findings_.violations);
    check_displacements(context_, needed_units_, held_units_, observation_gaps_,
                        std::move(displacements_), threading_, findings_.violations);
    suspensions_.check_causes(context_, threading_, findings_.violations);
    findings_.unrecorded_access_nodes = find_unrecorded_access_nodes();
    findings_.audited_region_count = ledgers_.get_region_count();
    findings_.control_plane = std::move(control_plane_.measures);
    return std::move(findings_);
  }

 private:
  void analyze_hosts() {
    const std::size_t host_count = context_.host_files.size();
    std::atomic<std::size_t> next_host = 0;
    run_batches(std::min(host_count, max_loaded_hosts), 1, threading_,
                [&](std::size_t, std::size_t) {
                  for (std::size_t host = next_host++; host < host_count; host = next_host++) {
                    analyze_host(to_id<TerminalHostId>(host));
                  }
                });
  }

  void analyze_host(TerminalHostId id) {
    if (context_.is_unrecorded(id)) return;
    const UserSpan users = get_issued_users(context_.network, context_.world, to_index(id));
    const HostHistory host(context_, id, users);
    run_user_batches(context_, users, threading_,
                     [&](UserSpan batch) { analyze_users(host, batch); });
    for (const HostRecords& instance : host.get_instances()) add_lags(instance.get_reader());
  }

  void add_lags(const HistoryReader& reader) {
    const std::scoped_lock lock(mutex_);
    reader.visit_rows<GeneratorLagRecord>([&](const GeneratorLagRecord& row) {
      if (context_.measured_epochs.contains(get_epoch(row.time))) {
        findings_.generator_lags.add_sample(row.lag);
      } else if (context_.epochs.contains(get_epoch(row.time))) {
        findings_.warmup_generator_lags.add_sample(row.lag);
      }
    });
  }

  void analyze_users(const HostHistory& host, UserSpan users) {
    HostCursor cursor(host);
    const auto sorted_users = sort_by_tile(context_, users);
    Visibility visibility(context_, list_fixed_tiles(context_.world, sorted_users));
    UnitHoldings::Writer holdings(holdings_);
    NeededUnitStore::Writer needed_units(needed_units_);
    HeldUnitStore::Writer held_units(held_units_);
    ObservationGapStore::Writer observation_gaps(observation_gaps_);
    ServiceMeasures service(context_);
    ViolationLog violations;
    GrantedTerms granted_terms;
    AdmittedLoads admitted_loads;
    Suspensions suspensions;
    std::vector<Shortfall> shortfalls;
    std::vector<Displacement> displacements;
    for (const auto& [tile, id] : sorted_users) {
      const UserTimeline user(context_, visibility, id, cursor.read_user_records(id));
      const std::vector<LinkDrop> drops = find_link_drops(user);
      check_grants(user, visibility, cursor.get_tenure_records(), control_plane_.terms, violations);
      check_takeovers(context_, cursor.get_tenure_records(), violations);
      check_deadlines(user, drops, violations);
      check_leases(user, violations);
      check_ranks(user, violations);
      admitted_loads.add_user(user);
      suspensions.add_user(user, drops);
      if (!is_unrecorded(id)) ledgers_.check_user(user, violations);
      collect_shortfall(user, drops, shortfalls);
      collect_displacements(user, displacements, violations);
      add_needed_units(user, needed_units);
      add_held_units(user, drops, held_units);
      add_observation_gaps(user, drops, observation_gaps);
      for (const TenureRecords& tenure : cursor.get_tenure_records()) {
        granted_terms.add_grants(tenure.records.grants);
        add_holdings(tenure.records.grants, holdings);
      }
      service.add_user(user, drops);
    }
    holdings.flush_rows();
    needed_units.flush_rows();
    held_units.flush_rows();
    observation_gaps.flush_rows();
    const std::scoped_lock lock(mutex_);
    findings_.violations.merge_log(violations);
    findings_.service.merge_measures(service);
    granted_terms_.merge_terms(granted_terms);
    admitted_loads_.merge_loads(std::move(admitted_loads));
    suspensions_.merge_suspensions(std::move(suspensions));
    std::ranges::move(shortfalls, std::back_inserter(shortfalls_));
    std::ranges::move(displacements, std::back_inserter(displacements_));
  }

  bool is_unrecorded(UserId user) const {
    return std::ranges::binary_search(context_.unrecorded_hosts,
                                      to_index(context_.network.get_terminal_host(user)));
  }

  void compare_holdings() {
    run_batches(context_.network.get_access_node_count(), 1, threading_,
                [&](std::size_t index, std::size_t) {
                  ViolationLog violations;
                  check_double_grants(holdings_, to_id<AccessNodeId>(index), violations);
                  const std::scoped_lock lock(mutex_);
                  findings_.violations.merge_log(violations);
                });
  }

  std::vector<AccessNodeId> find_unrecorded_access_nodes() const {
    std::vector<AccessNodeId> nodes;
    for (std::uint32_t index = 0; index < context_.network.get_access_node_count(); ++index) {
      const auto node = to_id<AccessNodeId>(index);
      // A node that is dead at a rotation has no file in the new segment, but its grants can last.
      const TimeSet unrecorded = find_unrecorded_times(context_, node) &
                                 context_.connectivity.get_running_times(to_address(node));
      if (has_granted_units(node, get_contained_epochs(unrecorded) & context_.epochs))
        nodes.push_back(node);
    }
    return nodes;
  }

  bool has_granted_units(AccessNodeId node, const EpochSet& epochs) const {
    return !epochs.is_empty() &&
           std::ranges::any_of(list_window_keys(holdings_, node), [&](PartitionKey key) {
             return std::ranges::any_of(holdings_.read_rows(key), [&](const Holding& row) {
               return epochs.overlaps_span({row.start_epoch, row.get_end_epoch()});
             });
           });
  }

  const RunContext& context_;
  Threading threading_;
  LedgerAudit ledgers_;
  UnitHoldings holdings_;
  NeededUnitStore needed_units_;
  HeldUnitStore held_units_;
  ObservationGapStore observation_gaps_;
  std::mutex mutex_;  ///< Guards the next six members.
  AdmittedLoads admitted_loads_;
  Suspensions suspensions_;
  GrantedTerms granted_terms_;
  std::vector<Shortfall> shortfalls_;
  std::vector<Displacement> displacements_;
  Findings findings_;
  ControlPlane control_plane_;
};

}  // namespace

Findings analyze_run(const RunContext& context, Threading threading, BoundsMode bounds_mode) {
  std::optional<Findings> findings;
  std::optional<RunBounds> bounds;
  run_batches(2, 1, threading, [&](std::size_t task_index, std::size_t) {
    if (task_index == 1) {
      findings.emplace(RunAnalysis(context, threading).take_findings());
    } else if (bounds_mode == BoundsMode::computed) {
      bounds = compute_run_bounds(context, threading);
    }
  });
  if (bounds) bounds->measure_delivered_traffic(context, findings.value().service);
  findings.value().bounds = std::move(bounds);
  return std::move(findings.value());
}

}  // namespace skylease::checker
