// The command line that a launcher gives a node, without the name of the program.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/node/node_process.hpp"

namespace skylease::runtime {

std::vector<std::string> format_supervised_arguments(const NodeProcessOptions& options);
/// Returns nothing unless `arguments` is a result of `format_supervised_arguments`.
std::optional<NodeProcessOptions> parse_supervised_arguments(
    const std::vector<std::string>& arguments);

}  // namespace skylease::runtime
