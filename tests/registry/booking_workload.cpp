#include "registry/booking_workload.hpp"

#include <fmt/format.h>

#include "customer/wire_terms.hpp"
#include "registry/api_workload.hpp"
#include "registry/registry_node.hpp"

namespace skylease {
namespace {

using wire::HostAnswer;

constexpr std::uint32_t admitted_rate_bps = 100'000;
constexpr Epoch route_epochs = 400;

}  // namespace

BookingWorkload::BookingWorkload(SearchCluster& cluster, Random& random)
    : cluster_(cluster), random_(random) {
  cluster.add_kill_observer([this](NodeAddress node) {
    for (Ship& ship : ships_) {
      if (ship.agent == node) ship.agent.reset();
    }
  });
}

// The route crosses about two tiles, near the border of the regions.
wire::HostQuery BookingWorkload::draw_creation(Ship& ship) {
  const LatLon start{random_.draw_uniform(-2, 2), random_.draw_uniform(9, 11)};
  const LatLon end{start.lat_deg, start.lon_deg + random_.draw_uniform(-1, 1)};
  ship.route = customer::encode_itinerary(
      std::vector<Waypoint>{{0, to_position(start)}, {route_epochs, to_position(end)}}, 10, 0);
  wire::HostQuery query;
  wire::TerminalChange& change = *query.mutable_change_terminals()->add_changes();
  const Population& population = cluster_.get_deployment().world.get_populations().back();
  wire::UserInterval& interval = *change.mutable_creation()->add_populations();
  interval.set_first_user(population.first_user);
  interval.set_end_user(population.get_end_user());
  *change.mutable_position() = customer::get_nominal_position(ship.route, 0);
  *change.mutable_itinerary() = ship.route;
  *change.mutable_requested_terms() = customer::to_wire_terms({admitted_rate_bps});
  change.set_idempotency_key(random_.draw_bits() | 1);
  return query;
}

wire::Booking BookingWorkload::draw_booking(const Ship& ship) {
  const Itinerary route = customer::decode_itinerary(ship.route);
  const Epoch epoch = get_epoch(cluster_.get_time());
  const Epoch start = epoch + static_cast<Epoch>(random_.draw_index(2) * random_.draw_index(50));
  const Epoch end = start + 30 + static_cast<Epoch>(random_.draw_index(600));
  // A stay is left by the ship's moves, and a route at its end.
  const Vec3 destination = route.get_position(random_.draw_bernoulli(0.3) ? start : end);
  wire::Booking booking;
  *booking.mutable_itinerary() = customer::encode_itinerary(
      std::vector<Waypoint>{{start, route.get_position(start)}, {end, destination}}, 15, 20);
  const double choice = random_.draw_uniform();
  *booking.mutable_terms() = customer::to_wire_terms(
      {choice < 0.15 ? unavailable_rate_bps
                     : static_cast<std::uint32_t>(80'000 + random_.draw_index(200'000))});
  booking.set_loss_db(max_shadowing_db);
  return booking;
}

wire::HostQuery BookingWorkload::draw_query(const Ship& ship) {
  wire::HostQuery query;
  if (random_.draw_bernoulli(0.4)) {
    query.mutable_booking()->mutable_list_bookings()->set_user(*ship.user);
    query.mutable_booking()->mutable_list_bookings()->set_max_count(100);
    return query;
  }
  wire::BookingChange& change = *query.mutable_booking()->mutable_change();
  change.set_idempotency_key(random_.draw_bits() | 1);
  if (random_.draw_index(3) < ship.bookings.size()) {
    change.set_id(
        std::next(ship.bookings.begin(), random_.draw_index(ship.bookings.size()))->first);
  } else {
    change.set_user(*ship.user);
  }
  if (change.id() == 0 || random_.draw_bernoulli(0.5))
    *change.mutable_booking() = draw_booking(ship);
  return query;
}

void BookingWorkload::send_calls(bool starts_calls) {
  for (Ship& ship : ships_) {
    if (starts_calls && !ship.query && cluster_.get_time() >= ship.next_call_time)
      ship.query = ship.user ? draw_query(ship) : draw_creation(ship);
    const NodeAddress address = agents_[random_.draw_index(agents_.size())];
    if (!ship.query || ship.agent || !cluster_.find_agent(address)) continue;
    ship.agent = address;
    cluster_.call_node(address, [&] {
      cluster_.find_agent(address)->handle_query(
          *ship.query, std::bind_front(&BookingWorkload::handle_answer, this, std::ref(ship)));
    });
  }
}

void BookingWorkload::handle_answer(Ship& ship, HostAnswer answer) {
  ship.agent.reset();
  if (ship.query->has_change_terminals()) answer = HostAnswer(answer.results(0));
  if (answer.error() >= HostAnswer::THROTTLED) return;
  const wire::HostQuery query = *std::exchange(ship.query, std::nullopt);
  ship.next_call_time = cluster_.get_time() + from_seconds(random_.draw_uniform(0, 2));
  if (query.has_change_terminals()) {
    ship.user = answer.snapshots(0).user();
  } else if (query.booking().has_change()) {
    apply_change(ship, query.booking().change(), answer);
  } else {
    std::vector<wire::Booking> bookings;
    for (const wire::UserBooking& entry : answer.booking().bookings())
      bookings.push_back(entry.booking());
    if (const std::string problem = compare_bookings(ship, bookings); !problem.empty())
      problems_.push_back("a listing: " + problem);
  }
}

void BookingWorkload::apply_change(Ship& ship, const wire::BookingChange& change,
                                   const HostAnswer& answer) {
  const std::uint64_t id = customer::get_booking_id(change);
  const Epoch epoch = get_epoch(cluster_.get_time());
  const auto has_ended = [&](const wire::Booking& booking) {
    return customer::get_epochs(booking.itinerary()).end <= epoch;
  };
  if (answer.error() == HostAnswer::NOT_FOUND && change.id() != 0 &&
      has_ended(ship.bookings.at(id)))
    return static_cast<void>(ship.bookings.erase(id));
  const bool is_refused = answer.error() == HostAnswer::CONFLICT || answer.booking().has_quote();
  const bool is_unavailable = change.booking().terms().min_rate_bps() == unavailable_rate_bps;
  // A booking that has ended by its decision needs no capacity.
  if (answer.error() == HostAnswer::NOT_FOUND ||
      (is_refused != is_unavailable && !has_ended(change.booking()))) {
    return problems_.push_back(fmt::format("a change of booking {:x} has error {}, refusal {}", id,
                                           answer.error_message(), is_refused));
  }
  if (is_refused) return;
  ++confirmed_count_;
  ship.bookings.erase(id);
  if (change.has_booking()) ship.bookings[id] = change.booking();
}

std::string BookingWorkload::compare_bookings(const Ship& ship,
                                              const std::vector<wire::Booking>& bookings) const {
  const auto encode_booking = [](const wire::Booking& booking) {
    return booking.terms().SerializeAsString() + booking.itinerary().SerializeAsString();
  };
  auto remaining = ship.bookings;
  for (const wire::Booking& booking : bookings) {
    const auto expected = remaining.extract(booking.id());
    if (!expected || encode_booking(expected.mapped()) != encode_booking(booking))
      return fmt::format("booking {:x} is not the confirmed one", booking.id());
  }
  for (const auto& [id, booking] : remaining) {
    if (customer::get_epochs(booking.itinerary()).end > get_epoch(cluster_.get_time()))
      return fmt::format("booking {:x} is missing", id);
  }
  return "";
}

std::vector<std::string> BookingWorkload::list_problems() const {
  std::vector<std::string> problems = problems_;
  if (confirmed_count_ == 0) problems.emplace_back("no change was confirmed");
  const auto& leader = dynamic_cast<const registry::RegistryNode&>(
      *cluster_.find_node(cluster_.find_leader(std::nullopt).value()));
  // The forecast's epoch can differ from the true one by this much.
  constexpr Epoch error_epochs = 3;
  const Epoch epoch = get_epoch(cluster_.get_time());
  double min_rate_bps = 0;
  double max_rate_bps = 0;
  for (const Ship& ship : ships_) {
    if (ship.query) problems.emplace_back("a call has no answer");
    if (!ship.user) continue;
    const wire::Customer row = leader.get_table().get_rows().find_row(UserId{*ship.user}).value();
    const auto& bookings = row.booking_list().bookings();
    if (const std::string problem = compare_bookings(ship, {bookings.begin(), bookings.end()});
        !problem.empty())
      problems.push_back("the table: " + problem);
    for (const wire::Booking& booking : bookings) {
      const Epoch end = customer::get_epochs(booking.itinerary()).end;
      if (end > epoch + error_epochs) min_rate_bps += booking.terms().min_rate_bps();
      if (end > epoch - error_epochs) max_rate_bps += booking.terms().min_rate_bps();
    }
  }
  if (const double rate_bps = leader.get_metrics().at("booked_minimum_bps");
      rate_bps < min_rate_bps || rate_bps > max_rate_bps) {
    problems.push_back(fmt::format("the forecast has bookings of {} bit/s, and the table {} to {}",
                                   rate_bps, min_rate_bps, max_rate_bps));
  }
  return problems;
}

}  // namespace skylease
