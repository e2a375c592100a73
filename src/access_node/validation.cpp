#include "access_node/validation.hpp"

#include <algorithm>

namespace skylease::access_node {
namespace {

template <typename Rows>
bool are_beams_valid(const Identity& self, const Rows& rows) {
  const int beam_count = self.network.get_beam_count(self.id);
  return std::ranges::all_of(rows, [&](const auto& row) { return row.beam < beam_count; });
}

}  // namespace

bool is_user_of_host(const Identity& self, TerminalHostId host, UserId user) {
  return to_index(user) < self.network.get_end_user() &&
         self.network.get_terminal_host(user) == host;
}

std::optional<DecodedPlan> decode_plan(const Identity& self, const std::string& payload) {
  wire::Plan plan;
  if (!plan.ParseFromString(payload)) return std::nullopt;
  auto leases = decode_rows<UserLease>(plan.leases());
  auto removed_users = decode_rows<UserId>(plan.removed_users());
  auto levels = decode_rows<BeamLevel>(plan.levels());
  if (!leases || !removed_users || !levels || !are_beams_valid(self, *levels)) return std::nullopt;

  std::vector<UserId> users;
  users.reserve(removed_users->size() + leases->size());
  users.assign(removed_users->begin(), removed_users->end());
  for (const auto& [user, lease] : *leases) {
    if (lease.beam >= self.network.get_beam_count(self.id) ||
        (!lease.tentative && to_index(user) >= self.network.get_end_user()) ||
        (lease.reserve_units > 0 &&
         to_index(lease.protected_node) >= self.network.get_access_node_count())) {
      return std::nullopt;
    }
    users.push_back(user);
  }
  std::ranges::sort(users);
  if (std::ranges::adjacent_find(users) != users.end() ||
      (!users.empty() && to_index(users.back()) >= 2 * self.network.get_end_user())) {
    return std::nullopt;
  }
  return DecodedPlan{std::move(*leases), std::move(*removed_users), std::move(*levels),
                     plan.digest()};
}

std::optional<DecodedClaims> decode_claims(const Identity& self, TerminalHostId host,
                                           const wire::ClaimRequest& request) {
  const auto is_region = [&](std::uint32_t index) { return index < self.network.regions.size(); };
  const auto is_valid = [&](const Claim& claim) {
    return is_user_of_host(self, host, claim.user) && is_region(to_index(claim.region)) &&
           claim.floor.beam < self.network.get_beam_count(self.id);
  };
  auto claims = decode_rows<Claim>(request.claims());
  auto tokens = decode_rows<AdmissionToken>(request.tokens());
  if (!claims || !tokens || !std::ranges::all_of(*claims, is_valid) ||
      !std::ranges::all_of(request.regions(), is_region)) {
    return std::nullopt;
  }
  return DecodedClaims{std::move(*claims), std::move(*tokens)};
}

bool is_from_replica(const Network& network, const Envelope& envelope, std::uint32_t region_index) {
  return envelope.source.role == Role::controller &&
         envelope.source.index < network.controllers.size() &&
         to_index(network.controllers[envelope.source.index].region) == region_index &&
         envelope.gateway && to_index(*envelope.gateway) < network.gateways.size();
}

}  // namespace skylease::access_node
