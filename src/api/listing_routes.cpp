// The routes that list terminals and stream their states.
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <future>

#include "api/event_stream.hpp"
#include "api/query_reader.hpp"
#include "api/routes.hpp"
#include "api/terminal_stream.hpp"
#include "api/user_poller.hpp"
#include "core/errors.hpp"
#include "customer/snapshots.hpp"
#include "customer/terminal_states.hpp"
#include "customer/wire_terms.hpp"

namespace skylease::api {
namespace {

constexpr std::uint32_t default_page_size = 1000;
constexpr std::uint32_t max_page_size = 10'000;
/// The concurrent queries of one page.
constexpr int max_range_count = 8;
/// A page ends early if its queries take this long, or the forecasts for its minimums do.
constexpr Duration max_page_duration = 2s;
constexpr Duration fleet_poll_interval = 100ms;
/// Between two scans of a silent host's terminals in the registry, which lists no changes.
constexpr Duration silent_scan_interval = 1s;
/// Exceeds the time within which the read leases of all hosts end once the registry has stopped.
constexpr Duration max_unmarked_duration = 1s;

/// Sends `query`, and at the same time up to `count - 1` more for the users that follow on its host
/// if none is filtered out or deleted. Each starts `max_count` users after the previous one.
std::vector<wire::HostAnswer> query_ranges(ClusterView& view, wire::HostQuery query, int count) {
  const Network& network = view.get_network();
  const std::uint32_t end_user =
      network.get_first_user(to_index(network.get_terminal_host(to_id<UserId>(query.user()))) + 1);
  std::vector<std::future<wire::HostAnswer>> futures;
  for (; std::ssize(futures) < count && query.user() < end_user;
       query.set_user(query.user() + query.list_terminals().max_count())) {
    futures.push_back(std::async(futures.empty() ? std::launch::deferred : std::launch::async,
                                 &ClusterView::query_host, &view, query));
  }
  std::vector<wire::HostAnswer> answers;
  answers.reserve(futures.size());
  for (auto& future : futures) answers.push_back(future.get());
  return answers;
}

/// Merges at most `limit` snapshots from `query.user()` on into `page`. Returns where the next page
/// starts, or nothing after the last host.
std::optional<std::uint32_t> read_page(ClusterView& view, wire::HostQuery query, int limit,
                                       wire::HostAnswer& page) {
  const auto get_host = [&](std::uint32_t user) {
    return view.get_network().get_terminal_host(to_id<UserId>(user));
  };
  bool is_dense = query.list_terminals().fleet().empty() &&
                  query.list_terminals().state().empty() && query.list_terminals().search().empty();
  const Time deadline = view.get_control().get_time() + max_page_duration;
  for (const std::uint32_t host_user : view.list_external_host_users()) {
    query.set_user(std::max(query.user(), host_user));
    while (get_host(query.user()) == get_host(host_user)) {
      const int free_count = limit - page.snapshots_size();
      if (free_count == 0 || view.get_control().get_time() >= deadline) return query.user();
      const int max_count = std::min(free_count, max_terminals_per_query);
      query.mutable_list_terminals()->set_max_count(max_count);
      std::uint32_t range_start = query.user();
      for (wire::HostAnswer& answer : query_ranges(
               view, query, is_dense ? std::min(free_count / max_count, max_range_count) : 1)) {
        // An answer with large rows ends early, and leaves a gap before the next range.
        if (std::exchange(range_start, range_start + max_count) > query.user()) break;
        auto& snapshots = *answer.mutable_snapshots();
        is_dense = snapshots.size() == max_count;
        snapshots.erase(snapshots.begin(), std::ranges::lower_bound(snapshots, query.user(), {},
                                                                    &wire::UserSnapshot::user));
        page.MergeFrom(answer);
        query.set_user(std::max(query.user(), answer.page().next_user()));
      }
    }
  }
  return std::nullopt;
}

wire::HostAnswer find_name(ClusterView& view, const std::string& name) {
  wire::HostQuery query;
  query.mutable_find_name()->set_name(name);
  for (const std::uint32_t user : view.list_external_host_users()) {
    query.mutable_find_name()->add_hosts(
        to_index(view.get_network().get_terminal_host(to_id<UserId>(user))));
  }
  return query.find_name().hosts().empty() ? wire::HostAnswer() : view.query_host(query);
}

HttpResponse list_terminals(ClusterView& view, const RouteRequest& request) {
  const QueryReader parameters(request);
  wire::HostAnswer page;
  std::optional<std::uint32_t> next_user;
  wire::TerminalListing filters;
  filters.set_fleet(request.select_fleet(parameters.read_string("fleet")));
  filters.set_search(parameters.read_string("search"));
  const std::string name = parameters.read_string("name");
  const bool is_paged = name.empty();
  if (!is_paged) {
    if (request.query_parameters.size() > 1)
      throw InputError("query parameter name cannot be combined with another");
    page = find_name(view, name);
  } else {
    wire::HostQuery query;
    query.set_user(
        parameters.read_integer("first_user", 0, view.get_network().get_end_user()).value_or(0));
    *query.mutable_list_terminals() = filters;
    query.mutable_list_terminals()->set_state(parameters.read_choice(
        "admission",
        {"inactive", "requesting", "refused", "admitted", "suspended", "released", "changing"}));
    next_user = read_page(
        view, query, parameters.read_integer("limit", 1, max_page_size).value_or(default_page_size),
        page);
  }
  Json terminals = Json::array();
  const Time deadline = view.get_control().get_time() + max_page_duration;
  std::set<std::string_view> names;
  for (const wire::UserSnapshot& snapshot : page.snapshots()) {
    // A lookup of a name has no filter, and a host of an earlier release ignores `search`.
    if (!customer::matches_filters(snapshot, filters)) continue;
    // The queries of a page are answered at different times, between which a name can move.
    const bool repeats_name = !snapshot.name().empty() && !names.insert(snapshot.name()).second;
    if (is_paged && !terminals.empty() &&
        (repeats_name || view.get_control().get_time() >= deadline)) {
      next_user = snapshot.user();
      break;
    }
    terminals.push_back(describe_terminal(view, snapshot));
  }
  return make_json_response({{"terminals", std::move(terminals)},
                             {"next_user", next_user ? Json(*next_user) : Json()},
                             {"is_stale", page.is_stale()},
                             {"is_host_silent", page.is_host_silent()}});
}

/// Scans each host repeatedly for the terminals that changed since its previous scan began. A call
/// reads one page from each host. While a host is silent, the registry lists all of its terminals.
/// So does the host whenever it becomes stale or current, which marks each terminal.
class FleetPoller {
 public:
  FleetPoller(ClusterView& view, const RouteRequest& request)
      : view_(view), permission_(request.permission) {
    const QueryReader parameters(request);
    wire::HostQuery query;
    wire::TerminalListing& listing = *query.mutable_list_terminals();
    listing.set_max_count(max_terminals_per_query);
    listing.set_fleet(request.select_fleet(parameters.read_string("fleet")));
    listing.set_includes_link_changes(parameters.read_choice("links", {"true", "false"}) == "true");
    for (const std::uint32_t host_user : view.list_external_host_users()) {
      query.set_user(host_user);
      scans_.push_back({query, host_user});
    }
  }

  PollResult operator()() {
    PollResult result{.next_poll_delay = fleet_poll_interval};
    for (Scan& scan : scans_) {
      if (view_.get_control().get_time() >= scan.next_time) read_next_page(scan, result);
    }
    reject_unmarked_staleness();
    // To a fleet's token, a terminal that has left the fleet is deleted.
    for (wire::UserSnapshot& snapshot : result.snapshots) {
      if (permission_.can_read_fleet(snapshot.fleet())) continue;
      const bool is_stale = snapshot.is_stale() && !snapshot.has_radio_decision();
      snapshot = customer::describe_absent_user(snapshot.user(), Time(snapshot.time_us()));
      snapshot.set_is_stale(is_stale);
      snapshot.set_state(customer::deleted_state);
      *snapshot.mutable_terms() = customer::to_wire_terms({});
    }
    return result;
  }

 private:
  struct Member {
    std::uint64_t scan_number = 0;  ///< Of the last scan that listed it.
    std::size_t silent_hash = 0;    ///< Of its last state, if that was from the registry.
  };

  /// The instance of a host that has answered.
  struct Source {
    Assignment assignment = 0;
    bool is_stale = false;

    bool operator==(const Source&) const = default;
  };

  struct Scan {
    wire::HostQuery query;  ///< For the next page.
    std::uint32_t first_user = 0;
    std::int64_t start_change_number = 0;  ///< 0 after a page from the registry.
    std::optional<Source> source;          ///< Absent after a page from the registry.
    std::uint64_t number = 0;
    Time next_time = Time::min();
    boost::unordered_flat_map<std::uint32_t, Member> members;
    std::vector<std::uint32_t> unlisted_users;  ///< The members that remain to be read.
  };

  static void restart_scan(Scan& scan, std::int64_t changed_after) {
    scan.query.set_user(scan.first_user);
    scan.query.mutable_list_terminals()->set_changed_after(changed_after);
    ++scan.number;
  }

  wire::HostAnswer query_page(Scan& scan) try {
    return view_.query_host(scan.query);
  } catch (const runtime::UnavailableError&) {
    if (scan.query.list_terminals().changed_after() == 0) throw;
    restart_scan(scan, 0);
    return view_.query_host(scan.query);
  }

  void read_next_page(Scan& scan, PollResult& result) {
    if (!scan.unlisted_users.empty()) return read_unlisted_members(scan, result);
    const wire::HostAnswer answer = query_page(scan);
    // The change numbers of two instances of a host are not comparable.
    const Source source{answer.assignment(), answer.is_stale()};
    if (answer.is_host_silent()) {
      scan.source.reset();
    } else if (std::exchange(scan.source, source).value_or(source) != source) {
      result.next_poll_delay = {};
      return restart_scan(scan, 0);
    }
    for (const wire::UserSnapshot& snapshot : answer.snapshots()) {
      if (update_member(scan, snapshot, answer.is_host_silent()))
        *result.snapshots.Add() = snapshot;
    }
    if (scan.query.user() == scan.first_user || answer.is_host_silent())
      scan.start_change_number = answer.page().change_number();
    scan.query.set_user(answer.page().next_user());
    const Network& network = view_.get_network();
    if (network.get_terminal_host(to_id<UserId>(scan.query.user())) ==
        network.get_terminal_host(to_id<UserId>(scan.first_user))) {
      result.next_poll_delay = {};
      return;
    }
    if (scan.query.list_terminals().changed_after() == 0) {
      for (const auto& [user, member] : scan.members) {
        if (member.scan_number != scan.number) scan.unlisted_users.push_back(user);
      }
    }
    finish_scan(scan, result);
  }

  void finish_scan(Scan& scan, PollResult& result) {
    if (!scan.unlisted_users.empty()) {
      result.next_poll_delay = {};
      return;
    }
    if (!scan.source) scan.next_time = view_.get_control().get_time() + silent_scan_interval;
    restart_scan(scan, scan.start_change_number);
  }

  /// A scan of all terminals omits those that were deleted or have left the fleet.
  void read_unlisted_members(Scan& scan, PollResult& result) {
    wire::HostQuery query;
    query.set_user(scan.first_user);
    auto& users = *query.mutable_list_terminals()->mutable_users();
    for (; !scan.unlisted_users.empty() && users.size() < max_terminals_per_query;
         scan.unlisted_users.pop_back()) {
      users.Add(scan.unlisted_users.back());
    }
    const wire::HostAnswer answer = view_.query_host(query);
    if (answer.has_page()) {
      throw runtime::UnavailableError(
          "a node of an earlier release cannot list the deleted terminals; open a new stream");
    }
    for (const wire::UserSnapshot& snapshot : answer.snapshots()) {
      if (answer.is_stale() && snapshot.state() == customer::absent_state)
        throw runtime::UnavailableError(customer::stale_absence_message);
      if (update_member(scan, snapshot, /*is_from_registry=*/false))
        *result.snapshots.Add() = snapshot;
    }
    if (answer.is_stale() || answer.is_host_silent()) scan.start_change_number = 0;
    finish_scan(scan, result);
  }

  /// Ends a stream that can lack changes, if it has no terminal whose state could say so.
  void reject_unmarked_staleness() {
    bool is_stale = false;
    bool is_marked = false;
    for (const Scan& scan : scans_) {
      if (!scan.source || !scan.source->is_stale) continue;
      is_stale |= scan.query.list_terminals().changed_after() > 0;
      is_marked |= !scan.members.empty();
    }
    const Time now = view_.get_control().get_time();
    unmarked_deadline_ = is_stale && !is_marked
                             ? std::min(unmarked_deadline_, now + max_unmarked_duration)
                             : infinite_time;
    if (now >= unmarked_deadline_) throw runtime::UnavailableError(customer::stale_absence_message);
  }

  /// Returns whether the stream needs `snapshot`: that of a member of the fleet, or of a terminal
  /// that was one until now.
  static bool update_member(Scan& scan, const wire::UserSnapshot& snapshot, bool is_from_registry) {
    const std::string& fleet = scan.query.list_terminals().fleet();
    if (snapshot.state() == customer::deleted_state || snapshot.state() == customer::absent_state ||
        (!fleet.empty() && fleet != snapshot.fleet())) {
      return scan.members.erase(snapshot.user()) > 0;
    }
    // An itinerary moves a terminal without a new revision.
    const std::tuple version(snapshot.revision(), snapshot.position().lat_deg(),
                             snapshot.position().lon_deg());
    const Member member{scan.number, is_from_registry ? boost::hash_value(version) : 0};
    const Member previous = std::exchange(scan.members[snapshot.user()], member);
    return !is_from_registry || previous.silent_hash != member.silent_hash;
  }

  ClusterView& view_;
  Permission permission_;
  std::vector<Scan> scans_;
  Time unmarked_deadline_ = infinite_time;
};

template <typename Poller>
HttpResponse open_stream(ClusterView& view, const RouteRequest& request) {
  return open_event_stream(
      view, request.permission, [&view, poll = Poller(view, request)]() mutable {
        PollResult result = poll();
        EventBatch batch{.next_poll_delay = result.next_poll_delay};
        for (wire::UserSnapshot& snapshot : result.snapshots)
          batch.events.emplace_back(
              std::bind_front(describe_terminal, std::ref(view), std::move(snapshot)));
        return batch;
      });
}

}  // namespace

void add_listing_routes(Router& router, ClusterView& view) {
  router.add_route(
      "GET", "/v1/terminals", std::bind_front(list_terminals, std::ref(view)),
      {.query_parameters = {"name", "fleet", "admission", "search", "first_user", "limit"},
       .permits_fleet_tokens = true,
       .is_bulk_request = [](const HttpRequest& request) {
         return !request.query_parameters.contains("name");
       }});
  router.add_route("GET", "/v1/terminals/{user}/grants",
                   std::bind_front(open_stream<UserPoller>, std::ref(view)),
                   {.permits_fleet_tokens = true});
  router.add_route("GET", "/v1/events", std::bind_front(open_stream<FleetPoller>, std::ref(view)),
                   {.query_parameters = {"fleet", "links"}, .permits_fleet_tokens = true});
}

}  // namespace skylease::api
