#include "checker/promises/exemptions.hpp"

#include "checker/ground_truth/tile_owners.hpp"

namespace skylease::checker {
namespace {

/// A token is valid for at least this long after the last contact with a leader.
constexpr Epoch token_lifetime_epochs = 15min / epoch_duration;

/// A region that a vehicle has left still counts: it serves the user until it commits a transfer.
TimeSet find_quorum_times(const RunContext& context, const VehiclePath& path) {
  TimeSet times = to_times(context.epochs);
  for (const PathSegment& segment : path.segments) {
    for (const auto& [region, epochs] : list_tile_owners(context, segment.tile, segment.epochs)) {
      const TimeSpan responsible = {get_epoch_start(epochs.start), get_epoch_start(epochs.end)};
      for (const TimeSpan no_quorum : context.no_quorum_times[to_index(region)]) {
        if (no_quorum.clip_to(responsible).is_empty()) continue;
        times = times - TimeSpan{std::max(no_quorum.start, responsible.start), no_quorum.end};
      }
    }
  }
  return times;
}

}  // namespace

EpochSet Exemptions::get_exempt_epochs(const UserChannel& channel, AccessNodeId node) const {
  Isolation isolation = channel.get_isolation(node);
  return isolation.epochs_without_term |= isolation.epochs - token_epochs;
}

Exemption Exemptions::find_reason(EpochSpan epochs) const {
  if (!get_contained_epochs(quorum_times).contains_span(epochs)) return Exemption::no_quorum;
  return token_epochs.contains_span(epochs) ? Exemption::no_term : Exemption::no_valid_token;
}

Exemptions find_exemptions(const RunContext& context, const VehiclePath& path,
                           const EpochSet& admitted, const EpochSet& connected) {
  Exemptions exemptions{.quorum_times = find_quorum_times(context, path)};
  EpochSet contacts = connected & get_contained_epochs(exemptions.quorum_times);
  for (const EpochSpan admission : admitted)
    contacts.add_span({admission.start - 1, admission.start});
  for (const EpochSpan contact : contacts) {
    exemptions.token_epochs |=
        admitted & EpochSpan{contact.start, contact.end + token_lifetime_epochs};
  }
  return exemptions;
}

}  // namespace skylease::checker
