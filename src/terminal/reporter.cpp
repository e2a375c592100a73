#include "terminal/reporter.hpp"

#include <algorithm>
#include <utility>

#include "core/timing.hpp"

namespace skylease::terminal {
namespace {

constexpr double position_report_distance_km = 0.25;
constexpr int max_backoff_exponent = 3;

void update_location(Terminal& terminal, const Observation& observation) {
  ReportState& report = terminal.report;
  if (observation.tile != report.tile || observation.next_tile != report.next_tile ||
      (observation.near_cell &&
       get_length(observation.position - report.position) >= position_report_distance_km)) {
    terminal.mark_changed(Priority::routine);
  }
  if (std::exchange(report.cell_set_hash, observation.cell_set_hash) != observation.cell_set_hash &&
      observation.moving) {
    terminal.mark_changed(Priority::routine);
    terminal.admission.has_moved_since_request = true;
  }
  const TileId destination = observation.next_tile.value_or(observation.tile);
  if (destination != report.next_tile.value_or(report.tile))
    terminal.admission.has_moved_since_request = true;
  report.tile = observation.tile;
  report.next_tile = observation.next_tile;
}

/// A new leader assumes that a terminal that does not report is idle, fixed and in clear sky.
bool differs_from_default(const Terminal& terminal, const Observation& observation, Time now) {
  return terminal.get_required_rate_bps() > 0 || observation.moving || observation.faded ||
         terminal.admission.suspended || std::ranges::any_of(terminal.links, &Link::has_units) ||
         now - terminal.report.last_transmission <= recent_report_age;
}

/// A suspended minimum's claims look for room, and access nodes report their results.
bool has_mismatch(const Terminal& terminal, const Assessment& assessment) {
  if (!assessment.has_link) return true;
  const std::uint32_t required_rate_bps =
      std::max(terminal.admission.terms.min_rate_bps, std::min(terminal.demand_bps, 1U));
  if (required_rate_bps == 0) return assessment.has_planned_units;
  return assessment.planned_rate_bps < required_rate_bps && !terminal.admission.suspended;
}

}  // namespace

void Reporter::update_loss(Terminal& terminal, const Observation& observation) {
  ReportState& report = terminal.report;
  const bool has_risen = observation.satellite_loss_db > report.satellite_loss_db ||
                         observation.cell_loss_db > report.cell_loss_db;
  const bool has_fallen = observation.satellite_loss_db < report.satellite_loss_db ||
                          observation.cell_loss_db < report.cell_loss_db;
  if (has_fallen && !has_risen && terminal.minimum_served && !terminal.links.empty() &&
      clock_.get_time() < report.loss_decrease_time) {
    report.loss_decrease_time =
        std::min(report.loss_decrease_time, clock_.get_time() + loss_decrease_delay);
    reviews_.schedule_routine_review(terminal.user, report.loss_decrease_time);
    return;
  }
  report.loss_decrease_time = infinite_time;
  if (!has_risen && !has_fallen) return;
  report.satellite_loss_db = observation.satellite_loss_db;
  report.cell_loss_db = observation.cell_loss_db;
  terminal.mark_changed(has_risen ? Priority::urgent : Priority::routine);
}

/// The leader avoids a lost node for a fixed time, so the removal of an entry is not reported.
void Reporter::update_lost_nodes(Terminal& terminal) {
  const auto obsolete = std::ranges::remove_if(terminal.lost_nodes, [&](const LostNode& lost) {
    const NodeState& node = nodes_.get_node(lost.node);
    // The first map of a node that has returned can remove its last link.
    const bool has_returned =
        node.is_announcing() || (node.is_serving() && !node.map_overdue &&
                                 get_epoch_start(node.renewed_epoch - 1) > lost.time);
    return clock_.get_time() >= lost.time + lost_node_timeout ||
           (has_returned &&
            radio_.has_signal(terminal.user, lost.node, clock_.get_current_epoch()));
  });
  terminal.lost_nodes.erase(obsolete.begin(), obsolete.end());
  if (terminal.lost_nodes.empty()) terminal.lost_nodes.shrink_to_fit();
}

void Reporter::update_recovery(Terminal& terminal, const Assessment& assessment) {
  if (!terminal.recovery_epoch) return;
  const Epoch epoch = clock_.get_current_epoch();
  const auto is_recovery_unit = [&](const Link& link) {
    return has_recovery_unit(terminal, link, nodes_);
  };
  const bool has_grant = assessment.has_started_grant && epoch >= *terminal.recovery_epoch;
  if (has_grant && assessment.renewed_rate_bps > 0 &&
      std::ranges::any_of(terminal.links, is_recovery_unit)) {
    return terminal.recovery_epoch.reset();
  }
  // A unit that waiting minimums could use is not held for a confirmation, because its node reports
  // short cuts. One that has just returned has not begun to detect them.
  const auto has_just_returned = [&](const Link& link) {
    return link.has_units() &&
           clock_.get_time() < nodes_.get_node(link.node).resumption_time + shortage_probe_timeout;
  };
  if (has_grant && !std::exchange(terminal.had_recovery_grant, true) &&
      (!terminal.has_contended_floor() || std::ranges::any_of(terminal.links, has_just_returned))) {
    terminal.recovery_epoch = epoch + grant_confirmation_epochs;
    reviews_.schedule_review(terminal.user, get_epoch_start(*terminal.recovery_epoch));
  } else if (has_grant || (terminal.had_recovery_grant &&
                           epoch > *terminal.recovery_epoch + grant_confirmation_epochs)) {
    terminal.recovery_epoch.reset();
  } else if (assessment.working_rate_bps > 0 || terminal.had_recovery_grant) {
    reviews_.schedule_review(terminal.user,
                             get_epoch_start(std::max(epoch + 1, *terminal.recovery_epoch)));
  }
}

Duration Reporter::get_underserved_interval(const Terminal& terminal) const {
  if (terminal.admission.terms.min_rate_bps > 0) return underserved_interval;
  // Best-effort users that take turns on a full beam are without units most of the time.
  const int exponent = terminal.report.underserved_count + (terminal.demand_bps == 0 ? 1 : 0);
  return underserved_interval * (1 << std::min(exponent, max_backoff_exponent)) +
         admissions_.get_leader_backlog(terminal.admission.region);
}

void Reporter::update_underserved(Terminal& terminal, const Assessment& assessment) {
  ReportState& report = terminal.report;
  if (!terminal.is_admitted() || !has_mismatch(terminal, assessment)) {
    report.underserved = false;
    report.underserved_time = infinite_time;
    return;
  }
  if (clock_.get_time() >= report.underserved_time) {
    report.underserved = true;
    report.underserved_time = infinite_time;
    if (report.underserved_count < max_backoff_exponent) ++report.underserved_count;
    terminal.mark_changed(Priority::routine);
  }
  report.underserved_time =
      std::min(report.underserved_time, clock_.get_time() + get_underserved_interval(terminal));
  if (assessment.has_link)
    return reviews_.schedule_routine_review(terminal.user, report.underserved_time);
  reviews_.schedule_review(terminal.user, report.underserved_time);
}

void Reporter::update_report(Terminal& terminal, const Observation& observation,
                             const Assessment& assessment) {
  update_location(terminal, observation);
  update_loss(terminal, observation);
  update_recovery(terminal, assessment);
  update_underserved(terminal, assessment);
  if (std::exchange(terminal.report.term_changed, false) &&
      differs_from_default(terminal, observation, clock_.get_time())) {
    terminal.mark_changed(terminal.recovery_epoch ? Priority::urgent : Priority::routine);
    // Timeouts under the previous leader must not delay the repeats to this one.
    terminal.report.backoff_end = initial_time;
    if (terminal.report.timeout_count > 1) terminal.report.timeout_count = 1;
  }
}

void Reporter::handle_report_receipt(Terminal& terminal) {
  ReportState& report = terminal.report;
  report.timeout_count = 0;
}

TerminalReport Reporter::transmit_report(Terminal& terminal) {
  const Observation observation = radio_.get_observation(terminal.user);
  ReportState& report = terminal.report;
  update_location(terminal, observation);
  update_loss(terminal, observation);
  update_lost_nodes(terminal);
  // A leader that has the first transmission of a request may ignore the state in a later one.
  if (terminal.is_admitted() || !terminal.admission.awaits_answer) report.pending = Priority::none;
  report.position = observation.position;
  report.last_transmission = clock_.get_time();

  const LatLon coordinates = to_lat_lon(observation.position);
  TerminalReport row{.user = terminal.user,
                     .demand_bps = terminal.demand_bps,
                     .tile = report.tile,
                     .next_tile = report.next_tile,
                     .lat_deg = static_cast<float>(coordinates.lat_deg),
                     .lon_deg = static_cast<float>(coordinates.lon_deg),
                     .satellite_loss_db = report.satellite_loss_db,
                     .cell_loss_db = report.cell_loss_db,
                     .moving = observation.moving,
                     .needs_token = admissions_.needs_token(terminal),
                     .underserved = report.underserved,
                     .uplink_loss = UplinkLoss::from_db(observation.uplink_loss_db)};
  for (const LostNode& lost : terminal.lost_nodes) row.lost_nodes.push_back(lost.node);
  return row;
}

}  // namespace skylease::terminal
