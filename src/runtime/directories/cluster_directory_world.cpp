// Separate from cluster_directory.cpp, so that `skylease-node` links no scenario parser.
#include "runtime/directories/cluster_directory.hpp"

namespace skylease::runtime {

void ClusterDirectory::write_world(const Scenario& scenario) const {
  write_world_file(serialize_scenario({.run = scenario.run,
                                       .terminal_types = scenario.terminal_types,
                                       .populations = scenario.populations,
                                       .fades = scenario.fades}));
}

World ClusterDirectory::read_world() const {
  return make_world(deserialize_scenario(read_world_file()));
}

}  // namespace skylease::runtime
