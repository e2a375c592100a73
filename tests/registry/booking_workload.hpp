#pragma once

#include "customer/bookings.hpp"
#include "registry/search_cluster.hpp"

namespace skylease {

/// Creates ships that follow itineraries, and books, changes, cancels and lists their bookings.
/// Each ship has one call at a time, which any agent repeats until it is answered.
class BookingWorkload {
 public:
  BookingWorkload(SearchCluster& cluster, Random& random);

  /// Call regularly.
  void send_calls(bool starts_calls);
  /// Returns how the answers, the registry's table and its forecast differ from the confirmed
  /// changes. Requires a healed cluster.
  std::vector<std::string> list_problems() const;

 private:
  struct Ship {
    std::optional<std::uint32_t> user;
    wire::Itinerary route;
    std::map<std::uint64_t, wire::Booking> bookings;  ///< The confirmed ones.
    std::optional<wire::HostQuery> query;
    std::optional<NodeAddress> agent;  ///< Of the attempt in progress.
    Time next_call_time{};
  };

  wire::HostQuery draw_creation(Ship& ship);
  wire::Booking draw_booking(const Ship& ship);
  wire::HostQuery draw_query(const Ship& ship);
  void handle_answer(Ship& ship, wire::HostAnswer answer);
  void apply_change(Ship& ship, const wire::BookingChange& change, const wire::HostAnswer& answer);
  /// Returns an empty string if `bookings` are the confirmed ones, apart from any that have ended.
  std::string compare_bookings(const Ship& ship, const std::vector<wire::Booking>& bookings) const;

  SearchCluster& cluster_;
  Random& random_;
  std::vector<NodeAddress> agents_ = cluster_.list_nodes(Role::api_agent);
  std::vector<Ship> ships_{6};
  std::vector<std::string> problems_;
  int confirmed_count_ = 0;
};

}  // namespace skylease
