#include "controller/border_exchange.hpp"

#include "core/timing.hpp"

namespace skylease {

auto RowCodec<TileLoad>::encode_row(const TileLoad& row) -> Values {
  return {to_index(row.tile), row.min_rate_kbps, row.best_effort_kbps};
}

std::optional<TileLoad> RowCodec<TileLoad>::decode_row(const Values& values) {
  if (values[0] >= tile_count) return std::nullopt;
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

}  // namespace

std::vector<RegionMessage> BorderPublisher::make_messages(
    Epoch epoch, const std::set<RegionId>& requesting_regions) {
  sent_loads_.resize(network_.regions.size());
  std::vector<RegionMessage> messages;
  ++revision_;
  for (std::size_t index = 0; index < sent_loads_.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    const bool is_urgent = revision_ == 1 || requesting_regions.contains(region);
    if (region != region_ && (is_urgent || (revision_ + index) % publish_interval_epochs == 0)) {
      append_messages(region,
                      is_urgent || (revision_ + index) % repair_interval_epochs == 0 ||
                          is_about_to_serve(network_.get_region(region), epoch),
                      messages);
    }
  }
  return messages;
}

void BorderPublisher::append_messages(RegionId region, bool complete,
                                      std::vector<RegionMessage>& messages) {
  auto& sent = sent_loads_[to_index(region)];
  std::vector<TileLoad> rows;
  for (const TileLoad& load : forecast_.get_border_loads(region)) {
    if (std::exchange(sent[load.tile], load) != load || complete) rows.push_back(load);
  }
  std::ranges::sort(rows, {}, &TileLoad::tile);

  wire::Message message;
  wire::BorderLoads& body = *message.mutable_border_loads();
  body.set_term(term_);
  body.set_revision(revision_);
  std::size_t sent_count = 0;
  const auto append_message = [&] {
    sent_count += body.tile_loads_size() / std::tuple_size_v<RowCodec<TileLoad>::Values>;
    if (complete) {
      body.set_first_tile(body.end_tile());
      body.set_end_tile(sent_count < rows.size() ? to_index(rows[sent_count].tile) : tile_count);
    }
    messages.emplace_back(region, message);
  };
  split_rows(rows, *body.mutable_tile_loads(), append_message);
  if (complete && rows.empty()) append_message();
}

}  // namespace controller
}  // namespace skylease
