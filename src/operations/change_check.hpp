// Tests a change of the network against the minimums and the bookings of a running cluster.
#pragma once

#include "controller/ledger.hpp"
#include "deployment/deployment.hpp"
#include "forecast/change_impact.hpp"
#include "operations/cluster_client.hpp"

namespace skylease::operations {

struct ClusterMinimums {
  std::vector<forecast::AdmittedMinimum> minimums;  ///< Without those that a booking covers.
  std::vector<BookedLoad> bookings;
  std::vector<std::string> problems;  ///< One for each part that could not be read.
};

/// Returns the ledger entries with a minimum. Adds a problem for each region without a leader.
std::map<UserId, LedgerEntry> read_ledgers(const ClusterClient& client, const Network& network,
                                           Epoch epoch, std::vector<std::string>& problems);

/// The result has no cell.
AdmissionLoad make_admission_load(const LedgerEntry& entry);

/// Reads the ledgers of all regions from their leaders, and from the registry the bookings that
/// have not ended by `change_epoch`.
ClusterMinimums read_minimums(const ClusterClient& client, const Deployment& deployment,
                              Epoch change_epoch);

}  // namespace skylease::operations
