#include "forecast/orbit_table.hpp"

#include <bit>
#include <numeric>

#include "core/work.hpp"
#include "topology/backhaul.hpp"

namespace skylease::forecast {
namespace {

constexpr std::uint32_t sector_count = tile_count / tiles_per_group / groups_per_sector;

constexpr std::size_t bits_per_word = 64;

void visit_set_bits(std::span<const std::uint64_t> words, const auto& visit) {
  for (std::size_t index = 0; index < words.size(); ++index) {
    for (std::uint64_t word = words[index]; word != 0; word &= word - 1)
      visit(index * bits_per_word + std::countr_zero(word));
  }
}

}  // namespace

void OrbitTable::set_range(Epoch start_epoch, Epoch end_epoch, Epoch interval_epochs) {
  start_epoch_ = start_epoch;
  end_epoch_ = std::max(start_epoch, end_epoch);
  interval_epochs_ = interval_epochs;
  const Epoch arc_count =
      (end_epoch_ - start_epoch + 2 * interval_epochs - 1) / (2 * interval_epochs);
  sample_count_ = arc_count > 0 ? 2 * arc_count + 1 : 0;
  samples_.erase(samples_.begin(), std::ranges::find(samples_, start_epoch, &Sample::epoch));
  samples_.resize(std::min(samples_.size(), sample_count_));
  candidates_by_sector_ = std::vector<Memo<Candidates>>(sector_count);
  contacts_ = std::make_unique<decltype(contacts_)::element_type>();
  ++revision_;
}

std::size_t OrbitTable::add_samples(std::size_t max_count, const Workers& workers) {
  const std::size_t first_index = samples_.size();
  const std::size_t count = std::min(max_count, sample_count_ - first_index);
  samples_.resize(first_index + count);
  workers.run_tasks(count, network_.satellites.size(), [&](std::size_t offset) {
    const std::size_t index = first_index + offset;
    samples_[index] = compute_sample(start_epoch_ + static_cast<Epoch>(index) * interval_epochs_);
  });
  return count;
}

OrbitTable::Sample OrbitTable::compute_sample(Epoch epoch) const {
  Sample sample{epoch, std::vector<FloatFootprint>(network_.satellites.size())};
  double max_radius_km = 0;
  double min_cosine = 1;
  for (std::size_t index = 0; index < sample.footprints.size(); ++index) {
    const auto frame =
        compute_orbit_frame(network_, network_.get_satellite_id(index), get_epoch_start(epoch));
    if (!frame) continue;
    sample.footprints[index] = FloatFootprint(*frame);
    max_radius_km = std::max(max_radius_km, frame->radius_km);
    min_cosine = std::min(min_cosine, frame->cos_footprint_angle);
  }
  const auto get_margin = [&](double distance_km) {
    return max_radius_km * earth_radius_km *
           (min_cosine - std::cos(std::acos(min_cosine) + distance_km / earth_radius_km));
  };
  sample.group_margin = get_margin(max_tile_group_radius_km);
  sample.sector_margin = get_margin(max_tile_group_radius_km + max_group_offset_km);
  return sample;
}

inline ArcClearances OrbitTable::get_clearances(std::size_t arc_index, std::size_t satellite,
                                                const FloatPoint& point) const {
  const auto get_clearance = [&](std::size_t offset) {
    return samples_[2 * arc_index + offset].footprints[satellite].get_clearance(point);
  };
  return {get_clearance(0), get_clearance(1), get_clearance(2)};
}

const OrbitTable::Candidates& OrbitTable::find_candidates(std::uint32_t group) const {
  const std::uint32_t sector = group / groups_per_sector;
  return candidates_by_sector_[sector].get_value([&] {
    const FloatPoint centre = to_floats(get_sector_centre(sector));
    Candidates candidates(samples_.size() / 2, std::vector<std::uint64_t>(
                                                   network_.satellites.size() / bits_per_word + 1));
    for (std::size_t arc_index = 0; arc_index < candidates.size(); ++arc_index) {
      const auto arc = std::span(samples_).subspan(2 * arc_index, 3);
      const double margin =
          std::max({arc[0].sector_margin, arc[1].sector_margin, arc[2].sector_margin});
      for (std::size_t satellite = 0; satellite < network_.satellites.size(); ++satellite) {
        if (get_max_clearance(get_clearances(arc_index, satellite, centre)) >= -margin &&
            std::ranges::all_of(
                arc, [&](const Sample& sample) { return sample.footprints[satellite].is_valid(); }))
          candidates[arc_index][satellite / bits_per_word] |= std::uint64_t{1}
                                                              << satellite % bits_per_word;
      }
    }
    return candidates;
  });
}

std::vector<Pass> OrbitTable::list_passes(const Vec3& point) const {
  const Candidates& candidates = find_candidates(get_tile_group(get_tile(point)));
  const FloatPoint position = to_floats(point);
  std::vector<Pass> passes;
  for (std::size_t arc_index = 0; arc_index < candidates.size(); ++arc_index) {
    const Arc arc{samples_[2 * arc_index + 1].epoch, interval_epochs_};
    visit_set_bits(candidates[arc_index], [&](std::size_t satellite) {
      const ArcClearances clearances = get_clearances(arc_index, satellite, position);
      if (get_max_clearance(clearances) < 0) return;
      if (const auto pass = find_pass(network_, satellite, arc, clearances))
        passes.push_back(*pass);
    });
  }
  // With its share of the search, and of the sorting in a `PassSchedule`.
  charge_work(Work::satellite_test, 8 * passes.size());
  return passes;
}

int OrbitTable::count_fewest_passes(const Vec3& point) const {
  // Counting whole steps needs no sorting. Arcs have whole steps, so no pass is cut between them.
  constexpr Epoch steps_per_interval = 64;
  const auto get_step = [&](Epoch epoch, Epoch rounding) {
    return ((epoch - start_epoch_) * steps_per_interval + rounding) / interval_epochs_;
  };
  std::vector<int> changes(samples_.size() * steps_per_interval);
  for (const Pass& pass : list_passes(point)) {
    const Epoch end_step = get_step(pass.set_epoch, 0);
    ++changes[std::min(end_step, get_step(pass.rise_epoch, interval_epochs_ - 1))];
    --changes[end_step];
  }
  changes.resize(get_step(end_epoch_, interval_epochs_ - 1));
  std::partial_sum(changes.begin(), changes.end(), changes.begin());
  return std::ranges::min(changes);
}

std::vector<std::vector<Contact>> OrbitTable::find_all_contacts() const {
  std::vector<std::vector<Contact>> contacts(network_.satellites.size());
  std::vector<Vec3> positions(samples_.size());
  for (std::size_t index = 0; index < contacts.size(); ++index) {
    if (!is_bent_pipe(network_, network_.get_satellite_id(index))) continue;
    std::ranges::transform(samples_, positions.begin(), [&](const Sample& sample) {
      const auto [x_km, y_km, z_km] = sample.footprints[index].position;
      return Vec3{x_km, y_km, z_km};
    });
    contacts[index] = find_contacts(network_, index, positions, start_epoch_, interval_epochs_);
  }
  return contacts;
}

PassSchedule OrbitTable::find_passes(const Vec3& point, Epoch first_epoch) const {
  first_epoch = std::max(first_epoch, start_epoch_);
  if (!has_bent_pipes(network_)) return {list_passes(point), first_epoch, end_epoch_};
  return make_bent_pipe_schedule(network_, list_passes(point),
                                 contacts_->get_value([&] { return find_all_contacts(); }),
                                 first_epoch, end_epoch_);
}

std::vector<AccessNodeId> OrbitTable::find_satellites(std::uint32_t group, Epoch epoch) const {
  const Candidates& candidates = find_candidates(group);
  const std::size_t index = (epoch - start_epoch_) / interval_epochs_;
  const Sample& sample = samples_[index];
  const FloatPoint centre = to_floats(get_tile_group_centre(group));
  std::vector<AccessNodeId> satellites;
  visit_set_bits(candidates[std::min(index / 2, candidates.size() - 1)],
                 [&](std::size_t satellite) {
                   if (sample.footprints[satellite].get_clearance(centre) >= -sample.group_margin &&
                       network_.satellites[satellite].lifetime.contains(epoch))
                     satellites.push_back(network_.get_satellite_id(satellite));
                 });
  return satellites;
}

}  // namespace skylease::forecast
