#include "terminal_transport/outside_host.hpp"

#include <fmt/format.h>

#include "core/outside_datagrams.hpp"
#include "customer/decisions.hpp"

namespace skylease::terminal {
namespace {

constexpr Duration poll_interval = epoch_duration;
/// A flood of datagrams must not starve the timers.
constexpr int max_datagrams_per_step = 1024;
constexpr int max_demands_per_poll = 50;

bool has_other_demand(const wire::Customer& row, const wire::Customer& previous) {
  return row.demand_bps() != previous.demand_bps() ||
         row.uplink_demand_bps() != previous.uplink_demand_bps();
}

}  // namespace

OutsideHost::OutsideHost(const Enrolment& enrolment, Duration timeout)
    : address_(to_address(enrolment.host)),
      connection_(enrolment),
      context_([this] { return get_time(); },
               [this](const Envelope& envelope, std::string_view payload) {
                 const bool is_radio = envelope.destination.role == Role::access_node;
                 connection_.send_datagram(is_radio ? envelope.destination.index : call_channel,
                                           payload);
               }),
      endpoint_(context_, outside_address) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (feed_rows_) {
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(fmt::format(
          "no relay of terminal host {} has answered within {} s; the cluster must run, reach the "
          "enrolled address, and have this key",
          to_index(enrolment.host), to_seconds(timeout)));
    }
    run_step(poll_interval);
  }
}

void OutsideHost::start_terminals(Radio& radio) {
  radio_ = &radio;
  create_terminals();
  poll_.set_runs_terminals(true);
  if (next_poll_time_ != infinite_time) start_poll();
}

void OutsideHost::create_terminals() {
  TerminalGroup& terminals =
      terminals_.emplace(get_network(), *radio_, NodeOptions{address_}, context_);
  // The relay measures the requests.
  terminals.set_request_forwarder([](const ForwardedRequest&) {});
  // It has also acknowledged maps until now.
  terminals.complete_restart();
  for (const auto& [user, row] : customers_) apply_row(row, /*has_new_demand=*/true);
}

void OutsideHost::run_until(Time end) {
  while (get_time() < end) run_step(end - get_time());
}

void OutsideHost::run_step(Duration max_wait) {
  const Time now = get_time();
  Time next_timer = now + max_wait;
  if (connection_.has_cluster_time())
    next_timer = std::min({next_timer, next_poll_time_, endpoint_.get_next_timer()});
  if (terminals_) next_timer = std::min(next_timer, terminals_->get_next_timer());
  connection_.wait_for_input(std::max(next_timer, now) - now);

  for (int count = 0; count < max_datagrams_per_step; ++count) {
    const std::optional<OutsideDatagram> datagram = connection_.receive_datagram();
    if (!datagram) break;
    if (datagram->channel == call_channel) {
      endpoint_.handle_message(address_, datagram->payload);
    } else if (terminals_) {
      terminals_->handle_message({{Role::access_node, datagram->channel}, address_},
                                 datagram->payload);
    }
  }
  if (!connection_.has_cluster_time()) return;
  if (get_time() >= next_poll_time_) start_poll();
  endpoint_.handle_timer();
  if (!terminals_ || get_time() < terminals_->get_next_timer()) return;
  // The relay reports for the terminals whenever this host is silent.
  terminals_->advance_report_version();
  terminals_->handle_timer();
}

void OutsideHost::add_changed_demands() {
  poll_.clear_demands();
  if (!terminals_) return;
  for (const auto& [user, row] : customers_) {
    if (!terminals_->get_terminal(user).is_active()) continue;
    const DuplexRate demand = terminals_->get_demand(user);
    const auto [stated, is_new] = stated_demands_.try_emplace(user, demand);
    if (std::exchange(stated->second, demand) == demand && !is_new) continue;
    wire::OutsideDemand& entry = *poll_.add_demands();
    entry.set_user(to_index(user));
    entry.set_downlink_bps(demand.downlink_bps);
    entry.set_uplink_bps(demand.uplink_bps);
    if (poll_.demands_size() == max_demands_per_poll) return;
  }
}

void OutsideHost::start_poll() {
  next_poll_time_ = infinite_time;
  add_changed_demands();
  endpoint_.start_call(address_, poll_.SerializeAsString(), [this](const auto& reply) {
    const auto page = rpc::parse_reply<wire::OutsidePage>(reply);
    const bool is_current = page && page->has_all_rows() && page->has_whole_network() &&
                            poll_.demands_size() < max_demands_per_poll;
    next_poll_time_ = get_time() + (is_current ? poll_interval : Duration::zero());
    if (page) return handle_page(*page);
    for (const wire::OutsideDemand& demand : poll_.demands())
      stated_demands_.erase(to_id<UserId>(demand.user()));
  });
}

void OutsideHost::handle_page(const wire::OutsidePage& page) {
  add_network_chunk(page);
  // A row can name a region of the new network.
  if (!page.has_whole_network()) return;
  if (page.feed_id() != poll_.feed_id()) feed_rows_.emplace();
  for (const std::string& bytes : page.rows()) {
    wire::Customer row;
    if (!row.ParseFromString(bytes)) continue;
    if (feed_rows_) {
      (*feed_rows_)[to_id<UserId>(row.user())] = row;
    } else {
      store_row(row);
    }
  }
  poll_.set_feed_id(page.feed_id());
  poll_.set_change_number(page.change_number());
  if (feed_rows_ && page.has_all_rows()) adopt_feed();
}

/// A terminal never returns to an earlier generation, so a relay that has gone back needs new ones.
void OutsideHost::adopt_feed() {
  std::map<UserId, wire::Customer> rows = std::exchange(feed_rows_, std::nullopt).value();
  const auto is_undone = [&](const auto& entry) {
    const auto row = rows.find(entry.first);
    return row == rows.end() || row->second.revision() < entry.second.revision() ||
           row->second.generation() < entry.second.generation() ||
           row->second.release_generation() < entry.second.release_generation();
  };
  if (!earlier_network_ && std::ranges::none_of(customers_, is_undone)) {
    for (const auto& [user, row] : rows) store_row(row);
    return;
  }
  std::map<UserId, DuplexRate> demands;
  for (const auto& [user, row] : customers_) {
    if (terminals_ && terminals_->get_terminal(user).is_active() && rows.contains(user) &&
        !has_other_demand(rows.at(user), row))
      demands[user] = terminals_->get_demand(user);
  }
  terminals_.reset();
  if (earlier_network_) *network_ = std::exchange(earlier_network_, std::nullopt).value();
  customers_ = std::move(rows);
  if (radio_) create_terminals();
  for (const auto& [user, demand] : demands) {
    if (get_terminals().get_terminal(user).is_active())
      get_terminals().set_demand(user, demand.downlink_bps, demand.uplink_bps);
  }
}

void OutsideHost::store_row(const wire::Customer& row) {
  const wire::Customer previous = std::exchange(customers_[to_id<UserId>(row.user())], row);
  if (terminals_) apply_row(row, has_other_demand(row, previous));
}

void OutsideHost::add_network_chunk(const wire::OutsidePage& page) {
  if (page.network_version() != poll_.network_version()) network_bytes_.clear();
  if (page.network_chunk().empty()) return;
  network_bytes_ += page.network_chunk();
  poll_.set_network_version(page.network_version());
  poll_.set_network_byte_count(network_bytes_.size());
  if (!page.has_whole_network()) return;
  Network network = parse_network(std::exchange(network_bytes_, {}));
  earlier_network_.reset();
  if (!network_) {
    network_ = std::move(network);
  } else if (network.revision >= network_->revision &&
             network.get_access_node_count() >= network_->get_access_node_count() &&
             network.controllers.size() >= network_->controllers.size()) {
    adopt_network_update(std::move(network), *network_);
    if (terminals_) terminals_->handle_network_change();
  } else {
    earlier_network_ = std::move(network);
  }
}

void OutsideHost::apply_row(const wire::Customer& row, bool has_new_demand) {
  const auto user = to_id<UserId>(row.user());
  TerminalGroup& terminals = get_terminals();
  stated_demands_.erase(user);
  terminals.extend_users(user);
  const bool was_active = terminals.get_terminal(user).is_active();
  terminals.manage_admission(user);
  terminals.assign_release(user, row.release_generation());
  if (row.has_decision()) {
    terminals.assign_decision(to_id<RegionId>(row.region()),
                              customer::decode_decision(user, row.decision()));
  }
  const bool is_active = terminals.get_terminal(user).is_active();
  if (is_active && was_active && !has_new_demand) return terminals.request_review(user);
  terminals.set_demand(user, is_active ? row.demand_bps() : 0,
                       is_active ? row.uplink_demand_bps() : 0);
}

}  // namespace skylease::terminal
