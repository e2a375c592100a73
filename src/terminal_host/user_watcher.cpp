#include "terminal_host/user_watcher.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "customer/snapshots.hpp"
#include "customer/terminal_states.hpp"
#include "customer/transitions.hpp"
#include "customer/wire_terms.hpp"

namespace skylease::terminal_host {
namespace {

constexpr std::size_t max_watch_count = 256;
constexpr std::size_t max_snapshot_count = 128;
constexpr Duration watch_timeout = 5s;
constexpr Duration sample_interval = terminal::TimerWheel::tick_duration;

/// Indexed by `terminal::Phase`.
constexpr const char* phase_names[] = {"inactive", "requesting", "refused", "admitted", "released"};

const char* get_state_name(const terminal::Terminal& terminal) {
  const terminal::AdmissionState& admission = terminal.admission;
  if (terminal.is_admitted() && admission.suspended) return "suspended";
  if (admission.has_queued_request) return admission.is_postponed ? "refused" : "requesting";
  if (terminal.is_refused()) return "refused";
  return phase_names[to_index(admission.phase)];
}

wire::LinkSnapshot make_link_snapshot(const terminal::Link& link, Time expiry, Time now) {
  wire::LinkSnapshot snapshot;
  snapshot.set_access_node(to_index(link.node));
  snapshot.set_beam(link.grant.beam);
  snapshot.set_cqi(link.grant.cqi);
  snapshot.set_origin(to_index(link.grant.origin));
  snapshot.set_version(link.version);
  snapshot.set_region(to_index(link.grant.region));
  snapshot.set_term(link.term);
  if (!link.has_units() || expiry <= now) return snapshot;
  snapshot.set_expiry_us(expiry.count());
  for (const UnitRange& range : link.grant.ranges) {
    snapshot.add_first_units(range.first_unit);
    snapshot.add_unit_counts(range.unit_count);
  }
  return snapshot;
}

/// Requires `has_radio_decision`. The result is stale, because the registry can still state less.
wire::UserSnapshot describe_radio_decision(wire::Customer row, const terminal::Terminal& terminal,
                                           Time now) {
  const terminal::AdmissionState& admission = terminal.admission;
  const bool has_later_terms =
      admission.is_changing ||
      !customer::are_terms_equal(row.desired_terms(), row.requested_terms());
  row.set_phase(has_later_terms ? wire::Customer::CHANGING : wire::Customer::ADMITTED);
  *row.mutable_decision()->mutable_terms() = customer::to_wire_terms(admission.terms);
  row.set_change_refusal(to_index(admission.change_refusal));
  wire::UserSnapshot snapshot = customer::describe_row(row, now);
  snapshot.set_pending_generation(row.generation());
  snapshot.set_has_radio_decision(true);
  snapshot.set_is_stale(true);
  return snapshot;
}

}  // namespace

SnapshotHashes UserWatcher::hash_snapshot(UserId user) const {
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  const AdmissionReason reason =
      terminal.is_admitted() ? terminal.admission.reason : AdmissionReason::none;
  const std::uint32_t admission = 4 * to_index(reason) +
                                  (terminal.is_admitted() && terminal.admission.suspended ? 2 : 0) +
                                  (external_terminals_.is_request_overdue(user) ? 1 : 0);
  std::size_t links = 0;
  for (const terminal::Link& link : terminal.links) {
    if (link.held) boost::hash_combine(links, std::pair(link.node, link.version));
  }
  return {static_cast<std::uint16_t>(admission), static_cast<std::uint32_t>(links)};
}

wire::UserSnapshot UserWatcher::describe_generated_user(UserId user, Time now) const {
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  const terminal::AdmissionState& admission = terminal.admission;
  wire::UserSnapshot snapshot;
  snapshot.set_time_us(now.count());
  snapshot.set_user(to_index(user));
  snapshot.set_state(get_state_name(terminal));
  snapshot.set_reason(to_index(admission.reason));
  *snapshot.mutable_terms() = customer::to_wire_terms(admission.terms);
  snapshot.set_is_changing(admission.is_changing);
  snapshot.set_change_refusal(to_index(admission.is_changing && admission.is_postponed
                                           ? AdmissionReason::commit_timeout
                                           : admission.change_refusal));
  const DuplexRate demand = terminals_.get_demand(user);
  snapshot.set_demand_bps(demand.downlink_bps);
  snapshot.set_uplink_demand_bps(demand.uplink_bps);
  const LatLon position = to_lat_lon(world_.get_position(user, get_epoch(now) + 1));
  snapshot.mutable_position()->set_lat_deg(position.lat_deg);
  snapshot.mutable_position()->set_lon_deg(position.lon_deg);
  return snapshot;
}

wire::UserSnapshot UserWatcher::describe_customer(const wire::Customer& row, Time now) const {
  const auto user = to_id<UserId>(row.user());
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  const bool is_overdue = external_terminals_.is_request_overdue(user);
  wire::UserSnapshot snapshot = is_overdue && external_terminals_.has_radio_decision(row)
                                    ? describe_radio_decision(row, terminal, now)
                                    : customer::describe_row(row, now);
  if (snapshot.state() == customer::admitted_state && terminal.is_admitted()) {
    if (terminal.admission.suspended) snapshot.set_state(customer::suspended_state);
    snapshot.set_reason(to_index(terminal.admission.reason));
  }
  if (!is_overdue) return snapshot;
  const std::uint32_t timeout = to_index(AdmissionReason::commit_timeout);
  if (snapshot.is_changing()) snapshot.set_change_refusal(timeout);
  if (snapshot.state() == customer::requesting_state) {
    snapshot.set_state(customer::refused_state);
    snapshot.set_reason(timeout);
  }
  return snapshot;
}

wire::UserSnapshot UserWatcher::make_snapshot(UserId user, Time now) const {
  const std::optional<wire::Customer> row = cache_.get_rows().find_row(user);
  if (!row && world_.is_external(user)) return customer::describe_absent_user(to_index(user), now);
  wire::UserSnapshot snapshot =
      row ? describe_customer(*row, now) : describe_generated_user(user, now);
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  for (const terminal::Link& link : terminal.links) {
    if (!link.held) continue;
    const Time expiry = get_epoch_start(terminals_.get_expiry_epoch(link));
    *snapshot.add_links() = make_link_snapshot(link, expiry, now);
  }
  if (snapshot.links_size() > 0)
    snapshot.set_uplink_rate_bps(terminals_.compute_uplink_rate_bps(user, get_epoch(now)));
  return snapshot;
}

wire::HostAnswer UserWatcher::watch_user(UserId user, Time after, bool is_stale, Time now) {
  wire::HostAnswer answer;
  if (watches_.size() == max_watch_count && !watches_.contains(user)) {
    // There are far fewer streams, so the least recently renewed watch is that of a closed one.
    watches_.erase(std::ranges::min_element(watches_, {},
                                            [](const auto& entry) { return entry.second.expiry; }));
  }
  Watch& watch = watches_.try_emplace(user, Watch{.complete_time = now}).first->second;
  watch.expiry = now + watch_timeout;
  watch.is_stale = is_stale;
  sample_user(user, watch, now);
  if (after == Time::min()) {
    *answer.add_snapshots() = make_snapshot(user, now);
    return answer;
  }
  // A stream that comes from another instance or process continues with the current links.
  answer.set_omits_changes(watch.complete_time > after && after >= start_time_);
  for (const wire::UserSnapshot& snapshot : watch.snapshots) {
    if (Time(snapshot.time_us()) > after) *answer.add_snapshots() = snapshot;
  }
  return answer;
}

void UserWatcher::sample_users(Time now) {
  if (watches_.empty() || now < next_sample_) return;
  next_sample_ = (now / sample_interval + 1) * sample_interval;
  std::erase_if(watches_, [&](const auto& entry) { return entry.second.expiry <= now; });
  for (auto& [user, watch] : watches_) sample_user(user, watch, now);
}

void UserWatcher::sample_user(UserId user, Watch& watch, Time now) const {
  wire::UserSnapshot snapshot = make_snapshot(user, now);
  if (watch.is_stale) snapshot.set_is_stale(true);
  std::string serialized_state = customer::clear_continuous_parts(snapshot).SerializeAsString();
  if (serialized_state == watch.last_state) return;
  watch.last_state = std::move(serialized_state);
  if (watch.snapshots.size() == max_snapshot_count) {
    watch.complete_time = Time(watch.snapshots.front().time_us());
    watch.snapshots.pop_front();
  }
  watch.snapshots.push_back(std::move(snapshot));
}

}  // namespace skylease::terminal_host
