#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <optional>

#include "core/time.hpp"

namespace skylease::checker {

/// The half-open interval [start, end).
template <typename Value>
struct Span {
  Value start{};
  Value end{};

  Value get_length() const { return end - start; }
  bool is_empty() const { return end <= start; }
  bool contains(Value value) const { return start <= value && value < end; }
  Span clip_to(Span bounds) const {
    return {std::max(start, bounds.start), std::min(end, bounds.end)};
  }
  bool operator==(const Span&) const = default;
};

/// A set of values as ascending, disjoint, non-adjacent spans. Most sets have one or two spans and
/// millions are built per check, so small ones do not allocate.
template <typename Value>
class IntervalSet {
 public:
  IntervalSet() = default;
  IntervalSet(Span<Value> span) { add_span(span); }

  auto begin() const { return spans_.begin(); }
  auto end() const { return spans_.end(); }
  bool is_empty() const { return spans_.empty(); }

  void add_span(Span<Value> span) {
    if (span.is_empty()) return;
    if (spans_.empty() || spans_.back().end < span.start) {
      spans_.push_back(span);
      return;
    }
    const auto first = std::ranges::lower_bound(spans_, span.start, {}, &Span<Value>::end);
    const auto last = std::ranges::upper_bound(spans_, span.end, {}, &Span<Value>::start);
    if (first == last) {
      spans_.insert(first, span);
      return;
    }
    *first = {std::min(first->start, span.start), std::max(std::prev(last)->end, span.end)};
    spans_.erase(std::next(first), last);
  }

  /// Returns the span that contains `value`, or else the next one.
  std::optional<Span<Value>> find_next_span(Value value) const {
    const auto next = find_first_ending_after(value);
    return next == end() ? std::nullopt : std::optional(*next);
  }

  /// Returns the span that contains `value`.
  std::optional<Span<Value>> find_span(Value value) const {
    return contains(value) ? find_next_span(value) : std::nullopt;
  }

  /// Returns the lowest `start` from `earliest` such that the set has [start, start + length).
  std::optional<Value> find_run(Value earliest, Value length) const {
    for (auto span = find_first_ending_after(earliest); span != end(); ++span) {
      const Value start = std::max(span->start, earliest);
      if (span->end - length >= start) return start;
    }
    return std::nullopt;
  }

  bool contains(Value value) const {
    const auto next = find_first_ending_after(value);
    return next != end() && next->start <= value;
  }

  bool contains_span(Span<Value> span) const {
    const auto next = find_first_ending_after(span.start);
    return next != end() && next->start <= span.start && span.end <= next->end;
  }

  bool overlaps_span(Span<Value> span) const {
    const auto next = find_first_ending_after(span.start);
    return next != end() && next->start < span.end;
  }

  Value get_length() const {
    Value length{};
    for (const Span<Value>& span : spans_) length += span.get_length();
    return length;
  }

  IntervalSet& operator|=(const IntervalSet& other) {
    for (const Span<Value>& span : other) add_span(span);
    return *this;
  }

  IntervalSet operator&(const IntervalSet& other) const {
    IntervalSet result;
    for (const Span<Value>& span : spans_) {
      other.visit_overlaps(span, [&](Span<Value> overlap) { result.add_span(overlap); });
    }
    return result;
  }

  IntervalSet operator-(const IntervalSet& other) const {
    IntervalSet result;
    for (const Span<Value>& span : spans_) {
      Value start = span.start;
      other.visit_overlaps(span, [&](Span<Value> overlap) {
        result.add_span({start, overlap.start});
        start = overlap.end;
      });
      result.add_span({start, span.end});
    }
    return result;
  }

  bool operator==(const IntervalSet&) const = default;

 private:
  auto find_first_ending_after(Value value) const {
    return std::ranges::upper_bound(spans_, value, {}, &Span<Value>::end);
  }

  template <typename Visitor>
  void visit_overlaps(Span<Value> bounds, Visitor&& visit) const {
    for (auto span = find_first_ending_after(bounds.start);
         span != end() && span->start < bounds.end; ++span) {
      visit(span->clip_to(bounds));
    }
  }

  boost::container::small_vector<Span<Value>, 3> spans_;
};

using EpochSpan = Span<Epoch>;
using EpochSet = IntervalSet<Epoch>;
using TimeSpan = Span<Time>;
using TimeSet = IntervalSet<Time>;

/// Returns the first epoch that starts at or after `time`.
constexpr Epoch round_up_to_epoch(Time time) { return get_epoch(time - Duration(1)) + 1; }

inline TimeSet to_times(const EpochSet& epochs) {
  TimeSet times;
  for (const auto [start, end] : epochs) {
    times.add_span({get_epoch_start(start), get_epoch_start(end)});
  }
  return times;
}

/// Returns the epochs that lie entirely in `times`.
inline EpochSet get_contained_epochs(const TimeSet& times) {
  EpochSet epochs;
  for (const auto [start, end] : times) epochs.add_span({round_up_to_epoch(start), get_epoch(end)});
  return epochs;
}

/// Returns the epochs that start in `times`.
inline EpochSet get_started_epochs(const TimeSet& times) {
  EpochSet epochs;
  for (const auto [start, end] : times)
    epochs.add_span({round_up_to_epoch(start), round_up_to_epoch(end)});
  return epochs;
}

/// Returns the epochs that lie at least partly in `times`.
inline EpochSet get_overlapped_epochs(const TimeSet& times) {
  EpochSet epochs;
  for (const auto [start, end] : times) epochs.add_span({get_epoch(start), round_up_to_epoch(end)});
  return epochs;
}

}  // namespace skylease::checker
