#include "gateway/gateway.hpp"

#include <algorithm>
#include <vector>

#include "core/overload_monitor.hpp"
#include "core/random.hpp"
#include "core/timing.hpp"
#include "gateway/capacity_pool.hpp"
#include "protocol/epoch_clock.hpp"
#include "protocol/input_limits.hpp"
#include "topology/network.hpp"

namespace skylease {
namespace {

constexpr std::size_t min_gateway_peer_count = 5;

/// Returns the other gateways and, where those are too few to outvote a wrong one, the controllers.
/// They are shuffled, because neighbours in a network's lists share a zone and its faults.
std::vector<NodeAddress> list_time_peers(const Network& network, NodeAddress self,
                                         std::uint64_t seed) {
  std::vector<NodeAddress> peers;
  for (const Role role : {Role::gateway, Role::controller}) {
    if (peers.size() >= min_gateway_peer_count) break;
    for (NodeAddress peer{role}; peer.index < network.get_node_count(role); ++peer.index) {
      if (peer != self && get_end_epoch(network, peer) == Lifetime::unbounded)
        peers.push_back(peer);
    }
  }
  Random random(seed);
  for (std::size_t count = peers.size(); count > 1; --count) {
    std::swap(peers[count - 1], peers[random.draw_index(count)]);
  }
  return peers;
}

class Gateway final : public Node {
 public:
  Gateway(const Network& network, const NodeOptions& options, NodeContext& context)
      : network_(network),
        context_(context),
        self_(options.address),
        clock_(context, self_, options.first_start),
        time_peers_(list_time_peers(network, self_, context.draw_random())),
        start_time_(context.get_time()),
        next_request_time_(time_peers_.empty() ? infinite_time : start_time_),
        pool_(network.gateways[self_.index].capacity_bps),
        pool_step_count_(options.first_start ? std::optional(clock_.get_step_count())
                                             : std::nullopt) {}

  void handle_message(const Envelope& envelope, std::string_view payload) override {
    const Duration input_delay = context_.get_input_delay();
    if (input_delay >= OverloadMonitor::min_delay)
      overload_.add_delay(input_delay, context_.get_time());
    if (input_delay > (is_bulk_message(envelope, payload) ? get_max_bulk_delay(Role::gateway)
                                                          : max_gateway_input_delay)) {
      ++expired_count_;
      return;
    }
    if (is_relayed(envelope)) {
      context_.send_message(envelope, payload);
      ++forwarded_count_;
      forwarded_byte_count_ += payload.size();
      return;
    }
    clock_.set_timeout_extension(overload_.get_own_extension(context_.get_time()));
    wire::Message message;
    if (envelope.destination != self_ || envelope.gateway ||
        !message.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
        !(message.has_capacity_request()
              ? handle_capacity_request(envelope.source, message.capacity_request())
              : clock_.handle_message(envelope, message))) {
      ++malformed_count_;
    } else if (envelope.source.role == Role::access_node && message.has_time_request()) {
      sample_access_node(envelope.source);
    }
  }

  void handle_network_change() override {
    time_peers_ = list_time_peers(network_, self_, context_.draw_random());
  }

  void handle_timer() override {
    const Time now = context_.get_time();
    clock_.request_time(time_peers_[request_count_++ % time_peers_.size()]);
    if (clock_.needs_terminal_time()) {
      // An access node without users sends no probe that `sample_access_node` could respond to.
      clock_.request_time(to_address(
          to_id<AccessNodeId>(context_.draw_random() % network_.get_access_node_count())));
    }
    const bool settled = clock_.is_confirmed() && !clock_.is_calibrating() && !clock_.has_drift() &&
                         now - start_time_ >= gateway_startup_time;
    next_request_time_ = now + (settled ? clock_sample_interval : unsynchronized_request_interval);
  }

  Time get_next_timer() const override { return next_request_time_; }

  void set_draining(bool is_draining) override {
    is_draining_ = is_draining;
    clock_.set_draining(is_draining);
  }

  Metrics get_metrics() const override {
    Metrics metrics = clock_.get_metrics();
    metrics.insert({{"forwarded_messages_total", forwarded_count_},
                    {"forwarded_bytes_total", forwarded_byte_count_},
                    {"expired_messages_total", expired_count_},
                    {"timeout_extension_seconds",
                     to_seconds(overload_.get_own_extension(context_.get_time()))},
                    {"malformed_messages_total", malformed_count_}});
    pool_.add_metrics(get_epoch(clock_.get_time()), metrics);
    return metrics;
  }

 private:
  /// Returns false if `request` is malformed.
  bool handle_capacity_request(NodeAddress source, const wire::CapacityRequest& request) {
    if (source.role != Role::access_node || source.index >= network_.get_access_node_count() ||
        !gateway::is_valid_request(request)) {
      return false;
    }
    if (!clock_.is_confirmed()) return true;
    if (pool_step_count_ != clock_.get_step_count()) await_earlier_leases();
    std::optional<wire::CapacityLease> lease = pool_.handle_request(
        to_id<AccessNodeId>(source.index), request, get_epoch(clock_.get_time()));
    if (!lease) return true;
    wire::Message message;
    *message.mutable_capacity_lease() = std::move(*lease);
    message.mutable_capacity_lease()->set_draining(is_draining_);
    context_.send_message({self_, source}, message.SerializeAsString());
    return true;
  }

  /// Leases no epoch that an earlier incarnation can have leased. Its clock can have been ahead of
  /// cluster time, and this one can be behind.
  void await_earlier_leases() {
    pool_step_count_ = clock_.get_step_count();
    pool_.handle_clock_step(get_epoch(clock_.get_time()));
    if (!network_.gateways[self_.index].capacity_bps) return;
    const Time start_time = clock_.get_time() - (context_.get_time() - start_time_);
    pool_.postpone_leases(get_epoch(start_time + max_clock_error + clock_.get_max_lag()) +
                          gateway_lease_epochs);
  }

  /// If all gateways and controllers restart together, only access nodes still have cluster time.
  void sample_access_node(NodeAddress node) {
    const Time now = context_.get_time();
    if (!clock_.is_calibrating() || now < next_node_request_time_) return;
    clock_.request_time(node);
    next_node_request_time_ = now + node_request_interval;
  }

  bool is_relayed(const Envelope& envelope) const {
    const auto has_roles = [&](Role source, Role destination) {
      return envelope.source.role == source && envelope.destination.role == destination;
    };
    return envelope.gateway == to_id<GatewayId>(self_.index) &&
           (has_roles(Role::access_node, Role::controller) ||
            has_roles(Role::controller, Role::access_node));
  }

  const Network& network_;
  NodeContext& context_;
  NodeAddress self_;
  EpochClock clock_;
  std::vector<NodeAddress> time_peers_;
  Time start_time_;
  Time next_request_time_;
  gateway::CapacityPool pool_;
  /// The steps of the clock that the leases of `pool_` follow. Absent after a restart.
  std::optional<std::uint64_t> pool_step_count_;
  OverloadMonitor overload_;
  bool is_draining_ = false;
  Time next_node_request_time_ = Time::min();
  std::uint64_t request_count_ = 0;
  std::uint64_t forwarded_count_ = 0;
  std::uint64_t forwarded_byte_count_ = 0;
  std::uint64_t expired_count_ = 0;
  std::uint64_t malformed_count_ = 0;
};

}  // namespace

std::unique_ptr<Node> make_gateway(const Network& network, const NodeOptions& options,
                                   NodeContext& context) {
  return std::make_unique<Gateway>(network, options, context);
}

}  // namespace skylease
