// The routes that list terminals and stream their states.
#include <boost/unordered/unordered_flat_set.hpp>

#include "api/query_reader.hpp"
#include "api/routes.hpp"
#include "api/terminal_changes.hpp"
#include "api/terminal_stream.hpp"
#include "core/errors.hpp"
#include "terminal_host/terminal_states.hpp"

namespace skylease::api {
namespace {

constexpr std::uint32_t default_page_size = 1000;
constexpr std::uint32_t max_page_size = 10'000;
constexpr Duration user_poll_interval = 50ms;
constexpr Duration fleet_poll_interval = 100ms;

/// Appends at most `limit` snapshots from `query.user()` on. Returns where the next page starts,
/// or nothing after the last host.
std::optional<std::uint32_t> read_page(ClusterView& view, wire::HostQuery query,
                                       std::uint32_t limit,
                                       std::vector<wire::UserSnapshot>& snapshots) {
  const auto get_host = [&](std::uint32_t user) {
    return view.get_network().get_terminal_host(to_id<UserId>(user));
  };
  for (const std::uint32_t host_user : view.list_external_host_users()) {
    query.set_user(std::max(query.user(), host_user));
    while (get_host(query.user()) == get_host(host_user)) {
      if (snapshots.size() == limit) return query.user();
      query.mutable_list_terminals()->set_max_count(
          std::min<std::size_t>(limit - snapshots.size(), max_terminals_per_query));
      const wire::HostAnswer answer = read_terminals(view, query);
      snapshots.insert(snapshots.end(), answer.snapshots().begin(), answer.snapshots().end());
      query.set_user(answer.page().next_user());
    }
  }
  return std::nullopt;
}

HttpResponse list_terminals(ClusterView& view, const RouteRequest& request) {
  const QueryReader parameters(request);
  std::vector<wire::UserSnapshot> snapshots;
  std::optional<std::uint32_t> next_user;
  if (const std::string name = parameters.read_string("name"); !name.empty()) {
    if (request.query_parameters.size() > 1)
      throw InputError("query parameter name cannot be combined with another");
    snapshots = find_named_terminals(view, {&name, 1});
  } else {
    wire::HostQuery query;
    query.set_user(
        parameters.read_integer("first_user", 0, view.get_network().get_end_user()).value_or(0));
    query.mutable_list_terminals()->set_fleet(parameters.read_string("fleet"));
    query.mutable_list_terminals()->set_state(parameters.read_choice(
        "admission",
        {"inactive", "requesting", "refused", "admitted", "suspended", "released", "changing"}));
    next_user = read_page(
        view, query, parameters.read_integer("limit", 1, max_page_size).value_or(default_page_size),
        snapshots);
  }
  Json terminals = Json::array();
  for (const wire::UserSnapshot& snapshot : snapshots)
    terminals.push_back(describe_terminal(view, snapshot));
  return make_json_response(
      {{"terminals", std::move(terminals)}, {"next_user", next_user ? Json(*next_user) : Json()}});
}

/// Returns the current state of one user, then every sampled change.
class UserPoller {
 public:
  UserPoller(ClusterView& view, const RouteRequest& request) : view_(view) {
    query_.set_user(request.get_index("user", view.get_network().get_end_user()));
    query_.set_watch_after_us(Time::min().count());
  }

  PollResult operator()() {
    const wire::HostAnswer answer = read_terminals(view_, query_);
    if (query_.watch_after_us() == Time::min().count()) {
      if (const auto error = find_missing_terminal_error(answer.snapshots(0)))
        throw HttpError(*error);
    }
    if (!answer.snapshots().empty())
      query_.set_watch_after_us(answer.snapshots().rbegin()->time_us());
    return {answer.snapshots(), user_poll_interval};
  }

 private:
  ClusterView& view_;
  wire::HostQuery query_;
};

/// Scans each host repeatedly for the terminals that changed since its previous scan began. A call
/// reads one page from each host.
class FleetPoller {
 public:
  FleetPoller(ClusterView& view, const RouteRequest& request) : view_(view) {
    const QueryReader parameters(request);
    wire::HostQuery query;
    wire::TerminalListing& listing = *query.mutable_list_terminals();
    listing.set_max_count(max_terminals_per_query);
    listing.set_fleet(parameters.read_string("fleet"));
    listing.set_includes_link_changes(parameters.read_choice("links", {"true", "false"}) == "true");
    for (const std::uint32_t host_user : view.list_external_host_users()) {
      query.set_user(host_user);
      scans_.push_back({query, host_user});
    }
  }

  PollResult operator()() {
    PollResult result{.next_poll_delay = fleet_poll_interval};
    const Network& network = view_.get_network();
    for (Scan& scan : scans_) {
      const wire::HostAnswer answer = read_terminals(view_, scan.query);
      for (const wire::UserSnapshot& snapshot : answer.snapshots()) {
        if (update_membership(snapshot, scan.query.list_terminals().fleet()))
          *result.snapshots.Add() = snapshot;
      }
      if (scan.query.user() == scan.first_user)
        scan.start_change_number = answer.page().change_number();
      scan.query.set_user(answer.page().next_user());
      if (network.get_terminal_host(to_id<UserId>(scan.query.user())) ==
          network.get_terminal_host(to_id<UserId>(scan.first_user))) {
        result.next_poll_delay = {};
      } else {
        scan.query.set_user(scan.first_user);
        scan.query.mutable_list_terminals()->set_changed_after(scan.start_change_number);
      }
    }
    return result;
  }

 private:
  struct Scan {
    wire::HostQuery query;  ///< For the next page.
    std::uint32_t first_user = 0;
    std::int64_t start_change_number = 0;
  };

  /// Returns whether the terminal is a member of `fleet`, or was one until this snapshot.
  bool update_membership(const wire::UserSnapshot& snapshot, const std::string& fleet) {
    if (snapshot.state() == terminal_host::deleted_state ||
        (!fleet.empty() && fleet != snapshot.fleet())) {
      return members_.erase(snapshot.user()) > 0;
    }
    members_.insert(snapshot.user());
    return true;
  }

  ClusterView& view_;
  std::vector<Scan> scans_;
  boost::unordered_flat_set<std::uint32_t> members_;
};

template <typename Poller>
HttpResponse open_stream(ClusterView& view, const std::shared_ptr<StreamSemaphore>& semaphore,
                         const RouteRequest& request) {
  const auto stream = std::make_shared<TerminalStream>(view, *semaphore, Poller(view, request));
  return {.content_type = "application/x-ndjson",
          .read_chunk = std::bind_front(&TerminalStream::read_chunk, stream)};
}

}  // namespace

void add_listing_routes(Router& router, ClusterView& view) {
  const auto semaphore = std::make_shared<StreamSemaphore>(max_stream_count);
  router.add_route("GET", "/v1/terminals", std::bind_front(list_terminals, std::ref(view)),
                   {.query_parameters = {"name", "fleet", "admission", "first_user", "limit"}});
  router.add_route("GET", "/v1/terminals/{user}/grants",
                   std::bind_front(open_stream<UserPoller>, std::ref(view), semaphore));
  router.add_route("GET", "/v1/events",
                   std::bind_front(open_stream<FleetPoller>, std::ref(view), semaphore),
                   {.query_parameters = {"fleet", "links"}});
}

}  // namespace skylease::api
