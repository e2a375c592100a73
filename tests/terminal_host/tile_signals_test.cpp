#include "terminal_host/tile_signals.hpp"

#include <gtest/gtest.h>

#include <bit>

#include "support/reference_channel.hpp"
#include "support/test_network.hpp"
#include "terminal/radio.hpp"

namespace skylease::terminal_host {
namespace {

struct SkyOptions {
  double altitude_km = 0;
  double elevation_mask_deg = 0;
  std::uint8_t beam_side_count = 0;
  double zenith_snr_db = 0;
};

Network make_network(const SkyOptions& options) {
  TestNetworkOptions network_options;
  network_options.shell.altitude_km = options.altitude_km;
  Network network = make_test_network(network_options);
  network.elevation_mask_deg = options.elevation_mask_deg;
  network.payloads = {{.beam_columns = options.beam_side_count,
                       .beam_rows = options.beam_side_count,
                       .zenith_snr_db = options.zenith_snr_db}};
  for (Satellite& satellite : network.satellites) satellite.payload_number = 1;
  return network;
}

/// Returns what `TileSignals::compute_snr_db` must, in `current_epoch`.
double compute_expected_snr_db(ReferenceChannel& reference, const TileSignals::Query& query,
                               Epoch current_epoch) {
  const float last_penalty_db = reference.get_penalty_db(query.tile, query.satellite, query.epoch);
  if (last_penalty_db == avoidance_penalty_db) return TileSignals::no_signal_db;
  float penalty_db = last_penalty_db;
  for (Epoch epoch = current_epoch; epoch < query.epoch; epoch += avoidance_interval_epochs) {
    const float earlier_penalty_db = reference.get_penalty_db(query.tile, query.satellite, epoch);
    if (epoch > current_epoch || earlier_penalty_db != avoidance_penalty_db)
      penalty_db = std::max(penalty_db, earlier_penalty_db);
  }
  double snr_db = TileSignals::no_signal_db;
  for (BeamMask mask = query.beams; mask != 0; mask &= mask - 1) {
    snr_db = std::max(snr_db, reference.get_sinr_db(query.tile, query.satellite,
                                                    std::countr_zero(mask), query.epoch));
  }
  return snr_db + last_penalty_db - penalty_db;
}

class TileSignalsTest : public testing::TestWithParam<SkyOptions> {};

TEST_P(TileSignalsTest, BoundsContainTheSignalOfTheModel) {
  const Network network = make_network(GetParam());
  CoverageCache coverage(network);
  TileSignals signals(network, coverage);
  ReferenceChannel reference(network);
  Random random(1);
  const std::vector<TileId> tiles = find_tiles_within(to_position({40, 0}), 300);
  int signal_count = 0;
  int bounded_count = 0;
  for (Epoch epoch = -40; epoch < 800; ++epoch) {
    signals.set_epoch(epoch);
    for (int count = 0; count < 40; ++count) {
      const TileId tile = tiles[random.draw_index(tiles.size())];
      const std::vector<AccessNodeId> nodes = coverage.find_nearby_nodes(tile, epoch);
      if (nodes.empty()) continue;
      const AccessNodeId satellite = nodes[random.draw_index(nodes.size())];
      const auto offset = static_cast<Epoch>(random.draw_index(count % 2 == 0 ? 4 : 300));
      TileSignals::Query query{tile, get_tile_centre(tile), satellite, terminal::all_beams,
                               epoch + offset};
      // The covering beams are those of the current epoch, so they can have ended in the query's.
      query.beams = signals.get_beams({tile, query.centre, satellite, terminal::all_beams, epoch});
      if (count % 3 > 0) query.beams = std::bit_floor(query.beams);
      const TileSignals::SnrRange range = signals.estimate_snr(query);
      const double snr_db = signals.compute_snr_db(query);
      ASSERT_LE(range.min_db, snr_db) << "epoch " << epoch << ", offset " << offset;
      ASSERT_GE(range.max_db, snr_db) << "epoch " << epoch << ", offset " << offset;
      const double expected_snr_db = compute_expected_snr_db(reference, query, epoch);
      ASSERT_EQ(snr_db == TileSignals::no_signal_db, expected_snr_db == TileSignals::no_signal_db);
      if (snr_db == TileSignals::no_signal_db) continue;
      ASSERT_NEAR(snr_db, expected_snr_db, 1e-9);
      ++signal_count;
      if (range.max_db == -TileSignals::no_signal_db) continue;
      ++bounded_count;
      // The tolerance has a safety factor.
      ASSERT_NEAR(snr_db, (range.min_db + range.max_db) / 2, (range.max_db - range.min_db) / 4);
    }
  }
  EXPECT_GT(signal_count, 5000);
  EXPECT_GT(bounded_count, signal_count / 3);
}

INSTANTIATE_TEST_SUITE_P(Skies, TileSignalsTest,
                         testing::Values(SkyOptions{1000, 25, 4, default_zenith_snr_db},
                                         SkyOptions{550, 40, 8, max_zenith_snr_db},
                                         SkyOptions{550, 25, 3, max_zenith_snr_db},
                                         SkyOptions{350, 10, 1, default_zenith_snr_db},
                                         SkyOptions{350, 10, 8, min_zenith_snr_db},
                                         SkyOptions{2000, 50, 2, 25}));

}  // namespace
}  // namespace skylease::terminal_host
