// Finds the places and times at which the admitted minimums do not fit.
#pragma once

#include <functional>

#include "forecast/contention.hpp"
#include "forecast/gateway_pool.hpp"
#include "forecast/rebuilder.hpp"

namespace skylease::forecast {

class ResumableSearch {
 public:
  virtual ~ResumableSearch() = default;

  /// Does one step, and returns its work in links. Returns nothing once the search is finished.
  virtual std::optional<std::size_t> run_step(Epoch epoch) = 0;
  /// Returns one shortfall per area, in order of time.
  virtual std::vector<Shortfall> list_shortfalls() const = 0;
};

/// One pass over all tiles with open-ended minimums. It reserves nothing.
class ShortfallSearch final : public ResumableSearch {
 public:
  /// `survey_account` surveys the account at an index, and returns the work done.
  ShortfallSearch(const Network& network, const BeamReach& reach, ForecastWindow& window,
                  AccountTable& accounts, const GatewayPool& gateway_pool, bool has_dense_sky,
                  bool tolerates_error, std::function<std::size_t(std::uint32_t)> survey_account)
      : network_(network),
        reach_(reach),
        window_(window),
        accounts_(accounts),
        gateway_pool_(gateway_pool),
        has_dense_sky_(has_dense_sky),
        tolerates_error_(tolerates_error),
        survey_account_(std::move(survey_account)) {}

  /// Tiles outside the area of `centre` then count only as competitors.
  void restrict_to_area(const Vec3& centre) { area_centre_ = centre; }
  std::optional<std::size_t> run_step(Epoch epoch) override;
  std::vector<Shortfall> list_shortfalls() const override;

 private:
  bool is_searched(const TileAccount& account) const {
    return !area_centre_ || is_in_area(*area_centre_, account.centre);
  }
  std::size_t check_account(std::uint32_t index, Epoch epoch);
  /// Places all minimums on the empty beams of `area`, and records the tiles that overdraw them.
  std::size_t check_area(LocalArea area, Epoch epoch);
  std::size_t check_regular_sample(const RegularSample& sample, Epoch epoch);
  /// Returns the share of a tile's minimums by which it can appear overdrawn, if that many tiles
  /// compete.
  double get_tolerance(std::size_t competing_tile_count) const;
  void record_excess(const TileAccount& account, double excess_share, Epoch epoch);

  struct Excess {
    double count = 0;
    Epoch epoch = 0;
    std::uint32_t minimum_count = 0;
  };

  const Network& network_;
  const BeamReach& reach_;
  ForecastWindow& window_;
  AccountTable& accounts_;
  const GatewayPool& gateway_pool_;
  bool has_dense_sky_;
  bool tolerates_error_;
  std::function<std::size_t(std::uint32_t)> survey_account_;
  std::optional<Vec3> area_centre_;
  std::uint32_t surveyed_count_ = 0;
  std::vector<const TileAccount*> contended_accounts_;  ///< Outside all scanned areas.
  std::optional<ContentionScan> scan_;
  std::size_t checked_sample_count_ = 0;  ///< Only a dense sky checks the regular samples.
  std::map<TileId, Excess> excesses_;     ///< The greatest of each tile.
};

/// Merges the shortfalls of single tiles into one per area. Each has the tile and the epoch of its
/// greatest part. The result is in order of time.
std::vector<Shortfall> merge_shortfalls(std::vector<Shortfall> shortfalls);
/// The same for shortfalls that can count the same minimums: it keeps the greatest of each area.
std::vector<Shortfall> select_greatest_shortfalls(std::vector<Shortfall> shortfalls);

}  // namespace skylease::forecast
