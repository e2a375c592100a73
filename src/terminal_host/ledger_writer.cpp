#include "terminal_host/ledger_writer.hpp"

#include "protocol/ledger_queries.hpp"
#include "terminal_host/terminal_recovery.hpp"

namespace skylease::terminal_host {
namespace {

/// Longer than a release over the radio, and than a commit.
constexpr Duration repeat_interval = 400ms;
/// The answer has an entry for each, and must fit in a datagram.
constexpr int max_releases_per_query = 24;
constexpr int max_confirmations_per_query = 56;
/// A copy costs a leader less than a release or scan, and a batch of changes waits for all copies.
constexpr int max_copy_queries_per_region = 3 * max_queries_per_region;
/// Bounds the size of an exchange.
constexpr int max_query_count = 64;
/// A region that confirms no copy during this many repeat intervals is overdue.
constexpr int max_attempt_count = 4;
/// A region that still has a leader gets this many, for slow disks.
constexpr int max_attempt_count_with_leader = 15;
constexpr Duration leader_timeout = 1s;
/// A region that has got no copy for this long is no longer overdue.
constexpr Duration attempt_lifetime = 10s;
constexpr std::uint32_t users_per_copy_block = 4096;

bool has_uncommitted_release(const terminal::Terminal& terminal) {
  return terminal.admission.phase == terminal::Phase::released && terminal.admission.is_bound;
}

}  // namespace

RegionId get_copy_region(const Network& network, std::uint32_t user) {
  const auto initial_count =
      std::ranges::count_if(network.regions, [](const Region& region) { return !region.parent; });
  return to_id<RegionId>(user / users_per_copy_block % initial_count);
}

bool LedgerWriter::RegionState::is_overdue() const { return attempt_count > max_attempt_count; }

bool LedgerWriter::RegionState::has_leader(Time now) const {
  return now < answer_time + leader_timeout;
}

bool LedgerWriter::RegionState::is_expected_to_commit(Time now) const {
  return !is_overdue() || (has_leader(now) && attempt_count <= max_attempt_count_with_leader);
}

const LedgerWriter::RegionState& LedgerWriter::get_state(RegionId region) const {
  static const RegionState initial_state;
  const auto found = regions_.find(region);
  return found == regions_.end() ? initial_state : found->second;
}

void LedgerWriter::queue_copy(UserId user) {
  queue_copy_write({WriteKind::copy, user});
  if (get_state(get_copy_region(network_, to_index(user))).is_overdue())
    queue_copy_write({WriteKind::fallback_copy, user});
}

void LedgerWriter::queue_copy_write(Write write) {
  unconfirmed_copies_.try_emplace(write);
  if (writes_.insert(write).second) queue_due_write(write);
}

void LedgerWriter::queue_release(const terminal::Terminal& terminal, Time now) {
  const Write write(WriteKind::release, terminal.user);
  if (has_uncommitted_release(terminal) && writes_.insert(write).second)
    delayed_writes_.emplace_back(now + repeat_interval, write);
}

void LedgerWriter::handle_answer(const wire::LedgerAnswer& answer, Time now) {
  const auto region = to_id<RegionId>(answer.region());
  RegionState& state = regions_[region];
  state.answer_time = now;
  bool has_progress = false;
  for (const wire::TerminalCopy& copy : answer.committed_copies()) {
    has_progress |= confirm_copy(WriteKind::fallback_copy, copy);
    if (region == get_copy_region(network_, copy.user()))
      has_progress |= confirm_copy(WriteKind::copy, copy);
    if (const auto found = unconfirmed_copies_.find({WriteKind::copy, to_id<UserId>(copy.user())});
        found != unconfirmed_copies_.end())
      found->second.durable_revision = std::max(found->second.durable_revision, copy.revision());
  }
  if (has_progress || now >= state.attempt_time + attempt_lifetime) state = {.answer_time = now};
}

bool LedgerWriter::confirm_copy(WriteKind kind, const wire::TerminalCopy& copy) {
  const auto user = to_id<UserId>(copy.user());
  const auto found = unconfirmed_copies_.find({kind, user});
  if (found == unconfirmed_copies_.end() || copy.revision() <= found->second.committed_revision)
    return false;
  found->second.committed_revision = copy.revision();
  if (external_terminals_.find_settings(user)->revision() <= copy.revision())
    unconfirmed_copies_.erase(found);
  return true;
}

bool LedgerWriter::is_copy_pending(const wire::TerminalCopy& copy) const {
  const auto found = unconfirmed_copies_.find({WriteKind::copy, to_id<UserId>(copy.user())});
  return found != unconfirmed_copies_.end() && found->second.durable_revision < copy.revision();
}

bool LedgerWriter::is_commit_expected(const wire::TerminalCopy& copy, Time now) const {
  return fallback_region_ ||
         get_state(get_copy_region(network_, copy.user())).is_expected_to_commit(now);
}

void LedgerWriter::select_fallback_region(Time now) {
  const auto is_usable = [&](RegionId region) {
    return !get_state(region).is_overdue() && get_state(region).has_leader(now);
  };
  if (fallback_region_ && is_usable(*fallback_region_)) return;
  fallback_region_.reset();
  for (const auto& [region, state] : regions_) {
    if (is_usable(region) &&
        (!fallback_region_ || state.answer_time > get_state(*fallback_region_).answer_time))
      fallback_region_ = region;
  }
}

void LedgerWriter::queue_fallback_copies() {
  // The fallback copies follow all others in the map.
  for (const auto& [write, copy] : unconfirmed_copies_) {
    const auto [kind, user] = write;
    if (kind != WriteKind::copy) break;
    if (copy.durable_revision < external_terminals_.find_settings(user)->revision())
      queue_copy(user);
  }
}

void LedgerWriter::end_committed_writes() {
  std::erase_if(delayed_writes_, [this](const auto& delayed) {
    if (delayed.second.first == WriteKind::release) return false;
    const auto found = unconfirmed_copies_.find(delayed.second);
    const bool is_committed = found == unconfirmed_copies_.end() ||
                              found->second.committed_revision >= found->second.sent_revision;
    if (is_committed) queue_due_write(delayed.second);
    return is_committed;
  });
}

void LedgerWriter::add_confirmation_queries(Time now, wire::LedgerExchange& exchange) const {
  std::map<RegionId, std::vector<wire::LedgerQuery*>> queries_by_region;
  for (const auto& [time, write] : delayed_writes_) {
    const auto [kind, user] = write;
    if (kind == WriteKind::release) continue;
    const UnconfirmedCopy& unconfirmed = unconfirmed_copies_.at(write);
    const RegionId region = unconfirmed.sent_region;
    if (!get_state(region).is_expected_to_commit(now)) continue;
    std::vector<wire::LedgerQuery*>& queries = queries_by_region[region];
    if (queries.empty() || queries.back()->sent_copies_size() == max_confirmations_per_query) {
      if (queries.size() == max_queries_per_region ||
          exchange.queries_size() >= max_query_count / 2)
        continue;
      queries.emplace_back(exchange.add_queries())->set_region(to_index(region));
    }
    wire::TerminalCopy& copy = *queries.back()->add_sent_copies();
    copy.set_user(to_index(user));
    copy.set_revision(unconfirmed.sent_revision);
    exchange.set_has_backlog(true);
  }
}

void LedgerWriter::append_copy(Write write, Time now, wire::LedgerQuery& query) {
  const auto found = unconfirmed_copies_.find(write);
  if (found == unconfirmed_copies_.end()) return;
  const wire::TerminalCopy& copy = *query.add_copies() =
      external_terminals_.make_copy(write.second);
  found->second.sent_revision = copy.revision();
  found->second.sent_region = to_id<RegionId>(query.region());
  RegionState& state = regions_[found->second.sent_region];
  if (now < state.attempt_time + repeat_interval) return;
  state.attempt_time = now;
  has_new_overdue_region_ |= state.attempt_count++ == max_attempt_count;
}

void LedgerWriter::handle_entry(RegionId region, Answer entry) {
  const terminal::Terminal& terminal = terminals_.get_terminal(entry.user);
  if (!has_uncommitted_release(terminal) || terminal.admission.region != region) return;
  if (entry.kind == AnswerKind::redirected && to_index(entry.region) < network_.regions.size()) {
    entry.sequence = terminal.admission.sequence;
  } else if (entry.kind != AnswerKind::released) {
    return;
  }
  terminals_.handle_release_answer(region, entry);
}

void LedgerWriter::queue_due_write(Write write) {
  const auto [kind, user] = write;
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  if (unconfirmed_copies_.contains(write)) {
    const bool uses_fallback = kind == WriteKind::fallback_copy && fallback_region_ &&
                               recovery_.can_overwrite_copy(*fallback_region_, user);
    due_users_[{kind,
                uses_fallback ? *fallback_region_ : get_copy_region(network_, to_index(user))}]
        .push_back(user);
  } else if (kind == WriteKind::release && has_uncommitted_release(terminal)) {
    due_users_[{kind, terminal.admission.region}].push_back(user);
  } else {
    writes_.erase(write);
  }
}

void LedgerWriter::append_write(Write write, Time now, wire::LedgerQuery& query) {
  delayed_writes_.emplace_back(now + repeat_interval, write);
  const auto [kind, user] = write;
  const terminal::Terminal& terminal = terminals_.get_terminal(user);
  if (kind != WriteKind::release) {
    append_copy(write, now, query);
  } else if (has_uncommitted_release(terminal) && !terminals_.is_request_deferred(user) &&
             !terminals_.get_change_tracker().is_request_blocked(user)) {
    wire::LedgerRelease& release = *query.add_releases();
    release.set_user(to_index(user));
    release.set_sequence(terminal.admission.sequence);
  }
}

void LedgerWriter::add_queries(Time now, wire::LedgerExchange& exchange) {
  select_fallback_region(now);
  end_committed_writes();
  for (; !delayed_writes_.empty() && delayed_writes_.front().first <= now;
       delayed_writes_.pop_front()) {
    queue_due_write(delayed_writes_.front().second);
  }
  add_confirmation_queries(now, exchange);
  for (int round = 0; round < max_copy_queries_per_region; ++round) {
    for (auto& [key, users] : due_users_) {
      if (key.first == WriteKind::release && round >= max_queries_per_region) continue;
      if (exchange.queries_size() >= max_query_count) break;
      wire::LedgerQuery& query = *exchange.add_queries();
      query.set_region(to_index(key.second));
      for (; !users.empty() && query.releases_size() < max_releases_per_query &&
             query.ByteSizeLong() < ledger_query_budget_bytes;
           users.pop_front()) {
        append_write({key.first, users.front()}, now, query);
      }
    }
    std::erase_if(due_users_, [](const auto& entry) { return entry.second.empty(); });
  }
  if (std::exchange(has_new_overdue_region_, false)) {
    select_fallback_region(now);
    queue_fallback_copies();
  }
  if (!due_users_.empty()) exchange.set_has_backlog(true);
}

}  // namespace skylease::terminal_host
