#include "terminal_host/terminal_host.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/outside_datagrams.hpp"
#include "terminal/terminal_group.hpp"
#include "terminal_host/grant_auditor.hpp"
#include "terminal_host/load_generator.hpp"
#include "terminal_host/outside_relay.hpp"
#include "terminal_host/query_responder.hpp"
#include "terminal_host/terminal_log.hpp"
#include "terminal_host/terminal_store.hpp"
#include "terminal_host/usage_meter.hpp"

namespace skylease {
namespace {

/// A restarted host keeps its radios off while its cache catches up, so that no terminal acts on an
/// outdated row. It waits this long for the registry to answer, and at most `max_catch_up_time`.
constexpr Duration registry_contact_timeout = 400ms;
constexpr Duration max_catch_up_time = 5s;
/// A superseded instance still applies the maps that access nodes sent before they learned of that.
constexpr Duration stop_delay = epoch_duration;

std::vector<terminal::UserRange> list_external_ranges(const World& world,
                                                      terminal::UserRange users) {
  std::vector<terminal::UserRange> ranges;
  for (const Population& population : world.get_populations()) {
    const terminal::UserRange range = terminal_host::get_population_users(population, users);
    if (population.spec.external && range.user_count > 0) ranges.push_back(range);
  }
  return ranges;
}

}  // namespace

/// The state that outlasts a change of the assignment.
struct TerminalHost::Instance {
  Instance(TerminalHost& host, const Network& network, const World& world,
           const NodeOptions& start_options, NodeContext& context);

  NodeOptions options;                 ///< Without the disk.
  std::optional<World> initial_world;  ///< Only for a host with standbys.
  Time start_time;
  customer::UsageOutbox usage_outbox{start_time};
  terminal_host::CustomerCache cache;
  terminal_host::AssignmentTracker assignments;
  rpc::Endpoint endpoint;
  std::optional<terminal_host::RegistryClient> registry;  ///< Absent without external users.
  /// The assignment that a restart continues, or that the host serves under. Absent for a standby.
  std::optional<Assignment> assignment;
  std::optional<Time> stop_time;  ///< Set once the served assignment is superseded.
  bool is_draining = false;
};

struct TerminalHost::Components {
  Components(Instance& instance, const Network& network, World initial_world, const DiskImage& disk,
             NodeContext& context)
      : network(network),
        context(context),
        world(std::move(initial_world)),
        index(to_index(get_host_id(instance.options.address))),
        users(terminal::get_host_users(network, index)),
        cache(instance.cache),
        endpoint(instance.endpoint),
        registry(instance.registry),
        radio(network, world, terminal::get_initial_users(network, index)),
        terminals(network, radio, instance.options, context),
        generator(world, terminal::get_initial_users(network, index), terminals, context),
        external_terminals(world, radio, users, terminals, cache, context),
        store(users, terminals, cache, disk, context),
        watcher(world, terminals, cache, external_terminals, context.get_time()),
        lister(users, cache, watcher, context),
        responder(world, users, radio, terminals, watcher, lister, registry, context),
        meter(network, get_host_id(instance.options.address), cache.get_rows(), terminals, radio,
              instance.usage_outbox, context) {
    if (registry) terminals.set_grant_observer(meter);
    terminals.set_review_observer([this](const terminal::Terminal& terminal) {
      lister.detect_changes(terminal.user);
      external_terminals.handle_review(terminal);
      if (registry) meter.handle_review(terminal);
    });
    terminals.set_request_forwarder([this](const terminal::ForwardedRequest& forwarded) {
      external_terminals.handle_forwarded_request(forwarded.request.report.user);
      registry->send_request(forwarded);
    });
  }

  /// Calls `visit(user)` for each user of `population` on this host.
  template <typename Visitor>
  void visit_users(const Population& population, Visitor visit) const {
    const terminal::UserRange range = terminal_host::get_population_users(
        population, {users.first_user, terminals.get_user_count()});
    for (std::uint32_t index = 0; index < range.user_count; ++index) visit(range.get_user(index));
  }

  /// Call before each event that can renew or review a grant.
  void measure_service() {
    if (catch_up_start) return;
    const Time now = context.get_time();
    terminal_host::ServiceHistory& history = responder.get_service_history();
    history.add_lost_epochs(auditor.count_lost_epochs(get_epoch(now)));
    history.sample_meter(terminals.get_service_meter(), now);
  }

  const Network& network;
  NodeContext& context;
  World world;  ///< A copy, to which `external_terminals` adds positions.
  std::uint32_t index;
  terminal::UserRange users;
  terminal_host::CustomerCache& cache;
  rpc::Endpoint& endpoint;
  std::optional<terminal_host::RegistryClient>& registry;
  terminal_host::WorldRadio radio;
  terminal::TerminalGroup terminals;
  terminal_host::LoadGenerator generator;
  terminal_host::ExternalTerminals external_terminals;
  terminal_host::TerminalStore store;
  terminal_host::UserWatcher watcher;
  terminal_host::TerminalLister lister;
  terminal_host::QueryResponder responder;
  terminal_host::UsageMeter meter;
  terminal_host::GrantAuditor auditor{terminals, users.get_user(0)};
  std::optional<terminal_host::OutsideRelay> relay;  ///< Only while an enrolled host serves.
  std::optional<Time> catch_up_start;                ///< Set while the radios are off.
  Time next_cleanup_time = context.get_time();
};

TerminalHost::Instance::Instance(TerminalHost& host, const Network& network, const World& world,
                                 const NodeOptions& start_options, NodeContext& context)
    : options{start_options.address, start_options.tunables},
      start_time(context.get_time()),
      assignments(network, options.address, context),
      endpoint(context, options.address, std::bind_front(&TerminalHost::handle_call, &host)) {
  const TerminalHostId id = get_host_id(options.address);
  if (network.has_standbys(id)) initial_world.emplace(world);
  auto ranges = list_external_ranges(world, terminal::get_host_users(network, to_index(id)));
  if (ranges.empty()) return;
  const auto annotate_poll = [this, &host](wire::FeedPoll& poll) {
    poll.set_is_overloaded(assignments.get_served_assignment() &&
                           host.components_->terminals.is_overloaded());
    poll.set_is_standby(!assignment);
    poll.set_is_draining(is_draining);
  };
  registry.emplace(network, endpoint, std::move(ranges), cache, assignments, annotate_poll,
                   std::bind_front(&TerminalHost::handle_row, &host));
}

TerminalHost::TerminalHost(const Network& network, const World& world, const NodeOptions& options,
                           NodeContext& context)
    : instance_(std::make_unique<Instance>(*this, network, world, options, context)),
      components_(std::make_unique<Components>(*instance_, network, world, options.disk, context)) {
  instance_->assignment = instance_->assignments.find_due_assignment();
  if (!options.first_start) {
    restore_state(options.disk);
  } else if (instance_->assignment) {
    instance_->assignments.start_serving(*instance_->assignment);
    components_->meter.start_tenure(*instance_->assignment, context.get_time());
  } else {
    components_->catch_up_start = context.get_time();
  }
  if (!instance_->assignment) instance_->assignments.record_state();
}

TerminalHost::~TerminalHost() = default;

void TerminalHost::handle_message(const Envelope& envelope, std::string_view payload) {
  if (envelope.source == outside_address) {
    if (components_->relay) components_->relay->handle_datagram(payload);
  } else if (envelope.source.role == Role::registry || envelope.source.role == Role::api_agent) {
    instance_->endpoint.handle_message(envelope.source, payload);
    follow_assignment();
    resume_if_due();
    components_->responder.answer_waiting_queries();
  } else if (instance_->assignments.filter_message(envelope.source, payload)) {
    if (components_->relay)
      components_->relay->forward_downlink(to_id<AccessNodeId>(envelope.source.index), payload);
    components_->measure_service();
    components_->terminals.handle_message(envelope, payload);
  } else {
    follow_assignment();
  }
}

void TerminalHost::handle_call(const rpc::Ticket& ticket, const std::string& request) {
  Components& host = *components_;
  wire::HostCall call;
  if (!call.ParseFromString(request)) return host.endpoint.reject_call(ticket);
  if (call.has_push() && ticket.caller.role == Role::registry && host.registry)
    return host.registry->handle_push(ticket, std::move(*call.mutable_push()));
  if (call.has_first_legacy_user()) {
    return host.endpoint.send_reply(
        ticket, host.cache.list_legacy_terminals(call.first_legacy_user()).SerializeAsString());
  }
  // A waiting query outlives the components if the assignment changes.
  handle_query(call.query(), [this, ticket](const wire::HostAnswer& answer) {
    instance_->endpoint.send_reply(ticket, answer.SerializeAsString());
  });
}

void TerminalHost::handle_row(wire::Customer row) {
  Components& host = *components_;
  const auto user = to_id<UserId>(row.user());
  const std::optional<wire::Customer> previous = host.cache.get_rows().find_row(user);
  const bool has_left_fleet = previous && previous->fleet() != row.fleet();
  const std::string fleet = row.fleet();
  const bool has_itinerary = row.has_itinerary();
  host.meter.handle_row(row);
  // A superseded instance would date the moves that it has missed, and so the ranks, from now.
  if (host.catch_up_start ||
      instance_->assignments.find_due_assignment() != instance_->assignment) {
    host.external_terminals.cache_row(std::move(row));
  } else {
    host.external_terminals.apply_row(std::move(row));
  }
  host.lister.mark_changed(user, has_left_fleet || (host.catch_up_start && !previous));
  host.lister.set_fleet(user, fleet);
  if (has_itinerary) host.lister.mark_step(user);
  if (user == host.users.get_user(0)) update_relay();
  if (host.relay) host.relay->mark_changed(user);
}

void TerminalHost::update_relay() {
  Components& host = *components_;
  const std::optional<Assignment> assignment = instance_->assignments.get_served_assignment();
  const auto row = host.cache.get_rows().find_row(host.users.get_user(0));
  if (!assignment || !row || !row->has_enrolment() ||
      (host.relay && host.relay->get_enrolment().key() == row->enrolment().key())) {
    return;
  }
  host.relay.emplace(
      terminal_host::OutsideRelay::Environment{host.network, host.context,
                                               instance_->options.address, *assignment,
                                               host.cache.get_rows(), host.terminals, host.radio},
      row->enrolment());
}

void TerminalHost::resume_if_due() {
  Components& host = *components_;
  if (!host.catch_up_start || !instance_->assignment) return;
  if (host.registry && !host.registry->has_caught_up() &&
      host.context.get_time() <
          *host.catch_up_start +
              (host.registry->is_receiving_rows() ? max_catch_up_time : registry_contact_timeout)) {
    return;
  }
  start_terminals(*instance_->assignment, host.context.get_time(), instance_->start_time);
}

void TerminalHost::start_terminals(Assignment assignment, Time process_start, Time downtime_start) {
  Components& host = *components_;
  host.catch_up_start.reset();
  instance_->assignments.start_serving(assignment);
  host.store.set_started_assignment(assignment);
  host.terminals.set_assignment(assignment);
  host.generator.assume_earlier_requests();
  host.external_terminals.start_terminals(process_start, /*is_takeover=*/assignment > 0);
  host.meter.start_tenure(assignment, downtime_start);
  host.responder.get_service_history().add_downtime(
      static_cast<std::uint64_t>(host.terminals.get_metrics().at("min_rate_users")) *
      ((host.context.get_time() - downtime_start) / epoch_duration));
  update_relay();
}

void TerminalHost::follow_assignment() {
  Instance& instance = *instance_;
  const std::optional<Assignment> due_assignment = instance.assignments.find_due_assignment();
  if (due_assignment == instance.assignment) return;
  const bool starts = due_assignment && instance.registry->has_caught_up();
  if (!starts && !instance.assignment) return;
  if (instance.assignments.get_served_assignment()) {
    const Time now = components_->context.get_time();
    if (!instance.stop_time) instance.stop_time = now + stop_delay;
    if (!starts && now < *instance.stop_time) return;
    instance.stop_time.reset();
    components_->external_terminals.restore_late_entry_epochs();
    components_->terminals.record_takeover();
    components_->meter.settle_all_accounts(/*is_taken_over=*/true);
    instance.assignments.stop_serving();
  }
  instance.assignment = starts ? due_assignment : std::nullopt;
  auto queries = components_->responder.take_waiting_queries();
  replace_components();
  if (starts) {
    instance.registry->expect_lease();
    start_terminals(*due_assignment, instance.start_time,
                    components_->context.get_time() - instance.registry->get_failure_age());
  }
  for (auto& [query, handler] : queries) handle_query(query, std::move(handler));
}

void TerminalHost::replace_components() {
  NodeContext& context = components_->context;
  const std::unique_ptr<Components> previous =
      std::exchange(components_, std::make_unique<Components>(*instance_, components_->network,
                                                              instance_->initial_world.value(),
                                                              DiskImage(), context));
  components_->store.continue_log(previous->store);
  components_->store.set_started_assignment(instance_->assignments.get_started_assignment());
  components_->catch_up_start = context.get_time();
  load_cached_users();
}

void TerminalHost::handle_timer() {
  instance_->endpoint.handle_timer();
  follow_assignment();
  Components& host = *components_;
  resume_if_due();
  instance_->assignments.handle_timer();
  host.measure_service();
  if (!host.catch_up_start) {
    if (instance_->initial_world) host.terminals.advance_report_version();
    host.generator.handle_timer();
    for (const UserId user : host.external_terminals.advance_journeys())
      host.lister.mark_step(user);
    host.terminals.handle_timer();
  }
  if (!host.catch_up_start || !instance_->assignment) host.store.save_if_due();
  if (host.registry) host.registry->handle_timer();
  host.responder.handle_timer();
  if (!host.registry || host.context.get_time() < host.next_cleanup_time) return;
  host.next_cleanup_time = host.context.get_time() + epoch_duration;
  if (host.catch_up_start) return;
  for (const UserId user : host.external_terminals.take_overdue_users())
    host.lister.detect_changes(user);
  if (host.context.get_time() < host.registry->get_lease_end()) {
    for (const auto& [user, sequence] : host.external_terminals.list_used_sequences())
      host.registry->send_request({.request = {.report = {.user = user}, .sequence = sequence}});
  }
  host.meter.handle_timer(host.context.get_time() < host.registry->get_lease_end());
  if (host.relay) host.relay->handle_timer();
  host.external_terminals.free_deleted_terminals();
}

Time TerminalHost::get_next_timer() const {
  const Components& host = *components_;
  const Time next_call =
      std::min(host.endpoint.get_next_timer(),
               host.registry ? std::min(host.registry->get_next_timer(), host.next_cleanup_time)
                             : infinite_time);
  if (host.catch_up_start) return next_call;
  return std::min({next_call, instance_->assignments.get_next_timer(),
                   host.generator.get_next_timer(), host.external_terminals.get_next_journey_time(),
                   host.terminals.get_next_timer()});
}

void TerminalHost::handle_write_result(std::uint64_t write_id, bool succeeded) {
  components_->store.handle_write_result(write_id, succeeded);
}

void TerminalHost::set_draining(bool is_draining) { instance_->is_draining = is_draining; }

void TerminalHost::handle_network_change() {
  components_->radio.handle_network_change();
  components_->terminals.handle_network_change();
  if (components_->relay) components_->relay->handle_network_change();
}

void TerminalHost::handle_stop() {
  if (components_->catch_up_start) return;
  components_->terminals.handle_stop();
  components_->store.save_final_state();
}

Metrics TerminalHost::get_metrics() const {
  Metrics metrics = components_->terminals.get_metrics();
  double& served_count = metrics["min_rate_users_served"];
  served_count -=
      std::min(served_count, static_cast<double>(components_->auditor.get_unserved_count()));
  metrics["catching_up"] = components_->catch_up_start && instance_->assignment;
  if (components_->relay) components_->relay->add_metrics(metrics);
  if (instance_->initial_world) {
    metrics["standby"] = !instance_->assignment;
    metrics["assignment"] = static_cast<double>(instance_->assignments.get_started_assignment());
  }
  return metrics;
}

void TerminalHost::restore_state(const DiskImage& disk) {
  Components& host = *components_;
  wire::TerminalLogRecord log;
  try {
    log = terminal_host::read_terminal_log(disk, host.users);
  } catch (const terminal_host::DamagedLogError& error) {
    if (!host.world.is_customer(host.users.get_user(0))) throw;
    spdlog::warn("{}; reading the customers from the registry, if it has imported them",
                 error.what());
    host.store.keep_damaged_log();
    host.registry->report_damaged_cache();
  }
  host.store.set_revision(log.revision());
  host.cache.load_log(log);
  if (instance_->initial_world) {
    instance_->assignments.observe_started_assignment(log.started_assignment());
    host.store.set_started_assignment(log.started_assignment());
  }
  instance_->assignment = instance_->assignments.find_due_assignment();
  load_cached_users();
  const customer::CustomerRows& rows = host.cache.get_rows();
  for (const wire::StoredAdmission& row : log.admissions()) {
    const auto user = to_id<UserId>(row.user());
    // A terminal that was freed after its deletion has no further row in the log.
    const std::optional<wire::Customer> customer = rows.find_row(user);
    if (customer ? !customer->is_deleted() : !host.world.is_external(user))
      host.terminals.restore_admission(row);
  }
  host.catch_up_start = host.context.get_time();
  resume_if_due();
}

void TerminalHost::load_cached_users() {
  Components& host = *components_;
  const customer::CustomerRows& rows = host.cache.get_rows();
  for (std::optional<UserId> user = rows.find_next_user(0, UINT32_MAX); user;
       user = rows.find_next_user(to_index(*user) + 1, UINT32_MAX)) {
    host.external_terminals.extend_users(to_index(*user));
    host.terminals.get_change_tracker().mark_changed(*user);
    host.lister.mark_changed(*user, /*may_have_left_fleet=*/true);
  }
}

Epoch TerminalHost::get_rank_epoch(UserId user) const {
  return components_->terminals.get_terminal(user).admission.get_rank_epoch();
}

void TerminalHost::record_closing_rows() { components_->terminals.record_closing_rows(); }

void TerminalHost::record_opening_rows() {
  instance_->assignments.record_state();
  if (components_->catch_up_start) return;
  components_->terminals.record_opening_rows();
  components_->external_terminals.record_opening_rows();
}

void TerminalHost::repeat_requests(std::size_t population_index) {
  if (components_->catch_up_start) return;
  components_->visit_users(components_->world.get_populations().at(population_index),
                           [&](UserId user) { components_->terminals.repeat_request(user); });
}

std::vector<std::uint32_t> TerminalHost::count_min_rate_users(std::size_t population_index) const {
  const World& world = components_->world;
  const Population& population = world.get_populations().at(population_index);
  const bool counts_links = population.min_rate_user_count == 0;
  std::vector<std::uint32_t> user_counts(components_->network.get_access_node_count());
  components_->visit_users(population, [&](UserId user) {
    if (!counts_links && world.get_user(user).terms.min_rate_bps == 0) return;
    for (const auto& [node, grant] : components_->terminals.get_links(user)) {
      if (counts_links || (!grant.ranges.empty() && grant.origin != GrantOrigin::protection)) {
        ++user_counts[to_index(node)];
      }
    }
  });
  return user_counts;
}

wire::HostAnswer TerminalHost::read_usage(const std::string& serialized_query) {
  wire::UsageQuery query;
  wire::HostAnswer answer;
  if (!query.ParseFromString(serialized_query)) return answer;
  if (query.is_final()) components_->meter.settle_all_accounts(/*is_taken_over=*/false);
  const bool has_customers = instance_->cache.get_rows().find_next_user(0, UINT32_MAX).has_value();
  answer.set_usage(instance_->usage_outbox.get_batch(query.stored_batch_number(), has_customers)
                       .SerializeAsString());
  return answer;
}

void TerminalHost::handle_query(const wire::HostQuery& query,
                                terminal_host::AnswerHandler handler) {
  if (query.has_read_usage()) return handler(read_usage(query.read_usage()));
  const bool reads_users = !query.has_get_service_samples() && !query.has_list_problems();
  // A query can wait for a lease, so the assignment is that of the time of its answer.
  auto send_answer = [this, reads_users, handler = std::move(handler)](wire::HostAnswer answer) {
    if (reads_users && is_superseded()) {
      answer.Clear();
      answer.set_is_standby(true);
      answer.set_is_stale(true);
    }
    answer.set_assignment(instance_->assignments.get_started_assignment());
    handler(std::move(answer));
  };
  if (reads_users && is_superseded()) return send_answer({});
  components_->responder.handle_query(query, std::move(send_answer));
}

bool TerminalHost::is_superseded() const {
  return !instance_->assignment ||
         instance_->assignments.get_started_assignment() > *instance_->assignment;
}

}  // namespace skylease
