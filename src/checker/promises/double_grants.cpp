#include "checker/promises/double_grants.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <tuple>
#include <vector>

namespace skylease::checker {
namespace {

using EpochLimits = std::numeric_limits<std::int32_t>;

std::int32_t narrow_epoch(Epoch epoch) {
  return std::clamp<Epoch>(epoch, EpochLimits::min(), EpochLimits::max());
}

/// Visits the holdings of one beam in ascending order of `start_epoch`.
class BeamSweep {
 public:
  /// Returns a holding of another user that shares a unit and an epoch with `holding`.
  std::optional<Holding> add_holding(const Holding& holding) {
    const std::size_t unit_count = holding.end_unit - holding.first_unit;
    const auto ends = std::span(end_epochs_).subspan(holding.first_unit, unit_count);
    const auto holders = std::span(holders_).subspan(holding.first_unit, unit_count);
    // Without an early exit, this loop and the two fills are vectorized.
    std::int32_t last_end = EpochLimits::min();
    for (const std::int32_t end : ends) last_end = std::max(last_end, end);
    if (last_end <= holding.start_epoch) {
      std::ranges::fill(ends, holding.get_end_epoch());
      std::ranges::fill(holders, holding);
      return std::nullopt;
    }

    std::optional<Holding> other;
    for (std::size_t unit = 0; unit < unit_count; ++unit) {
      if (ends[unit] > holding.start_epoch && holders[unit].user != holding.user)
        other = holders[unit];
      if (ends[unit] < holding.get_end_epoch()) {
        ends[unit] = holding.get_end_epoch();
        holders[unit] = holding;
      }
    }
    return other;
  }

 private:
  // For each unit: the holding so far that ends last, and its end.
  std::vector<Holding> holders_ = std::vector<Holding>(units_per_beam);
  std::vector<std::int32_t> end_epochs_ = std::vector(units_per_beam, EpochLimits::min());
};

std::string describe_holding(const Holding& holding) {
  return fmt::format("units [{}, {}) in epochs [{}, {})", holding.first_unit, holding.end_unit,
                     holding.start_epoch, holding.get_end_epoch());
}

}  // namespace

void add_holdings(std::span<const GrantRecord> grants, UnitHoldings::Writer& writer) {
  for (const GrantRecord& grant : grants) {
    // Units that do not exist are counted as `overcommit`.
    const std::uint32_t end_unit =
        std::min(grant.units.first_unit + grant.units.unit_count, units_per_beam);
    if (grant.units.first_unit >= end_unit || grant.beam >= max_beams_per_node ||
        grant.start_epoch >= grant.end_epoch) {
      continue;
    }
    const std::int32_t start_epoch = narrow_epoch(grant.start_epoch);
    writer.add_row(
        get_window_key(grant.access_node, start_epoch),
        {grant.user, start_epoch,
         static_cast<std::uint32_t>(std::min(Epoch{narrow_epoch(grant.end_epoch)} - start_epoch,
                                             Holding::max_epoch_count)),
         grant.beam, grant.units.first_unit, static_cast<std::uint16_t>(end_unit)});
  }
}

void check_double_grants(const UnitHoldings& holdings, AccessNodeId node, ViolationLog& log) {
  std::map<std::uint32_t, BeamSweep> sweeps;
  for (const PartitionKey key : list_window_keys(holdings, node)) {
    std::vector<Holding> window = holdings.read_rows(key);
    std::ranges::sort(window, {}, [](const Holding& holding) {
      return std::tuple(holding.beam, holding.start_epoch, holding.user, holding.first_unit,
                        holding.end_unit, holding.get_end_epoch());
    });
    for (const Holding& holding : window) {
      const std::optional<Holding> other = sweeps[holding.beam].add_holding(holding);
      if (!other) continue;
      log.add_violation(ViolationKind::double_grant,
                        {get_epoch_start(holding.start_epoch), holding.user, node,
                         fmt::format("on beam {} it holds {}, and user {} holds {}", +holding.beam,
                                     describe_holding(holding), to_index(other->user),
                                     describe_holding(*other))});
    }
  }
}

}  // namespace skylease::checker
