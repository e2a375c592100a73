#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "terminal/admission_client.hpp"
#include "terminal/beam_survey.hpp"
#include "terminal/floor_set.hpp"

namespace skylease::terminal {

/// Keeps the minimum of each admitted terminal on floors, without a leader. See docs/floors.md.
///
/// It never gives up a working floor that the minimum needs. A terminal whose floors fail, or are
/// about to, *searches* until it has others. Searches run in descending order of rank.
class FloorKeeper {
 public:
  FloorKeeper(const HostClock& clock, Radio& radio, TerminalTable& terminals,
              const NodeTable& nodes, ReviewQueue& reviews, AdmissionClient& admissions,
              const RoomCache& rooms, BeamSurvey& survey, ClaimSender& claims)
      : clock_(clock),
        radio_(radio),
        terminals_(terminals),
        nodes_(nodes),
        reviews_(reviews),
        admissions_(admissions),
        rooms_(rooms),
        survey_(survey),
        claims_(claims) {}

  /// Accepts what plans offer, releases surplus floors, and starts or ends the terminal's search.
  void review_floors(Terminal& terminal);
  /// Continues all searches if they are due.
  void run_searches();
  /// True if the last `run_searches` used up its time slice. The next one continues that round.
  bool is_searching() const { return next_search_rank_.has_value(); }
  Time get_next_search_time() const;

  std::uint64_t get_suspension_count() const { return suspension_count_; }

 private:
  struct Search {
    Time unserved_since = infinite_time;
    /// Set while the terminal has no floor and can get none. It hashes the tile, the need and the
    /// options, so a search fails if one of a higher rank with the same signature just has.
    std::optional<std::size_t> signature;
    Time signature_expiry{};
  };

  FloorSet read_floors(const Terminal& terminal, const ClaimState& claims) const;
  void claim_floor(const Terminal& terminal, AccessNodeId node, Floor floor,
                   std::optional<Epoch> preemption_delay_epochs = std::nullopt,
                   ClaimKind kind = ClaimKind::minimum);
  /// Claims every floor again that its access node knows with a higher rank.
  void update_ranks(Terminal& terminal);
  /// Returns true if it sent a claim.
  bool accept_plans(Terminal& terminal, const ClaimState& claims, const FloorSet& floors);
  /// Returns true if it sent a claim.
  bool consolidate_floors(const Terminal& terminal, const ClaimState& claims,
                          const FloorSet& floors);
  /// Returns the rate of `floor` at a higher modulation, if it wastes contended units after a fade.
  std::optional<Floor> find_smaller_floor(const Terminal& terminal, const FloorView& view,
                                          Floor floor) const;
  bool is_acceptable(const Terminal& terminal, const FloorView& view, Floor proposal) const;
  /// Returns true if it sent a claim.
  bool retain_units(const Terminal& terminal, const FloorSet& floors);
  /// Reads the floors, after claiming the units of the last maps that the minimum depends on.
  FloorSet update_floors(const Terminal& terminal);
  void release_floor(const Terminal& terminal, const FloorView& view);
  void release_surplus(const Terminal& terminal, const FloorSet& floors);
  void update_search(const Terminal& terminal, bool needs_search);
  void set_suspended(Terminal& terminal, bool is_suspended);

  void continue_search(Terminal& terminal, const Rank& rank, Search& search);
  std::span<const BeamOption> list_options(const Terminal& terminal, const FloorSet& floors,
                                           Epoch epoch_count);
  FloorParts find_durable_floors(const Terminal& terminal, const FloorNeed& need,
                                 const FloorSet& floors);
  /// Returns nothing while the rooms of visible beams are awaited.
  std::optional<FloorParts> choose_parts(Terminal& terminal, const Rank& rank,
                                         const FloorSet& floors, Search& search);
  void release_failing_floors(const Terminal& terminal);
  void claim_parts(const Terminal& terminal, const FloorSet& floors, const FloorParts& parts);

  const HostClock& clock_;
  Radio& radio_;
  TerminalTable& terminals_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  AdmissionClient& admissions_;
  const RoomCache& rooms_;
  BeamSurvey& survey_;
  ClaimSender& claims_;

  std::map<Rank, Search, std::greater<>> searches_;
  boost::unordered_flat_map<UserId, Rank> search_ranks_;
  std::optional<Rank> next_search_rank_;  ///< Set between the slices of a round.
  boost::unordered_flat_set<std::size_t> failed_signatures_;  ///< Of the current round.
  bool has_changed_search_ = false;
  std::uint64_t searched_revision_ = 0;  ///< Of the rooms.
  Time last_search_time_ = initial_time;
  std::uint64_t suspension_count_ = 0;
};

}  // namespace skylease::terminal
