#include "checker/promises/granted_terms.hpp"

#include <fmt/format.h>

namespace skylease::checker {

void GrantedTerms::add_times(const Key& key, TimeSpan times) {
  TimeSpan& total = sent_times_.try_emplace(key, times).first->second;
  total = {std::min(total.start, times.start), std::max(total.end, times.end)};
}

void GrantedTerms::add_grants(std::span<const GrantRecord> grants) {
  for (const GrantRecord& grant : grants) {
    if (has_term(grant))
      add_times({grant.access_node, grant.region, grant.term}, {grant.sent, grant.sent});
  }
}

void GrantedTerms::merge_terms(const GrantedTerms& other) {
  for (const auto& [key, times] : other.sent_times_) add_times(key, times);
}

void GrantedTerms::check_terms(const AcceptedTerms& accepted, ViolationLog& log) const {
  std::map<Key, Time> last_uses = accepted.get_last_plan_times();
  for (const auto& [key, times] : sent_times_) {
    Time& last_use = last_uses.try_emplace(key, times.end).first->second;
    last_use = std::max(last_use, times.end);
  }
  for (const auto& [key, time] : last_uses) {
    const auto [node, region, term] = key;
    if (accepted.get_highest_term(node, region, time) > term) continue;
    const auto end = sent_times_.upper_bound({node, region, std::numeric_limits<Term>::max()});
    const auto higher =
        std::find_if(sent_times_.upper_bound(key), end,
                     [time = time](const auto& entry) { return entry.second.start < time; });
    if (higher == end) continue;
    log.add_violation(
        ViolationKind::stale_term,
        {time, std::nullopt, node,
         fmt::format(
             "used term {} of region {} after it had sent a grant under term {} at {:.3f} s", term,
             to_index(region), std::get<Term>(higher->first), to_seconds(higher->second.start))});
  }
}

}  // namespace skylease::checker
