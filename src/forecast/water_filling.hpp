// Divides a load between links so that it survives the loss of any one, and leaves the most room.
#pragma once

#include <vector>

namespace skylease::forecast {

/// Replaces the free capacity of each link by the part of `load` that it reserves. The parts carry
/// `load` without the largest one, as far as the capacities allow, and maximize the product of the
/// remaining capacities. Requires two or more `capacities`.
void divide_by_water_filling(std::vector<float>& capacities, float load);

}  // namespace skylease::forecast
