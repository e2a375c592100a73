#include "api/terminal_changes.hpp"

#include <fmt/format.h>

#include <future>
#include <thread>

#include "api/terminal_stream.hpp"
#include "core/errors.hpp"

namespace skylease::api {
namespace {

constexpr Duration retry_interval = epoch_duration / 2;
/// With a host's query timeout, this is below the Python client's default timeout.
constexpr Duration retry_timeout = 5s;
/// Longer than a host waits for a region that commits no copy. Only a backlog of copies exceeds it.
constexpr Duration copy_timeout = 15s;
constexpr const char* copy_timeout_message =
    "the change has taken effect, but no region has committed its copy within 15 s";
constexpr const char* recovery_message =
    "a terminal host has restarted, and must read a region that has no leader for a newer state; "
    "the terminal is unchanged, so send the request again";

/// Indexes into the changes of one request.
using Indexes = std::vector<std::size_t>;

template <typename Element>
std::vector<std::span<Element>> split_into_queries(std::span<Element> elements) {
  std::vector<std::span<Element>> parts;
  for (; !elements.empty(); elements = elements.subspan(parts.back().size())) {
    parts.push_back(
        elements.first(std::min<std::size_t>(elements.size(), max_terminals_per_query)));
  }
  return parts;
}

bool is_creation(const wire::TerminalChange& change) {
  return !change.commands().empty() && change.commands(0).has_create_terminal();
}

/// Returns the index of the change that assigns each name. Rejects repeated names and users.
std::map<std::string, std::size_t> index_names(const std::vector<wire::TerminalChange>& changes) {
  std::map<std::string, std::size_t> indexes;
  std::set<std::uint32_t> users;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const wire::TerminalChange& change = changes[index];
    if (!is_creation(change) && !users.insert(change.user()).second) {
      throw InputError(
          fmt::format("terminals[{}].user = {}: occurs twice in the batch", index, change.user()));
    }
    for (const wire::HostQuery& command : change.commands()) {
      if (command.set_name().empty() || indexes.emplace(command.set_name(), index).second) continue;
      throw InputError(fmt::format("terminals[{}].name = \"{}\": occurs twice in the batch", index,
                                   command.set_name()));
    }
  }
  return indexes;
}

ChangeResult to_result(const wire::TerminalChange& change, const wire::HostAnswer& answer) {
  if (answer.is_throttled()) {
    return HttpError(HttpStatus::too_many_requests,
                     fmt::format("the terminal's host throttled the change for {} s; the "
                                 "terminal is unchanged, so send it again",
                                 retry_timeout / 1s));
  }
  if (answer.awaits_recovery()) return HttpError(HttpStatus::unavailable, recovery_message);
  if (answer.conflict().empty() && !change.commands().empty()) return answer.snapshots(0);
  if (const auto error = find_missing_terminal_error(answer.snapshots(0))) return *error;
  if (!answer.conflict().empty()) return HttpError(HttpStatus::conflict, answer.conflict());
  return answer.snapshots(0);
}

/// Calls `try_read` until it returns true. Throws if a host still awaits its recovery.
void retry_read(const std::function<bool()>& try_read) {
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  while (!try_read()) {
    if (std::chrono::steady_clock::now() >= deadline)
      throw runtime::UnavailableError(recovery_message);
    std::this_thread::sleep_for(retry_interval);
  }
}

/// Its functions can run concurrently for disjoint indexes.
struct ChangeSender {
  /// Sends changes of one host, or creations of one population.
  void send_changes(Indexes pending) {
    try {
      const wire::TerminalChange& first = changes[pending.front()];
      if (is_creation(first))
        return create_terminals(first.commands(0).create_terminal().population_index(), pending);
      update_terminals(pending);
      if (!pending.empty()) retry_updates(pending);
    } catch (const runtime::UnavailableError& error) {
      fail_changes(pending, HttpError(HttpStatus::unavailable, error.what()));
    }
  }

  /// Waits until the regions have the applied ones of the changes, so that those survive the loss
  /// of this machine.
  void wait_for_copies(const Indexes& indexes) {
    std::map<TerminalHostId, std::pair<wire::HostQuery, Indexes>> queries;
    for (const std::size_t index : indexes) {
      const auto* const snapshot = std::get_if<wire::UserSnapshot>(&results[index]);
      if (snapshot == nullptr || !copy_revisions[index]) continue;
      auto& [query, host_indexes] =
          queries[view.get_network().get_terminal_host(to_id<UserId>(snapshot->user()))];
      query.set_user(snapshot->user());
      wire::TerminalCopy& copy = *query.mutable_wait_for_copies()->add_copies();
      copy.set_user(snapshot->user());
      copy.set_revision(*copy_revisions[index]);
      host_indexes.push_back(index);
    }
    const auto deadline = std::chrono::steady_clock::now() + copy_timeout;
    for (const auto& [query, host_indexes] : queries | std::views::values) {
      try {
        while (view.query_host(query).has_pending_copies()) {
          if (std::chrono::steady_clock::now() >= deadline)
            throw runtime::UnavailableError(copy_timeout_message);
        }
      } catch (const runtime::UnavailableError& error) {
        fail_changes(host_indexes, HttpError(HttpStatus::unavailable, error.what()));
      }
    }
  }

  void set_result(std::size_t index, const wire::HostAnswer& answer) {
    results[index] = to_result(changes[index], answer);
    if (answer.has_copy_revision()) copy_revisions[index] = answer.copy_revision();
  }

  /// Leaves those in `pending` that the host did not accept yet, with their errors in `results`.
  void update_terminals(Indexes& pending) {
    const wire::HostAnswer answer =
        view.query_host(make_query(changes[pending.front()].user(), pending));
    auto result = answer.results().begin();
    for (const std::size_t index : std::exchange(pending, {})) {
      if (result->is_throttled() || result->awaits_recovery()) pending.push_back(index);
      set_result(index, *result);
      ++result;
    }
  }

  /// One caller at a time retries a host's throttled changes, so that its load does not grow with
  /// the waiting changes. Those that wait for the recovery must not delay them.
  void retry_updates(Indexes& pending) {
    using Clock = std::chrono::steady_clock;
    const auto deadline = Clock::now() + retry_timeout;
    const auto is_throttled = [&](std::size_t index) {
      return std::get<HttpError>(results[index]).get_status() == HttpStatus::too_many_requests;
    };
    const TerminalHostId host =
        view.get_network().get_terminal_host(to_id<UserId>(changes[pending.front()].user()));
    std::unique_lock lock(retry_mutexes.get_mutex(host), std::defer_lock);
    for (auto retry_time = Clock::now(); !pending.empty();) {
      if (std::ranges::any_of(pending, is_throttled) != lock.owns_lock())
        lock.owns_lock() ? lock.unlock() : lock.lock();
      if (Clock::now() >= deadline) return;
      std::this_thread::sleep_until(retry_time);
      retry_time = Clock::now() + retry_interval;
      update_terminals(pending);
    }
  }

  void fail_changes(const Indexes& indexes, const HttpError& error) {
    for (const std::size_t index : indexes) results[index] = error;
  }

  wire::HostQuery make_query(std::uint32_t host_user, const Indexes& indexes) const {
    wire::HostQuery query;
    query.set_user(host_user);
    for (const std::size_t index : indexes)
      *query.mutable_change_terminals()->add_changes() = changes[index];
    return query;
  }

  void create_terminals(std::uint32_t population_index, Indexes& pending) {
    const std::vector<PopulationSpec>& populations = view.get_deployment().scenario.populations;
    bool has_skipped_host = false;
    if (population_index == default_population_index) {
      population_index =
          std::ranges::find_if(populations, &PopulationSpec::external) - populations.begin();
      if (view.get_network().customer_host_count > 0) {
        has_skipped_host |= !create_in_population(population_index, pending);
        population_index = populations.size() - 1;
      }
    }
    has_skipped_host |= !create_in_population(population_index, pending);
    if (has_skipped_host) {
      throw runtime::UnavailableError(
          "no terminal host with a free identifier is available; a host issues none while it "
          "cannot write terminals.log, or after a restart until every region has a leader");
    }
    const Population& population = view.get_deployment().world.get_populations()[population_index];
    fail_changes(pending,
                 HttpError(HttpStatus::conflict,
                           fmt::format("all {} identifiers of population \"{}\" are used or on "
                                       "other machines; --customer-hosts adds identifiers",
                                       population.get_end_user() - population.first_user,
                                       population.spec.name)));
  }

  /// Fills the hosts of a pool in order, and the customer hosts evenly. Returns false if a host is
  /// unavailable.
  bool create_in_population(std::uint32_t population_index, Indexes& pending) {
    const Population& population = view.get_deployment().world.get_populations()[population_index];
    std::vector<std::uint32_t> ranges;
    const auto hosts = view.list_local_hosts(population_index);
    for (const NodeAddress host : hosts) {
      if (!view.get_control().can_create_terminals(host)) continue;
      ranges.push_back(
          std::max(view.get_network().get_first_user(host.index), population.first_user));
    }
    if (population.spec.customer_host_count > 0) issued_users.sort_ranges(ranges);
    bool are_hosts_available = ranges.size() == hosts.size();
    for (const std::uint32_t range : ranges) {
      if (!pending.empty())
        are_hosts_available &= create_in_range(population_index, range, pending);
    }
    return are_hosts_available;
  }

  /// Leaves those in `pending` for which the range has no identifier. Returns false if its host
  /// cannot write.
  bool create_in_range(std::uint32_t population_index, std::uint32_t range, Indexes& pending) {
    wire::HostQuery query = make_query(range, pending);
    const std::uint32_t min_user = issued_users.get_next_user(range);
    for (wire::TerminalChange& change : *query.mutable_change_terminals()->mutable_changes()) {
      wire::TerminalCreation& creation = *change.mutable_commands(0)->mutable_create_terminal();
      creation.set_population_index(population_index);
      creation.set_min_user(min_user);
    }
    const wire::HostAnswer answer = view.query_host(query);
    const int created_count = static_cast<int>(
        std::ranges::count(answer.results(), 1, &wire::HostAnswer::snapshots_size));
    if (created_count == 0) return !answer.results(0).is_disk_failing();
    issued_users.record_user(range, answer.results(created_count - 1).snapshots(0).user());
    for (int index = 0; index < created_count; ++index)
      set_result(pending[index], answer.results(index));
    pending.erase(pending.begin(), pending.begin() + created_count);
    return true;
  }

  ClusterView& view;
  IssuedUsers& issued_users;
  HostMutexes& retry_mutexes;
  const std::vector<wire::TerminalChange>& changes;
  std::vector<ChangeResult> results = std::vector<ChangeResult>(changes.size());
  std::vector<std::optional<std::int64_t>> copy_revisions =
      std::vector<std::optional<std::int64_t>>(changes.size());
};

}  // namespace

wire::HostAnswer read_terminals(ClusterView& view, const wire::HostQuery& query) {
  wire::HostAnswer answer;
  retry_read([&] {
    answer = view.query_host(query);
    return !answer.awaits_recovery();
  });
  return answer;
}

std::vector<wire::UserSnapshot> find_named_terminals(ClusterView& view,
                                                     std::span<const std::string> names) {
  std::vector<wire::UserSnapshot> snapshots;
  retry_read([&] {
    snapshots.clear();
    bool awaits_recovery = false;
    for (const std::span<const std::string> part : split_into_queries(names)) {
      wire::HostQuery query;
      query.mutable_find_names()->mutable_names()->Add(part.begin(), part.end());
      for (const std::uint32_t host_user : view.list_external_host_users()) {
        query.set_user(host_user);
        const wire::HostAnswer answer = view.query_host(query);
        awaits_recovery |= answer.awaits_recovery();
        snapshots.insert(snapshots.end(), answer.snapshots().begin(), answer.snapshots().end());
      }
    }
    return !awaits_recovery || snapshots.size() == names.size();
  });
  return snapshots;
}

std::vector<ChangeResult> apply_changes(ClusterView& view, TerminalRegistry& registry,
                                        const std::vector<wire::TerminalChange>& changes) {
  ChangeSender sender{view, registry.issued_users, registry.retry_mutexes, changes};
  const std::map<std::string, std::size_t> name_indexes = index_names(changes);
  std::vector<std::string> names;
  names.reserve(name_indexes.size());
  for (const auto& [name, index] : name_indexes) names.push_back(name);
  const NameLocks::Guard guard(registry.name_locks, names);
  for (const wire::UserSnapshot& owner : find_named_terminals(view, names)) {
    const std::size_t index = name_indexes.at(owner.name());
    if (!is_creation(changes[index]) && changes[index].user() == owner.user()) continue;
    sender.results[index] = HttpError(
        HttpStatus::conflict,
        fmt::format("name = \"{}\": user {} already has this name", owner.name(), owner.user()));
  }

  std::map<std::pair<bool, std::uint32_t>, Indexes> groups;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    if (std::holds_alternative<HttpError>(sender.results[index])) continue;
    const wire::TerminalChange& change = changes[index];
    const std::uint32_t population_or_host =
        is_creation(change)
            ? change.commands(0).create_terminal().population_index()
            : to_index(view.get_network().get_terminal_host(to_id<UserId>(change.user())));
    groups[{is_creation(change), population_or_host}].push_back(index);
  }
  // Concurrent queries share the disk writes of a host, and wait for a silent host only once.
  std::vector<std::future<void>> completions;
  for (const auto& [key, indexes] : groups) {
    for (const std::span<const std::size_t> part : split_into_queries(std::span(indexes))) {
      completions.push_back(
          std::async(completions.empty() ? std::launch::deferred : std::launch::async,
                     [&sender, part = Indexes(part.begin(), part.end())] {
                       sender.send_changes(part);
                       sender.wait_for_copies(part);
                     }));
    }
  }
  for (std::future<void>& completion : completions) completion.get();
  return std::move(sender.results);
}

}  // namespace skylease::api
