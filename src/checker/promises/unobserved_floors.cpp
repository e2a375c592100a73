#include "checker/promises/unobserved_floors.hpp"

#include <boost/container/flat_map.hpp>

#include "history/history_reader.hpp"
#include "radio/link_budget.hpp"

namespace skylease::checker {
namespace {

/// A release, or a new session after a restart, reaches the access node within this time.
constexpr Duration resynchronization_time = 1s;

PartitionKey get_user_block(UserId user) { return to_index(user) / 4096; }
UserId get_user(const ObservationGap& gap) { return gap.rank.user; }

/// The key `std::nullopt` stands for all access nodes.
using GapsByNode = boost::container::flat_map<std::optional<AccessNodeId>, EpochSet>;

/// Returns the epochs from `start` until the terminal and the node agree again after `last`.
EpochSpan make_gap(const RunContext& context, Time start, Time last) {
  const Time run_end = get_epoch_start(context.epochs.end);
  return context.epochs.clip_to(
      {get_epoch(start), get_epoch(std::min(last, run_end) + resynchronization_time)});
}

/// Radio loss hides single maps, so the terminal must have recorded other units of the node.
void add_radio_loss_gaps(const UserTimeline& user, GapsByNode& gaps) {
  EpochSet lossy_epochs;
  for (const RelaySpec& relay : user.context.scenario.relay) {
    if (relay.radio_loss > 0) lossy_epochs.add_span(make_gap(user.context, relay.start, relay.end));
  }
  if (lossy_epochs.is_empty()) return;
  for (const GrantRecord& grant : user.records.grants) {
    if (grant.units.unit_count == 0) continue;
    gaps[grant.access_node] |=
        lossy_epochs & make_gap(user.context, grant.sent - resynchronization_time,
                                get_epoch_start(grant.end_epoch));
  }
}

GapsByNode find_gaps(const UserTimeline& user, const std::vector<LinkDrop>& drops) {
  const RunContext& context = user.context;
  GapsByNode gaps;
  const auto add_gap = [&](std::optional<AccessNodeId> node, Time time) {
    if (const EpochSpan gap = make_gap(context, time, time); !gap.is_empty())
      gaps[node].add_span(gap);
  };
  const NodeAddress host = to_address(context.network.get_terminal_host(user.id));
  for (const TimeSpan stop :
       to_times(context.epochs) - context.connectivity.get_running_times(host)) {
    // The floors of a silent host justify no preemption after 2 s.
    gaps[std::nullopt].add_span(
        make_gap(context, stop.start,
                 std::min(stop.end, stop.start + restore_timeout - resynchronization_time)));
    add_gap(std::nullopt, stop.end);
  }
  for (const EpochSpan usable : user.usable) add_gap(std::nullopt, get_epoch_start(usable.end));
  for (const LinkDrop& drop : drops) add_gap(drop.access_node, drop.time);
  for (const LinkRecord& link : user.records.links) {
    if (link.end_reason == LinkEndReason::none || link.end_reason == LinkEndReason::removed)
      continue;
    // The floors of a node that was paused or cut off return with it.
    const auto operation =
        context.operating_times[to_index(link.access_node)].find_next_span(link.end);
    if (operation) add_gap(link.access_node, std::max(link.end, operation->start));
  }
  add_radio_loss_gaps(user, gaps);
  return gaps;
}

}  // namespace

void add_observation_gaps(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                          ObservationGapStore::Writer& writer) {
  EpochSet entitled;
  for (const TimeSpan admitted : user.admission.admitted_times)
    entitled.add_span(make_gap(user.context, admitted.start, admitted.end));
  for (const auto& [node, gap_epochs] : find_gaps(user, drops)) {
    for (const EpochSpan epochs : gap_epochs& entitled) {
      for (const RankSpan& ranked : find_overlapping(user.admission.ranks, epochs)) {
        writer.add_row(get_user_block(user.id),
                       {epochs.clip_to(ranked.epochs), ranked.rank,
                        user.admission.terms.held_rates_bps.get_value(epochs.start), node});
      }
    }
  }
}

void UnobservedFloors::load_window(AccessNodeId node, Epoch epoch) {
  const PartitionKey key = get_window_key(node, epoch);
  if (std::exchange(window_key_, key) == key) return;
  window_rows_.clear();
  for (const RecordFile& file : context_.history.files) {
    if (file.node != to_address(node)) continue;
    HistoryReader(file).visit_rows<FloorRecord>([&](const FloorRecord& row) {
      if (get_window(epoch).contains(row.epoch)) window_rows_.push_back(row);
    });
  }
  std::ranges::stable_sort(window_rows_, {}, &FloorRecord::epoch);
}

const ObservationGap* UnobservedFloors::find_gap(UserId user, AccessNodeId node, Epoch epoch) {
  const auto [block, is_new] = gaps_by_block_.try_emplace(get_user_block(user));
  if (is_new) std::ranges::sort(block->second = gaps_.read_rows(block->first), {}, get_user);
  for (const ObservationGap& gap : std::ranges::equal_range(block->second, user, {}, get_user)) {
    if (gap.epochs.contains(epoch) && gap.node.value_or(node) == node) return &gap;
  }
  return nullptr;
}

std::vector<HeldUnits> UnobservedFloors::list_floors(BeamId beam, Epoch epoch) {
  load_window(beam.node, epoch);
  std::vector<HeldUnits> floors;
  for (const FloorRecord& row :
       std::ranges::equal_range(window_rows_, epoch, {}, &FloorRecord::epoch)) {
    if (row.beam != beam.index || row.cqi == 0 || row.cqi > max_cqi) continue;
    const ObservationGap* gap = find_gap(row.user, beam.node, epoch);
    if (!gap) continue;
    Rank rank = gap->rank;
    if (row.is_first_unit) rank.priority = first_unit_priority;
    const std::uint32_t max_units =
        row.is_first_unit ? 1
                          : get_required_units(gap->min_rate_bps, row.cqi,
                                               context_.network.get_bandwidth(beam.node));
    floors.push_back({{epoch, epoch + 1},
                      rank,
                      beam,
                      static_cast<int>(std::min<std::uint32_t>(row.unit_count, max_units))});
  }
  return floors;
}

std::vector<UserId> UnobservedFloors::list_first_unit_users(BeamId beam, Epoch epoch) {
  load_window(beam.node, epoch);
  std::vector<UserId> users;
  for (const FloorRecord& row :
       std::ranges::equal_range(window_rows_, epoch, {}, &FloorRecord::epoch)) {
    if (row.beam == beam.index && row.is_first_unit) users.push_back(row.user);
  }
  std::ranges::sort(users);
  return users;
}

}  // namespace skylease::checker
