// Chooses the floors that carry one minimum.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>

#include "protocol/backhaul_room.hpp"
#include "protocol/claim_rows.hpp"

namespace skylease::terminal {

/// A beam on which a terminal could claim units.
struct BeamOption {
  Cqi get_own_cqi() const { return own_cqi > 0 ? std::min(own_cqi, cqi) : cqi; }

  AccessNodeId node{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
  Bandwidth bandwidth;
  int own_units = 0;  ///< Of the terminal's floor on this beam.
  int free_units = 0;
  std::span<const RankedUnits> lowest_ranks;
  bool has_link = false;
  bool has_units = false;        ///< Units on this beam already serve the terminal.
  bool has_reservation = false;  ///< The link's lease names this beam for its failure headroom.
  bool is_draining = false;
  bool is_reassignable = false;            ///< Any claim is served by the next map.
  const BackhaulRoom* backhaul = nullptr;  ///< Null without a known limit.
  std::int64_t held_bps = 0;               ///< Of the terminal's floor on any beam of the node.
  int claimed_units = 0;  ///< Of the host's claims on this beam that `backhaul` does not count yet.
  Cqi own_cqi = 0;        ///< Of `own_units`. 0 stands for `cqi`.
};

/// Records that the terminal has `floor` on the beam of `option`. Lowers `option.cqi` to that of
/// `floor` if the backhaul leaves no rate for the higher one.
void set_own_floor(BeamOption& option, Floor floor);

struct FloorNeed {
  std::uint32_t rate_bps = 0;
  std::size_t max_part_count = 1;
  Rank rank;
  /// The terminal cannot release its floors yet, so on a contended beam it adds only what they
  /// lack.
  bool keeps_floors = false;
};

struct FloorPart {
  AccessNodeId node{};
  Floor floor;
  bool preempts = false;
  /// The part adds units that may need a quarantine, so it must be claimed ahead of time.
  bool needs_lead = false;
  Bandwidth bandwidth;

  bool operator==(const FloorPart&) const = default;
};

/// Floors on different access nodes.
using FloorParts = boost::container::static_vector<FloorPart, max_links_per_user>;

/// Removes every unit that `parts` do not need for `rate_bps`, from the last part on.
void trim_parts(FloorParts& parts, std::uint32_t rate_bps);

/// Returns floors that carry `need` in own and free units, or none. It prefers a whole floor, and
/// then the fewest changes.
FloorParts find_free_floors(const FloorNeed& need, std::span<const BeamOption> options);
/// Returns floors that carry `need` if they also take the units of lower ranks, or none. It prefers
/// a beam on which the terminal has a floor, and then the lowest ranks.
FloorParts find_preempting_floors(const FloorNeed& need, std::span<const BeamOption> options);

}  // namespace skylease::terminal
