#include "bounds/backhaul_bound.hpp"

namespace skylease::bounds {
namespace {

/// Beyond this size the simplex method takes more than seconds.
constexpr std::size_t max_column_count = 60'000;
constexpr double scale_bps = BackhaulProgram::scale_bps;

}  // namespace

BackhaulProgram::BackhaulProgram(const BackhaulLimits& limits) : limits_(limits) {
  for (const double capacity_bps : limits.capacities_bps) program.add_row(capacity_bps / scale_bps);
}

int BackhaulProgram::add_traffic(AccessNodeId node, double max_bps) {
  const int column = program.add_column(1, max_bps / scale_bps);
  add_load(node, column, scale_bps);
  return column;
}

void BackhaulProgram::add_load(AccessNodeId node, int column, double rate_bps) {
  const auto [entry, is_new] = node_rows_.try_emplace(node);
  if (is_new) {
    const BackhaulLimits::Node limits = limits_.describe_node(node);
    entry->second = {program.add_row(limits.feeder_bps / scale_bps), get_pool_row(limits.gateways)};
  }
  for (const int row : entry->second) program.add_coefficient(row, column, rate_bps / scale_bps);
}

double BackhaulProgram::find_maximum_bps() const {
  return node_rows_.empty() ? 0 : program.find_maximum().objective * scale_bps;
}

int BackhaulProgram::get_pool_row(const std::vector<GatewayId>& gateways) {
  const auto [entry, is_new] = pool_rows_.try_emplace(gateways);
  if (!is_new) return entry->second;
  entry->second = program.add_row(0);
  for (const GatewayId gateway : gateways) {
    const int column = program.add_column(0);
    program.add_coefficient(entry->second, column, -1);
    program.add_coefficient(to_index(gateway), column, 1);
  }
  return entry->second;
}

std::optional<double> solve_backhaul_program(const AllocationProblem& problem,
                                             const BackhaulLimits& limits) {
  std::size_t column_count = 0;
  for (const UserGroup& group : problem.get_groups()) column_count += group.options.size();
  if (column_count > max_column_count) return std::nullopt;
  BackhaulProgram backhaul(limits);
  LinearProgram& program = backhaul.program;
  std::map<std::uint32_t, int> beam_rows;
  for (const UserGroup& group : problem.get_groups()) {
    const int demand_row = program.add_row(group.total_cap_bps / scale_bps);
    for (const BeamOption& option : group.options) {
      const auto [beam_row, is_new] = beam_rows.try_emplace(option.get_beam_key());
      if (is_new) beam_row->second = program.add_row(units_per_beam);
      const int column = backhaul.add_traffic(option.node, group.total_cap_bps);
      program.add_coefficient(demand_row, column, 1);
      program.add_coefficient(beam_row->second, column,
                              scale_bps / get_unit_rate_bps(option.cqi, option.bandwidth));
    }
  }
  return backhaul.find_maximum_bps();
}

double compute_backhaul_flow_bps(const std::map<AccessNodeId, double>& demands_bps,
                                 const BackhaulLimits& limits) {
  BackhaulProgram backhaul(limits);
  for (const auto& [node, demand_bps] : demands_bps) backhaul.add_traffic(node, demand_bps);
  return backhaul.find_maximum_bps();
}

}  // namespace skylease::bounds
