#pragma once

#include <cstdint>
#include <memory>

#include "core/resources.hpp"
#include "scheduler/inline_vector.hpp"

namespace skylease {

/// Incremental water-filling of one beam.
///
/// The weighted sum of log rates is greatest when every lease gets clamp(weight * level, floor,
/// cap) units, at the level where the beam is full. Floors and caps are summed in buckets between
/// fixed levels, so a change costs O(1) amortized. Use is exact at those levels, which are every
/// integer up to 16 and then 15% apart, and interpolated between them.
class WaterLevel {
 public:
  static constexpr int step_count = 64;
  /// A `Cursor` continues above a whole beam, because a user's rate on other beams can exceed one.
  static constexpr int cursor_step_count = step_count + 20;

  class Cursor;

  /// Requires `0 <= floor_units <= cap_units <= units_per_beam` and `weight >= 1`.
  void add_lease(int floor_units, int cap_units, int weight = 1) {
    change_lease(floor_units, cap_units, weight, 1);
  }
  void remove_lease(int floor_units, int cap_units, int weight = 1) {
    change_lease(floor_units, cap_units, weight, -1);
  }
  /// Adds a lease if `sign` is 1, and removes one if it is -1.
  void change_lease(int floor_units, int cap_units, int weight, int sign);

  /// Sets load that is known only in aggregate: it takes `fixed_units + elastic_count * level`.
  void set_external_load(int fixed_units, std::uint32_t elastic_count);

  /// Returns the level in units: 0 if floors alone fill the beam, `units_per_beam` if all caps
  /// fit. Below 1, leases without a floor must take turns.
  float get_level() const { return level_; }

  /// Returns the units that one more lease of weight 1 without a cap would get.
  float get_newcomer_share() const { return newcomer_share_; }

  /// Returns the units that no lease can use.
  int get_idle_units() const { return idle_units_; }

  std::int64_t get_floor_units() const { return floor_units_; }

 private:
  /// The weights of floors count positively and those of caps negatively: above `level`, a bucket
  /// adds `count * level - sum` units.
  struct Bucket {
    std::int32_t count = 0;
    std::int64_t sum = 0;
  };

  /// Both members are negative for a cap, or for the removal of a floor.
  struct Breakpoint {
    std::int16_t units = 0;
    std::int16_t weight = 0;
  };

  void add_breakpoint(int units, int weight, int sign);
  std::int64_t get_use(int step, const Bucket& below) const;
  void flush_breakpoints() const;
  void update_level();

  float level_ = units_per_beam;
  float newcomer_share_ = units_per_beam;
  int idle_units_ = units_per_beam;
  int large_lease_count_ = 0;
  std::int64_t floor_units_ = 0;
  int external_fixed_units_ = 0;
  std::uint32_t external_elastic_count_ = 0;
  /// The highest step whose use fits the beam, and the sum of the buckets up to it.
  int step_ = step_count - 1;
  Bucket below_;
  /// Out of line, so that the levels of an access node's beams share few cache lines and pages.
  std::unique_ptr<Bucket[]> buckets_ = std::make_unique<Bucket[]>(step_count);
  /// Breakpoints that `below_` has and `buckets_` lacks. A beam with many idle units does
  /// not read its buckets, so it updates them in batches, whose cache misses overlap.
  mutable scheduler::InlineVector<Breakpoint, 15> pending_breakpoints_;
};

/// Reads the use of a beam step by step, from its level. Any change of the beam invalidates it.
class WaterLevel::Cursor {
 public:
  explicit Cursor(const WaterLevel& water);

  int get_level() const;
  /// Returns the units that all leases would take at `get_level()`.
  std::int64_t get_use() const;
  /// These return false, and do not move, at the last step.
  bool move_up();
  bool move_down();

 private:
  const WaterLevel& water_;
  int step_;
  Bucket below_;
};

}  // namespace skylease
