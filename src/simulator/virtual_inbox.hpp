#pragma once

#include <algorithm>
#include <array>
#include <iterator>
#include <string>
#include <tuple>
#include <utility>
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
  /// Linux doubles a `net.core.rmem_max` of 4 MiB, and charges 2,304 bytes for a full datagram.
  static constexpr std::size_t socket_capacity = (8 << 20) / 2304;
  /// As `runtime::Transport::max_queued_messages`.
  static constexpr std::size_t queue_capacity = 65'536;

  explicit VirtualInbox(Role role) : role_(role) {}

  /// Whether the socket buffer and the queues have the capacities of a real process.
  void set_bounded(bool is_bounded) {
    if (std::exchange(is_bounded_, is_bounded) == is_bounded) return;
    Heap datagrams = std::exchange(socket_, {});
    for (Heap& heap : heaps_)
      std::ranges::move(std::exchange(heap, {}), std::back_inserter(datagrams));
    is_first_drain_ = true;
    for (Datagram& datagram : datagrams) push_datagram(std::move(datagram));
  }

  void push_datagram(Datagram datagram) {
    Heap& heap = is_bounded_ ? socket_ : get_queue(datagram);
    push_heap_entry(heap, std::move(datagram));
  }

  /// Moves the datagrams that have arrived by `now` to the queues, and drops those that did not fit
  /// into the socket buffer since the previous call. Call it before `pop_datagram`.
  void drain_socket(Time now) {
    for (std::size_t count = 0; get_next_arrival(socket_) <= now; ++count) {
      Datagram datagram = pop_heap_entry(socket_);
      Heap& queue = get_queue(datagram);
      if ((count < socket_capacity || is_first_drain_) && queue.size() < queue_capacity) {
        push_heap_entry(queue, std::move(datagram));
      } else {
        ++drop_count_;
      }
    }
    is_first_drain_ = false;
  }

  std::uint64_t get_drop_count() const { return drop_count_; }

  Time get_next_arrival() const {
    Time arrival = get_next_arrival(socket_);
    for (const Heap& heap : heaps_) arrival = std::min(arrival, get_next_arrival(heap));
    return arrival;
  }

  /// Requires that a datagram has arrived by `now`.
  Datagram pop_datagram(Time now) {
    std::array<Time, input_class_count> arrivals;
    std::ranges::transform(heaps_, arrivals.begin(),
                           [](const Heap& heap) { return get_next_arrival(heap); });
    return pop_heap_entry(heaps_[to_index(select_input_class(role_, arrivals, now))]);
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

  static void push_heap_entry(Heap& heap, Datagram datagram) {
    heap.push_back(std::move(datagram));
    std::ranges::push_heap(heap, arrives_later);
  }

  static Datagram pop_heap_entry(Heap& heap) {
    std::ranges::pop_heap(heap, arrives_later);
    Datagram datagram = std::move(heap.back());
    heap.pop_back();
    return datagram;
  }

  Heap& get_queue(const Datagram& datagram) {
    return heaps_[to_index(get_input_class(role_, datagram.envelope, datagram.payload))];
  }

  Role role_;
  bool is_bounded_ = false;
  bool is_first_drain_ = false;  ///< `socket_` can then hold datagrams that were queued already.
  std::uint64_t drop_count_ = 0;
  Heap socket_;  ///< If `is_bounded_`, the datagrams in flight and in the socket buffer.
  std::array<Heap, input_class_count> heaps_;
};

}  // namespace skylease::simulator
