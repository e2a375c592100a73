// Availability and restore times as terminals observe them, for monitoring a running cluster.
#pragma once

#include <array>
#include <cstdint>

#include "core/time.hpp"

namespace skylease::terminal {

/// Inclusive upper bounds of the restore histogram. One more bucket has no bound.
inline constexpr std::array<Epoch, 6> restore_bucket_epochs = {1, 2, 3, 5, 10, 20};

struct ServiceTotals {
  std::uint64_t min_rate_user_epochs = 0;
  std::uint64_t unserved_user_epochs = 0;
  std::uint64_t restore_epochs = 0;
  std::array<std::uint64_t, restore_bucket_epochs.size() + 1> restore_counts{};
};

/// The meter's state for one terminal.
struct ServiceStatus {
  /// `uncovered` is a part of an interruption that is not counted.
  enum class Phase : std::uint8_t { idle, waiting, served, interrupted, uncovered };

  Epoch start_epoch = 0;
  std::uint32_t earlier_lost_epochs = 0;  ///< Of the current interruption, before `start_epoch`.
  Phase phase = Phase::idle;
  bool has_minimum = false;
};

/// What one review found.
struct ServiceReview {
  bool needs_service = false;  ///< The terminal is admitted, and has a minimum or demand.
  bool is_covered = true;
  bool has_minimum = false;
  bool is_served = false;  ///< In the next epoch.
  /// Without one, a best-effort terminal that is not served only waits for its turn.
  bool has_link_failure = false;
  bool has_failed_grant = false;  ///< A grant or link has failed in the current epoch already.
};

/// Costs a constant time per review, and nothing for terminals that do not change.
class ServiceMeter {
 public:
  /// `epoch` never decreases.
  void update_status(ServiceStatus& status, Epoch epoch, const ServiceReview& review);
  /// Returns the totals up to and including `epoch`, which is at least that of the last update.
  ServiceTotals get_totals(Epoch epoch) const;

 private:
  void count_status(const ServiceStatus& status, int increment);

  ServiceTotals totals_;
  Epoch epoch_ = 0;
  std::int64_t min_rate_user_count_ = 0;
  std::int64_t unserved_user_count_ = 0;
};

}  // namespace skylease::terminal
