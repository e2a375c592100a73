#include "checker/reports/comparison.hpp"

#include <fmt/format.h>

#include "history/file_io.hpp"
#include "history/output_directory.hpp"

namespace skylease::checker {
namespace {

struct Row {
  std::string_view label;
  const char* pointer = nullptr;  ///< A JSON pointer into a report. An object stands for its sum.
  int precision = 0;
  double scale = 1;
  bool shows_change = true;
};

constexpr Row rows[] = {
    {"Scenario", "/scenario"},
    {"Seed", "/seed", 0, 1, false},
    {"Policy", "/policy"},
    {"Simulated", "/simulated"},
    {"Start, s", "/start_s", 1, 1, false},
    {"Duration, s", "/duration_s", 1},
    {"Valid", "/valid"},
    {"Violations", "/violations"},
    {"Minimum-rate availability, %", "/min_rate_availability", 5, 100, false},
    {"Worst-tile availability, %", "/worst_tile_availability", 5, 100, false},
    {"Service availability, %", "/service_availability", 5, 100, false},
    {"Exemptions used", "/excused"},
    {"Lost user-epochs", "/min_rate_user_epochs/lost"},
    {"Users admitted", "/admissions/admitted"},
    {"Users refused", "/admissions/refused"},
    {"Minimums admitted", "/admissions/admitted_minimums"},
    {"Answer time p99, ms", "/admissions/answer_ms/p99"},
    {"Handovers of minimums with a gap", "/min_rate_handovers/with_gap"},
    {"Unplanned minimum restore p99.9, ms", "/restore_ms/min_rate/unplanned/p999"},
    {"Unplanned best-effort restore p99.9, ms", "/restore_ms/best_effort/unplanned/p999"},
    {"Best-effort wait p99, ms", "/best_effort_wait_ms/p99"},
    {"Delivered traffic, Gbit/s", "/traffic/delivered_gbps", 3},
    {"Delivered share of the bound, %", "/traffic/share_of_bound", 1, 100, false},
    {"Geometric mean rate, kbit/s", "/user_rate_kbps/geometric_mean", 1},
    {"5th-percentile rate, kbit/s", "/user_rate_kbps/p5", 1},
    {"Interfered grant-epochs", "/interfered_grant_epochs", 0},
    {"Link changes per user-minute", "/link_changes_per_user_minute", 2},
    {"  forced by orbits", "/forced_link_changes_per_user_minute", 2},
    {"Failover p99, ms", "/failover_ms/p99"},
    {"Missed epochs", "/missed_epochs"},
    {"Planning time p99, ms", "/epoch_compute_ms/p99", 1},
    {"Load generator lag p99.9, ms", "/generator_lag_ms/p999", 1},
    {"CPU cores, controllers", "/cpu_cores/controllers", 2},
    {"CPU cores, all roles", "/cpu_cores", 2},
    {"Peak memory, MiB", "/peak_memory_mib"},
};

Report read_report(const std::filesystem::path& directory) {
  const std::filesystem::path path = OutputDirectory(directory).get_json_report_path();
  Report report = Report::parse(history::read_file(path), nullptr, false);
  if (!report.is_object() || report["version"] != report_version ||
      !report.contains("violations")) {
    throw InputError(
        fmt::format("{}: expected a report of version {}; `skylease check {}` writes one",
                    path.string(), report_version, directory.string()));
  }
  return report;
}

Report get_figure(const Report& run, const Row& row) {
  const Report::json_pointer pointer(row.pointer);
  if (!run.contains(pointer)) return nullptr;
  if (!run[pointer].is_object()) return run[pointer];
  double sum = 0;
  for (const Report& value : run[pointer]) sum += value.is_number() ? value.get<double>() : 0;
  return sum;
}

std::string format_cell(const Row& row, const Report& figure, const Report& first_figure) {
  if (figure.is_null()) return "-";
  if (figure.is_string()) return figure;
  std::string text = figure.is_number_float()
                         ? fmt::format("{:.{}f}", figure.get<double>() * row.scale, row.precision)
                         : figure.dump();
  if (row.shows_change && figure.is_number() && first_figure.is_number() && first_figure != 0 &&
      figure != first_figure) {
    text +=
        fmt::format(" ({:+.1f}%)", 100 * (figure.get<double>() / first_figure.get<double>() - 1));
  }
  return text;
}

}  // namespace

Report compare_reports(const std::vector<std::filesystem::path>& directories) {
  Report runs = Report::array();
  for (const std::filesystem::path& directory : directories) {
    const Report report = read_report(directory);
    Report run = {{"directory", directory.string()}};
    for (const Row& row : rows) {
      const Report::json_pointer pointer(row.pointer);
      if (report.contains(pointer)) run[pointer] = report[pointer];
    }
    runs.push_back(std::move(run));
  }
  return {{"version", report_version}, {"runs", std::move(runs)}};
}

std::string render_comparison(const Report& comparison) {
  constexpr std::size_t column_gap = 3;
  std::vector<std::string> lines(1);
  for (const Row& row : rows) lines.emplace_back(row.label);
  const Report& runs = comparison["runs"];
  for (const Report& run : runs) {
    const std::size_t width = std::ranges::max(lines, {}, &std::string::size).size() + column_gap;
    for (std::string& line : lines) line.resize(width, ' ');
    auto line = lines.begin();
    *line += run["directory"].get<std::string>();
    for (const Row& row : rows) {
      *++line += format_cell(row, get_figure(run, row), get_figure(runs.front(), row));
    }
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace skylease::checker
