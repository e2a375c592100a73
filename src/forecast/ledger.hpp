// The unreserved units of satellite beams at one instant.
#pragma once

#include <vector>

#include "forecast/units.hpp"

namespace skylease::forecast {

/// The two conditions of admission. Each has its own ledger.
enum class Constraint : std::uint8_t {
  minimums,  ///< The minimums fit after the loss of any one access node.
  floors,    ///< The minimums and the best-effort floors fit, without a failure.
};
inline constexpr std::array all_constraints = {Constraint::minimums, Constraint::floors};

template <typename Value>
using PerConstraint = std::array<Value, all_constraints.size()>;

/// Minimums leave this fraction of each beam free, for the error of sampling.
inline constexpr float sampling_margin = 0.005F;

/// A tile's link to one satellite.
struct TileLink {
  /// `slot * beams_per_satellite + beam`. Slots number the satellites that one sample has used.
  std::uint32_t beam_index : 24 = 0;
  std::uint32_t snr_bin : 8 = 0;
};
using TileLinks = std::span<const TileLink>;

/// Several lists of links in one allocation.
class LinkLists {
 public:
  /// `append_links` appends the links of the new list to its argument.
  void add_list(const auto& append_links) {
    append_links(links_);
    end_offsets_.push_back(links_.size());
  }
  void shrink_to_fit() { links_.shrink_to_fit(); }
  std::size_t get_list_count() const { return end_offsets_.size(); }
  /// The result is valid until the next call of another method above.
  TileLinks get_list(std::size_t index) const {
    return {links_.begin() + (index > 0 ? end_offsets_[index - 1] : 0),
            links_.begin() + end_offsets_[index]};
  }

 private:
  std::vector<TileLink> links_;
  std::vector<std::uint32_t> end_offsets_;
};

/// The reference units of a tile's load that one unit of a beam carries, by SNR bin.
using Efficiency = std::array<float, snr_bin_count>;

/// Returns the reference units that `links` carry under `constraint` with `get_units(link)` each.
template <typename GetUnits>
double sum_capacity(TileLinks links, const Efficiency& efficiency, Constraint constraint,
                    GetUnits get_units) {
  double total = 0;
  double largest = 0;
  for (const TileLink& link : links) {
    const double capacity = get_units(link) * efficiency[link.snr_bin];
    total += capacity;
    largest = std::max(largest, capacity);
  }
  return constraint == Constraint::minimums && links.size() > 1 ? total - largest : total;
}

/// Returns the reference units that `links` carry under `constraint` when their beams are empty.
double get_empty_capacity(TileLinks links, const Efficiency& efficiency, Constraint constraint);

/// Has entries only up to the highest `beam_index` that was reserved. Other beams are empty.
class BeamLedger {
 public:
  explicit BeamLedger(Constraint constraint);

  /// Returns the reference units that can still be reserved over `links`. If there are none,
  /// returns the negated load by which their beams are overdrawn.
  double get_free_capacity(TileLinks links, const Efficiency& efficiency) const;

  /// Reserves units that carry `load` under the constraint. A load that does not fit overdraws the
  /// beams. The units reserved per link are written to `reserved_units` unless it is empty.
  /// Each beam counts as having `slack_units` more than it has.
  void reserve_load(TileLinks links, const Efficiency& efficiency, double load,
                    std::span<float> reserved_units = {}, float slack_units = 0);
  void release_units(TileLinks links, std::span<const float> reserved_units);
  bool has_beam_reserved_above(TileLinks links, float fraction) const;

 private:
  double get_free_units(const TileLink& link) const { return std::max(get_balance(link), 0.0F); }
  /// Returns the free units, which are negative if the beam is overdrawn.
  float get_balance(const TileLink& link) const {
    return link.beam_index < free_units_.size() ? free_units_[link.beam_index] : empty_beam_units_;
  }
  void add_free_units(const TileLink& link, float units) {
    if (link.beam_index >= free_units_.size())
      free_units_.resize(link.beam_index + beams_per_satellite, empty_beam_units_);
    free_units_[link.beam_index] += units;
  }

  Constraint constraint_;
  float empty_beam_units_;
  std::vector<float> free_units_;
  std::vector<float> link_loads_;  ///< A buffer of `reserve_load`.
};

PerConstraint<BeamLedger> make_empty_ledgers();

}  // namespace skylease::forecast
