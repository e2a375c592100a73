#include "operations/change_check.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "core/errors.hpp"
#include "registry/booked_users.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/service/operator_socket.hpp"
#include "world/booked_routes.hpp"

namespace skylease::operations {
namespace {

/// Outlasts an election, and leaves most of the lead of an explicit `--epoch`.
constexpr Duration leader_timeout = 3s;
constexpr Duration retry_interval = 100ms;

/// Reads from `next_user` on, as long as a leader answers.
void read_entries(const ClusterClient& client, RegionId region, std::uint32_t end_user,
                  std::uint32_t& next_user, std::map<UserId, LedgerEntry>& entries) {
  while (next_user < end_user) {
    const nlohmann::json response = runtime::send_operator_request(
        client.get_directory(),
        {{"command", "read_minimums"}, {"region", region}, {"first_user", next_user}});
    if (response.at("next_user") == next_user) return;
    next_user = response.at("next_user");
    const std::vector<std::uint32_t> values = response.at("rows");
    const auto rows = decode_rows<LedgerEntry>({values.begin(), values.end()});
    if (!rows)
      throw std::runtime_error(fmt::format("region {} sent invalid rows", to_index(region)));
    for (const LedgerEntry& row : *rows) {
      // Two regions serve a user during its transfer.
      LedgerEntry& entry = entries.try_emplace(row.user, row).first->second;
      if (row.get_version() > entry.get_version()) entry = row;
    }
  }
}

/// Repeats `try_read` until it returns true, for at most `leader_timeout` after its first call.
bool read_with_retries(const std::function<bool()>& try_read) {
  if (try_read()) return true;
  const auto clock = runtime::RunClock::from_current_time(Time::zero());
  while (clock.get_time() < leader_timeout) {
    std::this_thread::sleep_for(retry_interval);
    if (try_read()) return true;
  }
  return false;
}

/// Reads from `next_id` on, as long as a leader answers. Returns true after the last page.
bool read_booking_pages(const ClusterClient& client, std::uint64_t& next_id,
                        std::multimap<UserId, BookedLoad>& bookings) {
  for (wire::BookingAnswer page;; next_id = page.next_id()) {
    const nlohmann::json response = runtime::send_operator_request(
        client.get_directory(), {{"command", "read_bookings"}, {"first_id", next_id}});
    if (response.is_null()) return false;
    const std::vector<std::uint8_t> bytes = response;
    if (!page.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
      throw std::runtime_error("the registry sent an invalid page of bookings");
    for (const wire::UserBooking& entry : page.bookings())
      bookings.emplace(to_id<UserId>(entry.user()), registry::decode_booked_load(entry.booking()));
    if (!page.has_next_id()) return true;
  }
}

std::multimap<UserId, BookedLoad> read_bookings(const ClusterClient& client,
                                                std::vector<std::string>& problems) {
  std::multimap<UserId, BookedLoad> bookings;
  std::uint64_t next_id = 0;
  try {
    if (!read_with_retries([&] { return read_booking_pages(client, next_id, bookings); }))
      problems.emplace_back("the registry has no leader, so the bookings cannot be tested");
  } catch (const InputError& error) {
    // The launcher of an earlier release lacks the command.
    problems.push_back(fmt::format("the bookings cannot be tested: {}", error.what()));
  }
  return bookings;
}

}  // namespace

std::map<UserId, LedgerEntry> read_ledgers(const ClusterClient& client, const Network& network,
                                           Epoch epoch, std::vector<std::string>& problems) {
  std::vector<RegionId> unread_regions;
  for (std::size_t index = 0; index < network.regions.size(); ++index) {
    if (!network.regions[index].parent || network.regions[index].first_epoch <= epoch)
      unread_regions.push_back(to_id<RegionId>(index));
  }
  std::map<UserId, LedgerEntry> entries;
  std::map<RegionId, std::uint32_t> next_users;
  read_with_retries([&] {
    std::erase_if(unread_regions, [&](RegionId region) {
      read_entries(client, region, network.get_end_user(), next_users[region], entries);
      return next_users[region] >= network.get_end_user();
    });
    return unread_regions.empty();
  });
  for (const RegionId region : unread_regions) {
    problems.push_back(
        fmt::format("region {} has no leader, so its minimums cannot be tested", to_index(region)));
  }
  return entries;
}

AdmissionLoad make_admission_load(const LedgerEntry& entry) {
  return {.tile = entry.tile,
          .terms = entry.terms,
          .loss_db = entry.loss_db,
          .is_moving = entry.moving,
          .uplink_loss = entry.uplink_loss};
}

ClusterMinimums read_minimums(const ClusterClient& client, const Deployment& deployment,
                              Epoch change_epoch) {
  ClusterMinimums result;
  const Epoch epoch = get_epoch(client.get_time());
  const auto entries = read_ledgers(client, deployment.network, epoch, result.problems);
  std::multimap<UserId, BookedLoad> bookings;
  if (std::ranges::count(deployment.nodes, Role::api_agent, &NodeAddress::role) > 0)
    bookings = read_bookings(client, result.problems);
  std::erase_if(bookings, [&](const auto& booking) {
    return booking.second.itinerary.get_epochs().end <= change_epoch;
  });
  const auto routes = make_route_table(deployment.world);
  const Epoch run_end_epoch = get_epoch(deployment.scenario.run.duration);
  for (const auto& [user, entry] : entries) {
    const Epoch route_end = routes ? std::min(run_end_epoch, routes->get_end_epoch(user)) : epoch;
    if (route_end > std::max(epoch, change_epoch)) {
      result.bookings.push_back(
          {registry::make_booked_load(entry), routes->make_itinerary(user, {epoch, route_end})});
      continue;
    }
    const auto [first, last] = bookings.equal_range(user);
    const auto own_bookings = std::views::values(std::ranges::subrange(first, last));
    if (std::ranges::any_of(own_bookings, [&, &charge = entry](const BookedLoad& booking) {
          return registry::covers_load(booking, charge) &&
                 registry::covers_position(booking, charge, epoch);
        })) {
      continue;
    }
    forecast::AdmittedMinimum& minimum = result.minimums.emplace_back(
        forecast::AdmittedMinimum{make_admission_load(entry), {entry.lat_deg, entry.lon_deg}});
    for (BookedLoad& booking : own_bookings) {
      minimum.booking_indexes.push_back(result.bookings.size());
      result.bookings.push_back(std::move(booking));
    }
    bookings.erase(first, last);
  }
  std::ranges::move(std::views::values(bookings), std::back_inserter(result.bookings));
  return result;
}

}  // namespace skylease::operations
