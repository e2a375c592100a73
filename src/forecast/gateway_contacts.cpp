#include "forecast/gateway_contacts.hpp"

#include <boost/container/flat_map.hpp>

#include "forecast/links.hpp"
#include "topology/backhaul.hpp"

namespace skylease::forecast {
namespace {

/// Like `get_mask_clearance`, for the feeder mask.
double get_min_feeder_dot_product(const Vec3& position) {
  const double radius_km = get_length(position);
  const double mask = to_radians(feeder_mask_deg);
  return radius_km * earth_radius_km *
         std::cos(std::acos(std::min(1.0, std::cos(mask) * earth_radius_km / radius_km)) - mask);
}

/// A satellite that covers the point starts or stops reaching a gateway.
struct Event {
  Epoch epoch = 0;
  int change = 0;
  AccessNodeId satellite{};
  std::optional<GatewayId> gateway;  ///< Absent with inter-satellite links.
};

/// The satellites that cover a point and reach a gateway at one instant.
class Paths {
 public:
  explicit Paths(const Network& network) : network_(network) {}

  void apply_event(const Event& event) {
    auto& gateways = gateways_by_satellite_[event.satellite];
    count_dependence(gateways, -1);
    if (event.change > 0) {
      gateways.push_back(event.gateway);
    } else {
      gateways.erase(std::ranges::find(gateways, event.gateway));
    }
    count_dependence(gateways, 1);
    if (gateways.empty()) gateways_by_satellite_.erase(event.satellite);
    if (event.gateway) {
      add_to_count(satellite_counts_, *event.gateway, event.change);
    } else {
      unrestricted_count_ += event.change;
    }
  }

  /// Appends the period from `start_epoch` to `end_epoch`.
  void add_period(Epoch start_epoch, Epoch end_epoch, PassSchedule& schedule) const {
    if (gateways_by_satellite_.empty()) return;
    int max_lost_count = 1;
    for (const auto& [gateway, count] : dependent_counts_)
      max_lost_count = std::max(max_lost_count, count);
    const int satellite_count = static_cast<int>(gateways_by_satellite_.size());
    schedule.path_periods.push_back({start_epoch, end_epoch, satellite_count + 1 - max_lost_count});
    double total_kbps = 0;
    double largest_kbps = 0;
    for (const auto& [gateway, count] : satellite_counts_) {
      const double capacity_kbps = to_limit_kbps(network_.get_gateway(gateway).capacity_bps);
      total_kbps += capacity_kbps;
      largest_kbps = std::max(largest_kbps, capacity_kbps);
    }
    // See `RouteRoom::get_capacity`, which this approximates.
    const double surviving_kbps =
        std::min(total_kbps - (satellite_counts_.size() > 1 ? largest_kbps : 0),
                 total_kbps * std::max(1, satellite_count - 1) / satellite_count);
    if (unrestricted_count_ == 0 && surviving_kbps < unlimited_kbps / 4) {
      schedule.gateway_periods.emplace_back(surviving_kbps,
                                            Period{start_epoch, end_epoch, satellite_count});
    }
  }

 private:
  using Counts = boost::container::flat_map<GatewayId, int>;

  static void add_to_count(Counts& counts, GatewayId gateway, int change) {
    int& count = counts[gateway];
    count += change;
    if (count == 0) counts.erase(gateway);
  }

  void count_dependence(std::span<const std::optional<GatewayId>> gateways, int change) {
    if (gateways.size() != 1) return;
    if (const std::optional<GatewayId> gateway = gateways.front())
      add_to_count(dependent_counts_, *gateway, change);
  }

  const Network& network_;
  Counts satellite_counts_;     ///< The satellites that see each gateway.
  Counts dependent_counts_;     ///< Those that see no other.
  int unrestricted_count_ = 0;  ///< Those with inter-satellite links.
  boost::container::flat_map<AccessNodeId, std::vector<std::optional<GatewayId>>>
      gateways_by_satellite_;
};

/// Returns the events in order of time. Of simultaneous events, ends precede starts.
std::vector<Event> list_events(const Network& network, std::span<const Pass> passes,
                               std::span<const std::vector<Contact>> contacts_by_satellite) {
  std::vector<Event> events;
  for (const Pass& pass : passes) {
    const auto add_events = [&](Epoch start_epoch, Epoch end_epoch,
                                std::optional<GatewayId> gateway) {
      if (start_epoch >= end_epoch) return;
      events.push_back({start_epoch, 1, pass.satellite, gateway});
      events.push_back({end_epoch, -1, pass.satellite, gateway});
    };
    if (!is_bent_pipe(network, pass.satellite)) add_events(pass.rise_epoch, pass.set_epoch, {});
    for (const Contact& contact :
         contacts_by_satellite[network.get_satellite_index(pass.satellite)]) {
      add_events(std::max(pass.rise_epoch, contact.start_epoch),
                 std::min(pass.set_epoch, contact.end_epoch), contact.gateway);
    }
  }
  std::ranges::sort(events, {},
                    [](const Event& event) { return std::pair(event.epoch, event.change); });
  return events;
}

/// Returns the parts of the passes in which their satellites reach any gateway.
std::vector<Pass> list_usable_passes(std::span<const Event> events) {
  std::vector<Pass> passes;
  boost::unordered_flat_map<AccessNodeId, std::pair<int, Epoch>> counts_and_rises;
  for (const Event& event : events) {
    auto& [count, rise_epoch] = counts_and_rises[event.satellite];
    if (count == 0) rise_epoch = event.epoch;
    count += event.change;
    if (count == 0) passes.push_back({event.satellite, rise_epoch, event.epoch});
  }
  return passes;
}

}  // namespace

std::vector<Contact> find_contacts(const Network& network, std::size_t satellite_index,
                                   std::span<const Vec3> positions, Epoch start_epoch,
                                   Epoch interval_epochs) {
  std::vector<double> min_dot_products(positions.size());
  std::ranges::transform(positions, min_dot_products.begin(), get_min_feeder_dot_product);
  const Epoch end_epoch = start_epoch + (std::ssize(positions) - 1) * interval_epochs;
  std::vector<Contact> contacts;
  for (std::size_t gateway_index = 0; gateway_index < network.gateways.size(); ++gateway_index) {
    const GatewaySite& gateway = network.gateways[gateway_index];
    const auto id = to_id<GatewayId>(gateway_index);
    for (std::size_t middle = 1; middle < positions.size(); middle += 2) {
      const Arc arc{start_epoch + static_cast<Epoch>(middle) * interval_epochs, interval_epochs};
      const Vec3& site = gateway.get_position(get_epoch_start(arc.middle_epoch));
      const auto get_clearance = [&](std::size_t index) {
        return dot(positions[index], site) - min_dot_products[index];
      };
      const ArcClearances clearances = {get_clearance(middle - 1), get_clearance(middle),
                                        get_clearance(middle + 1)};
      if (get_max_clearance(clearances) < 0) continue;
      const std::optional<Pass> pass = find_pass(network, satellite_index, arc, clearances);
      if (!pass) continue;
      if (contacts.empty() || contacts.back().gateway != id ||
          contacts.back().end_epoch < pass->rise_epoch)
        contacts.push_back({pass->satellite, id, pass->rise_epoch});
      contacts.back().end_epoch = pass->set_epoch;
    }
  }
  const Lifetime& lifetime = network.satellites[satellite_index].lifetime;
  for (Contact& contact : contacts) {
    if (const Epoch first_epoch = network.get_gateway(contact.gateway).first_epoch; first_epoch > 0)
      contact.start_epoch = std::max(contact.start_epoch, first_epoch);
    // A contact continues beyond the ends of the table and of the lifetime.
    if (contact.start_epoch > std::max(start_epoch, lifetime.first_epoch))
      contact.start_epoch = get_interval_start(contact.start_epoch + avoidance_interval_epochs - 1);
    if (contact.end_epoch < std::min(end_epoch, lifetime.end_epoch))
      contact.end_epoch = get_interval_start(contact.end_epoch);
  }
  return contacts;
}

PassSchedule make_bent_pipe_schedule(const Network& network, std::vector<Pass> passes,
                                     std::span<const std::vector<Contact>> contacts_by_satellite,
                                     Epoch start_epoch, Epoch end_epoch) {
  const std::vector<Event> events = list_events(network, passes, contacts_by_satellite);
  PassSchedule schedule(list_usable_passes(events), start_epoch, end_epoch);
  schedule.usable_passes = std::exchange(schedule.passes, PassTable(std::move(passes)));
  Paths paths(network);
  for (const Event& event : events) {
    if (const Epoch epoch = std::min(event.epoch, end_epoch); epoch > start_epoch)
      paths.add_period(std::exchange(start_epoch, epoch), epoch, schedule);
    paths.apply_event(event);
  }
  std::ranges::stable_sort(schedule.path_periods, {}, &Period::satellite_count);
  std::ranges::stable_sort(schedule.gateway_periods, {}, &std::pair<double, Period>::first);
  return schedule;
}

}  // namespace skylease::forecast
