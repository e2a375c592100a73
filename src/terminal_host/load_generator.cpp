#include "terminal_host/load_generator.hpp"

#include <algorithm>

namespace skylease::terminal_host {
namespace {

constexpr int users_per_slice = 10'000;
constexpr int users_per_prefetch = 16;
constexpr Duration slice_pause = 250us;

}  // namespace

LoadGenerator::LoadGenerator(const World& world, terminal::UserRange users,
                             terminal::TerminalGroup& terminals, NodeContext& context)
    : world_(world),
      users_(users),
      terminals_(terminals),
      context_(context),
      loads_(users.user_count),
      timers_(users.user_count, context.get_time()),
      next_step_(std::max(timers_.get_next_tick(), Time{})) {
  for (std::uint32_t index = 0; index < users.user_count; ++index) {
    const UserProfile profile = world.get_user(users.get_user(index));
    // A restarted host does not replay the demand changes that it missed.
    const Time start = std::max(profile.arrival, next_step_);
    loads_[index] = {.demand = {.next_change = start}, .departure = profile.departure};
    if (start != infinite_time) timers_.schedule_timer(index, start);
  }
}

void LoadGenerator::assume_earlier_requests() {
  for (std::uint32_t index = 0; index < users_.user_count; ++index) {
    const UserId user = users_.get_user(index);
    const UserProfile profile = world_.get_user(user);
    if (profile.arrival >= next_step_) continue;
    const ScheduledTerms scheduled = world_.get_scheduled_terms(user, next_step_);
    terminals_.assume_request(user, scheduled.terms,
                              world_.get_user_tile(user, get_epoch(profile.arrival)),
                              scheduled.has_changed);
  }
}

void LoadGenerator::advance_user(std::uint32_t index, Time now) {
  UserLoad& load = loads_[index];
  const UserId user = users_.get_user(index);
  if (now >= load.departure) {
    terminals_.release_admission(user);
    terminals_.set_demand(user, 0);
    return;
  }
  if (now >= (load.has_arrived ? load.next_terms_change : load.demand.next_change)) {
    const ScheduledTerms scheduled = world_.get_scheduled_terms(user, now);
    load.next_terms_change = scheduled.next_change;
    terminals_.request_admission(user, scheduled.terms);
  }
  if (now >= load.demand.next_change) {
    if (!load.has_arrived) {
      load.has_arrived = true;
      load.demand = world_.start_demand(user, load.demand.next_change);
    }
    while (now >= load.demand.next_change) world_.advance_demand(load.demand);
    terminals_.set_demand(user, load.demand.burst_bps, world_.get_uplink_burst_bps(load.demand));
  }
  timers_.schedule_timer(
      index, std::min({load.demand.next_change, load.next_terms_change, load.departure}));
}

void LoadGenerator::handle_timer() {
  const Time now = context_.get_time();
  if (now < get_next_timer()) return;
  for (int user_count = 0; user_count < users_per_slice; user_count += users_per_prefetch) {
    boost::container::static_vector<std::uint32_t, users_per_prefetch> indexes;
    while (indexes.size() < indexes.capacity()) {
      const std::optional<std::uint32_t> index = timers_.pop_expired(now);
      if (!index) break;
      indexes.push_back(*index);
      prefetch_object(loads_[*index]);
      terminals_.prefetch_user(users_.get_user(*index));
    }
    if (indexes.empty()) break;
    for (const std::uint32_t index : indexes) advance_user(index, now);
  }
  const Time end = context_.get_time();
  if (timers_.has_backlog()) {
    next_slice_ = end + slice_pause;
    return;
  }
  for (; next_step_ <= now; next_step_ += terminal::TimerWheel::tick_duration) {
    context_.get_history().add_record(GeneratorLagRecord{next_step_, end - next_step_});
  }
}

}  // namespace skylease::terminal_host
