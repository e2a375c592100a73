#include "world/user_terms.hpp"

#include <map>

#include "world/demand.hpp"

namespace skylease {
namespace {

/// Terms whose rates are not paired yet.
struct Contract {
  ServiceTerms terms;
  ContractRates rates;
  bool states_uplink_minimum = false;
};

/// `values` is a `ListedUser` or a `ServiceChange`.
template <typename Values>
void apply_values(const Values& values, Contract& contract) {
  const auto apply_rate = [](std::optional<double> rate_kbps, std::uint32_t& rate_bps) {
    if (rate_kbps) rate_bps = traffic::to_rate_bps(*rate_kbps);
  };
  apply_rate(values.min_rate_kbps, contract.rates.min_downlink_bps);
  apply_rate(values.max_rate_kbps, contract.rates.max_downlink_bps);
  apply_rate(values.min_uplink_kbps, contract.rates.min_uplink_bps);
  contract.states_uplink_minimum |= values.min_uplink_kbps.has_value();
  apply_rate(values.max_uplink_kbps, contract.rates.max_uplink_bps);
  if (values.priority) contract.terms.priority = *values.priority;
  if (values.weight) contract.terms.weight = *values.weight;
}

Contract merge_terms(const PopulationSpec& spec, const ListedUser* listed_user,
                     bool has_default_minimum) {
  const auto to_bps = [](double rate_kbps) {
    return rate_kbps > 0 ? traffic::to_rate_bps(rate_kbps) : 0;
  };
  Contract contract{
      {.max_links = static_cast<std::uint8_t>(spec.max_links),
       .protection = spec.protection,
       .require_protection = spec.require_protection,
       .priority = static_cast<std::uint8_t>(spec.priority),
       .weight = static_cast<std::uint8_t>(spec.weight)},
      {has_default_minimum ? to_bps(spec.min_rate_kbps) : 0, to_bps(spec.max_rate_kbps),
       has_default_minimum ? to_bps(spec.min_uplink_kbps) : 0, to_bps(spec.max_uplink_kbps)}};
  if (listed_user) apply_values(*listed_user, contract);
  return contract;
}

/// Resolves conflicts between values of different sources in favour of the minimum.
ServiceTerms normalize_terms(const PopulationSpec& spec, Contract contract) {
  auto& [terms, rates, states_uplink_minimum] = contract;
  if (spec.min_uplink_fraction > 0 && !states_uplink_minimum)
    rates.min_uplink_bps =
        traffic::to_rate_bps(spec.min_uplink_fraction * rates.min_downlink_bps / 1000);
  if (rates.max_downlink_bps > 0)
    rates.max_downlink_bps = std::max(rates.max_downlink_bps, rates.min_downlink_bps);
  if (rates.max_uplink_bps > 0)
    rates.max_uplink_bps = std::max(rates.max_uplink_bps, rates.min_uplink_bps);
  terms.set_rates(rates, spec.uplink_ratio);
  if (terms.min_rate_bps == 0) {
    terms.protection = Protection::shared;
    terms.require_protection = false;
  }
  return terms;
}

}  // namespace

ServiceTerms make_initial_terms(const PopulationSpec& spec, const ListedUser* listed_user,
                                bool has_default_minimum) {
  return normalize_terms(spec, merge_terms(spec, listed_user, has_default_minimum));
}

ScheduledTerms make_scheduled_terms(const PopulationSpec& spec, const ListedUser* listed_user,
                                    bool has_default_minimum, Random random, Time time) {
  Time next_change = infinite_time;
  std::multimap<Time, const ServiceChange*> due_changes;
  for (const ServiceChange& change : spec.changes) {
    const Time change_time = from_seconds(random.draw_uniform(change.at_s.low, change.at_s.high));
    if (!random.draw_bernoulli(change.share)) continue;
    if (change_time <= time) {
      due_changes.emplace(change_time, &change);
    } else {
      next_change = std::min(next_change, change_time);
    }
  }
  Contract contract = merge_terms(spec, listed_user, has_default_minimum);
  ServiceTerms& terms = contract.terms;
  for (const auto& [change_time, change] : due_changes) {
    apply_values(*change, contract);
    terms.max_links = change->max_links.value_or(terms.max_links);
    terms.protection = change->protection.value_or(terms.protection);
    terms.require_protection = change->require_protection.value_or(terms.require_protection);
  }
  return {normalize_terms(spec, contract), !due_changes.empty(), next_change};
}

}  // namespace skylease
