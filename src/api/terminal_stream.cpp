#include "api/terminal_stream.hpp"

#include <fmt/format.h>

#include "customer/terminal_states.hpp"
#include "deployment/nodes.hpp"
#include "history/enum_names.hpp"
#include "radio/link_budget.hpp"

namespace skylease::api {
namespace {

/// Empty lines let both sides detect that the other has stopped.
constexpr Duration heartbeat_interval = 500ms;
/// A client's next request can overtake the end of the stream that it has just closed.
constexpr Duration permit_timeout = 500ms;

Json describe_link(const Network& network, const wire::LinkSnapshot& link) {
  Json ranges = Json::array();
  std::uint64_t unit_count = 0;
  for (int index = 0; index < link.first_units_size(); ++index) {
    ranges.push_back(
        {{"first_unit", link.first_units(index)}, {"unit_count", link.unit_counts(index)}});
    unit_count += link.unit_counts(index);
  }
  return {{"access_node", link.access_node()},
          {"name", get_node_name(network, {Role::access_node, link.access_node()})},
          {"beam", link.beam()},
          {"cqi", link.cqi()},
          {"version", link.version()},
          {"region", link.region()},
          {"term", link.term()},
          {"origin", history::get_name(to_id<GrantOrigin>(link.origin()))},
          {"rate_bps",
           unit_count * get_unit_rate_bps(link.cqi(), network.get_bandwidth(to_id<AccessNodeId>(
                                                          link.access_node())))},
          {"expiry_s", link.has_expiry_us() ? Json(to_seconds(Time(link.expiry_us()))) : Json()},
          {"ranges", std::move(ranges)}};
}

Json describe_reason(std::uint32_t reason) {
  return reason == 0 ? Json() : Json(history::get_name(to_id<AdmissionReason>(reason)));
}

Json describe_bottleneck(const Network& network, const wire::UserSnapshot& snapshot) {
  const std::uint32_t reason = to_index(AdmissionReason::no_capacity);
  if (!snapshot.has_bottleneck() ||
      (snapshot.reason() != reason && snapshot.change_refusal() != reason))
    return {};
  const wire::Bottleneck& stored = snapshot.bottleneck();
  Bottleneck bottleneck{to_id<BottleneckKind>(stored.kind())};
  if (stored.has_node_index()) bottleneck.node_index = stored.node_index();
  return {{"kind", get_bottleneck_name(bottleneck.kind)},
          {"node", encode_optional(find_bottleneck_node(network, bottleneck).value_or(""))},
          {"time_s", to_seconds(get_epoch_start(stored.epoch()))}};
}

double round_to_microdegree(double angle_deg) { return std::round(angle_deg * 1e6) / 1e6; }

}  // namespace

AdmissionReason get_current_reason(forecast::ProtectionCache& protection,
                                   const wire::UserSnapshot& snapshot) {
  if (snapshot.state() != "admitted" && snapshot.state() != "suspended")
    return to_id<AdmissionReason>(snapshot.reason());
  const bool is_unprotected =
      snapshot.terms().min_rate_bps() > 0 &&
      !protection.is_protected({snapshot.position().lat_deg(), snapshot.position().lon_deg()},
                               get_epoch(Time(snapshot.time_us())));
  return is_unprotected ? AdmissionReason::unprotected : AdmissionReason::none;
}

Json describe_terminal(ClusterView& view, const wire::UserSnapshot& snapshot) {
  const Deployment& deployment = view.get_deployment();
  const std::size_t population_index =
      deployment.world.get_population_index(to_id<UserId>(snapshot.user()));
  const wire::TerminalTerms& terms = snapshot.terms();
  Json links = Json::array();
  for (const wire::LinkSnapshot& link : snapshot.links()) {
    // The terminal's machine can have loaded a newer network.
    if (link.access_node() < deployment.network.get_access_node_count())
      links.push_back(describe_link(deployment.network, link));
  }
  return {
      {"time_s", to_seconds(Time(snapshot.time_us()))},
      {"user", snapshot.user()},
      {"name", encode_optional(snapshot.name())},
      {"fleet", encode_optional(snapshot.fleet())},
      {"population", deployment.scenario.populations[population_index].name},
      {"admission", snapshot.state()},
      {"reason", describe_reason(to_index(get_current_reason(view.get_protection(), snapshot)))},
      {"min_rate_bps", terms.min_rate_bps()},
      {"max_rate_bps", terms.max_rate_bps()},
      {"priority", terms.priority()},
      {"weight", terms.weight()},
      {"max_links", terms.max_links()},
      {"protection", protection_names[terms.dedicated_protection()]},
      {"require_protection", terms.require_protection()},
      {"change_pending", snapshot.is_changing()},
      {"change_refusal", describe_reason(snapshot.change_refusal())},
      {"bottleneck", describe_bottleneck(deployment.network, snapshot)},
      {"demand_bps", snapshot.demand_bps()},
      {"lat_deg", round_to_microdegree(snapshot.position().lat_deg())},
      {"lon_deg", round_to_microdegree(snapshot.position().lon_deg())},
      {"is_stale", snapshot.is_stale()},
      {"is_host_silent", snapshot.is_host_silent()},
      {"links", std::move(links)}};
}

void reject_missing_terminal(const wire::UserSnapshot& snapshot) {
  const bool is_deleted = snapshot.state() == customer::deleted_state;
  if (!is_deleted && snapshot.state() != customer::absent_state) return;
  throw HttpError(HttpStatus::not_found,
                  fmt::format("the terminal of user {} {}", snapshot.user(),
                              is_deleted ? "was deleted" : "does not exist"));
}

bool StreamSemaphore::try_acquire_for(Duration timeout) {
  std::unique_lock lock(mutex_);
  if (!released_.wait_for(lock, timeout, [this] { return count_ > 0; })) return false;
  --count_;
  return true;
}

void StreamSemaphore::release() {
  const std::lock_guard lock(mutex_);
  ++count_;
  released_.notify_one();
}

TerminalStream::TerminalStream(ClusterView& view, StreamSemaphore& semaphore, SnapshotPoller poller)
    : view_(view), poller_(std::move(poller)) {
  if (!semaphore.try_acquire_for(permit_timeout)) {
    throw HttpError(HttpStatus::too_many_requests,
                    fmt::format("the server already has {} streams", max_stream_count));
  }
  permit_.reset(&semaphore);
  poll_snapshots();
}

std::optional<std::string> TerminalStream::read_chunk(const DisconnectWaiter& wait_for_disconnect) {
  if (has_failed_) return std::nullopt;
  try {
    return wait_for_lines(wait_for_disconnect);
  } catch (const std::exception& error) {
    has_failed_ = true;
    return make_error_response(HttpStatus::unavailable, error.what()).body;
  }
}

void TerminalStream::poll_snapshots() {
  PollResult result = poller_();
  if (view_.is_outdated())
    throw runtime::UnavailableError("the network has changed; open a new stream");
  next_poll_delay_ = result.next_poll_delay;
  std::ranges::move(result.snapshots, std::back_inserter(unread_snapshots_));
}

std::string TerminalStream::wait_for_lines(const DisconnectWaiter& wait_for_disconnect) {
  const Time heartbeat_time = view_.get_control().get_time() + heartbeat_interval;
  while (unread_snapshots_.empty()) {
    if (view_.get_control().get_time() >= heartbeat_time) return "\n";
    // A stopping server also closes the connection for reading.
    if (wait_for_disconnect(next_poll_delay_))
      throw runtime::UnavailableError(
          "the cluster has stopped or the client has closed the connection");
    poll_snapshots();
  }
  // The first minimum in each tile needs a forecast, so one poll can take many chunks.
  std::string lines;
  do {
    lines += serialize_json(describe_terminal(view_, unread_snapshots_.front()));
    unread_snapshots_.pop_front();
  } while (!unread_snapshots_.empty() && view_.get_control().get_time() < heartbeat_time);
  return lines;
}

}  // namespace skylease::api
