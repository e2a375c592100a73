#pragma once

#include "core/timing.hpp"
#include "radio/link_budget.hpp"
#include "terminal/node_table.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

/// Rates are those of the grants that work in the next epoch.
struct Assessment {
  std::uint64_t working_rate_bps = 0;
  std::uint64_t planned_rate_bps = 0;
  std::uint64_t renewed_rate_bps = 0;  ///< From access nodes whose maps arrive on time.
  /// The parts of `working_rate_bps` and `renewed_rate_bps` that also carry their share of an
  /// uplink minimum. `planned_rate_bps` counts only such grants.
  std::uint64_t working_paired_bps = 0;
  std::uint64_t renewed_paired_bps = 0;
  /// A healthy node gives durable units that a plan or the minimum accounts for.
  bool has_durable_units = false;
  bool has_link = false;
  bool has_suspected_link = false;
  bool has_planned_units = false;
  bool has_failing_planned_units = false;
  bool has_failing_modulation = false;  ///< See `LinkAssessor::find_failing_terms`.
  bool has_failed_grant = false;   ///< A planned or restored grant has already stopped working.
  bool has_started_grant = false;  ///< A working grant includes the current epoch.
  /// Orbital motion does not change this assessment, or a link's signal, before this epoch.
  Epoch expiry_epoch = 0;
};

using skylease::get_rate_bps;
/// Returns the rate of the units of `grant` at its modulation.
std::uint64_t get_rate_bps(const Grant& grant);
std::uint16_t count_units(const Grant& grant);
/// Returns the units that carry `rate_bps`, up to a whole beam.
std::uint16_t get_beam_units(std::uint32_t rate_bps, Cqi cqi, Bandwidth bandwidth);
/// True if `link` has had the unit of the present recovery of an idle terminal. Its access node
/// grants that unit for long enough, so the recovery needs no confirmation.
bool has_recovery_unit(const Terminal& terminal, const Link& link, const NodeTable& nodes);
/// Returns for how many epochs after `epoch`, up to `claim_lead_epochs`, the channel supports the
/// beam and modulation of `floor`.
Epoch count_working_epochs(Radio& radio, UserId user, AccessNodeId node, Floor floor, Epoch epoch);

/// Computes what a terminal's grants carry on its channel. It changes no state.
class LinkAssessor {
 public:
  LinkAssessor(const HostClock& clock, Radio& radio, Radio& floor_radio, const NodeTable& nodes)
      : clock_(clock), radio_(radio), floor_radio_(floor_radio), nodes_(nodes) {}

  Assessment assess_links(const Terminal& terminal) const;
  /// Returns what the grants that expire no earlier than `min_expiry_epoch` carry in `epoch`. A
  /// protection copy counts instead of the other links, and only if they lack the minimum.
  std::uint64_t compute_uplink_rate_bps(const Network& network, const Terminal& terminal,
                                        Epoch epoch, Epoch min_expiry_epoch) const;
  /// Returns the highest CQI that `beam` supports in each of the next `epoch_count` epochs.
  Cqi get_sustained_cqi(const Link& link, BeamIndex beam, Epoch epoch_count) const;
  /// Returns the beam and modulation of the link's grant, or else of its lease, if they fail in the
  /// next epoch.
  std::optional<Floor> find_failing_terms(const Link& link) const;
  bool is_faded(const Terminal& terminal) const {
    return radio_.get_observation(terminal.user).faded;
  }
  bool has_signal(const Link& link) const {
    return radio_.has_signal(link.grant.user, link.node, clock_.get_current_epoch());
  }

 private:
  Epoch find_horizon(Radio& radio, const Link& link, BeamMask beams, Cqi cqi) const;
  Epoch find_signal_horizon(const Link& link) const;
  Epoch assess_grant(const Link& link, bool has_uplink_minimum, Assessment& assessment) const;
  Epoch assess_unused_link(const Link& link, bool has_lasting_signal, Assessment& assessment) const;

  const HostClock& clock_;
  Radio& radio_;
  Radio& floor_radio_;
  const NodeTable& nodes_;
};

}  // namespace skylease::terminal
