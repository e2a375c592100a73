#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_map.hpp>
#include <vector>

#include "terminal/beam_survey.hpp"
#include "terminal/floor_claimer.hpp"

namespace skylease::terminal {

/// A terminal whose floors fail, or are about to, *searches* until it has others. Searches run in
/// descending order of rank.
class FloorSearcher {
 public:
  FloorSearcher(const HostClock& clock, Radio& radio, TerminalTable& terminals,
                const RoomCache& rooms, BeamSurvey& survey, ClaimSender& claims,
                FloorClaimer& claimer)
      : clock_(clock),
        radio_(radio),
        terminals_(terminals),
        rooms_(rooms),
        survey_(survey),
        claims_(claims),
        claimer_(claimer) {}

  /// Starts the terminal's search, or makes it due again if its inputs have changed.
  void start_search(const Terminal& terminal, const FloorSet& floors);
  void end_search(UserId user);
  /// Continues all searches if they are due.
  void run_searches();
  /// True if the last `run_searches` used up its time slice. The next one continues that round.
  bool is_searching() const { return next_index_ < round_size_; }
  Time get_next_search_time() const;
  std::uint64_t get_search_count() const { return search_count_; }

 private:
  /// A search fails if one of a higher rank, the same `signature` and no higher `loss_db` just has.
  /// A round therefore runs only a few searches per signature, however many terminals wait.
  struct Failure {
    std::size_t signature = 0;
    float loss_db = 0;
    Time expiry{};
    std::optional<std::size_t> input_hash;  ///< See `hash_inputs`.
  };
  struct Search {
    Rank rank;
    Time unserved_since = infinite_time;
    Time retry_time = initial_time;
    std::optional<Failure> failure;  ///< Set while the terminal is unserved and can get no floor.
    bool is_sorted = false;          ///< It has its position in `order_`.
    bool has_ended = false;
  };

  /// Hashes the terminal's own inputs of a search. Returns nothing if they change with time.
  std::optional<std::size_t> hash_inputs(const Terminal& terminal, const FloorSet& floors) const;
  Failure make_failure(const Terminal& terminal, const FloorSet& floors,
                       std::span<const BeamOption> options) const;
  bool is_bound_to_fail(const Search& search) const;
  /// Also removes those that have ended.
  void sort_searches();
  void start_round();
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
  const RoomCache& rooms_;
  BeamSurvey& survey_;
  ClaimSender& claims_;
  FloorClaimer& claimer_;

  boost::unordered_map<UserId, Search> searches_;
  /// All of `searches_`, in descending order of rank at the start of a round.
  std::vector<Search*> order_;
  bool needs_sorting_ = false;
  std::size_t round_size_ = 0;
  std::size_t next_index_ = 0;
  /// The lowest loss with which each signature has failed in the current round.
  boost::unordered_flat_map<std::size_t, float> failed_losses_db_;
  std::uint64_t search_count_ = 0;
  bool has_changed_search_ = false;
  std::uint64_t searched_revision_ = 0;  ///< Of the rooms.
  Time round_start_ = initial_time;
  Time last_search_time_ = initial_time;
};

}  // namespace skylease::terminal
