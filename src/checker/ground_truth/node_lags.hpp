#pragma once

#include <tbb/collaborative_call_once.h>

#include <map>

#include "checker/containers/interval_set.hpp"
#include "history/run_history.hpp"

namespace skylease::checker {

/// When access nodes and terminal hosts ran late, by their own records. The history is read on
/// first use, which most runs never reach. Thread-safe.
class NodeLags {
 public:
  /// `history` must outlive the object.
  explicit NodeLags(const RunHistory& history) : history_(history) {}

  /// Whether `node` had a significant lag during `times`.
  bool was_late(NodeAddress node, TimeSpan times) const;
  /// Whether it had a lag that no link survives, and that is therefore a failure.
  bool was_stopped(NodeAddress node, TimeSpan times) const;
  /// Returns when it had a lag of either kind.
  TimeSet get_lag_times(NodeAddress node) const;

 private:
  struct Lags {
    TimeSet late_times;
    TimeSet stopped_times;
  };

  const Lags* find_lags(NodeAddress node) const;

  const RunHistory& history_;
  mutable tbb::collaborative_once_flag is_loaded_;
  mutable std::map<NodeAddress, Lags> lags_by_node_;
};

}  // namespace skylease::checker
