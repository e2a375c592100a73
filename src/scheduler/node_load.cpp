#include "scheduler/node_load.hpp"

#include <boost/container/small_vector.hpp>
#include <cmath>
#include <utility>

namespace skylease::scheduler {

int BeamLoad::get_headroom_units(AccessNodeId node, int added_units) const {
  int max_units = added_units;
  for (const auto& [other, unit_count] : headroom_by_protected_node)
    max_units = std::max(max_units, unit_count + (other == node ? added_units : 0));
  return max_units;
}

void NodeLoad::count_headroom(const Lease& lease, int sign) {
  auto& headroom = beams_[lease.beam].headroom_by_protected_node;
  const auto entry = headroom.try_emplace(lease.protected_node).first;
  entry->second += sign * lease.reserve_units;
  if (entry->second == 0) headroom.erase(entry);
}

void NodeLoad::connect(int beam_count, Bandwidth node_bandwidth) {
  bandwidth = node_bandwidth;
  status = NodeStatus::responsive;
  beams_.resize(beam_count);
}

void NodeLoad::disconnect() {
  // Users keep their links to the node until their next review.
  bandwidth = std::exchange(*this, NodeLoad()).bandwidth;
}

void NodeLoad::set_foreign_loads(std::span<const ForeignLoad> loads) {
  boost::container::small_vector<ForeignLoad, default_beam_count> loads_by_beam(beams_.size());
  for (const ForeignLoad& load : loads) {
    if (load.beam < beams_.size()) loads_by_beam[load.beam] = load;
  }
  for (std::size_t index = 0; index < beams_.size(); ++index) {
    BeamLoad& beam = beams_[index];
    if (beam.foreign == loads_by_beam[index]) continue;
    beam.foreign = loads_by_beam[index];
    beam.water.set_external_load(beam.foreign.fixed_units, beam.foreign.elastic_count);
  }
}

std::vector<BeamLevel> NodeLoad::take_level_changes() {
  // A planned level lies slightly above the computed one. The access node trims the excess, whereas
  // a level that is too low would leave units idle.
  constexpr float slack = 1.1F;
  std::vector<BeamLevel> levels;
  for (std::size_t index = 0; index < beams_.size(); ++index) {
    BeamLoad& beam = beams_[index];
    const float level = std::max(beam.water.get_level(), 0.5F);
    const float planned = beam.planned_level_units;
    if (planned >= level && planned <= std::ceil(level * slack * slack)) continue;
    beam.planned_level_units =
        static_cast<std::uint16_t>(std::min<float>(std::ceil(level * slack), units_per_beam));
    levels.push_back({static_cast<BeamIndex>(index), beam.planned_level_units});
  }
  return levels;
}

}  // namespace skylease::scheduler
