#include "terminal_host/outside_relay.hpp"

#include <spdlog/spdlog.h>

#include "core/outside_datagrams.hpp"
#include "terminal_transport/outside_channel.pb.h"

namespace skylease::terminal_host {
namespace {

/// Below the silence after which access nodes demote a host's floors, and above one failed call.
constexpr Duration contact_timeout = 800ms;
constexpr RateLimit datagram_limit{2000, 200us};
constexpr std::size_t network_chunk_bytes = 32 << 10;
constexpr int max_rows_per_page = 200;

}  // namespace

OutsideRelay::OutsideRelay(const Environment& environment, wire::HostEnrolment enrolment)
    : environment_(environment),
      enrolment_(std::move(enrolment)),
      filter_(environment.network, environment.rows, environment.terminals, environment.radio),
      call_context_(
          [this] { return environment_.context.get_time(); },
          [this](const Envelope& /*envelope*/, std::string_view payload) {
            send_datagram({id_, peer_id_, 0, terminal::call_channel, std::string(payload)});
          }),
      endpoint_(call_context_, environment.address,
                std::bind_front(&OutsideRelay::answer_poll, this)),
      datagram_tokens_(datagram_limit) {
  const customer::CustomerRows& rows = environment.rows;
  for (std::optional<UserId> user = rows.find_next_user(0, UINT32_MAX); user;
       user = rows.find_next_user(to_index(*user) + 1, UINT32_MAX)) {
    mark_changed(*user);
  }
  handle_network_change();
}

OutsideRelay::~OutsideRelay() { set_connected(false); }

void OutsideRelay::mark_changed(UserId user) {
  const std::uint64_t number = feed_.empty() ? 1 : feed_.rbegin()->first + 1;
  feed_.erase(std::exchange(change_numbers_[user], number));
  feed_[number] = user;
  filter_.restore_stated_demand(user);
}

void OutsideRelay::handle_network_change() {
  network_bytes_ = serialize_network(environment_.network);
  network_version_ = std::hash<std::string>()(network_bytes_);
}

void OutsideRelay::set_connected(bool is_connected) {
  if (std::exchange(is_connected_, is_connected) == is_connected) return;
  spdlog::info("the outside host {}", is_connected ? "runs the terminals" : "is disconnected");
  // The copies have acknowledged maps that the program never got, and each map is a delta.
  if (is_connected) environment_.terminals.request_new_sessions();
  environment_.terminals.set_muted(is_connected);
}

void OutsideRelay::handle_timer() {
  endpoint_.handle_timer();
  if (environment_.context.get_time() >= contact_time_ + contact_timeout) set_connected(false);
  if (!is_connected_) return;
  environment_.terminals.advance_report_version();
  floor_limiter_.release_lasting_excess(environment_.context.get_time());
}

void OutsideRelay::send_datagram(terminal::OutsideDatagram datagram) {
  datagram.sequence = ++last_sequence_;
  const OutsideEndpoint endpoint{enrolment_.ipv4_address(),
                                 static_cast<std::uint16_t>(enrolment_.port())};
  environment_.context.send_message(
      {environment_.address, outside_address},
      std::string(reinterpret_cast<const char*>(&endpoint), sizeof endpoint) +
          terminal::seal_datagram(keys_, outbound_marker, datagram));
}

void OutsideRelay::forward_downlink(AccessNodeId node, std::string_view payload) {
  if (!is_connected_) return;
  send_datagram({id_, peer_id_, 0, static_cast<std::uint16_t>(node), std::string(payload)});
}

void OutsideRelay::handle_datagram(std::string_view bytes) {
  const auto datagram = terminal::open_datagram(keys_, inbound_marker, bytes);
  if (!datagram || !dispatch_datagram(*datagram)) ++rejected_count_;
}

bool OutsideRelay::dispatch_datagram(const terminal::OutsideDatagram& datagram) {
  if (datagram.channel == terminal::hello_channel) return answer_hello(datagram);
  if (datagram.receiver_id == next_id_) {
    id_ = std::exchange(next_id_, terminal::draw_identifier());
    peer_id_ = datagram.sender_id;
    peer_sequence_ = 0;
    set_connected(false);
  }
  const Time now = environment_.context.get_time();
  if (datagram.receiver_id != id_ || datagram.sender_id != peer_id_ ||
      datagram.sequence <= peer_sequence_ || !datagram_tokens_.take_tokens(now, 1)) {
    return false;
  }
  peer_sequence_ = datagram.sequence;
  if (datagram.channel == terminal::call_channel)
    return endpoint_.handle_message(outside_address, datagram.payload);
  if (datagram.channel >= environment_.network.get_access_node_count()) return false;
  if (!is_connected_) return true;
  const auto node = to_id<AccessNodeId>(datagram.channel);
  std::optional<wire::Message> message = filter_.filter_message(node, datagram.payload, now);
  if (!message) return false;
  if (message->claim_request().claims_size() > 0)
    floor_limiter_.limit_claims(node, *message->mutable_claim_request(), now);
  environment_.terminals.forward_message(node, *message);
  return true;
}

/// A replayed hello changes nothing, and its answer goes to the enrolled address.
bool OutsideRelay::answer_hello(const terminal::OutsideDatagram& datagram) {
  wire::OutsideHello hello;
  if (!hello.ParseFromString(datagram.payload) || datagram.payload.size() > max_payload_bytes / 2) {
    return false;
  }
  hello.set_cluster_time_us(environment_.context.get_time().count());
  hello.set_assignment(environment_.assignment);
  hello.clear_relay_public_key();
  if (keys_.session_key != keys_.hello_key)
    hello.set_relay_public_key(public_key_.data(), public_key_.size());
  send_datagram({datagram.sender_id == peer_id_ ? id_ : next_id_, datagram.sender_id, 0,
                 terminal::hello_channel, hello.SerializeAsString()});
  return true;
}

void OutsideRelay::answer_poll(const rpc::Ticket& ticket, const std::string& request) {
  wire::OutsidePoll poll;
  if (!poll.ParseFromString(request)) return endpoint_.reject_call(ticket);
  contact_time_ = environment_.context.get_time();
  set_connected(poll.runs_terminals());
  for (const wire::OutsideDemand& demand : poll.demands())
    filter_.state_demand(to_id<UserId>(demand.user()),
                         {demand.downlink_bps(), demand.uplink_bps()});

  wire::OutsidePage page;
  const std::size_t offset = poll.network_version() == network_version_
                                 ? std::min(poll.network_byte_count(), network_bytes_.size())
                                 : 0;
  page.set_network_version(network_version_);
  page.set_network_chunk(network_bytes_.substr(offset, network_chunk_bytes));
  page.set_has_whole_network(offset + network_chunk_bytes >= network_bytes_.size());

  page.set_feed_id(feed_id_);
  page.set_change_number(poll.feed_id() == feed_id_ ? poll.change_number() : 0);
  auto change = feed_.upper_bound(page.change_number());
  for (int count = 0;
       page.has_whole_network() && change != feed_.end() && count < max_rows_per_page;
       ++count, ++change) {
    page.set_change_number(change->first);
    const wire::Customer row = environment_.rows.find_row(change->second).value();
    if (!row.has_enrolment()) page.add_rows(row.SerializeAsString());
  }
  page.set_has_all_rows(change == feed_.end());
  endpoint_.send_reply(ticket, page.SerializeAsString());
}

void OutsideRelay::add_metrics(Metrics& metrics) const {
  metrics["outside_host_connected"] = is_connected_;
  metrics["outside_rejections_total"] = static_cast<double>(rejected_count_);
  metrics["outside_floor_releases_total"] = static_cast<double>(floor_limiter_.get_release_count());
}

}  // namespace skylease::terminal_host
