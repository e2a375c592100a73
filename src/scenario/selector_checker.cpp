#include "scenario/selector_checker.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/customers.hpp"
#include "scenario/text_file.hpp"

namespace skylease::input {
namespace {

template <typename Item>
std::vector<std::string_view> collect_names(const std::vector<Item>& items) {
  std::vector<std::string_view> names;
  for (const Item& item : items) {
    if (!item.name.empty()) names.push_back(item.name);
  }
  return names;
}

bool accepts_pattern(SelectorKind kind) { return kind < SelectorKind::host_of; }

}  // namespace

std::optional<std::string> SelectorChecker::find_problem(std::string_view text) {
  const std::optional<Selector> selector = parse_selector(text);
  if (!selector) {
    return fmt::format(
        "\"{}\" is not a selector; expected * or KIND:NAME, where KIND is satellite, cell, "
        "gateway, controller, terminal_host, registry, api_agent, zone, host, host_of, leader, "
        "follower, busiest, fault or population",
        text);
  }
  if (selector->kind == SelectorKind::all) return std::nullopt;
  if (selector->kind == SelectorKind::host_of) return find_problem(selector->argument);
  if ((selector->kind == SelectorKind::leader || selector->kind == SelectorKind::follower) &&
      get_customer_host_count(scenario_) > 0 &&
      selector->argument == scenario_.populations.back().name) {
    return fmt::format("\"{}\": customers have no main region; use controller:NAME", text);
  }
  const std::vector<std::string_view> names = get_names(selector->kind);
  const auto is_selected = [&](std::string_view name) {
    return accepts_pattern(selector->kind) ? matches_pattern(selector->argument, name)
                                           : selector->argument == name;
  };
  if (std::ranges::any_of(names, is_selected)) return std::nullopt;
  if (names.empty())
    return fmt::format("\"{}\" matches nothing; the scenario has no name of that kind", text);
  return fmt::format("\"{}\" matches nothing; the names are {}", text,
                     abbreviate_text(fmt::format("{}", fmt::join(names, ", "))));
}

std::vector<std::string_view> SelectorChecker::get_names(SelectorKind kind) {
  switch (kind) {
    case SelectorKind::satellite:
      return collect_names(scenario_.satellites);
    case SelectorKind::cell:
      return collect_names(scenario_.ground_cells);
    case SelectorKind::gateway:
      return collect_names(scenario_.gateways);
    case SelectorKind::controller:
      return collect_names(get_network().controllers);
    case SelectorKind::terminal_host:
      return get_index_names(Role::terminal_host);
    case SelectorKind::registry:
      return get_index_names(Role::registry);
    case SelectorKind::api_agent:
      return get_index_names(Role::api_agent);
    case SelectorKind::zone:
      return collect_names(get_network().zones);
    case SelectorKind::host:
      return collect_names(scenario_.hosts);
    case SelectorKind::fault:
      return collect_names(scenario_.faults);
    default:
      return collect_names(scenario_.populations);
  }
}

std::vector<std::string_view> SelectorChecker::get_index_names(Role role) {
  const std::uint32_t node_count = get_network().get_node_count(role);
  while (index_names_.size() < node_count)
    index_names_.push_back(std::to_string(index_names_.size()));
  return {index_names_.begin(), index_names_.begin() + node_count};
}

const Network& SelectorChecker::get_network() {
  if (!network_) network_ = make_network(scenario_, make_world(scenario_));
  return *network_;
}

}  // namespace skylease::input
