#include "terminal_host/ledger_writer.hpp"

#include "protocol/ledger_queries.hpp"

namespace skylease::terminal_host {
namespace {

/// Longer than a release over the radio, and than a commit.
constexpr Duration repeat_interval = 400ms;
/// The answer has an entry for each, and must fit in a datagram.
constexpr int max_releases_per_query = 24;
constexpr int max_confirmations_per_query = 56;
/// Bounds the size of an exchange.
constexpr int max_query_count = 64;
/// A region that confirms no copy during this many repeat intervals has no reachable quorum.
constexpr int max_attempt_count = 4;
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

void LedgerWriter::queue_copy(UserId user) {
  unconfirmed_copies_.try_emplace(user);
  if (const Write write(WriteKind::copy, user); writes_.insert(write).second)
    queue_due_write(write);
}

void LedgerWriter::queue_release(const terminal::Terminal& terminal, Time now) {
  const Write write(WriteKind::release, terminal.user);
  if (has_uncommitted_release(terminal) && writes_.insert(write).second)
    delayed_writes_.emplace_back(now + repeat_interval, write);
}

void LedgerWriter::confirm_copy(const wire::TerminalCopy& copy) {
  const auto user = to_id<UserId>(copy.user());
  const auto found = unconfirmed_copies_.find(user);
  if (found == unconfirmed_copies_.end() || copy.revision() <= found->second.committed_revision)
    return;
  attempts_.erase(get_copy_region(network_, copy.user()));
  found->second.committed_revision = copy.revision();
  if (external_terminals_.find_settings(user)->revision() <= copy.revision())
    unconfirmed_copies_.erase(found);
}

bool LedgerWriter::is_region_unavailable(RegionId region) const {
  const auto found = attempts_.find(region);
  return found != attempts_.end() && found->second.count > max_attempt_count;
}

bool LedgerWriter::is_copy_pending(const wire::TerminalCopy& copy) const {
  const auto found = unconfirmed_copies_.find(to_id<UserId>(copy.user()));
  return found != unconfirmed_copies_.end() && found->second.committed_revision < copy.revision() &&
         !is_region_unavailable(get_copy_region(network_, copy.user()));
}

void LedgerWriter::end_committed_writes() {
  std::erase_if(delayed_writes_, [this](const auto& delayed) {
    const auto [kind, user] = delayed.second;
    if (kind != WriteKind::copy) return false;
    const auto found = unconfirmed_copies_.find(user);
    const bool is_committed = found == unconfirmed_copies_.end() ||
                              found->second.committed_revision >= found->second.sent_revision;
    if (is_committed) queue_due_write(delayed.second);
    return is_committed;
  });
}

void LedgerWriter::add_confirmation_queries(wire::LedgerExchange& exchange) const {
  std::map<RegionId, std::vector<wire::LedgerQuery*>> queries_by_region;
  for (const auto& [time, write] : delayed_writes_) {
    const auto [kind, user] = write;
    if (kind != WriteKind::copy) continue;
    const RegionId region = get_copy_region(network_, to_index(user));
    if (is_region_unavailable(region)) continue;
    std::vector<wire::LedgerQuery*>& queries = queries_by_region[region];
    if (queries.empty() || queries.back()->sent_copies_size() == max_confirmations_per_query) {
      if (queries.size() == max_queries_per_region ||
          exchange.queries_size() >= max_query_count / 2)
        continue;
      queries.emplace_back(exchange.add_queries())->set_region(to_index(region));
    }
    wire::TerminalCopy& copy = *queries.back()->add_sent_copies();
    copy.set_user(to_index(user));
    copy.set_revision(unconfirmed_copies_.at(user).sent_revision);
    exchange.set_has_backlog(true);
  }
}

void LedgerWriter::append_copy(UserId user, Time now, wire::LedgerQuery& query) {
  const auto found = unconfirmed_copies_.find(user);
  if (found == unconfirmed_copies_.end()) return;
  const wire::TerminalCopy& copy = *query.add_copies() = external_terminals_.make_copy(user);
  found->second.sent_revision = copy.revision();
  Attempts& attempts = attempts_[to_id<RegionId>(query.region())];
  if (now >= attempts.last_time + repeat_interval) attempts = {attempts.count + 1, now};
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
  if (kind == WriteKind::copy && unconfirmed_copies_.contains(user)) {
    due_users_[{kind, get_copy_region(network_, to_index(user))}].push_back(user);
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
  if (kind == WriteKind::copy) {
    append_copy(user, now, query);
  } else if (has_uncommitted_release(terminal) && !terminals_.is_request_deferred(user) &&
             !terminals_.get_change_tracker().is_request_blocked(user)) {
    wire::LedgerRelease& release = *query.add_releases();
    release.set_user(to_index(user));
    release.set_sequence(terminal.admission.sequence);
  }
}

void LedgerWriter::add_queries(Time now, wire::LedgerExchange& exchange) {
  end_committed_writes();
  for (; !delayed_writes_.empty() && delayed_writes_.front().first <= now;
       delayed_writes_.pop_front()) {
    queue_due_write(delayed_writes_.front().second);
  }
  add_confirmation_queries(exchange);
  for (int round = 0; round < max_queries_per_region; ++round) {
    for (auto& [key, users] : due_users_) {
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
  if (!due_users_.empty()) exchange.set_has_backlog(true);
}

}  // namespace skylease::terminal_host
