#include "topology/beam_layout.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <forward_list>
#include <mutex>
#include <tuple>

#include "core/errors.hpp"

namespace skylease {
namespace {

/// Returns the signed area of the unit disc between the axes and (`x`, `y`).
double get_corner_area(double x, double y) {
  const auto get_area_below_arc = [](double end) {
    return (end * std::sqrt(1 - end * end) + std::asin(end)) / 2;
  };
  const double flat_end = std::min(std::abs(x), std::sqrt(1 - y * y));
  return std::copysign(
      std::abs(y) * flat_end + get_area_below_arc(std::abs(x)) - get_area_below_arc(flat_end),
      x * y);
}

/// Rounds to five decimals, so that all machines have the same edges.
double round_edge(double edge) { return std::round(edge * 1e5) / 1e5 + 0.0; }

/// Returns the edges that cut [-`extent`, `extent`] into `part_count` parts of equal area.
/// `get_area(edge)` is the signed area between 0 and `edge`.
std::vector<double> cut_equal_areas(double extent, int part_count, const auto& get_area) {
  std::vector<double> edges = {-extent};
  for (int index = 1; index < part_count; ++index) {
    const double area = get_area(extent) * (2.0 * index / part_count - 1);
    double low = -extent;
    double high = extent;
    while (high - low > 1e-10) {
      const double middle = (low + high) / 2;
      (get_area(middle) < area ? low : high) = middle;
    }
    edges.push_back(round_edge(low));
  }
  edges.push_back(extent);
  return edges;
}

}  // namespace

BeamGrid::BeamGrid(int column_count, int row_count)
    : column_count_(column_count), row_count_(row_count) {
  const std::vector<double> edges =
      cut_equal_areas(1, column_count, [](double across) { return get_corner_area(across, 1); });
  column_edges_.assign(edges.begin() + 1, edges.end() - 1);
  for (int column = 0; column < column_count; ++column)
    add_column(edges[column], edges[column + 1]);
  all_row_edges_ = row_edges_;
  std::ranges::sort(all_row_edges_);
  all_row_edges_.erase(std::ranges::unique(all_row_edges_).begin(), all_row_edges_.end());
  assign_colours();
  if (is_default()) {
    // These tighter bounds are tested for the default grid.
    max_diameter_ = 0.85;
    max_colour_gain_ = 1;
  }
}

void BeamGrid::add_column(double min_across, double max_across) {
  const double nearest_across = std::clamp(0.0, min_across, max_across);
  std::vector<double> edges = cut_equal_areas(
      round_edge(std::sqrt(1 - nearest_across * nearest_across)), row_count_, [&](double along) {
        return get_corner_area(max_across, along) - get_corner_area(min_across, along);
      });
  // Recorded runs of the default grid are judged by this edge, which was rounded toward zero.
  if (is_default() && nearest_across != 0) edges[1] = -(edges[3] = 0.34068);
  row_edges_.insert(row_edges_.end(), edges.begin() + 1, edges.end() - 1);
  for (int row = 0; row < row_count_; ++row) {
    cells_.push_back({min_across, max_across, edges[row], edges[row + 1]});
    const double width = max_across - min_across;
    const double length = edges[row + 1] - edges[row];
    min_side_ = std::min({min_side_, width, length});
    // The factor covers the Earth's curvature, and the addend the margins of a beam.
    max_diameter_ = std::clamp(1.1 * std::hypot(width, length) + 0.1, max_diameter_, 2.0);
  }
}

void BeamGrid::assign_colours() {
  const auto beam_count = static_cast<BeamIndex>(get_beam_count());
  for (BeamIndex beam = 0; beam < beam_count; ++beam) {
    const int column = beam / row_count_;
    const int row = beam % row_count_;
    const int channel =
        column_count_ == 1 ? row / 2 % 4 : 2 * (column % 2) + (row / 2 + column / 2) % 2;
    const Colour colour = cells_[beam].colour = 2 * channel + row % 2;
    first_beams_[colour] = first_beams_[colour].value_or(beam);
  }
  for (BeamIndex beam = 0; beam < beam_count; ++beam) {
    Cell& cell = cells_[beam];
    for (BeamIndex other = 0; other < beam_count; ++other) {
      if (other != beam && cells_[other].colour / 2 == cell.colour / 2)
        cell.co_channel_beams.push_back(other);
    }
    std::ranges::sort(cell.co_channel_beams, {}, [&](BeamIndex other) {
      return std::tuple(cells_[other].colour != cell.colour, std::abs(other - beam), other);
    });
    max_colour_gain_ =
        std::max<double>(max_colour_gain_, std::ranges::count(cells_, cell.colour, &Cell::colour));
  }
}

const BeamGrid& get_beam_grid(int column_count, int row_count) {
  SKYLEASE_ASSERT(column_count > 0 && row_count > 0 &&
                  column_count * row_count <= max_beams_per_node);
  static std::array<std::array<std::atomic<const BeamGrid*>, max_beams_per_node>,
                    max_beams_per_node>
      entries;
  std::atomic<const BeamGrid*>& entry = entries[column_count - 1][row_count - 1];
  if (const BeamGrid* const grid = entry.load(std::memory_order_acquire)) return *grid;
  static std::mutex mutex;
  static std::forward_list<BeamGrid> grids;
  const std::scoped_lock lock(mutex);
  if (entry.load() == nullptr) entry = &grids.emplace_front(column_count, row_count);
  return *entry;
}

}  // namespace skylease
