#include "scenario/fault_arguments.hpp"

#include <fmt/format.h>

#include <sstream>

#include "core/errors.hpp"
#include "scenario/documents.hpp"
#include "scenario/scenario.hpp"

namespace skylease {
namespace {

toml::table parse_value(const std::string& text) {
  try {
    return input::parse_toml(input::TextFile("argument", "value = " + text));
  } catch (const InputError&) {
    return toml::table{{"value", text}};
  }
}

}  // namespace

std::string format_fault_keys(const std::string& action,
                              const std::vector<std::string>& arguments) {
  toml::table keys{{"action", action}, {"target", toml::array()}};
  for (const std::string& argument : arguments) {
    const std::size_t separator = argument.find_first_of(":=");
    if (separator == std::string::npos || argument[separator] == ':') {
      keys["target"].as_array()->push_back(argument);
      continue;
    }
    const std::string key = argument.substr(0, separator);
    if (!keys.insert(key, *parse_value(argument.substr(separator + 1)).get("value")).second) {
      throw InputError(fmt::format("{}: the key {} is already set", argument, key));
    }
  }
  return (std::ostringstream() << keys).str();
}

void reject_cpu_faults(const Scenario& scenario) {
  const auto fault = std::ranges::find(scenario.faults, FaultAction::slow_cpu, &FaultSpec::action);
  if (fault == scenario.faults.end()) return;
  throw InputError(
      fmt::format("{}: the fault with at_s = {} has action = \"slow_cpu\", which needs virtual "
                  "time; use `skylease simulate`",
                  scenario.name, to_seconds(fault->at)));
}

}  // namespace skylease
