// Implements both entry points: checker.hpp and check_directories.hpp.
#include "checker/checker.hpp"

#include <fmt/format.h>

#include "checker/check_directories.hpp"
#include "checker/html_report.hpp"
#include "checker/recorded_run.hpp"
#include "checker/report_digest.hpp"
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

ExitStatus check_run(const checker::RecordedRun& run, const std::filesystem::path& output_directory,
                     VerdictFormat format) {
  const checker::RunContext context = run.make_context();
  const checker::Findings findings =
      analyze_run(context, Threading::all_cores, BoundsMode::computed);
  const checker::Report report = make_report(context, findings);
  const checker::ReportDigest digest = checker::make_digest(report);
  const Verdict verdict = make_verdict(findings, report, digest);

  fmt::print("{}", format == VerdictFormat::json ? verdict.report_json : verdict.text);
  const OutputDirectory output(output_directory);
  history::write_file(output.get_json_report_path(), verdict.report_json);
  history::write_file(output.get_html_report_path(), render_html(context, findings, digest));
  return verdict.exit_status;
}

ExitStatus check_windows(const std::vector<std::filesystem::path>& directories,
                         VerdictFormat format) {
  const std::vector<history::Window> windows = checker::list_recorded_windows(directories);
  ExitStatus result = ExitStatus::promises_kept;
  for (std::size_t number = 1; const history::Window& window : windows) {
    fmt::print(stderr, "checking window {} of {}: {:.1f} to {:.1f} s\n", number++, windows.size(),
               to_seconds(window.start), to_seconds(window.end));
    try {
      const ExitStatus status =
          check_run(checker::load_recorded_window(window), directories.front(), format);
      if (result == ExitStatus::promises_kept || status == ExitStatus::promise_broken)
        result = status;
      std::fflush(stdout);
    } catch (const InputError& error) {
      // A power loss can damage one window, which must not hide the later ones.
      const bool is_damaged = history::is_retained(window);
      fmt::print(stderr, "skipped: {}\n",
                 is_damaged ? error.what() : "deleted by the retention limit");
      if (is_damaged && result != ExitStatus::promise_broken) result = ExitStatus::bad_input;
    }
  }
  return result;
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
                             VerdictFormat format, const std::optional<std::string>& at) {
  if (!at && history::is_state_directory(directories.front()))
    return check_windows(directories, format);
  return check_run(checker::load_recorded_run(directories, at), directories.front(), format);
}

}  // namespace skylease
