#include "scenario/terms_schedule.hpp"

namespace skylease {

std::vector<TimedTerms> list_requested_terms(const World& world, UserId user) {
  const UserProfile profile = world.get_user(user);
  if (world.get_populations()[profile.population_index].spec.changes.empty())
    return {{profile.arrival, profile.terms}};
  std::vector<TimedTerms> requests;
  Time time = profile.arrival;
  do {
    const ScheduledTerms scheduled = world.get_scheduled_terms(user, time);
    if (requests.empty() || scheduled.terms != requests.back().terms)
      requests.push_back({time, scheduled.terms});
    time = scheduled.next_change;
  } while (time < profile.departure);
  return requests;
}

}  // namespace skylease
