// Each function adds a subcommand whose callback stores its result in `exit_status`.
#pragma once

#include <CLI/App.hpp>

#include "core/errors.hpp"

namespace skylease {

void add_run_command(CLI::App& app, ExitStatus& exit_status);
void add_lifecycle_commands(CLI::App& app, ExitStatus& exit_status);
void add_maintenance_commands(CLI::App& app);
void add_layout_commands(CLI::App& app);
void add_apply_command(CLI::App& app);
void add_backup_commands(CLI::App& app);
void add_rotation_commands(CLI::App& app);
void add_node_commands(CLI::App& app);
void add_simulate_command(CLI::App& app, ExitStatus& exit_status);
void add_capacity_command(CLI::App& app);
void add_propagate_command(CLI::App& app);
void add_validate_command(CLI::App& app);
void add_check_command(CLI::App& app, ExitStatus& exit_status);
void add_compare_command(CLI::App& app);
void add_export_command(CLI::App& app, ExitStatus& exit_status);
void add_explain_command(CLI::App& app, ExitStatus& exit_status);

}  // namespace skylease
