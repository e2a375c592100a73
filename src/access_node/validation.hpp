// Checks of message contents against the network and the authenticated sender.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "access_node/identity.hpp"
#include "protocol/messages.pb.h"
#include "protocol/rows.hpp"
#include "protocol/token.hpp"

namespace skylease::access_node {

/// A plan whose rows are valid for this access node. It names no user twice.
struct DecodedPlan {
  std::vector<UserLease> leases;
  std::vector<UserId> removed_users;
  std::vector<BeamLevel> levels;
  std::uint64_t digest = 0;
};

/// Returns nothing if `payload` is malformed.
std::optional<DecodedPlan> decode_plan(const Identity& self, const std::string& payload);

struct DecodedClaims {
  std::vector<Claim> claims;
  std::vector<AdmissionToken> tokens;
};

/// Returns nothing if a row is malformed or names a user that `host` does not run.
std::optional<DecodedClaims> decode_claims(const Identity& self, TerminalHostId host,
                                           const wire::ClaimRequest& request);

/// True if the message came through a gateway from a replica of `region_index`.
bool is_from_replica(const Network& network, const Envelope& envelope, std::uint32_t region_index);

bool is_user_of_host(const Identity& self, TerminalHostId host, UserId user);

}  // namespace skylease::access_node
