#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <functional>
#include <vector>

#include "core/lease.hpp"
#include "core/tunables.hpp"
#include "scheduler/water_level.hpp"

namespace skylease::access_node {

/// What one link asks of a beam.
struct ShareRequest {
  RegionId region{};
  std::uint16_t floor_units = 0;
  std::uint16_t cap_units = 0;
  std::uint8_t renewal_epochs = 1;
  /// A shared protection copy: it gets `cap_units` if that many are spare, or else nothing.
  bool is_copy = false;
  /// Copies with a higher weight get their units first.
  std::uint8_t weight = 1;

  bool operator==(const ShareRequest&) const = default;
};

/// Identifies a request within its beam. The index of a removed request is used again.
using ShareIndex = std::uint32_t;

/// At level L, a set of requests takes `fixed_units + elastic_count * L` units.
struct BeamLoad {
  int floor_units = 0;
  int fixed_units = 0;
  std::uint32_t elastic_count = 0;
};
using RegionLoads = boost::container::flat_map<RegionId, BeamLoad>;

/// Decides how many units each request of one beam gets. These targets follow the water level only
/// as closely as the tolerance and a nearly full beam require, because each change costs a grant.
///
/// A changed request costs O(1). All requests are reviewed only after changes have moved the level
/// or the number of unused units past a threshold, and while requests take turns.
class ShareBalancer {
 public:
  using PlanLevelGetter = std::function<int(RegionId)>;

  explicit ShareBalancer(const Tunables& tunables)
      : tolerance_(static_cast<float>(tunables.share_tolerance)),
        copy_level_units_(static_cast<float>(tunables.copy_level_units)),
        copy_share_(tunables.copy_share) {}

  /// `request.cap_units` is positive.
  ShareIndex add_request(const ShareRequest& request);
  void update_request(ShareIndex index, const ShareRequest& request);
  void remove_request(ShareIndex index);
  /// Keeps `unit_count` units out of all targets. The floors leave at least that many.
  void set_awaited_units(int unit_count);

  /// Returns the requests that changed, or whose target changed, since the last call. Afterwards
  /// the targets fit the beam, unless the floors alone do not.
  std::vector<ShareIndex> update_targets(const PlanLevelGetter& get_plan_level);

  const ShareRequest& get_request(ShareIndex index) const { return entries_[index].request; }
  int get_target(ShareIndex index) const { return entries_[index].target_units; }
  std::int64_t get_floor_units() const { return water_level_.get_floor_units(); }
  /// Returns by how many the requests without a floor outnumber the units that floors leave.
  std::int64_t get_excess_request_count() const {
    return get_floor_units() + awaited_units_ + best_effort_count_ - units_per_beam;
  }
  bool is_empty() const { return entries_.size() == unused_indexes_.size(); }
  RegionLoads compute_loads() const;
  bool has_served_other_region(RegionId region) const {
    return levels_.size() > levels_.count(region);
  }

 private:
  struct Entry {
    ShareRequest request;
    std::uint16_t target_units = 0;
    bool had_turn = false;
    bool changed = false;
    /// While requests take turns: the epochs since this one's turn or wait began.
    std::uint16_t turn_age = 0;

    bool shares_level() const { return request.cap_units > 0 && !request.is_copy; }
  };

  struct RegionLevel {
    float current = 0;
    float reviewed = 0;
  };

  void count_entry(const Entry& entry, int sign);
  void mark_changed(Entry& entry);
  void set_target(Entry& entry, int target_units);
  float get_share(const Entry& entry) const;
  /// Returns true if a level has drifted from its value at the last review.
  bool update_levels(const PlanLevelGetter& get_plan_level);
  /// A beam with few requests keeps less headroom, because correcting all of them is cheap.
  int get_headroom_units() const;
  void follow_levels(bool review_all);
  void enforce_tolerance(Entry& entry);
  /// Returns the entries for which `get_priority` is positive: changed ones first, since another
  /// change costs them nothing, and then by descending priority.
  template <typename PriorityGetter>
  std::vector<Entry*> rank_entries(PriorityGetter get_priority);
  void shrink_targets(float share_fraction);
  void grow_targets();
  void rotate_turns();
  /// Returns the units that all shared copies together may have.
  std::int64_t compute_copy_budget() const;
  void update_copies();
  void offer_copy_units(Entry& copy, std::int64_t budget_units);
  /// Gives `budget_units` to the copies in order of priority, and leaves others alone if possible.
  void review_copies(std::int64_t budget_units);

  float tolerance_;
  float copy_level_units_;
  double copy_share_;
  WaterLevel water_level_;
  boost::container::flat_map<RegionId, RegionLevel> levels_;
  std::vector<Entry> entries_;
  std::vector<ShareIndex> unused_indexes_;
  std::vector<ShareIndex> changed_indexes_;

  std::int64_t target_sum_ = 0;

  // Sums over the requests that share the level.
  std::int64_t cap_sum_ = 0;
  std::int64_t copy_level_share_sum_ = 0;  ///< Of their shares at `copy_level_units_`.
  int best_effort_count_ = 0;

  int copy_target_sum_ = 0;
  int awaited_units_ = 0;  ///< They count in all sums, like a floor.
  bool awaited_units_changed_ = false;
  /// No copy without units has a lower cap.
  int smallest_waiting_copy_ = units_per_beam;
  float rounding_error_ = 0;
  bool taking_turns_ = false;
};

}  // namespace skylease::access_node
