#pragma once

#include <string>
#include <vector>

namespace skylease {

struct Scenario;

/// Returns the TOML of one `[[faults]]` entry. Each of `arguments` is a target selector or
/// `KEY=VALUE`. A value that is not TOML is a string, so `disk=empty` needs no quotes.
std::string format_fault_keys(const std::string& action, const std::vector<std::string>& arguments);

/// Throws `InputError` if `scenario` has a `slow_cpu` fault, which real processes do not support.
void reject_cpu_faults(const Scenario& scenario);

}  // namespace skylease
