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
  operations::RestoreTarget target;

  void print_summary(const char* outcome, const operations::BackupSummary& summary) const {
    nlohmann::ordered_json result = {{"time", summary.time},
                                     {"file_count", summary.file_count},
                                     {"byte_count", summary.byte_count}};
    std::string text = fmt::format("{} the state of {}: {} files, {} bytes\n", outcome,
                                   summary.time, summary.file_count, summary.byte_count);
    if (!summary.hosts.empty()) {
      result.update({{"hosts", summary.hosts}, {"omitted_hosts", summary.omitted_hosts}});
      text += fmt::format("hosts: {}\n", fmt::join(summary.hosts, ", "));
    }
    for (const auto& [name, reason] : summary.omitted_hosts)
      fmt::print(stderr, "warning: the backup lacks host {}: {}\n", name, reason);
    print_result(result, text);
    if (!summary.defects.empty())
      throw std::runtime_error(fmt::to_string(fmt::join(summary.defects, "\n")));
  }
};

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& backup = add_operator_command(
      app, "backup", "Copy the customers, admissions, network and keys of all machines",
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
  using Kind = operations::RestoreTarget::Kind;
  const auto add_host_option = [&](const char* name, Kind kind, const char* description) {
    const auto set_target = [arguments, kind](const std::string& host_name) {
      arguments->target = {kind, host_name};
    };
    return restore.add_option_function<std::string>(name, set_target, description)
        ->type_name("NAME");
  };
  add_host_option("--host", Kind::stored_host,
                  "The machine to restore; by default, the one that wrote the backup");
  add_host_option("--replace-host", Kind::replaced_host,
                  "Prepare this machine of a running cluster, with empty disks")
      ->excludes("--host");
  add_host_option("--new-host", Kind::new_host,
                  "The same for a machine that will join with `up --join`")
      ->excludes("--host", "--replace-host");
  restore.footer("Example:\n  skylease restore backups/monday --state state");
  restore.callback([arguments] {
    // The restored files are private, so only their owner can start the cluster.
    std::error_code error;
    runtime::create_files_as_owner_of(std::filesystem::exists(arguments->state_directory, error)
                                          ? arguments->state_directory
                                          : arguments->backup_directory);
    arguments->print_summary(
        "restored", operations::restore_backup(arguments->backup_directory,
                                               arguments->state_directory, arguments->target));
  });
}

}  // namespace skylease
