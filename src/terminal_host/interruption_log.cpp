#include "terminal_host/interruption_log.hpp"

#include <algorithm>
#include <limits>

#include "customer/read_lease.hpp"
#include "protocol/messages.pb.h"

namespace skylease::terminal_host {
namespace {

using customer::OutageCause;

/// Exceeds the interval at which a terminal is metered.
constexpr Epoch retention_epochs = 2min / epoch_duration;
constexpr Epoch min_stall_epochs = 3;

void add_interruption(std::vector<Interruption>& interruptions, Interruption added) {
  if (added.start_epoch >= added.end_epoch) return;
  std::erase_if(interruptions, [&](const Interruption& other) {
    return other.end_epoch < added.start_epoch - retention_epochs;
  });
  if (Interruption* const last = interruptions.empty() ? nullptr : &interruptions.back();
      last && last->cause == added.cause && last->end_epoch >= added.start_epoch) {
    last->end_epoch = std::max(last->end_epoch, added.end_epoch);
  } else {
    interruptions.push_back(added);
  }
}

}  // namespace

OutageCause InterruptionLog::find_silence_cause(Epoch epoch) const {
  const bool has_stalled = std::ranges::any_of(stalls_, [&](const Interruption& stall) {
    return stall.start_epoch <= epoch + 1 && epoch < stall.end_epoch;
  });
  return has_stalled ? OutageCause::missed_grant_map : OutageCause::access_node_failure;
}

void InterruptionLog::add_map(AccessNodeId node, const wire::GrantMap& map, Time now) {
  add_tick(get_epoch(now));
  const Epoch epoch = map.epoch();
  NodeLog& log = nodes_.try_emplace(node, NodeLog{epoch}).first->second;
  // A node without links sends no maps either, but then no grant is affected.
  if (const Epoch previous_epoch = std::exchange(log.last_map_epoch, epoch);
      epoch > previous_epoch + 1) {
    const bool has_skipped = epoch > previous_epoch + 1 + map.withheld_map_count();
    add_interruption(log.interruptions, {previous_epoch, epoch,
                                         has_skipped ? find_silence_cause(previous_epoch)
                                                     : OutageCause::missed_grant_map});
  }
  if (map.no_gateway()) {
    const Time contact_time = Time(map.sent_us()) - map.interruption_age_ms() * 1ms;
    add_interruption(log.interruptions,
                     {get_epoch(contact_time) + 1, epoch, OutageCause::gateway_loss});
  } else {
    add_interruption(log.interruptions,
                     {epoch, get_epoch(now - 1us) + 1, OutageCause::missed_grant_map});
  }
}

void InterruptionLog::add_tick(Epoch epoch) {
  const Epoch previous_epoch = std::exchange(last_tick_epoch_, epoch).value_or(epoch);
  if (epoch - previous_epoch >= min_stall_epochs)
    add_interruption(stalls_, {previous_epoch, epoch + 1, OutageCause::platform_down});
}

void InterruptionLog::add_lease_lapse(Epoch epoch) {
  add_interruption(lease_lapses_,
                   {epoch - customer::max_lease_overlap / epoch_duration - 1, epoch + 1});
}

void InterruptionLog::list_interruptions(AccessNodeId node, Epoch epoch, bool assumes_renewal,
                                         std::vector<Interruption>& interruptions) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  const NodeLog& log = found->second;
  std::ranges::copy_if(log.interruptions, std::back_inserter(interruptions),
                       [&](const Interruption& other) { return other.end_epoch > epoch; });
  if (assumes_renewal) return;
  interruptions.push_back({log.last_map_epoch, std::numeric_limits<Epoch>::max(),
                           find_silence_cause(log.last_map_epoch)});
}

}  // namespace skylease::terminal_host
