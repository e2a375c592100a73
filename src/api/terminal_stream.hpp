#pragma once

#include "api/cluster_view.hpp"
#include "api/http.hpp"
#include "api/token_store.hpp"

namespace skylease::api {

/// Returns null for `AdmissionReason::none`.
Json describe_reason(std::uint32_t reason);
Json describe_bottleneck(const Network& network, const wire::Bottleneck& stored);
Json describe_terms(const wire::TerminalTerms& terms);
double round_to_microdegree(double angle_deg);

/// For an admitted user, returns whether it is `unprotected` at the position and time of
/// `snapshot`. Otherwise returns the reason of its last answer.
AdmissionReason get_current_reason(const Deployment& deployment,
                                   forecast::ProtectionCache& protection,
                                   const wire::UserSnapshot& snapshot);

/// Returns the `TerminalState` of openapi.yaml.
Json describe_terminal(ClusterView& view, const wire::UserSnapshot& snapshot);

/// Throws the error 404 if the terminal of `snapshot` was deleted or never created.
/// A terminal that `permission` cannot read does not exist. A stale row proves only a deletion, so
/// it otherwise yields the error 503.
void reject_missing_terminal(const wire::UserSnapshot& snapshot, const Permission& permission);

}  // namespace skylease::api
