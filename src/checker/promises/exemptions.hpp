#pragma once

#include "checker/ground_truth/user_channel.hpp"
#include "checker/promises/violations.hpp"

namespace skylease::checker {

/// What stops the 2 s and 5 s clocks of one user.
struct Exemptions {
  /// When the clocks run, because the regions that are responsible for the user have a quorum.
  TimeSet quorum_times;
  /// The admitted epochs within a token's lifetime of the user's last path to a quorum.
  EpochSet token_epochs;

  /// Returns the epochs in which `node` owes the user nothing: it has no path to the quorum, and
  /// either it has no term or the user has no valid token.
  EpochSet get_exempt_epochs(const UserChannel& channel, AccessNodeId node) const;
  /// Returns which exemption applies to a deadline that was missed in `epochs`, given that one
  /// does.
  Exemption find_reason(EpochSpan epochs) const;
};

/// `connected` are the epochs with a usable access node that is not isolated.
Exemptions find_exemptions(const RunContext& context, const VehiclePath& path,
                           const EpochSet& admitted, const EpochSet& connected);

}  // namespace skylease::checker
