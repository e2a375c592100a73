#include "registry/query_service.hpp"

#include <fmt/format.h>

#include <memory>
#include <ranges>

#include "customer/bookings.hpp"
#include "customer/positions.hpp"
#include "customer/snapshots.hpp"
#include "customer/terminal_states.hpp"

namespace skylease::registry {
namespace {

using customer::make_error;
using wire::HostAnswer;

/// An overloaded host still gets 40 changes per second.
constexpr int overloaded_change_token_count = 50;
constexpr std::size_t max_pending_operation_count = 50'000;
/// Bounds the time for which a listing with a selective filter blocks the leader.
constexpr int max_filtered_rows_per_page = 4096;
constexpr int max_terminals_per_query = 1000;
/// Leaves room in a Raft entry for the other fields.
constexpr std::size_t max_change_bytes = 1000;
/// A move is dated by cluster time, so a new leader waits this long for a region to confirm that.
constexpr Duration clock_confirmation_timeout = 1s;
/// No row has this user.
constexpr std::uint32_t no_user = UINT32_MAX;

/// Returns a change without effect. It gets the first outcome of `key`, or else becomes that.
wire::ChangeOperation make_empty_change(std::uint64_t key) {
  wire::ChangeOperation operation;
  operation.mutable_change()->set_idempotency_key(key);
  operation.mutable_change()->set_user(no_user);
  return operation;
}

bool is_refusal(Outcome outcome) {
  return outcome.kind == Outcome::Kind::absent && to_index(outcome.user) == no_user;
}

bool is_temporary_error(const HostAnswer& answer) {
  return answer.error() == HostAnswer::THROTTLED || answer.error() == HostAnswer::UNAVAILABLE ||
         answer.error() == HostAnswer::EXPIRED;
}

bool is_valid(const wire::TerminalChange& change) {
  const wire::TerminalPosition& position = change.position();
  const wire::TerminalTerms& terms = change.requested_terms();
  return change.idempotency_key() != 0 && change.ByteSizeLong() <= max_change_bytes &&
         (change.has_position() || !change.has_creation()) && std::abs(position.lat_deg()) <= 90 &&
         std::abs(position.lon_deg()) <= 360 &&
         (!change.has_itinerary() || customer::is_valid(change.itinerary())) &&
         (!change.has_requested_terms() ||
          (terms.max_links() >= 1 && terms.max_links() <= max_links_per_user));
}

}  // namespace

bool QueryService::handle_query(const rpc::Ticket& ticket, const wire::HostQuery& query) {
  if (query.has_change_terminals()) {
    const auto& changes = query.change_terminals().changes();
    if (changes.size() > max_terminals_per_query || !std::ranges::all_of(changes, is_valid))
      return false;
    change_queue_.add_batch(ticket, query.change_terminals());
    return true;
  }
  if (query.has_row_history()) {
    // A host has shown `before_revision`, so the earlier versions are committed and visible.
    environment_.endpoint.send_reply(ticket, read_history(query.row_history()).SerializeAsString());
    return true;
  }
  if (query.list_terminals().users_size() > max_terminals_per_query) return false;
  if (!query.has_get_user() && !query.has_list_terminals() && !query.has_find_name()) return false;
  feed_.wait_until_confirmed([=, this] { send_when_visible(ticket, read_rows(query)); });
  return true;
}

void QueryService::send_when_visible(const rpc::Ticket& ticket, const HostAnswer& answer) {
  feed_.wait_until_visible([this, ticket, reply = answer.SerializeAsString()] {
    environment_.endpoint.send_reply(ticket, reply);
  });
}

void QueryService::commit_changes(const rpc::Ticket& ticket, const wire::TerminalBatch& batch) {
  struct Call {
    HostAnswer answer;
    int pending_count = 0;
    bool has_outcome = false;
  };
  const auto call = std::make_shared<Call>(Call{.pending_count = batch.changes_size()});
  if (batch.changes().empty()) return environment_.endpoint.send_reply(ticket, {});
  for (int index = 0; index < batch.changes_size(); ++index) {
    const Time deadline =
        index < batch.deadlines_us_size() ? Time(batch.deadlines_us(index)) : infinite_time;
    commit_change(batch.changes(index), deadline,
                  [this, ticket, call, result = call->answer.add_results()](HostAnswer answer) {
                    call->has_outcome |= !is_temporary_error(answer);
                    *result = std::move(answer);
                    if (--call->pending_count > 0) return;
                    if (call->has_outcome) return send_when_visible(ticket, call->answer);
                    environment_.endpoint.send_reply(ticket, call->answer.SerializeAsString());
                  });
  }
}

void QueryService::commit_change(const wire::TerminalChange& change, Time deadline,
                                 const std::function<void(HostAnswer)>& handler) {
  const Time now = environment_.get_time();
  if (now >= deadline) return handler(describe_outcome({}, {Outcome::Kind::expired}));
  OperationOrError prepared = prepare_change(change);
  wire::RegistryOperation operation;
  if (auto* const error = std::get_if<HostAnswer>(&prepared)) {
    if (is_temporary_error(*error)) return handler(std::move(*error));
    // A final error is committed under the key, so that no other attempt can succeed later.
    *operation.mutable_change() = make_empty_change(change.idempotency_key());
    const auto handle_outcome = [this, handler, error = *error,
                                 name = change.name()](Outcome outcome) {
      handler(is_refusal(outcome) ? error : describe_outcome(name, outcome));
    };
    return proposals_.propose_operation(std::move(operation), handle_outcome, deadline);
  }
  wire::ChangeOperation& body = std::get<wire::ChangeOperation>(prepared);
  const bool is_creation = body.change().has_creation();
  const auto user = to_id<UserId>(is_creation ? body.range_first_user() : body.change().user());
  const bool changes_row = to_index(user) != no_user;
  const TerminalHostId host =
      changes_row ? environment_.network.get_terminal_host(user) : TerminalHostId{};
  const std::size_t row_bytes =
      change.ByteSizeLong() +
      (is_creation ? 0 : environment_.table.get_rows().get_encoded_row(user).size());
  if (changes_row && !feed_.get_throttle().try_start_change(host, row_bytes, now)) {
    return handler(make_error(
        HostAnswer::THROTTLED,
        fmt::format("terminal host {} has not read the earlier changes yet", to_index(host))));
  }
  if (is_creation) ++pending_creation_counts_[to_index(user)];
  if (is_creation && change.has_enrolment()) enrolled_ranges_.insert(to_index(user));
  *(change.has_itinerary() ? operation.mutable_itinerary_change() : operation.mutable_change()) =
      std::move(body);
  const auto handle_outcome = [=, this, name = change.name()](Outcome outcome) {
    if (is_creation) --pending_creation_counts_[to_index(user)];
    if (changes_row) feed_.get_throttle().end_change(host, row_bytes);
    handler(describe_outcome(name, outcome));
  };
  proposals_.propose_operation(std::move(operation), handle_outcome, deadline);
}

QueryService::OperationOrError QueryService::prepare_change(const wire::TerminalChange& change) {
  wire::ChangeOperation operation;
  *operation.mutable_change() = change;
  if (change.has_creation()) operation.mutable_change()->mutable_creation()->clear_populations();
  // The table gives a repeated change its first outcome, whatever would prevent it now.
  if (environment_.table.contains_key(change.idempotency_key()))
    return make_empty_change(change.idempotency_key());
  const ClusterClock& clock = environment_.cluster_clock;
  if (environment_.table.get_outcomes().is_full(
          clock.is_confirmed() ? std::optional(clock.get_time()) : std::nullopt)) {
    return make_error(
        HostAnswer::THROTTLED,
        fmt::format("the registry remembers the keys of {} changes, which is the limit",
                    OutcomeCache::max_outcome_count));
  }
  if (change.has_position() && !change.has_creation() && !clock.is_confirmed() &&
      environment_.get_time() < start_time_ + clock_confirmation_timeout) {
    return make_error(HostAnswer::UNAVAILABLE, "the clock of the registry is not confirmed yet");
  }
  if (const std::size_t count = proposals_.size() + change_queue_.get_change_count();
      count >= max_pending_operation_count) {
    return make_error(HostAnswer::THROTTLED,
                      fmt::format("the registry has {} uncommitted changes", count));
  }
  if (!change.name().empty() && feed_.has_unimported_host()) {
    return make_error(HostAnswer::UNAVAILABLE,
                      "the name can belong to a terminal that the registry has not imported yet, "
                      "which needs every terminal host and a leader in every region");
  }
  if (change.has_itinerary() && environment_.is_on_outside_host(change.user()))
    return make_error(HostAnswer::CONFLICT, "a terminal of an outside host follows no itinerary");
  if (change.has_position()) {
    const TileId tile = customer::get_position_tile(change.position());
    operation.set_tile(to_index(tile));
    operation.set_tile_region(to_index(environment_.get_tile_region(tile)));
    const auto row =
        change.has_creation() ? std::nullopt : environment_.find_row(to_id<UserId>(change.user()));
    if (row) {
      const Epoch epoch = environment_.get_cluster_epoch();
      operation.set_crosses_edge(customer::crosses_tile_or_cell_edge(
          environment_.network,
          to_position(customer::to_lat_lon(customer::get_row_position(*row, epoch))),
          to_position(customer::to_lat_lon(change.position())), epoch));
      operation.set_itinerary_entry_epoch(
          customer::find_last_itinerary_entry(environment_.network, *row, epoch));
    }
  }
  if (change.has_creation()) {
    auto range = change.has_enrolment() ? choose_unused_range() : choose_range(change.creation());
    if (auto* const error = std::get_if<HostAnswer>(&range)) return std::move(*error);
    operation.set_range_first_user(std::get<std::uint32_t>(range));
  } else if (!environment_.table.find_range(change.user())) {
    const TerminalHostId host =
        environment_.network.get_terminal_host(to_id<UserId>(change.user()));
    if (feed_.is_cache_damaged(host)) {
      return make_error(
          HostAnswer::UNAVAILABLE,
          fmt::format("terminals.log of terminal host {} is damaged and not imported; "
                      "restore it, or remove both copies to import from the regions",
                      to_index(host)));
    }
    return make_error(HostAnswer::UNAVAILABLE,
                      fmt::format("the registry has not imported the terminal host of user {} yet, "
                                  "which needs that host and a leader in every region",
                                  change.user()));
  } else if (may_import_row(to_id<UserId>(change.user()))) {
    return make_error(HostAnswer::UNAVAILABLE, "the registry still imports the rows that it lost");
  } else if (!try_take_tokens(operation)) {
    return make_error(HostAnswer::THROTTLED,
                      fmt::format("the terminal host of user {} is at its limit of moves and "
                                  "admission changes",
                                  change.user()));
  }
  return operation;
}

std::variant<std::uint32_t, HostAnswer> QueryService::choose_range(
    const wire::TerminalCreation& creation) {
  const Network& network = environment_.network;
  const CustomerTable::RangeMap& ranges = environment_.table.get_ranges();
  bool are_all_used = true;
  std::uint64_t identifier_count = 0;
  for (const wire::UserInterval& population : creation.populations()) {
    std::optional<std::pair<std::uint32_t, std::uint32_t>> best;
    std::uint32_t used_count = 0;
    for (auto entry = ranges.lower_bound(population.first_user());
         entry != ranges.end() && entry->first < population.end_user(); ++entry) {
      const auto& [first_user, range] = *entry;
      if (is_enrolled(range) != creation.is_outside()) {
        used_count += range.end_user() - first_user;
        continue;
      }
      used_count += range.next_user() - first_user;
      const std::uint32_t next_user = range.next_user() + pending_creation_counts_[first_user];
      if (next_user >= range.end_user() ||
          !feed_.is_responsive(network.get_terminal_host(to_id<UserId>(first_user)))) {
        continue;
      }
      // The hosts of a pool fill in order, and the customer hosts evenly.
      const std::pair candidate(first_user < network.user_count ? 0 : next_user - first_user,
                                first_user);
      best = std::min(best.value_or(candidate), candidate);
    }
    if (best) return best->second;
    identifier_count += population.end_user() - population.first_user();
    are_all_used &= used_count == population.end_user() - population.first_user();
  }
  if (are_all_used && creation.is_outside())
    return make_error(HostAnswer::CONFLICT,
                      "outside_host is not enrolled, or has no free identifier");
  if (are_all_used) {
    return make_error(HostAnswer::CONFLICT,
                      fmt::format("all {} identifiers of the population are used; "
                                  "--customer-hosts adds identifiers",
                                  identifier_count));
  }
  return make_error(HostAnswer::UNAVAILABLE,
                    "no terminal host with a free identifier answers the registry and is imported");
}

bool QueryService::may_import_row(UserId user) const {
  return !environment_.table.get_rows().contains(user) &&
         feed_.may_have_lost_rows(environment_.network.get_terminal_host(user));
}

bool QueryService::is_enrolled(const wire::IdentifierRange& range) {
  const auto row = environment_.find_row(to_id<UserId>(range.first_user()));
  if (row) return row->has_enrolment();
  return enrolled_ranges_.contains(range.first_user()) &&
         pending_creation_counts_[range.first_user()] > 0;
}

std::variant<std::uint32_t, HostAnswer> QueryService::choose_unused_range() {
  const Network& network = environment_.network;
  std::uint32_t range_count = 0;
  for (const auto& [first_user, range] : environment_.table.get_ranges() | std::views::reverse) {
    if (first_user < network.user_count) break;
    ++range_count;
    if (range.next_user() > first_user || pending_creation_counts_[first_user] > 0) continue;
    if (!feed_.may_have_lost_rows(network.get_terminal_host(to_id<UserId>(first_user))))
      return first_user;
    return make_error(HostAnswer::UNAVAILABLE, "the registry still imports the rows that it lost");
  }
  if (range_count < network.customer_host_count)
    return make_error(HostAnswer::UNAVAILABLE, "the registry has not imported all customer hosts");
  return make_error(HostAnswer::CONFLICT,
                    fmt::format("all {} customer hosts have had terminals or are enrolled; raise "
                                "--customer-hosts, and enrol before creating further terminals",
                                range_count));
}

bool QueryService::try_take_tokens(const wire::ChangeOperation& operation) {
  const wire::TerminalChange& change = operation.change();
  const auto user = to_id<UserId>(change.user());
  const bool changes_admission =
      change.has_requested_terms() || change.releases_admission() || change.deletes_terminal();
  if (!change.has_position() && !changes_admission) return true;
  const std::optional<wire::Customer> row = environment_.find_row(user);
  if (!row || row->is_deleted()) return true;
  const bool changes_tile = change.has_position() && operation.tile() != row->tile();
  const TerminalHostId host = environment_.network.get_terminal_host(user);
  TokenBucket& tokens =
      change_tokens_.try_emplace(host, max_tile_move_burst, tile_move_interval).first->second;
  const Time now = environment_.get_time();
  if ((changes_tile || changes_admission) && feed_.is_overloaded(host))
    return tokens.take_tokens(now, overloaded_change_token_count);
  return !changes_tile || tokens.take_tokens(now, 1);
}

HostAnswer QueryService::describe_outcome(const std::string& name, Outcome outcome) const {
  const std::uint32_t user = to_index(outcome.user);
  if (is_refusal(outcome))
    return make_error(HostAnswer::CONFLICT, "the first attempt of this request was refused");
  switch (outcome.kind) {
    case Outcome::Kind::applied:
      break;
    case Outcome::Kind::absent:
      return make_error(HostAnswer::NOT_FOUND,
                        fmt::format("the terminal of user {} does not exist", user));
    case Outcome::Kind::deleted:
      return make_error(HostAnswer::NOT_FOUND,
                        fmt::format("the terminal of user {} was deleted", user));
    case Outcome::Kind::name_taken:
      return make_error(HostAnswer::CONFLICT,
                        fmt::format("name = \"{}\": user {} already has this name", name, user));
    case Outcome::Kind::expired:
      return make_error(HostAnswer::EXPIRED, {});
    case Outcome::Kind::refused:
    case Outcome::Kind::blocked:
      return make_error(HostAnswer::UNAVAILABLE,
                        "a concurrent change has taken the identifier, or still releases the name");
  }
  HostAnswer answer;
  *answer.add_snapshots() = describe_user(outcome.user);
  return answer;
}

wire::UserSnapshot QueryService::describe_user(UserId user) const {
  const std::optional<wire::Customer> row = environment_.find_row(user);
  const Time now = environment_.cluster_clock.get_time();
  if (!row) return customer::describe_absent_user(to_index(user), now);
  wire::UserSnapshot snapshot = customer::describe_row(*row, now);
  // `add_live_state` can replace the requested terms with those that the region has acknowledged.
  if (snapshot.state() == customer::requesting_state) {
    snapshot.set_unclamped_demand_bps(row->demand_bps());
    snapshot.set_unclamped_uplink_demand_bps(row->uplink_demand_bps());
    snapshot.set_release_generation(row->release_generation());
  }
  return snapshot;
}

HostAnswer QueryService::read_rows(const wire::HostQuery& query) const {
  const CustomerTable& table = environment_.table;
  const auto has_ranges = [&](std::uint32_t host_index) {
    const auto range =
        table.get_ranges().lower_bound(environment_.network.get_first_user(host_index));
    return range != table.get_ranges().end() &&
           range->first < environment_.network.get_first_user(host_index + 1) &&
           !feed_.may_have_lost_rows(to_id<TerminalHostId>(host_index));
  };
  const auto user = to_id<UserId>(query.user());
  const bool is_known =
      query.has_find_name()  ? std::ranges::all_of(query.find_name().hosts(), has_ranges)
      : query.has_get_user() ? table.find_range(query.user()) && !may_import_row(user)
                             : has_ranges(to_index(environment_.network.get_terminal_host(user)));
  if (!is_known) return make_error(HostAnswer::UNAVAILABLE, "the registry lacks these users");
  HostAnswer answer;
  if (query.has_get_user()) *answer.add_snapshots() = describe_user(user);
  if (query.has_list_terminals()) list_rows(query.user(), query.list_terminals(), answer);
  if (query.has_find_name()) {
    for (const UserId owner : table.get_rows().find_users(query.find_name().name()))
      *answer.add_snapshots() = describe_user(owner);
  }
  return answer;
}

HostAnswer QueryService::read_history(const wire::RevisionInterval& interval) const {
  const auto versions = environment_.table.get_history().list_versions(interval.after_revision(),
                                                                       interval.before_revision());
  HostAnswer answer;
  answer.set_omits_changes(!versions);
  if (!versions) return answer;
  for (const std::string_view bytes : std::views::take(*versions, customer::max_history_count)) {
    wire::Customer row;
    row.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
    *answer.add_snapshots() = customer::describe_row(row, environment_.cluster_clock.get_time());
  }
  return answer;
}

void QueryService::list_rows(std::uint32_t first_user, const wire::TerminalListing& listing,
                             HostAnswer& answer) const {
  for (const std::uint32_t user : listing.users())
    *answer.add_snapshots() = describe_user(to_id<UserId>(user));
  if (!listing.users().empty()) return;
  const Network& network = environment_.network;
  const customer::CustomerRows& rows = environment_.table.get_rows();
  const std::uint32_t end_user =
      network.get_first_user(to_index(network.get_terminal_host(to_id<UserId>(first_user))) + 1);
  const int max_count = std::min<std::int64_t>(listing.max_count(), max_terminals_per_query);
  std::optional<UserId> user = rows.find_next_user(first_user, end_user);
  for (int count = 0;
       user && count < max_filtered_rows_per_page && answer.snapshots_size() < max_count;
       ++count, user = rows.find_next_user(to_index(*user) + 1, end_user)) {
    wire::UserSnapshot snapshot = describe_user(*user);
    if (snapshot.state() != customer::deleted_state && customer::matches_filters(snapshot, listing))
      *answer.add_snapshots() = std::move(snapshot);
  }
  answer.mutable_page()->set_next_user(user ? to_index(*user) : end_user);
}

}  // namespace skylease::registry
