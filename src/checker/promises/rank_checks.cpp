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

/// Returns the epochs in which the user entered a tile or a cell, and those in which a customer
/// left a cell.
std::vector<Epoch> list_move_epochs(const UserTimeline& user) {
  const RunContext& context = user.context;
  std::vector<Epoch> epochs;
  const VehiclePath& path = user.channel.get_path();
  if (path.is_fixed()) return epochs;
  for (const TileSpan& span : std::span(path.tile_spans).subspan(1))
    epochs.push_back(span.epochs.start);
  for (const AccessNodeId node : user.channel.find_candidates()) {
    if (context.network.is_satellite(node)) continue;
    for (const EpochSpan covered : user.channel.get_supported_epochs({node, 0}, 0, context.epochs))
      epochs.push_back(covered.start);
  }
  if (context.world.is_external(user.id)) append_exit_epochs(context, path, epochs);
  return epochs;
}

/// Returns the epochs in which the user can have moved without a record.
std::vector<Epoch> list_unrecorded_move_epochs(const UserTimeline& user) {
  const RunContext& context = user.context;
  std::vector<Epoch> epochs;
  if (context.epochs.start > 0) epochs.push_back(context.epochs.start);
  if (user.channel.get_path().is_fixed()) return epochs;
  epochs.push_back(context.epochs.end);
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

/// Whether `row` states the rank of a move in one of `move_epochs`.
bool is_epoch_of_move(const UserTimeline& user, const AdmissionRecord& row,
                      std::span<const Epoch> move_epochs) {
  const Epoch admission_epoch = row.admission_epoch;
  const EpochSet reviewable = user.enforced & user.connected;
  return std::ranges::any_of(move_epochs, [&](Epoch move_epoch) {
    if (row.reason != AdmissionReason::no_capacity)
      return std::abs(admission_epoch - move_epoch) <= move_lead_epochs;
    const std::optional<Epoch> review_start = reviewable.find_run(move_epoch, review_epochs);
    return admission_epoch >= move_epoch - move_lead_epochs &&
           (!review_start || admission_epoch <= *review_start + review_epochs + move_lead_epochs);
  });
}

/// Whether `row` states the epoch of a booking, or one at most `delay_epochs` after leaving one.
bool is_epoch_of_booking(const UserTimeline& user, const AdmissionRecord& row, Epoch delay_epochs) {
  const Epoch rank_epoch = row.admission_epoch;
  const Epoch last_epoch = get_epoch(row.time) + move_lead_epochs;
  return rank_epoch <= last_epoch && user.bookings.has_started_booking(last_epoch) &&
         (user.bookings.has_rank_epoch(rank_epoch) ||
          user.bookings.is_ever_booked(rank_epoch - delay_epochs - move_lead_epochs, rank_epoch,
                                       rank_epoch));
}

/// Neither a recorded move nor a booking has the epoch that `row` states.
std::optional<Exemption> find_rank_exemption(const UserTimeline& user, const AdmissionRecord& row) {
  const Epoch rank_epoch = row.admission_epoch;
  const Epoch epoch = get_epoch(row.time);
  if (!user.context.epochs.contains(rank_epoch) || is_position_unrecorded(user, rank_epoch) ||
      is_move_before_takeover(user, rank_epoch) ||
      is_epoch_of_move(user, row, list_unrecorded_move_epochs(user)))
    return Exemption::unrecorded_move;
  // A deletion ends an itinerary before the move that it has announced.
  if (user.context.world.is_external(user.id) && epoch < rank_epoch &&
      rank_epoch <= epoch + move_lead_epochs && !user.admitted.contains(rank_epoch))
    return Exemption::cancelled_move;
  if (is_epoch_of_booking(user, row, booking_review_epochs)) return Exemption::late_booking_exit;
  return std::nullopt;
}

}  // namespace

void check_ranks(const UserTimeline& user, ViolationLog& log) {
  for (const auto& [previous_epoch, row] : user.admission.demotions) {
    const Epoch epoch = get_epoch(row.time);
    const bool is_booked = user.bookings.is_always_booked(
        epoch - move_lead_epochs, epoch + move_lead_epochs, row.admission_epoch - 1);
    // No move is known further ahead.
    if (!is_booked && row.admission_epoch <= epoch + review_epochs) {
      if (is_epoch_of_move(user, row, list_move_epochs(user)) || is_epoch_of_booking(user, row, 0))
        continue;
      if (const std::optional<Exemption> exemption = find_rank_exemption(user, row)) {
        log.add_exemption(*exemption);
        continue;
      }
    }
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
