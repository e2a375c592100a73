#include "terminal_host/customer_cache.hpp"

#include "core/errors.hpp"
#include "customer/decisions.hpp"
#include "customer/legacy_import.hpp"
#include "customer/wire_terms.hpp"
#include "terminal/persistence.hpp"

namespace skylease::terminal_host {
namespace {

using terminal::Phase;

constexpr int max_legacy_terminals_per_page = 1000;

/// Adds to the settings what the stored admission implied before the registry.
wire::LegacyTerminal make_legacy_terminal(const wire::ExternalTerminal& stored_settings,
                                          const wire::StoredAdmission* stored_admission) {
  wire::LegacyTerminal terminal;
  wire::ExternalTerminal& settings = *terminal.mutable_settings() = stored_settings;
  if (stored_admission == nullptr) return terminal;
  const terminal::AdmissionState admission = terminal::decode_admission(*stored_admission);
  const bool has_queued_request = stored_admission->has_queued_request();
  terminal.set_sequence(admission.sequence);
  terminal.set_region(to_index(admission.region));
  settings.set_requests_admission(has_queued_request || (admission.phase != Phase::inactive &&
                                                         admission.phase != Phase::released));
  if (has_queued_request) settings.set_release_sequence(admission.sequence);
  if (settings.has_refused_change() || (settings.requests_admission() && !settings.has_terms())) {
    *settings.mutable_terms() = customer::to_wire_terms(admission.get_requested_terms());
    settings.set_change_refusal(to_index(admission.change_refusal));
  }
  if (admission.phase != Phase::admitted) return terminal;
  *terminal.mutable_admission() = customer::encode_decision(
      {.user = to_id<UserId>(settings.user()),
       .sequence = admission.get_token() ? admission.token.sequence : admission.sequence,
       .reason = admission.reason,
       .terms = admission.terms,
       .token = admission.get_token()});
  return terminal;
}

}  // namespace

void CustomerCache::store_row(const wire::Customer& row) {
  row_count_ += !rows_.contains(to_id<UserId>(row.user()));
  rows_.store_row(row);
  if (row.revision() > 0) legacy_terminals_.erase(row.user());
  last_users_.erase(row.user() - 1);
  if (!rows_.contains(to_id<UserId>(row.user() + 1))) last_users_.insert(row.user());
}

std::uint32_t CustomerCache::get_next_user(std::uint32_t first_user, std::uint32_t end_user) const {
  if (rows_.contains(to_id<UserId>(end_user - 1))) return end_user;
  const auto next = last_users_.lower_bound(end_user);
  return next == last_users_.begin() ? first_user : std::max(first_user, *std::prev(next) + 1);
}

wire::LegacyPage CustomerCache::list_legacy_terminals(std::uint32_t first_user) const {
  wire::LegacyPage page;
  auto next = legacy_terminals_.lower_bound(first_user);
  for (; next != legacy_terminals_.end() && page.terminals_size() < max_legacy_terminals_per_page;
       ++next) {
    *page.add_terminals() = next->second;
  }
  if (next != legacy_terminals_.end()) page.set_next_user(next->first);
  return page;
}

void CustomerCache::encode_user(UserId user, wire::TerminalLogRecord& record) const {
  if (const auto legacy = legacy_terminals_.find(to_index(user));
      legacy != legacy_terminals_.end()) {
    *record.add_legacy_terminals() = legacy->second;
  } else if (rows_.contains(user)) {
    record.add_customers()->assign(rows_.get_encoded_row(user));
  }
}

void CustomerCache::convert_old_rows(const wire::TerminalLogRecord& log) {
  if (log.external_terminals().empty()) return;
  std::map<std::uint32_t, const wire::StoredAdmission*> admissions;
  for (const wire::StoredAdmission& admission : log.admissions())
    admissions[admission.user()] = &admission;
  for (const wire::ExternalTerminal& settings : log.external_terminals())
    legacy_terminals_[settings.user()] =
        make_legacy_terminal(settings, admissions[settings.user()]);
}

void CustomerCache::load_log(const wire::TerminalLogRecord& log) {
  cursor_ = log.cursor();
  convert_old_rows(log);
  for (const wire::LegacyTerminal& terminal : log.legacy_terminals())
    legacy_terminals_[terminal.settings().user()] = terminal;
  for (const auto& [user, terminal] : legacy_terminals_)
    store_row(customer::convert_legacy_terminal(terminal));
  wire::Customer row;
  for (const std::string& bytes : log.customers()) {
    if (!row.ParseFromString(bytes) || !row.has_position())
      throw InputError("a stored customer cannot be decoded");
    store_row(row);
  }
}

}  // namespace skylease::terminal_host
