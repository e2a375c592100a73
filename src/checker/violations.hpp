#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease::checker {

enum class ViolationKind : std::uint8_t {
  double_grant,
  stale_term,
  version_regression,
  lost_admission,
  unserved_minimum,
  slow_restore,
  unanswered_request,
  overcommit,
  link_limit,
};

/// Indexed by `ViolationKind`.
inline constexpr std::array<std::string_view, 9> violation_names = {
    "double_grant",       "stale_term",       "version_regression",
    "lost_admission",     "unserved_minimum", "slow_restore",
    "unanswered_request", "overcommit",       "link_limit"};

struct Violation {
  Time time{};
  std::optional<UserId> user;
  std::optional<AccessNodeId> access_node;
  std::string explanation;

  auto operator<=>(const Violation&) const = default;
};

/// Counts violations and keeps the earliest of each kind, whatever the order of insertion.
class ViolationLog {
 public:
  static constexpr std::size_t max_example_count = 5;

  void add_violation(ViolationKind kind, Violation violation);
  void merge_log(const ViolationLog& other);

  std::uint64_t get_count(ViolationKind kind) const { return counts_[to_index(kind)]; }
  std::uint64_t get_total_count() const;
  const std::set<Violation>& get_examples(ViolationKind kind) const {
    return examples_[to_index(kind)];
  }

 private:
  std::array<std::uint64_t, violation_names.size()> counts_{};
  std::array<std::set<Violation>, violation_names.size()> examples_;
};

}  // namespace skylease::checker
