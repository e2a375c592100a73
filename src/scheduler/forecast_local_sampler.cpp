#include "scheduler/forecast_local_sampler.hpp"

#include "scheduler/forecast_rebuilder.hpp"

namespace skylease::forecast {
namespace {

constexpr double max_area_growth = 1.0 / 3;

double sum_quotas_in_area(const std::deque<TileAccount>& accounts, const Vec3& centre) {
  double total = 0;
  for (const TileAccount& account : accounts) {
    if (is_in_area(centre, account.centre)) {
      total += account.quotas[to_index(Constraint::minimums)].reserved;
    }
  }
  return total;
}

}  // namespace

bool LocalSampler::needs_samples(const TileAccount& account) const {
  return account.outlook.is_contended && std::ranges::none_of(areas_, [&](const Area& area) {
           return area.remaining_growth >= 0 && is_in_area(area.centre, account.centre);
         });
}

std::size_t LocalSampler::continue_sampling(const Vec3& position, Epoch epoch,
                                            std::size_t max_work) {
  if (!scan_) start_scan(position, epoch);
  std::size_t work = 0;
  while (scan_ && work < max_work) {
    if (!scan_->is_finished()) {
      work += scan_->scan_next_instant();
    } else if (const std::optional<Epoch> instant = scan_->take_instant()) {
      Sample& sample = window_.get_samples().emplace_back(
          make_local_sample(network_, *instant, scan_->get_centre()));
      work += network_.satellites.size() + LedgerRebuilder(sample).continue_rebuild(
                                               accounts_, std::numeric_limits<std::size_t>::max());
    } else {
      const Vec3& centre = scan_->get_centre();
      areas_.push_back({centre, max_area_growth * sum_quotas_in_area(accounts_, centre)});
      scan_.reset();
    }
  }
  return work;
}

/// An outdated area keeps its centre, so that the spacing of areas bounds the number of samples.
void LocalSampler::start_scan(const Vec3& position, Epoch epoch) {
  Vec3 centre = position;
  const auto outdated = std::ranges::find_if(
      areas_, [&](const Area& area) { return is_in_area(area.centre, position); });
  if (outdated != areas_.end()) {
    centre = outdated->centre;
    areas_.erase(outdated);
    std::erase_if(window_.get_samples(), [&](const Sample& sample) {
      return sample.anchor && is_in_area(centre, *sample.anchor);
    });
  }
  scan_.emplace(network_, window_, accounts_, centre, epoch);
}

void LocalSampler::record_growth(const Vec3& position, double added_load) {
  for (Area& area : areas_) {
    if (is_in_area(area.centre, position)) area.remaining_growth -= added_load;
  }
}

void LocalSampler::clear() {
  areas_.clear();
  scan_.reset();
}

}  // namespace skylease::forecast
