#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "checker/reports/comparison.hpp"
#include "cli/commands.hpp"

namespace skylease {

void add_compare_command(CLI::App& app) {
  const auto directories = std::make_shared<std::vector<std::filesystem::path>>();
  CLI::App* command = app.add_subcommand("compare", "Print the reports of runs side by side");
  command->footer("Example: skylease compare out/greedy out/price");
  command->add_option("directories", *directories, "Output directories; changes refer to the first")
      ->required();
  const CLI::Option* json =
      command->add_flag("--json")->description("Print the compared figures as JSON");
  command->callback([directories, json] {
    const checker::Report comparison = checker::compare_reports(*directories);
    fmt::print("{}", *json ? checker::serialize_report(comparison)
                           : checker::render_comparison(comparison));
  });
}

}  // namespace skylease
