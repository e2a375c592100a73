#include <CLI/CLI.hpp>
#include <boost/regex.hpp>
#include <csignal>
#include <cstdio>
#include <iostream>

#include "cli/commands.hpp"

namespace skylease {
namespace {

/// CLI11 reads an integer with a leading zero as octal.
std::string remove_leading_zeros(const std::string& text) {
  static const boost::regex zeros(R"(^(\s*[-+]?)0+(?=\d))");
  return boost::regex_replace(text, zeros, "$1");
}

void make_integers_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT") ||
        type_name.starts_with("ENUM"))
      option->transform(remove_leading_zeros);
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) make_integers_decimal(*subcommand);
}

/// Returns false, after a message, if any write to standard output has failed.
bool flush_standard_output() {
  if (std::cout.flush() && std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return true;
  std::fprintf(stderr, "error: cannot write standard output, so it is incomplete\n");
  return false;
}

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
  make_integers_decimal(app);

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
    const ExitStatus status = skylease::run_command_line(argc, argv);
    const bool is_output_complete = skylease::flush_standard_output();
    return static_cast<int>(
        is_output_complete || status != ExitStatus::promises_kept ? status : ExitStatus::bad_input);
  } catch (const skylease::InputError& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return static_cast<int>(ExitStatus::bad_input);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    // `fmt::print` throws if a write fails.
    return static_cast<int>(skylease::flush_standard_output() ? ExitStatus::invalid_run
                                                              : ExitStatus::bad_input);
  }
}
