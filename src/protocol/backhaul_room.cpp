#include "protocol/backhaul_room.hpp"

#include <algorithm>

namespace skylease {

auto RowCodec<RankedRate>::encode_row(const RankedRate& row) -> Values {
  return RowCodec<RankedUnits>::encode_row({row.rank, row.rate_kbps});
}

std::optional<RankedRate> RowCodec<RankedRate>::decode_row(const Values& values) {
  Values rank_values = values;
  rank_values.back() = 0;
  const std::optional<RankedUnits> row = RowCodec<RankedUnits>::decode_row(rank_values);
  if (!row) return std::nullopt;
  return RankedRate{row->rank, values.back()};
}

std::int64_t BackhaulRoom::get_obtainable_bps(const Rank& rank) const {
  const auto end = std::ranges::lower_bound(lowest_ranks, rank, std::less{}, &RankedRate::rank);
  return free_bps +
         (end == lowest_ranks.begin() ? 0 : std::int64_t{1000} * std::prev(end)->rate_kbps);
}

wire::BackhaulRoom encode_backhaul_room(const BackhaulRoom& room) {
  wire::BackhaulRoom message;
  message.set_free_bps(room.free_bps);
  for (const RankedRate& row : room.lowest_ranks) append_row(*message.mutable_lowest_ranks(), row);
  return message;
}

std::optional<BackhaulRoom> decode_backhaul_room(const wire::BackhaulRoom& message) {
  auto rows = decode_rows<RankedRate>(message.lowest_ranks());
  if (!rows || message.free_bps() > unlimited_bps || message.free_bps() < -unlimited_bps ||
      !std::ranges::is_sorted(*rows, std::less{}, &RankedRate::rank)) {
    return std::nullopt;
  }
  return BackhaulRoom{message.free_bps(), std::move(*rows)};
}

}  // namespace skylease
