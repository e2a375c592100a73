#include "access_node/validation.hpp"

#include <algorithm>

namespace skylease::access_node {
namespace {

template <typename Rows>
bool are_beams_valid(const Identity& self, const Rows& rows) {
  const int beam_count = self.network.get_beam_count(self.id);
  return std::ranges::all_of(rows, [&](const auto& row) { return row.beam < beam_count; });
}

bool is_user_of_host(const Identity& self, TerminalHostId host, UserId user) {
  return to_index(user) < self.network.user_count && self.network.get_terminal_host(user) == host;
}

template <typename Row>
std::optional<std::vector<Row>> decode_host_rows(const Identity& self, TerminalHostId host,
                                                 const PackedValues& values) {
  const auto is_own_user = [&](const Row& row) { return is_user_of_host(self, host, row.user); };
  auto rows = decode_rows<Row>(values);
  if (!rows || !are_beams_valid(self, *rows) || !std::ranges::all_of(*rows, is_own_user)) {
    return std::nullopt;
  }
  return rows;
}

}  // namespace

std::optional<DecodedPlan> decode_plan(const Identity& self, const std::string& payload) {
  wire::Plan plan;
  if (!plan.ParseFromString(payload)) return std::nullopt;
  auto leases = decode_rows<UserLease>(plan.leases());
  auto removed_users = decode_rows<UserId>(plan.removed_users());
  auto levels = decode_rows<BeamLevel>(plan.levels());
  if (!leases || !removed_users || !levels || !are_beams_valid(self, *levels)) return std::nullopt;

  std::vector<UserId> users = *removed_users;
  for (const auto& [user, lease] : *leases) {
    if (lease.beam >= self.network.get_beam_count(self.id) ||
        (lease.reserve_units > 0 &&
         to_index(lease.protected_node) >= self.network.get_access_node_count())) {
      return std::nullopt;
    }
    users.push_back(user);
  }
  std::ranges::sort(users);
  if (std::ranges::adjacent_find(users) != users.end() ||
      (!users.empty() && to_index(users.back()) >= self.network.user_count)) {
    return std::nullopt;
  }
  return DecodedPlan{std::move(*leases), std::move(*removed_users), std::move(*levels),
                     plan.digest()};
}

std::optional<std::vector<Restore>> decode_restores(const Identity& self, TerminalHostId host,
                                                    const wire::RestoreRequest& request) {
  return decode_host_rows<Restore>(self, host, request.restores());
}

std::optional<std::vector<UnusedLink>> decode_unused_links(const Identity& self,
                                                           TerminalHostId host,
                                                           const wire::LinkFeedback& feedback) {
  return decode_host_rows<UnusedLink>(self, host, feedback.unused_links());
}

std::optional<std::vector<UserId>> decode_host_users(const Identity& self, TerminalHostId host,
                                                     const PackedValues& values) {
  auto users = decode_rows<UserId>(values);
  const auto is_own_user = [&](UserId user) { return is_user_of_host(self, host, user); };
  if (!users || !std::ranges::all_of(*users, is_own_user)) return std::nullopt;
  return users;
}

bool is_from_replica(const Network& network, const Envelope& envelope, std::uint32_t region_index) {
  return envelope.source.role == Role::controller &&
         envelope.source.index < network.controllers.size() &&
         to_index(network.controllers[envelope.source.index].region) == region_index &&
         envelope.gateway && to_index(*envelope.gateway) < network.gateways.size();
}

}  // namespace skylease::access_node
