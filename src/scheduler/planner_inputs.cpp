// The planner's inputs: each updates its state and queues the users that it affects.
#include <ranges>

#include "core/errors.hpp"
#include "core/timing.hpp"
#include "core/work.hpp"
#include "radio/link_budget.hpp"
#include "scheduler/planner.hpp"

namespace skylease::scheduler {
namespace {

/// From a plan until its access node's report that the user's host is silent, with losses.
constexpr Epoch unreachable_host_report_epochs = 2 * host_silence_epochs;

constexpr int prefetch_batch_size = 64;

bool changes_only_demand(const UserState& user, const TerminalReport& report) {
  return user.report_version > 0 && report.demand_bps != user.demand_bps && !report.moving &&
         report.lost_nodes.empty() && report.tile == user.tile && report.lat_deg == user.lat_deg &&
         report.lon_deg == user.lon_deg && report.satellite_loss_db == user.satellite_loss_db &&
         report.cell_loss_db == user.cell_loss_db;
}

}  // namespace

Planner::Planner(const Network& network, const Tunables& tunables, const Policy& policy,
                 RegionId region, ViewCache& views, Epoch epoch)
    : network_(network),
      tunables_(tunables),
      policy_(policy),
      epoch_(epoch),
      views_(views),
      nodes_(network.get_access_node_count()),
      finder_(network, tunables, views_, nodes_, region),
      needed_until_epochs_(nodes_.size(), epoch),
      reviews_(epoch),
      link_expiries_(epoch) {
  // Growing the table later would copy it in the middle of an epoch.
  const std::size_t expected_count = network.get_region(region).subscriber_count * 9 / 8;
  users_.reserve(expected_count);
  for (const TileSubscribers& entry : network.subscribers) {
    if (network.get_tile_region(entry.tile) != region) continue;
    const auto& table = tiles_[entry.tile] = std::make_unique<TileTable>(entry.tile);
    table->population = 1;
  }
}

void Planner::start_at(Epoch epoch, bool inherits_leases) {
  lease_search_end_epoch_ = inherits_leases ? epoch + 2 * tile_sweep_epochs : epoch;
  epoch_ = first_epoch_ = epoch;
  has_started_ = true;
  // A sample finds nearly all access nodes, and the first sweep finds the others.
  for (const auto& [tile, table] :
       tiles_ | std::views::take(tunables_.load_limits.initial_tile_count)) {
    mark_needed_nodes(*table);
  }
  // Tasks compute the other views while the vote and the fences are in flight.
  for (const auto& [tile, table] :
       tiles_ | std::views::drop(tunables_.load_limits.initial_tile_count)) {
    views_.request_view(tile, epoch, {satellite_sample_size});
  }
}

void Planner::collect_views() {
  views_.update_views(epoch_);
  for (const TileId tile : views_.take_finished_tiles()) {
    if (const auto found = tiles_.find(tile); found != tiles_.end())
      mark_needed_nodes(*found->second);
  }
}

void Planner::add_user(const TerminalReport& report, std::uint64_t report_version,
                       AccessNodeId uplink_node, const ServiceTerms& terms, UserPhase phase) {
  charge_work(Work::added_user);
  if (free_indexes_.empty()) {
    free_indexes_.push_back(users_.size());
    users_.emplace_back();
  }
  const UserIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  SKYLEASE_ASSERT(!indexes_.find_index(report.user));
  indexes_.set_index(report.user, index);
  users_[index] = {.id = report.user,
                   .terms = terms,
                   .phase = phase,
                   .inherited = report_version == 0,
                   .last_move_epoch = epoch_,
                   .last_search_epoch = static_cast<std::uint32_t>(epoch_)};
  enter_tile(users_[index], report.tile);
  store_report(index, report, report_version, uplink_node);
  if (phase == UserPhase::reserving &&
      prompt_reservation_tokens_.take_tokens(get_epoch_start(epoch_), 1)) {
    prompt_reservations_.push_back(index);
    queue_user(index, Priority::lost_link);
  }
}

void Planner::admit_user(UserId id) {
  const UserIndex index = indexes_.find_index(id).value();
  users_[index].phase = UserPhase::admitted;
  queue_user(index, Priority::handover);
}

void Planner::watch_next_plan(UserId id) {
  const auto found = indexes_.find_index(id);
  if (!found) return;
  users_[*found].is_watched = true;
  // Its terminal has no token yet, so no claim for another floor is about to be reported.
  users_[*found].has_recent_adoption = false;
  queue_user(*found, users_[*found].has_minimum() ? Priority::handover : Priority::first_link);
}

void Planner::change_terms(UserId id, const ServiceTerms& terms) {
  const UserIndex index = indexes_.find_index(id).value();
  users_[index].terms = terms;
  users_[index].demand_bps = terms.limit_rate(users_[index].demand_bps);
  queue_user(index, Priority::handover);
}

void Planner::remove_user(UserId id) {
  const auto found = indexes_.find_index(id);
  if (!found) return;
  UserState& user = users_[*found];
  replace_links(user, {});
  leave_tile(user);
  user = {};
  preferred_beams_.erase(id);
  backup_cell_users_.erase(*found);
  large_minimums_.erase(*found);
  reviews_.cancel_review(*found);
  link_expiries_.cancel_review(*found);
  free_indexes_.push_back(*found);
  indexes_.erase_index(id);
}

void Planner::apply_report(const TerminalReport& report, std::uint64_t version,
                           AccessNodeId uplink_node) {
  const auto found = indexes_.find_index(report.user);
  if (!found || version <= users_[*found].report_version) return;
  store_report(*found, report, version, uplink_node);
}

void Planner::relocate_user(TerminalReport report) {
  const UserIndex index = indexes_.find_index(report.user).value();
  report.demand_bps = users_[index].demand_bps;
  store_report(index, report, users_[index].report_version, users_[index].uplink_node);
}

void Planner::store_report(UserIndex index, const TerminalReport& report, std::uint64_t version,
                           AccessNodeId uplink_node) {
  UserState& user = users_[index];
  const bool only_demand_changed =
      user.queued_priority == Priority::none && changes_only_demand(user, report);
  const bool channel_worsened =
      user.report_version > 0 && (report.satellite_loss_db > user.satellite_loss_db ||
                                  report.next_tile || report.tile != user.tile);
  if (report.tile != user.tile) {
    leave_tile(user);
    enter_tile(user, report.tile);
  }
  user.lat_deg = report.lat_deg;
  user.lon_deg = report.lon_deg;
  user.report_version = version;
  user.uplink_node = uplink_node;
  user.demand_bps = user.terms.limit_rate(report.demand_bps);
  user.next_tile = report.next_tile.value_or(report.tile);
  if (has_started_ && user.next_tile != user.tile)
    views_.request_view(user.next_tile, epoch_, {satellite_sample_size});
  user.satellite_loss_db = report.satellite_loss_db;
  user.cell_loss_db = report.cell_loss_db;
  user.uplink_loss = report.uplink_loss;
  user.moving = report.moving;
  user.underserved = report.underserved;
  bool lost_link = false;

  // After a further loss, a node that has returned must rank above the one that has just failed.
  const auto is_new_loss = [&](AccessNodeId node) {
    return find_link(user.links, node) && !user.avoids_node(node, epoch_);
  };
  if (std::ranges::any_of(report.lost_nodes, is_new_loss)) user.avoided_nodes.clear();
  for (const AccessNodeId node : report.lost_nodes) {
    avoid_node(user, node);
    lost_link = lost_link || find_link(user.links, node);
  }
  // A new leader has never known the link that such a user lost.
  lost_link |=
      !report.lost_nodes.empty() && report.demand_bps > 0 &&
      std::ranges::none_of(user.links, [](const auto& link) { return link.carries_traffic(); });
  if (lost_link || (report.underserved && user.has_minimum())) {
    queue_urgent_user(index);
  } else if (user.phase != UserPhase::admitted) {
    queue_user(index, Priority::reservation);
  } else if (user.has_minimum() && (channel_worsened || version == 0)) {
    queue_user(index, Priority::handover);
  } else if (user.links.empty() && version > 0) {
    queue_user(index, Priority::first_link);
  } else if (user.links.empty() && user.get_offered_rate_bps() == 0) {
    queue_user(index, Priority::review);
  } else {
    queue_user(index, Priority::changed);
    user.only_demand_changed = only_demand_changed;
  }
}

void Planner::prefetch_users(std::span<const TerminalReport> reports) const {
  for (const TerminalReport& report : reports) prefetch_index(report.user);
  for (const TerminalReport& report : reports) prefetch_user(report.user);
}

const UserState* Planner::find_user(UserId id) const {
  const auto found = indexes_.find_index(id);
  return found ? &users_[*found] : nullptr;
}

void Planner::connect_node(AccessNodeId id, std::span<const UserLease> leases) {
  charge_work(Work::adopted_lease, leases.size());
  if (std::ranges::count(changed_nodes_, id) > 0) queue_users_of_changed_nodes();
  NodeLoad& node = get_node(id);
  node.connect(network_.get_beam_count(id), network_.get_bandwidth(id));
  node.confirmed_pass = result_.pass;
  for (std::size_t index = 0; index < leases.size(); ++index) {
    if (index % prefetch_batch_size == 0) {
      for (const UserLease& next : leases.subspan(index) | std::views::take(prefetch_batch_size)) {
        prefetch_user(next.user);
      }
    }
    node.adopt_lease(leases[index].lease);
    assign_lease(id, leases[index]);
  }
}

void Planner::assign_lease(AccessNodeId id, const UserLease& row) {
  const auto& [user_id, lease] = row;
  const auto found = indexes_.find_index(user_id);
  UserState* user = found ? &users_[*found] : nullptr;
  if (!user && keeps_unknown_leases_ && !lease.tentative) {
    unknown_leases_.emplace_back(id, row);
    return;
  }
  if (!user || user->phase != UserPhase::admitted ||
      user->links.size() == PlannedLinks::static_capacity || find_link(user->links, id)) {
    return get_node(id).release_lease(user_id, lease);
  }
  user->links.push_back({id, lease});
  if (user->report_version == 0 && lease.cap_units > lease.floor_units) {
    user->demand_bps = user->terms.limit_rate(std::max(
        user->demand_bps, lease.cap_units * get_unit_rate_bps(lease.cqi, get_node(id).bandwidth)));
  }
  queue_user(*found, lease.floor_units > 0 ? Priority::handover
                     : lease.cap_units > 0 ? Priority::changed
                                           : Priority::review);
}

void Planner::resolve_unknown_leases(bool expects_more_users) {
  keeps_unknown_leases_ = expects_more_users;
  for (const auto& [node, row] : std::exchange(unknown_leases_, {})) assign_lease(node, row);
}

void Planner::disconnect_node(AccessNodeId id) {
  std::erase_if(unknown_leases_, [&](const auto& entry) { return entry.first == id; });
  if (get_node(id).get_lease_count() > 0) changed_nodes_.push_back(id);
  get_node(id).disconnect();
}

void Planner::confirm_pass(AccessNodeId id, PassNumber pass) {
  get_node(id).confirmed_pass = pass;
  const auto is_confirmed = [this](const PlannedLink& link) {
    return get_node(link.node).is_confirmed(link);
  };
  std::erase_if(prompt_reservations_,
                [this](UserIndex index) { return users_[index].phase != UserPhase::reserving; });
  for (const UserIndex index : prompt_reservations_) {
    const PlannedLinks& links = users_[index].links;
    if (find_link(links, id) && std::ranges::all_of(links, is_confirmed)) {
      queue_user(index, Priority::lost_link);
    }
  }
}

void Planner::set_responsive(AccessNodeId id, bool responsive) {
  NodeLoad& node = get_node(id);
  if (node.status == NodeStatus::disconnected) return;
  node.status = responsive ? NodeStatus::responsive : NodeStatus::unresponsive;
}

void Planner::handle_network_change() {
  nodes_.resize(network_.get_access_node_count());
  needed_until_epochs_.resize(nodes_.size(), epoch_);
  // The next review of a cell's user can be later than the cell's retirement.
  const auto has_retiring_cell = [this](const PlannedLink& link) {
    return !network_.is_satellite(link.node) &&
           network_.get_cell(link.node).lifetime.end_epoch != Lifetime::unbounded;
  };
  for (UserIndex index = 0; index < users_.size(); ++index) {
    if (std::ranges::any_of(users_[index].links, has_retiring_cell))
      queue_user(index, Priority::changed);
  }
}

void Planner::set_draining(AccessNodeId id, bool draining) {
  if (!std::exchange(get_node(id).draining, draining) && draining) changed_nodes_.push_back(id);
}

void Planner::set_unreachable_hosts(AccessNodeId id, std::span<const std::uint32_t> host_indexes) {
  std::vector<std::uint32_t>& hosts = get_node(id).unreachable_hosts;
  if (std::ranges::any_of(host_indexes,
                          [&](std::uint32_t host) { return std::ranges::count(hosts, host) == 0; }))
    has_new_unreachable_hosts_ = true;
  hosts.assign(host_indexes.begin(), host_indexes.end());
}

void Planner::set_foreign_loads(AccessNodeId id, std::span<const ForeignLoad> loads) {
  get_node(id).set_foreign_loads(loads);
}

void Planner::handle_unmet_lease(AccessNodeId node, UserId id) {
  const auto found = indexes_.find_index(id);
  if (!found) return;
  UserState& user = users_[*found];
  const PlannedLink* link = find_link(user.links, node);
  if (!link || user.phase != UserPhase::reserving) return;
  avoid_node(user, node);
  user.avoid_until_epoch = epoch_ + avoid_epochs;  // Also if the node was avoided already.
  ++user.unmet_count;
  replace_links(user, {});
  queue_user(*found, Priority::reservation);
}

bool Planner::awaits_floor_confirmation(UserId id) {
  const UserState* user = find_user(id);
  return user && std::ranges::any_of(user->links, [&](const PlannedLink& link) {
           return link.carries_minimum() && !get_node(link.node).is_confirmed(link);
         });
}

void Planner::adopt_claim(AccessNodeId node, const UserLease& in_force) {
  const auto found = indexes_.find_index(in_force.user);
  if (!found || users_[*found].phase != UserPhase::admitted) return;
  UserState& user = users_[*found];
  PlannedLinks links = user.links;
  PlannedLink* link = find_link(links, node);
  const Floor planned_floor = link ? link->lease.get_floor() : Floor{};
  const Lease& lease = in_force.lease;
  // A share needs no adoption if a plan is about to end it.
  if (lease.floor_units == 0 && planned_floor.is_empty() &&
      (lease.cap_units == 0 || (link && !get_node(node).is_confirmed(*link)))) {
    return;
  }
  if (!link && links.size() < PlannedLinks::static_capacity) {
    links.push_back({});
    link = &links.back();
  } else if (!link) {
    link = std::ranges::min_element(links, {}, [](const PlannedLink& other) {
      return std::pair(other.carries_minimum(), other.lease.cap_units);
    });
  }
  *link = {node, lease};
  replace_links(user, links);
  if (lease.cap_units > 0) {
    user.last_move_epoch = epoch_;
    const auto avoided = std::ranges::find(user.avoided_nodes, node);
    if (avoided != user.avoided_nodes.end()) user.avoided_nodes.erase(avoided);
  }
  user.only_demand_changed = false;
  user.first_set_epoch = static_cast<std::uint32_t>(epoch_);
  user.has_recent_adoption = true;
  user.adoption_epoch = static_cast<std::uint16_t>(epoch_);
  reviews_.set_review(*found, epoch_ + adoption_review_epochs);
  link_expiries_.cancel_review(*found);
}

void Planner::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  sweep_phase_ = (sweep_phase_ + 1) % tile_sweep_epochs;
  for (const auto& [tile, table] : tiles_) {
    if (to_index(tile) % tile_sweep_epochs == sweep_phase_) mark_needed_nodes(*table);
  }
  std::erase_if(needed_nodes_, [&](AccessNodeId node) { return !needs_node(node); });
  queue_users_of_avoided_satellites();
  if (std::exchange(has_new_unreachable_hosts_, false)) queue_unreachable_users();
  for (const UserIndex index : link_expiries_.take_due_reviews(epoch))
    queue_user(index, Priority::link_expiry);
  const std::vector<UserIndex> due_users = reviews_.take_due_reviews(epoch);
  for (std::size_t position = 0; position < due_users.size(); ++position) {
    __builtin_prefetch(
        &users_[due_users[std::min(position + prefetch_batch_size, due_users.size() - 1)]]);
    const UserIndex index = due_users[position];
    const UserState& user = users_[index];
    queue_user(index, user.phase != UserPhase::admitted ? Priority::reservation
                      : user.has_minimum()              ? Priority::handover
                                                        : Priority::changed);
  }
}

Epoch Planner::get_wait_epochs(Priority lowest_priority) const {
  Epoch oldest_epoch = epoch_;
  for (const UserQueue& queue : std::span(queues_).first(to_index(lowest_priority) + 1)) {
    if (!queue.empty()) oldest_epoch = std::min(oldest_epoch, queue.get_oldest_epoch());
  }
  return epoch_ - std::max(oldest_epoch, first_epoch_);
}

std::size_t Planner::get_urgent_user_count() const {
  return queues_[to_index(Priority::lost_minimum)].size() +
         queues_[to_index(Priority::lost_link)].size();
}

void Planner::queue_user(UserIndex index, Priority priority) {
  users_[index].only_demand_changed = false;
  if (priority >= users_[index].queued_priority) return;
  users_[index].queued_priority = priority;
  queues_[to_index(priority)].push_back(index, epoch_);
}

void Planner::queue_urgent_user(UserIndex index) {
  queue_user(index, users_[index].has_minimum() ? Priority::lost_minimum : Priority::lost_link);
}

void Planner::queue_backup_cell_users(std::span<const Candidate> candidates) {
  for (const Candidate& candidate : candidates) {
    Epoch& next_epoch = get_node(candidate.node).next_shortage_review_epoch;
    if (network_.is_satellite(candidate.node) || epoch_ < next_epoch) continue;
    next_epoch = epoch_ + min_review_epochs;
    for (const UserIndex index : backup_cell_users_) {
      const PlannedLink* link = find_link(users_[index].links, candidate.node);
      if (!link || !link->carries_minimum()) continue;
      users_[index].blocks_minimum = true;
      queue_user(index, Priority::handover);
    }
  }
}

void Planner::avoid_node(UserState& user, AccessNodeId node) const {
  auto& nodes = user.avoided_nodes;
  if (epoch_ >= user.avoid_until_epoch) nodes.clear();
  if (std::ranges::count(nodes, node) > 0) return;
  if (nodes.size() == nodes.capacity()) nodes.erase(nodes.begin());
  nodes.push_back(node);
  user.avoid_until_epoch = epoch_ + avoid_epochs;
}

void Planner::mark_needed_nodes(TileTable& tile) {
  if (!has_started_ || !tile.request_view(views_, epoch_)) return;
  if (epoch_ < lease_search_end_epoch_) {
    mark_nearby_satellites(tile);
  } else if (tile.is_partial()) {
    // The further ones have a session by the time that they enter the prefix.
    const std::size_t count =
        std::max<std::size_t>(tile.get_sampling().prefix_size, satellite_sample_size) +
        satellite_sample_size;
    for (const AccessNodeId node : tile.get_nearby_satellites() | std::views::take(count))
      mark_needed_node(node);
  }
  for (const TilePass& pass : tile.get_passes()) mark_needed_node(pass.node);
  for (const AccessNodeId cell : tile.get_cells()) mark_needed_node(cell);
}

void Planner::mark_nearby_satellites(TileTable& tile) {
  if (!tile.is_partial() || std::exchange(tile.get_sampling().all_needed_epoch, epoch_) == epoch_)
    return;
  for (const AccessNodeId node : tile.get_nearby_satellites()) mark_needed_node(node);
}

void Planner::mark_needed_node(AccessNodeId node) {
  if (!needs_node(node)) needed_nodes_.insert(node);
  needed_until_epochs_[to_index(node)] = epoch_ + needed_epochs;
}

void Planner::enter_tile(UserState& user, TileId tile) {
  std::unique_ptr<TileTable>& table = tiles_[tile];
  if (!table) {
    table = std::make_unique<TileTable>(tile);
    mark_needed_nodes(*table);
  }
  ++table->population;
  user.tile = tile;
  user.tile_table = table.get();
}

void Planner::leave_tile(const UserState& user) {
  if (--user.tile_table->population == 0) tiles_.erase(user.tile);
}

// A terminal reports the loss of an older link, but cannot know that of a link without any map.
void Planner::queue_unreachable_users() {
  for (UserIndex index = 0; index < users_.size(); ++index) {
    UserState& user = users_[index];
    const auto is_unreachable = [&](const PlannedLink& link) {
      return link.carries_traffic() && finder_.is_unreachable(user, link.node);
    };
    if (epoch_ < user.last_move_epoch + unreachable_host_report_epochs &&
        std::ranges::any_of(user.links, is_unreachable)) {
      user.underserved = true;
      queue_urgent_user(index);
    }
  }
}

// Access nodes change rarely, so one scan is cheaper than keeping a list of users per node.
void Planner::queue_users_of_changed_nodes() {
  if (changed_nodes_.empty()) return;
  std::vector<std::uint8_t> changed(nodes_.size());
  for (const AccessNodeId id : std::exchange(changed_nodes_, {})) changed[to_index(id)] = 1;
  for (UserIndex index = 0; index < users_.size(); ++index) {
    PlannedLinks& links = users_[index].links;
    for (auto link = links.begin(); link != links.end();) {
      const bool affected = changed[to_index(link->node)] != 0;
      const NodeLoad& node = get_node(link->node);
      if (affected && (node.draining || link->lease.floor_units > 0))
        queue_user(index, Priority::handover);
      if (affected && node.status == NodeStatus::disconnected) {
        if (link->lease.cap_units > 0) queue_urgent_user(index);
        queue_user(index, Priority::changed);
        link = links.erase(link);
      } else {
        ++link;
      }
    }
  }
}

}  // namespace skylease::scheduler
