#include "world/user_terms.hpp"

#include <map>

#include "world/demand.hpp"

namespace skylease {
namespace {

/// `values` is a `ListedUser` or a `ServiceChange`.
template <typename Values>
void apply_values(const Values& values, ServiceTerms& terms) {
  if (values.min_rate_kbps) terms.min_rate_bps = traffic::to_rate_bps(*values.min_rate_kbps);
  if (values.max_rate_kbps) terms.max_rate_bps = traffic::to_rate_bps(*values.max_rate_kbps);
  if (values.priority) terms.priority = *values.priority;
  if (values.weight) terms.weight = *values.weight;
}

ServiceTerms merge_terms(const PopulationSpec& spec, const ListedUser* listed_user,
                         bool has_default_minimum) {
  ServiceTerms terms{has_default_minimum ? traffic::to_rate_bps(spec.min_rate_kbps) : 0,
                     static_cast<std::uint8_t>(spec.max_links),
                     spec.protection,
                     spec.require_protection,
                     static_cast<std::uint8_t>(spec.priority),
                     static_cast<std::uint8_t>(spec.weight),
                     traffic::to_rate_bps(spec.max_rate_kbps)};
  if (listed_user) apply_values(*listed_user, terms);
  return terms;
}

/// Resolves conflicts between values of different sources in favour of the minimum.
ServiceTerms normalize_terms(ServiceTerms terms) {
  if (terms.max_rate_bps > 0) terms.max_rate_bps = std::max(terms.max_rate_bps, terms.min_rate_bps);
  if (terms.min_rate_bps == 0) {
    terms.protection = Protection::shared;
    terms.require_protection = false;
  }
  return terms;
}

}  // namespace

ServiceTerms make_initial_terms(const PopulationSpec& spec, const ListedUser* listed_user,
                                bool has_default_minimum) {
  return normalize_terms(merge_terms(spec, listed_user, has_default_minimum));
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
  ServiceTerms terms = merge_terms(spec, listed_user, has_default_minimum);
  for (const auto& [change_time, change] : due_changes) {
    apply_values(*change, terms);
    terms.max_links = change->max_links.value_or(terms.max_links);
    terms.protection = change->protection.value_or(terms.protection);
    terms.require_protection = change->require_protection.value_or(terms.require_protection);
  }
  return {normalize_terms(terms), !due_changes.empty(), next_change};
}

}  // namespace skylease
