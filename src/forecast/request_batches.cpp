#include "forecast/request_batches.hpp"

#include <set>

namespace skylease::forecast {
namespace {

/// Keeps the links of one round of surveys in the processor's cache.
constexpr std::size_t max_survey_count = 256;
/// In links. A few tenths of a second.
constexpr std::size_t max_work_per_call = 8'000'000;
/// Each call evaluates all waiting requests again, which takes about half as long as this many
/// links each.
constexpr std::size_t extra_work_per_request = 200;

}  // namespace

class RequestBatches::Batch {
 public:
  Batch(Evaluator& evaluator, std::span<const AdmissionLoad> loads)
      : evaluator_(evaluator),
        loads_(loads),
        verdicts_(loads.size()),
        next_indexes_(loads.size(), loads.size()),
        chain_positions_(loads.size()) {
    for (std::size_t index = 0; index < loads.size(); ++index) {
      if (const auto entry = chains_.find(loads[index].tile); entry != chains_.end()) {
        next_indexes_[std::exchange(entry->second.last_index, index)] = index;
        chain_positions_[index] = entry->second.length++;
      } else if (!try_decide(index, nullptr)) {
        chains_.emplace(loads[index].tile, Chain{index});
      }
    }
  }

  bool needs_surveys() const { return !survey_queue_.empty(); }
  /// Surveys the next tiles, and decides what their quotas then cover. Returns the work done, in
  /// links.
  std::size_t run_surveys() {
    const std::vector<std::size_t> indexes = take_survey_indexes();
    std::vector<AdmissionLoad> loads(indexes.size());
    std::ranges::transform(indexes, loads.begin(),
                           [&](std::size_t index) { return loads_[index]; });
    std::vector<Survey> surveys = evaluator_.survey_requests(loads);
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      surveys[position].waiting_count =
          chains_.at(loads[position].tile).length - chain_positions_[indexes[position]] - 1;
      const Survey* survey = &surveys[position];
      for (std::size_t index = indexes[position];
           index < loads_.size() && try_decide(index, std::exchange(survey, nullptr));)
        index = next_indexes_[index];
    }
    return sum_work(surveys);
  }

  /// The first undecided request of each tile that needs a scan.
  std::span<const AdmissionLoad> get_scan_loads() const { return scan_loads_; }
  std::vector<std::optional<AdmissionVerdict>> take_verdicts() { return std::move(verdicts_); }

 private:
  /// The requests of one tile, from the first that its quota did not decide.
  struct Chain {
    std::size_t last_index = 0;
    std::uint32_t length = 1;
  };

  /// Takes the oldest requests, each with some others of its tile group, which share its geometry.
  std::vector<std::size_t> take_survey_indexes() {
    std::vector<std::size_t> indexes;
    while (needs_surveys() && indexes.size() < max_survey_count) {
      const std::uint32_t group = get_tile_group(loads_[*survey_queue_.begin()].tile);
      auto next = queue_by_group_.lower_bound({group, 0});
      for (std::size_t count = 0;
           count < max_joint_survey_count && next != queue_by_group_.end() && next->first == group;
           ++count, next = queue_by_group_.erase(next)) {
        survey_queue_.erase(indexes.emplace_back(next->second));
      }
    }
    std::ranges::sort(indexes);
    return indexes;
  }

  bool try_decide(std::size_t index, const Survey* survey) {
    const auto [verdict, fit] =
        evaluator_.evaluate_request(loads_[index], survey, /*keeps_load=*/true);
    if (fit == Fit::needs_survey) {
      survey_queue_.insert(index);
      queue_by_group_.emplace(get_tile_group(loads_[index].tile), index);
    }
    if (fit == Fit::needs_scan) scan_loads_.push_back(loads_[index]);
    verdicts_[index] = verdict;
    return verdict.has_value();
  }

  Evaluator& evaluator_;
  std::span<const AdmissionLoad> loads_;
  std::vector<std::optional<AdmissionVerdict>> verdicts_;
  boost::unordered_flat_map<TileId, Chain> chains_;
  std::vector<std::uint32_t> next_indexes_;  ///< By request, in its chain, like the next.
  std::vector<std::uint32_t> chain_positions_;
  std::set<std::size_t> survey_queue_;  ///< The indexes of requests that need a survey.
  std::set<std::pair<std::uint32_t, std::size_t>> queue_by_group_;  ///< The same.
  std::vector<AdmissionLoad> scan_loads_;
};

std::vector<std::optional<AdmissionVerdict>> RequestBatches::admit_requests(
    std::span<const AdmissionLoad> loads) {
  Reservations& reservations = evaluator_.get_reservations();
  if (reservations.is_rebuild_urgent()) reservations.continue_urgent_rebuild();
  Batch batch(evaluator_, loads);
  const std::size_t max_work = max_work_per_call + extra_work_per_request * loads.size();
  for (std::size_t work = 0; work < max_work && batch.needs_surveys();) work += batch.run_surveys();
  if (!batch.get_scan_loads().empty()) continue_scan(batch.get_scan_loads());
  return batch.take_verdicts();
}

void RequestBatches::continue_scan(std::span<const AdmissionLoad> waiting_loads) {
  if (!evaluator_.get_reservations().is_scanning()) {
    // The heaviest tile is the best centre of an area.
    scanned_load_ = *std::ranges::min_element(waiting_loads, {}, [&](const AdmissionLoad& load) {
      return std::pair(last_scans_[get_sector(load.tile)],
                       -evaluator_.find_account(load.tile).get_required());
    });
    last_scans_[get_sector(scanned_load_.tile)] = ++scan_count_;
  }
  evaluator_.continue_scan(scanned_load_);
}

}  // namespace skylease::forecast
