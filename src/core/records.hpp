// The rows that nodes add to the history. docs/history.md describes the exported tables.
#pragma once

#include <cstdint>
#include <string>

#include "core/identifiers.hpp"
#include "core/resources.hpp"
#include "core/service.hpp"
#include "core/time.hpp"

namespace skylease {

enum class AdmissionEvent : std::uint8_t {
  request,
  admitted,
  refused,
  suspended,
  resumed,
  released,
  voided,     ///< A `commit_timeout` that arrived after the committed answer.
  postponed,  ///< A `commit_timeout` for a change of terms. The user stays admitted.
  queued,     ///< The request of a user that no region holds is due, and awaits its transmission.
};

/// `request` is recorded for every transmission, `released` when the user first sends its release,
/// and the other events for every answer or notice received. A further `admitted` row with a later
/// `admission_epoch` lowers the rank of a user that moved. A `request` has the requested terms, and
/// an `admitted` row those in force.
struct AdmissionRecord {
  Time time{};
  UserId user{};
  std::uint32_t sequence = 0;
  std::uint32_t min_rate_bps = 0;
  AdmissionEvent event = AdmissionEvent::request;
  AdmissionReason reason = AdmissionReason::none;
  /// Rank is higher `priority`, then earlier `admission_epoch`, then lower
  /// `user`.
  std::uint8_t priority = 0;
  Epoch admission_epoch = 0;  ///< If 0, the checker uses the epoch of the acknowledgement.
  std::uint32_t max_rate_bps = 0;
  std::uint8_t weight = 1;
  std::uint8_t max_links = 0;  ///< If 0, the checker uses this and `protection` from the scenario.
  Protection protection = Protection::shared;
  AdmissionReason change_refusal = AdmissionReason::none;  ///< As in `Answer`.
  /// All 0 without uplink terms. With them, the two rates above are the paired ones.
  ContractRates rates{};

  ContractRates get_rates() const {
    return rates.has_uplink() ? rates : ContractRates{min_rate_bps, max_rate_bps};
  }
};

struct DemandRecord {
  Time time{};
  UserId user{};
  std::uint32_t demand_bps = 0;
  std::uint32_t uplink_demand_bps = 0;
};

enum class LinkEndReason : std::uint8_t {
  none,         ///< The link was still held when recording stopped.
  removed,      ///< The access node announced the end of the link.
  released,     ///< The user released its admission.
  link_limit,   ///< The terminal dropped the link to adopt another.
  no_signal,    ///< The user left coverage or was blocked.
  map_timeout,  ///< Grant maps stopped arriving, or came from a new incarnation.
  no_gateway,   ///< The access node announced that it reaches no gateway.
  takeover,     ///< Another instance of the terminal host continues the link.
};

/// Recorded when the link ends.
struct LinkRecord {
  Time start{};
  Time end = infinite_time;
  UserId user{};
  AccessNodeId access_node{};
  LinkEndReason end_reason = LinkEndReason::none;
};

/// One unit range of one link version, recorded when the terminal's right to it ends.
struct GrantRecord {
  Epoch start_epoch = 0;
  Epoch end_epoch = 0;
  Epoch version = 0;
  Term term = 0;
  Time sent{};
  Time received{};
  UserId user{};
  std::uint32_t rate_bps = 0;
  UnitRange units;
  AccessNodeId access_node{};
  RegionId region{};
  BeamIndex beam = 0;
  GrantOrigin origin = GrantOrigin::plan;
  bool adopted = true;
};

enum class PlanResult : std::uint8_t {
  accepted,
  stale_term,
  stale_session,      ///< The term is not stale, but the session is not the fenced one.
  wrong_incarnation,  ///< The term is not confirmed for this incarnation of the access node.
  digest_mismatch,
  malformed,
};

/// An access node's reply to a plan or a fence. A fence has sequence 0.
struct PlanRecord {
  Time time{};
  Term term = 0;
  std::uint64_t sequence = 0;
  AccessNodeId access_node{};
  RegionId region{};
  PlanResult result = PlanResult::accepted;
};

/// A claimed floor in a map that preempts a minimum on its beam. The access node records it.
struct FloorRecord {
  Epoch epoch = 0;
  UserId user{};
  AccessNodeId access_node{};
  std::uint16_t unit_count = 0;
  BeamIndex beam = 0;
  Cqi cqi = 0;
  bool is_first_unit = false;
};

/// An access node may send `rate_bps` through `gateway` in [start_epoch, end_epoch). The node
/// records it on receipt. Of the rows of one node and gateway, the highest holds in each epoch.
struct GatewayLeaseRecord {
  Epoch start_epoch = 0;
  Epoch end_epoch = 0;
  std::uint64_t rate_bps = 0;
  AccessNodeId access_node{};
  GatewayId gateway{};
};

/// One planning pass of a leader.
struct EpochRecord {
  Epoch epoch = 0;  ///< The epoch that the plans are for.
  Term term = 0;
  std::uint32_t user_count = 0;
  std::uint32_t changed_count = 0;
  std::uint32_t compute_us = 0;
  RegionId region{};
  bool missed = false;               ///< A plan left too late to be announced for `epoch`.
  std::uint32_t deferred_count = 0;  ///< Users that were still queued after the periodic pass.
  /// The epochs just before `epoch` that have no row, because the leader awaited read-backs.
  std::uint32_t settling_epochs = 0;
};

/// How late a terminal host ran one step of the load generator.
struct GeneratorLagRecord {
  Time time{};
  Duration lag{};
};

/// The position and terms of a terminal that an application drives, from `epoch` on.
struct ExternalRecord {
  Epoch epoch = 0;
  UserId user{};
  std::int32_t lat_microdeg = 0;
  std::int32_t lon_microdeg = 0;
  ServiceTerms terms;
  std::uint8_t terminal_type_number = 0;  ///< See `Network::get_terminal_type`.
};

/// The name that an application gave its terminal. An empty one removes the name.
struct NameRecord {
  UserId user{};
  std::string name;
};

/// All bookings of a customer from `epoch` on.
struct BookingRecord {
  Epoch epoch = 0;
  UserId user{};
  std::string booking_list;  ///< A `BookingList` of customer.proto.
};

/// An instance of a host with standbys starts or stops serving. Each file begins with its state.
struct AssignmentRecord {
  Time time{};
  std::uint64_t assignment = 0;
  bool is_serving = true;
};

/// Where a region's leader lists one user at the end of a simulation. The simulator records it.
struct LedgerRecord {
  UserId user{};
  RegionId region{};
  bool in_ledger = false;  ///< As admitted.
  bool in_planner = false;
  bool in_forecast = false;
};

class RecordSink {
 public:
  virtual ~RecordSink() = default;
  virtual void add_record(const AdmissionRecord& record) = 0;
  virtual void add_record(const DemandRecord& record) = 0;
  virtual void add_record(const LinkRecord& record) = 0;
  virtual void add_record(const GrantRecord& record) = 0;
  virtual void add_record(const PlanRecord& record) = 0;
  /// Only access nodes record floors and leases, so a terminal's sink need not handle them.
  virtual void add_record(const FloorRecord& /*record*/) {}
  virtual void add_record(const GatewayLeaseRecord& /*record*/) {}
  virtual void add_record(const EpochRecord& record) = 0;
  virtual void add_record(const GeneratorLagRecord& record) = 0;
  virtual void add_record(const ExternalRecord& record) = 0;
  /// Only the instances of a host with standbys record these.
  virtual void add_assignment(const AssignmentRecord& /*record*/) {}
  virtual void add_bookings(const BookingRecord& /*record*/) {}
  /// No promise depends on names, so a sink may ignore them.
  virtual void add_name(const NameRecord& /*record*/) {}
};

}  // namespace skylease
