#include "checker/records/booked_ranks.hpp"

#include <ranges>

#include "customer/bookings.hpp"
#include "world/booked_routes.hpp"

namespace skylease::checker {
namespace {

/// Returns the value of the last step that starts by `epoch`, or null.
template <typename Value>
const Value* find_step(const std::vector<std::pair<Epoch, Value>>& steps, Epoch epoch) {
  const auto next = std::ranges::upper_bound(steps, epoch, {}, &std::pair<Epoch, Value>::first);
  return next == steps.begin() ? nullptr : &std::prev(next)->second;
}

}  // namespace

std::shared_ptr<const wire::BookingList> decode_booking_list(const BookingRecord& record) {
  const auto list = std::make_shared<wire::BookingList>();
  const auto is_valid = [](const wire::Booking& booking) {
    return customer::is_valid(booking.itinerary());
  };
  return list->ParseFromString(record.booking_list) &&
                 std::ranges::all_of(list->bookings(), is_valid)
             ? list
             : nullptr;
}

BookedRanks::BookedRanks(const World& world, UserId user,
                         std::span<const AdmissionRecord> admissions)
    : world_(world),
      user_(user),
      route_end_epoch_(
          get_booked_route_end(world.get_populations()[world.get_population_index(user)].spec)) {
  for (const BookingRecord& record : world.get_external_users().get_bookings(user))
    lists_.emplace_back(record.epoch, decode_booking_list(record));
  if (lists_.empty()) return;
  for (const AdmissionRecord& row : admissions) {
    if (row.event == AdmissionEvent::released)
      terms_.emplace_back(get_epoch(row.time), ServiceTerms{});
    if (row.event != AdmissionEvent::admitted) continue;
    ServiceTerms terms{.max_links = row.max_links, .protection = row.protection};
    // The row's minimum is the paired one already.
    terms.set_rates({row.min_rate_bps, 0, row.get_rates().min_uplink_bps}, /*uplink_ratio=*/1);
    terms_.emplace_back(get_epoch(row.time), terms);
  }
}

std::optional<Epoch> BookedRanks::find_booked_epoch(Epoch epoch) const {
  if (epoch < route_end_epoch_) return 0;
  const auto* const list = find_step(lists_, epoch);
  return list == nullptr ? std::nullopt : find_booked_epoch(**list, epoch);
}

std::optional<Epoch> BookedRanks::find_booked_epoch(const wire::BookingList& list,
                                                    Epoch epoch) const {
  const ServiceTerms* const terms = find_step(terms_, epoch);
  const std::uint32_t rank_epoch = customer::find_booked_epoch(
      list, terms ? *terms : ServiceTerms{}, world_.get_position(user_, epoch), epoch);
  return rank_epoch > 0 ? std::optional<Epoch>(rank_epoch) : std::nullopt;
}

std::vector<bool> BookedRanks::test_lists(Epoch epoch, Epoch rank_epoch) const {
  if (epoch < route_end_epoch_) return {rank_epoch >= 0};
  std::vector<bool> results;
  auto step = std::ranges::upper_bound(lists_, epoch, {}, &decltype(lists_)::value_type::first);
  do {
    if (step == lists_.begin()) {
      results.push_back(false);
      break;
    }
    const std::optional<Epoch> booked_epoch = find_booked_epoch(*(--step)->second, epoch);
    results.push_back(booked_epoch && *booked_epoch <= rank_epoch);
  } while (step->first >= epoch - 1);
  return results;
}

bool BookedRanks::is_ever_booked(Epoch first, Epoch last, Epoch rank_epoch) const {
  return has_bookings() && std::ranges::any_of(std::views::iota(first, last + 1), [&](Epoch epoch) {
           return std::ranges::any_of(test_lists(epoch, rank_epoch), std::identity());
         });
}

bool BookedRanks::is_always_booked(Epoch first, Epoch last, Epoch rank_epoch) const {
  return std::ranges::all_of(std::views::iota(first, last + 1), [&](Epoch epoch) {
    return std::ranges::all_of(test_lists(epoch, rank_epoch), std::identity());
  });
}

bool BookedRanks::has_started_booking(Epoch epoch) const {
  const auto has_started = [&](const wire::Booking& booking) {
    return customer::get_epochs(booking.itinerary()).start <= epoch;
  };
  return route_end_epoch_ > 0 || std::ranges::any_of(lists_, [&](const auto& entry) {
           return entry.first <= epoch &&
                  (entry.second->last_end_epoch() > 0 ||
                   std::ranges::any_of(entry.second->bookings(), has_started));
         });
}

bool BookedRanks::has_rank_epoch(Epoch rank_epoch) const {
  return std::ranges::any_of(lists_, [&](const auto& step) {
    return std::ranges::count(step.second->bookings(), rank_epoch, &wire::Booking::rank_epoch) > 0;
  });
}

}  // namespace skylease::checker
