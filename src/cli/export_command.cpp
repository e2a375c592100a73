#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <memory>

#include "checker/records/recorded_run.hpp"
#include "checker/reports/table_export.hpp"
#include "cli/commands.hpp"
#include "operations/cluster_client.hpp"

namespace skylease {
namespace {

struct ExportOptions {
  std::vector<std::string> arguments;  ///< Directories, then the table.
  std::optional<std::string> users;
  std::optional<std::string> at;
};

void run_export(const ExportOptions& options) {
  const std::vector<std::filesystem::path> directories(options.arguments.begin(),
                                                       std::prev(options.arguments.end()));
  operations::flush_live_histories(directories);
  const checker::Recording recording = checker::load_recording(directories, options.at);
  std::optional<checker::UserSpan> users;
  if (options.users)
    users = checker::parse_user_range(*options.users, recording.latest.network.get_end_user());
  export_table(recording, options.arguments.back(), users, std::cout);
  if (history::is_state_directory(directories.front())) {
    fmt::print(stderr, "exported {}\n", recording.describe_coverage());
  }
  for (const std::string& sentence : recording.list_missing_history())
    fmt::print(stderr, "not exported: {}\n", sentence);
}

}  // namespace

void add_export_command(CLI::App& app, ExitStatus& /*exit_status*/) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App* command =
      app.add_subcommand("export", "Write a history table as CSV to standard output");
  command
      ->add_option("DIR_AND_TABLE", options->arguments,
                   "The output directory of each machine, then the table")
      ->required()
      ->expected(2, -1);
  command->add_option("--users", options->users, "Only users A to B, both included")
      ->type_name("A-B");
  command
      ->add_option("--at", options->at, "In a state directory: export only the window at this time")
      ->type_name("TIME");
  command->footer(fmt::format("Tables: {}\n\nExample:\n  skylease export out grants --users 0-99",
                              fmt::join(checker::get_table_names(), ", ")));
  command->callback([options] { run_export(*options); });
}

}  // namespace skylease
