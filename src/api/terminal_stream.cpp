#include "api/terminal_stream.hpp"

#include <fmt/format.h>

#include "customer/positions.hpp"
#include "customer/snapshots.hpp"
#include "customer/terminal_states.hpp"
#include "customer/wire_terms.hpp"
#include "deployment/nodes.hpp"
#include "history/enum_names.hpp"
#include "radio/link_budget.hpp"
#include "topology/beams.hpp"

namespace skylease::api {
namespace {

/// Returns the one-way propagation delay to the microsecond, or null without an orbit.
Json describe_delay_ms(const Network& network, AccessNodeId node,
                       const wire::UserSnapshot& snapshot) {
  constexpr double light_km_per_us = 0.299792458;
  std::optional<Vec3> position;
  if (!network.is_satellite(node)) {
    position = network.get_cell(node).position;
  } else if (const auto frame = compute_orbit_frame(network, node, Time(snapshot.time_us()))) {
    position = frame->position;
  }
  if (!position) return {};
  const Vec3 offset = *position - to_position(customer::to_lat_lon(snapshot.position()));
  return std::round(std::sqrt(dot(offset, offset)) / light_km_per_us) / 1000;
}

Json describe_link(const Network& network, const wire::LinkSnapshot& link,
                   const wire::UserSnapshot& snapshot) {
  Json ranges = Json::array();
  std::uint64_t unit_count = 0;
  for (int index = 0; index < link.first_units_size(); ++index) {
    ranges.push_back(
        {{"first_unit", link.first_units(index)}, {"unit_count", link.unit_counts(index)}});
    unit_count += link.unit_counts(index);
  }
  return {
      {"access_node", link.access_node()},
      {"name", get_node_name(network, {Role::access_node, link.access_node()})},
      {"beam", link.beam()},
      {"cqi", link.cqi()},
      {"version", link.version()},
      {"region", link.region()},
      {"term", link.term()},
      {"origin", history::get_name(to_id<GrantOrigin>(link.origin()))},
      {"rate_bps",
       unit_count * get_unit_rate_bps(link.cqi(), network.get_bandwidth(
                                                      to_id<AccessNodeId>(link.access_node())))},
      {"expiry_s", link.has_expiry_us() ? Json(to_seconds(Time(link.expiry_us()))) : Json()},
      {"delay_ms", describe_delay_ms(network, to_id<AccessNodeId>(link.access_node()), snapshot)},
      {"ranges", std::move(ranges)}};
}

Json describe_last_bottleneck(const Network& network, const wire::UserSnapshot& snapshot) {
  const std::uint32_t reason = to_index(AdmissionReason::no_capacity);
  if (!snapshot.has_bottleneck() ||
      (snapshot.reason() != reason && snapshot.change_refusal() != reason))
    return {};
  return describe_bottleneck(network, snapshot.bottleneck());
}

/// A customer's row can replace the terminal type of its population.
UserProfile get_profile(const Deployment& deployment, const wire::UserSnapshot& snapshot) {
  UserProfile profile = deployment.world.get_user(to_id<UserId>(snapshot.user()));
  if (snapshot.terminal_type_number() > 0)
    profile.terminal_type_number = static_cast<std::uint8_t>(snapshot.terminal_type_number());
  return profile;
}

}  // namespace

Json describe_reason(std::uint32_t reason) {
  return reason == 0 ? Json() : Json(history::get_name(to_id<AdmissionReason>(reason)));
}

Json describe_bottleneck(const Network& network, const wire::Bottleneck& stored) {
  Bottleneck bottleneck{to_id<BottleneckKind>(stored.kind())};
  if (stored.has_node_index()) bottleneck.node_index = stored.node_index();
  return {{"kind", get_bottleneck_name(bottleneck.kind)},
          {"node", encode_optional(find_bottleneck_node(network, bottleneck).value_or(""))},
          {"time_s", to_seconds(get_epoch_start(stored.epoch()))}};
}

double round_to_microdegree(double angle_deg) { return std::round(angle_deg * 1e6) / 1e6; }

AdmissionReason get_current_reason(const Deployment& deployment,
                                   forecast::ProtectionCache& protection,
                                   const wire::UserSnapshot& snapshot) {
  if (snapshot.state() != "admitted" && snapshot.state() != "suspended")
    return to_id<AdmissionReason>(snapshot.reason());
  if (snapshot.terms().min_rate_bps() == 0) return AdmissionReason::none;
  const UserProfile profile = get_profile(deployment, snapshot);
  const Network& network = deployment.network;
  const AdmissionLoad load{
      .terms = customer::to_service_terms(snapshot.terms()),
      .loss_db = round_up_loss(profile.get_lasting_loss_db(network)),
      .uplink_loss = UplinkLoss::from_db(
          network.get_terminal_type(profile.terminal_type_number).get_uplink_loss_db())};
  return protection.is_protected({snapshot.position().lat_deg(), snapshot.position().lon_deg()},
                                 get_epoch(Time(snapshot.time_us())), load)
             ? AdmissionReason::none
             : AdmissionReason::unprotected;
}

Json describe_terms(const wire::TerminalTerms& terms) {
  const ContractRates rates = customer::to_service_terms(terms).get_rates();
  return {{"min_rate_bps", rates.min_downlink_bps},
          {"max_rate_bps", rates.max_downlink_bps},
          {"min_uplink_bps", rates.min_uplink_bps},
          {"max_uplink_bps", rates.max_uplink_bps},
          {"priority", terms.priority()},
          {"weight", terms.weight()},
          {"max_links", terms.max_links()},
          {"protection", protection_names[terms.dedicated_protection()]},
          {"require_protection", terms.require_protection()}};
}

Json describe_terminal(ClusterView& view, const wire::UserSnapshot& snapshot) {
  const Deployment& deployment = view.get_deployment();
  const std::size_t population_index =
      deployment.world.get_population_index(to_id<UserId>(snapshot.user()));
  const std::size_t type_number = get_profile(deployment, snapshot).terminal_type_number;
  Json links = Json::array();
  for (const wire::LinkSnapshot& link : snapshot.links()) {
    // The terminal's machine can have loaded a newer network.
    if (link.access_node() < deployment.network.get_access_node_count())
      links.push_back(describe_link(deployment.network, link, snapshot));
  }
  Json state = {
      {"time_s", to_seconds(Time(snapshot.time_us()))},
      {"user", snapshot.user()},
      {"name", encode_optional(snapshot.name())},
      {"fleet", encode_optional(snapshot.fleet())},
      {"population", deployment.scenario.populations[population_index].name},
      {"terminal_type", encode_optional(deployment.network.get_terminal_type(type_number).name)},
      {"admission", snapshot.state()},
      {"reason",
       describe_reason(to_index(get_current_reason(deployment, view.get_protection(), snapshot)))}};
  state.update(describe_terms(snapshot.terms()));
  state.update(Json{{"change_pending", snapshot.is_changing()},
                    {"change_refusal", describe_reason(snapshot.change_refusal())},
                    {"bottleneck", describe_last_bottleneck(deployment.network, snapshot)},
                    {"demand_bps", snapshot.demand_bps()},
                    {"uplink_demand_bps", snapshot.uplink_demand_bps()},
                    {"uplink_rate_bps", snapshot.uplink_rate_bps()},
                    {"lat_deg", round_to_microdegree(snapshot.position().lat_deg())},
                    {"lon_deg", round_to_microdegree(snapshot.position().lon_deg())},
                    {"is_stale", snapshot.is_stale()},
                    {"is_host_silent", snapshot.is_host_silent()},
                    {"links", std::move(links)}});
  return state;
}

void reject_missing_terminal(const wire::UserSnapshot& snapshot, const Permission& permission) {
  const bool is_readable = permission.can_read_fleet(snapshot.fleet());
  const bool is_deleted = is_readable && snapshot.state() == customer::deleted_state;
  if (is_readable && !is_deleted && snapshot.state() != customer::absent_state) return;
  if (!is_deleted && snapshot.is_stale() && !snapshot.has_radio_decision()) {
    throw HttpError(HttpStatus::unavailable, customer::stale_absence_message);
  }
  throw HttpError(HttpStatus::not_found,
                  fmt::format("the terminal of user {} {}", snapshot.user(),
                              is_deleted ? "was deleted" : "does not exist"));
}

}  // namespace skylease::api
