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

std::vector<TileLoad> ForeignTileLoads::merge_loads(RegionId source,
                                                    std::span<const TileLoad> loads, Term term,
                                                    std::uint64_t revision) {
  std::vector<TileLoad> merged;
  for (const TileLoad& load : loads) {
    Entries& entries = entries_[load.tile];
    auto entry = std::find_if(entries.begin(), entries.end(),
                              [&](const Entry& each) { return each.source == source; });
    if (entry == entries.end()) entry = entries.emplace(entry);
    if (std::pair(term, revision) < entry->version) continue;
    *entry = {source, load, {term, revision}};
    merged.push_back(sum_loads(entries));
  }
  return merged;
}

std::vector<TileLoad> ForeignTileLoads::get_loads() const {
  std::vector<TileLoad> loads;
  loads.reserve(entries_.size());
  for (const auto& [tile, entries] : entries_) loads.push_back(sum_loads(entries));
  return loads;
}

TileLoad ForeignTileLoads::sum_loads(const Entries& entries) {
  TileLoad total{entries.front().load.tile};
  for (const Entry& entry : entries) {
    total.min_rate_kbps += entry.load.min_rate_kbps;
    total.best_effort_kbps += entry.load.best_effort_kbps;
  }
  return total;
}

std::vector<RegionMessage> BorderPublisher::make_messages(Epoch epoch) {
  sent_loads_.resize(network_.regions.size());
  std::vector<RegionMessage> messages;
  ++revision_;
  for (std::size_t index = 0; index < sent_loads_.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    if (region != region_ && (revision_ + index) % publish_interval_epochs == 0) {
      append_messages(region,
                      (revision_ + index) % repair_interval_epochs == 0 ||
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

  wire::Message message;
  wire::BorderLoads& body = *message.mutable_border_loads();
  body.set_term(term_);
  body.set_revision(revision_);
  split_rows(rows, *body.mutable_tile_loads(), [&] { messages.emplace_back(region, message); });
}

}  // namespace controller
}  // namespace skylease
