// Carries the messages of a Raft group around a cut between two replicas. See journal/consensus.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "controller/environment.hpp"

namespace skylease::controller {

/// After a partial cut, the only replica that reaches a majority can have an older log than its
/// voters, so that nobody wins an election. A replica without a leader therefore also sends through
/// the others. Both ends keep such a detour until the direct path works in both directions.
class PeerRouter {
 public:
  /// Takes the member index of the source. Returns false if the message is malformed.
  using Handler = std::function<bool(std::size_t, const wire::Message&)>;

  PeerRouter(const Environment& environment, std::size_t own_index)
      : environment_(environment), own_index_(own_index) {}

  void send_message(std::size_t member_index, const wire::Message& message,
                    bool is_deferrable = false);
  /// Forwards `message`, or gives it to `handler`. Returns false if it is malformed.
  bool handle_message(std::size_t sender_index, const wire::Message& message,
                      const Handler& handler);

 private:
  struct Peer {
    Time direct_expiry = Time::min();  ///< Until then, the direct path from it counts as working.
    Time detour_expiry = Time::min();
    std::size_t relay_index = 0;
  };

  /// A member that is not among these has been added, and this node has yet to learn of it.
  const std::vector<ControllerId>& get_replicas() const;
  void send_directly(std::size_t member_index, const wire::Message& message,
                     bool is_deferrable = false) const;
  /// Returns nothing if the direct path suffices.
  std::optional<std::size_t> select_relay(std::size_t member_index);

  const Environment& environment_;
  std::size_t own_index_;
  std::map<std::size_t, Peer> peers_;
};

}  // namespace skylease::controller
