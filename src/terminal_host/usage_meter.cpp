#include "terminal_host/usage_meter.hpp"

#include "core/hash_tables.hpp"

namespace skylease::terminal_host {
namespace {

/// After this long, the maps that show whether a node worked in an epoch have arrived or are lost.
constexpr Epoch settlement_delay_epochs = 20;
constexpr Epoch min_settlement_interval_epochs = 10;
/// With the delays of storing and replicating, a machine's loss costs under 60 s of records.
constexpr std::size_t max_settlement_interval_epochs = 300;
constexpr std::size_t min_settlements_per_epoch = 10;
/// A record reaches its launcher within 1 s, and the other machines in a few steps of 1 s.
constexpr Epoch replication_delay_epochs = 40;
/// An account with this many is settled out of turn.
constexpr std::size_t max_pending_change_count = 32;

bool is_in_service(const terminal::Terminal& terminal) {
  return terminal.is_admitted() || !terminal.links.empty();
}

}  // namespace

UsageAccount* UsageMeter::find_account(UserId user) {
  const auto found = accounts_.find(user);
  return found == accounts_.end() ? nullptr : found->second.get();
}

UsageAccount& UsageMeter::open_account(const terminal::Terminal& terminal, Epoch epoch,
                                       bool is_resumed) {
  if (!is_resumed) report_tenure();
  if (!accounts_.contains(terminal.user)) settlement_queue_.push_back(terminal.user);
  const wire::Customer row = rows_.find_row(terminal.user).value_or(wire::Customer());
  return *(
      accounts_[terminal.user] = std::make_unique<UsageAccount>(
          terminal, TerminalLabels{row.fleet(), row.name(), row.revision()}, epoch, is_resumed));
}

std::size_t UsageMeter::get_settlements_per_epoch() const {
  return std::max(min_settlements_per_epoch, accounts_.size() / max_settlement_interval_epochs + 1);
}

void UsageMeter::report_tenure() {
  if (unreported_tenure_) outbox_.add_record(*unreported_tenure_);
  unreported_tenure_.reset();
}

void UsageMeter::report_uptime(Epoch epoch) {
  wire::UsageRecord record;
  record.set_kind(wire::UsageRecord::UPTIME);
  record.set_subject(to_index(host_));
  record.set_assignment(assignment_);
  record.set_start_epoch(first_epoch_);
  record.set_end_epoch(epoch);
  outbox_.add_record(record);
}

bool UsageMeter::has_working_node(const terminal::Terminal& terminal, Epoch epoch) const {
  return std::ranges::any_of(radio_.find_candidate_nodes(terminal.user), [&](AccessNodeId node) {
    return !terminals_.has_node_failed(node, epoch) &&
           radio_.has_signal(terminal.user, node, epoch);
  });
}

void UsageMeter::start_tenure(Assignment assignment, Time downtime_start) {
  const Epoch first_epoch = get_epoch(context_.get_time()) + 1;
  assignment_ = assignment;
  first_epoch_ = first_epoch;
  wire::UsageRecord& tenure = unreported_tenure_.emplace();
  tenure.set_kind(wire::UsageRecord::TENURE);
  tenure.set_subject(to_index(host_));
  tenure.set_assignment(assignment);
  tenure.set_start_epoch(get_epoch(downtime_start));
  tenure.set_end_epoch(first_epoch);
  if (!rows_.find_next_user(0, UINT32_MAX)) return;
  for (const terminal::Terminal& terminal : terminals_.get_terminals()) {
    if (terminal.admission.is_managed && terminal.is_admitted() && !find_account(terminal.user))
      open_account(terminal, first_epoch, /*is_resumed=*/true);
  }
  const auto round_epochs = static_cast<Epoch>(accounts_.size() / get_settlements_per_epoch());
  tenure.set_reported_epoch(first_epoch + settlement_delay_epochs + min_settlement_interval_epochs +
                            round_epochs + replication_delay_epochs);
  report_tenure();
}

void UsageMeter::handle_review(const terminal::Terminal& terminal) {
  if (!terminal.admission.is_managed) return;
  const Epoch epoch = get_epoch(terminals_.get_time());
  UsageAccount* account = find_account(terminal.user);
  if (!is_in_service(terminal)) {
    if (!account) return;
    closing_queue_.emplace_back(epoch + min_settlement_interval_epochs, terminal.user);
  }
  if (!account) account = &open_account(terminal, epoch, /*is_resumed=*/false);
  account->observe_terminal({terminal, terminals_.get_demand(terminal.user), network_, radio_,
                             epoch,
                             terminal.admission.suspended && has_working_node(terminal, epoch)});
  const Epoch end_epoch = epoch - settlement_delay_epochs;
  if (account->count_pending_changes() >= max_pending_change_count &&
      account->get_settled_epoch() + min_settlement_interval_epochs <= end_epoch)
    settle_account(terminal.user, end_epoch);
}

void UsageMeter::handle_row(const wire::Customer& row) {
  if (UsageAccount* const account = find_account(to_id<UserId>(row.user())))
    account->change_labels({row.fleet(), row.name(), row.revision()},
                           get_epoch(context_.get_time()) + 1);
}

void UsageMeter::handle_grant(const terminal::Link& link, Epoch start_epoch, Epoch end_epoch) {
  UsageAccount* const account = find_account(link.grant.user);
  if (!account) return;
  GrantSpan grant = account->make_grant(link, start_epoch, end_epoch);
  if (open_grants_) return open_grants_->push_back(std::move(grant));
  account->add_grant(std::move(grant));
}

void UsageMeter::handle_map(AccessNodeId node, const wire::GrantMap& map) {
  interruptions_.add_map(node, map, terminals_.get_time());
}

void UsageMeter::settle_account(UserId user, Epoch end_epoch, bool is_taken_over) {
  std::vector<GrantSpan> open_grants;
  open_grants_ = &open_grants;
  terminals_.report_open_grants(user);
  open_grants_ = nullptr;
  if (is_taken_over) {
    for (const GrantSpan& grant : open_grants) end_epoch = std::max(end_epoch, grant.end_epoch);
  }
  const auto report_record = [&](wire::UsageRecord record) {
    record.set_assignment(assignment_);
    outbox_.add_record(record);
  };
  find_account(user)->settle_epochs(
      end_epoch, open_grants, {interruptions_, {network_.start}, report_record, is_taken_over});
}

void UsageMeter::settle_all_accounts(bool is_taken_over) {
  const Epoch epoch = get_epoch(context_.get_time());
  interruptions_.add_tick(epoch);
  for (const UserId user : settlement_queue_) {
    if (find_account(user)) settle_account(user, epoch, is_taken_over);
  }
}

void UsageMeter::settle_and_close_account(UserId user, Epoch end_epoch, Epoch min_epoch_count) {
  const UsageAccount* const account = find_account(user);
  if (!account) return;
  if (account->get_settled_epoch() + min_epoch_count <= end_epoch) settle_account(user, end_epoch);
  if (account->is_idle() && !is_in_service(terminals_.get_terminal(user))) accounts_[user].reset();
}

void UsageMeter::handle_timer(bool has_read_lease) {
  const Epoch epoch = get_epoch(context_.get_time());
  interruptions_.add_tick(epoch);
  if (!has_read_lease) interruptions_.add_lease_lapse(epoch);
  if (!accounts_.empty()) report_uptime(epoch);
  const Epoch end_epoch = epoch - settlement_delay_epochs;
  for (; !closing_queue_.empty() && closing_queue_.front().first <= end_epoch;
       closing_queue_.pop_front())
    settle_and_close_account(closing_queue_.front().second, end_epoch, 1);
  std::size_t budget = get_settlements_per_epoch();
  for (std::size_t count = settlement_queue_.size(); count > 0 && budget > 0; --count) {
    const UserId user = settlement_queue_.front();
    settlement_queue_.pop_front();
    settle_and_close_account(user, end_epoch, min_settlement_interval_epochs);
    if (find_account(user)) {
      settlement_queue_.push_back(user);
      --budget;
    } else {
      accounts_.erase(user);
    }
  }
  shrink_if_sparse(accounts_);
}

}  // namespace skylease::terminal_host
