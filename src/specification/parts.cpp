#include "specification/parts.hpp"

#include <zstd.h>

#include <algorithm>
#include <boost/crc.hpp>

#include "core/errors.hpp"

namespace skylease::specification {
namespace {

constexpr std::size_t max_value_bytes = std::size_t{1} << 30;

std::string compress_value(std::string_view bytes) {
  std::string value(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress(value.data(), value.size(), bytes.data(), bytes.size(), ZSTD_CLEVEL_DEFAULT);
  SKYLEASE_ASSERT(!ZSTD_isError(size));
  value.resize(size);
  return value;
}

std::string decompress_value(std::string_view value) {
  const auto size = ZSTD_getFrameContentSize(value.data(), value.size());
  std::string bytes(size <= max_value_bytes ? size : 0, '\0');
  if (ZSTD_decompress(bytes.data(), bytes.size(), value.data(), value.size()) != size)
    throw InputError("a part of the specification cannot be decompressed");
  return bytes;
}

template <typename Message>
Message decode_value(const wire::SpecificationPart& part) {
  Message message;
  if (!message.ParseFromString(decompress_value(part.value())))
    throw InputError("a part of the specification is no valid " + message.GetTypeName());
  return message;
}

void copy_network(const Scenario& source, Scenario& target) {
  target.revision = source.revision;
  target.update_epoch = source.update_epoch;
  target.payloads = source.payloads;
  target.terminal_types = source.terminal_types;
  target.satellites = source.satellites;
  target.ground_cells = source.ground_cells;
  target.gateways = source.gateways;
}

void copy_layout(const Scenario& source, Scenario& target) {
  target.hosts = source.hosts;
  target.changes = source.changes;
}

std::string serialize_excerpt(const Scenario& scenario, void copy(const Scenario&, Scenario&)) {
  Scenario excerpt;
  copy(scenario, excerpt);
  return serialize_scenario(excerpt);
}

template <typename Element, typename Predicate = std::equal_to<>>
bool is_prefix(const std::vector<Element>& prefix, const std::vector<Element>& elements,
               Predicate is_same = {}) {
  return std::ranges::mismatch(prefix, elements, is_same).in1 == prefix.end();
}

}  // namespace

Versions get_versions(const Parts& parts) {
  Versions versions{};
  std::ranges::transform(parts, versions.begin(), &wire::SpecificationPart::version);
  return versions;
}

Versions decode_versions(const VersionList& list) {
  Versions versions{};
  std::copy_n(list.begin(), std::min<std::size_t>(list.size(), versions.size()), versions.begin());
  return versions;
}

VersionList encode_versions(const Versions& versions) { return {versions.begin(), versions.end()}; }

bool has_newer_part(const Versions& left, const Versions& right) {
  return !std::ranges::equal(left, right, std::less_equal());
}

void assign_initial_versions(Scenario& scenario) {
  if (scenario.network_version > 0) return;
  // Machines of an earlier format can have different networks of one revision. One of them wins.
  const std::string text = serialize_excerpt(scenario, copy_network);
  boost::crc_16_type checksum;
  checksum.process_bytes(text.data(), text.size());
  scenario.network_version = (std::uint64_t{scenario.revision} + 1) << 16 | checksum.checksum();
  // Both only rise, and a recovery of region 0 raised the term by more than any count.
  scenario.layout_version =
      1 + scenario.changes.size() + (scenario.changes.empty() ? 0 : scenario.changes.back().term);
}

std::string encode_network(const Scenario& scenario, const std::string& element_catalog) {
  wire::NetworkValue value;
  value.set_scenario(serialize_excerpt(scenario, copy_network));
  value.set_element_catalog(element_catalog);
  return compress_value(value.SerializeAsString());
}

std::string encode_layout(const Scenario& scenario) {
  return compress_value(serialize_excerpt(scenario, copy_layout));
}

std::string encode_key_phase(const wire::KeyPhase& phase) {
  return compress_value(phase.SerializeAsString());
}

Parts encode_parts(const Scenario& scenario, const std::string& element_catalog) {
  Parts parts;
  parts[network_part].set_version(scenario.network_version);
  parts[network_part].set_value(encode_network(scenario, element_catalog));
  parts[layout_part].set_version(scenario.layout_version);
  parts[layout_part].set_value(encode_layout(scenario));
  return parts;
}

std::string load_network(const wire::SpecificationPart& part, Scenario& scenario) {
  const auto value = decode_value<wire::NetworkValue>(part);
  copy_network(deserialize_scenario(value.scenario()), scenario);
  scenario.network_version = part.version();
  return value.element_catalog();
}

void load_layout(const wire::SpecificationPart& part, Scenario& scenario) {
  copy_layout(deserialize_scenario(decompress_value(part.value())), scenario);
  scenario.layout_version = part.version();
}

wire::KeyPhase decode_key_phase(const wire::SpecificationPart& part) {
  return part.version() == 0 ? wire::KeyPhase() : decode_value<wire::KeyPhase>(part);
}

void copy_parts(const Scenario& source, Scenario& target) {
  copy_network(source, target);
  copy_layout(source, target);
  target.network_version = source.network_version;
  target.layout_version = source.layout_version;
}

bool is_continuation(const Scenario& previous, const Scenario& next) {
  const auto is_same_node = [](const auto& left, const auto& right) {
    return left.name == right.name && left.revision == right.revision;
  };
  return next.revision >= previous.revision && is_prefix(previous.changes, next.changes) &&
         is_prefix(previous.satellites, next.satellites, is_same_node) &&
         is_prefix(previous.ground_cells, next.ground_cells, is_same_node) &&
         is_prefix(previous.gateways, next.gateways, is_same_node);
}

}  // namespace skylease::specification
