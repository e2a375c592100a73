#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

namespace skylease::registry {

/// The versions of rows that recent changes have replaced. A host's feed has only the last version
/// of a row, but a stream needs each. It is no replicated state, and no snapshot has it.
class RowHistory {
 public:
  /// The oldest versions are dropped beyond this.
  static constexpr std::size_t max_byte_count = 16 << 20;

  /// Call with ascending `revision`s. `previous_row` is the encoded row that `revision` replaces.
  void add_change(std::uint64_t revision, std::uint64_t previous_revision,
                  std::string_view previous_row);
  /// Returns the versions between `after_revision` and `before_revision` of the row that had the
  /// latter, the oldest first. Returns nothing if one of them can have been dropped.
  std::optional<std::vector<std::string_view>> list_versions(std::uint64_t after_revision,
                                                             std::uint64_t before_revision) const;

 private:
  struct Change {
    std::uint64_t revision = 0;
    std::uint64_t previous_revision = 0;
    std::string previous_row;
  };

  std::deque<Change> changes_;
  std::size_t byte_count_ = 0;
};

}  // namespace skylease::registry
