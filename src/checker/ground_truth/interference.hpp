// The SINR of a grant, from the units that all satellites above the horizon really granted.
//
// A lower bound that assumes every beam to transmit clears most grants for 64 epochs at a time.
// Where it does not, the block is halved, down to the exact SINR of each unit in one epoch.
#pragma once

#include <bitset>
#include <boost/container_hash/hash.hpp>

#include "checker/ground_truth/received_power.hpp"
#include "checker/run_context.hpp"

namespace skylease::checker {

/// A grant on a satellite's beam, and the terminal that receives it.
struct Reception {
  const GrantRecord& grant;
  TileId tile{};
  double loss_db = 0;  ///< Shadowing and rain, which weaken all satellites alike.
  double required_sinr_db = 0;
  std::uint8_t terminal_type_number = 0;
};

/// Memoizes results for consecutive, neighbouring users. Not thread-safe.
class Interference {
 public:
  explicit Interference(const RunContext& context) : context_(context) {}

  /// Adds to `jammed` those of `epochs` in which the granted beam covers the tile with the required
  /// SNR, but any of the grant's units lacks the required SINR.
  void add_jammed_epochs(const Reception& reception, EpochSpan epochs, EpochSet& jammed);

 private:
  /// The satellites above the horizon, ascending.
  using Sky = std::span<const Emitter>;
  using UnitSet = std::bitset<units_per_beam>;

  void search_block(const Reception& reception, EpochSpan block, EpochSpan epochs,
                    EpochSet& jammed);
  /// Returns a lower bound of the clear-sky SINR in `block`.
  float compute_min_sinr_db(const Reception& reception, EpochSpan block);
  bool is_jammed(const Reception& reception, Epoch epoch);
  /// The result is valid until the next call of `add_jammed_epochs` or `search_block`.
  Sky get_sky(TileId tile, Epoch epoch);
  /// The result is valid until the next call.
  const UnitSet& get_granted_units(AccessNodeId satellite, BeamIndex beam, Epoch epoch);

  const RunContext& context_;
  /// By the sum of the block's start and end, and by the tile, terminal type, satellite and beam.
  boost::unordered_flat_map<std::pair<Epoch, std::uint64_t>, float> min_sinrs_db_;
  boost::unordered_flat_map<std::pair<TileId, Epoch>, std::vector<Emitter>> skies_;
  std::size_t emitter_count_ = 0;
  boost::unordered_flat_map<PartitionKey, std::vector<Transmission>> transmissions_;
  std::size_t transmission_count_ = 0;
  std::map<std::pair<PartitionKey, Epoch>, UnitSet> granted_units_;
};

}  // namespace skylease::checker
