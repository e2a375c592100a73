#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/service.hpp"
#include "customer/customer.pb.h"
#include "forecast/bottleneck.hpp"

namespace skylease::registry {

/// What the forecast has refused a request for.
struct CapacityRefusal {
  UserId user{};
  std::uint32_t sequence = 0;
  Bottleneck bottleneck;
};

inline wire::Bottleneck encode_bottleneck(const Bottleneck& bottleneck) {
  wire::Bottleneck message;
  message.set_kind(to_index(bottleneck.kind));
  message.set_epoch(bottleneck.epoch);
  if (bottleneck.node_index) message.set_node_index(*bottleneck.node_index);
  return message;
}

/// Keeps the bottleneck of a customer's request until its region has committed the refusal, so that
/// neither ledgers nor the terminals' protocol carry it. A new leader starts without any.
class BottleneckTable {
 public:
  void add_refusal(const CapacityRefusal& refusal) { refusals_[refusal.user] = refusal; }

  /// Adds the bottleneck to `decision` if that is the refusal.
  void complete_decision(UserId user, wire::Decision& decision) {
    const auto entry = refusals_.find(user);
    if (entry == refusals_.end() || entry->second.sequence > decision.sequence()) return;
    const std::uint32_t reason = to_index(AdmissionReason::no_capacity);
    if (entry->second.sequence == decision.sequence() &&
        (decision.reason() == reason || decision.change_refusal() == reason)) {
      *decision.mutable_bottleneck() = encode_bottleneck(entry->second.bottleneck);
    }
    refusals_.erase(entry);
  }

 private:
  boost::unordered_flat_map<UserId, CapacityRefusal> refusals_;
};

}  // namespace skylease::registry
