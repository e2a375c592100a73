#include "checker/reports/html_report.hpp"

#include <fmt/format.h>

#include "checker/reports/svg_plot.hpp"

namespace skylease::checker {
namespace {

constexpr std::string_view style_sheet = R"(
body { font: 15px/1.45 system-ui, sans-serif; color: #1f2933; max-width: 960px; margin: 2em auto;
       padding: 0 1em; }
h2 { margin-top: 1.6em; } h3 { margin: 1em 0 0; font-size: 1em; }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
th, td { text-align: left; vertical-align: top; padding: .3em .6em; border-bottom: 1px solid #e4e7eb; }
.passed { color: #146c2e; font-weight: 600; } .failed { color: #b3261e; font-weight: 600; }
details { border-top: 1px solid #e4e7eb; padding: .5em 0; } summary { cursor: pointer; }
svg text { font-size: 12px; fill: currentColor; } svg { color: #616e7c; }
polyline { fill: none; stroke: currentColor; stroke-width: 1.5; }
.line0 { color: #1d63c4; } .line1 { color: #b96a00; }
.grid { stroke: #d9dee3; } .warmup { fill: #f1f3f5; }
.fault { stroke: #b3261e; stroke-opacity: .3; fill: #b3261e; }
)";

std::string render_row(std::string_view tag, std::initializer_list<std::string_view> cells) {
  std::string html = "<tr>";
  for (const std::string_view cell : cells) {
    html += fmt::format("<{0}>{1}</{0}>", tag, escape_html(cell));
  }
  return html + "</tr>\n";
}

std::string render_list(const std::vector<std::string>& items) {
  std::string html;
  for (const std::string& item : items) html += "<li>" + escape_html(item) + "</li>";
  return items.empty() ? "" : "<ul>" + html + "</ul>";
}

const char* get_verdict_class(ExitStatus status) {
  return status == ExitStatus::promises_kept ? "passed" : "failed";
}

std::string render_conclusion(const ReportDigest& digest) {
  return fmt::format("<p>{}</p>\n<h2 class=\"{}\">{}</h2>{}\n", escape_html(digest.title),
                     get_verdict_class(digest.exit_status), escape_html(digest.conclusion),
                     render_list(digest.invalid_reasons));
}

std::string render_verdict(const ReportDigest& digest) {
  std::string html = render_conclusion(digest) + "<table>\n";
  for (const PromiseVerdict& promise : digest.promises) {
    html += fmt::format("<tr><td class=\"{}\">{}</td><td>{}</td><td>{}{}</td></tr>\n",
                        promise.kept ? "passed" : "failed", promise.kept ? "kept" : "broken",
                        promise.title, promise.counters, render_list(promise.examples));
  }
  html += "</table>\n<h2>Key figures</h2>\n<table>\n";
  for (const auto& [label, value] : digest.figures) html += render_row("td", {label, value});
  return html + "</table>\n";
}

PlotLine make_line(std::string label, const EpochSeries& series, double scale) {
  PlotLine line{std::move(label)};
  for (const std::int64_t value : series.get_values()) line.values.push_back(scale * value);
  return line;
}

std::string render_plots(const RunContext& context, const Findings& findings) {
  std::string html =
      "<h2>Over time</h2>\n<p>The warm-up is shaded. Red marks are faults; hover over one for its "
      "target.</p>\n";
  const auto add_plot = [&](std::string_view title, const std::vector<PlotLine>& lines) {
    html += fmt::format("<h3>{}</h3>\n", title) + render_svg_plot(lines, context.epochs,
                                                                  context.measured_epochs,
                                                                  context.history.summary.faults);
  };
  const ServiceMeasures& service = findings.service;
  add_plot("Users under their minimum", {make_line("", service.lost_min_rate_users, 1)});
  add_plot("Admitted minimums with a usable access node",
           {make_line("", service.min_rate_users, 1)});
  add_plot("Traffic, Gbit/s", {make_line("delivered", service.delivered_bps, 1e-9),
                               make_line("offered", service.offered_bps, 1e-9)});
  add_plot("Leased blocks", {make_line("", service.leased_units, 1.0 / slots_per_epoch)});
  if (context.history.summary.simulated) return html;
  PlotLine planning;
  for (const Duration time : findings.control_plane.max_compute_time_by_epoch) {
    planning.values.push_back(1000 * to_seconds(time));
  }
  add_plot("Planning time of the slowest region, ms", {planning});
  return html;
}

std::string render_populations(const RunContext& context, const ServiceMeasures& service) {
  std::string html = "<h2>Populations</h2>\n<table>\n" +
                     render_row("th", {"Name", "Requested", "Admitted", "Minimums", "Unprotected",
                                       "Minimum-rate availability"});
  for (std::size_t index = 0; index < service.populations.size(); ++index) {
    const PopulationMeasures& measures = service.populations[index];
    html += render_row(
        "td",
        {context.world.get_populations()[index].spec.name, fmt::to_string(measures.requested),
         fmt::to_string(measures.admitted), fmt::to_string(measures.admitted_minimums),
         fmt::to_string(measures.unprotected),
         measures.admitted_minimums > 0 ? fmt::format("{:.5f}%", 100 * measures.get_availability())
                                        : "n/a"});
  }
  return html + "</table>\n";
}

std::string render_faults(const std::vector<FaultRecord>& faults) {
  if (faults.empty()) return "";
  const auto format_time = [](Time time) {
    return time == infinite_time ? "" : fmt::format("{:.3f} s", to_seconds(time));
  };
  std::string html =
      "<h2>Faults</h2>\n<table>\n" + render_row("th", {"Start", "End", "Action", "Node"});
  for (const FaultRecord& fault : faults) {
    html += render_row(
        "td", {format_time(fault.start), format_time(fault.end), fault.action, fault.node_name});
  }
  return html + "</table>\n";
}

std::string render_page(std::string_view scenario_name, std::string_view body) {
  return fmt::format(R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Skylease report: {}</title>
<style>{}</style>
</head>
<body>
<h1>Skylease report</h1>
{}</body>
</html>
)",
                     escape_html(scenario_name), style_sheet, body);
}

}  // namespace

std::string render_findings(const RunContext& context, const Findings& findings,
                            const ReportDigest& digest) {
  return render_verdict(digest) + render_plots(context, findings) +
         render_populations(context, findings.service) +
         render_faults(context.history.summary.faults);
}

std::string render_html(const RunContext& context, const Findings& findings,
                        const ReportDigest& digest) {
  return render_page(context.scenario.name, render_findings(context, findings, digest));
}

std::string render_windows_html(std::string_view scenario_name, const ReportDigest& digest,
                                std::span<const WindowSection> sections) {
  std::string html = render_conclusion(digest);
  if (!digest.recording_gaps.empty())
    html += "<p>Not checked:</p>" + render_list(digest.recording_gaps);
  for (const WindowSection& section : sections) {
    html += fmt::format(
        "<details{}><summary>{:.1f} to {:.1f} s: <span "
        "class=\"{}\">{}</span></summary>\n{}</details>\n",
        &section == &sections.back() ? " open" : "", to_seconds(section.times.start),
        to_seconds(section.times.end), get_verdict_class(section.exit_status),
        escape_html(section.conclusion), section.html);
  }
  return render_page(scenario_name, html);
}

}  // namespace skylease::checker
