// Implements both entry points: checker.hpp and check_directories.hpp.
#include "checker/checker.hpp"

#include <fmt/format.h>

#include <map>

#include "checker/check_directories.hpp"
#include "checker/records/recorded_run.hpp"
#include "checker/reports/html_report.hpp"
#include "checker/reports/report_digest.hpp"
#include "history/file_io.hpp"
#include "history/output_directory.hpp"

namespace skylease {
namespace {

Verdict make_verdict(const checker::Findings& findings, const checker::Report& report,
                     const checker::ReportDigest& digest) {
  return {.exit_status = digest.exit_status,
          .violation_count = findings.violations.get_total_count(),
          .min_rate_availability = findings.service.sum_populations().get_availability(),
          .unserved_user_count_at_end = findings.service.unserved_users_at_end,
          .text = render_text(digest),
          .report_json = checker::serialize_report(report)};
}

struct CheckedRun {
  checker::Findings findings;
  checker::Report report;
  checker::ReportDigest digest;
};

void print_text(std::string_view text) {
  fmt::print("{}", text);
  std::fflush(stdout);
}

/// Prints the verdict if `format` is text.
CheckedRun check_and_print(const checker::RunContext& context, VerdictFormat format) {
  CheckedRun run{analyze_run(context, Threading::all_cores, BoundsMode::computed)};
  run.report = make_report(context, run.findings);
  run.digest = checker::make_digest(run.report);
  if (format == VerdictFormat::text) print_text(render_text(run.digest));
  return run;
}

/// Also prints `report` if `format` is JSON.
void write_reports(const OutputDirectory& output, const checker::Report& report,
                   const std::string& html, VerdictFormat format) {
  if (format == VerdictFormat::json) print_text(checker::serialize_report(report));
  history::write_file(output.get_json_report_path(), checker::serialize_report(report));
  history::write_file(output.get_html_report_path(), html);
}

ExitStatus check_run(const checker::RecordedRun& recorded,
                     const std::filesystem::path& output_directory, VerdictFormat format) {
  const checker::RunContext context = recorded.make_context();
  const CheckedRun run = check_and_print(context, format);
  write_reports(OutputDirectory(output_directory), run.report,
                render_html(context, run.findings, run.digest), format);
  return run.digest.exit_status;
}

/// Appends the window's report to `reports`, unless the window is skipped.
checker::WindowSection check_window(const history::Window& window, VerdictFormat format,
                                    checker::Report& reports) {
  try {
    const checker::RecordedRun recorded = checker::load_recorded_window(window);
    const checker::RunContext context = recorded.make_context();
    const CheckedRun run = check_and_print(context, format);
    reports.push_back(run.report);
    // The recording gaps decide whether unrecorded terminal hosts prevent a pass of all windows.
    const bool is_only_incomplete =
        run.digest.exit_status == ExitStatus::invalid_run && run.digest.invalid_reasons.empty();
    return {{window.start, window.end},
            is_only_incomplete ? ExitStatus::promises_kept : run.digest.exit_status,
            run.digest.conclusion,
            render_findings(context, run.findings, run.digest)};
  } catch (const InputError& error) {
    // A power loss can damage one window, which must not hide the later ones.
    const bool is_damaged = history::is_retained(window);
    const std::string conclusion =
        fmt::format("skipped: {}", is_damaged ? error.what() : "deleted by the retention limit");
    fmt::print(stderr, "{}\n", conclusion);
    return {{window.start, window.end},
            is_damaged ? ExitStatus::bad_input : ExitStatus::promises_kept,
            conclusion};
  }
}

/// Returns the worst verdict of `sections`.
checker::ReportDigest combine_verdicts(std::span<const checker::WindowSection> sections) {
  using enum ExitStatus;
  for (const auto& [status, text] :
       {std::pair(promise_broken, "FAILED: a promise was broken"),
        std::pair(bad_input, "INCOMPLETE: the history is damaged"),
        std::pair(invalid_run, "INVALID: the run did not follow its scenario")}) {
    if (const auto count =
            std::ranges::count(sections, status, &checker::WindowSection::exit_status)) {
      return {.exit_status = status,
              .conclusion = fmt::format("{} in {} of {} windows", text, count, sections.size())};
    }
  }
  return {.conclusion = "PASSED: all 5 promises kept in every retained window"};
}

/// Returns the last of `reports` with the violations, exemptions and invalid reasons of all.
checker::Report combine_reports(const checker::Report& reports) {
  if (reports.empty()) return checker::Report::object();
  checker::Report total = reports.back();
  checker::Report examples = checker::Report::array();
  checker::Report reasons = checker::Report::array();
  std::map<std::string, std::size_t> example_counts;
  for (const checker::Report& report : reports) {
    for (const checker::Report& example : report["violation_examples"]) {
      if (++example_counts[example["kind"]] <= checker::ViolationLog::max_example_count)
        examples.push_back(example);
    }
    reasons.insert(reasons.end(), report["invalid_reasons"].begin(),
                   report["invalid_reasons"].end());
  }
  for (const char* key : {"violations", "excused"}) {
    for (const auto& counter : total[key].items()) {
      std::uint64_t sum = 0;
      for (const checker::Report& report : reports)
        sum += report[key][counter.key()].get<std::uint64_t>();
      counter.value() = sum;
    }
  }
  total["valid"] = reasons.empty();
  total["invalid_reasons"] = std::move(reasons);
  total["violation_examples"] = std::move(examples);
  return total;
}

ExitStatus check_windows(const std::vector<std::filesystem::path>& directories,
                         VerdictFormat format,
                         std::span<const std::filesystem::path> incomplete_directories) {
  const OutputDirectory output(directories.front());
  const Scenario scenario = deserialize_scenario(output.read_serialized_scenario());
  const std::vector<history::Window> windows = checker::list_recorded_windows(directories);
  std::vector<checker::WindowSection> sections;
  checker::Report reports = checker::Report::array();
  for (const history::Window& window : windows) {
    fmt::print(stderr, "checking window {} of {}: {:.1f} to {:.1f} s\n", sections.size() + 1,
               windows.size(), to_seconds(window.start), to_seconds(window.end));
    sections.push_back(check_window(window, format, reports));
  }
  checker::ReportDigest digest = combine_verdicts(sections);
  digest.title = "Retained history: " + checker::describe_periods(windows, scenario.run.start);
  for (const history::RecordingGap& gap : history::list_recording_gaps(directories, windows)) {
    digest.recording_gaps.push_back(checker::describe_gap(gap));
    if (!gap.prevents_pass || digest.exit_status != ExitStatus::promises_kept) continue;
    digest.exit_status = ExitStatus::invalid_run;
    digest.conclusion =
        "INCOMPLETE: no promise was broken in a retained window, but " + checker::describe_gap(gap);
  }
  if (!incomplete_directories.empty() && digest.exit_status == ExitStatus::promises_kept) {
    digest.exit_status = ExitStatus::invalid_run;
    digest.conclusion = fmt::format(
        "INCOMPLETE: no promise was broken in a retained window, but the newest segment of {} is "
        "incomplete",
        incomplete_directories.front().string());
  }
  if (format == VerdictFormat::text) {
    fmt::print("\n{}\n", digest.title);
    for (const std::string& gap : digest.recording_gaps) fmt::print("Not checked: {}\n", gap);
    print_text(digest.conclusion + "\n");
  }
  checker::Report report = combine_reports(reports);
  if (digest.exit_status == ExitStatus::invalid_run ||
      digest.exit_status == ExitStatus::bad_input) {
    report["valid"] = false;
    report["invalid_reasons"].push_back(digest.conclusion);
  }
  report["verdict"] = digest.conclusion;
  report["recording_gaps"] = digest.recording_gaps;
  report["windows"] = std::move(reports);
  write_reports(output, report, render_windows_html(scenario.name, digest, sections), format);
  return digest.exit_status;
}

}  // namespace

Verdict check_history(const Scenario& scenario, const Network& network, const World& world,
                      const RunHistory& history, Threading threading, BoundsMode bounds_mode,
                      int deadline_percent) {
  const checker::RunContext context(scenario, network, world, history, deadline_percent);
  const checker::Findings findings = analyze_run(context, threading, bounds_mode);
  const checker::Report report = make_report(context, findings);
  return make_verdict(findings, report, checker::make_digest(report));
}

ExitStatus check_directories(const std::vector<std::filesystem::path>& directories,
                             VerdictFormat format, const std::optional<std::string>& at,
                             std::span<const std::filesystem::path> incomplete_directories) {
  if (!at && history::is_state_directory(directories.front()))
    return check_windows(directories, format, incomplete_directories);
  return check_run(checker::load_recorded_run(directories, at), directories.front(), format);
}

}  // namespace skylease
