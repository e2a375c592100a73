#pragma once

#include "registry/search_cluster.hpp"

namespace skylease {

using HostEpochs = std::set<std::pair<TerminalHostId, Epoch>>;

/// Customers with a minimum on every customer host, which no API call changes.
class ServiceProbe {
 public:
  /// Runs `cluster` until they are served.
  explicit ServiceProbe(SearchCluster& cluster);

  // These read the history, and so follow `SearchCluster::check_promises`.
  /// Returns the longest time in which no instance held grants for one of the minimums.
  /// It ignores the users of each host in that host's `omitted_epochs`.
  Duration find_longest_outage(const HostEpochs& omitted_epochs = {}) const;
  std::size_t count_takeovers() const;

 private:
  SearchCluster& cluster_;
  std::vector<UserId> users_;
  Epoch start_epoch_ = 0;
};

}  // namespace skylease
