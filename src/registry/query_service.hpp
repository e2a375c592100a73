#pragma once

#include <map>
#include <variant>

#include "core/token_bucket.hpp"
#include "registry/change_queue.hpp"
#include "registry/host_feed.hpp"

namespace skylease::registry {

/// A move to another tile can drop every link of a terminal without a prediction, and start a
/// transfer. The terminals of one host therefore get such moves only at this rate, after a burst.
inline constexpr Duration tile_move_interval = 500us;
inline constexpr int max_tile_move_burst = 250;

/// Answers the API agents: commits their changes, and reads rows where no terminal host can.
class QueryService {
 public:
  QueryService(const Environment& environment, ProposalQueue& proposals, HostFeed& feed)
      : environment_(environment), proposals_(proposals), feed_(feed) {}

  /// Returns false if `query` is invalid.
  bool handle_query(const rpc::Ticket& ticket, const wire::HostQuery& query);
  void handle_timer() { change_queue_.handle_timer(); }
  /// True if `handle_timer` should be called within milliseconds.
  bool has_queued_changes() const { return change_queue_.get_change_count() > 0; }

 private:
  using OperationOrError = std::variant<wire::ChangeOperation, wire::HostAnswer>;

  void commit_changes(const rpc::Ticket& ticket, const wire::TerminalBatch& batch);
  /// Calls `handler` with the result, possibly from this call.
  void commit_change(const wire::TerminalChange& change, Time deadline,
                     const std::function<void(wire::HostAnswer)>& handler);
  OperationOrError prepare_change(const wire::TerminalChange& change);
  /// Returns the first user of the range.
  std::variant<std::uint32_t, wire::HostAnswer> choose_range(
      const wire::TerminalCreation& creation);
  /// The same for an enrolment, which needs a customer host without any row.
  std::variant<std::uint32_t, wire::HostAnswer> choose_unused_range();
  /// True while the table lacks `user`, and its host can have the lost row.
  bool may_import_row(UserId user) const;
  /// Includes an enrolment that is not committed yet.
  bool is_enrolled(const wire::IdentifierRange& range);
  /// Returns false if the change would start a 2 s or 5 s deadline that its host cannot meet.
  bool try_take_tokens(const wire::ChangeOperation& operation);
  wire::HostAnswer describe_outcome(const std::string& name, Outcome outcome) const;
  wire::HostAnswer read_rows(const wire::HostQuery& query) const;
  wire::HostAnswer read_history(const wire::RevisionInterval& interval) const;
  void list_rows(std::uint32_t first_user, const wire::TerminalListing& listing,
                 wire::HostAnswer& answer) const;
  wire::UserSnapshot describe_user(UserId user) const;
  void send_when_visible(const rpc::Ticket& ticket, const wire::HostAnswer& answer);

  const Environment& environment_;
  ProposalQueue& proposals_;
  HostFeed& feed_;
  Time start_time_ = environment_.get_time();
  std::map<std::uint32_t, std::uint32_t> pending_creation_counts_;  ///< By a range's first user.
  std::set<std::uint32_t> enrolled_ranges_;  ///< The first users of proposed enrolments.
  std::map<TerminalHostId, TokenBucket> change_tokens_;
  ChangeQueue change_queue_{environment_.context, [this] { return proposals_.size(); },
                            std::bind_front(&QueryService::commit_changes, this)};
};

}  // namespace skylease::registry
