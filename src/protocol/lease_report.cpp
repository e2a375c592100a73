#include "protocol/lease_report.hpp"

#include <utility>

#include "protocol/rows.hpp"
#include "protocol/user_group.hpp"

namespace skylease {

std::vector<std::string> encode_lease_reports(std::span<const UserLease> leases,
                                              std::size_t budget_bytes, bool lists_standbys) {
  std::vector<std::string> payloads;
  wire::LeaseReport report;
  for (auto next = leases.begin(); !report.leases_complete();) {
    report.Clear();
    std::uint32_t previous_index = 0;
    for (std::size_t byte_count = 0; next != leases.end() && byte_count < budget_bytes; ++next) {
      if (lists_standbys && next->lease == Lease{}) {
        const std::uint32_t index = to_index(next->user);
        const std::uint32_t delta = index - std::exchange(previous_index, index);
        report.add_standby_user_deltas(delta);
        byte_count += google::protobuf::io::CodedOutputStream::VarintSize32(delta);
      } else {
        byte_count += append_row(*report.mutable_leases(), *next);
      }
    }
    report.set_leases_complete(next == leases.end());
    payloads.push_back(report.SerializeAsString());
  }
  return payloads;
}

std::optional<std::vector<UserLease>> decode_reported_leases(const wire::LeaseReport& report) {
  std::optional<std::vector<UserLease>> leases = decode_rows<UserLease>(report.leases());
  const std::optional<std::vector<UserId>> users = decode_user_deltas(report.standby_user_deltas());
  if (!leases || !users) return std::nullopt;
  for (const UserId user : *users) leases->push_back({user, {}});
  return leases;
}

}  // namespace skylease
