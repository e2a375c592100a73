#include "terminal/demand_table.hpp"

#include <cmath>

#include "topology/uplink.hpp"

namespace skylease::terminal {

auto DemandTable::find_entry(UserId user) const -> const Entry* {
  if (entries_.empty()) return nullptr;
  const auto entry = entries_.find(user);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void DemandTable::set_offered_rate(Terminal& terminal, DuplexRate offered) {
  terminal.offered_bps = offered.downlink_bps;
  update_demand(terminal, offered.uplink_bps);
}

void DemandTable::update_demand(Terminal& terminal) {
  if (!terminal.offered_bps) return;
  const Entry* const entry = find_entry(terminal.user);
  update_demand(terminal, entry ? entry->offered_uplink_bps : 0);
}

void DemandTable::update_demand(Terminal& terminal, std::uint32_t offered_uplink_bps) {
  const ServiceTerms& terms = terminal.admission.terms;
  const bool has_requested = terminal.is_active() || terminal.admission.has_queued_request;
  ContractRates rates = terms.get_rates();
  if (!has_requested) rates.min_downlink_bps = rates.min_uplink_bps = 0;
  const DuplexRate demand = rates.clamp_rate({*terminal.offered_bps, offered_uplink_bps});
  const bool has_changed = demand != get_demand(terminal);

  std::uint32_t paired_bps = demand.downlink_bps;
  if (demand.uplink_bps > 0) {
    entries_[terminal.user] = {offered_uplink_bps, demand};
    const double ratio =
        terms.has_uplink() ? terms.get_uplink_ratio() : get_uplink_ratio(network_.payloads);
    const double uplink_bps = std::min<double>(std::ceil(demand.uplink_bps * ratio), UINT32_MAX);
    paired_bps = terms.limit_rate(std::max(paired_bps, static_cast<std::uint32_t>(uplink_bps)));
  } else if (!entries_.empty()) {
    entries_.erase(terminal.user);
  }
  if (std::exchange(terminal.demand_bps, paired_bps) != paired_bps) {
    terminal.demand_change_time = clock_.get_time();
    terminal.report.underserved_count = 0;
    terminal.mark_changed(Priority::routine);
  }
  if (has_changed) record_demand(terminal);
}

DuplexRate DemandTable::get_demand(const Terminal& terminal) const {
  const Entry* const entry = find_entry(terminal.user);
  return entry ? entry->demand : DuplexRate{terminal.demand_bps};
}

void DemandTable::record_demand(const Terminal& terminal) const {
  const auto [downlink_bps, uplink_bps] = get_demand(terminal);
  context_.get_history().add_record(
      DemandRecord{clock_.get_time(), terminal.user, downlink_bps, uplink_bps});
}

}  // namespace skylease::terminal
