// The routes of quotes, the remaining capacity and bookings. See docs/bookings.md.
#include <fmt/format.h>

#include <charconv>

#include "api/itinerary_reader.hpp"
#include "api/query_reader.hpp"
#include "api/request_body.hpp"
#include "api/routes.hpp"
#include "api/terminal_changes.hpp"
#include "api/terminal_stream.hpp"
#include "core/errors.hpp"
#include "core/report.hpp"
#include "customer/bookings.hpp"
#include "customer/snapshots.hpp"
#include "scenario/payload_section.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::api {
namespace {

using input::TableReader;

constexpr Duration capacity_max_age = 2s;
constexpr std::uint32_t default_page_size = 100;
constexpr std::uint32_t max_page_size = 1000;
/// Bounds the time for which one itinerary occupies the forecast: about 4,000 tiles.
constexpr double max_itinerary_area_km2 = 1e7;
constexpr std::size_t id_digit_count = 16;

std::string format_id(std::uint64_t id) { return fmt::format("{:0{}x}", id, id_digit_count); }

std::optional<std::uint64_t> parse_id(std::string_view text) {
  std::uint64_t id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  return id != 0 && text == format_id(id) ? std::optional(id) : std::nullopt;
}

std::uint64_t get_path_id(const RouteRequest& request) {
  if (const auto id = parse_id(request.path_parameters.at("booking"))) return *id;
  throw HttpError(HttpStatus::not_found,
                  fmt::format("booking = {}: expected {} lower-case hexadecimal digits",
                              request.path_parameters.at("booking"), id_digit_count));
}

/// Returns an answer that can be an error. A change needs its `request`.
wire::HostAnswer query_registry(ClusterView& view, wire::BookingQuery query,
                                const HttpRequest* request = nullptr) {
  if (view.get_nodes(Role::api_agent).empty()) {
    throw HttpError(HttpStatus::conflict,
                    "the run has neither --customer-hosts nor a population with external = true");
  }
  wire::HostQuery host_query;
  *host_query.mutable_booking() = std::move(query);
  if (request) set_arrival_instant(*request, host_query);
  try {
    return view.query_agent(host_query);
  } catch (const runtime::UnavailableError& error) {
    return customer::make_error(wire::HostAnswer::OUTCOME_UNKNOWN, error.what());
  }
}

wire::BookingAnswer read_registry(ClusterView& view, wire::BookingQuery query) {
  const wire::HostAnswer answer = query_registry(view, std::move(query));
  if (answer.error() != wire::HostAnswer::NONE)
    throw HttpError(get_error_status(answer), answer.error_message());
  return answer.booking();
}

wire::TerminalTerms read_minimum(const ClusterView& view, const TableReader& body) {
  body.require_keys({"terms"});
  const TableReader table = *body.read_table("terms");
  wire::TerminalTerms terms = read_terms(view.get_network(), table);
  if (terms.min_rate_bps() == 0) table.reject_key("min_rate_bps", "expected a minimum above 0");
  return terms;
}

/// `message` is a `QuoteRequest` or a `Booking`.
void set_losses(const Network& network, double shadowing_db, std::size_t terminal_type_number,
                auto& message) {
  message.set_loss_db(round_up_loss(
      static_cast<float>(shadowing_db + network.get_receive_loss_db(terminal_type_number))));
  message.set_uplink_loss_db(network.get_terminal_type(terminal_type_number).get_uplink_loss_db());
}

wire::Itinerary read_booked_itinerary(const ClusterView& view, const TableReader& body) {
  body.require_keys({"itinerary"});
  wire::Itinerary message = read_itinerary(view, *body.read_table("itinerary"), nullptr);
  const Itinerary itinerary = customer::decode_itinerary(message);
  if (const double end_s = to_seconds(get_epoch_start(itinerary.get_epochs().end));
      end_s <= view.get_time_s()) {
    throw InputError(fmt::format("itinerary: it has ended at {} s, and the time is {:.1f} s", end_s,
                                 view.get_time_s()));
  }
  const std::span waypoints = itinerary.get_waypoints();
  double length_km = 0;
  for (auto end = waypoints.begin() + 1; end != waypoints.end(); ++end)
    length_km += get_surface_distance_km(end[-1].position, end->position);
  const double max_length_km =
      max_itinerary_area_km2 / (2 * itinerary.get_radius_km() + 2 * max_tile_radius_km);
  if (length_km > max_length_km) {
    throw InputError(fmt::format(
        "itinerary: it is {:.0f} km long; expected at most {:.0f} km with radius_km = {}",
        length_km, max_length_km, itinerary.get_radius_km()));
  }
  return message;
}

Json describe_position(const Vec3& position) {
  const auto [lat_deg, lon_deg] = to_lat_lon(position);
  return {{"lat_deg", round_to_microdegree(lat_deg)}, {"lon_deg", round_to_microdegree(lon_deg)}};
}

Json describe_tile(std::uint32_t tile) {
  Json object = {{"tile", tile}};
  object.update(describe_position(get_tile_centre(to_id<TileId>(tile))));
  return object;
}

Json describe_verdict(const ClusterView& view, const wire::Quote& quote) {
  const bool has_bottleneck = quote.bottleneck().kind() != to_index(BottleneckKind::none);
  Json object = {
      {"reason", describe_reason(quote.reason())},
      {"bottleneck",
       has_bottleneck ? describe_bottleneck(view.get_network(), quote.bottleneck()) : Json()}};
  object.update(describe_tile(quote.tile()));
  object["time_s"] =
      quote.fits() ? Json() : Json(to_seconds(get_epoch_start(quote.bottleneck().epoch())));
  return object;
}

HttpResponse post_quote(ClusterView& view, const RouteRequest& request) {
  const toml::table keys = parse_request_body(request.body, {});
  const TableReader body(keys, "", {});
  body.check_keys({"terms", "terminal_type", "shadowing_db", "lat_deg", "lon_deg", "itinerary"});
  wire::BookingQuery query;
  wire::QuoteRequest& quote_request = *query.mutable_quote();
  *quote_request.mutable_terms() = read_minimum(view, body);
  set_losses(view.get_network(),
             body.read_number("shadowing_db", {0, max_shadowing_db}).value_or(max_shadowing_db),
             input::read_terminal_type_number(body, view.get_deployment().scenario).value_or(0),
             quote_request);
  if (body.has_key("itinerary")) {
    body.forbid_keys({"lat_deg", "lon_deg"}, "cannot be combined with itinerary");
    *quote_request.mutable_itinerary() = read_booked_itinerary(view, body);
  } else {
    *quote_request.mutable_position() = read_position(body, nullptr);
  }
  const wire::Quote quote = read_registry(view, std::move(query)).quote();
  Json response = {{"fits", quote.fits()},
                   {"max_count", quote.max_count()},
                   {"highest_rate_bps", quote.max_rate_bps()}};
  response.update(describe_verdict(view, quote));
  return make_json_response(response);
}

HttpResponse get_capacity(ClusterView& view) {
  wire::BookingQuery query;
  query.set_list_areas(true);
  const wire::BookingAnswer answer = read_registry(view, std::move(query));
  Json areas = Json::array();
  for (const wire::AreaCapacity& area : answer.areas()) {
    Json& object = areas.emplace_back(describe_tile(area.tile()));
    object["spare_rate_bps"] = 1000 * std::llround(area.spare_rate_kbps());
    object["used_share"] = std::round(1000 * area.used_share()) / 1000;
  }
  return make_json_response({{"time_s", view.get_time_s()}, {"areas", std::move(areas)}});
}

Json describe_itinerary(const wire::Itinerary& itinerary) {
  Json waypoints = Json::array();
  for (const auto& [epoch, position] : customer::decode_waypoints(itinerary)) {
    Json& waypoint = waypoints.emplace_back(Json{{"time_s", to_seconds(get_epoch_start(epoch))}});
    waypoint.update(describe_position(position));
  }
  return {{"waypoints", std::move(waypoints)},
          {"radius_km", itinerary.radius_m() / 1000.0},
          {"delay_s", to_seconds(get_epoch_start(itinerary.delay_epochs()))}};
}

Json describe_booking(const ClusterView& view, const wire::UserBooking& entry) {
  const wire::Booking& booking = entry.booking();
  const auto [start, end] = customer::get_epochs(booking.itinerary());
  const Epoch epoch = get_epoch(view.get_control().get_time());
  const UtcTime origin = view.get_deployment().scenario.run.start;
  return {{"id", format_id(booking.id())},
          {"user", entry.user()},
          {"state", epoch < start ? "scheduled"
                    : epoch < end ? "active"
                                  : "ended"},
          {"reason", booking.is_unprotected() ? Json("unprotected") : Json()},
          {"start", format_utc_time(origin + get_epoch_start(start))},
          {"end", format_utc_time(origin + get_epoch_start(end))},
          {"rank_time_s", to_seconds(get_epoch_start(booking.rank_epoch()))},
          {"terms", describe_terms(booking.terms())},
          {"itinerary", describe_itinerary(booking.itinerary())}};
}

HttpResponse make_refusal_response(const ClusterView& view, const wire::Quote& quote) {
  const Json refusal = describe_verdict(view, quote);
  Json error = describe_error(
      HttpStatus::conflict,
      fmt::format("the booking is refused with {} at lat_deg = {:.2f}, lon_deg = {:.2f} and "
                  "time_s = {}",
                  refusal["reason"].get<std::string>(), refusal["lat_deg"].get<double>(),
                  refusal["lon_deg"].get<double>(), refusal["time_s"].get<double>()));
  error["error"]["refusal"] = refusal;
  return make_json_response(error, HttpStatus::conflict);
}

HttpResponse send_change(ClusterView& view, const RouteRequest& request,
                         wire::BookingChange change) {
  std::vector<wire::TerminalChange> keyed_changes(1);
  set_idempotency_keys(request, keyed_changes);
  change.set_idempotency_key(keyed_changes.front().idempotency_key());
  wire::BookingQuery query;
  *query.mutable_change() = change;
  const wire::HostAnswer answer = query_registry(view, std::move(query), &request);
  if (answer.error() != wire::HostAnswer::NONE)
    return make_json_response(describe_change_error(answer), get_error_status(answer));
  if (!change.has_booking())
    return make_json_response({{"id", format_id(change.id())}, {"state", "cancelled"}});
  if (answer.booking().has_quote()) return make_refusal_response(view, answer.booking().quote());
  return make_json_response(describe_booking(view, answer.booking().bookings(0)),
                            change.id() == 0 ? HttpStatus::created : HttpStatus::ok);
}

wire::Booking read_booking(const ClusterView& view, const TableReader& body) {
  wire::Booking booking;
  *booking.mutable_terms() = read_minimum(view, body);
  *booking.mutable_itinerary() = read_booked_itinerary(view, body);
  return booking;
}

/// The registry uses the measured loss instead if the terminal has a minimum.
void set_highest_loss(ClusterView& view, std::uint32_t user, wire::Booking& booking) {
  const auto id = to_id<UserId>(user);
  const Deployment& deployment = view.get_deployment();
  std::size_t type_number =
      deployment.scenario.terminal_types.empty() ? 0 : view.read_user(id).terminal_type_number();
  if (type_number == 0) type_number = deployment.world.get_user(id).terminal_type_number;
  set_losses(view.get_network(), max_shadowing_db, type_number, booking);
}

wire::UserBooking find_booking(ClusterView& view, std::uint64_t id) {
  wire::BookingQuery query;
  query.set_get_booking(id);
  return read_registry(view, std::move(query)).bookings(0);
}

/// Gives the errors of the reads that precede a change, and of nothing else, `may_take_effect`.
HttpResponse run_change_route(HttpResponse (*handler)(ClusterView&, const RouteRequest&),
                              ClusterView& view, const RouteRequest& request) {
  const auto make_unavailable_response = [](const std::exception& error) {
    return make_json_response(
        describe_change_error(customer::make_error(wire::HostAnswer::UNAVAILABLE, error.what())),
        HttpStatus::unavailable);
  };
  try {
    return handler(view, request);
  } catch (const runtime::UnavailableError& error) {
    return make_unavailable_response(error);
  } catch (const HttpError& error) {
    if (error.get_status() != HttpStatus::unavailable) throw;
    return make_unavailable_response(error);
  }
}

HttpResponse post_booking(ClusterView& view, const RouteRequest& request) {
  const toml::table keys = parse_request_body(request.body, {});
  const TableReader body(keys, "", {});
  body.check_keys({"user", "terms", "itinerary"});
  body.require_keys({"user"});
  wire::BookingChange change;
  change.set_user(*body.read_integer("user", {0, view.get_network().get_end_user() - 1.0}));
  *change.mutable_booking() = read_booking(view, body);
  if (!view.get_deployment().world.is_external(to_id<UserId>(change.user()))) {
    throw HttpError(
        HttpStatus::conflict,
        fmt::format("user {} is not external; its population can have book_route = true",
                    change.user()));
  }
  set_highest_loss(view, change.user(), *change.mutable_booking());
  return send_change(view, request, std::move(change));
}

HttpResponse put_booking(ClusterView& view, const RouteRequest& request) {
  wire::BookingChange change;
  change.set_id(get_path_id(request));
  const toml::table keys = parse_request_body(request.body, {});
  const TableReader body(keys, "", {});
  body.check_keys({"terms", "itinerary"});
  *change.mutable_booking() = read_booking(view, body);
  set_highest_loss(view, find_booking(view, change.id()).user(), *change.mutable_booking());
  return send_change(view, request, std::move(change));
}

HttpResponse delete_booking(ClusterView& view, const RouteRequest& request) {
  wire::BookingChange change;
  change.set_id(get_path_id(request));
  return send_change(view, request, std::move(change));
}

HttpResponse get_booking(ClusterView& view, const RouteRequest& request) {
  return make_json_response(describe_booking(view, find_booking(view, get_path_id(request))));
}

HttpResponse list_bookings(ClusterView& view, const RouteRequest& request) {
  const QueryReader parameters(request);
  wire::BookingQuery query;
  wire::BookingListing& listing = *query.mutable_list_bookings();
  if (const auto user = parameters.read_integer("user", 0, view.get_network().get_end_user() - 1))
    listing.set_user(*user);
  listing.set_fleet(parameters.read_string("fleet"));
  const std::uint32_t max_count =
      parameters.read_integer("limit", 1, max_page_size).value_or(default_page_size);
  std::optional<std::uint64_t> next_id = 0;
  if (const std::string text = parameters.read_string("first_id"); !text.empty()) {
    next_id = parse_id(text);
    if (!next_id)
      throw InputError(fmt::format("first_id = {}: expected the next_id of a page", text));
  }
  Json bookings = Json::array();
  while (next_id && bookings.size() < max_count) {
    listing.set_first_id(*next_id);
    listing.set_max_count(max_count - bookings.size());
    const wire::BookingAnswer page = read_registry(view, query);
    for (const wire::UserBooking& entry : page.bookings())
      bookings.push_back(describe_booking(view, entry));
    next_id = page.has_next_id() ? std::optional(page.next_id()) : std::nullopt;
  }
  return make_json_response({{"bookings", std::move(bookings)},
                             {"next_id", next_id ? Json(format_id(*next_id)) : Json()}});
}

}  // namespace

void add_booking_routes(Router& router, ClusterView& view) {
  const auto add_route = [&](const char* method, const char* path, auto handler,
                             const RouteOptions& options = {}) {
    router.add_route(method, path, std::bind_front(handler, std::ref(view)), options);
  };
  const RouteOptions change_options{.headers = {"idempotency-key"}};
  add_cached_route(router, "/v1/capacity", capacity_max_age, [&] { return get_capacity(view); });
  add_route("POST", "/v1/quotes", post_quote);
  add_route("POST", "/v1/bookings", std::bind_front(run_change_route, post_booking),
            change_options);
  add_route("GET", "/v1/bookings", list_bookings,
            {.query_parameters = {"user", "fleet", "limit", "first_id"}});
  add_route("GET", "/v1/bookings/{booking}", get_booking);
  add_route("PUT", "/v1/bookings/{booking}", std::bind_front(run_change_route, put_booking),
            change_options);
  add_route("DELETE", "/v1/bookings/{booking}", delete_booking, change_options);
}

}  // namespace skylease::api
