#include "controller/warm_planner.hpp"

namespace skylease::controller {

std::unique_ptr<scheduler::Planner> make_planner(const Environment& environment, Epoch epoch) {
  return std::make_unique<scheduler::Planner>(environment.network, environment.options.tunables,
                                              scheduler::get_policy(environment.options.policy),
                                              environment.region, environment.views, epoch);
}

bool WarmPlanner::is_complete() const {
  return planner_ && loaded_count_ == environment_.ledger.get_entries().size();
}

bool WarmPlanner::needs_loading() const {
  return !is_complete() &&
         std::cmp_greater_equal(
             environment_.network.get_region(environment_.region).subscriber_count,
             environment_.options.tunables.warm_follower_user_count);
}

void WarmPlanner::continue_loading(Epoch epoch) {
  if (!planner_) planner_ = make_planner(environment_, epoch);
  const auto& entries = environment_.ledger.get_entries();
  const std::size_t end_index = std::min(
      entries.size(), loaded_count_ + environment_.get_limits().preloaded_entries_per_step);
  while (loaded_count_ < end_index) load_entry(entries[loaded_count_++]);
}

void WarmPlanner::load_entry(const LedgerEntry& entry) {
  planner_->remove_user(entry.user);
  if (!entry.is_served()) return;
  planner_->add_user(entry.make_report(), 0, AccessNodeId{}, entry.terms,
                     scheduler::UserPhase::admitted);
}

void WarmPlanner::prefetch_commits(std::span<const LedgerEntry> entries) const {
  if (!planner_) return;
  for (const LedgerEntry& entry : entries) planner_->prefetch_index(entry.user);
}

void WarmPlanner::handle_commit(const LedgerEntry& entry) {
  if (!planner_) return;
  load_entry(entry);
  const auto& entries = environment_.ledger.get_entries();
  if (loaded_count_ < entries.size() && entries[loaded_count_].user == entry.user) ++loaded_count_;
  // Each addition queues the user, and only a pass would empty the queues.
  if (planner_->get_queued_user_count() > 4 * entries.size()) clear();
}

std::unique_ptr<scheduler::Planner> WarmPlanner::take_planner() {
  std::unique_ptr<scheduler::Planner> planner = is_complete() ? std::move(planner_) : nullptr;
  clear();
  return planner;
}

void WarmPlanner::clear() {
  planner_.reset();
  loaded_count_ = 0;
}

}  // namespace skylease::controller
