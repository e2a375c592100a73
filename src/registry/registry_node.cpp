#include "registry/registry_node.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "customer/registry_members.hpp"

namespace skylease::registry {
namespace {

constexpr std::size_t max_example_count = 10;
constexpr Duration maintenance_interval = 100ms;
constexpr Duration leadership_record_interval = 1s;
/// Exceeds an election.
constexpr Duration min_detour_outage = 1s;

/// Whether nodes of the two roles exchange calls or Raft messages through a replica.
bool can_relay(Role source, Role peer) {
  return source == Role::registry || (source == Role::controller && peer == Role::registry) ||
         (source == Role::api_agent && (peer == Role::registry || peer == Role::terminal_host)) ||
         (source == Role::terminal_host && (peer == Role::registry || peer == Role::api_agent));
}

}  // namespace

RegistryNode::RegistryNode(const Network& network, NodeOptions options, NodeContext& context,
                           RouteSource routes)
    : network_(network),
      context_(context),
      address_(options.address),
      is_first_start_(options.first_start),
      is_group_unused_(options.is_group_unused),
      replica_({.member_index = options.address.index,
                .member_count = network.count_slots(network.get_registry_layout()),
                .first_start = options.first_start,
                .random_seed = context.draw_random(),
                .snapshot_threshold_bytes =
                    static_cast<std::size_t>(options.tunables.snapshot_threshold_kib) << 10,
                .is_group_unused = options.is_group_unused,
                .timeout_extension = customer::get_registry_timeout_extension(network)},
               std::exchange(options.disk, {}), *this, context.get_time()),
      endpoint_(context, options.address, std::bind_front(&RegistryNode::handle_call, this)),
      environment_{network_,         context_,        cluster_clock_,          replica_,
                   endpoint_,        table_,          unacknowledged_changes_, charges_,
                   options.tunables, options.run_end, specification_,          std::move(routes)} {}

CustomerTable RegistryNode::make_table() {
  return {network_, std::bind_front(&RegistryNode::handle_row, this), &obligations_};
}

void RegistryNode::handle_message(const Envelope& envelope, std::string_view payload) {
  if (rpc::is_relayed(payload)) {
    malformed_message_count_ += !handle_relayed_message(envelope.source, payload);
    return finish_event();
  }
  const bool is_from_member = envelope.source.role == Role::registry;
  if (is_from_member) member_router_.handle_direct_datagram(envelope.source);
  const bool is_valid = is_from_member ? handle_member_message(envelope.source, payload)
                                       : endpoint_.handle_message(envelope.source, payload);
  malformed_message_count_ += !is_valid;
  finish_event();
}

bool RegistryNode::handle_member_message(NodeAddress member, std::string_view payload) {
  return member.index < network_.get_registry_layout().replicas.size() &&
         replica_.handle_message(member.index, payload, context_.get_time());
}

bool RegistryNode::handle_relayed_message(NodeAddress source, std::string_view payload) {
  std::optional<wire::RelayedRpcDatagram> datagram = rpc::parse_relayed(payload);
  if (!datagram) return false;
  const NodeAddress peer = rpc::get_peer(*datagram);
  if (!can_relay(source.role, peer.role) || peer == address_ || peer == source ||
      (datagram->is_second_hop() && source.role != Role::registry)) {
    return false;
  }
  // This node can lack a node that was just added.
  if (!network_.contains_node(peer) ||
      (is_replica(peer.role) && network_.get_controller(*network_.find_placement(peer)).is_removed))
    return true;
  if (!datagram->is_second_hop()) {
    rpc::forward_datagram(context_, address_, source, std::move(*datagram));
    return true;
  }
  if (peer.role != Role::registry) return endpoint_.handle_message(source, payload);
  member_router_.handle_relayed_datagram(source, *datagram);
  return handle_member_message(peer, datagram->payload());
}

void RegistryNode::handle_call(const rpc::Ticket& ticket, const std::string& request) {
  if (!leadership_ || !leadership_->is_serving()) return endpoint_.reject_call(ticket);
  if (request.empty()) return endpoint_.send_reply(ticket, {});
  if (ticket.caller.role == Role::controller &&
      leadership_->get_holds().handle_call(ticket, request))
    return;
  wire::RegistryCall call;
  const bool is_parsed = call.ParseFromString(request);
  // This leader was deposed, and would take the host's newer rows for a discarded history.
  if (is_parsed && call.poll().cursor().term() > replica_.get_term())
    return raise_term(call.poll().cursor().term());
  if (is_parsed && leadership_->handle_call(ticket, call)) return;
  ++malformed_message_count_;
  endpoint_.reject_call(ticket);
}

void RegistryNode::handle_timer() {
  if (const Time now = context_.get_time(); now >= next_maintenance_time_) {
    next_maintenance_time_ = now + maintenance_interval;
    if (replica_.get_leader()) last_leader_time_ = now;
    replacer_.request_replacements(get_epoch(now), is_group_unused_, now);
    if (is_draining_ && replica_.is_ready()) replica_.resign_leadership(now);
    finish_event();
    record_leadership(now);
  }
  if (context_.get_time() >= replica_.get_next_timer()) {
    replica_.handle_timer(context_.get_time());
    finish_event();
  }
  endpoint_.handle_timer();
  if (leadership_ && context_.get_time() >= leadership_->get_next_timer())
    leadership_->handle_timer();
}

// The rows repeat, so that each segment of the history shows its leader.
void RegistryNode::record_leadership(Time now) {
  if (!leadership_ || now < next_record_time_) return;
  next_record_time_ = now + leadership_record_interval;
  context_.get_history().add_assignment({context_.get_record_time(), replica_.get_term()});
}

Time RegistryNode::get_next_timer() const {
  return std::min({next_maintenance_time_, replica_.get_next_timer(), endpoint_.get_next_timer(),
                   leadership_ ? leadership_->get_next_timer() : infinite_time});
}

void RegistryNode::handle_write_result(std::uint64_t write_id, bool succeeded) {
  replica_.handle_write_result(write_id, succeeded, context_.get_time());
  finish_event();
}

void RegistryNode::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  replica_.set_candidacy_delay(is_draining ? raft::drained_candidacy_delay : 0ms);
}

wire::LayoutAnswer RegistryNode::answer_layout_query(const wire::LayoutQuery& query) {
  if (query.loaded_version() > 0) environment_.loaded_layout_version = query.loaded_version();
  wire::LayoutAnswer answer = replacer_.answer_query(query);
  answer.set_is_ready_leader(replica_.is_ready());
  return answer;
}

void RegistryNode::raise_term(Term min_term) {
  replica_.raise_term(min_term, context_.get_time());
  finish_event();
}

void RegistryNode::force_recovery(Term min_term, bool is_voting,
                                  const raft::Membership& membership) {
  replica_.force_recovery(min_term, is_voting, membership, context_.get_time());
  finish_event();
}

void RegistryNode::end_outdated_leadership() {
  if (!leadership_ || (replica_.is_ready() && leadership_->get_term() == replica_.get_term()))
    return;
  spdlog::info("the registry's term {} has ended: {}; input delay {} ms", leadership_->get_term(),
               replica_.describe_status(), context_.get_input_delay() / 1ms);
  leadership_.reset();
  endpoint_.reject_unanswered_calls();
}

void RegistryNode::finish_event() {
  end_outdated_leadership();
  if (!leadership_ && replica_.is_ready()) {
    spdlog::info("leading the registry in term {} with {} charges", replica_.get_term(),
                 charges_.size());
    leadership_ = std::make_unique<Leadership>(environment_, is_first_start_);
  }
  if (leadership_) leadership_->finish_event();
}

void RegistryNode::send_to_member(std::size_t member_index, std::string_view payload) {
  const std::vector<ControllerId>& replicas = network_.get_registry_layout().replicas;
  // A recovered group needs a member that the layout has removed, until it has repeated the move.
  const bool is_needed = replica_.is_voting() && replica_.get_membership().contains(member_index);
  if (member_index >= replicas.size() ||
      (network_.get_controller(replicas[member_index]).is_removed && !is_needed))
    return;
  const NodeAddress member{Role::registry, static_cast<std::uint32_t>(member_index)};
  start_member_detour(member);
  member_router_.send_datagram(member, payload);
}

// After a partial cut, the only member that reaches a majority can have an older log than its
// voters, so that nobody wins an election.
void RegistryNode::start_member_detour(NodeAddress member) {
  if (replica_.get_leader() || context_.get_time() < last_leader_time_ + min_detour_outage) return;
  std::vector<NodeAddress> relays = customer::list_registry_members(network_);
  std::erase_if(relays, [&](NodeAddress relay) { return relay == member || relay == address_; });
  if (!relays.empty())
    member_router_.start_detour(member, relays[++detour_counts_[member] % relays.size()]);
}

void RegistryNode::apply_entry(std::string_view entry) {
  end_outdated_leadership();
  table_.apply_entry(entry, [this](const wire::RegistryOperation& operation, Outcome outcome) {
    if (operation.has_charges()) charges_.apply_changes(operation.charges());
    if (operation.has_assignment()) add_assignment(operation.assignment());
    if (operation.has_specification())
      specification_.apply_operation(operation.specification(), table_.get_cursor().term());
    if (leadership_) leadership_->handle_outcome(outcome);
  });
}

void RegistryNode::add_unacknowledged_changes(UserId user, std::uint64_t first_revision,
                                              std::uint64_t last_revision) {
  const TerminalHostId host = network_.get_terminal_host(user);
  for (std::uint32_t index = 0; index < network_.get_instance_count(host); ++index) {
    unacknowledged_changes_.add_changes(get_instance_address(host, index), first_revision,
                                        last_revision, context_.get_time());
  }
}

void RegistryNode::add_assignment(const wire::HostAssignment& assignment) {
  unacknowledged_changes_.add_assignment(to_id<TerminalHostId>(assignment.host()),
                                         context_.get_time());
}

void RegistryNode::handle_row(const wire::Customer& row) {
  add_unacknowledged_changes(to_id<UserId>(row.user()), row.revision(), row.revision());
  if (leadership_) leadership_->handle_row(row);
}

std::string RegistryNode::save_snapshot() {
  wire::RegistrySnapshot tables;
  tables.set_specification(specification_.save_snapshot());
  obligations_.save_records(tables);
  return table_.finish_snapshot() + charges_.finish_snapshot() + tables.SerializeAsString();
}

void RegistryNode::load_snapshot(std::string_view snapshot) {
  end_outdated_leadership();
  table_ = make_table();
  unacknowledged_changes_ = {};
  specification_ = {};
  charges_ = {};
  if (snapshot.empty()) return;
  const wire::RegistrySnapshot tables = table_.load_snapshot(snapshot);
  for (const wire::ChargeChanges& changes : tables.charges()) charges_.apply_changes(changes);
  for (const wire::HostAssignment& assignment : tables.assignments()) add_assignment(assignment);
  specification_.load_snapshot(tables.specification());
  obligations_.load_records(tables);
  for (const std::uint32_t first_user : std::views::keys(table_.get_ranges())) {
    add_unacknowledged_changes(to_id<UserId>(first_user), 1, table_.get_cursor().revision());
  }
}

std::string RegistryNode::describe_status() const {
  std::string status = replica_.describe_status();
  if (!leadership_) return status;
  if (const auto users = leadership_->get_auditor().list_users_without_row(max_example_count);
      !users.empty()) {
    status += "; served users without a row:";
    for (const UserId user : users) status += fmt::format(" {}", to_index(user));
  }
  if (const auto& names = table_.get_rows().get_duplicate_names(); !names.empty()) {
    status += "; duplicate names:";
    for (const std::string& name : std::views::take(names, max_example_count / 2))
      status += fmt::format(" \"{}\"", name);
  }
  return status;
}

Metrics RegistryNode::get_metrics() const {
  return {
      {"leader", replica_.is_leader()},
      {"ready", leadership_ && leadership_->is_serving()},
      {"voting", replica_.is_voting() && replica_.is_member()},
      {"has_spare_voter", replica_.has_spare_voter()},
      {"non_member", !replica_.is_member()},
      {"has_leader", replica_.get_leader().has_value()},
      {"disk_failing", replica_.is_disk_failing()},
      {"disk_stalled", replica_.is_disk_stalled()},
      {"data_lost", replica_.is_data_lost()},
      {"term", replica_.get_term()},
      {"timeout_extension_seconds", to_seconds(replica_.get_timeout_extension())},
      {"last_log_term", replica_.get_last_position().first},
      {"last_log_index", replica_.get_last_position().second},
      {"customers", table_.get_rows().get_terminal_count()},
      {"pending_customers", table_.get_pending_users().size()},
      {"idempotency_keys", table_.get_outcomes().size()},
      {"duplicate_names", table_.get_rows().get_duplicate_names().size()},
      {"importing_hosts", leadership_ ? leadership_->get_importer().count_unfinished_imports() : 0},
      {"users_without_row", leadership_ ? leadership_->get_auditor().count_users_without_row() : 0},
      {"charged_minimum_bps", leadership_ ? leadership_->get_holds().get_charged_rate_bps() : 0},
      {"booked_minimum_bps", leadership_ ? leadership_->get_holds().get_booked_rate_bps() : 0},
      {"unread_ledgers", leadership_ ? leadership_->get_holds().get_unread_ledger_count() : 0},
      {"malformed_messages_total", malformed_message_count_}};
}

}  // namespace skylease::registry
