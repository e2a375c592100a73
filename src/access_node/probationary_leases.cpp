// How LeaseTable gives the floors of established minimums priority over probationary ones.
#include <algorithm>
#include <utility>

#include "access_node/lease_table.hpp"

namespace skylease::access_node {

bool LeaseTable::is_probationary(LeaseKey key) const {
  const auto& leases = get_region(key.region).leases;
  const auto stored = leases.find(key.user);
  return stored != leases.end() && stored->second.lease.probationary;
}

void LeaseTable::preempt_probationary_floors() {
  std::erase_if(probationary_leases_, [this](LeaseKey key) { return !is_probationary(key); });
  if (probationary_leases_.empty() || waiting_leases_.empty()) return;

  std::vector<LeaseKey> released_keys;
  for (const LeaseKey key : probationary_leases_) {
    RegionLeases& table = regions_.at(key.region);
    Entry& entry = table.leases.at(key.user);
    if (entry.reserved_floor_units == 0 || ledgers_[entry.floor_beam].unmet_units == 0) continue;
    release_floor(table, entry, {.beam = entry.floor_beam});
    if (!entry.waiting) released_keys.push_back(key);
    entry.waiting = true;
    updated_users_.push_back(key.user);
  }
  // A released floor that still fits returns to its user before any other probationary one.
  waiting_leases_.insert(waiting_leases_.begin(), released_keys.begin(), released_keys.end());
  retry_waiting_leases();
}

}  // namespace skylease::access_node
