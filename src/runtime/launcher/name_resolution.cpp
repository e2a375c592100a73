#include "runtime/launcher/name_resolution.hpp"

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

namespace skylease::runtime {

std::vector<std::uint32_t> resolve_ipv4_addresses(const std::string& name, std::error_code& error) {
  asio::io_context io;
  std::vector<std::uint32_t> addresses;
  for (const auto& entry :
       asio::ip::udp::resolver(io).resolve(asio::ip::udp::v4(), name, "0", error))
    addresses.push_back(entry.endpoint().address().to_v4().to_uint());
  return addresses;
}

std::optional<std::uint32_t> find_new_address(const std::string& name,
                                              std::uint32_t known_address) {
  std::error_code error;
  const std::vector<std::uint32_t> addresses = resolve_ipv4_addresses(name, error);
  if (error || std::ranges::count(addresses, known_address) > 0) return std::nullopt;
  return addresses.front();
}

}  // namespace skylease::runtime
