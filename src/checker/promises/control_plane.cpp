#include "checker/promises/control_plane.hpp"

#include <fmt/format.h>

#include <boost/container/flat_map.hpp>
#include <mutex>
#include <utility>

#include "checker/parallel.hpp"
#include "history/history_reader.hpp"

namespace skylease::checker {
namespace {

/// A leader plans an epoch less than this long before its start.
constexpr Duration max_planning_lead = 3 * epoch_duration;

struct TermHistory {
  std::optional<NodeAddress> leader;
  Time first_fence = infinite_time;  ///< When any access node first accepted the term.
  Time first_plan = infinite_time;
  Time last_plan = Time::min();
  std::optional<Epoch> last_planned_epoch;
};

using RegionHistory = std::map<Term, TermHistory>;

struct LeaderFailure {
  TimeSpan times;
  bool is_kill = false;  ///< The term cannot continue after it.
};

/// Returns the failures of the leader of `term`, from the start of the term.
std::vector<LeaderFailure> list_leader_failures(const RunContext& context, const Region& region,
                                                const TermHistory& term) {
  std::vector<LeaderFailure> failures;
  if (term.leader) {
    for (const FaultRecord* fault : context.connectivity.get_faults(*term.leader)) {
      if (is_failure(*fault) && fault->start >= term.first_fence)
        failures.push_back({{fault->start, fault->end}, fault->action == "kill"});
    }
  } else if (term.first_plan != infinite_time) {
    // A power loss or an empty disk removed the leader's rows. A replaced machine's kill can be
    // recorded from the start of the run, so the last plan is then the best estimate of the failure
    // time.
    for (const ControllerId replica : region.replicas) {
      for (const FaultRecord* fault : context.connectivity.get_faults(to_address(replica))) {
        if (fault->action == "kill" && fault->start <= term.last_plan + max_planning_lead &&
            fault->end > term.last_plan) {
          failures.push_back(
              {{std::max(fault->start, term.last_plan - epoch_duration), fault->end}, true});
        }
      }
    }
  }
  return failures;
}

/// Whether `failure` ended the plans of `term`, and the region then had a quorum for 2 s.
bool is_failover_overdue(const RunContext& context, std::size_t region_index,
                         const TermHistory& term, const LeaderFailure& failure) {
  const Time start = failure.times.start;
  const Time end = failure.is_kill ? infinite_time : failure.times.end;
  const TimeSet quorum_times = to_times(context.epochs) - context.no_quorum_times[region_index];
  return TimeSpan{start - restore_timeout, start + restore_timeout}.contains(term.last_plan) &&
         (quorum_times & TimeSpan{start, end}).find_run(term.last_plan, restore_timeout);
}

/// Returns the time from the failure of the leader of `term` to a successor's first accepted plan,
/// or `infinite_time` if that is overdue at the end of the run.
std::optional<Duration> find_failover_time(const RunContext& context, std::size_t region_index,
                                           RegionHistory::const_iterator term,
                                           RegionHistory::const_iterator end) {
  Time successor_plan = infinite_time;
  for (auto later = std::next(term); later != end; ++later) {
    successor_plan = std::min(successor_plan, later->second.first_plan);
  }
  const TermHistory& failed = term->second;
  for (const LeaderFailure& failure :
       list_leader_failures(context, context.network.regions[region_index], failed)) {
    const TimeSpan failover = {failure.times.start, successor_plan};
    if (successor_plan == infinite_time) {
      if (is_failover_overdue(context, region_index, failed, failure)) return infinite_time;
    } else if (!failover.is_empty() &&
               (failure.is_kill || failure.times.end >= successor_plan - restore_timeout) &&
               !context.no_quorum_times[region_index].overlaps_span(failover)) {
      return failover.get_length();
    }
  }
  return std::nullopt;
}

class ControlPlaneScan {
 public:
  ControlPlaneScan(const RunContext& context, ViolationLog& log)
      : context_(context),
        log_(log),
        result_{AcceptedTerms(context.network.get_access_node_count())},
        regions_(context.network.regions.size()) {
    result_.measures.max_compute_time_by_epoch = EpochVector<Duration>(context.epochs);
  }

  /// Thread-safe. Call for the files of one node in the order of its incarnations.
  void scan_file(const RecordFile& file, bool is_last_incarnation) {
    const HistoryReader reader(file);
    std::map<std::pair<AccessNodeId, RegionId>, TimeSpan> plan_times;
    // The files of a crashed segment outlast its checkpoint, whose network lacks later changes.
    const auto is_known = [&](std::string_view name, std::size_t index, std::size_t count,
                              Time time) {
      if (index >= count && time <= context_.history.summary.end)
        reader.throw_input_error(fmt::format("{} {} does not exist", name, index));
      return index < count;
    };
    visit_rows_with_lock<PlanRecord>(reader, [&](const PlanRecord& plan) {
      if (!is_known("region", to_index(plan.region), regions_.size(), plan.time) ||
          !is_known("access node", to_index(plan.access_node),
                    context_.network.get_access_node_count(), plan.time))
        return;
      add_plan(plan);
      if (plan.result != PlanResult::accepted) return;
      plan_times.try_emplace({plan.access_node, plan.region}, TimeSpan{plan.time, plan.time})
          .first->second.end = plan.time;
    });
    for (const auto& [key, times] : plan_times)
      add_fenced_times(key.first, key.second, times, is_last_incarnation);
    visit_rows_with_lock<EpochRecord>(reader, [&](const EpochRecord& pass) {
      if (is_known("region", to_index(pass.region), regions_.size(), get_epoch_start(pass.epoch)))
        add_planning_pass(file.node, pass);
    });
  }

  ControlPlane take_result() {
    for (std::size_t index = 0; index < regions_.size(); ++index) {
      const RegionHistory& terms = regions_[index];
      for (auto term = terms.begin(); term != terms.end(); ++term) {
        if (const auto time = find_failover_time(context_, index, term, terms.end())) {
          result_.measures.failover_times.add_sample(*time);
        }
      }
    }
    return std::move(result_);
  }

 private:
  /// Holds `mutex_` for the calls of `visit`, but not while it reads and decodes the rows.
  template <typename Record>
  void visit_rows_with_lock(const HistoryReader& reader, const auto& visit) {
    std::vector<Record> rows;
    const auto flush_rows = [&] {
      const std::scoped_lock lock(mutex_);
      std::ranges::for_each(rows, visit);
      rows.clear();
    };
    reader.visit_rows<Record>([&](const Record& row) {
      rows.push_back(row);
      if (rows.size() == history::max_block_rows) flush_rows();
    });
    flush_rows();
  }

  /// No row marks the end of an incarnation, so only the last one is known to outlast its plans.
  void add_fenced_times(AccessNodeId node, RegionId region, TimeSpan plan_times,
                        bool is_last_incarnation) {
    if (is_last_incarnation) {
      const auto kill = context_.connectivity.get_fault_times(to_address(node), "kill")
                            .find_next_span(plan_times.end);
      plan_times.end = kill ? std::max(kill->start, plan_times.end) : infinite_time;
    }
    const std::scoped_lock lock(mutex_);
    result_.terms.add_fenced_times(node, region, plan_times);
  }

  void add_plan(const PlanRecord& plan) {
    result_.measures.stale_plans_rejected += plan.result == PlanResult::stale_term;
    if (plan.result != PlanResult::accepted) return;
    TermHistory& term = regions_[to_index(plan.region)][plan.term];
    term.first_fence = std::min(term.first_fence, plan.time);
    if (plan.sequence > 0) {
      term.first_plan = std::min(term.first_plan, plan.time);
      term.last_plan = std::max(term.last_plan, plan.time);
    }
    const Term highest_term = result_.terms.add_accepted_plan(plan);
    if (plan.term >= highest_term) return;
    log_.add_violation(
        ViolationKind::stale_term,
        {plan.time, std::nullopt, plan.access_node,
         fmt::format("accepted plan {} of region {} under term {} after term {}", plan.sequence,
                     to_index(plan.region), plan.term, highest_term)});
  }

  std::uint64_t count_missed_epochs(NodeAddress leader, const EpochRecord& pass,
                                    Epoch previous_epoch) const {
    const TimeSpan planning_times = {get_epoch_start(previous_epoch) - max_planning_lead,
                                     get_epoch_start(pass.epoch)};
    for (const FaultRecord* fault : context_.connectivity.get_faults(leader)) {
      if (is_failure(*fault) && !planning_times.clip_to({fault->start, fault->end}).is_empty()) {
        return 0;
      }
    }
    const Epoch skipped_count = pass.epoch - previous_epoch - 1 - pass.settling_epochs;
    return std::max<Epoch>(skipped_count, pass.missed);
  }

  void add_planning_pass(NodeAddress leader, const EpochRecord& pass) {
    TermHistory& term = regions_[to_index(pass.region)][pass.term];
    term.leader = leader;
    const Epoch previous_epoch =
        std::exchange(term.last_planned_epoch, pass.epoch).value_or(pass.epoch - 1);
    if (!context_.epochs.contains(pass.epoch)) return;
    ControlPlaneMeasures& measures = result_.measures;
    Duration& longest = measures.max_compute_time_by_epoch[pass.epoch];
    longest = std::max(longest, Duration(pass.compute_us));
    if (!context_.measured_epochs.contains(pass.epoch)) return;
    measures.missed_epochs += count_missed_epochs(leader, pass, previous_epoch);
    measures.deferred_user_epochs += pass.deferred_count;
    measures.settling_epochs +=
        std::min<Epoch>(pass.settling_epochs, pass.epoch - context_.measured_epochs.start);
    measures.compute_times.add_sample(Duration(pass.compute_us));
  }

  const RunContext& context_;
  std::mutex mutex_;  ///< Guards the following members.
  ViolationLog& log_;
  ControlPlane result_;
  std::vector<RegionHistory> regions_;
};

}  // namespace

Term AcceptedTerms::add_accepted_plan(const PlanRecord& plan) {
  const Term highest_term = get_highest_term(plan.access_node, plan.region, infinite_time);
  last_plan_times_[{plan.access_node, plan.region, plan.term}] = plan.time;
  if (plan.term > highest_term) first_plans_[to_index(plan.access_node)].push_back(plan);
  return highest_term;
}

Term AcceptedTerms::get_highest_term(AccessNodeId node, RegionId region, Time time) const {
  Term term = 0;
  for (const PlanRecord& plan : first_plans_[to_index(node)]) {
    if (plan.region == region && plan.time < time) term = plan.term;
  }
  return term;
}

bool AcceptedTerms::is_fenced(AccessNodeId node, RegionId region, Time time) const {
  const auto times = fenced_times_.find({node, region});
  return times != fenced_times_.end() && times->second.contains(time);
}

ControlPlane check_control_plane(const RunContext& context, Threading threading,
                                 ViolationLog& log) {
  boost::container::flat_map<NodeAddress, std::vector<const RecordFile*>> files_by_node;
  for (const RecordFile& file : context.history.files) {
    if (file.node.role != Role::terminal_host) files_by_node[file.node].push_back(&file);
  }
  ControlPlaneScan scan(context, log);
  run_batches(files_by_node.size(), 1, threading, [&](std::size_t index, std::size_t) {
    std::vector<const RecordFile*>& files = files_by_node.nth(index)->second;
    std::ranges::sort(files, {}, &RecordFile::incarnation);
    for (const RecordFile* file : files)
      scan.scan_file(*file, file->incarnation == files.back()->incarnation);
  });
  return scan.take_result();
}

}  // namespace skylease::checker
