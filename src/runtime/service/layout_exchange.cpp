#include "runtime/service/layout_exchange.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/errors.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/machine_setup.hpp"
#include "scenario/host_placement.hpp"

namespace skylease::runtime {
namespace {

constexpr Duration poll_interval = 250ms;
constexpr Duration contact_timeout = 3s;
/// A machine starts without the changes if no other launcher answers within this time.
constexpr Duration fetch_timeout = 500ms;
constexpr Duration join_timeout = 20s;

wire::NumberedChange encode_change(std::size_t index, const LayoutChange& change) {
  wire::NumberedChange message;
  message.set_index(index);
  message.set_text(serialize_layout_change(change));
  return message;
}

}  // namespace

LayoutExchange::LayoutExchange(asio::io_context& io, const RunClock& clock,
                               const Deployment& deployment, Supervisor& supervisor,
                               HostChannel* hosts)
    : clock_(clock),
      deployment_(deployment),
      supervisor_(supervisor),
      hosts_(hosts),
      timer_(io, clock, [this] { return poll_sources(); }) {
  if (hosts_) hosts_->set_gossip_handler(std::bind_front(&LayoutExchange::handle_gossip, this));
}

void LayoutExchange::propose_change(std::size_t index, const LayoutChange& change) {
  wire::LayoutGossip gossip = make_gossip();
  *gossip.mutable_query()->mutable_proposal() = encode_change(index, change);
  query_controllers(gossip.query());
  if (hosts_) hosts_->broadcast_gossip(gossip);
}

void LayoutExchange::confirm_changes() {
  applied_count_ = deployment_.scenario.changes.size();
  answers_.clear();
}

std::optional<std::string> LayoutExchange::find_silent_host() const {
  for (const Region& region : deployment_.network.regions) {
    for (const ControllerId replica : list_latest_replicas(deployment_.network, region)) {
      if (supervisor_.is_local(to_address(replica))) continue;
      const std::size_t host = deployment_.get_host_index(to_address(replica));
      if (!contacts_.contains(host) || !is_recent(contacts_.at(host)))
        return deployment_.scenario.hosts[host].name;
    }
  }
  return std::nullopt;
}

wire::LayoutGossip LayoutExchange::make_gossip() const {
  wire::LayoutGossip gossip;
  gossip.mutable_query()->set_change_count(changes_.size());
  gossip.set_applied_count(applied_count_);
  gossip.set_network_revision(deployment_.network.revision);
  return gossip;
}

Time LayoutExchange::poll_sources() {
  const Time now = clock_.get_time();
  if (hosts_) hosts_->broadcast_gossip(make_gossip());
  if (applied_count_ < changes_.size()) return now + poll_interval;

  const bool may_activate = std::ranges::none_of(contacts_, [this](const auto& entry) {
    return is_recent(entry.second) && entry.second.applied_count < applied_count_;
  });
  const bool may_split =
      std::ranges::any_of(answers_,
                          [](const auto& entry) { return entry.second.has_bisection(); }) &&
      !find_scheduled_change(deployment_.scenario, now) && !find_silent_host();
  if (const auto change = choose_layout_change(deployment_.network, std::exchange(answers_, {}),
                                               now, may_activate, may_split)) {
    propose_change(changes_.size(), *change);
  }
  wire::LayoutQuery query = make_gossip().query();
  if (const auto count = get_split_user_count(deployment_.scenario.tunables))
    query.set_min_split_user_count(*count);
  query_controllers(query);
  return now + poll_interval;
}

void LayoutExchange::query_controllers(const wire::LayoutQuery& query) {
  wire::NodeQuery node_query;
  *node_query.mutable_layout() = query;
  for (std::size_t index = 0; index < deployment_.network.controllers.size(); ++index) {
    const auto id = to_id<ControllerId>(index);
    if (!supervisor_.is_local(to_address(id)) ||
        (query.has_proposal() ? deployment_.network.get_controller(id).region != RegionId{}
                              : !polled_controllers_.insert(id).second)) {
      continue;
    }
    supervisor_.query_node(to_address(id), node_query,
                           [this, id, count = applied_count_](const wire::NodeAnswer& answer) {
                             polled_controllers_.erase(id);
                             if (count == applied_count_) answers_[id] = answer.layout();
                             if (answer.layout().has_next_change())
                               learn_change(answer.layout().next_change());
                           });
  }
}

void LayoutExchange::handle_gossip(std::size_t host_index, const wire::LayoutGossip& gossip) {
  if (host_index != HostChannel::unknown_index)
    contacts_[host_index] = {clock_.get_time(), gossip.applied_count()};
  if (gossip.has_next_change()) learn_change(gossip.next_change());
  if (gossip.query().has_proposal()) query_controllers(gossip.query());
  if (gossip.reply_port() == 0) return;
  wire::LayoutGossip reply = make_gossip();
  if (const std::size_t index = gossip.query().change_count(); index < changes_.size()) {
    *reply.mutable_next_change() = encode_change(index, changes_[index]);
  }
  hosts_->reply_to_gossip(gossip, reply);
}

void LayoutExchange::learn_change(const wire::NumberedChange& change) {
  if (change.index() != changes_.size()) return;
  changes_.push_back(deserialize_layout_change(change.text()));
  if (hosts_) hosts_->broadcast_gossip(make_gossip());
}

bool LayoutExchange::is_recent(const Contact& contact) const {
  return clock_.get_time() < contact.time + contact_timeout;
}

void fetch_layout_changes(const LaunchOptions& options, const std::optional<HostSpec>& joining_host,
                          Scenario& scenario) {
  const std::optional<std::size_t> own_index = find_named_host(scenario, options.host->name);
  if (!joining_host && !own_index) return;
  const HostSpec host = joining_host ? *joining_host : scenario.hosts[*own_index];
  const std::uint16_t base_port = options.host->base_port;
  asio::io_context io;
  const RunClock clock = RunClock::from_start_time(options.host->start_time);
  HostChannel channel(
      io, clock,
      bind_udp_socket({list_launcher_endpoints({&host, 1}, base_port)[0].ipv4_address, 0}),
      list_launcher_endpoints(scenario.hosts, base_port), HostChannel::unknown_index,
      derive_run_key(options, options.state->get_scenario_digest()), nullptr);
  Network network = make_network(scenario, make_world(scenario));
  std::optional<std::size_t> cluster_count;
  std::uint32_t cluster_revision = 0;
  channel.set_gossip_handler([&](std::size_t /*host_index*/, const wire::LayoutGossip& reply) {
    cluster_count = std::max<std::size_t>(cluster_count.value_or(0), reply.query().change_count());
    cluster_revision = std::max(cluster_revision, reply.network_revision());
    if (reply.has_next_change() && reply.next_change().index() == scenario.changes.size()) {
      append_layout_change(deserialize_layout_change(reply.next_change().text()), scenario,
                           network);
    }
  });

  const Time start = clock.get_time();
  while (clock.get_time() <
         start + (joining_host || cluster_count ? join_timeout : fetch_timeout)) {
    const std::size_t count = scenario.changes.size();
    wire::LayoutGossip gossip;
    gossip.mutable_query()->set_change_count(count);
    if (cluster_count && *cluster_count <= count) {
      if (!joining_host || has_joined(scenario, host)) return;
      if (cluster_revision > scenario.revision) {
        throw InputError(
            "--join: the cluster has had an `apply`; prepare an empty directory with `skylease "
            "restore --new-host`");
      }
      const LayoutChange change{.action = LayoutAction::add_host,
                                .at = clock.get_time(),
                                .host = host.name,
                                .address = host.address,
                                .zone = host.zone};
      check_layout_change(change, scenario, network, clock.get_time());
      *gossip.mutable_query()->mutable_proposal() = encode_change(count, change);
    }
    channel.broadcast_gossip(gossip);
    run_until(io, poll_interval, [&] { return scenario.changes.size() > count; });
  }
  if (!joining_host) return;
  throw std::runtime_error(fmt::format(
      "--join: timeout after {} s: {}", to_seconds(join_timeout),
      cluster_count ? "region 0 has not committed the change"
                    : "no host answers; all hosts need the same scenario, key file and options"));
}

}  // namespace skylease::runtime
