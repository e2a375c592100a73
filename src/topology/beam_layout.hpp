// The cells and colours of a payload's beams. See docs/network-model.md.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "core/resources.hpp"

namespace skylease {

/// `2 * channel + polarisation`.
using Colour = std::uint8_t;
inline constexpr int colour_count = 8;

/// Cuts the unit disc of footprint coordinates into columns of equal area, and each column into
/// rows of equal area. `beam = row_count * column + row`, and both indexes rise with their
/// coordinate.
class BeamGrid {
 public:
  struct Cell {
    double min_across = 0;
    double max_across = 0;
    double min_along = 0;
    double max_along = 0;
    Colour colour = 0;
    /// The other beams on its channel: those of its colour, then the others, each nearest first.
    std::vector<BeamIndex> co_channel_beams;
  };

  /// The product of the counts is 1 to `max_beams_per_node`.
  BeamGrid(int column_count, int row_count);

  int get_column_count() const { return column_count_; }
  int get_row_count() const { return row_count_; }
  int get_beam_count() const { return column_count_ * row_count_; }
  const Cell& get_cell(BeamIndex beam) const { return cells_[beam]; }
  /// Returns the edges between columns, ascending.
  std::span<const double> get_column_edges() const { return column_edges_; }
  /// Returns the edges between the rows of `column`, ascending.
  std::span<const double> get_row_edges(int column) const {
    const std::size_t edge_count = row_count_ - 1;
    return std::span(row_edges_).subspan(column * edge_count, edge_count);
  }
  /// Returns the distinct row edges of all columns.
  std::span<const double> get_all_row_edges() const { return all_row_edges_; }
  std::optional<BeamIndex> find_beam(Colour colour) const { return first_beams_[colour]; }
  /// Returns the length of the shortest side of any cell.
  double get_min_side() const { return min_side_; }
  /// No two points of one beam are farther apart than this fraction of the footprint's radius.
  double get_max_diameter() const { return max_diameter_; }
  /// No point gets more power in one colour than this multiple of a beam's peak without atmosphere.
  double get_max_colour_gain() const { return max_colour_gain_; }

 private:
  bool is_default() const { return column_count_ == 4 && row_count_ == 4; }
  void add_column(double min_across, double max_across);
  void assign_colours();

  int column_count_;
  int row_count_;
  std::vector<double> column_edges_;
  std::vector<double> row_edges_;
  std::vector<double> all_row_edges_;
  std::vector<Cell> cells_;
  std::array<std::optional<BeamIndex>, colour_count> first_beams_;
  double min_side_ = 2;
  double max_diameter_ = 0;
  double max_colour_gain_ = 1;
};

/// Memoizes grids for the life of the process. Thread-safe.
const BeamGrid& get_beam_grid(int column_count, int row_count);

}  // namespace skylease
