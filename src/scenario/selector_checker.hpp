#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/scenario.hpp"
#include "scenario/selector.hpp"

namespace skylease::input {

/// Checks selectors against the names in a scenario, which must outlive the checker.
class SelectorChecker {
 public:
  explicit SelectorChecker(const Scenario& scenario, std::optional<Network> network = {})
      : scenario_(scenario), network_(std::move(network)) {}

  /// Returns why `text` is malformed or can select nothing, if it is or can.
  std::optional<std::string> find_problem(std::string_view text);

 private:
  std::vector<std::string_view> get_names(SelectorKind kind);
  /// Builds the network at first use, because that visits every user.
  std::vector<std::string_view> get_index_names(Role role);
  const Network& get_network();

  const Scenario& scenario_;
  std::optional<Network> network_;
  std::vector<std::string> index_names_;
};

}  // namespace skylease::input
