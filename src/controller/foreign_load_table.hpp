// The last known loads of other regions' tiles. Every replica keeps them, so that a new leader
// starts with them. The leader also commits them, so that they survive a restart of all replicas.
#pragma once

#include <map>
#include <set>

#include "controller/border_exchange.hpp"

namespace skylease::controller {

class ForeignLoadTable {
 public:
  /// Stores the `loads` of `message` that are newer than the stored ones, and clears older loads in
  /// the tile range of `message`. Returns the totals of the changed tiles.
  std::vector<TileLoad> merge_loads(RegionId source, const wire::BorderLoads& message,
                                    std::span<const TileLoad> loads);
  /// Stores the loads in the serialized `LedgerBatch`, which replace older published ones, and
  /// count until their source publishes the tile again. Returns the totals of the changed tiles.
  std::vector<TileLoad> apply_batch(std::string_view batch);
  /// Adds the committed loads to the serialized `LedgerBatch` in `snapshot`.
  std::string append_loads(std::string snapshot) const;
  /// Call before `apply_batch` with a snapshot.
  void clear_committed_loads();
  /// Returns the total of each tile.
  std::vector<TileLoad> get_loads() const;

  /// Proposes the loads that this leader has received and not proposed, at most once per second.
  void propose_loads(const Environment& environment);

 private:
  using Key = std::pair<RegionId, TileId>;
  using Version = std::pair<Term, std::uint64_t>;  ///< The term and revision of a publication.

  struct Entry {
    TileLoad get_load() const { return published_load.value_or(committed_load); }

    TileLoad committed_load;
    std::optional<TileLoad> published_load;
    Version version;  ///< Of the last publication that this replica has received.
    Version committed_version;
  };

  Entry& get_entry(const Key& key);
  /// Replaces `previous` by `load` in their tile's total, and appends a changed total to `totals`.
  void update_total(const TileLoad& previous, const TileLoad& load, std::vector<TileLoad>& totals);

  std::map<Key, Entry> entries_;
  /// A tile has several sources after a split.
  std::map<TileId, TileLoad> totals_;
  std::set<Key> unproposed_keys_;
  Term proposal_term_ = 0;  ///< In which `unproposed_keys_` is complete.
  Time next_proposal_time_ = Time::min();
};

}  // namespace skylease::controller
