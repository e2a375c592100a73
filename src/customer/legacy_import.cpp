#include "customer/legacy_import.hpp"

#include "customer/decisions.hpp"
#include "customer/positions.hpp"
#include "customer/transitions.hpp"

namespace skylease::customer {

wire::Customer convert_legacy_terminal(const wire::LegacyTerminal& terminal) {
  const wire::ExternalTerminal& settings = terminal.settings();
  wire::Customer row;
  row.set_user(settings.user());
  row.set_name(settings.name());
  row.set_fleet(settings.fleet());
  *row.mutable_position() = settings.position();
  row.set_tile(to_index(get_position_tile(settings.position())));
  row.set_demand_bps(settings.demand_bps());
  row.set_is_deleted(settings.is_deleted());
  row.set_requests_admission(settings.requests_admission() && !settings.is_deleted());
  if (settings.has_terms()) *row.mutable_desired_terms() = settings.terms();
  row.set_change_refusal(settings.change_refusal());
  row.set_has_moved(!settings.is_stationary());
  row.set_entry_epoch(settings.entry_epoch());
  row.set_previous_entry_epoch(settings.previous_entry_epoch());
  row.set_generation(terminal.sequence());
  row.set_region(terminal.region());
  if (terminal.has_admission()) *row.mutable_decision() = terminal.admission();
  row.set_phase(terminal.has_admission() ? wire::Customer::ADMITTED
                : settings.has_terms()   ? wire::Customer::RELEASED
                                         : wire::Customer::INACTIVE);
  return row;
}

wire::Customer make_imported_row(const wire::LegacyTerminal& terminal,
                                 const std::optional<NewestLedgerEntry>& entry,
                                 RegionId tile_region) {
  wire::Customer row = convert_legacy_terminal(terminal);
  row.set_tile_region(to_index(tile_region));
  const std::uint32_t ledger_sequence = entry ? entry->decision.sequence() : 0;
  const bool is_in_ledger = entry && get_kind(entry->decision) == AnswerKind::admitted;
  row.set_generation(std::max(row.generation(), ledger_sequence));
  if (is_in_ledger) {
    row.set_phase(wire::Customer::ADMITTED);
    row.set_region(to_index(entry->region));
    *row.mutable_decision() = entry->decision;
    if (!row.has_desired_terms()) *row.mutable_desired_terms() = entry->decision.terms();
  } else if (is_admitted(row) && ledger_sequence > row.decision().sequence()) {
    row.set_phase(wire::Customer::RELEASED);
    row.set_release_generation(row.generation());
    row.clear_decision();
  }

  const bool requests_admission = row.requests_admission();
  const std::uint32_t change_refusal = row.change_refusal();
  RowEditor editor(row, 0);
  if (!requests_admission || (entry && ledger_sequence < terminal.settings().release_sequence()))
    editor.release_admission();
  if (!requests_admission) return row;
  editor.request_admission(wire::TerminalTerms(row.desired_terms()));
  if (is_admitted(row)) row.set_change_refusal(change_refusal);
  if (row.phase() == wire::Customer::ADMITTED &&
      (!is_in_ledger || row.generation() != ledger_sequence)) {
    editor.restate_request();
  }
  return row;
}

}  // namespace skylease::customer
