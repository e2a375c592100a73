// The part of `LinkTable` that keeps the grants of all beams within the node's backhaul.
#include "access_node/link_table.hpp"
#include "radio/link_budget.hpp"

namespace skylease::access_node {
namespace {

/// All beams with floors are contended while floors leave less than this fraction of the backhaul.
constexpr std::int64_t contention_divisor = units_per_beam / contention_threshold_units;

}  // namespace

void LinkTable::limit_rates() {
  const FloorRates& rates = *floors_.get_rates();
  mapped_floor_bps_ = rates.get_held_bps();
  limiter_->update_allowances(
      std::min(rates.get_total_bps(), budget_.get_min_bps()) - mapped_floor_bps_,
      budget_.secured_bps - rates.get_total_bps(), placement_);
  if (rates.get_free_bps() >= rates.get_capacity_bps() / contention_divisor) return;
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(floors_.get_beam_count()); ++beam) {
    if (floors_.get_free_units(beam) < units_per_beam) placement_.note_contention(beam);
  }
}

void LinkTable::add_backhaul_loads(int beam_count, std::vector<ForeignLoad>& loads) const {
  if (!limiter_) return;
  const std::int64_t free_units = std::max<std::int64_t>(floors_.get_rates()->get_free_bps(), 0) /
                                  get_unit_rate_bps(reference_cqi, floors_.get_bandwidth());
  for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(beam_count); ++beam) {
    const std::int64_t floor_units =
        std::max<std::int64_t>(floors_.get_free_units(beam) - free_units, 0);
    const std::uint32_t elastic_count = limiter_->count_withheld_shares(beam);
    if (floor_units == 0 && elastic_count == 0) continue;
    auto load = std::ranges::lower_bound(loads, beam, {}, &ForeignLoad::beam);
    if (load == loads.end() || load->beam != beam) load = loads.insert(load, {beam});
    load->floor_units = std::min<std::int64_t>(load->floor_units + floor_units, units_per_beam);
    load->elastic_count += elastic_count;
  }
}

bool LinkTable::has_rate_for_floor(UserId user, Floor floor) const {
  return !limiter_ ||
         (limiter_->get_allowance_bps(user) >= floors_.get_floor_bps(floor) &&
          floors_.get_rates()->can_keep(FloorKind::confirmed, floors_.get_entry(user).held, floor,
                                        /*has_units=*/true));
}

bool LinkTable::has_rate_for_requests() const {
  return !limiter_ || (floors_.get_rates()->get_free_bps() >= 0 &&
                       floors_.get_rates()->get_total_bps() <= budget_.secured_bps &&
                       floors_.get_rates()->get_total_bps() - mapped_floor_bps_ <=
                           limiter_->get_next_available_bps());
}

}  // namespace skylease::access_node
