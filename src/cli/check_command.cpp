#include <CLI/CLI.hpp>
#include <memory>

#include "checker/check_directories.hpp"
#include "cli/commands.hpp"
#include "operations/cluster_client.hpp"

namespace skylease {

void add_check_command(CLI::App& app, ExitStatus& exit_status) {
  struct Options {
    std::vector<std::filesystem::path> directories;
    std::optional<std::string> at;
    bool json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("check", "Check a recorded run against the five promises");
  command->add_option("DIR", options->directories, "The output directory of each machine")
      ->required();
  command->add_flag("--json", options->json, "Print report.json instead of the verdict");
  command
      ->add_option("--at", options->at, "In a state directory: check only the window at this time")
      ->type_name("TIME");
  command->footer(
      "Writes report.json and report.html to the first DIR.\n\nExample:\n  skylease check out");
  command->callback([options, &exit_status] {
    const auto incomplete_directories = operations::flush_live_histories(options->directories);
    exit_status = check_directories(options->directories,
                                    options->json ? VerdictFormat::json : VerdictFormat::text,
                                    options->at, incomplete_directories);
  });
}

}  // namespace skylease
