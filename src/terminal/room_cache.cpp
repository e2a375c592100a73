#include "terminal/room_cache.hpp"

#include "core/timing.hpp"

namespace skylease::terminal {

const BeamRoom* RoomCache::find_room(AccessNodeId node, BeamIndex beam) const {
  const auto entry = entries_.find({node, beam});
  const bool is_recent =
      entry != entries_.end() && clock_.get_time() < entry->second.reply_time + lifetime_;
  return is_recent ? &entry->second.room : nullptr;
}

int RoomCache::get_claimed_units(AccessNodeId node, BeamIndex beam) const {
  const auto entry = entries_.find({node, beam});
  if (entry == entries_.end()) return 0;
  const Duration lifetime = lifetime_ + round_trips_.get_timeout_extension(node);
  int unit_sum = 0;
  for (const auto& [request_time, unit_count] : entry->second.claimed_units) {
    if (clock_.get_time() < request_time + lifetime) unit_sum += unit_count;
  }
  return unit_sum;
}

void RoomCache::request_room(AccessNodeId node, BeamIndex beam, RegionId region) {
  Entry& entry = entries_[{node, beam}];
  const Time now = clock_.get_time();
  if (now >= std::exchange(entry.last_query_time, now) + lifetime_) entry.first_query_time = now;
  RoomQuery& query = queries_[node];
  query.beam_mask |= to_beam_mask(beam);
  if (now < entry.waiter_time + room_lifetime) query.waiting_beam_mask |= to_beam_mask(beam);
  query.regions.insert(region);
}

bool RoomCache::refresh_room(AccessNodeId node, BeamIndex beam, RegionId region) {
  Entry& entry = entries_[{node, beam}];
  const Time now = clock_.get_time();
  if (now >= entry.last_query_time + room_query_interval) request_room(node, beam, region);
  return now >= entry.reply_time + lifetime_ && now < entry.first_query_time + room_query_interval +
                                                          round_trips_.get_timeout_extension(node);
}

void RoomCache::add_claim(AccessNodeId node, BeamIndex beam, int unit_count, Time request_time) {
  auto& claimed_units = entries_[{node, beam}].claimed_units;
  claimed_units.erase(claimed_units.begin(),
                      claimed_units.lower_bound(request_time - max_lifetime_ -
                                                round_trips_.get_timeout_extension(node)));
  claimed_units[request_time] += unit_count;
  revision_ += unit_count < 0;
}

bool RoomCache::apply_reply(AccessNodeId node, const wire::ClaimReply& reply) {
  if (reply.has_backhaul_room()) {
    std::optional<BackhaulRoom> room = decode_backhaul_room(reply.backhaul_room());
    if (!room) return false;
    BackhaulRoom& previous = backhaul_rooms_[node];
    revision_ += previous.free_bps != room->free_bps;
    previous = std::move(*room);
  }
  for (const wire::BeamRoom& room : reply.rooms()) {
    auto lowest_ranks = decode_rows<RankedUnits>(room.lowest_ranks());
    if (!lowest_ranks || room.beam() >= max_beams_per_node ||
        std::abs(std::int64_t{room.free_units()}) > 2 * units_per_beam) {
      return false;
    }
    const auto beam = static_cast<BeamIndex>(room.beam());
    const BeamRoom* previous = find_room(node, beam);
    revision_ += !previous || previous->free_units != room.free_units();
    Entry& entry = entries_[{node, beam}];
    entry.room = {
        room.free_units(), std::move(*lowest_ranks), {}, reply.draining(), room.reassignable()};
    for (const std::uint32_t index : reply.fenced_regions()) {
      entry.room.fenced_regions.push_back(to_id<RegionId>(index));
    }
    entry.reply_time = clock_.get_time();
    entry.claimed_units.erase(entry.claimed_units.begin(),
                              entry.claimed_units.upper_bound(Time{reply.request_us()}));
  }
  return true;
}

std::map<AccessNodeId, RoomQuery> RoomCache::take_queries() {
  const Time now = clock_.get_time();
  if (now >= next_cleanup_) {
    next_cleanup_ = now + max_claim_age;
    const Duration max_age = std::max(max_claim_age, std::exchange(max_lifetime_, lifetime_));
    boost::unordered::erase_if(entries_, [&](const auto& entry) {
      return now >= entry.second.last_query_time + max_age &&
             get_claimed_units(entry.first.first, entry.first.second) == 0;
    });
  }
  return std::exchange(queries_, {});
}

}  // namespace skylease::terminal
