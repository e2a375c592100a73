#include "scheduler/candidates.hpp"

#include "core/timing.hpp"
#include "core/work.hpp"
#include "radio/link_budget.hpp"
#include "scheduler/uplink_sizing.hpp"
#include "topology/beams.hpp"

namespace skylease::scheduler {
namespace {

/// How far a user can be from its reported position: rounding on the wire, or travel.
constexpr double fixed_position_error_km = 0.02;
constexpr double moving_position_error_km = 0.6;
constexpr int moving_cell_visible_epochs = 600;
constexpr int uncontended_idle_units = units_per_beam / 5;

/// Limits `candidate` to what also holds on the next tile, where its satellite has `next_passes`.
void restrict_to_next_tile(Candidate& candidate, std::span<const BeamPass> next_passes,
                           float loss_db, Epoch epoch) {
  int valid_epochs = uncertain_valid_epochs;
  int visible_epochs = uncertain_valid_epochs;
  for (const BeamPass& pass : next_passes) {
    if (!is_plannable(pass.start_epoch, pass.end_epoch, epoch)) continue;
    visible_epochs = static_cast<int>(pass.set_epoch - epoch);
    if (pass.beam != candidate.beam) continue;
    valid_epochs = static_cast<int>(pass.end_epoch - epoch);
    candidate.snr_db = std::min(candidate.snr_db, pass.min_snr_db - loss_db);
  }
  candidate.valid_epochs = std::min(candidate.valid_epochs, valid_epochs);
  candidate.visible_epochs = std::min(candidate.visible_epochs, visible_epochs);
}

}  // namespace

/// Collects the candidates of one user.
class CandidateFinder::Search {
 public:
  Search(CandidateFinder& finder, const UserState& user, SearchScope scope, Epoch epoch)
      : finder_(finder),
        user_(user),
        tile_(*user.tile_table),
        next_view_(user.next_tile == user.tile ? nullptr
                                               : &finder.views_.get_view(user.next_tile, epoch)),
        scope_(scope),
        epoch_(epoch) {
    // The role of a cell depends on the number of usable satellites.
    if (tile_.is_partial() && user.has_minimum() && !tile_.get_cells().empty())
      finder.sampler_.get_prefix(tile_);
    reserve_candidates();
  }

  std::span<Candidate> collect_candidates();
  std::span<Candidate> collect_faster_beams(float min_rate_bps);
  const Candidate* find_cell(AccessNodeId node) {
    if (tile_.has_cell(node)) add_cell(node, find_link(user_.links, node));
    return begin_ == end_ ? nullptr : begin_;
  }

 private:
  std::span<Candidate> get_candidates() const { return {begin_, end_}; }
  /// Returns the candidates, of which those that miss the user's host count as unresponsive.
  std::span<Candidate> finish_candidates();
  bool has_candidate(AccessNodeId node) const {
    return std::ranges::find(begin_, end_, node, &Candidate::node) != end_;
  }

  /// Call after the tile has gained passes.
  void reserve_candidates() {
    const std::size_t max_count = tile_.get_passes().size() + tile_.get_cells().size();
    if (finder_.candidates_.size() >= max_count) return;
    const std::ptrdiff_t count = end_ - begin_;
    finder_.candidates_.resize(max_count);
    begin_ = finder_.candidates_.data();
    end_ = begin_ + count;
  }

  void add_sampled_satellites();
  /// Returns false if the sampled candidates might not serve the user. Extends later samples if
  /// they are contended.
  bool accept_sample();
  /// `link` is the user's link to the access node, or null.
  void add_node(AccessNodeId node, const PlannedLink* link);
  void add_pass(const TilePass& pass, const PlannedLink* link);
  void apply_next_tile(Candidate& candidate);
  void add_cell(AccessNodeId node, const PlannedLink* link);
  CellRole get_cell_role(AccessNodeId node, const Vec3& position) const;
  /// Adds the load to `*end_`, whose geometry and link are set, and keeps it if it is usable.
  void complete_candidate();

  CandidateFinder& finder_;
  const UserState& user_;
  TileTable& tile_;
  const TileView* next_view_;
  SearchScope scope_;
  Epoch epoch_;
  Candidate* begin_ = finder_.candidates_.data();
  Candidate* end_ = begin_;
  bool has_unreachable_hosts_ = false;  ///< The node of a candidate has any.
};

std::span<Candidate> CandidateFinder::find_candidates(const UserState& user, SearchScope scope,
                                                      Epoch epoch) {
  const std::span<Candidate> candidates = Search(*this, user, scope, epoch).collect_candidates();
  charge_work(Work::beam_candidate, candidates.size());
  return candidates;
}

std::span<Candidate> CandidateFinder::find_faster_beams(const UserState& user, float min_rate_bps,
                                                        Epoch epoch) {
  return Search(*this, user, SearchScope::all_nodes, epoch).collect_faster_beams(min_rate_bps);
}

bool CandidateFinder::is_path_cut(const UserState& user, AccessNodeId node) const {
  const std::uint32_t host_index = to_index(network_.get_terminal_host(user.id));
  const auto misses_host = [&](AccessNodeId id) {
    return std::ranges::count(nodes_[to_index(id)].unreachable_hosts, host_index) > 0;
  };
  return !user.has_minimum() && misses_host(node) &&
         (user.links.empty() || !std::ranges::all_of(user.links, misses_host, &PlannedLink::node));
}

const Candidate* CandidateFinder::find_cell(const UserState& user, AccessNodeId node, Epoch epoch) {
  return Search(*this, user, SearchScope::linked_nodes, epoch).find_cell(node);
}

inline std::span<Candidate> CandidateFinder::Search::collect_candidates() {
  if (scope_ == SearchScope::linked_nodes) {
    for (const PlannedLink& link : user_.links) add_node(link.node, &link);
    return finish_candidates();
  }
  if (scope_ == SearchScope::all_nodes &&
      SatelliteSampler::is_sampled(tile_, finder_.tunables_.load_limits)) {
    add_sampled_satellites();
  } else {
    for (const TilePass& pass : tile_.get_passes())
      add_pass(pass, find_link(user_.links, pass.node));
  }
  for (const AccessNodeId node : tile_.get_cells()) add_cell(node, find_link(user_.links, node));
  return finish_candidates();
}

inline std::span<Candidate> CandidateFinder::Search::collect_faster_beams(float min_rate_bps) {
  if (SatelliteSampler::is_sampled(tile_, finder_.tunables_.load_limits))
    return collect_candidates();
  const auto is_faster = [&](AccessNodeId id, BeamIndex beam, Cqi cqi) {
    const NodeLoad& node = finder_.nodes_[to_index(id)];
    return node.status != NodeStatus::disconnected &&
           node.get_beam(beam).water.get_newcomer_share() *
                   static_cast<float>(get_unit_rate_bps(cqi, node.bandwidth)) >
               min_rate_bps;
  };
  for (const TilePass& pass : tile_.get_passes()) {
    if (is_faster(pass.node, pass.beam, get_cqi(pass.min_snr_db - user_.satellite_loss_db))) {
      add_pass(pass, find_link(user_.links, pass.node));
    }
  }
  for (const AccessNodeId node : tile_.get_cells()) {
    if (is_faster(node, 0, max_cqi)) add_cell(node, find_link(user_.links, node));
  }
  return finish_candidates();
}

inline std::span<Candidate> CandidateFinder::Search::finish_candidates() {
  if (!has_unreachable_hosts_) return get_candidates();
  const auto is_unreachable = [&](const Candidate& candidate) {
    return finder_.is_unreachable(user_, candidate.node);
  };
  // If no node reaches the host, it is down, and its successor should inherit usable links.
  if (scope_ == SearchScope::linked_nodes ||
      !std::ranges::all_of(get_candidates(), is_unreachable)) {
    for (Candidate& candidate : get_candidates())
      candidate.responsive &= !is_unreachable(candidate);
  }
  return get_candidates();
}

void CandidateFinder::Search::add_sampled_satellites() {
  for (const PlannedLink& link : user_.links) {
    if (finder_.network_.is_satellite(link.node)) add_node(link.node, &link);
  }
  for (const AccessNodeId node : finder_.sampler_.draw_sample(tile_)) {
    if (!find_link(user_.links, node)) add_node(node, nullptr);
  }
  reserve_candidates();
  // Continuing in the region's order keeps its links on few satellites.
  std::size_t count = 0;
  for (const AccessNodeId node : finder_.sampler_.rank_satellites(tile_)) {
    if (count++ % SatelliteSampler::sample_size == 0 && accept_sample()) return;
    if (std::cmp_greater_equal(end_ - begin_, SatelliteSampler::sample_size))
      tile_.get_sampling().is_exhausted = true;
    if (!has_candidate(node)) add_node(node, find_link(user_.links, node));
  }
}

[[gnu::always_inline]] inline void CandidateFinder::Search::add_node(AccessNodeId node,
                                                                     const PlannedLink* link) {
  if (tile_.is_partial()) {
    if (finder_.nodes_[to_index(node)].status == NodeStatus::disconnected) return;
    tile_.include_satellite(finder_.views_, node);
    reserve_candidates();
  }
  const std::span<const TilePass> passes = tile_.find_passes(node);
  for (const TilePass& pass : passes) add_pass(pass, link);
  if (passes.empty() && tile_.has_cell(node)) add_cell(node, link);
}

[[gnu::always_inline]] inline void CandidateFinder::Search::add_pass(const TilePass& pass,
                                                                     const PlannedLink* link) {
  const auto offset = static_cast<int>(epoch_ - tile_.get_first_epoch());
  if (!is_plannable(pass.start_offset, pass.end_offset, offset)) return;
  *end_ = {.node = pass.node,
           .beam = pass.beam,
           .snr_db = pass.min_snr_db - user_.satellite_loss_db,
           .valid_epochs = pass.end_offset - offset,
           .visible_epochs = pass.set_offset - offset,
           .link = link};
  if (next_view_) apply_next_tile(*end_);
  complete_candidate();
}

void CandidateFinder::Search::apply_next_tile(Candidate& candidate) {
  std::span<const BeamPass> passes =
      std::ranges::equal_range(next_view_->passes, candidate.node, {}, &BeamPass::access_node);
  std::vector<BeamPass> omitted_passes;
  if (passes.empty() && !next_view_->nearby_satellites.empty()) {
    omitted_passes = finder_.views_.compute_omitted_passes(user_.next_tile, epoch_, candidate.node);
    passes = omitted_passes;
  }
  restrict_to_next_tile(candidate, passes, user_.satellite_loss_db, epoch_);
}

bool CandidateFinder::Search::accept_sample() {
  int usable_node_count = 0;
  int uncontended_node_count = 0;
  std::optional<AccessNodeId> counted_node;
  for (const Candidate& candidate : get_candidates()) {
    // Half of the free units leaves room for the allocator's own margins.
    const std::int64_t free_rate_bps = std::int64_t{candidate.free_floor_units} / 2 *
                                       get_unit_rate_bps(candidate.margin_cqi, candidate.bandwidth);
    // An unresponsive satellite counts. If a whole sample is, the cause is congestion, and an
    // unused satellite only seems responsive because it has no plan to acknowledge.
    if (candidate.avoided || !candidate.is_durable() || free_rate_bps <= user_.terms.min_rate_bps ||
        candidate.node == counted_node) {
      continue;
    }
    counted_node = candidate.node;
    ++usable_node_count;
    uncontended_node_count += candidate.free_copy_units >= uncontended_idle_units;
  }
  // A new leader's sessions are not open yet, which is no evidence of load.
  if (usable_node_count > 0 && uncontended_node_count < max_links_per_user) {
    finder_.sampler_.extend_prefix(tile_);
  }
  return usable_node_count >= max_links_per_user;
}

void CandidateFinder::Search::add_cell(AccessNodeId node, const PlannedLink* link) {
  const double error_km = user_.moving ? moving_position_error_km : fixed_position_error_km;
  const GroundCell& cell = finder_.network_.get_cell(node);
  if (!is_plannable(cell.lifetime.first_epoch, cell.lifetime.end_epoch, epoch_)) return;
  const Vec3 position = to_position({user_.lat_deg, user_.lon_deg});
  // The arc of a chord, exact to a metre up to 500 km.
  const double chord_km = get_length(cell.position - position);
  const double distance_km =
      chord_km * (1 + chord_km * chord_km / (24 * earth_radius_km * earth_radius_km));
  if (distance_km > cell.radius_km + fixed_position_error_km) return;
  const double farthest_km = distance_km + error_km;
  int epochs = user_.moving ? moving_cell_visible_epochs : fixed_cell_visible_epochs;
  if (farthest_km > cell.radius_km) epochs = uncertain_valid_epochs;
  epochs = static_cast<int>(std::min<Epoch>(epochs, cell.lifetime.end_epoch - epoch_));
  const double snr_db = get_cell_snr_db(std::min(farthest_km, cell.radius_km), cell.radius_km) +
                        finder_.network_.get_max_receive_gain_db();
  // A position this near the edge can be on either side of it.
  const bool may_be_outside = distance_km > cell.radius_km - fixed_position_error_km;
  *end_ = {.node = node,
           .avoided = may_be_outside && (user_.moving || user_.underserved),
           .cell_role = get_cell_role(node, position),
           .snr_db = static_cast<float>(snr_db) - user_.cell_loss_db,
           .valid_epochs = epochs,
           .visible_epochs = epochs,
           .link = link};
  complete_candidate();
}

CellRole CandidateFinder::Search::get_cell_role(AccessNodeId node, const Vec3& position) const {
  const std::span<const TilePass> passes = tile_.get_passes();  // Sorted by satellite.
  const bool has_two_satellites = !passes.empty() && passes.front().node != passes.back().node;
  if (!user_.has_minimum() || has_two_satellites) return CellRole::none;
  const auto get_order = [&](AccessNodeId id) {
    return std::pair(get_length(finder_.network_.get_cell(id).position - position), id);
  };
  const auto is_nearer = [&, order = get_order(node)](AccessNodeId id) {
    const GroundCell& cell = finder_.network_.get_cell(id);
    return get_order(id) < order && cell.lifetime.contains(epoch_) && cell.covers_point(position);
  };
  return std::ranges::any_of(tile_.get_cells(), is_nearer) ? CellRole::backup : CellRole::nearest;
}

[[gnu::always_inline]] inline void CandidateFinder::Search::complete_candidate() {
  Candidate& candidate = *end_;
  const NodeLoad& node = finder_.nodes_[to_index(candidate.node)];
  candidate.cqi = get_cqi(candidate.snr_db);
  if (node.status == NodeStatus::disconnected || candidate.cqi == 0) return;
  ++end_;
  candidate.bandwidth = node.bandwidth;
  if (node.draining) candidate.valid_epochs = candidate.visible_epochs = uncertain_valid_epochs;
  candidate.margin_cqi =
      std::max<Cqi>(get_cqi(candidate.snr_db - finder_.tunables_.fade_margin_db), 1);
  candidate.responsive = node.status == NodeStatus::responsive;
  has_unreachable_hosts_ |= !node.unreachable_hosts.empty();
  candidate.avoided |= user_.avoids_node(candidate.node, epoch_);

  const BeamLoad& beam = node.get_beam(candidate.beam);
  candidate.load = &beam;
  candidate.share_units = beam.water.get_newcomer_share();
  candidate.free_floor_units = beam.get_free_floor_units();
  if (beam.reservation.unit_count > 0) [[unlikely]] {
    candidate.reserved_units =
        std::clamp(candidate.free_floor_units, 0, beam.reservation.get_units(user_));
    candidate.free_floor_units -= candidate.reserved_units;
  }
  candidate.idle_units = beam.water.get_idle_units();
  candidate.free_copy_units = candidate.idle_units - beam.copy_units;
  candidate.free_copy_share_units =
      static_cast<int>(finder_.tunables_.copy_share * candidate.free_floor_units) - beam.copy_units;
  candidate.node_minimum_count = node.get_minimum_count();
  if (candidate.link && candidate.link->lease.beam == candidate.beam) {
    const Lease& lease = candidate.link->lease;
    candidate.free_floor_units = std::max(candidate.free_floor_units, 0) + lease.floor_units;
    const int own_copy_units = lease.protection ? node.get_copy_units(lease) : 0;
    candidate.free_copy_units += own_copy_units;
    candidate.free_copy_share_units += own_copy_units;
    if (lease.cap_units > 0) candidate.share_units = beam.water.get_level();
    if (candidate.share_units >= units_per_beam) candidate.idle_units += lease.cap_units;
  }
  if (user_.terms.has_uplink()) [[unlikely]]
    size_for_uplink(finder_.network_, user_, finder_.tunables_.fade_margin_db, candidate);
}

}  // namespace skylease::scheduler
