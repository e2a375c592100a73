#pragma once

#include <map>
#include <tuple>

#include "core/time.hpp"
#include "customer/usage.pb.h"

namespace skylease::customer {

/// The service records that the launcher has not stored yet. It keeps only the latest version of
/// each. That of a terminal host outlasts the assignments of its instance.
class UsageOutbox {
 public:
  explicit UsageOutbox(Time process_start)
      : process_start_(process_start), batch_number_(std::max(process_start, 0us).count()) {}

  /// Drops a record beyond the limit of the backlog. Its time is then unknown.
  void add_record(const wire::UsageRecord& record);
  /// Returns the last batch again, unless its number is `stored_batch_number`.
  const wire::UsageBatch& get_batch(std::uint64_t stored_batch_number, bool has_customers);
  /// Appends each record that is not known to be stored, serialized.
  void copy_records(google::protobuf::RepeatedPtrField<std::string>& records) const;

 private:
  using Key = std::tuple<int, std::uint32_t, Epoch, std::uint64_t>;

  Time process_start_;
  std::uint64_t batch_number_;  ///< It starts at a time, so that it rises across restarts.
  std::map<Key, std::string> records_;
  Key next_key_{};  ///< Batches take turns, so that no record starves behind a slow reader.
  wire::UsageBatch batch_;
};

}  // namespace skylease::customer
