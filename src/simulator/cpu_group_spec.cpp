#include "simulator/cpu_group_spec.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <string>

#include "core/errors.hpp"

namespace skylease::simulator {
namespace {

/// Indexed by `Role`.
constexpr std::array<std::string_view, role_count> role_names = {
    "controller", "access-node", "gateway", "terminal-host", "registry", "api-agent"};
constexpr double min_cpu_speed = 1e-4;
constexpr double max_time_s = 1e9;

/// Removes `separator` and a number from the front of `text`. Returns false if they are not there.
template <typename Number>
bool consume_number(std::string_view& text, char separator, Number& number) {
  if (!text.starts_with(separator)) return false;
  const auto [end, error] = std::from_chars(text.data() + 1, text.data() + text.size(), number);
  if (error != std::errc()) return false;
  text.remove_prefix(end - text.data());
  return true;
}

}  // namespace

CpuGroupSpec parse_cpu_group(std::string_view text) {
  const auto require = [&](bool condition, std::string_view expectation) {
    if (!condition)
      throw InputError(fmt::format("CPU group \"{}\": expected {}", text, expectation));
  };
  constexpr std::string_view syntax = "ROLES=COUNT[xSPEED][@START_S-END_S]";
  CpuGroupSpec spec;
  const std::string role_list(text.substr(0, text.find('=')));
  std::string_view rest = text.substr(role_list.size());
  require(consume_number(rest, '=', spec.cpu_count), syntax);
  consume_number(rest, 'x', spec.cpu_speed);
  if (double start_s = 0, end_s = 0; consume_number(rest, '@', start_s)) {
    require(consume_number(rest, '-', end_s), syntax);
    require(start_s >= 0 && start_s < end_s && end_s <= max_time_s,
            fmt::format("0 <= START_S < END_S <= {}", max_time_s));
    spec.start = from_seconds(start_s);
    spec.end = from_seconds(end_s);
  }
  require(rest.empty(), syntax);
  require(spec.cpu_count >= 1, "a COUNT of at least 1");
  require(spec.cpu_speed >= min_cpu_speed && spec.cpu_speed <= 1,
          fmt::format("a SPEED from {} to 1", min_cpu_speed));
  if (role_list == "all") {
    spec.roles.assign(all_roles.begin(), all_roles.end());
    return spec;
  }
  std::vector<std::string> names;
  boost::split(names, role_list, [](char character) { return character == ','; });
  for (const std::string& name : names) {
    const auto* entry = std::ranges::find(role_names, name);
    require(entry != role_names.end(),
            fmt::format("ROLES to be all, or a list of {}", fmt::join(role_names, ", ")));
    spec.roles.push_back(static_cast<Role>(entry - role_names.begin()));
  }
  return spec;
}

void check_cpu_groups(std::span<const CpuGroupSpec> groups) {
  for (std::size_t index = 0; index < groups.size(); ++index) {
    for (const CpuGroupSpec& earlier : groups.first(index)) {
      const Time start = std::max(earlier.start, groups[index].start);
      const auto role = std::ranges::find_first_of(earlier.roles, groups[index].roles);
      if (role == earlier.roles.end() || start >= std::min(earlier.end, groups[index].end))
        continue;
      throw InputError(fmt::format("the role {} is in two CPU groups at {} s",
                                   role_names[to_index(*role)], to_seconds(start)));
    }
  }
}

}  // namespace skylease::simulator
