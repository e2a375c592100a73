#include <spdlog/spdlog.h>

#include <ranges>

#include "api_agent/api_agent.hpp"
#include "controller/controller.hpp"
#include "deployment/nodes.hpp"
#include "registry/registry_node.hpp"
#include "runtime/directories/data_directory.hpp"
#include "runtime/directories/first_start.hpp"
#include "runtime/node/role_adapter.hpp"
#include "runtime/system/run_clock.hpp"
#include "terminal_host/terminal_host.hpp"
#include "world/booked_routes.hpp"

namespace skylease::runtime {
namespace {

using registry::RegistryNode;

/// A query can come from another machine.
void add_shortfalls(const RegistryNode& node, wire::NodeAnswer& answer) {
  constexpr int max_shortfall_count = 32;
  const std::optional<std::vector<Shortfall>> shortfalls = node.list_shortfalls();
  (*answer.mutable_metrics())["shortfalls_known"] = shortfalls.has_value();
  if (!shortfalls) return;
  for (const Shortfall& shortfall : *shortfalls | std::views::take(max_shortfall_count)) {
    wire::Shortfall& row = *answer.add_shortfalls();
    row.set_tile(to_index(shortfall.tile));
    row.set_epoch(shortfall.epoch);
    row.set_excess_count(shortfall.round_excess_count());
    row.set_minimum_count(shortfall.minimum_count);
  }
}

void force_recovery(Node& node, const wire::ForcedRecovery& recovery) {
  const raft::Membership membership{{recovery.members().begin(), recovery.members().end()}};
  if (auto* const registry = dynamic_cast<RegistryNode*>(&node))
    return registry->force_recovery(recovery.min_term(), recovery.is_voting(), membership);
  force_replica_recovery(node, recovery.min_term(), recovery.is_voting(), membership);
}

wire::NodeAnswer answer_replica_query(Node& node, const wire::NodeQuery& query) {
  wire::NodeAnswer answer;
  if (query.has_layout()) {
    auto* const registry = dynamic_cast<RegistryNode*>(&node);
    *answer.mutable_layout() = registry ? registry->answer_layout_query(query.layout())
                                        : answer_layout_query(node, query.layout());
  }
  if (query.has_ledger()) {
    if (auto ledger = answer_ledger_query(node, query.ledger()))
      *answer.mutable_ledger() = std::move(*ledger);
  }
  return answer;
}

wire::NodeAnswer count_min_rate_users(const TerminalHost& host, std::uint32_t population_index) {
  wire::NodeAnswer answer;
  const std::vector<std::uint32_t> user_counts = host.count_min_rate_users(population_index);
  for (std::uint32_t index = 0; index < user_counts.size(); ++index) {
    if (user_counts[index] > 0) (*answer.mutable_user_counts())[index] = user_counts[index];
  }
  return answer;
}

/// Returns when the HTTP request of `query` arrived, by the node's clock.
Time get_arrival_time(const wire::HostQuery& query, NodeContext& context) {
  // In this order, a pause between the two readings can only make the result earlier.
  const Time now = context.get_time();
  if (!query.has_arrival_instant_us()) return now;
  const RunClock::Instant arrival{Duration(query.arrival_instant_us())};
  return now - RunClock(arrival).get_time();
}

void forward_host_query(Node& node, NodeContext& context, const wire::HostQuery& query,
                        const RoleAdapter::AnswerSender& send_answer) {
  auto send_host_answer = [send_answer](wire::HostAnswer host_answer) {
    wire::NodeAnswer answer;
    *answer.mutable_host() = std::move(host_answer);
    send_answer(std::move(answer));
  };
  if (auto* const agent = dynamic_cast<ApiAgent*>(&node))
    return agent->handle_query(query, std::move(send_host_answer),
                               get_arrival_time(query, context));
  dynamic_cast<TerminalHost&>(node).handle_query(query, std::move(send_host_answer));
}

class FullRoleAdapter final : public RoleAdapter {
 public:
  std::unique_ptr<DiskWriter> load_files(const ClusterDirectory& directory,
                                         const wire::ClusterConfig& config,
                                         NodeOptions& options) override {
    role_ = options.address.role;
    if (!is_replica(role_) && role_ != Role::terminal_host)
      return RoleAdapter::load_files(directory, config, options);
    if (role_ != Role::controller) world_ = std::make_unique<World>(directory.read_world());
    // The registry may know only the routes that populations book.
    if (role_ == Role::registry && !has_booked_routes(*world_)) world_.reset();
    const auto read_files = [&](const std::filesystem::path& path) {
      std::filesystem::create_directory(path);
      for (const std::filesystem::path& file : set_aside_unreadable_files(path))
        spdlog::warn("continuing without an unreadable file, which is now {}", file.string());
      options.disk.merge(read_data_directory(path));
    };
    const std::filesystem::path data_path = directory.get_data_path(options.address);
    const std::filesystem::path backup_path = directory.get_backup_path(options.address);
    read_files(data_path);
    if (role_ == Role::terminal_host) read_files(backup_path);
    min_term_ = is_replica(role_) && !options.disk.empty() ? config.min_term() : 0;
    options.is_group_unused = role_ == Role::registry && has_empty_log(options.disk);
    return std::make_unique<DiskWriter>(data_path, backup_path);
  }

  std::unique_ptr<Node> start_node(const Network& network, NodeOptions&& options,
                                   NodeContext& context) override {
    context_ = &context;
    std::unique_ptr<Node> node = make_node(network, world_.get(), std::move(options), context);
    if (min_term_ > 0) {
      auto* const registry = dynamic_cast<RegistryNode*>(node.get());
      registry ? registry->raise_term(min_term_) : raise_replica_term(*node, min_term_);
    }
    return node;
  }

  void handle_command(Node& node, const wire::LauncherCommand& command) override {
    if (command.has_force_recovery()) return force_recovery(node, command.force_recovery());
    dynamic_cast<TerminalHost&>(node).repeat_requests(command.control().repeat_requests());
  }

  bool handle_query(Node& node, const wire::NodeQuery& query,
                    const AnswerSender& send_answer) override {
    if (query.has_specification()) {
      dynamic_cast<ApiAgent&>(node).forward_specification_call(
          query.specification(), [send_answer](const std::string& reply) {
            wire::NodeAnswer answer;
            answer.set_specification(reply);
            send_answer(std::move(answer));
          });
    } else if (query.has_host() && role_ == Role::registry) {
      wire::NodeAnswer answer;
      answer.mutable_host()->set_usage(
          dynamic_cast<RegistryNode&>(node).read_usage(query.host().read_usage()));
      send_answer(std::move(answer));
    } else if (query.has_host()) {
      forward_host_query(node, *context_, query.host(), send_answer);
    } else if (query.has_layout() || query.has_ledger()) {
      send_answer(answer_replica_query(node, query));
    } else if (query.has_population_index()) {
      send_answer(
          count_min_rate_users(dynamic_cast<const TerminalHost&>(node), query.population_index()));
    } else {
      return false;
    }
    return true;
  }

  void add_status(const Node& node, wire::NodeAnswer& answer) override {
    if (role_ == Role::controller) answer.set_status(describe_replica_status(node));
    if (const auto* const registry = dynamic_cast<const RegistryNode*>(&node)) {
      answer.set_status(registry->describe_status());
      add_shortfalls(*registry, answer);
    }
  }

  void record_closing_rows(Node& node) override {
    dynamic_cast<TerminalHost&>(node).record_closing_rows();
  }
  void record_opening_rows(Node& node) override {
    dynamic_cast<TerminalHost&>(node).record_opening_rows();
  }
  void record_audit(Node& node, HistoryWriter& history) override {
    if (const auto audit = role_ == Role::controller ? audit_leader(node) : std::nullopt) {
      for (const LedgerRecord& row : audit->rows) history.add_record(row);
    }
  }

 private:
  Role role_{};
  NodeContext* context_ = nullptr;
  std::unique_ptr<World> world_;  ///< Only terminal hosts may know the scenario.
  Term min_term_ = 0;
};

}  // namespace

std::unique_ptr<RoleAdapter> make_full_role_adapter() {
  return std::make_unique<FullRoleAdapter>();
}

}  // namespace skylease::runtime
