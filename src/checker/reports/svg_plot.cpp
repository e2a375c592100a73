#include "checker/reports/svg_plot.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <map>

namespace skylease::checker {
namespace {

constexpr int left_x = 70;
constexpr int right_x = 940;
constexpr int top_y = 30;
constexpr int bottom_y = 190;

/// Returns 1, 2 or 5 times a power of ten that divides `range` into at most `max_tick_count` steps.
double choose_tick_step(double range, int max_tick_count) {
  const double min_step = range / max_tick_count;
  const double power = std::pow(10, std::floor(std::log10(min_step)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= min_step) return factor * power;
  }
  return 10 * power;
}

struct Axes {
  Time start{};
  double duration_s = 0;
  double value_step = 0;
  int value_step_count = 0;

  double get_x(Time time) const {
    return left_x + (right_x - left_x) * to_seconds(std::max(time, start) - start) / duration_s;
  }
  double get_y(double value) const {
    return bottom_y - (bottom_y - top_y) * value / (value_step * value_step_count);
  }
};

Axes choose_axes(std::span<const PlotLine> lines, EpochSpan epochs) {
  double max_value = 0;
  for (const PlotLine& line : lines) max_value = std::max(max_value, std::ranges::max(line.values));
  if (max_value == 0) max_value = 4;
  const double step = choose_tick_step(max_value, 4);
  return {get_epoch_start(epochs.start), to_seconds(epochs.get_length() * epoch_duration), step,
          static_cast<int>(std::ceil(max_value / step))};
}

std::string render_axes(const Axes& axes) {
  std::string svg;
  for (int index = 0; index <= axes.value_step_count; ++index) {
    const double value = index * axes.value_step;
    svg +=
        fmt::format(R"(<path class="grid" d="M{0} {2:.1f}H{1}"/>)"
                    R"(<text x="{0}" y="{2:.1f}" dx="-6" dy="4" text-anchor="end">{3:.8g}</text>)",
                    left_x, right_x, axes.get_y(value), value);
  }
  const Duration time_step = from_seconds(choose_tick_step(axes.duration_s, 12));
  for (Time time = axes.start; time <= axes.start + from_seconds(axes.duration_s);
       time += time_step) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" dy="18" text-anchor="middle">{:.9g} s</text>)",
                       axes.get_x(time), bottom_y, to_seconds(time));
  }
  return svg;
}

std::string render_faults(const Axes& axes, std::span<const FaultRecord> faults) {
  std::map<long, std::vector<const FaultRecord*>> faults_by_x;
  for (const FaultRecord& fault : faults) {
    faults_by_x[std::lround(axes.get_x(fault.start))].push_back(&fault);
  }
  std::string svg;
  for (const auto& [x, group] : faults_by_x) {
    const FaultRecord& first = *group.front();
    svg += fmt::format(
        R"(<path class="fault" d="M{} {}V{}l-4 -7h8l-4 7"><title>{:.2f} s: {} {}{}</title></path>)",
        x, bottom_y, top_y, to_seconds(first.start), escape_html(first.action),
        escape_html(first.node_name),
        group.size() > 1 ? fmt::format(" and {} more", group.size() - 1) : "");
  }
  return svg;
}

/// Draws the maximum of the epochs at each x coordinate, so a peak of one epoch stays visible.
std::string render_line(const Axes& axes, const PlotLine& line, std::size_t line_index) {
  const std::span<const double> values = line.values;
  const std::size_t stride = (values.size() - 1) / (right_x - left_x) + 1;
  std::string points;
  for (std::size_t epoch = 0; epoch < values.size(); epoch += stride) {
    const double value =
        std::ranges::max(values.subspan(epoch, std::min(stride, values.size() - epoch)));
    points += fmt::format("{:.1f},{:.1f} ", axes.get_x(axes.start + get_epoch_start(epoch)),
                          axes.get_y(value));
  }
  return fmt::format(
      R"(<g class="line{}"><polyline points="{}"/><text x="{}" y="14">{}</text></g>)", line_index,
      points, left_x + 120 * line_index, escape_html(line.label));
}

}  // namespace

std::string escape_html(std::string_view text) {
  std::string escaped(text);
  boost::replace_all(escaped, "&", "&amp;");
  boost::replace_all(escaped, "<", "&lt;");
  boost::replace_all(escaped, ">", "&gt;");
  boost::replace_all(escaped, "\"", "&quot;");
  return escaped;
}

std::string render_svg_plot(std::span<const PlotLine> lines, EpochSpan epochs,
                            EpochSpan measured_epochs, std::span<const FaultRecord> faults) {
  if (epochs.is_empty()) return "";
  const Axes axes = choose_axes(lines, epochs);
  std::string svg = fmt::format(
      R"(<svg viewBox="0 0 {} {}" role="img"><rect class="warmup" x="{}" y="{}" width="{:.1f}" height="{}"/>)",
      right_x + 20, bottom_y + 25, left_x, top_y,
      axes.get_x(get_epoch_start(measured_epochs.start)) - left_x, bottom_y - top_y);
  svg += render_axes(axes) + render_faults(axes, faults);
  for (std::size_t index = 0; index < lines.size(); ++index) {
    svg += render_line(axes, lines[index], index);
  }
  return svg + "</svg>\n";
}

}  // namespace skylease::checker
