#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "terminal/assessment.hpp"
#include "terminal/message_sender.hpp"
#include "terminal/review_queue.hpp"

namespace skylease::terminal {

/// Tells access nodes in a shortage which links of minimums carry nothing.
///
/// A real access node observes this: it decodes no transmission on the link's units. The host,
/// which stands for the radio channel, reports the same fact, also for a terminal that has no
/// signal.
class LinkFeedback {
 public:
  LinkFeedback(Radio& radio, ReviewQueue& reviews, const LinkAssessor& assessor,
               const MessageSender& sender, std::size_t node_count)
      : radio_(radio),
        reviews_(reviews),
        assessor_(assessor),
        sender_(sender),
        nodes_(node_count) {}

  /// Applies the `shortage` flag of a complete map, and answers it with the node's unused links.
  void handle_shortage_flag(AccessNodeId node, const NodeState& links, bool shortage);
  void update_unused_links(const Terminal& terminal);
  /// A fade voids the grants of a minimum, so their replacement need not block a probationary link.
  /// This queues such a user for the answer to the map.
  void note_link_change(const Terminal& terminal, AccessNodeId node);
  /// Asks the terminal's access nodes in a shortage for one unit, even if floors fill the beam.
  void request_loan(const Terminal& terminal);
  void send_queued_feedback(AccessNodeId node, Epoch map_epoch);
  void forget_link(UserId user, AccessNodeId node) {
    nodes_[to_index(node)].unused_links.erase(user);
  }
  void forget_node(AccessNodeId node) { nodes_[to_index(node)] = {}; }
  /// True if the terminal has a link on an access node in a shortage.
  bool is_in_shortage(const Terminal& terminal) const;

 private:
  struct NodeFeedback {
    bool shortage = false;
    boost::unordered_flat_map<UserId, UnusedLink> unused_links;  ///< Empty unless `shortage`.

    std::vector<UserId> faded_users;       ///< Of the map that is being applied.
    std::vector<UserId> recovering_users;  ///< For the answer to the next map.
  };

  bool is_superseded(const Terminal& terminal, const Link& link) const;
  void send_feedback(AccessNodeId node, const std::vector<UnusedLink>& rows);
  void report_failed_large_floor(const Terminal& terminal, const Link& link);

  Radio& radio_;
  ReviewQueue& reviews_;
  const LinkAssessor& assessor_;
  const MessageSender& sender_;
  std::vector<NodeFeedback> nodes_;
};

}  // namespace skylease::terminal
