#include "forecast/samples.hpp"

#include <boost/container/small_vector.hpp>

#include "core/work.hpp"

namespace skylease::forecast {
namespace {

std::vector<AccessNodeId> find_satellites_near(const Network& network, Epoch epoch,
                                               const Vec3& centre, double radius_km) {
  const double radius_angle = 2 * std::asin(std::min(1.0, radius_km / (2 * earth_radius_km)));
  std::vector<AccessNodeId> satellites;
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    const auto frame =
        compute_satellite_frame(network, network.get_satellite_id(index), get_epoch_start(epoch));
    if (frame && dot(frame->position, centre) >=
                     std::cos(std::min(std::numbers::pi,
                                       std::acos(frame->cos_footprint_angle) + radius_angle)) *
                         frame->radius_km * earth_radius_km) {
      satellites.push_back(network.get_satellite_id(index));
    }
  }
  return satellites;
}

}  // namespace

RegularSample::RegularSample(const Network& network, Epoch epoch, Constraint constraint,
                             const FootprintTable& footprint_table)
    : Sample{epoch, false, BeamLedger(constraint)},
      network_(&network),
      footprint_table_(&footprint_table),
      routes_{&network} {}

void RegularSample::add_group(std::uint32_t group, const OrbitTable& orbits) {
  std::vector<std::uint32_t>& group_slots = slots_by_group_[group];
  for (const AccessNodeId satellite : orbits.find_satellites(group, epoch)) {
    const auto [entry, inserted] = slots_.try_emplace(satellite);
    if (inserted) entry->second = add_slot(satellite);
    if (entry->second) group_slots.push_back(*entry->second);
  }
}

std::optional<std::uint32_t> RegularSample::add_slot(AccessNodeId satellite) {
  if (has_routes(*network_)) {
    const IntervalFrames interval(*network_, epoch, {&satellite, 1});
    if (interval.get_motions().empty()) return std::nullopt;
    std::optional<Route> route = find_route(*network_, interval.get_motions().front());
    if (!route) return std::nullopt;
    routes_.by_slot.push_back(std::move(*route));
  }
  satellites_.push_back(satellite);
  frames_.emplace_back(compute_frame(frames_.size()));
  return frames_.size() - 1;
}

void RegularSample::add_bands(FootprintTable& footprint_table) {
  for (; added_band_count_ < frames_.size(); ++added_band_count_) {
    if (!footprint_table.has_band(frames_[added_band_count_].band))
      footprint_table.add_band(compute_frame(added_band_count_), get_bin_offset_db(*network_));
  }
}

SatelliteFrame RegularSample::compute_frame(std::size_t slot) const {
  return compute_orbit_frame(*network_, satellites_[slot], get_epoch_start(epoch)).value();
}

void RegularSample::append_links(TileId tile, const Vec3& centre,
                                 std::vector<TileLink>& links) const {
  const std::vector<std::uint32_t>& slots = slots_by_group_.at(get_tile_group(tile));
  const FloatPoint point = to_floats(centre);
  // Two loops avoid a branch that is hard to predict.
  boost::container::small_vector<std::uint32_t, 1024> visible_slots(slots.size(),
                                                                    boost::container::default_init);
  std::size_t visible_count = 0;
  for (const std::uint32_t slot : slots) {
    visible_slots[visible_count] = slot;
    visible_count += frames_[slot].footprint.get_clearance(point) >= 0;
  }
  // The unit cost includes a share of a short list's fixed cost. See journal/holds-at-scale.md.
  const std::size_t short_count = std::min<std::size_t>(visible_count, 48);
  charge_work(Work::forecast_link, short_count + (visible_count - short_count) / 8);
  if (const double avoidance_deg = network_->gso_avoidance_deg; avoidance_deg > 0) {
    const auto is_avoided = [&](std::uint32_t slot) {
      const auto [x_km, y_km, z_km] = frames_[slot].footprint.position;
      const SatelliteFrame frame{.position = {x_km, y_km, z_km}};
      return is_near_arc(frame, frame, centre, avoidance_deg);
    };
    visible_count -=
        std::ranges::remove_if(std::span(visible_slots.data(), visible_count), is_avoided).size();
  }
  const std::size_t first_index = links.size();
  links.resize(first_index + visible_count);
  for (std::size_t index = 0; index < visible_count; ++index) {
    const std::uint32_t slot = visible_slots[index];
    const FootprintTable::Entry entry = footprint_table_->get_entry(frames_[slot], point);
    links[first_index + index] = {slot * routes_.beams_per_slot + entry.beam, entry.snr_bin};
  }
  if (footprint_table_->has_entries_without_signal()) {
    const auto lacks_signal = [](const TileLink& link) {
      return link.snr_bin == FootprintTable::no_signal_bin;
    };
    links.erase(
        std::remove_if(links.end() - std::ptrdiff_t(visible_count), links.end(), lacks_signal),
        links.end());
  }
}

LocalArea::LocalArea(const Network& network, const FootprintTable& table, const Vec3& area_centre,
                     double area_radius_km, std::span<const Epoch> epochs, const Workers& workers)
    : footprint_table(&table), centre(area_centre), radius_km(area_radius_km) {
  std::vector<std::vector<AccessNodeId>> satellites(epochs.size());
  workers.run_tasks(epochs.size(), frame_work * network.satellites.size(), [&](std::size_t index) {
    satellites[index] = find_satellites_near(network, epochs[index], centre, radius_km);
  });
  samples.reserve(epochs.size());
  for (std::size_t index = 0; index < epochs.size(); ++index) {
    samples.push_back({{epochs[index], true, BeamLedger(Constraint::minimums)},
                       LocalSky(network, epochs[index], satellites[index])});
  }
}

void LocalArea::compute_links(const Vec3& position, bool is_heavy, LinkLists& links) const {
  if (links.get_list_count() == samples.size()) return;
  const bool is_exact = is_heavy || is_in_area(centre, position);
  for (const LocalSample& sample : samples) {
    const LocalSky& sky = sample.sky;
    links.add_list([&](std::vector<TileLink>& list) {
      sky.append_links(position, sky.compute_penalties(position, is_exact), list,
                       is_exact ? nullptr : footprint_table);
    });
  }
  links.shrink_to_fit();
}

}  // namespace skylease::forecast
