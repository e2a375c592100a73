#include "bounds/forced_link_changes.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <queue>

#include "topology/beams.hpp"

namespace skylease::bounds {
namespace {

constexpr std::uint32_t max_sampled_user_count = 256;
constexpr Duration step_duration = 5s;
constexpr int step_count = 1h / step_duration;
constexpr std::size_t required_link_count = 2;

/// The steps in which one access node covers a user.
struct View {
  int start_step = 0;
  int end_step = 0;
};

struct SampledUser {
  /// Call in ascending order of `step`.
  void add_coverage(AccessNodeId node, int step) {
    const auto [entry, inserted] = last_view_indexes.try_emplace(node);
    if (inserted || views[entry->second].end_step < step) {
      entry->second = views.size();
      views.push_back({step});
    }
    views[entry->second].end_step = step + 1;
  }

  UserId id{};
  std::vector<View> views;
  boost::unordered_flat_map<AccessNodeId, std::size_t> last_view_indexes;
};

void record_step(const Network& network, const World& world, int step,
                 std::vector<SampledUser>& users) {
  const Time time = step * step_duration;
  std::vector<Vec3> positions;
  std::vector<Vec3> centres;
  for (const SampledUser& user : users) {
    positions.push_back(world.get_position(user.id, get_epoch(time)));
    centres.push_back(get_tile_centre(get_tile(positions.back())));
  }
  for (std::uint32_t node_index = 0; node_index < network.get_access_node_count(); ++node_index) {
    const auto node = to_id<AccessNodeId>(node_index);
    if (!network.is_satellite(node)) {
      const GroundCell& cell = network.get_cell(node);
      if (!cell.lifetime.contains(get_epoch(time))) continue;
      for (std::size_t index = 0; index < users.size(); ++index) {
        const Vec3 chord = cell.position - positions[index];
        if (dot(chord, chord) <= cell.radius_km * cell.radius_km) {
          users[index].add_coverage(node, step);
        }
      }
    } else if (const auto frame = compute_satellite_frame(network, node, time)) {
      for (std::size_t index = 0; index < users.size(); ++index) {
        if (is_above_mask(*frame, centres[index])) users[index].add_coverage(node, step);
      }
    }
  }
}

/// `views` are in order of start. Returns the number of links used up.
double count_link_changes(const std::vector<View>& views, std::size_t link_count) {
  std::priority_queue<std::pair<int, int>> unused_views;  // End and negated start.
  std::vector<View> links;
  auto next_view = views.begin();
  double change_count = 0;
  for (int step = 0; step < step_count; ++step) {
    for (; next_view != views.end() && next_view->start_step == step; ++next_view) {
      unused_views.emplace(next_view->end_step, -step);
    }
    change_count += std::erase_if(links, [&](const View& link) { return link.end_step == step; });
    while (links.size() < link_count && !unused_views.empty() && unused_views.top().first > step) {
      links.push_back({-unused_views.top().second, unused_views.top().first});
      unused_views.pop();
    }
  }
  // On average half of a final link has been used, unless its access node never leaves the view.
  return change_count +
         0.5 * std::ranges::count_if(links, [](const View& link) { return link.start_step > 0; });
}

}  // namespace

double compute_forced_link_changes(const Network& network, const World& world) {
  std::vector<SampledUser> users(std::min(world.get_user_count(), max_sampled_user_count));
  if (users.empty()) return 0;
  for (std::size_t index = 0; index < users.size(); ++index) {
    users[index].id = to_id<UserId>((2 * index + 1) * world.get_user_count() / (2 * users.size()));
  }
  for (int step = 0; step < step_count; ++step) record_step(network, world, step, users);
  double change_count = 0;
  for (const SampledUser& user : users) {
    change_count += count_link_changes(
        user.views,
        std::min<std::size_t>(required_link_count, world.get_user(user.id).terms.max_links));
  }
  return change_count / users.size() / (to_seconds(step_count * step_duration) / 60);
}

}  // namespace skylease::bounds
