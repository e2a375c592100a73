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

std::vector<RegionMessage> BorderPublisher::make_messages(Epoch epoch,
                                                          const PublicationRequests& requests) {
  std::vector<RegionMessage> messages;
  ++revision_;
  ++publication_count_;
  for (std::size_t index = 0; index < network_.regions.size(); ++index) {
    const auto region = to_id<RegionId>(index);
    const std::uint64_t phase = publication_count_ + index;
    const bool is_urgent = publication_count_ == 1 || requests.for_all_loads.contains(region);
    const bool is_due =
        is_urgent || phase % publish_interval_epochs == 0 || requests.for_changes.contains(region);
    if (region == region_ || !is_due) continue;
    const bool complete = is_urgent || phase % repair_interval_epochs == 0 ||
                          is_about_to_serve(network_.get_region(region), epoch);
    append_messages(region, complete ? 0 : revision_ - 1, nullptr, messages);
  }
  return messages;
}

std::vector<RegionMessage> BorderPublisher::make_grant_messages(const BorderLockGrant& grant) {
  std::vector<RegionMessage> messages;
  ++revision_;
  append_messages(grant.region, grant.known_revision, &grant.reply, messages);
  return messages;
}

void BorderPublisher::append_messages(RegionId region, std::uint64_t known_revision,
                                      const wire::BorderLockReply* lock_reply,
                                      std::vector<RegionMessage>& messages) {
  const bool complete = known_revision == 0;
  auto& sent = sent_loads_[region];
  std::vector<TileLoad> rows;
  for (const TileLoad& load : forecast_.get_border_loads(region)) {
    SentLoad& entry = sent[load.tile];
    if (entry.load != load) entry = {load, revision_};
    if (entry.revision > known_revision || complete) rows.push_back(load);
  }
  std::ranges::sort(rows, {}, &TileLoad::tile);

  wire::Message message;
  wire::BorderLoads& body = *message.mutable_border_loads();
  body.set_term(term_);
  body.set_revision(revision_);
  if (lock_reply) *body.mutable_lock_reply() = *lock_reply;
  std::size_t sent_count = 0;
  const auto advance_range = [&](auto& range) {
    range.set_first_tile(range.end_tile());
    range.set_end_tile(sent_count < rows.size() ? to_index(rows[sent_count].tile) : tile_count);
  };
  const auto append_message = [&] {
    sent_count += body.tile_loads_size() / std::tuple_size_v<RowCodec<TileLoad>::Values>;
    if (complete) advance_range(body);
    if (lock_reply) advance_range(*body.mutable_lock_reply());
    move_cell_rows(*messages.emplace_back(region, message).second.mutable_border_loads());
  };
  split_rows(rows, *body.mutable_tile_loads(), append_message);
  if ((complete || lock_reply) && rows.empty()) append_message();
}

}  // namespace controller
}  // namespace skylease
