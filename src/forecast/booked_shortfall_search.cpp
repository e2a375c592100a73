#include "forecast/booked_shortfall_search.hpp"

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>
#include <utility>

namespace skylease::forecast {
namespace {

/// A tile needs a snapshot if less than this fraction of its capacity is spare. It covers the error
/// of ledgers without local samples.
constexpr double min_spare_fraction = 0.1;
/// Consecutive tiles that share most beams. If the heaviest has half of its capacity spare, the
/// others are not screened.
constexpr std::uint32_t tiles_per_block = 16;
/// In links, like the work of a `ShortfallSearch`.
constexpr std::size_t visit_work = 20;
constexpr std::size_t examination_work = 8;
constexpr std::size_t estimate_work = 3000;
constexpr std::size_t exact_share_work = 100'000;
constexpr std::size_t snapshot_work = 10'000;

}  // namespace

std::vector<std::pair<Epoch, TileId>> sample_visits(const Itinerary& itinerary, Epoch first_epoch) {
  const std::span waypoints = itinerary.get_waypoints();
  const Epoch delay_epochs = waypoints.front().epoch - itinerary.get_epochs().start;
  const double radius_km = itinerary.get_radius_km();
  const double step_km = std::max(max_tile_radius_km, radius_km) / 2;
  std::vector<std::pair<Epoch, TileId>> visits;
  boost::unordered_flat_set<TileId> tiles;
  Epoch previous_epoch = waypoints.front().epoch;
  for (auto end = waypoints.begin() + 1; end != waypoints.end(); ++end) {
    const Waypoint& start = end[-1];
    const auto step_count =
        1 + static_cast<Epoch>(get_length(end->position - start.position) / step_km);
    for (Epoch step = 0; step <= step_count; ++step) {
      const Epoch epoch = start.epoch + (end->epoch - start.epoch) * step / step_count;
      const Epoch visit_epoch = std::max(first_epoch, std::exchange(previous_epoch, epoch));
      if (epoch + delay_epochs <= first_epoch) continue;
      const auto add_tile = [&](TileId tile) {
        if (tiles.insert(tile).second) visits.emplace_back(visit_epoch, tile);
      };
      const Vec3 position = itinerary.get_position(epoch);
      add_tile(get_tile(position));
      if (radius_km > max_tile_radius_km)
        std::ranges::for_each(find_tiles_within(position, radius_km), add_tile);
    }
  }
  return visits;
}

std::optional<std::size_t> BookedShortfallSearch::run_step(Epoch epoch) {
  const std::uint64_t examined_count = loads_.get_examined_count();
  const std::optional<std::size_t> work = dispatch_step(epoch);
  if (!work) return std::nullopt;
  return *work + examination_work * (loads_.get_examined_count() - examined_count);
}

std::optional<std::size_t> BookedShortfallSearch::dispatch_step(Epoch epoch) {
  if (!has_all_visits_) {
    if (next_booking_index_ < loads_.get_slot_count()) {
      const BookedLoad* const booking = loads_.find_booking(next_booking_index_++);
      return booking ? add_visits(*booking, epoch) : 1;
    }
    has_all_visits_ = true;
    check_gateways(epoch);
    return backhaul_steps_kbps_.size();
  }
  if (!unscreened_tiles_.empty()) return screen_next_tile(epoch);
  if (snapshot_search_) {
    if (const std::optional<std::size_t> work = snapshot_search_->run_step(epoch)) return work;
    finish_snapshot();
  }
  if (candidates_.empty()) return std::nullopt;
  const Candidate candidate = candidates_.top();
  candidates_.pop();
  return start_snapshot(candidate);
}

std::size_t BookedShortfallSearch::add_visits(const BookedLoad& booking, Epoch epoch) {
  const auto visits = sample_visits(booking.itinerary, epoch);
  for (const auto& [visit_epoch, tile] : visits) {
    auto& [load, booked_rate_bps] = unscreened_tiles_[tile];
    booked_rate_bps += booking.load.terms.min_rate_bps;
    if (booking.load.terms.min_rate_bps > load.terms.min_rate_bps) load = booking.load;
  }
  if (gateway_pool_.is_limited() && !visits.empty()) {
    const auto get_kbps = [&](const AdmissionLoad* load) {
      if (load == nullptr) return 0.0;
      return (has_dedicated_copy(load->terms) ? 2.0 : 1.0) *
             unit_costs_.get_user_cost(*load).backhaul_kbps;
    };
    const double rate_kbps =
        std::max(0.0, get_kbps(&booking.load) - get_kbps(booking.replaced_load.get()));
    const auto [start, end] = booking.itinerary.get_epochs();
    backhaul_steps_kbps_[std::max(start, epoch)] += rate_kbps;
    backhaul_steps_kbps_[end] -= rate_kbps;
  }
  return 1 + visit_work * visits.size();
}

void BookedShortfallSearch::check_gateways(Epoch epoch) {
  double rate_kbps = 0;
  std::pair<double, Epoch> peak{0, epoch};
  for (const auto& [step_epoch, step_kbps] : backhaul_steps_kbps_) {
    rate_kbps += step_kbps;
    if (rate_kbps > peak.first) peak = {rate_kbps, step_epoch};
  }
  const double excess_share = gateway_pool_.get_excess_share(peak.first);
  if (excess_share <= 0) return;
  std::vector<Shortfall> shortfalls;
  for (std::size_t index = 0; index < loads_.get_slot_count(); ++index) {
    const BookedLoad* const booking = loads_.find_booking(index);
    if (booking && booking->itinerary.get_epochs().contains(peak.second)) {
      shortfalls.push_back(
          {get_tile(booking->itinerary.get_position(peak.second)), peak.second, excess_share, 1});
    }
  }
  shortfalls_ = merge_shortfalls(std::move(shortfalls));
}

void BookedShortfallSearch::update_account(TileAccount& account, const AdmissionLoad& load,
                                           int sign) {
  account.minimum_counts.total += sign;
  if (load.cell) account.minimum_counts.with_cell += sign;
  account.demand.update_user(load.terms, unit_costs_.get_user_cost(load), nullptr, sign);
}

bool BookedShortfallSearch::has_spare_fraction(TileAccount& account, const AdmissionLoad& load,
                                               double fraction,
                                               std::optional<BookedShare>* exact_share) {
  // The limit depends on the losses of the tile's users, of which a booked one can be the first.
  update_account(account, load, 1);
  reservations_.refresh_limit(account, {.exact_share = exact_share}, exact_share != nullptr);
  update_account(account, load, -1);
  return account.quota.limit - account.get_required() >
         fraction * account.outlook.surviving_capacity;
}

std::size_t BookedShortfallSearch::screen_next_tile(Epoch epoch) {
  AccountTable& accounts = reservations_.get_accounts();
  auto entry = unscreened_tiles_.begin();
  const std::uint32_t block = to_index(entry->first) / tiles_per_block;
  const auto block_end =
      unscreened_tiles_.lower_bound(to_id<TileId>((block + 1) * tiles_per_block));
  const bool is_first = std::exchange(sampled_block_, block) != block;
  if (is_first) {
    entry = std::ranges::max_element(entry, block_end, {}, [&](const auto& visited) {
      const TileAccount* const account = accounts.try_find_account(visited.first);
      return visited.second.booked_rate_bps +
             (account ? 1000 * reference_unit_rate_kbps * account->get_required() : 0);
    });
  }
  TileAccount& account = screened_accounts_.copy_account(accounts, entry->first);
  const AdmissionLoad load = unscreened_tiles_.extract(entry).mapped().load;
  if (has_spare_fraction(account, load, 1 - unsearched_capacity_fraction)) {
    if (is_first && account.outlook.min_path_count > sparse_path_count)
      unscreened_tiles_.erase(unscreened_tiles_.begin(), block_end);
    return estimate_work;
  }
  if (std::optional<BookedShare> share;
      !has_spare_fraction(account, load, min_spare_fraction, &share))
    add_candidates(account, share, epoch);
  return exact_share_work;
}

void BookedShortfallSearch::add_candidates(const TileAccount& account,
                                           const std::optional<BookedShare>& share, Epoch epoch) {
  const double capacity = account.outlook.surviving_capacity;
  const double load_share = share && capacity > 0
                                ? (account.get_required() + share->load) / capacity
                                : std::numeric_limits<double>::infinity();
  const EpochRange future{epoch, Lifetime::unbounded};
  for (const Epoch peak_epoch : loads_.find_peak(account.centre, {&future, 1}).epochs)
    candidates_.push({account.tile, peak_epoch, load_share});
}

std::size_t BookedShortfallSearch::start_snapshot(const Candidate& candidate) {
  Snapshot snapshot{get_tile_centre(candidate.tile), candidate.epoch};
  const auto loads = loads_.list_loads(snapshot.centre, snapshot.epoch);
  for (const auto& [booking, position] : loads) {
    if (is_in_area(snapshot.centre, position)) snapshot.bookings.push_back(booking);
  }
  std::ranges::sort(snapshot.bookings);
  if (std::ranges::any_of(snapshots_, [&](const Snapshot& earlier) {
        return is_in_area(earlier.centre, snapshot.centre) &&
               (earlier.has_shortfall ||
                std::ranges::includes(earlier.bookings, snapshot.bookings));
      })) {
    return snapshot_work;
  }
  fill_snapshot_accounts(snapshot.centre, loads);
  snapshot_search_.emplace(reservations_.make_area_search(*snapshot_accounts_, snapshot.centre,
                                                          gateway_pool_, tolerates_error_));
  snapshots_.push_back(std::move(snapshot));
  return snapshot_work + reservations_.get_accounts().size();
}

void BookedShortfallSearch::fill_snapshot_accounts(
    const Vec3& centre, std::span<const BookedLoads::LocatedLoad> loads) {
  AccountTable& accounts = snapshot_accounts_.emplace(Constraint::minimums);
  const double radius_km = get_local_area_radius_km(reservations_.get_beam_reach());
  for (const TileAccount* const account :
       reservations_.get_accounts().find_accounts_within(centre, radius_km)) {
    TileAccount& copy = accounts.find_account(account->tile);
    const std::uint32_t index = copy.index;
    copy = *account;
    copy.index = index;
  }
  std::set<const AdmissionLoad*> removed_loads;
  for (const auto& [booking, position] : loads) {
    TileAccount& account = accounts.find_account(get_tile(position));
    update_account(account, booking->load, 1);
    account.outlook.is_contended |= is_in_area(centre, account.centre);
    const AdmissionLoad* const replaced = booking->replaced_load.get();
    if (replaced == nullptr || (replaced->cell && !replaced->is_moving)) continue;
    TileAccount* const origin = accounts.try_find_account(replaced->tile);
    if (origin && is_within(centre, origin->centre, radius_km) &&
        removed_loads.insert(replaced).second) {
      update_account(*origin, *replaced, -1);
    }
  }
}

void BookedShortfallSearch::finish_snapshot() {
  Snapshot& snapshot = snapshots_.back();
  for (Shortfall shortfall : snapshot_search_->list_shortfalls()) {
    shortfall.epoch = snapshot.epoch;
    shortfalls_.push_back(shortfall);
    snapshot.has_shortfall = true;
  }
  snapshot_search_.reset();
}

std::vector<Shortfall> BookedShortfallSearch::list_shortfalls() const {
  return select_greatest_shortfalls(shortfalls_);
}

}  // namespace skylease::forecast
