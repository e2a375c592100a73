#include "operations/change_check.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "controller/ledger.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/service/operator_socket.hpp"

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

}  // namespace

ClusterMinimums read_minimums(const ClusterClient& client, const Network& network) {
  ClusterMinimums result;
  const Epoch epoch = get_epoch(client.get_time());
  for (std::size_t index = 0; index < network.regions.size(); ++index) {
    if (!network.regions[index].parent || network.regions[index].first_epoch <= epoch)
      result.unread_regions.push_back(to_id<RegionId>(index));
  }
  std::map<UserId, LedgerEntry> entries;
  std::map<RegionId, std::uint32_t> next_users;
  const auto read_region = [&](RegionId region) {
    read_entries(client, region, network.get_end_user(), next_users[region], entries);
    return next_users[region] >= network.get_end_user();
  };
  std::erase_if(result.unread_regions, read_region);
  const auto clock = runtime::RunClock::from_current_time(Time::zero());
  while (!result.unread_regions.empty() && clock.get_time() < leader_timeout) {
    std::this_thread::sleep_for(retry_interval);
    std::erase_if(result.unread_regions, read_region);
  }
  for (const auto& [user, entry] : entries) {
    result.minimums.push_back({{.tile = entry.tile,
                                .terms = entry.terms,
                                .loss_db = entry.loss_db,
                                .is_moving = entry.moving},
                               {entry.lat_deg, entry.lon_deg}});
  }
  return result;
}

}  // namespace skylease::operations
