// Decides many requests at once, so that their surveys can run in parallel, and so that a scan
// delays only the requests that need it. See journal/one-forecast.md.
#pragma once

#include "forecast/evaluator.hpp"

namespace skylease::forecast {

class RequestBatches {
 public:
  explicit RequestBatches(Evaluator& evaluator) : evaluator_(evaluator) {}

  /// See `CapacityForecast::admit_requests`. Requires a complete window.
  std::vector<std::optional<AdmissionVerdict>> admit_requests(std::span<const AdmissionLoad> loads);

 private:
  class Batch;

  /// `waiting_loads` need a scan.
  void continue_scan(std::span<const AdmissionLoad> waiting_loads);

  Evaluator& evaluator_;
  AdmissionLoad scanned_load_;  ///< Whose request started the last scan.
  std::uint64_t scan_count_ = 0;
  /// By sector, `scan_count_` at its last scan. Sectors take turns.
  boost::unordered_flat_map<std::uint32_t, std::uint64_t> last_scans_;
};

}  // namespace skylease::forecast
