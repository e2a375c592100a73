#include "deployment/impairments.hpp"

#include <algorithm>
#include <optional>

#include "deployment/node_set.hpp"
#include "deployment/nodes.hpp"
#include "deployment/time_window.hpp"
#include "topology/network.hpp"

namespace skylease {
namespace {

constexpr Duration max_relay_jitter = 5ms;
constexpr Duration max_local_jitter = 1ms;
/// Light takes this long over a slant range of 1,500 km.
constexpr Duration satellite_radio_delay = 5ms;

bool has_end_with_role(const Envelope& envelope, Role role) {
  return envelope.source.role == role || envelope.destination.role == role;
}

bool is_inside_zone(const Network& network, const Envelope& envelope) {
  const std::optional<ZoneId> zone = find_zone(network, envelope.source);
  return zone && zone == find_zone(network, envelope.destination);
}

/// Returns the node next to `node` on the path of `envelope`, in the direction of `path_end`.
NodeAddress get_adjacent_node(const Envelope& envelope, NodeAddress node, NodeAddress path_end) {
  return envelope.gateway && node.role != Role::gateway ? to_address(*envelope.gateway) : path_end;
}

bool matches_path(const wire::NodeFilter& filter, const Envelope& envelope) {
  return matches_node(filter, envelope.source) || matches_node(filter, envelope.destination) ||
         (envelope.gateway && matches_node(filter, to_address(*envelope.gateway)));
}

}  // namespace

/// The combination of all [[relay]] entries that apply to one datagram.
struct Impairments::PathConditions {
  std::optional<Duration> min_delay;
  Duration max_delay{};
  double loss = 0;
  double radio_loss = 0;
  double duplicate = 0;
  double reorder = 0;
  Duration reorder_delay{};

  void apply_entry(const wire::RelayCondition& entry) {
    if (entry.has_min_delay_us()) {
      min_delay = Duration(entry.min_delay_us());
      max_delay = Duration(entry.max_delay_us());
    }
    loss = entry.has_loss() ? entry.loss() : loss;
    radio_loss = entry.has_radio_loss() ? entry.radio_loss() : radio_loss;
    duplicate = entry.has_duplicate() ? entry.duplicate() : duplicate;
    reorder = entry.has_reorder() ? entry.reorder() : reorder;
    reorder_delay = entry.has_reorder_us() ? Duration(entry.reorder_us()) : reorder_delay;
  }
};

bool is_radio_path(const Envelope& envelope) {
  return has_end_with_role(envelope, Role::terminal_host) &&
         has_end_with_role(envelope, Role::access_node);
}

NodeAddress get_next_hop(const Envelope& envelope, NodeAddress sender) {
  return get_adjacent_node(envelope, sender, envelope.destination);
}

Impairments::Impairments(const Network& network, NodeAddress address, std::uint64_t seed,
                         topology::SatelliteMeshCache* mesh_cache)
    : network_(&network),
      address_(address),
      random_(seed, to_filter_key(address)),
      path_delays_(network, Random(random_.draw_bits()), mesh_cache) {}

Impairments::ArrivalTimes Impairments::draw_arrival_times(const Envelope& envelope, Time now) {
  if (is_radio_path(envelope)) {
    return draw_radio_arrivals(envelope, now);
  }
  if (is_cut_on_departure(envelope)) {
    return {};
  }
  // The source has already applied the impairments of the whole path to a forwarded datagram.
  ArrivalTimes arrivals = envelope.source == address_ ? draw_relay_arrivals(envelope, now)
                                                      : ArrivalTimes{now + min_hop_delay};
  for (const wire::HoldCondition& hold : conditions_.holds()) {
    if (contains_time(hold.window(), now)) {
      for (Time& arrival : arrivals) {
        arrival = std::max(arrival, Time(hold.delivery_us()));
      }
    }
  }
  return arrivals;
}

bool Impairments::is_cut_on_arrival(const Envelope& envelope) const {
  const NodeAddress previous_hop = get_adjacent_node(envelope, address_, envelope.source);
  return !is_radio_path(envelope) &&
         std::ranges::any_of(conditions_.cuts(), [&](const wire::CutCondition& cut) {
           return cut.inbound() && (matches_node(cut.peers(), previous_hop) ||
                                    matches_node(cut.peers(), envelope.source));
         });
}

bool Impairments::is_cut_on_departure(const Envelope& envelope) const {
  return std::ranges::any_of(conditions_.cuts(), [&](const wire::CutCondition& cut) {
    return cut.outbound() && (matches_node(cut.peers(), get_next_hop(envelope, address_)) ||
                              matches_node(cut.peers(), envelope.destination));
  });
}

bool Impairments::is_capturing(Time now) const {
  return std::ranges::any_of(conditions_.capture_windows(), [now](const wire::TimeWindow& window) {
    return contains_time(window, now);
  });
}

Impairments::PathConditions Impairments::get_path_conditions(const Envelope& envelope,
                                                             Time now) const {
  PathConditions path;
  for (const wire::RelayCondition& entry : conditions_.relay()) {
    if (contains_time(entry.window(), now) &&
        (entry.has_targets() ? matches_path(entry.targets(), envelope)
                             : !is_inside_zone(*network_, envelope))) {
      path.apply_entry(entry);
    }
  }
  return path;
}

Impairments::ArrivalTimes Impairments::draw_radio_arrivals(const Envelope& envelope, Time now) {
  if (random_.draw_bernoulli(get_path_conditions(envelope, now).radio_loss)) {
    return {};
  }
  const NodeAddress access_node =
      envelope.source.role == Role::access_node ? envelope.source : envelope.destination;
  const bool is_satellite = network_->is_satellite(to_id<AccessNodeId>(access_node.index));
  return {now + (is_satellite ? satellite_radio_delay : min_hop_delay)};
}

Impairments::ArrivalTimes Impairments::draw_relay_arrivals(const Envelope& envelope, Time now) {
  const PathConditions path = get_path_conditions(envelope, now);
  if (random_.draw_bernoulli(path.loss)) {
    return {};
  }
  const Duration forwarding_delay = envelope.gateway ? min_hop_delay : Duration::zero();
  ArrivalTimes arrivals(random_.draw_bernoulli(path.duplicate) ? 2 : 1);
  for (Time& arrival : arrivals) {
    arrival =
        now + std::max(min_hop_delay, draw_path_delay(envelope, path, now) - forwarding_delay);
    if (random_.draw_bernoulli(path.reorder)) {
      arrival += draw_duration(Duration::zero(), path.reorder_delay);
    }
  }
  return arrivals;
}

Duration Impairments::draw_path_delay(const Envelope& envelope, const PathConditions& path,
                                      Time now) {
  if (!path.min_delay) {
    if (has_end_with_role(envelope, Role::terminal_host)) return min_hop_delay;
    const Duration max_jitter =
        is_inside_zone(*network_, envelope) ? max_local_jitter : max_relay_jitter;
    return path_delays_.get_delay(envelope, now) + draw_duration(Duration::zero(), max_jitter);
  }
  const Duration delay = draw_duration(*path.min_delay, path.max_delay);
  const bool is_access_leg = !envelope.gateway && has_end_with_role(envelope, Role::access_node);
  return is_access_leg ? delay / 2 : delay;
}

Duration Impairments::draw_duration(Duration low, Duration high) {
  return low + Duration(random_.draw_index((high - low).count() + 1));
}

}  // namespace skylease
