#pragma once

#include <optional>

#include "core/identifiers.hpp"
#include "customer/usage_outbox.hpp"
#include "registry/registry_log.pb.h"

namespace skylease::registry {

/// Only `recover` and `restore` raise the term by this much at once.
inline constexpr Term min_recovery_term_step = 100'000;

/// Writes a service record for each committed change of what a customer is owed, or of its fleet.
/// A record depends only on the log, so every replica and every replay writes the same one.
class ObligationRecorder {
 public:
  explicit ObligationRecorder(Time process_start) : outbox_(process_start) {}

  /// `cursor` is that of the table before `entry`.
  void begin_entry(const wire::RegistryEntry& entry, const wire::FeedCursor& cursor);
  /// `previous` is absent for a created or imported row.
  void record_change(const std::optional<wire::Customer>& previous, const wire::Customer& row);

  /// Adds the records that the launcher has not stored, because no replay will repeat them.
  void save_records(wire::RegistrySnapshot& snapshot) const;
  void load_records(const wire::RegistrySnapshot& snapshot);
  /// Returns the `UsageBatch` for a `UsageQuery`, both serialized.
  std::string answer_query(const std::string& serialized_query);

 private:
  wire::UsageRecord make_record(wire::UsageRecord::Kind kind) const;

  customer::UsageOutbox outbox_;
  Epoch entry_epoch_ = 0;
  bool is_time_confirmed_ = false;
};

}  // namespace skylease::registry
