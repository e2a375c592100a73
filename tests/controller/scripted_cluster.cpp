#include "controller/scripted_cluster.hpp"

#include <spdlog/spdlog.h>

#include "deployment/node_set.hpp"
#include "deployment/nodes.hpp"
#include "protocol/answers.hpp"
#include "support/test_network.hpp"

namespace skylease::controller {
namespace {

constexpr Duration send_interval = 2ms;
constexpr int datagrams_per_interval = 10;

Network make_network(std::uint32_t users_per_host) {
  Network network = make_test_network({.shell = {.satellite_count = 1, .plane_count = 1},
                                       .towns = {{41, -8}, {41, -9}},
                                       .users_per_town = users_per_host,
                                       .region_count = 2,
                                       .cell_count = 2,
                                       .gateway_count = 3,
                                       .zone_count = 3,
                                       .max_users_per_host = users_per_host});
  for (GroundCell& cell : network.cells) cell.radius_km = 200;
  return network;
}

}  // namespace

void ScriptedHost::enqueue_batch(RegionId region, wire::UplinkBatch batch,
                                 std::uint32_t claimed_host,
                                 std::optional<OverdueRequest> overdue_request) {
  batch.set_batch_id(++last_batch_id_);
  wire::Message message;
  message.mutable_uplink()->set_region(to_index(region));
  message.mutable_uplink()->set_terminal_host(claimed_host);
  message.mutable_uplink()->set_batch(batch.SerializeAsString());
  if (overdue_request) {
    append_row(*message.mutable_uplink()->mutable_overdue_requests(), *overdue_request);
  }
  payloads_.emplace_back(envelope_.destination, message.SerializeAsString());
}

void ScriptedHost::enqueue_floor_release(UserId user, std::optional<NodeAddress> cell) {
  wire::Message message;
  message.mutable_claim_request()->set_sent_us(context_.get_time().count());
  append_row(*message.mutable_claim_request()->mutable_claims(), Claim{.user = user});
  payloads_.emplace_back(cell.value_or(envelope_.destination), message.SerializeAsString());
}

void ScriptedHost::handle_message(const Envelope& /*envelope*/, std::string_view payload) {
  wire::Message message;
  ASSERT_TRUE(message.ParseFromString(std::string(payload)));
  const std::vector<Answer> answers = decode_answers(message.downlink()).value();
  answers_.insert(answers_.end(), answers.begin(), answers.end());
}

void ScriptedHost::handle_timer() {
  for (int count = 0; count < datagrams_per_interval && !payloads_.empty(); ++count) {
    const auto& [destination, payload] = payloads_.front();
    context_.send_message({envelope_.source, destination}, payload);
    payloads_.pop_front();
  }
  next_timer_ = context_.get_time() + send_interval;
}

ScriptedClusterTest::ScriptedClusterTest()
    : network(make_network(users_per_host)),
      cluster({network, std::bind_front(&ScriptedClusterTest::start_node, this)}, -2s, 1) {
  for (const Role role : {Role::controller, Role::gateway, Role::registry}) {
    for (NodeAddress node{role}; node.index < network.get_node_count(role); ++node.index) {
      cluster.add_process(node, {});
    }
  }
  cluster.add_process(to_address(network.get_cell_id(0)), {});
  cluster.add_process(to_address(network.get_cell_id(1)), {});
  cluster.add_process({Role::terminal_host, 0}, {});
  cluster.run_until(0s);
}

std::unique_ptr<Node> ScriptedClusterTest::start_node(NodeOptions options, NodeContext& context) {
  options.tunables.best_effort_floor_kbps = 0;
  options.tunables.snapshot_threshold_kib = 64;
  options.token_key = token_key;
  if (options.address.role != Role::terminal_host) {
    return make_node(network, nullptr, std::move(options), context);
  }
  auto node = std::make_unique<ScriptedHost>(
      context, Envelope{options.address, to_address(network.get_cell_id(0))});
  host = node.get();
  return node;
}

void ScriptedClusterTest::TearDown() {
  for (const auto& process : cluster.get_processes()) {
    EXPECT_EQ(process->get_failures(), std::vector<std::string>{});
  }
}

TerminalReport ScriptedClusterTest::make_report(std::uint32_t user, RegionId region) const {
  const Vec3 position = network.get_region(region).centre;
  const LatLon coordinates = to_lat_lon(position);
  return {.user = UserId{user},
          .tile = get_tile(position),
          .lat_deg = static_cast<float>(coordinates.lat_deg),
          .lon_deg = static_cast<float>(coordinates.lon_deg)};
}

AdmissionRequest ScriptedClusterTest::make_request(std::uint32_t user, std::uint32_t sequence,
                                                   std::uint32_t min_rate_bps) const {
  return {make_report(user), sequence, false, {.min_rate_bps = min_rate_bps}};
}

AdmissionRequest ScriptedClusterTest::make_release(std::uint32_t user,
                                                   std::uint32_t sequence) const {
  return {make_report(user), sequence, true};
}

void ScriptedClusterTest::send_requests(const std::vector<AdmissionRequest>& requests,
                                        RegionId region) {
  wire::UplinkBatch batch;
  split_rows(requests, *batch.mutable_requests(), [&] { host->enqueue_batch(region, batch); });
}

void ScriptedClusterTest::send_to_current_leader(const std::vector<AdmissionRequest>& requests) {
  constexpr int retained_uplink_count = 8;
  send_requests(requests);
  for (int count = 0; count < retained_uplink_count; ++count) host->enqueue_batch(home_region, {});
}

Answer ScriptedClusterTest::request_answer(const AdmissionRequest& request, RegionId region) {
  host->take_answers();
  for (int attempt = 0; attempt < 5; ++attempt) {
    send_requests({request}, region);
    run_for(1s);
    const std::vector<Answer> answers = host->take_answers();
    if (!answers.empty()) return answers.front();
  }
  throw std::runtime_error(fmt::format("no answer to sequence {} in 5 s", request.sequence));
}

double ScriptedClusterTest::get_metric(NodeAddress node, const std::string& name) const {
  const Node* running = cluster.find_process(node)->get_node();
  return running ? running->get_metrics().at(name) : 0;
}

NodeAddress ScriptedClusterTest::find_leader(RegionId region) const {
  const auto get_led_term = [&](ControllerId id) {
    return get_metric(to_address(id), "leader") * get_metric(to_address(id), "term");
  };
  const ControllerId leader =
      std::ranges::max(network.get_region(region).replicas, {}, get_led_term);
  if (get_led_term(leader) == 0) {
    throw std::runtime_error(fmt::format("region {} has no leader", to_index(region)));
  }
  return to_address(leader);
}

void ScriptedClusterTest::apply_operation(FaultCommand::Operation operation, NodeAddress node) {
  cluster.execute_command({operation, node});
}

void ScriptedClusterTest::set_conditions(NodeAddress node, const wire::NodeConditions& conditions) {
  FaultCommand command{FaultCommand::Operation::control, node};
  *command.control.mutable_set_conditions() = conditions;
  cluster.execute_command(command);
}

wire::NodeConditions ScriptedClusterTest::make_cut(Role role) const {
  NodeSet peers;
  for (NodeAddress node{role}; node.index < network.get_node_count(role); ++node.index) {
    peers.insert(node);
  }
  wire::NodeConditions conditions;
  wire::CutCondition& cut = *conditions.add_cuts();
  *cut.mutable_peers() = make_node_filter(peers);
  cut.set_inbound(true);
  cut.set_outbound(true);
  return conditions;
}

}  // namespace skylease::controller
