#include "checker/ground_truth/node_lags.hpp"

#include "core/host_instances.hpp"
#include "core/timing.hpp"
#include "history/history_reader.hpp"
#include "history/timer_lag.hpp"

namespace skylease::checker {

bool NodeLags::was_late(NodeAddress node, TimeSpan times) const {
  const Lags* lags = find_lags(node);
  return lags != nullptr && lags->late_times.overlaps_span(times);
}

bool NodeLags::was_stopped(NodeAddress node, TimeSpan times) const {
  const Lags* lags = find_lags(node);
  return lags != nullptr && lags->stopped_times.overlaps_span(times);
}

TimeSet NodeLags::get_lag_times(NodeAddress node) const {
  const Lags* lags = find_lags(node);
  if (lags == nullptr) return {};
  TimeSet times = lags->late_times;
  return times |= lags->stopped_times;
}

const NodeLags::Lags* NodeLags::find_lags(NodeAddress node) const {
  tbb::collaborative_call_once(is_loaded_, [&] {
    for (const RecordFile& file : history_.files) {
      HistoryReader(file).visit_rows<GeneratorLagRecord>([&](const GeneratorLagRecord& row) {
        if (row.lag < history::min_significant_lag) return;
        Lags& lags =
            lags_by_node_[get_instance_index(file.node) > 0 ? to_address(get_host_id(file.node))
                                                            : file.node];
        (row.lag > extended_map_timeout ? lags.stopped_times : lags.late_times)
            .add_span({row.time, row.time + row.lag});
      });
    }
  });
  const auto entry = lags_by_node_.find(node);
  return entry == lags_by_node_.end() ? nullptr : &entry->second;
}

}  // namespace skylease::checker
