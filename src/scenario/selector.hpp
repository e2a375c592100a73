// The syntax of the selectors in `[[faults]]` and `[[relay]]`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace skylease {

enum class SelectorKind : std::uint8_t {
  satellite,
  cell,
  gateway,
  controller,
  terminal_host,
  registry,
  api_agent,
  zone,
  host,
  host_of,
  leader,
  follower,
  busiest,
  fault,
  population,
  all,  ///< The selector `*`.
};

struct Selector {
  SelectorKind kind = SelectorKind::all;
  std::string argument;  ///< The text after the first colon; another selector for `host_of`.
};

/// Returns nothing if `text` is malformed. Every selector of a loaded scenario is well-formed.
std::optional<Selector> parse_selector(std::string_view text);

/// Returns true if `text` has the form `terminal_host:INDEX`. No other selector matches that role.
bool selects_terminal_hosts(std::string_view text);

/// Returns true if `name` equals `pattern`, in which each `*` stands for any text.
bool matches_pattern(std::string_view pattern, std::string_view name);

}  // namespace skylease
