// The mechanisms that bound the checker's memory must not change its results.
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>
#include <numeric>

#include "checker/containers/duration_histogram.hpp"
#include "checker/containers/spill_store.hpp"
#include "checker/ground_truth/ephemeris.hpp"
#include "checker/ground_truth/visibility.hpp"
#include "checker/parallel.hpp"
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using testing::ElementsAre;

constexpr std::size_t small_memory_limit_bytes = 100;

TEST(SpilledRows, KeepsTheOrderOfRowsAcrossMemoryAndFile) {
  SpilledRows<int> store(small_memory_limit_bytes);
  SpilledRows<int>::Writer writer(store);
  std::map<PartitionKey, std::vector<int>> expected;
  for (int row = 0; row < 1000; ++row) {
    writer.add_row(row % 3, row);
    expected[row % 3].push_back(row);
    if (row % 7 == 0) writer.flush_rows();
  }
  writer.flush_rows();
  for (PartitionKey key = 0; key < 4; ++key) EXPECT_EQ(store.read_rows(key), expected[key]);
  EXPECT_THAT(store.list_keys(1, 9), ElementsAre(1, 2));
}

TEST(SpilledRows, KeepsTheRowsOfConcurrentWriters) {
  std::vector<std::size_t> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  SpilledRows<std::size_t> store(small_memory_limit_bytes);
  run_batches(expected.size(), 5, Threading::all_cores, [&](std::size_t start, std::size_t end) {
    SpilledRows<std::size_t>::Writer writer(store);
    for (std::size_t row = start; row < end; ++row) writer.add_row(0, row);
    writer.flush_rows();
  });
  EXPECT_THAT(store.read_rows(0), testing::WhenSorted(testing::Eq(expected)));
}

TEST(SpilledRows, KeepsEveryBitOfTheLargestRow) {
  using Row = std::array<std::uint64_t, SpillStore::max_row_words / 2>;
  SpilledRows<Row> store;
  SpilledRows<Row>::Writer writer(store);
  std::vector<Row> expected(100);
  for (std::uint64_t seed = 0; Row & row : expected) {
    for (std::uint64_t& value : row) value = mix_bits(++seed);
    writer.add_row(0, row);
  }
  writer.flush_rows();
  EXPECT_EQ(store.read_rows(0), expected);
}

/// Spills 1,000 similar grants. Exits with status 0, or with 2 after an InputError.
[[noreturn]] void spill_grants(const char* temporary_directory, rlim_t max_file_bytes) {
  if (temporary_directory != nullptr) setenv("TMPDIR", temporary_directory, 1);
  std::signal(SIGXFSZ, SIG_IGN);
  const rlimit limit{max_file_bytes, max_file_bytes};
  setrlimit(RLIMIT_FSIZE, &limit);
  SpilledRows<GrantRecord> store(0);
  SpilledRows<GrantRecord>::Writer writer(store);
  for (Epoch epoch = 0; epoch < 1000; ++epoch) writer.add_row(0, {epoch, epoch + 1, epoch});
  try {
    writer.flush_rows();
  } catch (const InputError& error) {
    std::fputs(error.what(), stderr);
    std::_Exit(2);
  }
  std::_Exit(0);
}

TEST(SpilledRowsDeathTest, UnusableTemporaryDirectoryIsAnInputError) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(spill_grants("/dev/null/missing", 100'000), testing::ExitedWithCode(2),
              "TMPDIR.*/dev/null/missing");
  EXPECT_EXIT(spill_grants(nullptr, 1000), testing::ExitedWithCode(2), "cannot write.*TMPDIR");
}

TEST(SpilledRowsDeathTest, SimilarRowsTakeFewBytes) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(spill_grants(nullptr, 5000), testing::ExitedWithCode(0), "");
}

TEST(DurationHistogram, PercentilesAreNearestRank) {
  DurationHistogram histogram;
  EXPECT_THAT(histogram.find_percentiles({500}), ElementsAre(0ms));
  for (const Duration sample : {9ms, 1ms, 1ms, 5ms}) histogram.add_sample(sample);
  histogram.merge_histogram(DurationHistogram(histogram));
  EXPECT_THAT(histogram.find_percentiles({500, 501, 750, 1000}), ElementsAre(1ms, 5ms, 5ms, 9ms));
  EXPECT_EQ(histogram.remove_samples(1ms), 4);
  EXPECT_EQ(histogram.count_samples(), 4);
}

/// A run of ten windows of 1,024 epochs.
class LongRunTest : public PlantedHistoryTest {
 protected:
  static constexpr Epoch long_end_epoch = 10'240;

  LongRunTest() { summary.end = scenario.run.duration = get_epoch_start(long_end_epoch); }
};

TEST_F(LongRunTest, GrantConflictsWithOneThatStartedWindowsEarlier) {
  admit_user(0, 0);
  admit_user(2, 0);
  add_grant(0, cell_a, {10, 5000});
  GrantRecord& later = add_grant(2, cell_a, {5000, 5001}, 99, 10);
  EXPECT_EQ(count_violations(), Counts{});
  --later.start_epoch;
  EXPECT_EQ(count_violations(), (Counts{{"double_grant", 1}}));
}

TEST_F(LongRunTest, NeededUnitsCountInEveryWindowOfTheirGrant) {
  plants_shortage = true;
  constexpr std::uint32_t unit_rate_bps = get_unit_rate_bps(max_cqi);
  scenario.ground_cells.resize(1);
  admit_user(0, 100 * unit_rate_bps, 9s);
  add_event(0, 10s, AdmissionEvent::suspended);
  admit_user(1, (units_per_beam - 99) * unit_rate_bps);
  GrantRecord& grant = add_grant(1, cell_a, {10, long_end_epoch}, 0, units_per_beam, max_cqi);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 24}}));  // Both minimums cannot fit.
  // For 21 epochs around the end of a window, user 1 has no notice and user 0 has spare capacity.
  grant.end_epoch = 2038;
  add_grant(1, cell_a, {2059, long_end_epoch}, 0, units_per_beam, max_cqi);
  EXPECT_EQ(count_violations(),
            (Counts{{"displaced_minimum", 1}, {"overcommit", 24}, {"unserved_minimum", 2}}));
}

TEST_F(LongRunTest, UsersWithMoreRowsThanABatchAreCheckedInFull) {
  for (int user = 0; user < 2; ++user) {
    admit_user(user, min_rate_bps);
    for (Epoch epoch = 10; epoch < long_end_epoch; ++epoch) {
      add_grant(user, cell_a, {epoch, epoch + 1}, user * min_rate_units);
    }
  }
  EXPECT_EQ(check_run().min_rate_availability, 1);
  --grants.back().units.first_unit;
  EXPECT_EQ(count_violations(), (Counts{{"double_grant", 1}}));
}

TEST_F(LongRunTest, SharingFramesBetweenTilesDoesNotChangeTheCoverage) {
  scenario.satellites = make_walker_satellites("s", {.satellite_count = 60, .plane_count = 6});
  const RecordedRun run = record_run();
  const RunContext context = run.make_context();
  ASSERT_FALSE(context.ephemeris.caches_all_frames());
  const UserId user{0};
  const TileId tile = run.world.get_user_tile(user, 0);
  std::vector tiles = {tile, to_id<TileId>(to_index(tile) + 1), to_id<TileId>(tile_count / 2)};
  std::ranges::sort(tiles);
  const auto list_coverage = [&](Visibility visibility) {
    visibility.get_path(user, run.world.get_user(user));
    std::vector<std::tuple<TileId, int, BeamIndex, Epoch, Epoch, double>> coverage;
    for (const TileId covered_tile : tiles) {
      for (int index = 0; index < std::ssize(scenario.satellites); ++index) {
        for (const CoveredSpan& span : visibility.get_covered_spans({context.epochs, covered_tile},
                                                                    to_id<AccessNodeId>(index))) {
          coverage.emplace_back(covered_tile, index, span.beam, span.epochs.start, span.epochs.end,
                                span.min_snr_db);
        }
      }
    }
    return coverage;
  };
  const auto expected = list_coverage(Visibility(context));
  EXPECT_GT(expected.size(), 20);
  EXPECT_EQ(list_coverage(Visibility(context, tiles)), expected);
}

TEST_F(LongRunTest, EphemerisHasEveryEpochAboveTheMask) {
  const Network network = record_run().network;
  const auto satellite = to_id<AccessNodeId>(0);
  const auto compute_frame = [&](Epoch epoch) {
    return compute_satellite_frame(network, satellite, get_epoch_start(epoch)).value();
  };
  const Vec3 point = normalize(compute_frame(30'000).position) * earth_radius_km;
  const EpochSpan epochs = {0, 130'000};
  EpochSet expected;
  for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
    if (is_above_mask(compute_frame(epoch), point)) expected.add_span({epoch, epoch + 1});
  }
  EpochSet visible;
  Ephemeris(network, epochs)
      .visit_nearby_frames(satellite, {&point, 1}, epochs, [&](const auto& frames) {
        for (Epoch epoch = frames.get_epochs().start; epoch < frames.get_epochs().end; ++epoch) {
          if (is_above_mask(frames[epoch].value(), point)) visible.add_span({epoch, epoch + 1});
        }
      });
  EXPECT_GT(expected.get_length(), 2000);
  EXPECT_EQ(visible, expected);
}

}  // namespace
}  // namespace skylease::checker
