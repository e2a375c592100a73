#include "raft/local_member.hpp"

#include <array>

#include "core/errors.hpp"
#include "raft/log_file.hpp"

namespace skylease::raft {

namespace {

bool is_initial_start(const Options& options) {
  return options.first_start && options.member_index < options.member_count;
}

}  // namespace

LocalMember::LocalMember(const Options& member_options, const DiskImage& disk, Host& member_host,
                         Time now)
    : options(member_options),
      host(member_host),
      random(options.random_seed, options.member_index),
      incarnation(random.draw_bits() | 1),
      voting(is_initial_start(options) && !disk.contains(log_file_name)),
      storage(disk, is_initial_start(options) || options.is_group_unused, host, now) {
  SKYLEASE_ASSERT(options.member_index <= max_member_index);
}

const Membership& LocalMember::get_membership(Index index) const {
  if (const Membership* logged = get_log().find_membership(index)) return *logged;
  const Snapshot& snapshot = *storage.get_state().snapshot;
  return snapshot.membership ? *snapshot.membership : initial_membership;
}

void LocalMember::send_message(std::size_t member_index, wire::Message message,
                               bool is_keepalive) const {
  message.set_version(protocol_version);
  message.set_term(get_term());
  message.set_incarnation(incarnation);
  message.set_voting(voting);
  message.set_data_lost(storage.is_data_lost());
  std::array<char, max_message_bytes> buffer;
  const bool serialized = message.SerializeToArray(buffer.data(), buffer.size());
  SKYLEASE_ASSERT(serialized);
  const std::string_view payload(buffer.data(), message.GetCachedSize());
  if (is_keepalive) return host.send_keepalive(member_index, payload);
  host.send_to_member(member_index, payload);
}

void LocalMember::discard_log() {
  incarnation = random.draw_bits() | 1;
  voting = false;
  forced_term = 0;
  storage.discard_log();
}

void LocalMember::accept_promotion() {
  storage.clear_data_lost();
  voting = !storage.is_data_lost();
}

}  // namespace skylease::raft
