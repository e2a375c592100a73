#include "scenario/selector.hpp"

#include <algorithm>
#include <array>

namespace skylease {
namespace {

/// Indexed by `SelectorKind`.
constexpr std::array<std::string_view, 15> kind_names = {
    "satellite", "cell",      "gateway", "controller", "terminal_host",
    "registry",  "api_agent", "zone",    "host",       "host_of",
    "leader",    "follower",  "busiest", "fault",      "population"};

}  // namespace

std::optional<Selector> parse_selector(std::string_view text) {
  if (text == "*") return Selector{};
  const std::size_t colon = text.find(':');
  if (colon == std::string_view::npos) return std::nullopt;
  const auto* name = std::ranges::find(kind_names, text.substr(0, colon));
  const std::string_view argument = text.substr(colon + 1);
  if (name == kind_names.end() || argument.empty()) return std::nullopt;
  const auto kind = static_cast<SelectorKind>(name - kind_names.begin());
  if (kind == SelectorKind::host_of &&
      (argument.starts_with("host_of:") || selects_terminal_hosts(argument) ||
       !parse_selector(argument))) {
    return std::nullopt;
  }
  return Selector{kind, std::string(argument)};
}

bool selects_terminal_hosts(std::string_view text) { return text.starts_with("terminal_host:"); }

bool matches_pattern(std::string_view pattern, std::string_view name) {
  std::size_t star = pattern.find('*');
  if (star == std::string_view::npos) return pattern == name;
  if (!name.starts_with(pattern.substr(0, star))) return false;
  // The leftmost match of each literal leaves the most text for the later ones.
  for (; star != std::string_view::npos; star = pattern.find('*')) {
    const std::size_t match = name.find(pattern.substr(0, star));
    if (match == std::string_view::npos) return false;
    name.remove_prefix(match + star);
    pattern.remove_prefix(star + 1);
  }
  return name.ends_with(pattern);
}

}  // namespace skylease
