#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "checker/containers/interval_set.hpp"
#include "history/run_summary.hpp"

namespace skylease::checker {

struct PlotLine {
  std::string label;
  std::vector<double> values;  ///< One non-negative value per epoch.
};

std::string escape_html(std::string_view text);

/// Plots one or two `lines` over `epochs`, shades the warm-up and
/// marks `faults`. The page supplies the styles of the classes.
std::string render_svg_plot(std::span<const PlotLine> lines, EpochSpan epochs,
                            EpochSpan measured_epochs, std::span<const FaultRecord> faults);

}  // namespace skylease::checker
