#include "registry/charged_forecast.hpp"

#include <boost/sort/spreadsort/integer_sort.hpp>

#include "core/prefetch.hpp"
#include "core/work.hpp"

namespace skylease::registry {
namespace {

/// Bounds the time by which the routes of one call delay other requests.
constexpr std::size_t max_routes_per_call = 64;

bool has_destination(const LedgerEntry& entry) { return entry.state != LedgerState::admitted; }

}  // namespace

ChargedForecast::Charge* ChargedForecast::find_charge(RegionId region, UserId user) {
  auto& charges = regions_[region].charges;
  const auto found = charges.find(user);
  return found == charges.end() ? nullptr : &found->second;
}

AdmissionLoad ChargedForecast::make_load(const LedgerEntry& entry) {
  return cells_.assign_cell({.tile = entry.tile,
                             .terms = entry.terms,
                             .loss_db = entry.loss_db,
                             .rain_loss_db = entry.rain_loss_db,
                             .is_moving = entry.moving,
                             .uplink_loss = entry.uplink_loss},
                            {entry.lat_deg, entry.lon_deg});
}

void ChargedForecast::count_load(Charge& charge, const std::optional<AdmissionLoad>& load,
                                 bool is_booked) {
  if (charge.load && !charge.is_booked) itineraries_.update_later_load(*charge.load, -1);
  if (load && !is_booked) itineraries_.update_later_load(*load, 1);
  if (charge.load) charged_rate_bps_ -= charge.load->terms.min_rate_bps;
  if (load) charged_rate_bps_ += load->terms.min_rate_bps;
  charge.load = load;
  charge.is_booked = is_booked;
}

void ChargedForecast::copy_loads(CapacityForecast& target) const {
  for (const auto& [region, own] : regions_) {
    for (const auto& [user, charge] : own.charges) {
      if (charge.load && !charge.is_booked) target.add_load(*charge.load);
    }
  }
}

void ChargedForecast::replace_load(Charge& charge, const std::optional<AdmissionLoad>& load,
                                   bool is_booked) {
  if (charge.load == load && charge.is_booked == is_booked) return;
  if (charge.load && !charge.is_booked) forecast_.remove_load(*charge.load);
  if (load && !is_booked) forecast_.add_load(*load);
  count_load(charge, load, is_booked);
}

void ChargedForecast::update_load(Charge& charge) {
  const LedgerEntry& entry = charge.entry;
  const Charge* arrival =
      has_destination(entry) ? find_charge(entry.destination, entry.user) : nullptr;
  const bool is_superseded =
      arrival && arrival != &charge && arrival->entry.get_version() >= entry.get_version();
  // A booking reserves only the fade margin.
  replace_load(charge, is_superseded ? std::nullopt : std::optional(make_load(entry)),
               entry.rain_loss_db <= fade_margin_db_ && bookings_.find_cover(entry, epoch_));
  update_replaced_load(entry.user);
}

void ChargedForecast::update_loads(UserId user) {
  for (Charge* const charge : list_charges(user)) update_load(*charge);
}

void ChargedForecast::update_replaced_load(UserId user) {
  if (!bookings_.has_bookings(user)) return;
  std::optional<AdmissionLoad> load;
  for (const Charge* const charge : list_charges(user)) {
    if (charge->load && !charge->is_booked) load = charge->load;
  }
  bookings_.set_replaced_load(user, load);
}

boost::container::small_vector<ChargedForecast::Charge*, 2> ChargedForecast::list_charges(
    UserId user) {
  boost::container::small_vector<Charge*, 2> charges;
  for (auto& [region, own] : regions_) {
    if (const auto found = own.charges.find(user); found != own.charges.end())
      charges.push_back(&found->second);
  }
  return charges;
}

void ChargedForecast::set_bookings(const wire::Customer& row) {
  bookings_.set_bookings(row, epoch_);
  update_loads(to_id<UserId>(row.user()));
}

void ChargedForecast::set_row(const wire::Customer& row) {
  bookings_.set_row(row);
  update_loads(to_id<UserId>(row.user()));
}

// A terminal needs either its booking or the capacity at its present position, but never both.
std::optional<Quote> ChargedForecast::try_book(UserId user, wire::Booking& booking,
                                               ItineraryTest& test) {
  const auto charges = list_charges(user);
  for (Charge* const charge : charges) {
    booking.set_loss_db(charge->entry.loss_db);
    booking.set_uplink_loss_db(charge->entry.uplink_loss.to_db());
    replace_load(*charge, std::nullopt);
  }
  const std::optional<Quote> quote = bookings_.try_book(user, booking, test, epoch_);
  for (Charge* const charge : charges) update_load(*charge);
  if (!quote) itineraries_.exclude_growth(test);
  return quote;
}

boost::container::small_vector<RegionId, 2> ChargedForecast::list_sources(UserId user) const {
  boost::container::small_vector<RegionId, 2> regions;
  for (auto next = sources_.lower_bound({user, {}}); next != sources_.end() && next->first == user;
       ++next) {
    regions.push_back(next->second);
  }
  return regions;
}

void ChargedForecast::store_charge(RegionId region, const LedgerEntry& entry,
                                   const std::optional<AdmissionLoad>& added_load) {
  charge_work(Work::ledger_entry);
  const UserId user = entry.user;
  RegionCharges& own = regions_[region];
  Charge& charge = own.charges[user];
  if (has_destination(charge.entry)) {
    sources_.erase({user, region});
    departures_.erase({charge.entry.destination, user, region});
  }
  if (added_load) count_load(charge, added_load, /*is_booked=*/false);
  if (is_charge(entry)) {
    charge.entry = entry;
    charge.reading_count = own.reading_count;
    if (has_destination(entry)) sources_.emplace(user, region);
    if (entry.state == LedgerState::transferred)
      departures_.emplace(entry.destination, user, region);
    bookings_.update_route(user, &entry, epoch_);
    update_load(charge);
  } else {
    replace_load(charge, std::nullopt);
    own.charges.erase(user);
    update_replaced_load(user);
    if (!bookings_.is_empty() && list_charges(user).empty())
      bookings_.update_route(user, nullptr, epoch_);
  }
  for (const RegionId source : list_sources(user)) update_load(*find_charge(source, user));
}

// In the order of tiles, a tile's account and its region's table stay in the processor's cache.
void ChargedForecast::inherit_charges(std::span<const std::pair<RegionId, LedgerEntry>> charges) {
  constexpr std::size_t prefetch_distance = 8;
  std::vector<std::uint64_t> keys(charges.size());  // The tile, and then the index.
  boost::unordered_flat_map<RegionId, std::size_t> counts;
  for (std::size_t index = 0; index < charges.size(); ++index) {
    keys[index] = std::uint64_t{to_index(charges[index].second.tile)} << 32 | index;
    ++counts[charges[index].first];
  }
  for (const auto& [region, count] : counts) regions_[region].charges.reserve(count);
  boost::sort::spreadsort::integer_sort(keys.begin(), keys.end());
  for (std::size_t rank = 0; rank < keys.size(); ++rank) {
    if (rank + prefetch_distance < keys.size())
      prefetch_object(charges[static_cast<std::uint32_t>(keys[rank + prefetch_distance])]);
    const auto& [region, entry] = charges[static_cast<std::uint32_t>(keys[rank])];
    store_charge(region, entry);
  }
}

void ChargedForecast::change_charge(RegionId region, const LedgerEntry& entry,
                                    const std::optional<AdmissionLoad>& added_load) {
  store_charge(region, entry, added_load);
  changes_[region].push_back(entry);
}

void ChargedForecast::end_charge(RegionId region, LedgerEntry entry) {
  entry.state = LedgerState::released;
  change_charge(region, entry);
}

void ChargedForecast::apply_report(RegionId region, const LedgerEntry& entry,
                                   bool accepts_any_departure) {
  if (Charge* const charge = find_charge(region, entry.user)) {
    charge->reading_count = regions_[region].reading_count;
    if (charge->entry != entry) change_charge(region, entry);
    return;
  }
  // A ledger keeps its departures for ever. Versions rise along the path of a user.
  const auto precedes_entry = [&](RegionId source) {
    const LedgerEntry& earlier = find_charge(source, entry.user)->entry;
    return earlier.destination == region && earlier.get_version() < entry.get_version();
  };
  if (is_charge(entry) && (entry.is_served() || accepts_any_departure ||
                           std::ranges::any_of(list_sources(entry.user), precedes_entry))) {
    change_charge(region, entry);
  }
}

void ChargedForecast::complete_ledger(RegionId region) {
  const RegionCharges& own = regions_[region];
  std::vector<LedgerEntry> unreported_entries;
  for (const auto& [user, charge] : own.charges) {
    if (charge.reading_count != own.reading_count && charge.entry.is_served())
      unreported_entries.push_back(charge.entry);
  }
  for (const LedgerEntry& entry : unreported_entries) end_charge(region, entry);
}

void ChargedForecast::list_departures(RegionId destination,
                                      std::vector<LedgerEntry>& departures) const {
  for (auto next = departures_.lower_bound({destination, {}, {}});
       next != departures_.end() && std::get<0>(*next) == destination &&
       departures.size() < max_charge_rows_per_call;
       ++next) {
    departures.push_back(regions_.at(std::get<2>(*next)).charges.at(std::get<1>(*next)).entry);
  }
}

void ChargedForecast::end_departure(const LedgerEntry& departure) {
  for (const RegionId source : list_sources(departure.user)) {
    const LedgerEntry& entry = find_charge(source, departure.user)->entry;
    if (entry.state == LedgerState::transferred && entry.destination == departure.destination &&
        entry.get_version() == departure.get_version()) {
      end_charge(source, entry);
    }
  }
}

// No other request may see the capacity of the old terms as free, so each has a call of its own.
std::optional<AdmissionVerdict> ChargedForecast::admit_replacement(RegionId region,
                                                                   const LedgerEntry& request,
                                                                   Charge* charge, Epoch epoch) {
  const AdmissionLoad load = make_load(request);
  if (charge) replace_load(*charge, std::nullopt);
  if (bookings_.has_bookings(request.user)) bookings_.set_replaced_load(request.user, load);
  const std::optional<AdmissionVerdict> verdict =
      forecast_.admit_requests({&load, 1}, epoch).front();
  if (verdict && verdict->admitted) {
    change_charge(region, make_hold(request, charge ? &charge->entry : nullptr), load);
  } else {
    if (charge) update_load(*charge);
    update_replaced_load(request.user);
  }
  return verdict;
}

std::optional<BookedUsers::Cover> ChargedForecast::find_request_cover(
    const LedgerEntry& request) const {
  const std::optional<BookedUsers::Cover> cover = bookings_.find_cover(request, epoch_);
  const bool lacks_protection =
      cover && request.terms.require_protection && cover->reason == AdmissionReason::unprotected;
  return lacks_protection ? std::nullopt : cover;
}

std::uint32_t ChargedForecast::find_booked_epoch(const LedgerEntry& request) const {
  return find_request_cover(request).value_or(BookedUsers::Cover{}).rank_epoch;
}

void ChargedForecast::hold_booked_request(RegionId region, const LedgerEntry& request) {
  const Charge* const charge = find_charge(region, request.user);
  change_charge(region, make_hold(request, charge ? &charge->entry : nullptr));
}

std::optional<AdmissionVerdict> ChargedForecast::admit_route(RegionId region,
                                                             const LedgerEntry& request,
                                                             const BookedLoad& route) {
  const std::optional<Quote> quote = bookings_.try_quote_route(request.user, route, epoch_);
  if (!quote) return std::nullopt;
  if (quote->verdict.admitted) hold_booked_request(region, request);
  return quote->verdict;
}

std::vector<std::optional<AdmissionVerdict>> ChargedForecast::admit_requests(
    std::span<const std::pair<RegionId, LedgerEntry>> requests, Epoch epoch) {
  charge_work(Work::forecast_request, requests.size());
  std::vector<std::optional<AdmissionVerdict>> verdicts(requests.size());
  std::vector<AdmissionLoad> loads;
  std::vector<std::size_t> indexes;
  bool has_time = true;
  std::size_t route_count = 0;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const auto& [region, request] = requests[index];
    Charge* const charge = find_charge(region, request.user);
    if (bookings_.has_route(request.user, epoch_)) {
      if (route_count++ >= max_routes_per_call) continue;
      verdicts[index] = admit_route(region, request, bookings_.make_route(request, epoch_));
      if (!verdicts[index]) route_count = max_routes_per_call;
    } else if (const auto cover = find_request_cover(request)) {
      hold_booked_request(region, request);
      verdicts[index] = {true, cover->reason};
    } else if (!charge && !bookings_.has_bookings(request.user)) {
      loads.push_back(make_load(request));
      indexes.push_back(index);
    } else if (has_time) {
      verdicts[index] = admit_replacement(region, request, charge, epoch);
      has_time = verdicts[index].has_value();
    }
  }
  const auto new_verdicts = forecast_.admit_requests(loads, epoch);
  for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
    const auto& verdict = verdicts[indexes[rank]] = new_verdicts[rank];
    const auto& [region, request] = requests[indexes[rank]];
    if (verdict && verdict->admitted) change_charge(region, request, loads[rank]);
  }
  return verdicts;
}

void ChargedForecast::advance_bookings(Epoch epoch) {
  epoch_ = epoch;
  for (const UserId user : bookings_.advance_epoch(epoch)) update_loads(user);
}

void ChargedForecast::advance_epoch(Epoch epoch) {
  if (cells_.set_epoch(epoch)) {
    for (auto& [region, own] : regions_) {
      for (auto& [user, charge] : own.charges) update_load(charge);
    }
  }
  forecast_.advance_epoch(epoch);
  itineraries_.advance_epoch(epoch);
}

}  // namespace skylease::registry
