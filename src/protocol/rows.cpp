#include "protocol/rows.hpp"

#include <cmath>
#include <limits>
#include <span>

#include "core/random.hpp"

namespace skylease {
namespace {

constexpr std::uint32_t tile_id_limit = 12U << 14;
constexpr std::uint32_t max_short_id = std::numeric_limits<std::uint16_t>::max();
constexpr double steps_per_degree = 1e4;
constexpr std::uint32_t floor_kind_factor = 8;
constexpr std::uint32_t lease_weight_factor = 4;
constexpr float max_loss_db = 60;
constexpr int uplink_loss_shift = 8;

std::uint32_t encode_angle(double angle_deg, double offset_deg) {
  return static_cast<std::uint32_t>(std::lround((angle_deg + offset_deg) * steps_per_degree));
}

std::uint32_t encode_loss(float loss_db) {
  return static_cast<std::uint32_t>(
      std::ceil(std::clamp(loss_db, 0.F, max_loss_db) * loss_steps_per_db));
}

std::uint32_t encode_flags(bool first, bool second, bool third = false) {
  return (first ? 1U : 0U) | (second ? 2U : 0U) | (third ? 4U : 0U);
}

float decode_loss(std::uint32_t steps) { return static_cast<float>(steps) / loss_steps_per_db; }

bool is_valid_share(std::uint32_t beam, std::uint32_t cqi, std::uint32_t floor_units,
                    std::uint32_t cap_units) {
  return beam < max_beams_per_node && cqi <= max_cqi && floor_units <= cap_units &&
         cap_units <= units_per_beam && (cqi > 0 || cap_units == 0);
}

}  // namespace

auto RowCodec<TerminalReport>::encode_row(const TerminalReport& row) -> Values {
  const auto encode_lost_node = [&](std::size_t index) {
    return index < row.lost_nodes.size() ? to_index(row.lost_nodes[index]) + 1 : 0;
  };
  return {to_index(row.user),
          row.demand_bps,
          to_index(row.tile),
          row.next_tile ? to_index(*row.next_tile) + 1 : 0,
          encode_angle(row.lat_deg, 90),
          encode_angle(row.lon_deg, 180),
          encode_loss(row.satellite_loss_db),
          encode_loss(row.cell_loss_db),
          encode_flags(row.moving, row.underserved, row.needs_token) |
              static_cast<std::uint8_t>(row.uplink_loss.steps) << uplink_loss_shift,
          encode_lost_node(0),
          encode_lost_node(1),
          encode_lost_node(2)};
}

std::optional<TerminalReport> RowCodec<TerminalReport>::decode_row(const Values& values) {
  const auto [user, demand_bps, tile, next_tile, latitude, longitude, satellite_loss, cell_loss,
              flags, first_lost, second_lost, third_lost] = values;
  if (tile >= tile_id_limit || next_tile > tile_id_limit || latitude > 180 * steps_per_degree ||
      longitude > 360 * steps_per_degree ||
      std::max(satellite_loss, cell_loss) > encode_loss(max_loss_db)) {
    return std::nullopt;
  }
  TerminalReport report{.user = to_id<UserId>(user),
                        .demand_bps = demand_bps,
                        .tile = to_id<TileId>(tile),
                        .lat_deg = static_cast<float>(latitude / steps_per_degree - 90),
                        .lon_deg = static_cast<float>(longitude / steps_per_degree - 180),
                        .satellite_loss_db = decode_loss(satellite_loss),
                        .cell_loss_db = decode_loss(cell_loss),
                        .moving = (flags & 1) != 0,
                        .needs_token = (flags & 4) != 0,
                        .underserved = (flags & 2) != 0,
                        .uplink_loss = {static_cast<std::int8_t>(flags >> uplink_loss_shift)}};
  if (next_tile > 0) report.next_tile = to_id<TileId>(next_tile - 1);
  for (const std::uint32_t lost : {first_lost, second_lost, third_lost}) {
    if (lost > max_short_id) return std::nullopt;
    if (lost > 0) report.lost_nodes.push_back(to_id<AccessNodeId>(lost - 1));
  }
  return report;
}

auto RowCodec<ServiceTerms>::encode_row(const ServiceTerms& row) -> Values {
  const std::uint32_t options =
      row.max_links |
      encode_flags(row.protection == Protection::dedicated, row.require_protection) << 2 |
      row.priority << 4 | (row.weight - 1) << 6;
  return {row.min_rate_bps, row.max_rate_bps, options};
}

std::optional<ServiceTerms> RowCodec<ServiceTerms>::decode_row(const Values& values) {
  static_assert(max_links_per_user == 3 && max_priority == 3);
  const auto [min_rate_bps, max_rate_bps, options] = values;
  const ServiceTerms terms{.min_rate_bps = min_rate_bps,
                           .max_links = static_cast<std::uint8_t>(options & 3),
                           .protection = to_id<Protection>(options >> 2 & 1),
                           .require_protection = (options & 8) != 0,
                           .priority = static_cast<std::uint8_t>(options >> 4 & 3),
                           .weight = static_cast<std::uint8_t>((options >> 6) + 1),
                           .max_rate_bps = max_rate_bps};
  if (terms.max_links == 0 || options >> 6 >= max_weight) return std::nullopt;
  return terms;
}

auto RowCodec<UplinkTerms>::encode_row(const UplinkTerms& row) -> Values {
  return {row.other_min_bps, row.other_max_bps,
          encode_flags(row.determines_minimum, row.determines_maximum) | row.ratio_steps << 2};
}

std::optional<UplinkTerms> RowCodec<UplinkTerms>::decode_row(const Values& values) {
  const auto [other_min_bps, other_max_bps, options] = values;
  const std::uint32_t ratio_steps = options >> 2;
  if (ratio_steps < UplinkTerms::ratio_steps_per_one ||
      ratio_steps > std::numeric_limits<std::uint8_t>::max()) {
    return std::nullopt;
  }
  return UplinkTerms{other_min_bps, other_max_bps, static_cast<std::uint8_t>(ratio_steps),
                     (options & 1) != 0, (options & 2) != 0};
}

auto RowCodec<AdmissionRequest>::encode_row(const AdmissionRequest& row) -> Values {
  return join_values(
      RowCodec<TerminalReport>::encode_row(row.report),
      join_values(
          std::array<std::uint32_t, 2>{row.sequence, encode_flags(row.release, row.keeps_terms)},
          RowCodec<ServiceTerms>::encode_row(row.terms)));
}

std::optional<AdmissionRequest> RowCodec<AdmissionRequest>::decode_row(const Values& values) {
  const auto [head, tail] = split_values<5>(values);
  const auto [sequence, flags, min_rate_bps, max_rate_bps, options] = tail;
  const auto report = RowCodec<TerminalReport>::decode_row(head);
  const auto terms = RowCodec<ServiceTerms>::decode_row({min_rate_bps, max_rate_bps, options});
  if (!report || !terms || sequence == 0 || flags > encode_flags(true, true)) return std::nullopt;
  return AdmissionRequest{*report, sequence, (flags & 1) != 0, *terms, (flags & 2) != 0};
}

auto RowCodec<OverdueRequest>::encode_row(const OverdueRequest& row) -> Values {
  return {to_index(row.user), row.sequence, row.is_admitted};
}

std::optional<OverdueRequest> RowCodec<OverdueRequest>::decode_row(const Values& values) {
  if (values[1] == 0 || values[2] > 1) return std::nullopt;
  return OverdueRequest{to_id<UserId>(values[0]), values[1], values[2] == 1};
}

auto RowCodec<Answer>::encode_row(const Answer& row) -> Values {
  return join_values(
      std::array{to_index(row.user), row.sequence, to_index(row.kind), to_index(row.reason),
                 to_index(row.change_refusal), row.retry_after_ms, to_index(row.region)},
      RowCodec<ServiceTerms>::encode_row(row.terms));
}

std::optional<Answer> RowCodec<Answer>::decode_row(const Values& values) {
  const auto [head, tail] = split_values<3>(values);
  const auto [user, sequence, kind, reason, change_refusal, retry_after_ms, region] = head;
  const auto terms = RowCodec<ServiceTerms>::decode_row(tail);
  if (!terms || kind > to_index(AnswerKind::unknown) || region > max_short_id ||
      std::max(reason, change_refusal) > to_index(AdmissionReason::commit_timeout)) {
    return std::nullopt;
  }
  return Answer{.user = to_id<UserId>(user),
                .sequence = sequence,
                .kind = to_id<AnswerKind>(kind),
                .reason = to_id<AdmissionReason>(reason),
                .terms = *terms,
                .retry_after_ms = retry_after_ms,
                .region = to_id<RegionId>(region),
                .change_refusal = to_id<AdmissionReason>(change_refusal)};
}

auto RowCodec<UserId>::encode_row(const UserId& row) -> Values { return {to_index(row)}; }

std::optional<UserId> RowCodec<UserId>::decode_row(const Values& values) {
  return to_id<UserId>(values[0]);
}

auto RowCodec<UserLease>::encode_row(const UserLease& row) -> Values {
  const Lease& lease = row.lease;
  return {
      to_index(row.user),
      lease.beam,
      lease.cqi,
      lease.floor_units,
      lease.cap_units,
      lease.reserve_units,
      to_index(lease.protected_node),
      encode_flags(lease.tentative, lease.protection) + (lease.weight - 1) * lease_weight_factor};
}

std::optional<UserLease> RowCodec<UserLease>::decode_row(const Values& values) {
  const auto [user, beam, cqi, floor_units, cap_units, reserve_units, protected_node, flags] =
      values;
  if (!is_valid_share(beam, cqi, floor_units, cap_units) ||
      !is_valid_share(beam, cqi, 0, reserve_units) || protected_node > max_short_id ||
      flags >= max_weight * lease_weight_factor) {
    return std::nullopt;
  }
  return UserLease{
      to_id<UserId>(user),
      Lease{static_cast<BeamIndex>(beam), static_cast<Cqi>(cqi),
            static_cast<std::uint16_t>(floor_units), static_cast<std::uint16_t>(cap_units),
            static_cast<std::uint16_t>(reserve_units), to_id<AccessNodeId>(protected_node),
            (flags & 1) != 0, (flags & 2) != 0,
            static_cast<std::uint8_t>(flags / lease_weight_factor + 1)}};
}

auto RowCodec<BeamLevel>::encode_row(const BeamLevel& row) -> Values {
  return {row.beam, row.level_units};
}

std::optional<BeamLevel> RowCodec<BeamLevel>::decode_row(const Values& values) {
  const auto [beam, level_units] = values;
  if (beam >= max_beams_per_node || level_units > units_per_beam) return std::nullopt;
  return BeamLevel{static_cast<BeamIndex>(beam), static_cast<std::uint16_t>(level_units)};
}

auto RowCodec<ForeignLoad>::encode_row(const ForeignLoad& row) -> Values {
  return {row.beam, row.floor_units, row.fixed_units, row.elastic_count};
}

std::optional<ForeignLoad> RowCodec<ForeignLoad>::decode_row(const Values& values) {
  const auto [beam, floor_units, fixed_units, elastic_count] = values;
  if (beam >= max_beams_per_node || std::max(floor_units, fixed_units) > units_per_beam) {
    return std::nullopt;
  }
  return ForeignLoad{static_cast<BeamIndex>(beam), static_cast<std::uint16_t>(floor_units),
                     static_cast<std::uint16_t>(fixed_units), elastic_count};
}

std::uint64_t hash_lease(const UserLease& lease) {
  const auto values = RowCodec<UserLease>::encode_row(lease);
  std::uint64_t hash = 1;
  for (std::size_t index = 0; index < values.size(); index += 2) {
    hash = mix_bits(hash + values[index] + (std::uint64_t{values[index + 1]} << 32));
  }
  return hash;
}

std::size_t append_grant(PackedValues& packed, const Grant& grant, std::size_t first_range) {
  std::size_t byte_count = 0;
  const auto append_values = [&](std::initializer_list<std::uint32_t> values) {
    for (const std::uint32_t value : values) {
      packed.Add(value);
      byte_count += google::protobuf::io::CodedOutputStream::VarintSize32(value);
    }
  };
  const auto remaining = std::span(grant.ranges.data(), grant.ranges.size()).subspan(first_range);
  const auto ranges = remaining.first(std::min(remaining.size(), max_ranges_per_row));
  const FloorStatus& floor = grant.floor;
  const std::uint32_t flags =
      encode_flags(floor.contended, floor.preempted, ranges.size() < remaining.size()) +
      to_index(floor.kind) * floor_kind_factor;
  append_values({to_index(grant.user), to_index(grant.region),
                 RowCodec<Floor>::encode_row(grant.get_floor()).front(), to_index(grant.origin),
                 grant.renewal_epochs, flags, RowCodec<Floor>::encode_row(floor.planned).front(),
                 static_cast<std::uint32_t>(ranges.size())});
  for (const UnitRange& range : ranges) append_values({range.first_unit, range.unit_count});
  return byte_count;
}

std::optional<std::vector<Grant>> decode_grants(const PackedValues& packed) {
  constexpr std::size_t header_width = 8;
  std::vector<Grant> grants;
  grants.reserve(packed.size() / header_width);
  for (std::span values(packed.data(), packed.size()); !values.empty();) {
    if (values.size() < header_width) return std::nullopt;
    std::array<std::uint32_t, header_width> header;
    std::copy_n(values.begin(), header_width, header.begin());
    const auto [user, region, floor_value, origin, renewal_epochs, flags, planned_value,
                range_count] = header;
    const std::optional<Floor> floor = RowCodec<Floor>::decode_row({floor_value});
    const std::optional<Floor> planned = RowCodec<Floor>::decode_row({planned_value});
    const std::uint32_t kind = flags / floor_kind_factor;
    values = values.subspan(header_width);
    if (region > max_short_id || !floor || !planned || kind > to_index(FloorKind::first_unit) ||
        origin > to_index(GrantOrigin::restore) || renewal_epochs > 255 ||
        range_count > max_ranges_per_row || values.size() < 2 * range_count) {
      return std::nullopt;
    }
    Grant& grant = grants.emplace_back(Grant{to_id<UserId>(user), to_id<RegionId>(region),
                                             floor->beam, floor->cqi, to_id<GrantOrigin>(origin),
                                             static_cast<std::uint8_t>(renewal_epochs)});
    grant.floor = {*planned, floor->unit_count, to_id<FloorKind>(kind), (flags & 1) != 0,
                   (flags & 2) != 0};
    grant.is_continued = (flags & 4) != 0;
    // Ranges are not compared with the beam's size, so that the history shows what was announced.
    for (; grant.ranges.size() < range_count; values = values.subspan(2)) {
      if (std::max(values[0], values[1]) > max_short_id) return std::nullopt;
      grant.ranges.push_back(
          {static_cast<std::uint16_t>(values[0]), static_cast<std::uint16_t>(values[1])});
    }
  }
  return grants;
}

std::optional<Grant> GrantAssembler::add_row(Grant row) {
  if (incomplete_ && incomplete_->user == row.user) {
    incomplete_->ranges.insert(incomplete_->ranges.end(), row.ranges.begin(), row.ranges.end());
    row.ranges = std::move(incomplete_->ranges);
  }
  incomplete_.reset();
  // No grant has more ranges than its beam has units.
  if (!row.is_continued || row.ranges.size() >= units_per_beam) return row;
  incomplete_ = std::move(row);
  return std::nullopt;
}

}  // namespace skylease
