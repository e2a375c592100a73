#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "core/identifiers.hpp"
#include "core/timing.hpp"

namespace skylease::terminal {

/// The round trips of claims. Those to an access node on a distant machine exceed the radio's, and
/// a claim that times out before its result is replaced by the next one for ever.
class RoundTripTable {
 public:
  void add_sample(AccessNodeId node, Duration round_trip) {
    const Duration excess =
        std::clamp<Duration>(round_trip - room_query_interval, 0ms, max_timeout_extension);
    Samples& samples = samples_.try_emplace(node, Samples{excess, excess}).first->second;
    samples.previous = std::exchange(samples.last, excess);
  }
  /// Returns the time to add to a timeout that assumes the radio's delay. It ignores one outlier.
  Duration get_timeout_extension(AccessNodeId node) const {
    const auto entry = samples_.find(node);
    return entry == samples_.end() ? 0ms : std::min(entry->second.previous, entry->second.last);
  }

 private:
  struct Samples {
    Duration previous{};
    Duration last{};
  };

  boost::unordered_flat_map<AccessNodeId, Samples> samples_;
};

}  // namespace skylease::terminal
