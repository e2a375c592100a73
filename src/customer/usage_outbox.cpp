#include "customer/usage_outbox.hpp"

namespace skylease::customer {
namespace {

/// Ten days of 50,000 customers.
constexpr std::size_t max_record_count = 500'000;
/// Keeps a batch within one message of the control channel, and its cost under a millisecond.
constexpr std::size_t max_batch_bytes = 48 << 10;

}  // namespace

void UsageOutbox::add_record(const wire::UsageRecord& record) {
  const Key key{record.kind(), record.subject(), record.start_epoch(), record.assignment()};
  if (records_.size() < max_record_count || records_.contains(key))
    records_[key] = record.SerializeAsString();
}

const wire::UsageBatch& UsageOutbox::get_batch(std::uint64_t stored_batch_number,
                                               bool has_customers) {
  if (stored_batch_number == batch_.number() || batch_.records().empty()) {
    batch_ = {};
    batch_.set_number(++batch_number_);
    batch_.set_process_start_epoch(get_epoch(process_start_));
    auto entry = records_.lower_bound(next_key_);
    for (std::size_t byte_count = 0; !records_.empty() && byte_count < max_batch_bytes;) {
      if (entry == records_.end()) entry = records_.begin();
      byte_count += entry->second.size();
      batch_.add_records()->ParseFromString(entry->second);
      next_key_ = entry->first;
      entry = records_.erase(entry);
    }
  }
  batch_.set_has_more_records(!records_.empty());
  batch_.set_has_customers(has_customers);
  return batch_;
}

void UsageOutbox::copy_records(google::protobuf::RepeatedPtrField<std::string>& records) const {
  for (const wire::UsageRecord& record : batch_.records()) record.SerializeToString(records.Add());
  for (const auto& [key, bytes] : records_) *records.Add() = bytes;
}

}  // namespace skylease::customer
