#include "controller/advance_fencer.hpp"

#include "core/timing.hpp"
#include "topology/relay_paths.hpp"

namespace skylease::controller {
namespace {

constexpr std::size_t steps_per_sweep = 25;
/// The cost of a fence, in coverage tests.
constexpr int fence_work = 8;
constexpr std::uint32_t max_backoff_exponent = 8;
/// An aircraft travels this far within `horizon`.
constexpr double travel_margin_km = 250;

}  // namespace

AdvanceFencer::AdvanceFencer(Environment& environment, const LoadRegistry& loads,
                             SessionTable& sessions)
    : environment_(environment),
      loads_(loads),
      sessions_(sessions),
      next_step_time_(environment.get_time() + advance_fence_start_delay) {}

void AdvanceFencer::handle_timer(Epoch epoch) {
  const Time now = environment_.get_time();
  if (now < next_step_time_ || environment_.context.get_input_delay() > advance_fence_step_interval)
    return;
  next_step_time_ = now + advance_fence_step_interval;
  add_new_areas();
  const Time start = get_epoch_start(epoch);
  const std::size_t node_count = environment_.network.get_access_node_count();
  int work = 0;
  for (std::size_t count = 0;
       count * steps_per_sweep < node_count && work < environment_.get_limits().max_fence_step_work;
       ++count) {
    const auto node = to_id<AccessNodeId>(next_index_++ % node_count);
    Target& target = get_target(node);
    if (now < target.fence_time || sessions_.find_session(node)) continue;
    if (now >= target.coverage_test_time) {
      target.coverage_test_time = now + coverage_test_interval;
      target.uncovered_area_count = 0;
    }
    const auto untested_areas = std::span(areas_).subspan(target.uncovered_area_count);
    if (untested_areas.empty()) continue;
    ++work;
    if (may_cover_areas(environment_.network, node, start, start + advance_fence_horizon,
                        untested_areas)) {
      send_fence(node, epoch);
      work += fence_work;
    } else {
      target.uncovered_area_count = areas_.size();
    }
  }
}

AdvanceFencer::Target& AdvanceFencer::get_target(AccessNodeId node) {
  targets_.resize(environment_.network.get_access_node_count());
  return targets_[to_index(node)];
}

void AdvanceFencer::add_new_areas() {
  for (const std::uint32_t group : loads_.get_populated_groups().subspan(areas_.size())) {
    areas_.push_back({get_tile_group_centre(group), max_tile_group_radius_km + travel_margin_km});
  }
}

void AdvanceFencer::send_fence(AccessNodeId node, Epoch epoch) {
  Target& target = get_target(node);
  wire::Message message;
  wire::Fence& fence = *message.mutable_advance_fence();
  fence.set_region(to_index(environment_.region));
  fence.set_term(environment_.replica.get_term());
  if (environment_.replica.get_confirmed_round() >= target.confirmation_round) {
    fence.set_confirmed_incarnation(target.incarnation);
  }
  const std::vector<GatewayId> gateways = rank_gateways(
      environment_.network, node, get_epoch_start(epoch), target.unanswered_count + 1);
  const GatewayId gateway = std::exchange(target.gateway, std::nullopt)
                                .value_or(gateways[target.unanswered_count % gateways.size()]);
  environment_.send_to_node(node, gateway, message);
  ++environment_.counters.advance_fences;
  target.fence_time = environment_.get_time() +
                      advance_fence_retry_interval *
                          (1 << std::min(target.unanswered_count++, max_backoff_exponent));
}

void AdvanceFencer::handle_receipt(AccessNodeId node, GatewayId gateway,
                                   const wire::FenceReceipt& receipt) {
  raft::Replica& replica = environment_.replica;
  if (receipt.region() != to_index(environment_.region) || !replica.is_leader()) {
    return;
  }
  Target& target = get_target(node);
  const Time now = environment_.get_time();
  target.gateway = gateway;
  if (receipt.highest_term() > 0) {
    target.fence_time = now + advance_fence_refresh_interval;
    target.unanswered_count = 0;
  } else if (std::exchange(target.incarnation, receipt.incarnation()) != receipt.incarnation()) {
    target.confirmation_round = replica.request_confirmation(now);
    target.fence_time = now + advance_fence_retry_interval;
    target.unanswered_count = 0;
  }
}

}  // namespace skylease::controller
