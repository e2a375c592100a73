// `rotate-keys` and `rotate-token`.
#include <memory>

#include "cli/commands.hpp"
#include "cli/operator_options.hpp"

namespace skylease {
namespace {

struct RotationArguments : OperatorOptions {
  bool is_read_only = false;
  double grace_s = 300;
};

void run_key_rotation(const RotationArguments& arguments) {
  const std::vector<std::string> hosts = arguments.make_client().rotate_keys();
  arguments.print_result(
      {{"complete", hosts.empty()}, {"hosts_without_new_key", hosts}},
      hosts.empty()
          ? "rotated the keys\n"
          : fmt::format(
                "the rotation completes once this command has run with the same key on: {}\n",
                fmt::join(hosts, ", ")));
}

void run_token_rotation(const RotationArguments& arguments) {
  const std::string path =
      arguments.make_client().rotate_token(arguments.is_read_only, from_seconds(arguments.grace_s));
  arguments.print_result({{"token_file", path}, {"grace_s", arguments.grace_s}},
                         fmt::format("the new token is in {}; earlier ones expire within {} s\n",
                                     path, arguments.grace_s));
}

}  // namespace

void add_rotation_commands(CLI::App& app) {
  const auto arguments = std::make_shared<RotationArguments>();
  CLI::App& keys = add_operator_command(
      app, "rotate-keys", "Replace the keys of datagrams and admission tokens, without a gap",
      *arguments);
  add_timeout_option(keys, *arguments);
  keys.footer(
      "With --host, first write the new key to the --key-file of `up`.\n\nExample:\n  skylease "
      "rotate-keys --state state");
  keys.callback([arguments] { run_key_rotation(*arguments); });

  CLI::App& token =
      add_operator_command(app, "rotate-token", "Replace a token of the HTTP API", *arguments);
  token.add_flag("--read-only", arguments->is_read_only,
                 "Replace the read-only token instead of the full one");
  token.add_option("--grace-s", arguments->grace_s, "How long earlier tokens stay valid")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  token.footer(
      "With --token-file or --read-token-file, first write the new token to that "
      "file.\n\nExample:\n  skylease rotate-token --state state --grace-s 0");
  token.callback([arguments] { run_token_rotation(*arguments); });
}

}  // namespace skylease
