#include "checker/promises/needed_units.hpp"

#include <boost/container/flat_map.hpp>
#include <ranges>

#include "core/floor.hpp"
#include "core/timing.hpp"

namespace skylease::checker {
namespace {

constexpr Duration max_radio_delay = 5ms;

using UnitCounts = boost::container::small_flat_map<BeamId, int, max_links_per_user>;

/// Where several beams could carry the minimum, those of `previous_counts` continue to. Grants
/// whose modulation is too high for a floor with the user's uplink minimum count last.
UnitCounts count_needed_units(const UserTimeline& user, const ServiceSpan& span,
                              std::int64_t min_rate_bps, const UnitCounts& previous_counts) {
  UnitCounts counts;
  std::int64_t remaining_bps = min_rate_bps;
  const auto get_pass = [&](const GrantRecord& grant) {
    if (user.admission.terms.had_uplink_minimum &&
        !user.get_supported_epochs(grant, span.epochs).contains_span(span.epochs))
      return 2;
    return previous_counts.contains(get_beam(grant)) ? 0 : 1;
  };
  for (const int pass : {0, 1, 2}) {
    for (const GrantRecord* grant : span.grants) {
      if (remaining_bps == 0 || !span.carries_traffic(*grant) || get_pass(*grant) != pass) {
        continue;
      }
      const std::int64_t rate_bps = std::min<std::int64_t>(remaining_bps, grant->rate_bps);
      counts[get_beam(*grant)] += count_units_for_rate(*grant, rate_bps);
      remaining_bps -= rate_bps;
    }
  }
  return counts;
}

/// Returns when the user moved into `beam`, if that was within `range`, in whose last epoch the
/// beam covers it.
std::optional<Epoch> find_entry_epoch(const UserTimeline& user, BeamId beam, EpochSpan range) {
  const VehiclePath& path = user.channel.get_path();
  if (path.is_fixed()) return std::nullopt;
  const Epoch epoch = std::prev(user.channel.get_supported_epochs(beam, 0, range).end())->start;
  if (epoch == range.start) return std::nullopt;
  const bool has_beam_moved = user.context.network.is_satellite(beam.node) &&
                              path.get_segment(epoch).tile == path.get_segment(epoch - 1).tile;
  return has_beam_moved ? std::nullopt : std::optional(epoch);
}

/// Returns true if a customer that ranks by its move in `rank_epoch` has stayed within
/// `entry_hysteresis_km` of that position until `epoch`. Positions before the window are unknown.
bool is_within_hysteresis(const UserTimeline& user, Epoch rank_epoch, Epoch epoch) {
  if (!user.context.world.is_external(user.id) || rank_epoch >= epoch) return false;
  const VehiclePath& path = user.channel.get_path();
  const Epoch first_epoch = user.context.epochs.start;
  const Epoch start_epoch = std::max(rank_epoch, first_epoch);
  const Vec3& entry = path.get_position(start_epoch);
  const bool is_entry =
      start_epoch == first_epoch ? first_epoch > 0 : path.get_position(start_epoch - 1) != entry;
  return is_entry && std::ranges::all_of(std::views::iota(start_epoch, epoch + 1), [&](Epoch each) {
           return get_length(path.get_position(each) - entry) <= entry_hysteresis_km;
         });
}

/// Builds the rows of one user from its unit counts, which come in order of time.
class RowBuilder {
 public:
  explicit RowBuilder(const UserTimeline& user)
      : user_(user),
        unserved_(EpochSet(user.context.epochs) - user.served),
        waiting_(user.guaranteed - user.served) {}

  void add_units(EpochSpan epochs, const Rank& rank, const GrantRecord& grant, int unit_count) {
    const BeamId beam = get_beam(grant);
    NeededUnits row{.epochs = epochs,
                    .rank = rank,
                    .arrival_epoch = rank.admission_epoch,
                    .reuse_epoch = epochs.start,
                    .beam = beam,
                    .unit_count = unit_count,
                    .unit_rate_bps = get_granted_unit_rate(grant),
                    .added_count = unit_count};
    if (NeededUnits* previous = find_recent_row(beam, epochs.start)) {
      const bool is_adjacent = previous->epochs.end == epochs.start;
      if (is_adjacent && previous->unit_count == unit_count && previous->rank == rank) {
        previous->epochs.end = epochs.end;
        previous->unit_rate_bps = std::max(previous->unit_rate_bps, row.unit_rate_bps);
        return;
      }
      if (is_adjacent) row.added_count = std::max(0, unit_count - previous->unit_count);
      row.arrival_epoch = std::max(row.arrival_epoch, previous->arrival_epoch);
      row.acquisition_epoch = previous->acquisition_epoch;
    } else if (unserved_.contains(epochs.start - 1)) {
      row.acquisition_epoch = epochs.start;
    }
    if (row.added_count > 0) classify_increase(row);
    last_indexes_[beam] = rows_.size();
    rows_.push_back(row);
  }

  std::vector<NeededUnits> take_rows() { return std::move(rows_); }

 private:
  /// A user that returns to a beam within 2 s has not acquired another user's units.
  NeededUnits* find_recent_row(BeamId beam, Epoch epoch) {
    const auto entry = last_indexes_.find(beam);
    if (entry == last_indexes_.end()) return nullptr;
    NeededUnits& row = rows_[entry->second];
    return epoch - row.epochs.end <= restore_timeout_epochs ? &row : nullptr;
  }

  void classify_increase(NeededUnits& row) const {
    const Epoch epoch = row.epochs.start;
    if (const auto wait = waiting_.find_span(epoch - 1); wait && user_.served.contains(wait->end)) {
      row.reuse_epoch = std::max(wait->start, wait->end - reuse_epochs);
    }
    const std::optional<EpochSpan> unserved = unserved_.find_span(epoch - 1);
    const EpochSpan recent = user_.context.epochs.clip_to(
        {(unserved ? unserved->start : epoch) - restore_timeout_epochs, epoch + 1});
    const std::optional<Epoch> entry_epoch = find_entry_epoch(user_, row.beam, recent);
    row.is_reentry =
        entry_epoch && is_within_hysteresis(user_, row.rank.admission_epoch, *entry_epoch);
    if (entry_epoch && !row.is_reentry) {
      // Within a booking, the user has arrived when it booked.
      row.arrival_epoch =
          std::max(row.arrival_epoch,
                   std::min(*entry_epoch,
                            user_.bookings.find_booked_epoch(*entry_epoch).value_or(*entry_epoch)));
    }
    // A user that lost a link is owed one unit, even at the cost of another's minimum.
    const bool is_first_unit = row.unit_count == 1 && !user_.served.contains(epoch);
    row.is_first_grant = row.arrival_epoch >= recent.start && !is_first_unit;
  }

  const UserTimeline& user_;
  EpochSet unserved_;
  EpochSet waiting_;
  std::vector<NeededUnits> rows_;
  boost::container::flat_map<BeamId, std::size_t> last_indexes_;
};

bool is_ended_by_channel(const UserTimeline& user, const NeededUnits& row) {
  const Epoch epoch = row.epochs.end;
  return epoch < user.context.epochs.end &&
         std::ranges::none_of(user.get_working_grants(epoch - 1), [&](const GrantRecord* grant) {
           return get_beam(*grant) == row.beam && user.is_supported(*grant, epoch);
         });
}

/// The units matter only on a beam with waiters, whose maps are built `max_map_lead` before their
/// epoch. They can be sent several milliseconds later, so `sent` does not show that instant.
bool is_released_after_map(const UserTimeline& user, const NeededUnits& row) {
  const Time end = get_epoch_start(row.epochs.end);
  return std::ranges::any_of(
      user.get_working_grants(row.epochs.end - 1), [&](const GrantRecord* grant) {
        const Duration delay = std::min(grant->received - grant->sent, max_radio_delay);
        return get_beam(*grant) == row.beam &&
               !user.admission.unentitled_times.contains(end - max_map_lead - delay);
      });
}

}  // namespace

int count_units_for_rate(const GrantRecord& grant, std::int64_t rate_bps) {
  const std::int64_t unit_count = (rate_bps * grant.units.unit_count - 1) / grant.rate_bps + 1;
  return static_cast<int>(std::min<std::int64_t>(unit_count, units_per_beam));
}

void add_needed_units(const UserTimeline& user, NeededUnitStore::Writer& writer) {
  if (!user.has_minimum()) return;
  const EpochSet released = get_started_epochs(user.admission.unentitled_times);
  RowBuilder builder(user);
  UnitCounts counts;
  for (const ServiceSpan& span : user.service) {
    counts = count_needed_units(
        user, span, user.admission.terms.held_rates_bps.get_value(span.epochs.start), counts);
    for (const EpochSpan epochs : EpochSet(span.epochs) - released) {
      for (const RankSpan& ranked : find_overlapping(user.admission.ranks, epochs)) {
        for (const auto& [beam, unit_count] : counts) {
          const auto grant = std::ranges::find(
              span.grants, beam, [](const GrantRecord* each) { return get_beam(*each); });
          builder.add_units(epochs.clip_to(ranked.epochs), ranked.rank, **grant, unit_count);
        }
      }
    }
  }
  for (NeededUnits& row : builder.take_rows()) {
    row.is_freed_at_end = released.contains(row.epochs.end) || is_ended_by_channel(user, row);
    row.is_released_after_map =
        released.contains(row.epochs.end) && is_released_after_map(user, row);
    add_to_windows(writer, row.beam.node,
                   {row.epochs.start - reuse_epochs, row.epochs.end + reuse_epochs}, row);
  }
}

}  // namespace skylease::checker
