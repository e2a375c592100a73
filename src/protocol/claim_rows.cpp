#include "protocol/claim_rows.hpp"

#include "core/service.hpp"

namespace skylease {
namespace {

constexpr std::uint32_t cqi_factor = 16;
constexpr std::uint32_t unit_factor = cqi_factor * (max_cqi + 1);
/// The two high bits of a beam follow the unit count, so that the first 16 beams have short codes.
constexpr std::uint32_t high_beam_factor = unit_factor << 14;
constexpr std::uint32_t weight_factor = 8;

std::uint32_t encode_floor(Floor floor) { return RowCodec<Floor>::encode_row(floor).front(); }

/// Returns nothing unless `cap_units` is a valid cap above the floor.
std::optional<Floor> decode_capped_floor(std::uint32_t value, std::uint32_t cap_units) {
  const std::optional<Floor> floor = RowCodec<Floor>::decode_row({value});
  if (!floor || cap_units < floor->unit_count || cap_units > units_per_beam ||
      (cap_units > 0 && floor->cqi == 0)) {
    return std::nullopt;
  }
  return floor;
}

}  // namespace

auto RowCodec<Floor>::encode_row(const Floor& row) -> Values {
  return {row.beam % cqi_factor + row.cqi * cqi_factor + row.unit_count * unit_factor +
          row.beam / cqi_factor * high_beam_factor};
}

std::optional<Floor> RowCodec<Floor>::decode_row(const Values& values) {
  const std::uint32_t beam = values[0] % cqi_factor + values[0] / high_beam_factor * cqi_factor;
  const std::uint32_t unit_count = values[0] % high_beam_factor / unit_factor;
  const auto cqi = static_cast<Cqi>(values[0] % unit_factor / cqi_factor);
  if (beam >= max_beams_per_node || unit_count > units_per_beam || (unit_count > 0 && cqi == 0))
    return std::nullopt;
  return Floor{static_cast<BeamIndex>(beam), cqi, static_cast<std::uint16_t>(unit_count)};
}

auto RowCodec<Claim>::encode_row(const Claim& row) -> Values {
  return {to_index(row.user),
          to_index(row.region),
          to_index(row.kind) + (row.weight - 1) * weight_factor,
          encode_floor(row.floor),
          row.cap_units,
          row.preemption_delay_epochs ? *row.preemption_delay_epochs + 1U : 0U,
          row.entry_epoch};
}

std::optional<Claim> RowCodec<Claim>::decode_row(const Values& values) {
  const auto [user, region, kind_and_weight, floor_value, cap_units, preemption, entry_epoch] =
      values;
  const std::uint32_t kind = kind_and_weight % weight_factor;
  const std::uint32_t weight = kind_and_weight / weight_factor + 1;
  const std::optional<Floor> floor = decode_capped_floor(floor_value, cap_units);
  if (!floor || region > UINT16_MAX || kind > to_index(ClaimKind::revocation) ||
      preemption > UINT8_MAX || weight > max_weight) {
    return std::nullopt;
  }
  Claim claim{to_id<UserId>(user), to_id<RegionId>(region), to_id<ClaimKind>(kind), *floor,
              static_cast<std::uint16_t>(cap_units)};
  if (floor->is_empty() != (claim.is_share() || claim.is_release())) return std::nullopt;
  if (preemption > 0) claim.preemption_delay_epochs = preemption - 1;
  claim.weight = weight;
  claim.entry_epoch = entry_epoch;
  return claim;
}

auto RowCodec<ClaimResult>::encode_row(const ClaimResult& row) -> Values {
  return {to_index(row.user), to_index(row.outcome), row.kept_units, row.delay_epochs};
}

std::optional<ClaimResult> RowCodec<ClaimResult>::decode_row(const Values& values) {
  const auto [user, outcome, kept_units, delay_epochs] = values;
  if (outcome > to_index(ClaimOutcome::held) || kept_units > units_per_beam ||
      delay_epochs > UINT8_MAX) {
    return std::nullopt;
  }
  return ClaimResult{to_id<UserId>(user), to_id<ClaimOutcome>(outcome),
                     static_cast<std::uint16_t>(kept_units),
                     static_cast<std::uint8_t>(delay_epochs)};
}

auto RowCodec<RankedUnits>::encode_row(const RankedUnits& row) -> Values {
  return {to_index(row.rank.kind), row.rank.priority, row.rank.admission_epoch,
          to_index(row.rank.user), row.unit_count};
}

std::optional<RankedUnits> RowCodec<RankedUnits>::decode_row(const Values& values) {
  const auto [kind, priority, admission_epoch, user, unit_count] = values;
  if (kind > to_index(FloorKind::first_unit) || priority > UINT8_MAX || unit_count > UINT16_MAX) {
    return std::nullopt;
  }
  return RankedUnits{{to_id<FloorKind>(kind), static_cast<std::uint8_t>(priority), admission_epoch,
                      to_id<UserId>(user)},
                     unit_count};
}

}  // namespace skylease
