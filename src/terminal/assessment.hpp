#pragma once

#include "terminal/node_table.hpp"

namespace skylease::terminal {

/// A grant is *durable* if it works for this many epochs: the time that a restore needs.
inline constexpr Epoch durable_epochs = 3;

/// Rates are those of the grants that work in the next epoch.
struct Assessment {
  std::uint64_t working_rate_bps = 0;
  std::uint64_t planned_rate_bps = 0;
  std::uint64_t renewed_rate_bps = 0;  ///< From access nodes whose maps arrive on time.
  /// Of durable grants from access nodes whose maps arrive on time.
  std::uint64_t durable_planned_rate_bps = 0;
  std::uint64_t durable_restored_rate_bps = 0;
  std::uint64_t durable_dedicated_rate_bps = 0;  ///< Of protection copies with a floor.
  bool has_link = false;
  bool has_suspected_link = false;
  bool has_planned_units = false;
  bool has_failing_planned_units = false;
  bool has_failed_grant = false;      ///< A planned or restored grant has already stopped working.
  bool has_started_grant = false;     ///< A working grant includes the current epoch.
  AccessNodeId started_grant_node{};  ///< That of one such grant.
  /// Orbital motion does not change this assessment, or a link's signal, before this epoch.
  Epoch expiry_epoch = 0;
};

/// Returns the rate of the units of `grant` at its modulation.
std::uint64_t get_rate_bps(const Grant& grant);

/// Computes what a terminal's grants carry on its channel. It changes no state.
class LinkAssessor {
 public:
  LinkAssessor(const HostClock& clock, Radio& radio, const NodeTable& nodes,
               const Tunables& tunables)
      : clock_(clock),
        radio_(radio),
        nodes_(nodes),
        best_effort_grant_epochs_(tunables.best_effort_grant_epochs) {}

  Assessment assess_links(const Terminal& terminal) const;
  /// Returns the highest CQI that `beam` supports in each of the next `epoch_count` epochs.
  Cqi get_sustained_cqi(const Link& link, BeamIndex beam, Epoch epoch_count) const;
  /// True if the channel supports the beam and modulation of the link in the next epoch.
  bool is_decodable(const Link& link) const;
  /// Only a grant with a floor has the longer renewal.
  bool has_floor(const Grant& grant) const {
    return grant.renewal_epochs > best_effort_grant_epochs_;
  }

 private:
  Epoch find_horizon(const Link& link, BeamMask beams, Cqi cqi) const;
  Epoch find_signal_horizon(const Link& link) const;
  Epoch assess_grant(const Link& link, Assessment& assessment) const;

  const HostClock& clock_;
  Radio& radio_;
  const NodeTable& nodes_;
  Epoch best_effort_grant_epochs_;
};

}  // namespace skylease::terminal
