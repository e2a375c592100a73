#include "registry/obligation_recorder.hpp"

#include "customer/transitions.hpp"

namespace skylease::registry {
namespace {

bool requests_minimum(const wire::Customer& row) {
  return customer::has_request_in_flight(row) && row.requested_terms().min_rate_bps() > 0;
}

/// The network can apply a request for best effort before it answers.
bool is_minimum_owed(const wire::Customer& row) {
  return customer::is_admitted(row) && row.decision().terms().min_rate_bps() > 0 &&
         (!customer::has_request_in_flight(row) || requests_minimum(row));
}

}  // namespace

wire::UsageRecord ObligationRecorder::make_record(wire::UsageRecord::Kind kind) const {
  wire::UsageRecord record;
  record.set_kind(kind);
  record.set_start_epoch(entry_epoch_);
  record.set_end_epoch(entry_epoch_);
  record.set_is_time_unconfirmed(!is_time_confirmed_);
  return record;
}

void ObligationRecorder::begin_entry(const wire::RegistryEntry& entry,
                                     const wire::FeedCursor& cursor) {
  entry_epoch_ = get_epoch(Time(entry.time_us())) + 1;
  is_time_confirmed_ = entry.time_source() == wire::RegistryEntry::CONFIRMED;
  if (entry.term() < cursor.term() + min_recovery_term_step) return;
  wire::UsageRecord record = make_record(wire::UsageRecord::RECOVERY);
  record.set_assignment(entry.term());
  record.set_revision(cursor.revision());
  outbox_.add_record(record);
}

void ObligationRecorder::record_change(const std::optional<wire::Customer>& previous,
                                       const wire::Customer& row) {
  const bool is_owed = is_minimum_owed(row);
  // The terminal can have had the acknowledgement of a request that a release supersedes.
  const bool was_owed = previous ? is_minimum_owed(*previous) ||
                                       (requests_minimum(*previous) &&
                                        previous->release_generation() != row.release_generation())
                                 : is_owed;
  if (previous ? is_owed == was_owed && previous->fleet() == row.fleet() : !is_owed) return;
  wire::UsageRecord record = make_record(wire::UsageRecord::CHANGE);
  record.set_subject(row.user());
  record.set_assignment(row.revision());
  record.set_revision(row.revision());
  record.set_generation(row.generation());
  record.set_name(row.name());
  record.set_fleet(row.fleet());
  record.set_has_minimum(is_owed);
  record.set_had_minimum_before(was_owed);
  record.set_has_ended_minimum(!is_owed && (was_owed || !requests_minimum(row)));
  outbox_.add_record(record);
}

void ObligationRecorder::save_records(wire::RegistrySnapshot& snapshot) const {
  outbox_.copy_records(*snapshot.mutable_usage_records());
}

void ObligationRecorder::load_records(const wire::RegistrySnapshot& snapshot) {
  wire::UsageRecord record;
  for (const std::string& bytes : snapshot.usage_records()) {
    if (record.ParseFromString(bytes)) outbox_.add_record(record);
  }
}

std::string ObligationRecorder::answer_query(const std::string& serialized_query) {
  wire::UsageQuery query;
  if (!query.ParseFromString(serialized_query)) return {};
  return outbox_.get_batch(query.stored_batch_number(), /*has_customers=*/false)
      .SerializeAsString();
}

}  // namespace skylease::registry
