#include "controller/border_exchange.hpp"

#include "core/timing.hpp"

namespace skylease {

auto RowCodec<TileLoad>::encode_row(const TileLoad& row) -> Values {
  return {to_index(row.tile), row.min_rate_kbps, row.best_effort_kbps};
}

std::optional<TileLoad> RowCodec<TileLoad>::decode_row(const Values& values) {
  if (values[0] >= end_row_key) return std::nullopt;
  return TileLoad{to_id<TileId>(values[0]), values[1], values[2]};
}

namespace controller {
namespace {

/// A new region has missed the earlier loads, and must know them before it admits a user.
bool is_about_to_serve(const Region& region, Epoch epoch) {
  const Epoch remaining_epochs = region.first_epoch - epoch;
  return region.parent && remaining_epochs > 0 &&
         std::cmp_less(remaining_epochs, repair_interval_epochs);
}

/// Moves the last rows, those of cells, to a field that older programs skip.
void move_cell_rows(wire::BorderLoads& message) {
  constexpr int row_size = std::tuple_size_v<RowCodec<TileLoad>::Values>;
  PackedValues& values = *message.mutable_tile_loads();
  int index = values.size();
  while (index > 0 && values[index - row_size] >= first_cell_row_key) index -= row_size;
  message.mutable_cell_loads()->Add(values.begin() + index, values.end());
  values.Truncate(index);
}

}  // namespace

std::optional<std::vector<TileLoad>> decode_border_loads(const wire::BorderLoads& message) {
  auto loads = decode_rows<TileLoad>(message.tile_loads());
  const auto cell_loads = decode_rows<TileLoad>(message.cell_loads());
  if (!loads || !cell_loads) return std::nullopt;
  loads->insert(loads->end(), cell_loads->begin(), cell_loads->end());
  return loads;
}

void NeighbourNews::merge_message(const wire::BorderLoads& message) {
  version = std::max(version, {message.term(), message.revision()});
  receipt = std::max(receipt, {message.received_term(), message.received_revision()});
  requests_loads |= message.requests_loads();
  requests_receipt |= message.requests_receipt();
}

std::vector<RegionMessage> BorderPublisher::make_messages(Epoch epoch,
                                                          std::map<RegionId, NeighbourNews> news,
                                                          bool is_share_used) {
  std::vector<RegionMessage> messages;
  ++revision_;
  for (const auto& [region, received] : news) {
    if (received.receipt.first == term_) shares_.handle_receipt(region, received.receipt.second);
  }
  shares_.update_gateway_claim(epoch, revision_, forecast_.count_spare_gateway_users());
  for (std::size_t index = 0; index < network_.regions.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    if (region == region_) continue;
    const NeighbourNews& received = news[region];
    const std::uint64_t phase = revision_ + index;
    const bool is_urgent = revision_ == 1 || received.requests_loads;
    const bool is_periodic = phase % publish_interval_epochs == 0;
    wire::BorderLoads header;
    header.set_requests_receipt(shares_.awaits_receipt(region) && (is_periodic || is_share_used));
    if (!is_urgent && !is_periodic && !received.requests_receipt && !header.requests_receipt())
      continue;
    if (received.requests_receipt) {
      header.set_received_term(received.version.first);
      header.set_received_revision(received.version.second);
    }
    append_messages(region,
                    is_urgent || phase % repair_interval_epochs == 0 ||
                        is_about_to_serve(network_.get_region(region), epoch),
                    header, messages);
  }
  return messages;
}

void BorderPublisher::append_messages(RegionId region, bool is_complete,
                                      const wire::BorderLoads& header,
                                      std::vector<RegionMessage>& messages) {
  auto& sent = sent_loads_[region];
  std::vector<TileLoad> rows;
  const auto append_row = [&](const TileLoad& load) {
    // A receipt or its request includes the gateway rows, because an earlier message can be lost.
    const bool is_repeated =
        is_complete || (to_index(load.tile) >= gateway_claim_row_key && header.ByteSizeLong() > 0);
    if (std::exchange(sent[load.tile], load) != load || is_repeated) rows.push_back(load);
  };
  std::ranges::for_each(forecast_.get_border_loads(region), append_row);
  if (const auto row = shares_.get_gateway_claim().make_row()) append_row(*row);
  std::ranges::sort(rows, {}, &TileLoad::tile);

  wire::Message message;
  wire::BorderLoads& body = *message.mutable_border_loads() = header;
  body.set_term(term_);
  body.set_revision(revision_);
  std::size_t sent_count = 0;
  const auto append_message = [&] {
    sent_count += body.tile_loads_size() / std::tuple_size_v<RowCodec<TileLoad>::Values>;
    if (is_complete) {
      body.set_first_tile(body.end_tile());
      body.set_end_tile(sent_count < rows.size() ? to_index(rows[sent_count].tile) : tile_count);
    }
    move_cell_rows(*messages.emplace_back(region, message).second.mutable_border_loads());
  };
  split_rows(rows, *body.mutable_tile_loads(), append_message);
  if (rows.empty() && (is_complete || header.ByteSizeLong() > 0)) append_message();
}

}  // namespace controller
}  // namespace skylease
