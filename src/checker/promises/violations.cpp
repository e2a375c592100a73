#include "checker/promises/violations.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

namespace skylease::checker {
namespace {

void add_example(Violation violation, std::set<Violation>& examples) {
  examples.insert(std::move(violation));
  if (examples.size() > ViolationLog::max_example_count) examples.erase(std::prev(examples.end()));
}

}  // namespace

void ViolationLog::add_violation(ViolationKind kind, Violation violation) {
  ++counts_[to_index(kind)];
  add_example(std::move(violation), examples_[to_index(kind)]);
}

void ViolationLog::merge_log(const ViolationLog& other) {
  std::ranges::transform(exemption_counts_, other.exemption_counts_, exemption_counts_.begin(),
                         std::plus());
  for (std::size_t kind = 0; kind < counts_.size(); ++kind) {
    counts_[kind] += other.counts_[kind];
    for (const Violation& example : other.examples_[kind]) add_example(example, examples_[kind]);
  }
}

std::uint64_t ViolationLog::get_total_count() const {
  return std::reduce(counts_.begin(), counts_.end());
}

}  // namespace skylease::checker
