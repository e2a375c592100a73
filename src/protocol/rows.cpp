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
constexpr std::uint32_t fine_steps_per_loss_step = 64;
constexpr float fine_steps_per_db = loss_steps_per_db * fine_steps_per_loss_step;
constexpr std::uint32_t shortfall_flag = 8;
constexpr std::uint32_t satellite_excess_factor = 16;
constexpr std::uint32_t probationary_report_flag =
    satellite_excess_factor * fine_steps_per_loss_step;
constexpr std::uint32_t cell_excess_factor = 2 * probationary_report_flag;
constexpr std::uint32_t report_flag_limit = cell_excess_factor * fine_steps_per_loss_step;
constexpr std::uint32_t probationary_lease_flag = 8;
constexpr std::uint32_t lease_flag_limit = 16;
constexpr float max_loss_db = 60;

std::uint32_t encode_angle(double angle_deg, double offset_deg) {
  return static_cast<std::uint32_t>(std::lround((angle_deg + offset_deg) * steps_per_degree));
}

std::uint32_t encode_loss(float loss_db) {
  return static_cast<std::uint32_t>(
      std::ceil(std::clamp(loss_db, 0.F, max_loss_db) * loss_steps_per_db));
}

std::uint32_t encode_flags(bool first, bool second, bool third) {
  return (first ? 1U : 0U) | (second ? 2U : 0U) | (third ? 4U : 0U);
}

/// Returns the fine steps by which `encode_loss` rounds up.
std::uint32_t encode_loss_excess(float loss_db) {
  const float excess_db = round_up_loss(loss_db) - loss_db;
  return std::min(static_cast<std::uint32_t>(excess_db * fine_steps_per_db),
                  fine_steps_per_loss_step - 1);
}

std::uint32_t encode_report_flags(const TerminalReport& row) {
  const std::uint32_t flags = encode_flags(row.moving, row.underserved, row.suspended) +
                              (row.shortfall ? shortfall_flag : 0) +
                              (row.probationary ? probationary_report_flag : 0);
  if (!row.underserved && row.lost_nodes.empty()) return flags;
  return flags + encode_loss_excess(row.satellite_loss_db) * satellite_excess_factor +
         encode_loss_excess(row.cell_loss_db) * cell_excess_factor;
}

float decode_loss(std::uint32_t loss_steps, std::uint32_t flags, std::uint32_t excess_factor) {
  const std::uint32_t excess_steps = flags / excess_factor % fine_steps_per_loss_step;
  return std::max(0.F, static_cast<float>(loss_steps) / loss_steps_per_db -
                           static_cast<float>(excess_steps) / fine_steps_per_db);
}

bool is_valid_share(std::uint32_t beam, std::uint32_t cqi, std::uint32_t floor_units,
                    std::uint32_t cap_units) {
  return beam < beams_per_satellite && cqi <= max_cqi && floor_units <= cap_units &&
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
          encode_report_flags(row),
          encode_lost_node(0),
          encode_lost_node(1),
          encode_lost_node(2)};
}

std::optional<TerminalReport> RowCodec<TerminalReport>::decode_row(const Values& values) {
  const auto [user, demand_bps, tile, next_tile, latitude, longitude, satellite_loss, cell_loss,
              flags, first_lost, second_lost, third_lost] = values;
  if (tile >= tile_id_limit || next_tile > tile_id_limit || latitude > 180 * steps_per_degree ||
      longitude > 360 * steps_per_degree || flags >= report_flag_limit ||
      std::max(satellite_loss, cell_loss) > encode_loss(max_loss_db)) {
    return std::nullopt;
  }
  TerminalReport report{
      .user = to_id<UserId>(user),
      .demand_bps = demand_bps,
      .tile = to_id<TileId>(tile),
      .lat_deg = static_cast<float>(latitude / steps_per_degree - 90),
      .lon_deg = static_cast<float>(longitude / steps_per_degree - 180),
      .satellite_loss_db = decode_loss(satellite_loss, flags, satellite_excess_factor),
      .cell_loss_db = decode_loss(cell_loss, flags, cell_excess_factor),
      .moving = (flags & 1) != 0,
      .underserved = (flags & 2) != 0,
      .suspended = (flags & 4) != 0,
      .shortfall = (flags & shortfall_flag) != 0,
      .probationary = (flags & probationary_report_flag) != 0};
  if (next_tile > 0) report.next_tile = to_id<TileId>(next_tile - 1);
  for (const std::uint32_t lost : {first_lost, second_lost, third_lost}) {
    if (lost > max_short_id) return std::nullopt;
    if (lost > 0) report.lost_nodes.push_back(to_id<AccessNodeId>(lost - 1));
  }
  return report;
}

auto RowCodec<AdmissionRequest>::encode_row(const AdmissionRequest& row) -> Values {
  return join_values(RowCodec<TerminalReport>::encode_row(row.report),
                     std::array<std::uint32_t, 6>{
                         row.sequence, row.release, row.terms.min_rate_bps, row.terms.max_links,
                         to_index(row.terms.protection), row.terms.require_protection});
}

std::optional<AdmissionRequest> RowCodec<AdmissionRequest>::decode_row(const Values& values) {
  const auto [head, tail] = split_values<6>(values);
  const auto [sequence, release, min_rate_bps, max_links, protection, require_protection] = tail;
  const auto report = RowCodec<TerminalReport>::decode_row(head);
  if (!report || sequence == 0 || max_links < 1 || max_links > max_links_per_user ||
      std::max({release, protection, require_protection}) > 1) {
    return std::nullopt;
  }
  return AdmissionRequest{*report, sequence, release != 0,
                          ServiceTerms{min_rate_bps, static_cast<std::uint8_t>(max_links),
                                       to_id<Protection>(protection), require_protection != 0}};
}

auto RowCodec<OverdueRequest>::encode_row(const OverdueRequest& row) -> Values {
  return {to_index(row.user), row.sequence, row.is_admitted};
}

std::optional<OverdueRequest> RowCodec<OverdueRequest>::decode_row(const Values& values) {
  if (values[1] == 0 || values[2] > 1) return std::nullopt;
  return OverdueRequest{to_id<UserId>(values[0]), values[1], values[2] == 1};
}

auto RowCodec<Answer>::encode_row(const Answer& row) -> Values {
  return {to_index(row.user), row.sequence,       to_index(row.kind),  to_index(row.reason),
          row.min_rate_bps,   row.retry_after_ms, to_index(row.region)};
}

std::optional<Answer> RowCodec<Answer>::decode_row(const Values& values) {
  const auto [user, sequence, kind, reason, min_rate_bps, retry_after_ms, region] = values;
  if (kind > to_index(AnswerKind::redirected) ||
      reason > to_index(AdmissionReason::commit_timeout) || region > max_short_id) {
    return std::nullopt;
  }
  return Answer{
      to_id<UserId>(user), sequence,       to_id<AnswerKind>(kind), to_id<AdmissionReason>(reason),
      min_rate_bps,        retry_after_ms, to_id<RegionId>(region)};
}

auto RowCodec<Restore>::encode_row(const Restore& row) -> Values {
  return {to_index(row.user), row.beam, row.cqi, row.floor_units, row.cap_units};
}

std::optional<Restore> RowCodec<Restore>::decode_row(const Values& values) {
  const auto [user, beam, cqi, floor_units, cap_units] = values;
  if (!is_valid_share(beam, cqi, floor_units, cap_units)) return std::nullopt;
  return Restore{to_id<UserId>(user), static_cast<BeamIndex>(beam), static_cast<Cqi>(cqi),
                 static_cast<std::uint16_t>(floor_units), static_cast<std::uint16_t>(cap_units)};
}

auto RowCodec<UnusedLink>::encode_row(const UnusedLink& row) -> Values {
  return {to_index(row.user), row.beam, row.cqi};
}

std::optional<UnusedLink> RowCodec<UnusedLink>::decode_row(const Values& values) {
  const auto [user, beam, cqi] = values;
  if (!is_valid_share(beam, cqi, 0, 0)) return std::nullopt;
  return UnusedLink{to_id<UserId>(user), static_cast<BeamIndex>(beam), static_cast<Cqi>(cqi)};
}

auto RowCodec<UserId>::encode_row(const UserId& row) -> Values { return {to_index(row)}; }

std::optional<UserId> RowCodec<UserId>::decode_row(const Values& values) {
  return to_id<UserId>(values[0]);
}

auto RowCodec<UserLease>::encode_row(const UserLease& row) -> Values {
  const Lease& lease = row.lease;
  return {to_index(row.user),
          lease.beam,
          lease.cqi,
          lease.floor_units,
          lease.cap_units,
          lease.reserve_units,
          to_index(lease.protected_node),
          encode_flags(lease.tentative, lease.protection, lease.restorable) +
              (lease.probationary ? probationary_lease_flag : 0) +
              lease.minimum_units * lease_flag_limit};
}

std::optional<UserLease> RowCodec<UserLease>::decode_row(const Values& values) {
  const auto [user, beam, cqi, floor_units, cap_units, reserve_units, protected_node, flags] =
      values;
  if (!is_valid_share(beam, cqi, floor_units, cap_units) ||
      !is_valid_share(beam, cqi, 0, reserve_units) || protected_node > max_short_id ||
      flags / lease_flag_limit > Lease::max_minimum_units) {
    return std::nullopt;
  }
  return UserLease{
      to_id<UserId>(user),
      Lease{static_cast<BeamIndex>(beam), static_cast<Cqi>(cqi),
            static_cast<std::uint16_t>(floor_units), static_cast<std::uint16_t>(cap_units),
            static_cast<std::uint16_t>(reserve_units), to_id<AccessNodeId>(protected_node),
            (flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0,
            (flags & probationary_lease_flag) != 0,
            static_cast<std::uint16_t>(flags / lease_flag_limit)}};
}

auto RowCodec<BeamLevel>::encode_row(const BeamLevel& row) -> Values {
  return {row.beam, row.level_units};
}

std::optional<BeamLevel> RowCodec<BeamLevel>::decode_row(const Values& values) {
  const auto [beam, level_units] = values;
  if (beam >= beams_per_satellite || level_units > units_per_beam) return std::nullopt;
  return BeamLevel{static_cast<BeamIndex>(beam), static_cast<std::uint16_t>(level_units)};
}

auto RowCodec<ForeignLoad>::encode_row(const ForeignLoad& row) -> Values {
  return {row.beam, row.floor_units, row.fixed_units, row.elastic_count};
}

std::optional<ForeignLoad> RowCodec<ForeignLoad>::decode_row(const Values& values) {
  const auto [beam, floor_units, fixed_units, elastic_count] = values;
  if (beam >= beams_per_satellite || std::max(floor_units, fixed_units) > units_per_beam) {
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

std::size_t append_grant(PackedValues& packed, const Grant& grant) {
  std::size_t byte_count = 0;
  const auto append_values = [&](std::initializer_list<std::uint32_t> values) {
    for (const std::uint32_t value : values) {
      packed.Add(value);
      byte_count += google::protobuf::io::CodedOutputStream::VarintSize32(value);
    }
  };
  append_values({to_index(grant.user), to_index(grant.region), grant.beam, grant.cqi,
                 to_index(grant.origin), grant.renewal_epochs,
                 static_cast<std::uint32_t>(grant.ranges.size())});
  for (const UnitRange& range : grant.ranges) append_values({range.first_unit, range.unit_count});
  return byte_count;
}

std::optional<std::vector<Grant>> decode_grants(const PackedValues& packed) {
  constexpr std::size_t header_width = 7;
  std::vector<Grant> grants;
  grants.reserve(packed.size() / header_width);
  for (std::span values(packed.data(), packed.size()); !values.empty();) {
    if (values.size() < header_width) return std::nullopt;
    std::array<std::uint32_t, header_width> header;
    std::copy_n(values.begin(), header_width, header.begin());
    const auto [user, region, beam, cqi, origin, renewal_epochs, range_count] = header;
    values = values.subspan(header_width);
    if (region > max_short_id || beam >= beams_per_satellite || cqi > max_cqi ||
        origin > to_index(GrantOrigin::restore) || renewal_epochs > 255 ||
        range_count > max_ranges_per_grant || values.size() < 2 * range_count) {
      return std::nullopt;
    }
    Grant& grant = grants.emplace_back(Grant{to_id<UserId>(user), to_id<RegionId>(region),
                                             static_cast<BeamIndex>(beam), static_cast<Cqi>(cqi),
                                             to_id<GrantOrigin>(origin),
                                             static_cast<std::uint8_t>(renewal_epochs)});
    // Ranges are not compared with the beam's size, so that the history shows what was announced.
    for (; grant.ranges.size() < range_count; values = values.subspan(2)) {
      if (std::max(values[0], values[1]) > max_short_id) return std::nullopt;
      grant.ranges.push_back(
          {static_cast<std::uint16_t>(values[0]), static_cast<std::uint16_t>(values[1])});
    }
  }
  return grants;
}

}  // namespace skylease
