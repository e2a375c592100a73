#pragma once

#include <algorithm>
#include <ranges>
#include <span>

#include "checker/containers/interval_set.hpp"

namespace skylease::checker {

/// Returns the elements whose `epochs` overlap `range`, which is not empty. They are ascending.
template <typename Elements, typename Element = std::ranges::range_value_t<Elements>>
std::span<const Element> find_overlapping(const Elements& elements, EpochSpan range) {
  return {std::ranges::partition_point(
              elements, [&](const Element& element) { return element.epochs.end <= range.start; }),
          std::ranges::partition_point(
              elements, [&](const Element& element) { return element.epochs.start < range.end; })};
}

}  // namespace skylease::checker
