#include "runtime/node/supervised_arguments.hpp"

#include <algorithm>
#include <charconv>

#include "runtime/node_key.hpp"

namespace skylease::runtime {
namespace {

constexpr const char* first_start_flag = "--first-start";
constexpr const char* receive_files_flag = "--receive-files";

}  // namespace

std::vector<std::string> format_supervised_arguments(const NodeProcessOptions& options) {
  std::vector<std::string> arguments{
      std::string(node_command_names[to_index(options.address.role)]), options.output_directory,
      "--index", std::to_string(options.address.index), "--supervised"};
  if (options.first_start) arguments.emplace_back(first_start_flag);
  if (options.receives_files) arguments.emplace_back(receive_files_flag);
  return arguments;
}

std::optional<NodeProcessOptions> parse_supervised_arguments(
    const std::vector<std::string>& arguments) {
  if (arguments.size() < 4) return std::nullopt;
  const auto* const command = std::ranges::find(node_command_names, arguments[0]);
  if (command == node_command_names.end()) return std::nullopt;
  NodeProcessOptions options{
      .output_directory = arguments[1],
      .address = {static_cast<Role>(command - node_command_names.begin())},
      .first_start = std::ranges::count(arguments, first_start_flag) > 0,
      .supervised = true,
      .receives_files = std::ranges::count(arguments, receive_files_flag) > 0};
  const std::string& index = arguments[3];
  std::from_chars(index.data(), index.data() + index.size(), options.address.index);
  if (format_supervised_arguments(options) != arguments) return std::nullopt;
  return options;
}

}  // namespace skylease::runtime
