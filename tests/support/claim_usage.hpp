// Measures how much of a run's service came from claims instead of plans. Link skylease_history.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>

#include "history/history_reader.hpp"
#include "history/run_history.hpp"

namespace skylease {

struct ClaimUsage {
  /// How often a claim gave units to a link that had no planned ones in the epoch before.
  std::size_t claimed_link_count = 0;
  /// The longest time for which one user had claimed units and no planned ones.
  Duration max_unplanned_duration{};
};

inline ClaimUsage measure_claim_usage(const RunHistory& history) {
  using EpochSet = boost::icl::interval_set<Epoch>;
  struct Service {
    EpochSet planned;
    EpochSet claimed;
  };
  std::map<UserId, Service> users;
  std::map<std::pair<UserId, AccessNodeId>, Service> links;
  for (const RecordFile& file : history.files) {
    HistoryReader(file).visit_rows<GrantRecord>([&](const GrantRecord& row) {
      if (!row.adopted || row.units.unit_count == 0) return;
      const auto epochs = EpochSet::interval_type::right_open(row.start_epoch, row.end_epoch);
      for (Service* service : {&users[row.user], &links[{row.user, row.access_node}]}) {
        (row.origin == GrantOrigin::restore ? service->claimed : service->planned) += epochs;
      }
    });
  }
  ClaimUsage usage;
  for (const auto& [link, service] : links) {
    for (const auto& epochs : service.claimed) {
      usage.claimed_link_count += !boost::icl::contains(service.planned, epochs.lower() - 1);
    }
  }
  for (const auto& [user, service] : users) {
    for (const auto& epochs : service.claimed - service.planned) {
      usage.max_unplanned_duration = std::max<Duration>(
          usage.max_unplanned_duration, (epochs.upper() - epochs.lower()) * epoch_duration);
    }
  }
  return usage;
}

}  // namespace skylease
