#pragma once

#include <limits>

#include "core/host_instances.hpp"
#include "usage/usage_store.hpp"

namespace skylease::usage {

inline constexpr Epoch never = std::numeric_limits<Epoch>::max();

/// The epochs [start, end).
struct EpochRange {
  Epoch start = 0;
  Epoch end = 0;

  EpochRange clip_to(EpochRange bounds) const {
    return {std::max(start, bounds.start), std::min(end, bounds.end)};
  }
  bool is_empty() const { return start >= end; }
};

struct Downtime {
  EpochRange epochs;
  std::uint32_t instance_index = 0;
  /// A record of that instance that ends after this epoch shows that it was still running.
  Epoch refutation_epoch = never;
  bool is_start_inferred = false;  ///< From the absence of later records.

  /// Returns its part of `owed`. An admission shows that the host ran, as a record does.
  EpochRange clip_to_minimum(EpochRange owed) const;
  bool is_refuted_by(const wire::UsageRecord& service) const {
    return get_assigned_index(service.assignment()) == instance_index &&
           service.start_epoch() < epochs.end && service.end_epoch() > refutation_epoch;
  }
};

/// Which assignment of a terminal host had the duty when, and when the host did not serve.
class HostTimeline {
 public:
  /// The arguments are results of `UsageStore::read_host_records` and `read_recoveries`.
  HostTimeline(Records records, const Records& recoveries);

  /// Returns the first epoch of a higher assignment.
  Epoch find_supersession(Assignment assignment) const;
  /// Returns the first epoch of a tenure that began after `epoch`.
  Epoch find_next_tenure(Epoch epoch) const;
  /// Returns whether that tenure can have minimums without a record yet in `current_epoch`.
  bool is_next_tenure_unreported(Epoch epoch, Epoch current_epoch) const;
  const std::vector<Downtime>& get_downtimes() const { return downtimes_; }

 private:
  struct Tenure {
    Epoch first_epoch = 0;
    Assignment assignment = 0;
    Epoch reported_epoch = 0;
  };

  /// Adds the parts of `epochs` in which the instance had the duty.
  void add_downtime(EpochRange epochs, std::uint32_t instance_index, bool is_start_inferred);

  std::vector<Tenure> tenures_;  ///< Ascending in both members.
  std::vector<Downtime> downtimes_;
};

}  // namespace skylease::usage
