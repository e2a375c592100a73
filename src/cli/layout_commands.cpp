// `move`, `retire-host` and `split`.
#include "cli/commands.hpp"
#include "cli/operator_options.hpp"
#include "operations/layout.hpp"

namespace skylease {
namespace {

struct Arguments : OperatorOptions {
  LayoutChange change;
};

void run_change(const Arguments& arguments) {
  operations::ClusterClient client = arguments.make_client();
  nlohmann::json replicas;
  client.run_operation([&] { replicas = change_layout(client, arguments.change); });
  std::string text;
  for (const nlohmann::json& replica : replicas) {
    const std::string host = replica.at("host");
    text += fmt::format("added {}{}\n", replica.at("name").get<std::string>(),
                        host.empty() ? "" : " on host " + host);
  }
  arguments.print_result({{"added_replicas", replicas}},
                         text.empty() ? "no replica moved\n" : text);
}

}  // namespace

void add_layout_commands(CLI::App& app) {
  constexpr int max_moved_count = 32;
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, LayoutAction action, const char* description,
                               const char* example) -> CLI::App& {
    CLI::App& command = add_operator_command(app, name, description, *arguments);
    add_timeout_option(command, *arguments);
    command.footer(fmt::format("Example:\n  skylease {} --state state {}", name, example));
    return *command.callback([arguments, action] {
      arguments->change.action = action;
      run_change(*arguments);
    });
  };

  CLI::App& move =
      add_command("move", LayoutAction::move,
                  "Replace controllers with new ones on another machine", "controller:0.2 --to d");
  move.add_option("replica", arguments->change.replicas, "Names of controllers")
      ->expected(1, max_moved_count)
      ->required();
  move.add_option("--to", arguments->change.host, "The host; by default the least used one");

  add_command("retire-host", LayoutAction::retire_host,
              "Move all controllers off a machine, which may be down", "b")
      .add_option("host", arguments->change.host, "The host's name")
      ->required();

  add_command("split", LayoutAction::split, "Give half of a region's users to a new region",
              "--region 0")
      .add_option("--region", arguments->change.region, "The region's number in `status`")
      ->required();
}

}  // namespace skylease
