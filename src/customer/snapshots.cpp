#include "customer/snapshots.hpp"

#include "customer/bookings.hpp"
#include "customer/case_folding.hpp"
#include "customer/terminal_states.hpp"
#include "customer/transitions.hpp"
#include "customer/wire_terms.hpp"

namespace skylease::customer {
namespace {

const char* get_state_name(const wire::Customer& row) {
  if (row.is_deleted()) return deleted_state;
  if (is_admitted(row)) return admitted_state;
  if (row.phase() == wire::Customer::REFUSED) return refused_state;
  if (row.requests_admission()) return requesting_state;
  return row.has_desired_terms() ? released_state : inactive_state;
}

/// Requires that `snapshot` has its terms.
void set_clamped_demand(DuplexRate demand, wire::UserSnapshot& snapshot) {
  demand = to_service_terms(snapshot.terms()).get_rates().clamp_rate(demand);
  snapshot.set_demand_bps(demand.downlink_bps);
  snapshot.set_uplink_demand_bps(demand.uplink_bps);
}

}  // namespace

wire::UserSnapshot describe_absent_user(std::uint32_t user, Time now) {
  wire::UserSnapshot snapshot;
  snapshot.set_time_us(now.count());
  snapshot.set_user(user);
  snapshot.set_state(absent_state);
  return snapshot;
}

wire::UserSnapshot describe_row(const wire::Customer& row, Time now) {
  wire::UserSnapshot snapshot = describe_absent_user(row.user(), now);
  snapshot.set_state(get_state_name(row));
  snapshot.set_revision(row.revision());
  if (has_request_in_flight(row)) snapshot.set_pending_generation(row.generation());
  snapshot.set_name(row.name());
  snapshot.set_fleet(row.fleet());
  snapshot.set_terminal_type_number(row.terminal_type_number());
  *snapshot.mutable_position() =
      row.has_itinerary() ? get_nominal_position(row.itinerary(), get_epoch(now)) : row.position();
  const ServiceTerms terms = is_admitted(row)          ? to_service_terms(row.decision().terms())
                             : row.has_desired_terms() ? to_service_terms(row.desired_terms())
                                                       : ServiceTerms{};
  *snapshot.mutable_terms() = to_wire_terms(terms);
  snapshot.set_reason(row.decision().reason());
  snapshot.set_is_changing(row.phase() == wire::Customer::CHANGING &&
                           (to_service_terms(row.requested_terms()) != terms ||
                            to_service_terms(row.desired_terms()) != terms));
  snapshot.set_change_refusal(row.change_refusal());
  if (row.decision().has_bottleneck()) *snapshot.mutable_bottleneck() = row.decision().bottleneck();
  if (row.requests_admission())
    set_clamped_demand({row.demand_bps(), row.uplink_demand_bps()}, snapshot);
  return snapshot;
}

bool can_have_live_state(const wire::UserSnapshot& snapshot) {
  return snapshot.state() == admitted_state || snapshot.state() == requesting_state;
}

void add_live_state(const wire::UserSnapshot& live, wire::UserSnapshot& snapshot) {
  if (live.revision() == snapshot.revision() && live.state() != absent_state) {
    snapshot = live;
    return snapshot.set_is_stale(live.has_radio_decision());
  }
  *snapshot.mutable_links() = live.links();
  snapshot.set_uplink_rate_bps(live.uplink_rate_bps());
  // Only a release ends what a read has shown. The registry can have started another generation.
  const bool has_same_admission = live.pending_generation() == snapshot.pending_generation() ||
                                  (snapshot.has_release_generation() &&
                                   live.pending_generation() > snapshot.release_generation() &&
                                   live.pending_generation() < snapshot.pending_generation());
  if (snapshot.state() == requesting_state && live.has_radio_decision() && has_same_admission) {
    snapshot.set_state(admitted_state);
    snapshot.set_is_changing(!are_terms_equal(snapshot.terms(), live.terms()));
    *snapshot.mutable_terms() = live.terms();
    // Absent if the registry has an earlier version.
    if (snapshot.has_unclamped_demand_bps()) {
      set_clamped_demand({snapshot.unclamped_demand_bps(), snapshot.unclamped_uplink_demand_bps()},
                         snapshot);
    }
    snapshot.set_is_stale(true);
  }
  if (snapshot.state() != admitted_state ||
      (live.state() != admitted_state && live.state() != suspended_state)) {
    return;
  }
  snapshot.set_state(live.state());
  snapshot.set_reason(live.reason());
}

wire::UserSnapshot clear_continuous_parts(wire::UserSnapshot snapshot) {
  snapshot.clear_time_us();
  snapshot.clear_position();
  snapshot.clear_uplink_rate_bps();
  for (wire::LinkSnapshot& link : *snapshot.mutable_links()) link.clear_expiry_us();
  return snapshot;
}

bool matches_filters(const wire::UserSnapshot& snapshot, const wire::TerminalListing& listing) {
  const auto contains_search = [&](const std::string& label) {
    return contains_ignoring_case(label, listing.search());
  };
  return (listing.fleet().empty() || listing.fleet() == snapshot.fleet()) &&
         (contains_search(snapshot.name()) || contains_search(snapshot.fleet())) &&
         (listing.state().empty() || listing.state() == snapshot.state() ||
          (listing.state() == changing_filter && snapshot.is_changing()));
}

wire::HostAnswer make_error(wire::HostAnswer::Error error, std::string message) {
  wire::HostAnswer answer;
  answer.set_error(error);
  answer.set_error_message(std::move(message));
  return answer;
}

}  // namespace skylease::customer
