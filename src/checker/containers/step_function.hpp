#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "checker/containers/overlap.hpp"

namespace skylease::checker {

/// A value for every epoch, stored as adjacent spans with different values.
template <typename Value>
class StepFunction {
 public:
  struct Step {
    EpochSpan epochs;
    Value value;
  };

  explicit StepFunction(Value value = {})
      : steps_{{{-get_epoch(infinite_time), get_epoch(infinite_time)}, value}} {}

  /// Replaces each value from `start_epoch` on with `transform(value)`.
  template <typename Transform>
  void transform_values(Epoch start_epoch, Transform transform) {
    if (steps_.size() == 1 && transform(steps_.front().value) == steps_.front().value) return;
    auto index = &find_steps({start_epoch, start_epoch + 1}).front() - steps_.data();
    if (steps_[index].epochs.start < start_epoch) {
      const Step head{{steps_[index].epochs.start, start_epoch}, steps_[index].value};
      steps_.insert(steps_.begin() + index, head);
      steps_[++index].epochs.start = start_epoch;
    }
    for (auto step = steps_.begin() + index; step != steps_.end(); ++step) {
      step->value = transform(step->value);
      if (step == steps_.begin() || std::prev(step)->value != step->value) continue;
      step->epochs.start = std::prev(step)->epochs.start;
      step = steps_.erase(std::prev(step));
    }
  }
  void set_values(Epoch start_epoch, Value value) {
    transform_values(start_epoch, [&](Value) { return value; });
  }

  std::span<const Step> get_steps() const { return {steps_.data(), steps_.size()}; }
  std::span<const Step> find_steps(EpochSpan epochs) const {
    return find_overlapping(get_steps(), epochs);
  }
  Value get_value(Epoch epoch) const { return find_steps({epoch, epoch + 1}).front().value; }

 private:
  boost::container::small_vector<Step, 1> steps_;
};

}  // namespace skylease::checker
