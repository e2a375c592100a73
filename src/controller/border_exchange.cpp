#include "controller/border_exchange.hpp"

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

constexpr std::uint64_t publish_interval_epochs = 4;
constexpr std::uint64_t repair_interval_epochs = 25 * publish_interval_epochs;

}  // namespace

std::vector<TileLoad> ForeignTileLoads::merge_loads(std::span<const TileLoad> loads, Term term,
                                                    std::uint64_t revision) {
  std::vector<TileLoad> merged;
  for (const TileLoad& load : loads) {
    Entry& entry = entries_[load.tile];
    if (std::pair(term, revision) < entry.version) continue;
    entry = {load, {term, revision}};
    merged.push_back(load);
  }
  return merged;
}

std::vector<TileLoad> ForeignTileLoads::get_loads() const {
  std::vector<TileLoad> loads;
  loads.reserve(entries_.size());
  for (const auto& [tile, entry] : entries_) loads.push_back(entry.load);
  return loads;
}

std::vector<RegionMessage> BorderPublisher::make_messages() {
  std::vector<RegionMessage> messages;
  ++revision_;
  for (std::size_t index = 0; index < sent_loads_.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    if (region != region_ && (revision_ + index) % publish_interval_epochs == 0) {
      append_messages(region, (revision_ + index) % repair_interval_epochs == 0, messages);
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
