#include "checker/promises/rank_checks.hpp"

#include <fmt/format.h>

namespace skylease::checker {
namespace {

/// A vehicle ranks by a move this long before it.
constexpr Epoch move_lead_epochs = 2 * epochs_per_second;
/// In a stored history, a leader can have lowered a rank this long after a move, with a path to it.
constexpr Epoch review_epochs = answer_timeout / epoch_duration;

/// A host notices this late that a booking has left its stationary terminal behind.
constexpr Epoch booking_review_epochs = 60 * epochs_per_second;

/// Appends the epochs in which a move took the user out of a cell.
void append_exit_epochs(const RunContext& context, const VehiclePath& path,
                        std::vector<Epoch>& epochs) {
  for (Epoch epoch = context.epochs.start + 1; epoch < context.epochs.end; ++epoch) {
    const Vec3& origin = path.get_position(epoch - 1);
    const Vec3& destination = path.get_position(epoch);
    const auto is_left = [&](const GroundCell& cell) {
      return cell.lifetime.contains(epoch) && cell.covers_point(origin) &&
             !cell.covers_point(destination);
    };
    if (get_length(destination - origin) > 0 && std::ranges::any_of(context.network.cells, is_left))
      epochs.push_back(epoch);
  }
}

/// Returns the epochs in which the user entered a tile or a cell, or can have done so unobserved,
/// and those in which a customer left a cell.
std::vector<Epoch> list_move_epochs(const UserTimeline& user) {
  const RunContext& context = user.context;
  std::vector<Epoch> epochs;
  if (context.epochs.start > 0) epochs.push_back(context.epochs.start);
  const VehiclePath& path = user.channel.get_path();
  if (path.is_fixed()) return epochs;
  epochs.push_back(context.epochs.end);
  for (const TileSpan& span : std::span(path.tile_spans).subspan(1))
    epochs.push_back(span.epochs.start);
  for (const AccessNodeId node : user.channel.find_candidates()) {
    if (context.network.is_satellite(node)) continue;
    for (const EpochSpan covered : user.channel.get_supported_epochs({node, 0}, 0, context.epochs))
      epochs.push_back(covered.start);
  }
  if (context.world.is_external(user.id)) append_exit_epochs(context, path, epochs);
  // In a stored history, a vehicle can rank by the restart of its host.
  const NodeAddress host = to_address(context.network.get_terminal_host(user.id));
  for (const TimeSpan dead : context.connectivity.get_fault_times(host, "kill"))
    epochs.push_back(get_epoch(dead.end));
  return epochs;
}

/// A move that the registry committed while the previous instance was silent keeps that epoch,
/// although its position is recorded at the takeover. The moves in between are not recorded.
bool is_move_before_takeover(const UserTimeline& user, Epoch admission_epoch) {
  const RunContext& context = user.context;
  const VehiclePath& path = user.channel.get_path();
  const auto get_position = [&](Epoch epoch) {
    return path.get_position(std::clamp(epoch, context.epochs.start, context.epochs.end - 1));
  };
  return std::ranges::any_of(
      context.get_tenures(context.network.get_terminal_host(user.id)), [&](const Tenure& tenure) {
        const Epoch start = get_epoch(tenure.times.start);
        return tenure.is_takeover &&
               EpochSpan{start - review_epochs, start + 1}.contains(admission_epoch) &&
               get_position(start - 1) != get_position(start + move_lead_epochs);
      });
}

bool is_position_unrecorded(const UserTimeline& user, Epoch epoch) {
  const TerminalHostId host = user.context.network.get_terminal_host(user.id);
  return std::ranges::binary_search(user.context.unrecorded_hosts, to_index(host)) &&
         !get_duty_times(user.context.get_tenures(host)).contains(get_epoch_start(epoch));
}

bool is_epoch_of_move(const UserTimeline& user, const AdmissionRecord& row) {
  const Epoch admission_epoch = row.admission_epoch;
  if (admission_epoch > get_epoch(row.time) + review_epochs) return false;  // No move is known yet.
  // The positions outside a window are unknown, so such a rank is not judged. So are those of a
  // time in which the serving instance has no history.
  if (!user.context.epochs.contains(admission_epoch)) return true;
  if (is_position_unrecorded(user, admission_epoch)) return true;
  // A deletion ends an itinerary before the move that it has announced.
  if (user.context.world.is_external(user.id) && admission_epoch > get_epoch(row.time) &&
      !user.admitted.contains(admission_epoch))
    return true;
  if (is_move_before_takeover(user, admission_epoch)) return true;
  const EpochSet reviewable = user.enforced & user.connected;
  return std::ranges::any_of(list_move_epochs(user), [&](Epoch move_epoch) {
    if (row.reason != AdmissionReason::no_capacity)
      return std::abs(admission_epoch - move_epoch) <= move_lead_epochs;
    const std::optional<Epoch> review_start = reviewable.find_run(move_epoch, review_epochs);
    return admission_epoch >= move_epoch - move_lead_epochs &&
           (!review_start || admission_epoch <= *review_start + review_epochs + move_lead_epochs);
  });
}

/// Whether the user ranks by a booking, by leaving one, or by the start of a host that cannot know
/// when it left one.
bool is_epoch_of_booking(const UserTimeline& user, const AdmissionRecord& row) {
  const Epoch rank_epoch = row.admission_epoch;
  const Epoch epoch = get_epoch(row.time);
  if (!user.bookings.has_started_booking(epoch + move_lead_epochs) ||
      rank_epoch > epoch + move_lead_epochs)
    return false;
  if (user.bookings.has_rank_epoch(rank_epoch) ||
      user.bookings.is_ever_booked(rank_epoch - booking_review_epochs - move_lead_epochs,
                                   rank_epoch, rank_epoch))
    return true;
  const RunContext& context = user.context;
  const TerminalHostId host = context.network.get_terminal_host(user.id);
  const auto is_recent = [&](Time start) {
    return EpochSpan{epoch - review_epochs, epoch + 1}.contains(get_epoch(start));
  };
  const auto has_interruption = [&](std::string_view action) {
    return std::ranges::any_of(context.connectivity.get_fault_times(to_address(host), action),
                               [&](TimeSpan times) { return is_recent(times.end); });
  };
  return has_interruption("kill") || has_interruption("pause") ||
         std::ranges::any_of(context.get_tenures(host), [&](const Tenure& tenure) {
           return tenure.is_takeover && is_recent(tenure.times.start);
         });
}

}  // namespace

bool follows_unrecorded_change(const UserTimeline& user, const AdmissionRecord& row) {
  const auto has_gap = [&](const Tenure& tenure) {
    if (!tenure.is_takeover || tenure.times.start > row.time) return false;
    std::uint32_t recorded_sequence = 0;
    std::uint32_t next_sequence = row.sequence;
    for (const AdmissionRecord& other : user.records.admissions) {
      if (other.time < tenure.times.start) {
        recorded_sequence = std::max(recorded_sequence, other.sequence);
      } else if (other.time < row.time) {
        if (other.event == AdmissionEvent::admitted) return false;
        next_sequence = std::min(next_sequence, other.sequence);
      }
    }
    return next_sequence > recorded_sequence + 1;
  };
  return std::ranges::any_of(
      user.context.get_tenures(user.context.network.get_terminal_host(user.id)), has_gap);
}

void check_ranks(const UserTimeline& user, ViolationLog& log) {
  for (const auto& [previous_epoch, row] : user.admission.demotions) {
    if (follows_unrecorded_change(user, row)) continue;
    const Epoch epoch = get_epoch(row.time);
    const bool is_booked = user.bookings.is_always_booked(
        epoch - move_lead_epochs, epoch + move_lead_epochs, row.admission_epoch - 1);
    if (!is_booked && (is_epoch_of_move(user, row) || is_epoch_of_booking(user, row))) continue;
    log.add_violation(
        ViolationKind::lost_admission,
        {row.time, user.id, std::nullopt,
         fmt::format(
             "the rank fell from admission epoch {} to {} with the answer to request {}, {}",
             previous_epoch, row.admission_epoch, row.sequence,
             is_booked ? "within a booking of an earlier epoch"
                       : "without a higher minimum or a move at that epoch")});
  }
}

}  // namespace skylease::checker
