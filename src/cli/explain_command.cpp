#include <CLI/CLI.hpp>
#include <iostream>
#include <memory>

#include "checker/records/recorded_run.hpp"
#include "checker/reports/explanation.hpp"
#include "cli/commands.hpp"
#include "operations/cluster_client.hpp"

namespace skylease {
namespace {

struct ExplainOptions {
  std::vector<std::filesystem::path> directories;
  std::uint32_t user = 0;
  std::optional<std::string> at;
  bool json = false;
};

void run_explain(const ExplainOptions& options) {
  operations::flush_live_histories(options.directories);
  const auto explanation = explain_user(checker::load_recording(options.directories, options.at),
                                        to_id<UserId>(options.user), options.at);
  std::cout << (options.json ? explanation.dump(2) + "\n"
                             : checker::render_explanation(explanation));
}

}  // namespace

void add_explain_command(CLI::App& app, ExitStatus& /*exit_status*/) {
  const auto options = std::make_shared<ExplainOptions>();
  CLI::App* command = app.add_subcommand(
      "explain", "Show one user's admissions, links, grants and outages with their causes");
  command->add_option("DIR", options->directories, "The output directory of each machine")
      ->required();
  command->add_option("--user", options->user, "The user's number")->required();
  command
      ->add_option("--at", options->at,
                   "Show the state at this time (RFC 3339, or seconds from run.start) and only "
                   "the events within 5 s")
      ->type_name("TIME");
  command->add_flag("--json", options->json, "Print JSON");
  command->footer("Example:\n  skylease explain out --user 4711 --at 2024-11-18T12:00:40Z");
  command->callback([options] { run_explain(*options); });
}

}  // namespace skylease
