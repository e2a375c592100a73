#include "runtime/service/minimum_reader.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"

namespace skylease::runtime {
namespace {

/// Bounds the size and the duration of one response.
constexpr int max_page_count = 128;

struct Reading {
  ProcessObserver& observer;
  OperatorSocket::Responder respond;
  std::uint32_t next_user = 0;
  std::uint32_t end_user = 0;
  int page_count = 0;
  std::vector<std::uint32_t> rows;
};

/// Continues with the first of `replicas` that answers as a leader.
void read_page(const std::shared_ptr<Reading>& reading, const std::vector<NodeAddress>& replicas) {
  if (replicas.empty() || reading->next_user >= reading->end_user ||
      reading->page_count == max_page_count) {
    return reading->respond([&] {
      return nlohmann::json{{"rows", reading->rows}, {"next_user", reading->next_user}};
    });
  }
  wire::NodeQuery query;
  query.mutable_ledger()->set_first_minimum_user(reading->next_user);
  const auto missing_count = std::make_shared<std::size_t>(replicas.size());
  const auto handle_answer = [=, page_index = reading->page_count](NodeAddress replica,
                                                                   const wire::NodeAnswer& answer) {
    if (reading->page_count != page_index) return;
    if (!answer.has_ledger()) {
      if (--*missing_count == 0) read_page(reading, {});
      return;
    }
    ++reading->page_count;
    reading->next_user = answer.ledger().next_user();
    std::ranges::copy(answer.ledger().minimums(), std::back_inserter(reading->rows));
    read_page(reading, {replica});
  };
  for (const NodeAddress replica : replicas)
    reading->observer.send_query(replica, query, std::bind_front(handle_answer, replica));
}

}  // namespace

void read_minimums(const Network& network, ProcessObserver& observer, const nlohmann::json& request,
                   const OperatorSocket::Responder& respond) {
  const std::size_t region_index = request.at("region");
  if (region_index >= network.regions.size())
    throw InputError(fmt::format("region {} does not exist", region_index));
  std::vector<NodeAddress> replicas;
  for (const ControllerId id : network.regions[region_index].replicas) {
    if (!network.get_controller(id).is_removed) replicas.push_back(to_address(id));
  }
  read_page(std::make_shared<Reading>(
                Reading{observer, respond, request.at("first_user"), network.get_end_user()}),
            replicas);
}

void read_bookings(NodeAddress agent, ProcessObserver& observer, const nlohmann::json& request,
                   const OperatorSocket::Responder& respond) {
  wire::NodeQuery query;
  wire::BookingListing& listing = *query.mutable_host()->mutable_booking()->mutable_list_bookings();
  listing.set_first_id(request.at("first_id"));
  listing.set_max_count(std::numeric_limits<std::uint32_t>::max());
  observer.send_query(agent, query, [respond](const wire::NodeAnswer& answer) {
    respond([&]() -> nlohmann::json {
      if (!answer.host().has_booking()) return nullptr;
      const std::string bytes = answer.host().booking().SerializeAsString();
      return std::vector<std::uint8_t>(bytes.begin(), bytes.end());
    });
  });
}

}  // namespace skylease::runtime
