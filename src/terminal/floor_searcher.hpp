#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "terminal/beam_survey.hpp"
#include "terminal/floor_claimer.hpp"

namespace skylease::terminal {

/// A terminal whose floors fail, or are about to, *searches* until it has others. Searches run in
/// descending order of rank.
class FloorSearcher {
 public:
  FloorSearcher(const HostClock& clock, TerminalTable& terminals, ReviewQueue& reviews,
                AdmissionClient& admissions, const RoomCache& rooms, BeamSurvey& survey,
                ClaimSender& claims, FloorClaimer& claimer)
      : clock_(clock),
        terminals_(terminals),
        reviews_(reviews),
        admissions_(admissions),
        rooms_(rooms),
        survey_(survey),
        claims_(claims),
        claimer_(claimer) {}

  /// Starts or ends the terminal's search.
  void update_search(const Terminal& terminal, bool needs_search);
  /// Continues all searches if they are due.
  void run_searches();
  /// True if the last `run_searches` used up its time slice. The next one continues that round.
  bool is_searching() const { return next_search_rank_.has_value(); }
  Time get_next_search_time() const;

 private:
  struct Search {
    Time unserved_since = infinite_time;
    /// Set while the terminal has no floor and can get none. It hashes the tile, the need and the
    /// options, so a search fails if one of a higher rank with the same signature just has.
    std::optional<std::size_t> signature;
    Time signature_expiry{};
  };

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
  TerminalTable& terminals_;
  ReviewQueue& reviews_;
  AdmissionClient& admissions_;
  const RoomCache& rooms_;
  BeamSurvey& survey_;
  ClaimSender& claims_;
  FloorClaimer& claimer_;

  std::map<Rank, Search, std::greater<>> searches_;
  boost::unordered_flat_map<UserId, Rank> search_ranks_;
  std::optional<Rank> next_search_rank_;  ///< Set between the slices of a round.
  boost::unordered_flat_set<std::size_t> failed_signatures_;  ///< Of the current round.
  bool has_changed_search_ = false;
  std::uint64_t searched_revision_ = 0;  ///< Of the rooms.
  Time last_search_time_ = initial_time;
};

}  // namespace skylease::terminal
