#pragma once

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <set>

#include "radio/link_budget.hpp"
#include "scheduler/planner.hpp"
#include "support/planner_driver.hpp"
#include "support/test_network.hpp"
#include "topology/beams.hpp"

namespace skylease::scheduler {

/// Connects a planner to access nodes that apply each plan at once.
class PlannerTest : public testing::TestWithParam<std::string> {
 protected:
  using Kind = UserEvent::Kind;

  static TerminalReport make_report(std::uint32_t user, std::uint32_t demand_bps = 0) {
    return {.user = to_id<UserId>(user),
            .demand_bps = demand_bps,
            .tile = get_tile(to_position({41.15, -8.61})),
            .lat_deg = 41.15F,
            .lon_deg = -8.61F};
  }

  void add_user(std::uint32_t user, std::uint32_t min_rate_bps, std::uint32_t demand_bps = 0,
                UserPhase phase = UserPhase::admitted) {
    planner->add_user(make_report(user, demand_bps), 1, {}, {min_rate_bps}, phase);
  }

  void restart_planner() {
    planner.emplace(network, tunables, get_policy(GetParam()), RegionId{},
                    views.emplace(network, RegionId{}, tunables.load_limits), epoch);
    planner->start_at(epoch);
  }
  void SetUp() override { restart_planner(); }

  PassResult run_epoch(bool confirm = true, bool past_deadline = false,
                       std::size_t max_review_count = SIZE_MAX) {
    planner->begin_epoch(++epoch);
    connect_needed_nodes(*planner, network, [&](AccessNodeId node) {
      std::vector<UserLease> stored;
      for (const auto& [user, lease] : leases[node]) stored.push_back({user, lease});
      return stored;
    });
    PassResult result =
        planner->run_pass([&] { return past_deadline; }, Priority::review, max_review_count);
    const auto apply_change = [&](AccessNodeId node, const LeaseChange& change) {
      auto& stored = leases[node];
      EXPECT_EQ(change.before,
                stored.contains(change.user) ? std::optional(stored[change.user]) : std::nullopt);
      stored.erase(change.user);
      if (change.after) stored[change.user] = *change.after;
    };
    deliver_changes(*planner, network, confirm ? std::optional(result.pass) : std::nullopt,
                    apply_change);
    return result;
  }

  std::set<AccessNodeId> find_nodes(std::uint32_t user, std::uint16_t min_floor_units = 0) {
    std::set<AccessNodeId> nodes;
    for (auto& [node, stored] : leases) {
      const auto found = stored.find(to_id<UserId>(user));
      if (found != stored.end() && found->second.floor_units >= min_floor_units) nodes.insert(node);
    }
    return nodes;
  }

  /// Sets the floors that other regions hold on each beam of `node`.
  void set_foreign_floors(AccessNodeId node, std::uint16_t floor_units) {
    std::vector<ForeignLoad> loads(network.get_beam_count(node), {0, floor_units, floor_units});
    for (std::size_t beam = 0; beam < loads.size(); ++beam) loads[beam].beam = beam;
    planner->set_foreign_loads(node, loads);
  }

  /// Visits the leases on beams that cover the user when the last plan takes effect.
  template <typename Visitor>
  void visit_covering_leases(UserId user, Visitor visit) {
    for (const BeamPass& pass : coverage.get_view(make_report(0).tile, epoch).passes) {
      const auto found = leases[pass.access_node].find(user);
      if (found != leases[pass.access_node].end() && found->second.beam == pass.beam &&
          pass.start_epoch <= epoch + 2 && epoch + 2 < pass.end_epoch) {
        visit(found->second, pass);
      }
    }
  }

  std::uint64_t get_floor_rate_bps(std::uint32_t user) {
    std::uint64_t rate_bps = 0;
    visit_covering_leases(to_id<UserId>(user), [&](const Lease& lease, const BeamPass&) {
      rate_bps += lease.floor_units * get_unit_rate_bps(lease.cqi);
    });
    return rate_bps;
  }

  /// Returns the rate of the user's caps that the channel supports when the last plan takes effect.
  std::uint64_t get_cap_rate_bps(const TerminalReport& report) {
    std::uint64_t rate_bps = 0;
    visit_covering_leases(report.user, [&](const Lease& lease, const BeamPass& pass) {
      const auto frame =
          compute_satellite_frame(network, pass.access_node, get_epoch_start(epoch + 2));
      const double snr_db = get_clear_sky_snr_db(*frame, get_tile_centre(report.tile), pass.beam);
      if (lease.cqi > get_cqi(snr_db - report.satellite_loss_db)) return;
      rate_bps += lease.cap_units * get_unit_rate_bps(lease.cqi);
    });
    return rate_bps;
  }

  const Network network = make_test_network({.cell_count = 0});
  Tunables tunables;
  CoverageCache coverage{network};
  Epoch epoch = 0;
  std::optional<ViewCache> views;
  std::optional<Planner> planner;
  std::map<AccessNodeId, std::map<UserId, Lease>> leases;
};

}  // namespace skylease::scheduler
