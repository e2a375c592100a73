#pragma once

#include <map>

#include "terminal/terminal_group.hpp"

namespace skylease::terminal_host {

/// Enforces `max_links` and the minimum rate on what an outside host's terminals claim across
/// access nodes, by releasing or reducing the excess in their name. A terminal claims new links
/// before it releases the old ones, so it may have twice as much for a limited share of the time.
/// See journal/outside-hosts.md.
///
/// It counts the claims that were relayed and the links in the maps. The program's own releases
/// only decide which link goes first, because the program can make an access node ignore them.
class FloorLimiter {
 public:
  FloorLimiter(const Network& network, terminal::TerminalGroup& terminals, terminal::Radio& radio)
      : network_(network), terminals_(terminals), radio_(radio) {}

  /// Reduces or removes the excess claims of `request`, which has only the host's own users. Call
  /// before it is sent to `node`.
  void limit_claims(AccessNodeId node, wire::ClaimRequest& request, Time now);
  /// Call once per epoch.
  void release_lasting_excess(Time now);
  std::uint64_t get_release_count() const { return release_count_; }

 private:
  /// A floor, a share or a first unit on one access node.
  struct NodeLink {
    AccessNodeId node{};
    Time claim_time = terminal::initial_time;
    Time eviction_time = terminal::initial_time;
    std::int64_t claimed_bps = 0;  ///< Of the floor of a claim that a map can still lack.
    Floor floor;                   ///< The confirmed one in the map.
    bool is_in_map = false;
    bool is_planned = false;   ///< The leader has chosen what the map shows.
    bool is_durable = false;   ///< Its modulation works for `claim_lead_epochs`.
    bool is_released = false;  ///< By the program, since its last claim.
  };

  struct UserLinks {
    std::vector<NodeLink> links;  ///< The last one that was claimed is the last.
    /// Grows while the maps show more than the terms allow, and shrinks otherwise.
    Duration excess_time{};

    NodeLink& get_link(AccessNodeId node);  ///< Adds it if it is absent.
  };

  /// Links of the maps with the floors to which they must shrink. An empty floor is a release.
  using Reductions = std::vector<std::pair<NodeLink*, Floor>>;

  std::int64_t get_mapped_bps(const NodeLink& link) const;
  /// Adds the links in the maps, and removes those that have ended.
  void update_links(UserId user, UserLinks& own, Time now) const;
  /// Returns false if `claim`, which asks for units, must be removed.
  bool admit_claim(AccessNodeId node, Claim& claim, UserLinks& own, Time now);
  Reductions find_excess(UserId user, UserLinks& own) const;
  void reduce_link(UserId user, NodeLink& link, Floor floor, Time now);
  void send_reductions(Time now);

  const Network& network_;
  terminal::TerminalGroup& terminals_;
  terminal::Radio& radio_;
  std::map<UserId, UserLinks> users_;
  /// The highest of each node's requests. A node ignores a request with a lower time.
  std::map<AccessNodeId, Time> request_times_;
  std::map<AccessNodeId, std::vector<Claim>> unsent_reductions_;
  std::uint64_t release_count_ = 0;
};

}  // namespace skylease::terminal_host
