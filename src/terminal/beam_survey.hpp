#pragma once

#include <optional>
#include <span>
#include <vector>

#include "terminal/floor_search.hpp"
#include "terminal/node_table.hpp"
#include "terminal/radio.hpp"
#include "terminal/room_cache.hpp"
#include "topology/network.hpp"

namespace skylease::terminal {

/// True if a quarter of the beam is free, and stays available.
bool has_spare_units(const BeamOption& option);

/// Lists the beams on which one terminal at a time could claim units.
class BeamSurvey {
 public:
  /// With `sample_seed`, a survey under a dense sky covers all beams only if a sample has no spare
  /// units. The terminals of a host share that sample, and so its queries.
  BeamSurvey(const Network& network, const HostClock& clock, Radio& radio, const NodeTable& nodes,
             RoomCache& rooms, std::optional<std::uint64_t> sample_seed = std::nullopt)
      : network_(network),
        clock_(clock),
        radio_(radio),
        nodes_(nodes),
        rooms_(rooms),
        sample_seed_(sample_seed) {}

  /// Selects the beams of the terminal's held links. It sends no query.
  void select_linked_beams(const Terminal& terminal);
  /// Selects all beams that the terminal hears, and queries their rooms. Returns false while a
  /// first answer can still be in flight.
  bool select_visible_beams(const Terminal& terminal);

  /// Returns the selected beams that accept claims, each with the CQI that holds for the next
  /// `epoch_count` epochs. A held link's beam of unknown room is presumed free, unless its map says
  /// that it is contended. The result is valid until the next call or claim.
  std::vector<BeamOption>& list_options(const Terminal& terminal, Epoch epoch_count);
  /// Tells the nodes of the selected beams that `need` waits for their units.
  void note_waiter(const Terminal& terminal, const FloorNeed& need);
  /// Until `time`, no survey completes, because a claim could duplicate a floor that no map shows
  /// yet.
  void suspend_until(Time time) { resume_time_ = time; }
  /// Hashes the selected cells with their CQIs, which differ within a tile.
  std::size_t hash_cells() const;
  /// A node whose map is overdue counts as having a beam.
  bool has_beams() const { return !beams_.empty() || !silent_nodes_.empty(); }
  /// True if most of the selected nodes owe a map, and the last options were empty.
  bool awaits_maps() const { return options_.empty() && silent_nodes_.size() > beams_.size(); }

 private:
  /// Selects the beams of the first `nodes` that together have `min_beam_count`.
  bool select_beams(const Terminal& terminal, std::span<const AccessNodeId> nodes,
                    std::size_t min_beam_count);
  void select_node(const Terminal& terminal, AccessNodeId node);
  void add_beams(const Terminal& terminal, AccessNodeId node);
  /// True if `need` is large, and would not take the free units of `beam` before those of others.
  bool awaits_other_beams(const BeamOption& beam, const FloorNeed& need) const;

  const Network& network_;
  const HostClock& clock_;
  Radio& radio_;
  const NodeTable& nodes_;
  RoomCache& rooms_;
  std::optional<std::uint64_t> sample_seed_;
  Time resume_time_ = initial_time;
  std::vector<BeamOption> beams_;  ///< With the CQI of the next epoch.
  /// Selected nodes whose map is overdue. They offer no option, so their beams are not computed.
  std::vector<AccessNodeId> silent_nodes_;
  std::vector<BeamOption> options_;
};

}  // namespace skylease::terminal
