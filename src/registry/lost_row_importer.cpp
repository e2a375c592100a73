#include "registry/lost_row_importer.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "registry/takeover_policy.hpp"

namespace skylease::registry {
namespace {

/// Leaves room in a Raft entry for the other fields.
constexpr std::size_t max_row_bytes = raft::max_entry_bytes - 64;

void report_loss(const wire::Customer& row, std::string_view part) {
  spdlog::warn("the lost row of user {} is imported without its {}", row.user(), part);
}

}  // namespace

void LostRowImporter::wait_for_proposals(std::function<void()> action) {
  wire::RegistryOperation operation;  // It has no effect.
  *operation.mutable_range() = environment_.table.get_ranges().begin()->second;
  proposals_.propose_operation(std::move(operation),
                               [action = std::move(action)](Outcome) { action(); });
}

// An instance that was stopped lacks later changes, such as deletions, so no single one is trusted.
std::vector<wire::Customer> LostRowImporter::select_rows(TerminalHostId host) const {
  const Report missing_report{start_time_};
  std::uint32_t end_user = UINT32_MAX;
  std::map<std::uint32_t, const wire::Customer*> newest_rows;
  for (std::uint32_t index = 0; index < environment_.network.get_instance_count(host); ++index) {
    const auto found = reports_.find(get_instance_address(host, index));
    const Report& report = found == reports_.end() ? missing_report : found->second;
    if (environment_.get_time() < report.time + instance_start_timeout)
      end_user = std::min(end_user, report.end_user);
    for (const wire::Customer& row : report.rows) {
      const wire::Customer*& newest = newest_rows[row.user()];
      if (!newest || row.revision() > newest->revision()) newest = &row;
    }
  }
  std::vector<wire::Customer> rows;
  for (const auto& [index, row] : newest_rows) {
    const auto user = to_id<UserId>(index);
    // A poll also raises `next_user`, after which no creation can take the identifier.
    const wire::IdentifierRange* const range = environment_.table.find_range(index);
    if (index < end_user && range && index < range->next_user() &&
        environment_.network.get_terminal_host(user) == host &&
        !environment_.table.get_rows().contains(user)) {
      rows.push_back(*row);
    }
  }
  return rows;
}

void LostRowImporter::handle_poll(NodeAddress instance, const wire::FeedPoll& poll,
                                  bool has_compared_rows) {
  Report& report = reports_[instance] = {.time = environment_.get_time()};
  if (has_compared_rows && !poll.has_lost_rows()) report.end_user = UINT32_MAX;
  for (const std::string& bytes : poll.lost_rows()) {
    wire::Customer row;
    if (!row.ParseFromString(bytes) || !row.has_position()) continue;
    report.end_user = row.user() + 1;
    report.rows.push_back(std::move(row));
  }
  if (is_importing_) return;
  std::vector<wire::Customer> rows = select_rows(get_host_id(instance));
  if (rows.empty()) return;
  is_importing_ = true;
  // A change that is not applied yet can take a name.
  wait_for_proposals([this, rows = std::move(rows)] { propose_rows(rows); });
}

void LostRowImporter::propose_rows(const std::vector<wire::Customer>& rows) {
  spdlog::info("importing {} lost rows of the users {} to {}", rows.size(), rows.front().user(),
               rows.back().user());
  std::set<std::string> names;
  for (const wire::Customer& lost_row : rows) {
    wire::RegistryOperation operation;
    wire::Customer& row = *operation.mutable_imported_row() = lost_row;
    row.clear_revision();
    row.clear_booked_epoch();
    row.clear_journey_summary();
    // The capacity of a booking can have been sold again.
    if (row.booking_list().bookings_size() > 0) {
      report_loss(row, "bookings");
      row.mutable_booking_list()->clear_bookings();
    }
    if (!row.name().empty() && !row.is_deleted() &&
        (!environment_.table.get_rows().find_users(row.name()).empty() ||
         !names.insert(row.name()).second)) {
      report_loss(row, fmt::format("name \"{}\", which another terminal has", row.name()));
      row.clear_name();
    }
    if (row.ByteSizeLong() > max_row_bytes) {
      report_loss(row, "itinerary");
      row.clear_itinerary();
    }
    if (row.ByteSizeLong() <= max_row_bytes) proposals_.propose_operation(std::move(operation));
  }
  wait_for_proposals([this] { is_importing_ = false; });
}

}  // namespace skylease::registry
