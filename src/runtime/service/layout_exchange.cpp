#include "runtime/service/layout_exchange.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/errors.hpp"
#include "runtime/directories/state_directory.hpp"
#include "runtime/launcher/machine_setup.hpp"
#include "runtime/launcher/progress_printer.hpp"
#include "runtime/service/lost_layout.hpp"
#include "runtime/service/network_transfer.hpp"
#include "scenario/customers.hpp"
#include "scenario/host_placement.hpp"

namespace skylease::runtime {
namespace {

using DigestPeriod = std::chrono::duration<std::int64_t, std::ratio<1800>>;

constexpr Duration poll_interval = 250ms;
constexpr Duration contact_timeout = 3s;
/// A machine starts without the changes if no other launcher answers within this time.
constexpr Duration fetch_timeout = 500ms;
constexpr Duration join_timeout = 20s;

Term get_last_term(std::span<const LayoutChange> changes) {
  return changes.empty() ? 0 : changes.back().term;
}

wire::NumberedChange encode_change(std::span<const LayoutChange> earlier_changes,
                                   const LayoutChange& change) {
  wire::NumberedChange message;
  message.set_index(earlier_changes.size());
  message.set_text(serialize_layout_change(change));
  message.set_term(change.term);
  message.set_previous_term(get_last_term(earlier_changes));
  return message;
}

/// Removes the change that the sender of `reply` has replaced, or appends its next one.
void follow_reply(const wire::LayoutGossip& reply, Scenario& scenario, Network& network) {
  const std::size_t shared_index = reply.shared_change().index();
  if (reply.has_shared_change() && shared_index < scenario.changes.size() &&
      reply.shared_change().term() != scenario.changes[shared_index].term) {
    truncate_layout_changes(shared_index, scenario);
    network = make_network(scenario, make_world(scenario));
  } else if (reply.has_next_change() && reply.next_change().index() == scenario.changes.size() &&
             reply.next_change().previous_term() == get_last_term(scenario.changes)) {
    append_numbered_change(reply.next_change(), scenario, network);
  }
}

void set_change_time(Time time, wire::NumberedChange& message) try {
  LayoutChange change = deserialize_layout_change(message.text());
  change.at = time;
  message.set_text(serialize_layout_change(change));
} catch (const InputError& error) {
  print_line(fmt::format("warning: the proposal of a joining host: {}", error.what()));
}

std::optional<std::string> describe_difference(const wire::LayoutGossip& own,
                                               const wire::LayoutGossip& other) {
  if (other.customer_host_count() != own.customer_host_count()) {
    return fmt::format("has --customer-hosts {}, and this one {}; restart the one with fewer",
                       other.customer_host_count(), own.customer_host_count());
  }
  if (other.network_digest() != own.network_digest() &&
      other.comparable_network_digest() != own.comparable_network_digest()) {
    return fmt::format(
        "has another network (revision {}) than this one (revision {}); run the missing `apply` "
        "or restart the one with the lower revision, or else continue the wrong one from "
        "`skylease restore --replace-host`",
        other.network_revision(), own.network_revision());
  }
  if (other.applied_count() != own.applied_count()) {
    return fmt::format(
        "has applied {} layout changes, and this one {}; if this lasts, see "
        "logs/launcher.log of the one with fewer",
        other.applied_count(), own.applied_count());
  }
  if (other.layout_digest() == own.layout_digest()) return std::nullopt;
  return "has other layout changes than this one; continue the wrong one from `skylease restore "
         "--replace-host`";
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

void LayoutExchange::set_element_catalog(std::string text) {
  own_gossip_.set_element_catalog_digest(text.empty() ? "" : compute_digest(text));
  element_catalog_ = std::move(text);
}

void LayoutExchange::propose_change(std::size_t index, const LayoutChange& change) {
  if (index != get_change_count() || index != deployment_.scenario.changes.size()) return;
  wire::LayoutGossip gossip = make_gossip();
  *gossip.mutable_query()->mutable_proposal() = encode_change(deployment_.scenario.changes, change);
  query_controllers(gossip.query());
  if (hosts_) hosts_->broadcast_gossip(gossip);
}

void LayoutExchange::confirm_changes() {
  const std::size_t count = deployment_.scenario.changes.size();
  unapplied_changes_.erase(unapplied_changes_.begin(),
                           unapplied_changes_.begin() + (count - applied_count_));
  applied_count_ = count;
  unsplittable_regions_.clear();
  answers_.clear();
}

bool LayoutExchange::has_unapplied_retirement() const {
  if (!hosts_) return false;
  bool is_retiring = false;
  for (const wire::NumberedChange& unapplied : unapplied_changes_) {
    try {
      const LayoutChange change = deserialize_layout_change(unapplied.text());
      if (change.host == deployment_.scenario.hosts[hosts_->get_own_index()].name)
        is_retiring = change.action == LayoutAction::retire_host;
    } catch (const InputError&) {
      continue;  // Every launcher skips a corrupt change.
    }
  }
  return is_retiring;
}

std::optional<std::string> LayoutExchange::find_silent_host() const {
  const Scenario& scenario = deployment_.scenario;
  for (std::size_t index = 0; hosts_ && index < scenario.hosts.size(); ++index) {
    if (!is_answering(index) && (accepts_replicas(scenario.hosts[index], scenario.changes) ||
                                 may_serve_without_launcher(index)))
      return scenario.hosts[index].name;
  }
  return std::nullopt;
}

std::optional<std::string> LayoutExchange::find_unconfirmed_host() const {
  const Scenario& scenario = deployment_.scenario;
  for (std::size_t index = 0; hosts_ && index < scenario.hosts.size(); ++index) {
    const auto contact = contacts_.find(index);
    if (index == hosts_->get_own_index() ||
        (contact != contacts_.end() && contact->second.gossip.applied_count() >= applied_count_))
      continue;
    if (is_answering(index) || may_serve_without_launcher(index)) return scenario.hosts[index].name;
  }
  return std::nullopt;
}

/// With bundles, a paused launcher cuts its machine off. Without them, its silence says nothing
/// about its nodes, so only a retirement declares that machine lost.
bool LayoutExchange::may_serve_without_launcher(std::size_t host_index) const {
  const Scenario& scenario = deployment_.scenario;
  const auto contact = contacts_.find(host_index);
  const bool has_bundling =
      contact == contacts_.end() ? hosts_->has_bundling() : contact->second.gossip.has_bundling();
  return !has_bundling && !is_retired(scenario.hosts[host_index], scenario.changes);
}

std::set<std::size_t> LayoutExchange::list_peer_hosts() const {
  if (!hosts_) return {};
  std::set<std::size_t> indexes;
  for (const NodeAddress node : deployment_.nodes) {
    // A retired machine has an API agent too.
    if (node.role != Role::api_agent) indexes.insert(deployment_.get_host_index(node));
  }
  const Scenario& scenario = deployment_.scenario;
  for (std::size_t index = 0; index < scenario.hosts.size(); ++index) {
    if (accepts_replicas(scenario.hosts[index], scenario.changes) || is_answering(index))
      indexes.insert(index);
  }
  indexes.erase(hosts_->get_own_index());
  return indexes;
}

bool LayoutExchange::is_answering(std::size_t host_index) const {
  return host_index == hosts_->get_own_index() ||
         (contacts_.contains(host_index) && is_recent(contacts_.at(host_index)));
}

std::optional<std::string> LayoutExchange::find_outdated_host() const {
  const Scenario& scenario = deployment_.scenario;
  for (const auto& [index, contact] : contacts_) {
    if (index >= scenario.hosts.size() || !is_recent(contact) ||
        contact.gossip.applied_count() >= applied_count_)
      continue;
    // A machine with a failed disk must not block its own retirement.
    const HostSpec& host = scenario.hosts[index];
    if (!is_retired(host, scenario.changes) ||
        std::ranges::count(host.roles, Role::access_node) > 0)
      return host.name;
  }
  return std::nullopt;
}

std::vector<std::string> LayoutExchange::list_host_differences() {
  const wire::LayoutGossip own = make_gossip();
  std::vector<std::string> differences;
  for (const auto& [index, contact] : contacts_) {
    if (index >= deployment_.scenario.hosts.size() || !is_recent(contact)) continue;
    if (const auto text = describe_difference(own, contact.gossip))
      differences.push_back(
          fmt::format("host {} {}", deployment_.scenario.hosts[index].name, *text));
  }
  return differences;
}

wire::NumberedChange LayoutExchange::get_change(std::size_t index) const {
  if (index >= applied_count_) return unapplied_changes_[index - applied_count_];
  const std::span changes(deployment_.scenario.changes);
  return encode_change(changes.first(index), changes[index]);
}

wire::LayoutGossip LayoutExchange::make_gossip() {
  const Scenario& scenario = deployment_.scenario;
  wire::LayoutGossip& gossip = own_gossip_;
  // The rounding gives all machines the same value.
  const Time max_apply_time = std::chrono::ceil<DigestPeriod>(clock_.get_time());
  if (hosts_ && (!gossip.has_query() || gossip.network_revision() != scenario.revision ||
                 max_apply_time_ != max_apply_time)) {
    max_apply_time_ = max_apply_time;
    applied_parts_ = serialize_applied_parts(scenario);
    gossip.set_network_digest(compute_digest(applied_parts_));
    gossip.set_comparable_network_digest(compute_comparable_digest(scenario, max_apply_time));
  }
  if (!gossip.has_query() || gossip.applied_count() != applied_count_) {
    std::string text;
    for (const LayoutChange& change : std::span(scenario.changes).first(applied_count_))
      text += serialize_layout_change(change);
    gossip.set_layout_digest(compute_digest(text));
  }
  gossip.mutable_query()->set_change_count(get_change_count());
  gossip.set_last_term(get_change_count() > 0 ? get_change(get_change_count() - 1).term() : 0);
  gossip.set_applied_count(applied_count_);
  gossip.set_network_revision(scenario.revision);
  gossip.set_has_bundling(hosts_ && hosts_->has_bundling());
  gossip.set_customer_host_count(get_customer_host_count(scenario));
  return gossip;
}

Time LayoutExchange::poll_sources() {
  const Time now = clock_.get_time();
  if (hosts_) hosts_->broadcast_gossip(make_gossip());
  if (!unapplied_changes_.empty()) return now + poll_interval;

  propose_automatic_change(now);
  wire::LayoutQuery query = make_gossip().query();
  if (const auto count = get_split_user_count(deployment_.scenario.tunables))
    query.set_min_split_user_count(*count);
  *query.mutable_approved_replacements() =
      find_outdated_host() ? wire::ControllerList()
                           : list_due_replacements(deployment_.scenario, deployment_.network, now);
  query_controllers(query);
  query_registry(query);
  return now + poll_interval;
}

void LayoutExchange::propose_automatic_change(Time now) {
  LayoutAnswers answers = std::exchange(answers_, {});
  for (auto& [id, answer] : answers) {
    if (unsplittable_regions_.contains(deployment_.network.get_controller(id).region))
      answer.clear_bisection();
  }
  const bool may_activate = !find_unconfirmed_host();
  const bool may_split =
      std::ranges::any_of(answers,
                          [](const auto& entry) { return entry.second.has_bisection(); }) &&
      !find_scheduled_change(deployment_.scenario, now) && !find_silent_host();
  const auto change = choose_layout_change(deployment_.network, answers, now, may_activate,
                                           may_split, find_registry_members());
  if (!change) return;
  try {
    if (change->action == LayoutAction::split)
      check_layout_change(*change, deployment_.scenario, deployment_.network, now);
    propose_change(applied_count_, *change);
  } catch (const InputError& error) {
    unsplittable_regions_.insert(to_id<RegionId>(change->region));
    print_line(fmt::format("warning: region {} cannot split: {}", change->region, error.what()));
  }
}

void LayoutExchange::query_controllers(const wire::LayoutQuery& query) {
  wire::NodeQuery node_query;
  *node_query.mutable_layout() = query;
  for (std::size_t index = 0; index < deployment_.network.controllers.size(); ++index) {
    const auto id = to_id<ControllerId>(index);
    if (!supervisor_.is_local(to_address(id)) ||
        (query.has_proposal() ? deployment_.network.get_controller(id).region != RegionId{}
                              : !polled_replicas_.insert(to_address(id)).second)) {
      continue;
    }
    supervisor_.query_node(to_address(id), node_query,
                           [this, id, count = applied_count_](const wire::NodeAnswer& answer) {
                             polled_replicas_.erase(to_address(id));
                             if (count == applied_count_) answers_[id] = answer.layout();
                             if (answer.layout().has_next_change())
                               learn_change(answer.layout().next_change());
                           });
  }
}

void LayoutExchange::query_registry(const wire::LayoutQuery& query) {
  wire::NodeQuery node_query;
  *node_query.mutable_layout() = query;
  own_gossip_.clear_registry_members();
  for (NodeAddress node{Role::registry, 0};
       node.index < deployment_.network.get_node_count(Role::registry); ++node.index) {
    if (!supervisor_.is_local(node) || !polled_replicas_.insert(node).second) continue;
    supervisor_.query_node(node, node_query, [this, node](const wire::NodeAnswer& answer) {
      polled_replicas_.erase(node);
      if (answer.layout().is_ready_leader())
        *own_gossip_.mutable_registry_members() = answer.layout().committed_members();
    });
  }
}

/// The leaders of the registry and of region 0 can be on different machines.
std::vector<std::uint32_t> LayoutExchange::find_registry_members() const {
  const auto* members = &own_gossip_.registry_members();
  for (const auto& [index, contact] : contacts_) {
    if (members->empty() && is_recent(contact)) members = &contact.gossip.registry_members();
  }
  return {members->begin(), members->end()};
}

void LayoutExchange::handle_gossip(std::size_t host_index, const wire::LayoutGossip& gossip) {
  if (gossip.has_network_chunk()) {
    const wire::NetworkChunk& request = gossip.network_chunk();
    if (request.digest() == make_gossip().network_digest()) {
      hosts_->reply_to_gossip(gossip, make_chunk_reply(request, applied_parts_));
    } else if (request.digest() == own_gossip_.element_catalog_digest()) {
      hosts_->reply_to_gossip(gossip, make_chunk_reply(request, element_catalog_));
    }
    return;
  }
  if (host_index != HostChannel::unknown_index) contacts_[host_index] = {clock_.get_time(), gossip};
  if (gossip.has_next_change()) learn_change(gossip.next_change());
  const wire::NumberedChange& shared = gossip.shared_change();
  has_lost_changes_ |= gossip.has_shared_change() && shared.index() < get_change_count() &&
                       shared.term() != get_change(shared.index()).term() &&
                       gossip.last_term() > make_gossip().last_term();
  // A recovered log can lack the changes that the launchers have, or have one that none has
  // adopted.
  if (gossip.query().has_proposal() && gossip.query().proposal().index() >= get_change_count() &&
      gossip.query().proposal().previous_term() >= make_gossip().last_term()) {
    wire::LayoutQuery query = gossip.query();
    // A joining machine has only its wall clock. A later time would count as a scheduled change.
    if (host_index == HostChannel::unknown_index)
      set_change_time(clock_.get_time(), *query.mutable_proposal());
    query_controllers(query);
  }
  // A host that lacks changes need not know this one, and so cannot ask for them.
  const bool is_reply = gossip.reply_port() == 0;
  if (is_reply && gossip.query().change_count() >= get_change_count()) return;
  wire::LayoutGossip reply = make_gossip();
  const std::size_t shared_count =
      std::min<std::size_t>(gossip.query().change_count(), get_change_count());
  if (shared_count < get_change_count()) *reply.mutable_next_change() = get_change(shared_count);
  if (shared_count > 0) {
    *reply.mutable_shared_change() = get_change(shared_count - 1);
    reply.mutable_shared_change()->clear_text();
  }
  if (is_reply) return hosts_->send_gossip(host_index, reply);
  hosts_->reply_to_gossip(gossip, reply);
}

void LayoutExchange::learn_change(const wire::NumberedChange& change) {
  if (change.index() != get_change_count() || change.previous_term() != make_gossip().last_term())
    return;
  unapplied_changes_.push_back(change);
  if (hosts_) hosts_->broadcast_gossip(make_gossip());
}

bool LayoutExchange::is_recent(const Contact& contact) const {
  return clock_.get_time() < contact.time + contact_timeout;
}

std::optional<std::string> append_numbered_change(const wire::NumberedChange& change,
                                                  Scenario& scenario, Network& network) {
  std::optional<std::string> reason = append_committed_change(change.text(), scenario, network);
  scenario.changes.back().term = change.term();
  return reason;
}

std::string fetch_layout_changes(const LaunchOptions& options,
                                 const std::optional<HostSpec>& joining_host, Scenario& scenario) {
  const std::optional<std::size_t> own_index = find_named_host(scenario, options.host->name);
  if (!joining_host && !own_index) return "";
  const HostSpec host = joining_host ? *joining_host : scenario.hosts[*own_index];
  const std::uint16_t base_port = options.host->base_port;
  asio::io_context io;
  const RunClock clock = RunClock::from_start_time(options.host->start_time);
  const KeyRing keys = load_host_keys(options);
  const auto is_other_host = [&](const HostSpec& each) { return each.name != host.name; };
  const Endpoint own_endpoint = list_launcher_endpoints({&host, 1}, base_port, is_other_host)[0];
  std::vector<HostSpec> known_hosts;
  HostChannel channel(io, clock, bind_udp_socket({own_endpoint.ipv4_address, 0}), {},
                      HostChannel::unknown_index, keys.list_run_keys().front(), nullptr);
  channel.set_keys(keys.list_run_keys(), keys.get_status());
  Network network = make_network(scenario, make_world(scenario));
  std::optional<std::size_t> cluster_count;
  std::uint32_t cluster_revision = 0;
  Term newest_term = get_last_term(scenario.changes);
  std::optional<NetworkDownload> download;
  std::string element_catalog;
  std::set<std::size_t> failed_hosts;
  channel.set_gossip_handler([&](std::size_t host_index, const wire::LayoutGossip& reply) {
    if (reply.has_network_chunk()) {
      if (download) download->add_chunk(reply.network_chunk());
      return;
    }
    // A layout change can name a gateway that only the newer network has.
    if (own_index && reply.network_revision() > scenario.revision &&
        !failed_hosts.contains(host_index)) {
      if (!download) download.emplace(host_index, reply);
      return;
    }
    cluster_count = reply.last_term() > newest_term ? 0 : cluster_count.value_or(0);
    cluster_revision = std::max(cluster_revision, reply.network_revision());
    if (reply.last_term() >= newest_term) {
      newest_term = reply.last_term();
      cluster_count = std::max<std::size_t>(*cluster_count, reply.query().change_count());
      follow_reply(reply, scenario, network);
    }
    if (reply.customer_host_count() > get_customer_host_count(scenario))
      set_customer_host_count(scenario, reply.customer_host_count());
  });
  // The others need not run when a machine that has joined starts again.
  const auto needs_join = [&] { return joining_host && !has_joined(scenario, *joining_host); };

  // Without an answer, a start whose scenario file differs is refused, so it waits longer.
  const Duration answer_timeout =
      options.state->has_scenario_difference() ? contact_timeout : fetch_timeout;
  Time start = clock.get_time();
  while (clock.get_time() <
         start + (needs_join() || cluster_count ? join_timeout : answer_timeout)) {
    const std::size_t count = scenario.changes.size();
    wire::LayoutGossip gossip;
    gossip.mutable_query()->set_change_count(count);
    if (cluster_count && *cluster_count <= count) {
      if (!needs_join()) return element_catalog;
      if (cluster_revision > scenario.revision) {
        throw InputError(
            "--join: the cluster has had an `apply`; prepare an empty directory with `skylease "
            "restore --new-host`");
      }
      for (std::size_t index = 0; index < scenario.hosts.size(); ++index) {
        const std::optional<wire::KeyStatus>& status = channel.get_key_status(index).latest;
        if (!status || keys.accepts_key(status->signing_key_id())) continue;
        throw InputError(fmt::format(
            "--join: host {} is in a key rotation, and does not sign with the key of --key-file; "
            "complete the rotation, or prepare an empty directory with `skylease restore "
            "--new-host`",
            scenario.hosts[index].name));
      }
      const LayoutChange change{.action = LayoutAction::add_host,
                                .at = clock.get_time(),
                                .host = host.name,
                                .address = host.address,
                                .zone = host.zone};
      check_layout_change(change, scenario, network, clock.get_time());
      // A launcher that cannot bind its port must fail before its join is committed.
      if (!own_index) bind_udp_socket(own_endpoint);
      *gossip.mutable_query()->mutable_proposal() = encode_change(scenario.changes, change);
    }
    if (std::exchange(known_hosts, scenario.hosts) != scenario.hosts)
      channel.add_hosts(list_launcher_endpoints(scenario.hosts, base_port, is_other_host));
    channel.broadcast_gossip(gossip);
    run_until(io, poll_interval, [&] { return scenario.changes.size() != count; });
    if (!download) continue;
    if (download->update_scenario(io, channel, scenario)) {
      print_line(fmt::format("adopted network revision {} of another host", scenario.revision));
      element_catalog = download->get_element_catalog();
      network = make_network(scenario, make_world(scenario));
    } else {
      failed_hosts.insert(download->get_host_index());
    }
    download.reset();
    cluster_count.reset();
    start = clock.get_time();
  }
  if (!needs_join()) return element_catalog;
  throw std::runtime_error(fmt::format(
      "--join: timeout after {} s: {}", to_seconds(join_timeout),
      cluster_count ? "region 0 has not committed the change"
                    : "no host answers; all hosts need the same scenario, key file and options"));
}

}  // namespace skylease::runtime
