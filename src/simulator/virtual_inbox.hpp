#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <tuple>
#include <vector>

#include "core/node.hpp"
#include "deployment/event_order.hpp"

namespace skylease::simulator {

struct Datagram {
  Time arrival{};
  /// With `sequence`, orders datagrams of equal `arrival` independently of thread scheduling.
  NodeAddress sender;
  std::uint64_t sequence = 0;
  Envelope envelope;
  bool replayed = false;
  std::string payload;
};

/// The datagrams that wait for a node or are on their way to it, in the order of its transport.
class VirtualInbox {
 public:
  explicit VirtualInbox(Role role) : role_(role) {}

  void push_datagram(Datagram datagram) {
    Heap& heap = heaps_[to_index(get_input_class(role_, datagram.envelope, datagram.payload))];
    heap.push_back(std::move(datagram));
    std::ranges::push_heap(heap, arrives_later);
  }

  Time get_next_arrival() const {
    Time arrival = infinite_time;
    for (const Heap& heap : heaps_) arrival = std::min(arrival, get_next_arrival(heap));
    return arrival;
  }

  /// Requires that a datagram has arrived by `now`.
  Datagram pop_datagram(Time now) {
    Heap& heap = *std::ranges::find_if(
        heaps_, [&](const Heap& other) { return get_next_arrival(other) <= now; });
    std::ranges::pop_heap(heap, arrives_later);
    Datagram datagram = std::move(heap.back());
    heap.pop_back();
    return datagram;
  }

 private:
  using Heap = std::vector<Datagram>;

  static constexpr auto arrives_later = [](const Datagram& left, const Datagram& right) {
    return std::tie(left.arrival, left.sender, left.sequence) >
           std::tie(right.arrival, right.sender, right.sequence);
  };

  static Time get_next_arrival(const Heap& heap) {
    return heap.empty() ? infinite_time : heap.front().arrival;
  }

  Role role_;
  std::array<Heap, input_class_count> heaps_;
};

}  // namespace skylease::simulator
