#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "radio/uplink.hpp"
#include "terminal/terminal_table.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

UplinkChannel make_uplink_channel(const Network& network, AccessNodeId node, Cqi downlink_cqi,
                                  const Observation& observation);

/// The channel as floors see it: a beam supports a CQI only if a floor with that modulation also
/// carries the terminal's uplink minimum. A query for `all_beams` tests the signal, and is exempt.
class FloorRadio : public Radio {
 public:
  FloorRadio(const Network& network, Radio& radio, const TerminalTable& terminals)
      : network_(network), radio_(radio), terminals_(terminals) {}

  /// States that the present grants of `terminal` have too many units in the same slots for its
  /// power. Until their next versions, their beams support only lower CQIs, which have more units.
  void reject_grants(const Terminal& terminal);
  void accept_grants(UserId user) { rejected_versions_.erase(user); }

  void set_epoch(Epoch epoch) override { radio_.set_epoch(epoch); }
  Observation get_observation(UserId user) override { return radio_.get_observation(user); }
  bool has_next_tile(UserId user) override { return radio_.has_next_tile(user); }
  BeamMask get_beams(UserId user, AccessNodeId node, Epoch epoch) override {
    return radio_.get_beams(user, node, epoch);
  }
  Cqi get_cqi(UserId user, AccessNodeId node, BeamMask beams, Epoch epoch) override;
  bool has_signal(UserId user, AccessNodeId node, Epoch epoch) override {
    return radio_.has_signal(user, node, epoch);
  }
  std::vector<AccessNodeId> find_candidate_nodes(UserId user) override {
    return radio_.find_candidate_nodes(user);
  }

 private:
  using LinkVersions = boost::container::small_vector<std::pair<AccessNodeId, Epoch>, 3>;

  const Network& network_;
  Radio& radio_;
  const TerminalTable& terminals_;
  boost::unordered_flat_map<UserId, LinkVersions> rejected_versions_;
};

}  // namespace skylease::terminal
