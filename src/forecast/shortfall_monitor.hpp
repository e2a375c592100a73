// Repeats the search for shortfalls in the background, as loads change and the horizon rolls.
#pragma once

#include "forecast/shortfall_search.hpp"

namespace skylease::forecast {

class ShortfallMonitor {
 public:
  explicit ShortfallMonitor(std::function<std::unique_ptr<ResumableSearch>()> make_search,
                            std::size_t max_work_scale = SIZE_MAX)
      : make_search_(std::move(make_search)), max_work_scale_(max_work_scale) {}

  /// Call when a load or the window has changed.
  void handle_change() { is_outdated_ = true; }
  /// Abandons the current search, and starts the next without a pause.
  void handle_restart();
  /// Call once per epoch. Does bounded work on average, in proportion to `work_scale`.
  void advance_epoch(Epoch epoch, std::size_t work_scale);
  /// Returns the result of the last finished search, if there is any.
  const std::optional<std::vector<Shortfall>>& get_shortfalls() const { return shortfalls_; }

 private:
  std::function<std::unique_ptr<ResumableSearch>()> make_search_;
  std::size_t max_work_scale_;
  std::unique_ptr<ResumableSearch> search_;
  std::optional<std::vector<Shortfall>> shortfalls_;
  bool is_outdated_ = true;
  Epoch start_epoch_ = std::numeric_limits<Epoch>::min();  ///< Of `search_`, or else the next one.
  std::size_t work_ = 0;  ///< What the budgets of the past epochs have not paid for.
};

}  // namespace skylease::forecast
