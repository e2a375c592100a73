#include "forecast/change_impact.hpp"

#include <future>

#include "forecast/cells.hpp"
#include "forecast/shortfall_search.hpp"

namespace skylease::forecast {
namespace {

/// Two forecasts of a full area can differ by this share of its minimums.
constexpr double tolerated_growth_share = 0.02;

struct NetworkForecast {
  std::vector<Shortfall> shortfalls;
  std::vector<LinkOutlook> outlooks;  ///< Parallel to the minimums.
};

NetworkForecast forecast_minimums(const Network& network, const Tunables& tunables,
                                  std::span<const AdmittedMinimum> minimums, Epoch epoch) {
  const ForecastHorizon horizon{.end = get_epoch_start(epoch) + default_horizon_length};
  CapacityForecast forecast(network, tunables, horizon);
  CellLocator cells(network, horizon);
  cells.set_epoch(epoch);
  std::vector<AdmissionLoad> loads;
  for (const auto& [load, position] : minimums)
    forecast.add_load(loads.emplace_back(cells.assign_cell(load, position)));
  NetworkForecast result{forecast.find_shortfalls(epoch)};
  for (std::size_t index = 0; index < loads.size(); ++index) {
    result.outlooks.push_back(forecast.get_link_outlook(
        loads[index], cells.count_covering_cells(loads[index].tile, minimums[index].position)));
  }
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

/// Returns the areas of the minimums for whose index `find_loss_epoch` returns an epoch.
template <typename FindLossEpoch>
std::vector<Shortfall> list_losses(std::span<const AdmittedMinimum> minimums,
                                   FindLossEpoch find_loss_epoch) {
  std::map<TileId, Shortfall> tiles;
  for (std::size_t index = 0; index < minimums.size(); ++index) {
    const TileId tile = minimums[index].load.tile;
    Shortfall& shortfall = tiles.try_emplace(tile, Shortfall{tile}).first->second;
    ++shortfall.minimum_count;
    if (const std::optional<Epoch> epoch = find_loss_epoch(index)) {
      ++shortfall.excess_count;
      shortfall.epoch = *epoch;
    }
  }
  std::vector<Shortfall> losses;
  for (const auto& [tile, shortfall] : tiles) {
    if (shortfall.excess_count > 0) losses.push_back(shortfall);
  }
  return merge_shortfalls(std::move(losses));
}

}  // namespace

ChangeImpact assess_network_change(const Network& before, const Network& after,
                                   const Tunables& tunables,
                                   std::span<const AdmittedMinimum> minimums, Epoch epoch) {
  if (minimums.empty()) return {};
  auto pending = std::async(std::launch::async,
                            [&] { return forecast_minimums(before, tunables, minimums, epoch); });
  const NetworkForecast next = forecast_minimums(after, tunables, minimums, epoch);
  const NetworkForecast previous = pending.get();
  const auto list_losses_if = [&](auto is_lost) {
    return list_losses(minimums, [&](std::size_t index) {
      const LinkOutlook& outlook = next.outlooks[index];
      return is_lost(previous.outlooks[index], outlook) ? std::optional(outlook.epoch)
                                                        : std::nullopt;
    });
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
