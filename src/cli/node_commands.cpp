#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.hpp"
#include "cli/time_option.hpp"
#include "runtime/node/node_process.hpp"
#include "runtime/node/role_adapter.hpp"
#include "runtime/node_key.hpp"

namespace skylease {
namespace {

void add_node_command(CLI::App& app, Role role, const std::string& description) {
  const auto options = std::make_shared<runtime::NodeProcessOptions>();
  options->address.role = role;
  const std::string name(runtime::node_command_names[to_index(role)]);
  CLI::App* command = app.add_subcommand(name, description);
  command->footer(
      fmt::format("Example: skylease run scenarios/demo.toml --output out --prepare-only\n"
                  "         skylease {} out --index 0 --first-start",
                  name));
  command->add_option("directory", options->output_directory, "Directory that `run` prepared")
      ->required();
  command->add_option("--index", options->address.index, "Index of the node within its role")
      ->required()
      ->check(CLI::Range(0, 65'535));
  command->add_flag("--first-start", options->first_start,
                    "The cluster is new. Never pass this on a restart");
  add_time_option(*command, "--start-time", options->start_time,
                  "Wall-clock instant of time 0, the same for all nodes (default: now)");
  // Hidden: only the launcher can provide the inherited descriptors.
  command->add_flag("--supervised", options->supervised)->group("");
  command->add_flag("--receive-files", options->receives_files)->needs("--supervised")->group("");
  command->callback(
      [options] { runtime::run_node_process(*options, *runtime::make_full_role_adapter()); });
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_node_command(app, Role::controller, "Run one controller replica until SIGTERM");
  add_node_command(app, Role::access_node, "Run one satellite or ground cell until SIGTERM");
  add_node_command(app, Role::gateway, "Run one gateway until SIGTERM");
  add_node_command(app, Role::terminal_host, "Run one host of simulated terminals until SIGTERM");
  add_node_command(app, Role::registry, "Run one replica of the customer registry until SIGTERM");
  add_node_command(app, Role::api_agent, "Run the API agent of one machine until SIGTERM");
}

}  // namespace skylease
