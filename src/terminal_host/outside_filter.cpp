#include "terminal_host/outside_filter.hpp"

#include "protocol/rows.hpp"

namespace skylease::terminal_host {
namespace {

/// The time of a claim decides which map it is for, and that of a report which one is newer.
constexpr Duration max_clock_lead = 20ms;
constexpr Duration max_claim_delay = epoch_duration;
/// The host adds its assignment.
constexpr std::size_t max_message_bytes = max_payload_bytes - 16;

}  // namespace

const terminal::Terminal* OutsideFilter::find_active_terminal(UserId user) const {
  if (!rows_.contains(user)) return nullptr;
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  return terminal.is_active() ? &terminal : nullptr;
}

bool OutsideFilter::has_uplink_demand(UserId user) const {
  const std::optional<wire::Customer> row = rows_.find_row(user);
  return row && row->uplink_demand_bps() > 0;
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
    report.lost_nodes.clear();
    for (const terminal::LostNode& lost : terminal->lost_nodes)
      report.lost_nodes.push_back(lost.node);
    append_row(*filtered_batch.mutable_reports(), report);
    // A report has only the paired rate, from which the two directions cannot be restored.
    if (report.demand_bps != terminal->demand_bps && !has_uplink_demand(report.user))
      terminals_.set_demand(report.user, report.demand_bps);
  }
  filtered.set_region(uplink.region());
  filtered.set_terminal_host(uplink.terminal_host());
  filtered.set_urgent(uplink.urgent());
  filtered.set_batch(filtered_batch.SerializeAsString());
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
    if (!terminal || std::ranges::count(radio_.find_candidate_nodes(claim.user), node) == 0)
      continue;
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
