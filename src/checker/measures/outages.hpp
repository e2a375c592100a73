// Attributes the epochs in which a user lacked service to causes. docs/report.md describes them.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// Where several grants stop working in one epoch, the lowest value names the outage.
enum class OutageCause : std::uint8_t {
  access_node_failure,
  gateway_loss,
  blockage,
  tile_change,
  cell_exit,
  setting,
  beam_change,
  interference,
  fade,
  modulation_too_high,
  uplink_power,
  false_gateway_loss,
  missed_grant_map,
  grant_withdrawn,
  grant_reduced,
  first_grant,
  blockage_exit,
  coverage_return,
  suspended,
  no_quorum,
  no_controller_path,
  no_usable_access_node,
};

struct OutageCauseText {
  std::string_view name;
  std::string_view description;
};

/// Indexed by `OutageCause`.
inline constexpr std::array<OutageCauseText, 22> outage_cause_texts = {{
    {"access_node_failure", "the access node was killed or paused"},
    {"gateway_loss", "the access node reached no gateway"},
    {"blockage", "all links were blocked"},
    {"tile_change", "the user moved to a tile that the beam does not cover"},
    {"cell_exit", "the user left the ground cell"},
    {"setting", "the satellite set, or the tile began to avoid it"},
    {"beam_change", "the granted beam did not cover the user's tile"},
    {"interference", "other beams transmitted on the granted units"},
    {"fade", "rain took the channel below the granted modulation"},
    {"modulation_too_high", "the clear-sky channel did not support the granted modulation"},
    {"uplink_power", "the terminal's power did not carry the uplink minimum on its units"},
    {"false_gateway_loss", "the access node announced no gateway, although it had a path to one"},
    {"missed_grant_map", "the grant expired without a renewal"},
    {"grant_withdrawn", "the grant was revoked or its link was removed"},
    {"grant_reduced", "a new version of the grant carried less than the minimum"},
    {"first_grant", "no grant had arrived since the admission or the start of demand"},
    {"blockage_exit", "no grant had arrived since the blockage ended"},
    {"coverage_return", "no grant had arrived since an access node became usable"},
    {"suspended", "the minimum was suspended with a notice"},
    {"no_quorum", "several failures left the region without a quorum"},
    {"no_controller_path", "no usable access node had a path to the quorum"},
    {"no_usable_access_node", "no access node was usable"},
}};

struct Outage {
  EpochSpan epochs;
  OutageCause cause = OutageCause::first_grant;
  /// The grant whose loss started the outage, if there is one.
  const GrantRecord* lost_grant = nullptr;

  std::optional<BeamId> get_lost_beam() const {
    return lost_grant == nullptr ? std::nullopt : std::optional(get_beam(*lost_grant));
  }
};

/// Returns what, apart from the modulation, keeps `beam` from serving the user in `epoch`.
std::optional<OutageCause> find_physical_cause(const UserTimeline& user, BeamId beam, Epoch epoch);

/// Returns why `grant`, which worked in the epoch before `epoch`, does not work in `epoch`.
OutageCause find_grant_loss_cause(const UserTimeline& user, const GrantRecord& grant, Epoch epoch);

/// Returns the active epochs in which the user had a usable access node and was not served.
EpochSet get_lost_epochs(const UserTimeline& user);
/// Returns those of them in which a minimum was owed.
EpochSet get_lost_minimum_epochs(const UserTimeline& user);

/// Returns the outage of one span of lost `epochs`, named after the event that started it.
Outage attribute_outage(const UserTimeline& user, EpochSpan epochs);

/// Partitions `lost_epochs` by cause, in ascending order.
std::vector<Outage> find_outages(const UserTimeline& user, const EpochSet& lost_epochs);

/// Returns the cause's description and the lost grant's access node and beam.
std::string describe_outage(const UserTimeline& user, const Outage& outage);
std::string describe_cause(const RunContext& context, OutageCause cause,
                           std::optional<BeamId> lost_beam);

}  // namespace skylease::checker
