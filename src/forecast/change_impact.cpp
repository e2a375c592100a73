#include "forecast/change_impact.hpp"

#include <future>
#include <ranges>

#include "forecast/booked_shortfall_search.hpp"
#include "forecast/cells.hpp"

namespace skylease::forecast {
namespace {

/// Two forecasts of a full area can differ by this share of its minimums.
constexpr double tolerated_growth_share = 0.02;

/// The tiles that bookings visit from some epoch on.
struct BookedTiles {
  /// Parallel to the bookings: the result of `sample_visits`.
  std::vector<std::vector<std::pair<Epoch, TileId>>> visits;
  std::vector<AdmissionLoad> loads;  ///< One of a booking for each tile.
};

BookedTiles list_booked_tiles(std::span<const BookedLoad> bookings, Epoch epoch) {
  BookedTiles tiles;
  std::map<TileId, AdmissionLoad> loads;
  for (const BookedLoad& booking : bookings) {
    for (const auto& [visit_epoch, tile] :
         tiles.visits.emplace_back(sample_visits(booking.itinerary, epoch)))
      loads.try_emplace(tile, booking.load).first->second.tile = tile;
  }
  std::ranges::copy(std::views::values(loads), std::back_inserter(tiles.loads));
  return tiles;
}

struct NetworkForecast {
  std::vector<BookedLoad> bookings;  ///< The forecast points into them.
  CapacityForecast forecast;
  std::vector<Shortfall> shortfalls{};
  std::vector<LinkOutlook> outlooks{};  ///< Parallel to the minimums.
};

NetworkForecast forecast_minimums(const Network& network, const Tunables& tunables,
                                  std::span<const AdmittedMinimum> minimums,
                                  std::span<const BookedLoad> bookings,
                                  const BookedTiles& booked_tiles, Epoch epoch) {
  const ForecastHorizon horizon{.end = get_epoch_start(epoch) + default_horizon_length};
  NetworkForecast result{{bookings.begin(), bookings.end()}, {network, tunables, horizon}};
  CapacityForecast& forecast = result.forecast;
  CellLocator cells(network, horizon);
  cells.set_epoch(epoch);
  std::vector<AdmissionLoad> loads;
  for (const auto& [load, position, booking_indexes] : minimums) {
    forecast.add_load(loads.emplace_back(cells.assign_cell(load, position)));
    if (booking_indexes.empty()) continue;
    const auto replaced_load = std::make_shared<const AdmissionLoad>(loads.back());
    for (const std::size_t index : booking_indexes)
      result.bookings[index].replaced_load = replaced_load;
  }
  for (const BookedLoad& booking : result.bookings) forecast.add_booking(booking);
  result.shortfalls = forecast.find_shortfalls(epoch);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    result.outlooks.push_back(forecast.get_link_outlook(
        loads[index], cells.count_usable_cells(loads[index], minimums[index].position)));
  }
  forecast.survey_tiles(booked_tiles.loads);
  return result;
}

bool are_neighbours(const Shortfall& first, const Shortfall& second) {
  return competes_with_area(get_tile_centre(first.tile), get_tile_centre(second.tile));
}

bool has_grown(const Shortfall& shortfall, std::span<const Shortfall> previous_shortfalls) {
  double previous_count = 0;
  for (const Shortfall& previous : previous_shortfalls) {
    if (are_neighbours(shortfall, previous)) previous_count += previous.excess_count;
  }
  return shortfall.excess_count > previous_count + tolerated_growth_share * shortfall.minimum_count;
}

/// Counts the minimums of each tile, and those of them that have a loss.
class LossCounter {
 public:
  void add_minimum(TileId tile, std::optional<Epoch> loss_epoch) {
    Shortfall& shortfall = tiles_.try_emplace(tile, Shortfall{tile}).first->second;
    ++shortfall.minimum_count;
    if (!loss_epoch) return;
    ++shortfall.excess_count;
    shortfall.epoch = *loss_epoch;
  }

  std::vector<Shortfall> list_areas() const {
    std::vector<Shortfall> losses;
    for (const auto& [tile, shortfall] : tiles_) {
      if (shortfall.excess_count > 0) losses.push_back(shortfall);
    }
    return merge_shortfalls(std::move(losses));
  }

 private:
  std::map<TileId, Shortfall> tiles_;
};

}  // namespace

ChangeImpact assess_network_change(const Network& before, const Network& after,
                                   const Tunables& tunables,
                                   std::span<const AdmittedMinimum> minimums,
                                   std::span<const BookedLoad> bookings, Epoch epoch) {
  if (minimums.empty() && bookings.empty()) return {};
  const BookedTiles booked_tiles = list_booked_tiles(bookings, epoch);
  const auto make_forecast = [&](const Network& network) {
    return forecast_minimums(network, tunables, minimums, bookings, booked_tiles, epoch);
  };
  auto pending = std::async(std::launch::async, make_forecast, std::cref(before));
  NetworkForecast next = make_forecast(after);
  NetworkForecast previous = pending.get();
  const auto list_losses_if = [&](auto is_lost) {
    LossCounter counter;
    for (std::size_t index = 0; index < minimums.size(); ++index) {
      const LinkOutlook& outlook = next.outlooks[index];
      counter.add_minimum(minimums[index].load.tile, is_lost(previous.outlooks[index], outlook)
                                                         ? std::optional(outlook.epoch)
                                                         : std::nullopt);
    }
    for (std::size_t index = 0; index < bookings.size(); ++index) {
      AdmissionLoad load = bookings[index].load;
      for (const auto& [visit_epoch, tile] : booked_tiles.visits[index]) {
        load.tile = tile;
        if (!is_lost(previous.forecast.get_link_outlook(load, 0),
                     next.forecast.get_link_outlook(load, 0))) {
          continue;
        }
        counter.add_minimum(tile, visit_epoch);
        break;
      }
    }
    return counter.list_areas();
  };
  ChangeImpact impact{
      .protection_losses = list_losses_if([](const LinkOutlook& old, const LinkOutlook& outlook) {
        return old.is_protected && !outlook.is_protected && outlook.is_covered;
      }),
      .coverage_losses = list_losses_if([](const LinkOutlook& old, const LinkOutlook& outlook) {
        return old.is_covered && !outlook.is_covered;
      })};
  std::ranges::copy_if(
      next.shortfalls, std::back_inserter(impact.capacity_losses),
      [&](const Shortfall& shortfall) { return has_grown(shortfall, previous.shortfalls); });
  for (const Shortfall& loss :
       list_losses_if([](const LinkOutlook& old, const LinkOutlook& outlook) {
         return old.fits_link_limit && !outlook.fits_link_limit;
       })) {
    if (std::ranges::none_of(impact.capacity_losses,
                             [&](const Shortfall& other) { return are_neighbours(loss, other); }))
      impact.capacity_losses.push_back(loss);
  }
  std::ranges::stable_sort(impact.capacity_losses, {}, &Shortfall::epoch);
  return impact;
}

}  // namespace skylease::forecast
