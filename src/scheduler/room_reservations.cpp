#include "scheduler/room_reservations.hpp"

#include <algorithm>

#include "radio/large_floor.hpp"

namespace skylease::scheduler {
namespace {

/// The planner places no floor in these last units of a beam. See `get_placement_units`.
constexpr int spare_units = 2 * contention_threshold_units;

bool is_lasting(const Candidate& candidate, std::span<const Candidate> candidates) {
  // The next beam of a satellite fills with smaller floors unless its room is reserved early.
  const auto is_next_beam = [&](const Candidate& other) {
    return other.node == candidate.node && other.valid_epochs > candidate.valid_epochs;
  };
  return candidate.is_available() && candidate.is_durable() &&
         std::ranges::none_of(candidates, is_next_beam);
}

}  // namespace

bool is_large_minimum(const UserState& user, std::span<const Candidate> candidates) {
  return user.has_minimum() && !candidates.empty() &&
         std::ranges::all_of(candidates, [&](const Candidate& candidate) {
           return is_large_floor(user.get_part_rate_bps(), candidate.cqi, candidate.bandwidth);
         });
}

void RoomReserver::add_user(const UserState& user, std::span<const Candidate> candidates) {
  for (const PlannedLink& link : user.links) {
    if (link.carries_minimum()) {
      beams_[{link.node, link.lease.beam}].large_floors.emplace_back(user.get_part_rate_bps(),
                                                                     link.lease.floor_units);
    }
  }
  Minimum& minimum = minimums_.emplace_back(Minimum{&user});
  for (const Candidate& candidate : candidates) {
    if (!is_lasting(candidate, candidates) || candidate.lacks_uplink) continue;
    const bool has_floor = candidate.is_serving() && candidate.link->carries_minimum();
    minimum.options.push_back({{candidate.node, candidate.beam},
                               get_unit_rate_bps(candidate.cqi, candidate.bandwidth),
                               has_floor ? candidate.link->lease.floor_units : 0,
                               candidate.load->get_free_floor_units(),
                               static_cast<int>(candidate.load->water.get_floor_units())});
  }
}

std::vector<RoomReserver::Offer> RoomReserver::list_offers(
    Minimum& minimum, std::optional<AccessNodeId> failed_node) {
  std::vector<Offer> offers;
  for (Option& option : minimum.options) {
    if (option.beam.first == failed_node) continue;
    int free_units = option.free_units;
    int movable_units = option.movable_units;
    if (const auto entry = beams_.find(option.beam); entry != beams_.end()) {
      Beam& beam = entry->second;
      free_units -= beam.unit_count + (failed_node ? beam.failure_units[*failed_node] : 0);
      for (const auto& [part_rate_bps, unit_count] : beam.large_floors)
        movable_units -= part_rate_bps >= minimum.user->get_part_rate_bps() ? unit_count : 0;
    }
    const auto get_rate_bps = [&](int added_units) {
      return (option.own_units + std::max(added_units, 0)) * option.unit_rate_bps;
    };
    offers.push_back({&option, get_rate_bps(free_units), get_rate_bps(free_units + movable_units)});
  }
  return offers;
}

std::vector<RoomReserver::Offer> RoomReserver::select_offers(std::vector<Offer> offers,
                                                             const ServiceTerms& terms) {
  std::ranges::stable_sort(offers, std::greater{}, &Offer::obtainable_bps);
  std::vector<Offer> selection;
  std::int64_t free_bps = 0;
  std::int64_t obtainable_bps = 0;
  while (free_bps < terms.min_rate_bps && selection.size() < terms.max_links) {
    // True if the best of the other offers complete the minimum within its link limit.
    const auto is_sufficient = [&](const Offer& offer) {
      std::int64_t rate_bps = obtainable_bps + offer.obtainable_bps;
      std::size_t count = selection.size() + 1;
      for (auto other = offers.begin(); other != offers.end() && count < terms.max_links; ++other) {
        if (other->option->beam.first == offer.option->beam.first) continue;
        rate_bps += other->obtainable_bps;
        ++count;
      }
      return rate_bps >= terms.min_rate_bps;
    };
    const auto best = std::ranges::max_element(offers, {}, [&](const Offer& offer) {
      return std::tuple(is_sufficient(offer), offer.option->own_units > 0, offer.free_bps);
    });
    if (best == offers.end() || !is_sufficient(*best)) break;
    free_bps += best->free_bps;
    obtainable_bps += best->obtainable_bps;
    const AccessNodeId node = selection.emplace_back(*best).option->beam.first;
    std::erase_if(offers, [&](const Offer& offer) { return offer.option->beam.first == node; });
  }
  return obtainable_bps >= terms.min_rate_bps ? selection : std::vector<Offer>{};
}

std::vector<AccessNodeId> RoomReserver::reserve_room(Minimum& minimum,
                                                     std::optional<AccessNodeId> failed_node) {
  const UserState& user = *minimum.user;
  const std::vector<Offer> offers = select_offers(list_offers(minimum, failed_node), user.terms);
  // The minimum keeps its own units, then takes free ones, and then those of smaller floors.
  std::vector<std::int64_t> rates_bps(offers.size());
  std::int64_t missing_bps = user.terms.min_rate_bps;
  const auto raise_rates = [&](const auto& get_limit_bps) {
    for (std::size_t index = 0; index < offers.size(); ++index) {
      const std::int64_t added_bps =
          std::min(missing_bps, get_limit_bps(offers[index]) - rates_bps[index]);
      rates_bps[index] += added_bps;
      missing_bps -= added_bps;
    }
  };
  raise_rates(
      [](const Offer& offer) { return offer.option->own_units * offer.option->unit_rate_bps; });
  raise_rates([](const Offer& offer) { return offer.free_bps; });
  raise_rates([](const Offer& offer) { return offer.obtainable_bps; });
  std::vector<AccessNodeId> nodes;
  for (std::size_t index = 0; index < offers.size(); ++index) {
    Option& option = *offers[index].option;
    nodes.push_back(option.beam.first);
    const auto added_units = static_cast<int>(
        (rates_bps[index] + option.unit_rate_bps - 1) / option.unit_rate_bps - option.own_units);
    if (added_units <= 0) continue;
    Beam& beam = beams_[option.beam];
    beam.part_rate_bps = std::max(beam.part_rate_bps, user.get_part_rate_bps());
    (failed_node ? beam.failure_units[*failed_node] : beam.unit_count) += added_units;
    if (!failed_node) option.own_units += added_units;
  }
  return nodes;
}

std::map<BeamKey, RoomReservation> RoomReserver::compute_reservations() {
  std::vector<std::vector<AccessNodeId>> nodes_by_minimum;
  nodes_by_minimum.reserve(minimums_.size());
  for (Minimum& minimum : minimums_)
    nodes_by_minimum.push_back(reserve_room(minimum, std::nullopt));
  for (std::size_t index = 0; index < minimums_.size(); ++index) {
    for (const AccessNodeId node : nodes_by_minimum[index]) reserve_room(minimums_[index], node);
  }
  std::map<BeamKey, RoomReservation> reservations;
  for (const auto& [key, beam] : beams_) {
    int failure_units = 0;
    for (const auto& [node, unit_count] : beam.failure_units)
      failure_units = std::max(failure_units, unit_count);
    if (beam.unit_count + failure_units > 0)
      reservations[key] = {beam.unit_count + failure_units + spare_units, beam.part_rate_bps};
  }
  return reservations;
}

}  // namespace skylease::scheduler
