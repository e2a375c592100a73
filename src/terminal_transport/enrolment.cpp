#include "terminal_transport/enrolment.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sodium/utils.h>

#include <charconv>
#include <fstream>
#include <nlohmann/json.hpp>

#include "core/errors.hpp"

namespace skylease::terminal {
namespace {

constexpr int format_version = 2;
constexpr int shared_key_version = 1;

std::string format_endpoint(UdpEndpoint endpoint) {
  const std::uint32_t address = endpoint.ipv4_address;
  return fmt::format("{}.{}.{}.{}:{}", address >> 24, address >> 16 & 255, address >> 8 & 255,
                     address & 255, endpoint.port);
}

}  // namespace

UdpEndpoint parse_endpoint(const std::string& text, std::string_view description) {
  const std::size_t colon = text.find(':');
  const char* const end = text.data() + text.size();
  in_addr address{};
  std::uint16_t port = 0;
  if (colon == std::string::npos ||
      ::inet_pton(AF_INET, text.substr(0, colon).c_str(), &address) != 1 ||
      std::from_chars(text.data() + colon + 1, end, port).ptr != end || port == 0 ||
      address.s_addr == INADDR_ANY || ntohl(address.s_addr) >= INADDR_UNSPEC_GROUP) {
    throw InputError(
        fmt::format("{} = \"{}\": expected a unicast address and a port, such as "
                    "192.0.2.7:9000",
                    description, text));
  }
  return {ntohl(address.s_addr), port};
}

std::string serialize_enrolment(const Enrolment& enrolment) {
  std::vector<std::string> relays(enrolment.relays.size());
  std::ranges::transform(enrolment.relays, relays.begin(), format_endpoint);
  return nlohmann::ordered_json{
             {"version", enrolment.is_key_shared ? shared_key_version : format_version},
             {"host", to_index(enrolment.host)},
             {"key", fmt::format("{:02x}", fmt::join(enrolment.key, ""))},
             {"address", format_endpoint(enrolment.address)},
             {"relays", relays}}
             .dump() +
         "\n";
}

Enrolment read_enrolment(const std::filesystem::path& path) try {
  std::ifstream file(path);
  if (!file) throw InputError(fmt::format("cannot read the enrolment {}", path.string()));
  const auto document = nlohmann::json::parse(file);
  Enrolment enrolment{.host = to_id<TerminalHostId>(document.at("host").get<std::uint16_t>()),
                      .address = parse_endpoint(document.at("address"), "address")};
  for (const auto& relay : document.at("relays"))
    enrolment.relays.push_back(parse_endpoint(relay, "relays"));
  const std::string key = document.at("key");
  enrolment.is_key_shared = document.at("version") == shared_key_version;
  if ((document.at("version") != format_version && !enrolment.is_key_shared) ||
      enrolment.relays.empty() || key.size() != 2 * enrolment.key.size() ||
      sodium_hex2bin(enrolment.key.data(), enrolment.key.size(), key.data(), key.size(), nullptr,
                     nullptr, nullptr) != 0) {
    throw InputError(
        fmt::format("{}: expected version {} or {}, a relay, and a key of {} hexadecimal digits",
                    path.string(), shared_key_version, format_version, 2 * enrolment.key.size()));
  }
  return enrolment;
} catch (const nlohmann::json::exception& error) {
  throw InputError(fmt::format("{} is not an enrolment: {}", path.string(), error.what()));
}

}  // namespace skylease::terminal
