// The part of a replica that its roles share.
#pragma once

#include "core/random.hpp"
#include "raft/adaptive_timeouts.hpp"
#include "raft/host.hpp"
#include "raft/message.hpp"
#include "raft/storage.hpp"

namespace skylease::raft {

struct LocalMember {
  LocalMember(const Options& member_options, const DiskImage& disk, Host& member_host, Time now);

  Term get_term() const { return storage.get_state().term; }
  const Log& get_log() const { return storage.get_state().log; }
  Index get_commit_index() const { return storage.get_state().commit_index; }
  /// Requires `index` of at least the snapshot's.
  const Membership& get_membership(Index index) const;
  /// The membership in force is the last one in the log, committed or not.
  const Membership& get_membership() const {
    const bool is_forced = get_log().get_last_position().term < forced_term;
    return is_forced ? forced_membership : get_membership(get_log().get_last_index());
  }
  const Membership& get_committed_membership() const { return get_membership(get_commit_index()); }
  /// Returns nothing before this replica has joined, and after it was replaced.
  std::optional<std::size_t> find_own_slot() const {
    return replaced ? std::nullopt : get_membership().find_slot(options.member_index);
  }
  MemberStatus get_status() const { return {incarnation, voting, storage.is_data_lost()}; }
  Duration get_timeout_extension() const {
    return std::max(options.timeout_extension, overload_extension);
  }

  /// Adds the version, the term and this member's status to `message`, and sends it.
  void send_message(std::size_t member_index, wire::Message message,
                    bool is_keepalive = false) const;
  /// Call while this incarnation is known to have caught up, until `voting` is set.
  void accept_promotion();
  /// Continues like a new incarnation with an empty disk.
  void discard_log();

  Options options;
  Host& host;
  Random random;
  std::uint64_t incarnation;
  /// False after any restart, because a replica cannot tell whether its disk is old.
  bool voting;
  bool declines_leadership = false;  ///< It is to lead only if no other member can.
  Storage storage;
  AdaptiveTimeouts timeouts;
  /// That of `timeouts` at the last step.
  Duration overload_extension{};
  Membership initial_membership = Membership::make_initial(options.member_count);
  /// A committed membership gave this replica's slot to a later member. Its own log never says so.
  bool replaced = false;
  /// After a forced recovery, this applies until the log has an entry of `forced_term` or later.
  Membership forced_membership;
  Term forced_term = 0;
  bool replaces_founding_members = false;  ///< That, and no recovery, has forced the membership.
};

}  // namespace skylease::raft
