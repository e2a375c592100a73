#pragma once

#include <deque>
#include <memory>

#include "customer/customer_rows.hpp"
#include "customer/usage_outbox.hpp"
#include "terminal/terminal_group.hpp"
#include "terminal_host/usage_account.hpp"

namespace skylease::terminal_host {

/// Writes the service records of the external terminals that one assignment serves. Its work is
/// proportional to their reviews and grants, plus one settlement each every 1 to 30 s.
class UsageMeter : public terminal::GrantObserver {
 public:
  UsageMeter(const Network& network, TerminalHostId host, const customer::CustomerRows& rows,
             const terminal::TerminalGroup& terminals, terminal::Radio& radio,
             customer::UsageOutbox& outbox, NodeContext& context)
      : network_(network),
        host_(host),
        rows_(rows),
        terminals_(terminals),
        radio_(radio),
        outbox_(outbox),
        context_(context) {}

  /// Call once the terminals have started. The host has not served since `downtime_start`.
  void start_tenure(Assignment assignment, Time downtime_start);
  /// Settles all epochs that have ended. If `is_taken_over`, also those of the unexpired grants.
  void settle_all_accounts(bool is_taken_over);
  void handle_review(const terminal::Terminal& terminal);
  void handle_row(const wire::Customer& row);
  /// Call once per epoch.
  void handle_timer(bool has_read_lease);

  void handle_grant(const terminal::Link& link, Epoch start_epoch, Epoch end_epoch) override;
  void handle_map(AccessNodeId node, const wire::GrantMap& map) override;

 private:
  UsageAccount* find_account(UserId user);
  UsageAccount& open_account(const terminal::Terminal& terminal, Epoch epoch, bool is_resumed);
  void settle_account(UserId user, Epoch end_epoch, bool is_taken_over = false);
  std::size_t get_settlements_per_epoch() const;
  /// Settles if at least `min_epoch_count` epochs are due, and closes the account if it is idle.
  void settle_and_close_account(UserId user, Epoch end_epoch, Epoch min_epoch_count);
  void report_tenure();
  void report_uptime(Epoch epoch);
  bool has_working_node(const terminal::Terminal& terminal, Epoch epoch) const;

  const Network& network_;
  TerminalHostId host_;
  const customer::CustomerRows& rows_;
  const terminal::TerminalGroup& terminals_;
  terminal::Radio& radio_;
  customer::UsageOutbox& outbox_;
  NodeContext& context_;
  Assignment assignment_ = 0;
  Epoch first_epoch_ = 0;  ///< Of the tenure.
  /// A host that never had a customer reports nothing.
  std::optional<wire::UsageRecord> unreported_tenure_;
  InterruptionLog interruptions_;
  /// A closed account is null until its user reaches the front of `settlement_queue_`.
  boost::unordered_flat_map<UserId, std::unique_ptr<UsageAccount>> accounts_;
  std::deque<UserId> settlement_queue_;  ///< The keys of `accounts_`.
  /// The users whose service has ended, each with an epoch by which its grants have expired.
  std::deque<std::pair<Epoch, UserId>> closing_queue_;
  /// Set while the terminals report the open grants of one user.
  std::vector<GrantSpan>* open_grants_ = nullptr;
};

}  // namespace skylease::terminal_host
