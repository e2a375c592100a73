#include "runtime/service/address_monitor.hpp"

#include <asio/ip/address.hpp>

#include "runtime/launcher/name_resolution.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration resolution_interval = 5s;

}  // namespace

bool AddressMonitor::poll_addresses() {
  if (has_new_address_.valid())
    return has_new_address_.wait_for(0s) == std::future_status::ready && has_new_address_.get();
  const MachineSetup& setup = environment_.setup;
  if (!setup.host || environment_.get_time() < next_time_) return false;
  next_time_ = environment_.get_time() + resolution_interval;
  std::vector<std::pair<std::string, std::uint32_t>> known_addresses;
  for (std::size_t index = 0; const HostSpec& host : environment_.deployment.scenario.hosts) {
    const std::uint32_t address = setup.host->launcher_endpoints[index++].ipv4_address;
    std::error_code literal_error;
    asio::ip::make_address(host.address, literal_error);
    if (literal_error && address != setup.ipv4_address)
      known_addresses.emplace_back(host.address, address);
  }
  if (known_addresses.empty()) return false;
  has_new_address_ = std::async(std::launch::async, [entries = std::move(known_addresses)] {
    return std::ranges::any_of(entries, [](const auto& entry) {
      return find_new_address(entry.first, entry.second).has_value();
    });
  });
  return false;
}

}  // namespace skylease::runtime
