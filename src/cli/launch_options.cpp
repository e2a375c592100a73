#include "cli/launch_options.hpp"

#include <CLI/CLI.hpp>

#include "cli/api_options.hpp"
#include "cli/time_option.hpp"
#include "runtime/system/daemon.hpp"
#include "scenario/customers.hpp"
#include "scheduler/policy.hpp"

namespace skylease {
namespace {

CLI::Option* add_host_options(CLI::App& command, runtime::HostOptions& options) {
  CLI::Option* host =
      command.add_option("--host", options.name, "Run only the nodes of this [[hosts]] entry");
  add_time_option(command, "--start-time", options.start_time,
                  "Wall-clock instant of time 0, the same on all hosts. Optional for up")
      ->needs(host);
  host->needs(command
                  .add_option("--key-file", options.key_file,
                              "At least 32 random bytes with mode 0600, the same on all hosts")
                  ->needs(host));
  command.add_option("--base-port", options.base_port, "First UDP port, the same on all hosts")
      ->check(CLI::Range(1, 65'535))
      ->capture_default_str()
      ->needs(host);
  command
      .add_option("--bundle-bytes", options.bundle_bytes,
                  "Largest bundle of datagrams between machines, if the MTU allows; 0 for none")
      ->check(CLI::Range(runtime::max_datagram_bytes, runtime::max_bundle_bytes) |
              CLI::IsMember({0}))
      ->capture_default_str()
      ->needs(host);
  return host;
}

}  // namespace

runtime::LaunchResult LaunchArguments::launch_cluster(const Deployment& deployment,
                                                      const api::RunChecker& check_run) const {
  return api::launch_with_api(deployment, options, api, check_run);
}

void add_launch_options(CLI::App& command, LaunchArguments& arguments) {
  command.add_option("--policy", arguments.options.policy, "Link association policy")
      ->check(CLI::IsMember(get_policy_names()))
      ->capture_default_str();
  command
      .add_option("--cpu-group-size", arguments.options.cpu_group_size,
                  "How many CPUs each node may run on; 0 for all")
      ->check(CLI::Range(0, 1024))
      ->capture_default_str();
  command
      .add_option("--customer-hosts", arguments.customer_host_count,
                  "Processes for the terminals that the API creates, one per 50,000; the same on "
                  "all hosts (default: 0 for run; for up, the last value or 2)")
      ->check(CLI::Range(1U, max_customer_host_count));
  add_api_options(command, arguments.api);
  const CLI::Option* host = add_host_options(command, arguments.host);
  command.parse_complete_callback([host, &arguments] {
    runtime::ignore_hangup_signals();
    if (host->count() > 0) arguments.options.host = arguments.host;
  });
}

}  // namespace skylease
