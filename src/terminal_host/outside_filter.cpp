#include "terminal_host/outside_filter.hpp"

#include "protocol/rows.hpp"
#include "radio/link_budget.hpp"
#include "terminal/assessment.hpp"
#include "terminal/floor_radio.hpp"

namespace skylease::terminal_host {
namespace {

using terminal::get_beam_units;

/// The time of a claim decides which map it is for, and that of a report which one is newer.
constexpr Duration max_clock_lead = 20ms;
constexpr Duration max_claim_delay = epoch_duration;
/// The host adds its assignment.
constexpr std::size_t max_message_bytes = max_payload_bytes - 16;
/// A claim may be as far below the modelled channel as a plan with the default fade margin.
constexpr int max_claim_margin_cqi_steps = 2;
/// A minimum claims its own floor with that margin. Best effort follows the plan, so it may state
/// it.
constexpr float max_best_effort_margin_db = 4;

void limit_losses(const terminal::Terminal& terminal, const terminal::Observation& observation,
                  TerminalReport& report) {
  const float margin_db =
      terminal.admission.terms.min_rate_bps == 0 ? max_best_effort_margin_db : 0;
  // A loss that has fallen is reported with a delay.
  report.satellite_loss_db = std::min(
      report.satellite_loss_db,
      margin_db + std::max(observation.satellite_loss_db, terminal.report.satellite_loss_db));
  report.cell_loss_db =
      std::min(report.cell_loss_db,
               margin_db + std::max(observation.cell_loss_db, terminal.report.cell_loss_db));
  report.uplink_loss.steps =
      std::min(report.uplink_loss.steps, UplinkLoss::from_db(observation.uplink_loss_db).steps);
}

}  // namespace

const terminal::Terminal* OutsideFilter::find_active_terminal(UserId user) const {
  if (!rows_.contains(user)) return nullptr;
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  return terminal.is_active() ? &terminal : nullptr;
}

DuplexRate OutsideFilter::get_row_demand(UserId user) const {
  const wire::Customer row = rows_.find_row(user).value();
  return {row.demand_bps(), row.uplink_demand_bps()};
}

void OutsideFilter::state_demand(UserId user, DuplexRate demand) {
  if (!find_active_terminal(user)) return;
  stated_demands_[user] = {demand, get_row_demand(user)};
  terminals_.set_demand(user, demand.downlink_bps, demand.uplink_bps);
}

/// A report precedes the poll that states the same demand, and has only the paired rate.
void OutsideFilter::infer_demand(const terminal::Terminal& terminal, std::uint32_t paired_bps) {
  const DuplexRate row_demand = get_row_demand(terminal.user);
  if (row_demand.uplink_bps > 0) return;
  // Every terminal reports at least its paired minimum, whatever it offers.
  state_demand(terminal.user, {paired_bps > terminal.admission.terms.min_rate_bps
                                   ? paired_bps
                                   : std::min(paired_bps, row_demand.downlink_bps)});
}

void OutsideFilter::restore_stated_demand(UserId user) {
  const auto stated = stated_demands_.find(user);
  if (stated == stated_demands_.end()) return;
  if (find_active_terminal(user) && get_row_demand(user) == stated->second.row_demand) {
    state_demand(user, stated->second.demand);
  } else {
    stated_demands_.erase(stated);
  }
}

std::optional<wire::Message> OutsideFilter::filter_message(AccessNodeId node,
                                                           std::string_view payload, Time now) {
  wire::Message message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size())))
    return std::nullopt;
  radio_.set_epoch(get_epoch(now));
  wire::Message filtered;
  if (message.has_uplink()) {
    if (!filter_uplink(message.uplink(), now, *filtered.mutable_uplink())) return std::nullopt;
  } else if (message.has_claim_request()) {
    *filtered.mutable_claim_request() = message.claim_request();
    if (!filter_claims(node, now, *filtered.mutable_claim_request())) return std::nullopt;
  } else if (message.has_group_request()) {
    // A turn needs a link, and takes only a unit that nobody else has.
    *filtered.mutable_group_request() = message.group_request();
  } else if (message.has_map_segment()) {
    *filtered.mutable_map_segment() = message.map_segment();
    filtered.mutable_map_segment()->clear_delay_ms();  // It would advance the maps of all hosts.
  } else {
    return std::nullopt;
  }
  return filtered.ByteSizeLong() <= max_message_bytes ? std::optional(filtered) : std::nullopt;
}

bool OutsideFilter::filter_uplink(const wire::Uplink& uplink, Time now, wire::Uplink& filtered) {
  wire::UplinkBatch batch;
  if (!batch.ParseFromString(uplink.batch()) ||
      std::cmp_greater(batch.batch_id(), (now + max_clock_lead).count())) {
    return false;
  }
  std::optional<std::vector<TerminalReport>> reports = decode_rows<TerminalReport>(batch.reports());
  if (!reports) return false;
  // Only the registry makes requests.
  wire::UplinkBatch filtered_batch;
  filtered_batch.set_batch_id(batch.batch_id());
  for (TerminalReport& report : *reports) {
    const terminal::Terminal* const terminal = find_active_terminal(report.user);
    if (!terminal) continue;
    const terminal::Observation observation = radio_.get_observation(report.user);
    const LatLon position = to_lat_lon(observation.position);
    report.tile = observation.tile;
    report.next_tile = observation.next_tile;
    report.lat_deg = static_cast<float>(position.lat_deg);
    report.lon_deg = static_cast<float>(position.lon_deg);
    report.moving = observation.moving;
    limit_losses(*terminal, observation, report);
    report.demand_bps = terminal->admission.terms.limit_rate(report.demand_bps);
    report.lost_nodes.clear();
    for (const terminal::LostNode& lost : terminal->lost_nodes)
      report.lost_nodes.push_back(lost.node);
    append_row(*filtered_batch.mutable_reports(), report);
    if (report.demand_bps != terminal->demand_bps) infer_demand(*terminal, report.demand_bps);
  }
  filtered.set_region(uplink.region());
  filtered.set_terminal_host(uplink.terminal_host());
  filtered.set_urgent(uplink.urgent());
  filtered.set_batch(filtered_batch.SerializeAsString());
  return true;
}

Cqi OutsideFilter::find_min_cqi(const terminal::Terminal& terminal, AccessNodeId node,
                                BeamIndex beam, Epoch epoch) {
  Cqi cqi = 0;
  const auto lower_cqi = [&cqi](Cqi other) {
    cqi = cqi == 0 || (other > 0 && other < cqi) ? other : cqi;
  };
  for (Epoch offset = 0; offset <= preferred_claim_epochs + 1; ++offset)
    lower_cqi(radio_.get_cqi(terminal.user, node, to_beam_mask(beam), epoch + offset));
  const auto minimum = PairedMinimum::from_terms(terminal.admission.terms);
  if (cqi > 0 && minimum.uplink_bps > 0) {
    const terminal::Observation observation = radio_.get_observation(terminal.user);
    lower_cqi(
        get_floor_cqi(terminal::make_uplink_channel(network_, node, cqi, observation), minimum));
  }
  if (cqi > 0) cqi = std::max(cqi - max_claim_margin_cqi_steps, 1);
  if (const terminal::Link* const link = terminal.find_link(node)) {
    for (const Floor floor : {link->grant.get_floor(), link->grant.floor.planned})
      lower_cqi(floor.beam == beam ? floor.cqi : 0);
  }
  return cqi;
}

bool OutsideFilter::limit_units(const terminal::Terminal& terminal, AccessNodeId node, Epoch epoch,
                                Claim& claim) {
  if (claim.floor.cqi == 0) return true;  // A standby has no units.
  if (claim.floor.beam >= network_.get_beam_count(node)) return false;
  const Cqi channel_cqi =
      radio_.get_cqi(terminal.user, node, to_beam_mask(claim.floor.beam), epoch);
  const Cqi min_cqi = channel_cqi > 0 && claim.floor.cqi + max_claim_margin_cqi_steps >= channel_cqi
                          ? claim.floor.cqi
                          : find_min_cqi(terminal, node, claim.floor.beam, epoch);
  if (min_cqi == 0) return false;
  const Bandwidth bandwidth = network_.get_bandwidth(node);
  const std::int64_t unit_bps = get_unit_rate_bps(claim.floor.cqi, bandwidth);
  const Cqi cqi = claim.floor.cqi = std::max(claim.floor.cqi, min_cqi);
  const ServiceTerms& terms = terminal.admission.terms;
  claim.floor.unit_count = get_beam_units(claim.floor.unit_count * unit_bps, cqi, bandwidth);
  if (claim.is_minimum() && terminal.get_token()) {
    claim.floor.unit_count = std::min(
        claim.floor.unit_count, get_beam_units(terminal.get_token()->min_rate_bps, cqi, bandwidth));
    if (claim.floor.is_empty()) return false;
  }
  const auto cap_bps =
      static_cast<std::uint32_t>(std::min<std::int64_t>(claim.cap_units * unit_bps, UINT32_MAX));
  claim.cap_units =
      std::max(claim.floor.unit_count, get_beam_units(terms.limit_rate(cap_bps), cqi, bandwidth));
  return true;
}

bool OutsideFilter::filter_claims(AccessNodeId node, Time now, wire::ClaimRequest& request) {
  std::optional<std::vector<Claim>> claims = decode_rows<Claim>(request.claims());
  const auto tokens = decode_rows<AdmissionToken>(request.tokens());
  const Time sent{request.sent_us()};
  if (!claims || !tokens || sent < now - max_claim_delay || sent > now + max_clock_lead)
    return false;
  request.clear_claims();
  request.clear_tokens();
  for (Claim& claim : *claims) {
    const terminal::Terminal* const terminal = find_active_terminal(claim.user);
    if (claim.is_release()) {
      if (rows_.contains(claim.user)) append_row(*request.mutable_claims(), claim);
      continue;
    }
    if (!terminal || std::ranges::count(radio_.find_candidate_nodes(claim.user), node) == 0 ||
        !limit_units(*terminal, node, get_epoch(now), claim)) {
      continue;
    }
    claim.entry_epoch = std::max(claim.entry_epoch, terminal->admission.entry_epoch);
    claim.weight = std::min(claim.weight, terminal->admission.terms.weight);
    append_row(*request.mutable_claims(), claim);
    // An earlier token stays valid after a change to lower terms.
    const std::optional<AdmissionToken> token = terminal->get_token();
    if (token && std::ranges::count(*tokens, claim.user, &AdmissionToken::user) > 0)
      append_row(*request.mutable_tokens(), *token);
  }
  return true;
}

}  // namespace skylease::terminal_host
