// `backup` and `restore`.
#include <memory>

#include "cli/commands.hpp"
#include "cli/operator_options.hpp"
#include "operations/backup.hpp"
#include "runtime/system/file_owner.hpp"

namespace skylease {
namespace {

struct BackupArguments : OperatorOptions {
  std::filesystem::path backup_directory;
  std::optional<std::string> host_name;
  std::optional<std::string> new_host_name;

  void print_summary(const char* outcome, const operations::BackupSummary& summary) const {
    print_result({{"time", summary.time},
                  {"file_count", summary.file_count},
                  {"byte_count", summary.byte_count}},
                 fmt::format("{} the state of {}: {} files, {} bytes\n", outcome, summary.time,
                             summary.file_count, summary.byte_count));
  }
};

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& backup = add_operator_command(
      app, "backup", "Copy the admissions, network and keys of a running or stopped cluster",
      *arguments);
  backup.add_option("--output", arguments->backup_directory, "A new or empty directory")
      ->type_name("DIR")
      ->required();
  add_timeout_option(backup, *arguments);
  backup.footer("Example:\n  skylease backup --state state --output backups/monday");
  backup.callback([arguments] {
    arguments->print_summary(
        "saved", operations::create_backup(arguments->state_directory, arguments->backup_directory,
                                           from_seconds(arguments->timeout_s)));
  });

  CLI::App& restore = add_operator_command(
      app, "restore", "Create a state directory from a backup; `up` then resumes it", *arguments);
  restore.add_option("backup", arguments->backup_directory, "The directory that `backup` wrote")
      ->required();
  restore
      .add_option(
          "--replace-host", arguments->host_name,
          "Prepare this machine of a running cluster, with empty disks, from any machine's backup")
      ->type_name("NAME");
  restore
      .add_option("--new-host", arguments->new_host_name,
                  "The same for a machine that will join with `up --join`")
      ->type_name("NAME")
      ->excludes("--replace-host");
  restore.footer("Example:\n  skylease restore backups/monday --state state");
  restore.callback([arguments] {
    // The restored files are private, so only their owner can start the cluster.
    std::error_code error;
    runtime::create_files_as_owner_of(std::filesystem::exists(arguments->state_directory, error)
                                          ? arguments->state_directory
                                          : arguments->backup_directory);
    arguments->print_summary(
        "restored", operations::restore_backup(
                        arguments->backup_directory, arguments->state_directory,
                        arguments->host_name ? arguments->host_name : arguments->new_host_name,
                        arguments->new_host_name.has_value()));
  });
}

}  // namespace skylease
