#include "registry/row_history.hpp"

#include <algorithm>

namespace skylease::registry {

void RowHistory::add_change(std::uint64_t revision, std::uint64_t previous_revision,
                            std::string_view previous_row) {
  changes_.push_back({revision, previous_revision, std::string(previous_row)});
  byte_count_ += sizeof(Change) + previous_row.size();
  for (; byte_count_ > max_byte_count; changes_.pop_front())
    byte_count_ -= sizeof(Change) + changes_.front().previous_row.size();
}

std::optional<std::vector<std::string_view>> RowHistory::list_versions(
    std::uint64_t after_revision, std::uint64_t before_revision) const {
  std::vector<std::string_view> versions;
  for (std::uint64_t revision = before_revision; revision > after_revision;) {
    const auto change = std::ranges::lower_bound(changes_, revision, {}, &Change::revision);
    if (change == changes_.end() || change->revision != revision) return std::nullopt;
    revision = change->previous_revision;
    if (revision > after_revision) versions.emplace_back(change->previous_row);
  }
  std::ranges::reverse(versions);
  return versions;
}

}  // namespace skylease::registry
