#include "controller/border_lock_table.hpp"

#include "core/timing.hpp"

namespace skylease::controller {
namespace {

constexpr Duration lock_request_interval = epoch_duration;
/// After this time without a reply, admissions use the region's last known loads.
constexpr Duration lock_reply_timeout = inherited_state_timeout_epochs * epoch_duration;
constexpr Duration relayed_round_trip = 2 * max_round_trip + lock_request_interval;
constexpr std::size_t max_probed_tile_count = 16;
static_assert(lock_reply_timeout + max_round_trip < overdue_request_age);

}  // namespace

void BorderLockTable::Peer::reset_acquisition() {
  ++request_id;
  acquisition = {};
}

const std::vector<RegionId>& BorderLockTable::get_nearby_regions(TileId tile) {
  const auto [entry, inserted] = regions_by_tile_group_.try_emplace(get_tile_group(tile));
  for (std::size_t index = 0; inserted && index < environment_.network.regions.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    if (region != environment_.region && reach_.is_near_region(tile, region))
      entry->second.push_back(region);
  }
  return entry->second;
}

void BorderLockTable::handle_network_change() {
  reach_.handle_network_change();
  regions_by_tile_group_.clear();
}

bool BorderLockTable::can_admit_beside(RegionId region, Epoch epoch) {
  const Peer& peer = peers_[region];
  return peer.allows_admissions() ||
         (peer.granted_request_id == 0 && !environment_.can_have_users(region, epoch));
}

bool BorderLockTable::try_acquire_locks(UserId user, TileId tile, Epoch epoch) {
  const std::vector<RegionId>& regions = get_nearby_regions(tile);
  if (std::ranges::all_of(regions, [&](RegionId id) { return can_admit_beside(id, epoch); })) {
    for (const RegionId region : regions) forecast_.request_change_publication(region);
    return true;
  }
  WaitQueue& queue = wait_queues_.try_emplace(regions, WaitQueue{epoch}).first->second;
  queue.users.push_back(user);
  if (queue.unprobed_tiles.size() < max_probed_tile_count) queue.unprobed_tiles.insert(tile);
  return false;
}

Duration BorderLockTable::get_longest_wait(Epoch epoch) const {
  Epoch start_epoch = epoch;
  for (const auto& [regions, queue] : wait_queues_)
    start_epoch = std::min(start_epoch, queue.start_epoch);
  return (epoch - start_epoch) * epoch_duration;
}

UserId BorderLockTable::take_ready_user() {
  const UserId user = ready_users_.front();
  ready_users_.pop_front();
  if (ready_users_.empty()) {
    for (const RegionId region : std::exchange(ready_regions_, {}))
      forecast_.request_change_publication(region);
  }
  return user;
}

bool BorderLockTable::may_be_partitioned(TileId tile, Epoch epoch) {
  const auto is_silent = [&](RegionId region) { return peers_[region].acquisition.is_timed_out; };
  return std::ranges::any_of(get_nearby_regions(tile), is_silent) &&
         !router_.reaches_covering_nodes(tile, epoch).value_or(false);
}

void BorderLockTable::handle_border_loads(RegionId source, const wire::BorderLoads& message) {
  Peer& peer = peers_[source];
  peer.has_sent_message = true;
  if (!message.has_lock_request() && !message.has_lock_reply()) return;
  // A region that is restored from a backup continues with a lower term.
  if (message.term() < peer.term && !peer.acquisition.is_timed_out) return;
  if (message.term() != peer.term) {
    peer = {.term = message.term(), .has_sent_message = true, .request_id = peer.request_id};
  }
  if (message.has_lock_request()) {
    const std::uint64_t latest_id =
        peer.pending_request ? peer.pending_request->id() : peer.granted_request_id;
    if (message.lock_request().id() < latest_id) return;
    peer.pending_request = message.lock_request();
    peer.needs_receipt = true;
  } else if (message.lock_reply().request_term() == environment_.replica.get_term()) {
    handle_reply(peer, message);
  }
}

void BorderLockTable::handle_reply(Peer& peer, const wire::BorderLoads& message) {
  const wire::BorderLockReply& reply = message.lock_reply();
  Acquisition& acquisition = peer.acquisition;
  acquisition.unanswered_since.reset();
  acquisition.is_timed_out = false;
  const bool is_receipt = reply.end_tile() == 0;
  if (is_receipt || reply.request_id() != peer.request_id || peer.is_held()) return;
  // The parts of repeated grants complement each other.
  acquisition.granted_tiles.add_range(reply.first_tile(), reply.end_tile());
  acquisition.min_revision = std::min(acquisition.min_revision, message.revision());
  if (peer.is_held()) peer.known_revision = acquisition.min_revision;
}

void BorderLockTable::probe_tiles(const std::vector<RegionId>& regions, WaitQueue& queue,
                                  Epoch epoch) {
  const auto may_time_out = [&](RegionId region) {
    const Peer& peer = peers_[region];
    return !peer.has_sent_message ||
           peer.get_silence(environment_.get_input_time()) >= relayed_round_trip;
  };
  if (std::ranges::none_of(regions, may_time_out)) return;
  std::erase_if(queue.unprobed_tiles, [&](TileId tile) {
    return router_.reaches_covering_nodes(tile, epoch).has_value();
  });
}

void BorderLockTable::update_locks(Epoch current_epoch) {
  for (auto& [regions, queue] : wait_queues_) probe_tiles(regions, queue, current_epoch);
  std::map<RegionId, std::optional<Epoch>> wait_epochs;
  std::erase_if(wait_queues_, [&](const auto& entry) {
    const auto& [regions, queue] = entry;
    const Epoch epoch = queue.start_epoch;
    if (std::ranges::all_of(regions, [&](RegionId id) { return can_admit_beside(id, epoch); })) {
      ready_users_.insert(ready_users_.end(), queue.users.begin(), queue.users.end());
      ready_regions_.insert(regions.begin(), regions.end());
      return true;
    }
    for (const RegionId region : regions)
      wait_epochs[region] = std::min(epoch, wait_epochs[region].value_or(epoch));
    return false;
  });
  for (const auto& [region, peer] : peers_) {
    const auto found = wait_epochs.find(region);
    const std::optional<Epoch> epoch = found != wait_epochs.end() ? found->second : std::nullopt;
    if (peer.pending_request) answer_request(region, epoch);
    // Requests continue after a timeout, so that the exclusion resumes when a cut ends.
    if (!peer.is_held() && (epoch || peer.acquisition.is_timed_out))
      request_lock(region, epoch.value_or(std::numeric_limits<Epoch>::max()));
  }
}

void BorderLockTable::answer_request(RegionId region, std::optional<Epoch> wait_epoch) {
  Peer& peer = peers_.at(region);
  const wire::BorderLockRequest request = *peer.pending_request;
  wire::Message receipt;
  receipt.mutable_border_loads()->set_term(environment_.replica.get_term());
  wire::BorderLockReply& reply = *receipt.mutable_border_loads()->mutable_lock_reply();
  reply.set_request_term(peer.term);
  reply.set_request_id(request.id());
  if (std::exchange(peer.needs_receipt, false)) router_.send_message(region, receipt);
  if (request.id() != peer.granted_request_id) {
    // Every region yields to the oldest queue, which rules out deadlock and starvation.
    const bool has_priority = wait_epoch && std::pair(*wait_epoch, environment_.region) <
                                                std::pair(Epoch{request.wait_epoch()}, region);
    if (has_priority || ready_regions_.contains(region)) return;
    peer.granted_request_id = request.id();
    peer.reset_acquisition();
  }
  peer.pending_request.reset();
  const bool is_term_known = request.known_term() == environment_.replica.get_term();
  forecast_.grant_lock({region, reply, is_term_known ? request.known_revision() : 0});
}

void BorderLockTable::request_lock(RegionId region, Epoch wait_epoch) {
  Peer& peer = peers_.at(region);
  Acquisition& acquisition = peer.acquisition;
  const Time now = environment_.get_time();
  if (!acquisition.unanswered_since) acquisition.unanswered_since = now;
  const Duration silence = peer.get_silence(environment_.get_input_time());
  // `LoadRecovery` has already waited for a region that has sent nothing in this term.
  acquisition.is_timed_out |=
      silence >= (peer.has_sent_message ? lock_reply_timeout : relayed_round_trip);
  if (now < acquisition.next_request_time) return;
  acquisition.next_request_time = now + lock_request_interval;
  wire::Message message;
  message.mutable_border_loads()->set_term(environment_.replica.get_term());
  wire::BorderLockRequest& request = *message.mutable_border_loads()->mutable_lock_request();
  request.set_id(peer.request_id);
  request.set_wait_epoch(wait_epoch);
  request.set_known_term(peer.term);
  request.set_known_revision(peer.known_revision);
  router_.send_request(region, message, !peer.has_sent_message || silence >= max_round_trip);
}

}  // namespace skylease::controller
