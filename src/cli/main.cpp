#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>

#include "cli/commands.hpp"

namespace skylease {
namespace {

ExitStatus run_command_line(int argument_count, char** arguments) {
  CLI::App app{"Schedules satellite and ground links as fenced, time-limited leases.", "skylease"};
  app.set_version_flag("--version", "skylease " SKYLEASE_VERSION);
  app.require_subcommand(1);
  ExitStatus exit_status = ExitStatus::promises_kept;
  add_run_command(app, exit_status);
  add_simulate_command(app, exit_status);
  add_validate_command(app);
  add_capacity_command(app);
  add_propagate_command(app);
  add_check_command(app, exit_status);
  add_compare_command(app);
  add_export_command(app, exit_status);
  add_explain_command(app, exit_status);
  add_lifecycle_commands(app, exit_status);
  add_maintenance_commands(app);
  add_layout_commands(app);
  add_apply_command(app);
  add_backup_commands(app);
  add_rotation_commands(app);
  add_node_commands(app);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a misspelled command as a missing one.
    if (error.get_exit_code() != 0 && app.get_subcommands().empty() && app.remaining_size() > 0) {
      throw InputError("unknown command \"" + app.remaining().front() +
                       "\"; `skylease --help` lists the commands");
    }
    return app.exit(error) == 0 ? exit_status : ExitStatus::bad_input;
  }
  return exit_status;
}

}  // namespace
}  // namespace skylease

int main(int argc, char** argv) {
  using skylease::ExitStatus;
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit is then an error like a full disk.
  try {
    return static_cast<int>(skylease::run_command_line(argc, argv));
  } catch (const skylease::InputError& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return static_cast<int>(ExitStatus::bad_input);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return static_cast<int>(ExitStatus::invalid_run);
  }
}
