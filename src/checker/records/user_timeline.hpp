#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <vector>

#include "checker/ground_truth/user_channel.hpp"
#include "checker/promises/exemptions.hpp"
#include "checker/records/admission_history.hpp"
#include "checker/records/booked_ranks.hpp"
#include "checker/records/host_records.hpp"

namespace skylease::checker {

inline BeamId get_beam(const GrantRecord& grant) { return {grant.access_node, grant.beam}; }
inline bool is_copy(const GrantRecord& grant) { return grant.origin == GrantOrigin::protection; }

struct GrantSpan {
  const GrantRecord* grant = nullptr;
  EpochSpan epochs;
};

/// Consecutive epochs with one non-empty set of working grants, and the same minimum.
struct ServiceSpan {
  EpochSpan epochs;
  boost::container::small_vector<const GrantRecord*, 3> grants;
  std::int64_t rate_bps = 0;
  /// The link whose protection copy carries the traffic, because the other grants do not suffice.
  std::optional<AccessNodeId> serving_copy;

  /// Sets `rate_bps` and `serving_copy`. A copy repeats the bits of the other grants, so its rate
  /// adds neither to theirs nor to another copy's.
  void compute_rate(std::uint32_t min_rate_bps);
  /// `grant` is one of `grants`.
  bool carries_traffic(const GrantRecord& grant) const {
    return is_copy(grant) ? serving_copy == grant.access_node : !serving_copy;
  }
};

/// Consecutive epochs at whose start the user offered one positive rate.
struct DemandSpan {
  EpochSpan epochs;
  std::int64_t rate_bps = 0;
};

/// Consecutive epochs in which the working grants can carry one rate on the uplink.
struct UplinkSpan {
  EpochSpan epochs;
  std::int64_t rate_bps = 0;  ///< Above the user's minimum and demand, it is only a lower bound.
};

/// Returns the lowest CQI at which the units of `grant` carry its rate.
std::optional<Cqi> find_modulation(const Network& network, const GrantRecord& grant);

/// One user's rows joined with the true channel. Every check and measure of a user reads this.
struct UserTimeline {
  /// Valid until `visibility` is used for another user.
  UserTimeline(const RunContext& context, Visibility& visibility, UserId id, UserRecords records);

  /// True if the user has a minimum at any time.
  bool has_minimum() const { return admission.terms.highest_min_rate_bps > 0; }
  /// True unless an answer has marked the minimum as `unprotected`.
  bool is_protected() const {
    return std::ranges::count(records.admissions, AdmissionReason::unprotected,
                              &AdmissionRecord::reason) == 0;
  }
  std::uint32_t get_min_rate_bps(Epoch epoch) const {
    return admission.terms.owed_rates_bps.get_value(epoch);
  }
  /// Returns the working grants of `epoch`.
  std::span<const GrantRecord* const> get_working_grants(Epoch epoch) const;
  /// Returns the epochs of `range` in which non-empty `grant` would work if the user held it, and
  /// would carry its share of an uplink minimum.
  EpochSet get_supported_epochs(const GrantRecord& grant, EpochSpan range) const;
  bool is_supported(const GrantRecord& grant, Epoch epoch) const {
    return !get_supported_epochs(grant, {epoch, epoch + 1}).is_empty();
  }

  const RunContext& context;
  UserId id;
  UserProfile profile;
  UserRecords records;
  UserChannel channel;
  BookedRanks bookings;
  AdmissionHistory admission;
  std::vector<DemandSpan> demand;
  std::vector<DemandSpan> uplink_demand;
  std::vector<ServiceSpan> service;
  std::vector<UplinkSpan> uplink_service;    ///< Empty without an uplink minimum or demand.
  std::vector<GrantSpan> interfered_grants;  ///< Held grants that interference alone made fail.

  EpochSet admitted;
  EpochSet guaranteed;  ///< The admitted epochs in which a minimum is owed.
  EpochSet suspended;   ///< The admitted epochs that start under a suspension notice.
  /// The admitted epochs in which the user needs service, for a minimum or for demand.
  EpochSet active;
  EpochSet working;    ///< With any working grant.
  EpochSet served;     ///< With working grants that carry the minimum in both directions.
  EpochSet usable;     ///< With any usable access node.
  EpochSet connected;  ///< With a usable access node that no partial cut isolates.
  Exemptions exemptions;
  EpochSet enforced;  ///< The usable epochs in which no exemption stops the clocks.
};

}  // namespace skylease::checker
