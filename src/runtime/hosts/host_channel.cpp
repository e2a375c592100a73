#include "runtime/hosts/host_channel.hpp"

#include <fcntl.h>

#include <ranges>

#include "core/timing.hpp"

namespace skylease::runtime {
namespace {

constexpr std::uint32_t message_version = 1;
/// Precedes the ciphertext, which could otherwise start with `bundle_marker`.
constexpr std::string_view message_marker = "\xc1";
constexpr std::size_t max_udp_payload_bytes = 65'507;
constexpr Duration probe_interval = 100ms;
/// Bundles end when this many in a row are lost while plain probes arrive.
constexpr int max_unanswered_bundle_count = 8;
constexpr Duration max_round_trip = 2s;

}  // namespace

HostChannel::HostChannel(asio::io_context& io, const RunClock& clock, const FileDescriptor& socket,
                         std::vector<Endpoint> endpoints, std::size_t own_index, const Key& run_key,
                         HostBundling* bundling)
    : clock_(clock),
      socket_(io, asio::ip::udp::v4(),
              check_system_call(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0), "fcntl")),
      endpoints_(std::move(endpoints)),
      own_index_(own_index),
      bundling_(bundling),
      receive_buffer_(max_udp_payload_bytes),
      clock_samples_(endpoints_.size()),
      heartbeats_(endpoints_.size()),
      probe_timer_(io, clock, [this] { return send_clock_probes(); }) {
  set_keys({run_key, {}});
  socket_.non_blocking(true);
  receive_messages();
  probe_timer_.schedule_call(clock_.get_time());
}

void HostChannel::send_observation(std::size_t host_index, const wire::Observation& observation) {
  wire::HostMessage message;
  *message.mutable_observation() = observation;
  send_message(host_index, std::move(message));
}

void HostChannel::set_keys(const KeyRing& keys) {
  keys_.clear();
  pending_key_.reset();
  for (const Key& run_key : keys.list_run_keys()) {
    keys_.push_back(derive_key(run_key, "launchers"));
    if (keys_.size() > 1 && run_key == keys.get_newest_key()) pending_key_ = keys_.back();
  }
}

void HostChannel::add_hosts(std::vector<Endpoint> endpoints) {
  endpoints_ = std::move(endpoints);
  clock_samples_.resize(endpoints_.size());
  heartbeats_.resize(endpoints_.size());
  if (bundling_) bundling_->add_hosts(endpoints_);
}

std::string HostChannel::seal_message(wire::HostMessage message, const Key& key) {
  message.set_version(message_version);
  message.set_sender_host_index(own_index_);
  std::string bytes = std::string(message_marker) + message.SerializeAsString();
  cipher_.seal_message(key, bytes, message_marker.size());
  return bytes;
}

/// A machine with an empty or old directory shares only the key file's key with the others.
void HostChannel::send_message(std::size_t host_index, wire::HostMessage message) {
  const Endpoint endpoint = endpoints_[host_index];
  if (pending_key_ && !message.has_observation())
    send_packet({endpoint, seal_message(message, *pending_key_)});
  send_packet({endpoint, seal_message(std::move(message), keys_.front())});
}

void HostChannel::send_packet(const OutgoingDatagram& packet) {
  const auto [ipv4_address, port] = packet.destination;
  std::error_code error;  // An error is a loss; senders retry.
  socket_.send_to(asio::buffer(packet.bytes), {asio::ip::address_v4(ipv4_address), port}, 0, error);
}

void HostChannel::receive_messages() {
  socket_.async_receive(asio::buffer(receive_buffer_),
                        [this](std::error_code error, std::size_t size) {
                          if (error == asio::error::operation_aborted) return;
                          try {
                            // The forwarder bundles probes that arrive together.
                            visit_datagrams({receive_buffer_.data(), size},
                                            std::bind_front(&HostChannel::handle_datagram, this));
                          } catch (const std::exception&) {
                            receive_messages();  // The launcher of `up` logs it, and continues.
                            throw;
                          }
                          receive_messages();
                        });
}

void HostChannel::handle_datagram(std::string_view bytes) {
  std::optional<std::string_view> body;
  for (auto key = keys_.begin(); key != keys_.end() && !body; ++key)
    body = cipher_.open_message(*key, bytes, message_marker.size());
  wire::HostMessage message;
  if (!body || !message.ParseFromArray(body->data(), body->size()) ||
      message.version() != message_version) {
    return;
  }
  const std::size_t sender = message.sender_host_index();
  if (sender >= endpoints_.size()) return;
  const Time now = clock_.get_time();
  if (message.has_observation()) {
    handler_(sender, message.observation());
  } else if (!message.clock_probe().has_response_us()) {
    message.mutable_clock_probe()->set_response_us(now.count());
    message.mutable_clock_probe()->set_accepts_bundles(bundling_ != nullptr);
    message.mutable_clock_probe()->set_is_clock_in_use(is_clock_in_use_);
    merge_heartbeat(sender, message.clock_probe());
    if (const std::optional<Time> time = heartbeats_[sender])
      message.mutable_clock_probe()->set_heartbeat_us(time->count());
    send_message(sender, std::move(message));
  } else {
    merge_heartbeat(own_index_, message.clock_probe());
    add_clock_sample(sender, message.clock_probe());
    if (bundling_) update_bundle_size(sender, message.clock_probe());
  }
}

void HostChannel::merge_heartbeat(std::size_t host_index, const wire::ClockProbe& probe) {
  if (probe.has_heartbeat_us() && heartbeats_[host_index] < Time(probe.heartbeat_us()))
    heartbeats_[host_index] = Time(probe.heartbeat_us());
}

void HostChannel::update_bundle_size(std::size_t host_index, const wire::ClockProbe& response) {
  const Endpoint launcher = endpoints_[host_index];
  if (!response.accepts_bundles()) return bundling_->reset_size(launcher.ipv4_address);
  int& unanswered_count = unanswered_bundle_counts_[host_index];
  if (response.bundle_bytes() > 0) {
    if (response.bundle_bytes() >= bundling_->get_confirmed_size(launcher.ipv4_address))
      unanswered_count = 0;
    return bundling_->confirm_size(launcher.ipv4_address, response.bundle_bytes());
  }
  // A firewall or the path's MTU can change at any time, so a size must stay confirmed.
  if (unanswered_count >= max_unanswered_bundle_count) {
    bundling_->reset_size(launcher.ipv4_address);
    unanswered_count = 0;
  }
  std::vector<std::size_t> sizes = bundling_->list_probe_sizes(launcher.ipv4_address);
  if (const std::size_t size = bundling_->get_confirmed_size(launcher.ipv4_address); size > 0) {
    sizes.push_back(size);
    ++unanswered_count;
  }
  for (const std::size_t size : sizes) {
    wire::HostMessage message = make_clock_probe();
    message.mutable_clock_probe()->set_bundle_bytes(size);
    send_packet(
        bundling_->make_probe({launcher, seal_message(std::move(message), keys_.front())}, size));
  }
}

std::size_t HostChannel::get_bundle_bytes(std::size_t host_index) const {
  return bundling_ ? bundling_->get_confirmed_size(endpoints_[host_index].ipv4_address) : 0;
}

wire::HostMessage HostChannel::make_clock_probe() const {
  wire::HostMessage message;
  message.mutable_clock_probe()->set_request_us(get_monotonic_instant().time_since_epoch().count());
  if (const std::optional<Time> time = get_last_heartbeat())
    message.mutable_clock_probe()->set_heartbeat_us(time->count());
  return message;
}

/// Keeps the sample with the shortest round trip until a later one contradicts it.
void HostChannel::add_clock_sample(std::size_t host_index, const wire::ClockProbe& probe) {
  const RunClock::Instant now = get_monotonic_instant();
  const Duration round_trip = now.time_since_epoch() - Duration(probe.request_us());
  if (round_trip < Duration::zero() || round_trip > max_round_trip) return;
  const ClockSample sample{now - round_trip / 2 - Time(probe.response_us()), round_trip};
  std::optional<ClockSample>& best = clock_samples_[host_index];
  if (!best || round_trip < best->round_trip ||
      2 * std::chrono::abs(sample.origin - best->origin) > round_trip + best->round_trip) {
    best = sample;
  }
  best->is_in_use = probe.is_clock_in_use();
  if (!probe.is_clock_in_use()) return;
  LatestSample& latest =
      latest_samples_.try_emplace(host_index, sample, now, round_trip).first->second;
  latest = {sample, now, std::min(latest.min_round_trip, round_trip),
            latest.has_agreed ||
                std::chrono::abs(clock_.get_corrected_origin() - sample.origin) <= max_clock_error};
}

Duration HostChannel::estimate_own_clock_error() const {
  std::vector<std::optional<ClockBounds>> clocks;
  const RunClock::Instant min_arrival =
      get_monotonic_instant() - max_round_trip - std::ssize(endpoints_) * probe_interval;
  for (const auto& [host_index, latest] : latest_samples_) {
    std::optional<ClockBounds>& bounds = clocks.emplace_back();
    if (latest.arrival < min_arrival) continue;
    const Duration offset = clock_.get_corrected_origin() - latest.sample.origin;
    const Duration max_error = latest.sample.round_trip / 2;
    bounds = {offset - max_error, offset + max_error, latest.min_round_trip / 2};
  }
  if (is_clock_in_use_) {
    clocks.insert(clocks.begin() + std::distance(latest_samples_.begin(),
                                                 latest_samples_.lower_bound(own_index_)),
                  ClockBounds{});
  }
  // Clocks that all agreed with this one did not start with another time.
  const bool have_all_agreed =
      std::ranges::all_of(latest_samples_ | std::views::values, &LatestSample::has_agreed);
  return estimate_clock_error(clocks, have_all_agreed ? clocks.size() : endpoints_.size());
}

std::optional<ClockEstimate> HostChannel::get_clock_estimate(std::size_t host_index) const {
  if (host_index == own_index_) return ClockEstimate{.is_in_use = is_clock_in_use_};
  const std::optional<ClockSample>& sample = clock_samples_[host_index];
  if (!sample) return std::nullopt;
  return ClockEstimate{clock_.get_corrected_origin() - sample->origin, sample->round_trip,
                       sample->is_in_use};
}

ClockEstimates HostChannel::list_clock_estimates() const {
  ClockEstimates estimates(endpoints_.size());
  for (std::size_t index = 0; index < estimates.size(); ++index)
    estimates[index] = get_clock_estimate(index);
  return estimates;
}

/// Probes the first host, those that have not answered yet or miss bundles, and one other in turn.
Time HostChannel::send_clock_probes() {
  probed_index_ = (probed_index_ + 1) % endpoints_.size();
  for (std::size_t host_index = 0; host_index < endpoints_.size(); ++host_index) {
    const bool is_due = host_index == 0 || host_index == probed_index_ ||
                        !clock_samples_[host_index] || unanswered_bundle_counts_[host_index] > 1;
    if (host_index != own_index_ && is_due) send_message(host_index, make_clock_probe());
  }
  return clock_.get_time() + probe_interval;
}

}  // namespace skylease::runtime
