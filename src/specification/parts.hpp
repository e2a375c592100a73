// The parts of the specification, and their order. See journal/specification.md.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "scenario/scenario.hpp"
#include "specification/specification.pb.h"

namespace skylease::specification {

/// Indexes `Parts` and `Versions`. A part can refer to earlier ones.
enum PartKind : std::uint8_t { network_part, layout_part, keys_part };
inline constexpr std::array part_kinds = {network_part, layout_part, keys_part};

using Parts = std::array<wire::SpecificationPart, part_kinds.size()>;
using Versions = std::array<std::uint64_t, part_kinds.size()>;
using VersionList = google::protobuf::RepeatedField<std::uint64_t>;

/// The registry issues versions from here. Lower ones are of a scenario file or an earlier format.
inline constexpr std::uint64_t first_committed_version = std::uint64_t{1} << 50;

Versions get_versions(const Parts& parts);
Versions decode_versions(const VersionList& list);
VersionList encode_versions(const Versions& versions);
/// Whether any part of `left` is newer than that of `right`.
bool has_newer_part(const Versions& left, const Versions& right);

/// Gives versions to a `scenario` that has none. They order the directories of earlier formats.
void assign_initial_versions(Scenario& scenario);

std::string encode_network(const Scenario& scenario, const std::string& element_catalog);
std::string encode_layout(const Scenario& scenario);
std::string encode_key_phase(const wire::KeyPhase& phase);
/// Returns the network and the layout of `scenario`, which has versions.
Parts encode_parts(const Scenario& scenario, const std::string& element_catalog);

// These throw InputError if `part` is corrupt.
/// Replaces the network of `scenario` and its version. Returns the element catalogue.
std::string load_network(const wire::SpecificationPart& part, Scenario& scenario);
void load_layout(const wire::SpecificationPart& part, Scenario& scenario);
/// The result is empty for an absent part.
wire::KeyPhase decode_key_phase(const wire::SpecificationPart& part);

/// Copies the network, the layout and their versions.
void copy_parts(const Scenario& source, Scenario& target);

/// Whether every node of `previous` has the same identifier in `next`. That is false only after a
/// recovery of the registry has lost a change.
bool is_continuation(const Scenario& previous, const Scenario& next);

}  // namespace skylease::specification
