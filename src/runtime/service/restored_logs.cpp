#include "runtime/service/restored_logs.hpp"

#include "raft/log_file.hpp"
#include "runtime/directories/first_start.hpp"

namespace skylease::runtime {

void create_restored_logs(const StateDirectory& state, const ClusterDirectory& directory,
                          const Network& previous, const Network& next,
                          std::span<const NodeAddress> nodes) {
  if (state.get_min_term() == 0) return;
  const Epoch restore_epoch = get_epoch(Time(state.get_min_term()));  // See `get_term_bound`.
  for (const NodeAddress node : nodes) {
    if (node.role != Role::controller) continue;
    const RegionId region = next.controllers[node.index].region;
    const Epoch first_epoch = next.get_region(region).first_epoch;
    const bool was_active = to_index(region) < previous.regions.size() &&
                            previous.get_region(region).first_epoch != Region::inactive;
    const bool predates_restore =
        first_epoch == Region::inactive ? state.is_restored() : first_epoch <= restore_epoch;
    const std::filesystem::path path = directory.get_data_path(node);
    if (was_active || !predates_restore || std::filesystem::exists(path / raft::log_file_name))
      continue;
    create_empty_log(path);
  }
}

}  // namespace skylease::runtime
