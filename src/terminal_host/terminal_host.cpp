#include "terminal_host/terminal_host.hpp"

#include <algorithm>

#include "terminal/terminal_group.hpp"
#include "terminal_host/external_terminals.hpp"
#include "terminal_host/ledger_reconciler.hpp"
#include "terminal_host/load_generator.hpp"
#include "terminal_host/service_history.hpp"
#include "terminal_host/terminal_lister.hpp"
#include "terminal_host/terminal_log.hpp"
#include "terminal_host/terminal_store.hpp"
#include "terminal_host/tile_problems.hpp"
#include "terminal_host/user_watcher.hpp"
#include "terminal_host/world_radio.hpp"

namespace skylease {

struct TerminalHost::Components {
  Components(const Network& network, World initial_world, const NodeOptions& options,
             NodeContext& context)
      : network(network),
        context(context),
        world(std::move(initial_world)),
        users(terminal::get_host_users(network, options.address.index)),
        radio(network, world, terminal::get_initial_users(network, options.address.index)),
        terminals(network, radio, options, context),
        generator(world, terminal::get_initial_users(network, options.address.index), terminals,
                  context),
        external_terminals(world, radio, users, terminals, context),
        store(users, terminals, external_terminals, options.disk, context),
        watcher(world, terminals, external_terminals),
        lister(users, external_terminals, watcher, context),
        service_history(context.get_time()),
        is_first_start(options.first_start) {
    terminals.set_review_observer([this](const terminal::Terminal& terminal) {
      lister.detect_changes(terminal.user);
      external_terminals.handle_review(terminal);
      // A new revision of unverified settings would overwrite a newer copy.
      if (terminal.admission.change_refusal != AdmissionReason::none &&
          !awaits_recovery(terminal.user) &&
          external_terminals.try_record_refused_change(terminal) && reconciler)
        reconciler->get_writer().queue_copy(terminal.user);
      if (reconciler &&
          external_terminals.try_record_finished_release(terminal, awaits_recovery(terminal.user)))
        reconciler->get_writer().queue_copy(terminal.user);
      if (reconciler && !terminal.is_active())
        reconciler->get_writer().queue_release(terminal, this->context.get_time());
    });
  }

  /// Calls `visit(user)` for each user of `population` on this host.
  template <typename Visitor>
  void visit_users(const Population& population, Visitor visit) const {
    const terminal::UserRange range = terminal_host::get_population_users(
        population, {users.first_user, terminals.get_user_count()});
    for (std::uint32_t index = 0; index < range.user_count; ++index) visit(range.get_user(index));
  }

  /// Whether a region can have a newer state of any terminal, or of that of `user`.
  bool awaits_recovery() const { return reconciler && !reconciler->get_recovery().has_completed(); }
  bool awaits_recovery(UserId user) const {
    return reconciler && world.is_external(user) && !reconciler->get_recovery().is_verified(user);
  }

  const Network& network;
  NodeContext& context;
  World world;  ///< A copy, to which `external_terminals` adds positions.
  terminal::UserRange users;
  terminal_host::WorldRadio radio;
  terminal::TerminalGroup terminals;
  terminal_host::LoadGenerator generator;
  terminal_host::ExternalTerminals external_terminals;
  terminal_host::TerminalStore store;
  terminal_host::UserWatcher watcher;
  terminal_host::TerminalLister lister;
  terminal_host::ServiceHistory service_history;
  bool is_first_start;
  /// Absent unless a launcher relays ledger queries.
  std::optional<terminal_host::LedgerReconciler> reconciler;
};

TerminalHost::TerminalHost(const Network& network, const World& world, const NodeOptions& options,
                           NodeContext& context)
    : components_(std::make_unique<Components>(network, world, options, context)) {
  if (!options.first_start) restore_state(options.disk);
}

TerminalHost::~TerminalHost() = default;

void TerminalHost::handle_message(const Envelope& envelope, std::string_view payload) {
  components_->terminals.handle_message(envelope, payload);
}

void TerminalHost::handle_timer() {
  components_->generator.handle_timer();
  components_->terminals.handle_timer();
  components_->store.save_if_due();
  const Time now = components_->context.get_time();
  components_->watcher.sample_users(now);
  components_->service_history.sample_meter(components_->terminals.get_service_meter(), now);
}

Time TerminalHost::get_next_timer() const {
  return std::min(components_->generator.get_next_timer(), components_->terminals.get_next_timer());
}

void TerminalHost::handle_write_result(std::uint64_t write_id, bool succeeded) {
  components_->store.handle_write_result(write_id, succeeded);
}

void TerminalHost::handle_network_change() {
  components_->radio.handle_network_change();
  components_->terminals.handle_network_change();
}

void TerminalHost::handle_stop() {
  components_->terminals.handle_stop();
  components_->store.save_final_state();
}

Metrics TerminalHost::get_metrics() const { return components_->terminals.get_metrics(); }

void TerminalHost::restore_state(const DiskImage& disk) {
  Components& host = *components_;
  const wire::TerminalLogRecord log = terminal_host::read_terminal_log(disk, host.users);
  host.store.set_revision(log.revision());
  for (const wire::ExternalTerminal& row : log.external_terminals())
    host.external_terminals.extend_users(row.user());
  for (const wire::StoredAdmission& row : log.admissions()) host.terminals.restore_admission(row);
  host.external_terminals.restore_terminals(log.external_terminals());
  host.generator.assume_earlier_requests();
  host.terminals.complete_restart();
  for (const wire::ExternalTerminal& row : log.external_terminals())
    host.lister.mark_changed(to_id<UserId>(row.user()), /*may_have_left_fleet=*/true);
}

Epoch TerminalHost::get_rank_epoch(UserId user) const {
  return components_->terminals.get_terminal(user).admission.get_rank_epoch();
}

void TerminalHost::record_closing_rows() { components_->terminals.record_closing_rows(); }

void TerminalHost::record_opening_rows() {
  components_->terminals.record_opening_rows();
  components_->external_terminals.record_opening_rows();
}

void TerminalHost::repeat_requests(std::size_t population_index) {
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

void TerminalHost::handle_query(const wire::HostQuery& query,
                                terminal_host::AnswerHandler handler) {
  Components& host = *components_;
  if (query.has_wait_for_copies()) {
    start_reconciliation();
    return host.reconciler->add_copy_waiter(query.wait_for_copies(), std::move(handler),
                                            host.context.get_time());
  }
  host.store.send_answer(answer_query(query), std::move(handler));
  if (query.has_exchange_ledger_queries())
    host.reconciler->answer_copy_waiters(host.context.get_time());
}

wire::HostAnswer TerminalHost::answer_query(const wire::HostQuery& query) {
  Components& host = *components_;
  const auto user = to_id<UserId>(query.user());
  if (query.has_get_service_samples())
    return host.service_history.get_samples(query.get_service_samples());
  wire::HostAnswer answer;
  answer.set_awaits_recovery((query.has_list_terminals() && host.awaits_recovery()) ||
                             (query.has_watch_after_us() && host.awaits_recovery(user)));
  if (answer.awaits_recovery()) return answer;
  if (query.has_watch_after_us()) {
    return host.watcher.watch_user(user, Time(query.watch_after_us()), host.context.get_time());
  }
  if (query.has_list_terminals()) return host.lister.list_terminals(user, query.list_terminals());
  if (query.has_find_names()) return find_names(query.find_names());
  if (query.has_exchange_ledger_queries())
    return exchange_ledger_queries(query.exchange_ledger_queries());
  if (query.has_list_problems()) {
    *answer.mutable_problems() = terminal_host::find_tile_problems(host.terminals, host.radio);
  } else if (query.has_change_terminals()) {
    for (const wire::TerminalChange& change : query.change_terminals().changes())
      *answer.add_results() = apply_change(change);
  } else if (query.has_get_user()) {
    *answer.add_snapshots() = host.watcher.make_snapshot(user, host.context.get_time());
  } else {
    wire::TerminalChange change;
    change.set_user(query.user());
    *change.add_commands() = query;
    answer = apply_change(change);
  }
  return answer;
}

wire::HostAnswer TerminalHost::find_names(const wire::TerminalNames& names) const {
  const Components& host = *components_;
  wire::HostAnswer answer = host.lister.find_names(names);
  const auto unverified =
      std::ranges::remove_if(*answer.mutable_snapshots(), [&](const wire::UserSnapshot& snapshot) {
        return host.awaits_recovery(to_id<UserId>(snapshot.user()));
      });
  answer.mutable_snapshots()->erase(unverified.begin(), unverified.end());
  answer.set_awaits_recovery(host.awaits_recovery());
  return answer;
}

wire::HostAnswer TerminalHost::apply_change(const wire::TerminalChange& change) {
  Components& host = *components_;
  wire::HostAnswer answer;
  auto user = to_id<UserId>(change.user());
  // The launcher admits creations, because it knows whether the host has read every region.
  const bool is_creation = !change.commands().empty() && change.commands(0).has_create_terminal();
  answer.set_awaits_recovery(!is_creation && host.reconciler && host.world.is_external(user) &&
                             !host.reconciler->get_recovery().can_apply_change(change));
  if (answer.awaits_recovery()) return answer;
  answer.set_is_disk_failing(is_creation && host.store.is_disk_failing());
  if (answer.is_disk_failing()) return answer;
  answer.set_is_throttled(!host.external_terminals.try_accept_change(change));
  if (answer.is_throttled()) return answer;
  for (wire::HostQuery command : change.commands()) {
    command.set_user(to_index(user));
    if (command.has_create_terminal()) {
      const auto created_user = host.external_terminals.create_terminal(command.create_terminal());
      if (!created_user) return answer;
      user = *created_user;
    } else if (const auto conflict = host.external_terminals.apply_command(command)) {
      answer.set_conflict(*conflict);
      break;
    }
    host.lister.mark_changed(user, command.has_set_fleet() && !is_creation);
    if (!host.reconciler) continue;
    host.reconciler->get_writer().queue_copy(user);
    answer.set_copy_revision(host.external_terminals.find_settings(user)->revision());
  }
  *answer.add_snapshots() = host.watcher.make_snapshot(user, host.context.get_time());
  return answer;
}

void TerminalHost::start_reconciliation() {
  Components& host = *components_;
  if (host.reconciler) return;
  std::vector<terminal::UserRange> recovery_ranges;
  for (const Population& population : host.world.get_populations()) {
    if (population.spec.external && !host.is_first_start)
      recovery_ranges.push_back(terminal_host::get_population_users(population, host.users));
  }
  host.reconciler.emplace(host.network, host.users, host.radio, host.terminals,
                          host.external_terminals, host.lister, recovery_ranges,
                          host.context.get_time());
}

wire::HostAnswer TerminalHost::exchange_ledger_queries(const wire::LedgerAnswers& answers) {
  start_reconciliation();
  wire::HostAnswer answer;
  *answer.mutable_ledger_exchange() =
      components_->reconciler->exchange_queries(answers, components_->context.get_time());
  return answer;
}

}  // namespace skylease
