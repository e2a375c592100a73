// The plain data that a `World` is built from. docs/scenario.md describes each member.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/service.hpp"
#include "core/time.hpp"
#include "orbit/geometry.hpp"

namespace skylease {

/// The closed interval [low, high].
struct Interval {
  double low = 0;
  double high = 0;

  bool contains(double value) const { return low <= value && value <= high; }
  bool operator==(const Interval&) const = default;
};

/// A spherical cap. A radius of half the Earth's circumference or more is the whole globe.
struct Area {
  LatLon centre;
  double radius_km = 0;

  bool operator==(const Area&) const = default;
};

struct Place {
  LatLon position;
  double weight = 1;  ///< Positive.

  bool operator==(const Place&) const = default;
};

/// A user that a record of a file defines. Present values replace the population's.
struct ListedUser {
  std::string name;
  std::optional<double> min_rate_kbps;  ///< 0 is best effort.
  std::optional<double> max_rate_kbps;  ///< 0 is no limit.
  std::optional<int> priority;
  std::optional<int> weight;
  std::optional<std::uint8_t> terminal_type_number;
  std::optional<double> min_uplink_kbps;
  std::optional<double> max_uplink_kbps;

  bool operator==(const ListedUser&) const = default;
};

/// Other terms for some users of a population. Absent values stay as they are.
struct ServiceChange {
  Interval at_s;
  double share = 1;  ///< The probability that the change selects a user.
  std::optional<double> min_rate_kbps;
  std::optional<double> max_rate_kbps;
  std::optional<int> priority;
  std::optional<int> weight;
  std::optional<int> max_links;
  std::optional<Protection> protection;
  std::optional<bool> require_protection;
  std::optional<double> min_uplink_kbps;
  std::optional<double> max_uplink_kbps;

  bool operator==(const ServiceChange&) const = default;
};

/// Two or more points joined by great circles; consecutive points are distinct and not antipodal.
using Route = std::vector<LatLon>;

enum class UserKind : std::uint8_t { fixed, ship, train };
enum class DemandDistribution : std::uint8_t { fixed, pareto };
enum class Activity : std::uint8_t { exponential, always, periodic };

/// Indexed by `UserKind`.
inline constexpr std::string_view user_kind_names[] = {"fixed", "ship", "train"};
/// Indexed by `Protection`.
inline constexpr std::string_view protection_names[] = {"shared", "dedicated"};

struct PopulationSpec {
  std::string name;
  UserKind kind = UserKind::fixed;
  std::uint32_t count = 0;
  /// Applications create these users through the API, anywhere in `area`. They have no own load.
  bool external = false;
  /// Positive only for the customers, which are the last population, external and have `count` 0.
  std::uint32_t customer_host_count = 0;

  /// Users are on `routes` if there are any, otherwise around `places`, otherwise in `area`.
  Area area;
  std::vector<Place> places;
  std::vector<Route> routes;
  /// If not empty, one for each user and for each of `places`, which have weight 1 and are in the
  /// order of `get_hilbert_index`.
  std::vector<ListedUser> listed_users;
  double spread_km = 20;
  double speed_kmh = 0;
  std::optional<double> heading_deg;      ///< Absent: each vehicle draws its own.
  std::uint32_t vehicle_count = 0;        ///< 0: one for each user.
  std::uint8_t terminal_type_number = 0;  ///< See `Network::get_terminal_type`.
  bool book_route = false;                ///< Each minimum is a booking of its vehicle's route.

  double min_rate_share = 0;
  double min_rate_kbps = 256;
  Protection protection = Protection::shared;
  bool require_protection = false;
  int max_links = max_links_per_user;
  int priority = 0;
  int weight = 1;
  double max_rate_kbps = 0;    ///< 0 is no limit.
  double min_uplink_kbps = 0;  ///< Of the users that `min_rate_share` selects.
  /// Of the downlink minimum, for users for which nothing else states an uplink minimum.
  double min_uplink_fraction = 0;
  double max_uplink_kbps = 0;
  /// For `ServiceTerms::set_rates`. It is stored, so that added payloads change no terms.
  double uplink_ratio = default_uplink_ratio;
  std::vector<ServiceChange> changes;

  double demand_kbps = 2000;
  double uplink_demand_kbps = 0;
  DemandDistribution demand_distribution = DemandDistribution::fixed;
  double pareto_shape = 2;
  Activity activity = Activity::exponential;
  double activity_start_s = 0;
  double on_s = 5;
  double off_s = 20;
  Interval arrival_s;
  std::optional<Interval> departure_s;

  bool operator==(const PopulationSpec&) const = default;
};

struct FadeSpec {
  Time start{};
  Time end = infinite_time;
  Area area;  ///< At `start`.
  double loss_db = 0;
  bool blocked = false;
  double speed_kmh = 0;
  double heading_deg = 90;

  bool operator==(const FadeSpec&) const = default;
};

}  // namespace skylease
