// The routes about the caller's token and the run as a whole.
#include <fmt/format.h>

#include "api/fleet_token.hpp"
#include "api/query_reader.hpp"
#include "api/request_body.hpp"
#include "api/routes.hpp"
#include "api/run_verdict.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::api {
namespace {

constexpr std::int64_t seconds_per_day = 86'400;
constexpr std::int64_t default_lifetime_s = 30 * seconds_per_day;
constexpr double max_lifetime_s = 366 * seconds_per_day;

HttpResponse describe_session(const ClusterView& view, bool has_verdict,
                              const RouteRequest& request) {
  constexpr std::array access_names = {"full", "read_only", "fleet"};
  const auto time = std::chrono::floor<std::chrono::seconds>(view.get_control().get_time());
  return make_json_response({{"access", access_names[to_index(request.permission.access)]},
                             {"fleet", encode_optional(request.permission.fleet)},
                             {"time", format_utc_time(view.get_network().start + time)},
                             {"has_verdict", has_verdict && !request.permission.is_fleet()}});
}

HttpResponse issue_fleet_token(const TokenStore& tokens, const RouteRequest& request) {
  const toml::table keys = parse_request_body(request.body, {});
  const input::TableReader body(keys, "", {});
  body.check_keys({"lifetime_s"});
  const auto expiry =
      std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now()) +
      std::chrono::seconds(
          body.read_integer("lifetime_s", {1, max_lifetime_s}).value_or(default_lifetime_s));
  const Token signer = tokens.get_token(Access::read_only);
  return make_json_response({{"token", make_fleet_token(signer, request.get_fleet(), expiry)},
                             {"expiry", format_utc_time(expiry)}},
                            HttpStatus::created);
}

HttpResponse get_verdict(RunVerdict* verdict, const RouteRequest& request) {
  const std::string state = QueryReader(request).read_choice("after", {"running", "checking"});
  if (!verdict) {
    throw HttpError(HttpStatus::conflict,
                    "a cluster that keeps running has no final verdict; use `skylease check`");
  }
  return make_json_response(verdict->wait_for_change(state));
}

}  // namespace

void add_session_routes(Router& router, ClusterView& view, const TokenStore& tokens,
                        RunVerdict* verdict) {
  router.add_route("GET", "/v1/session",
                   std::bind_front(describe_session, std::cref(view), verdict != nullptr),
                   {.permits_fleet_tokens = true});
  router.add_route("POST", "/v1/fleets/{fleet}/tokens",
                   std::bind_front(issue_fleet_token, std::cref(tokens)));
  router.add_route("GET", "/v1/verdict", std::bind_front(get_verdict, verdict),
                   {.query_parameters = {"after"}});
}

}  // namespace skylease::api
