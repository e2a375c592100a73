#include "api/terminal_stream.hpp"

#include <fmt/format.h>

#include "deployment/nodes.hpp"
#include "history/enum_names.hpp"
#include "radio/link_budget.hpp"

namespace skylease::api {
namespace {

constexpr Duration poll_interval = 50ms;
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
          {"rate_bps", unit_count * get_unit_rate_bps(link.cqi())},
          {"expiry_s", link.has_expiry_us() ? Json(to_seconds(Time(link.expiry_us()))) : Json()},
          {"ranges", std::move(ranges)}};
}

double round_to_microdegree(double angle_deg) { return std::round(angle_deg * 1e6) / 1e6; }

}  // namespace

Json describe_terminal(const Deployment& deployment, const wire::UserSnapshot& snapshot) {
  const std::size_t population_index =
      deployment.world.get_population_index(to_id<UserId>(snapshot.user()));
  const std::string_view reason = history::get_name(to_id<AdmissionReason>(snapshot.reason()));
  Json links = Json::array();
  for (const wire::LinkSnapshot& link : snapshot.links())
    links.push_back(describe_link(deployment.network, link));
  return {{"time_s", to_seconds(Time(snapshot.time_us()))},
          {"user", snapshot.user()},
          {"population", deployment.scenario.populations[population_index].name},
          {"admission", snapshot.state()},
          {"reason", reason.empty() ? Json() : Json(reason)},
          {"min_rate_bps", snapshot.min_rate_bps()},
          {"demand_bps", snapshot.demand_bps()},
          {"lat_deg", round_to_microdegree(snapshot.position().lat_deg())},
          {"lon_deg", round_to_microdegree(snapshot.position().lon_deg())},
          {"links", std::move(links)}};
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

TerminalStream::TerminalStream(ClusterView& view, StreamSemaphore& semaphore, std::uint32_t user)
    : view_(view) {
  if (!semaphore.try_acquire_for(permit_timeout)) {
    throw HttpError(HttpStatus::too_many_requests,
                    fmt::format("the server already has {} streams", max_stream_count));
  }
  permit_.reset(&semaphore);
  query_.set_user(user);
  query_.set_watch_after_us(Time::min().count());
  append_line(poll_host().snapshots(0));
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

wire::HostAnswer TerminalStream::poll_host() {
  wire::HostAnswer answer = view_.query_host(query_);
  if (view_.is_outdated())
    throw runtime::UnavailableError("the network has changed; open a new stream");
  return answer;
}

std::string TerminalStream::wait_for_lines(const DisconnectWaiter& wait_for_disconnect) {
  for (Duration elapsed{}; unread_lines_.empty(); elapsed += poll_interval) {
    if (elapsed >= heartbeat_interval) return "\n";
    // A stopping server also closes the connection for reading.
    if (wait_for_disconnect(poll_interval))
      throw runtime::UnavailableError(
          "the cluster has stopped or the client has closed the connection");
    const wire::HostAnswer answer = poll_host();
    for (const wire::UserSnapshot& snapshot : answer.snapshots()) append_line(snapshot);
  }
  return std::exchange(unread_lines_, {});
}

void TerminalStream::append_line(const wire::UserSnapshot& snapshot) {
  query_.set_watch_after_us(snapshot.time_us());
  unread_lines_ += serialize_json(describe_terminal(view_.get_deployment(), snapshot));
}

}  // namespace skylease::api
