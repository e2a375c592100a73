// Ledgers do not record which tile reserved what, so capacity is reclaimed by rebuilding them from
// the quotas, one sample at a time.
#pragma once

#include "forecast/account_table.hpp"

namespace skylease::forecast {

enum class PackedLoad : std::uint8_t {
  quotas,
  required_minimums,  ///< For a trial.
};

/// Places the loads of tiles on the empty beams of one sample. It changes nothing else, so several
/// samples can be packed in parallel.
class Packing {
 public:
  Packing(const RegularSample& sample, AccountTable& accounts, PackedLoad load);
  /// `members` is the result of `find_members` for the area that has `sample` at `sample_index`.
  struct Member {
    const TileAccount* account = nullptr;
    LinkLists* links = nullptr;
  };
  Packing(const LocalSample& sample, std::size_t sample_index, std::span<const Member> members,
          PackedLoad load);

  /// Returns the tiles of `area` that have a load, with their links.
  static std::vector<Member> find_members(LocalArea& area, AccountTable& accounts, PackedLoad load,
                                          const Workers& workers);

  /// In links.
  std::size_t get_work() const { return work_; }
  /// Replaces the ledgers of `sample`. It follows a packing of quotas.
  void store_ledgers(Sample& sample);
  /// Returns each tile whose minimums overdraw its beams, with the share of them that does.
  std::vector<std::pair<const TileAccount*, double>> list_excess_shares() const;

 private:
  struct Placement {
    const TileAccount* account = nullptr;
    TileLinks links;
  };

  void place_loads();

  PackedLoad load_;
  LinkLists regular_links_;
  std::vector<Placement> placements_;
  BeamLedger ledger_;
  std::size_t work_ = 0;
};

/// Replaces the ledgers of all samples of `area` by those of the present quotas. Returns the work
/// done, in links.
std::size_t rebuild_area(LocalArea& area, AccountTable& accounts, const Workers& workers);

}  // namespace skylease::forecast
