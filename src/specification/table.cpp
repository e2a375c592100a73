#include "specification/table.hpp"

#include <algorithm>
#include <stdexcept>

namespace skylease::specification {

void Table::apply_operation(const std::string& bytes, Term term) {
  wire::SpecificationOperation operation;
  if (!operation.ParseFromString(bytes) || operation.manifest().kind() >= parts_.size())
    throw std::runtime_error("the registry's log has a specification of a later program version");
  if (operation.has_chunk()) {
    // The chunks of a leader that was deposed have no manifest.
    staged_value_.resize(operation.chunk().offset());
    staged_value_ += operation.chunk().data();
    return;
  }
  const wire::PartManifest& manifest = operation.manifest();
  std::string value = std::exchange(staged_value_, {});
  if (!accepts_manifest(manifest) || value.size() != manifest.size()) return;
  // `recover` and `restore` raise the term to the microseconds since time 0, so that a new version
  // exceeds those of the discarded history.
  const std::uint64_t next_version =
      std::max(std::ranges::max(get_versions(parts_)) + 1, first_committed_version + term);
  wire::SpecificationPart& part = parts_[manifest.kind()];
  part.set_version(manifest.imported_version() > 0 ? manifest.imported_version() : next_version);
  part.set_value(std::move(value));
  part.set_proposal_id(manifest.proposal_id());
}

bool Table::accepts_manifest(const wire::PartManifest& manifest) const {
  if (manifest.imported_version() > 0)
    return manifest.imported_version() > parts_[manifest.kind()].version();
  return std::ranges::equal(
      decode_versions(manifest.base_versions()), get_versions(parts_),
      [](std::uint64_t base, std::uint64_t version) { return base == 0 || base == version; });
}

std::string Table::save_snapshot() const {
  wire::SpecificationSnapshot snapshot;
  snapshot.mutable_parts()->Add(parts_.begin(), parts_.end());
  snapshot.set_staged_value(staged_value_);
  return snapshot.SerializeAsString();
}

void Table::load_snapshot(const std::string& bytes) {
  wire::SpecificationSnapshot snapshot;
  if (!snapshot.ParseFromString(bytes) || std::cmp_greater(snapshot.parts_size(), parts_.size()))
    throw std::runtime_error("the registry's snapshot has a specification that cannot be decoded");
  parts_ = {};
  std::ranges::move(*snapshot.mutable_parts(), parts_.begin());
  staged_value_ = snapshot.staged_value();
}

}  // namespace skylease::specification
