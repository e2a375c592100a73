#include "terminal/floor_radio.hpp"

#include "topology/uplink.hpp"

namespace skylease::terminal {

UplinkChannel make_uplink_channel(const Network& network, AccessNodeId node, Cqi downlink_cqi,
                                  const Observation& observation) {
  return skylease::make_uplink_channel(network, node, downlink_cqi, observation.uplink_loss_db,
                                       observation.satellite_loss_db - observation.cell_loss_db);
}

void FloorRadio::reject_grants(const Terminal& terminal) {
  LinkVersions& versions = rejected_versions_[terminal.user];
  for (const Link& link : terminal.links) {
    if (link.grant.ranges.size() > 1) versions.emplace_back(link.node, link.version);
  }
}

Cqi FloorRadio::get_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch) {
  const Cqi cqi = radio_.get_cqi(user, node, beams, epoch);
  if (cqi == 0 || beams == all_beams) return cqi;
  const Terminal& terminal = terminals_.get_terminal(user);
  const auto minimum = PairedMinimum::from_terms(terminal.admission.terms);
  if (minimum.uplink_bps == 0) return cqi;
  const Cqi floor_cqi = get_floor_cqi(
      make_uplink_channel(network_, node, cqi, radio_.get_observation(user)), minimum);
  const auto versions = rejected_versions_.find(user);
  const Link* const link =
      versions != rejected_versions_.end() ? terminal.find_link(node) : nullptr;
  const bool is_rejected = link && beams == to_beam_mask(link->grant.beam) &&
                           std::ranges::count(versions->second, std::pair(node, link->version)) > 0;
  return is_rejected ? std::min<Cqi>(floor_cqi, link->grant.cqi - 1) : floor_cqi;
}

}  // namespace skylease::terminal
