// Rows grouped by a key, on disk once they outgrow a memory limit. Whatever the checker keeps per
// history row goes here, so that its memory does not depend on the length of the run.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "history/random_access_file.hpp"

namespace skylease::checker {

using PartitionKey = std::uint64_t;

/// Delta-coded rows of one size, by key. Appends are thread-safe, and so are reads after the last
/// append.
class SpillStore {
 public:
  /// Rows are coded as sequences of these.
  using Word = std::uint32_t;
  using Batch = boost::unordered_flat_map<PartitionKey, std::string>;
  static constexpr std::size_t default_memory_limit_bytes = 4 << 20;
  static constexpr std::size_t max_row_words = 32;

  /// Returns the keys in [first, end) that have rows, ascending.
  std::vector<PartitionKey> list_keys(PartitionKey first, PartitionKey end) const;

 protected:
  SpillStore(std::size_t row_bytes, std::size_t memory_limit_bytes)
      : row_bytes_(row_bytes), memory_limit_bytes_(memory_limit_bytes) {}

  void append_batch(const Batch& batch);
  /// Calls `visit` with the rows that each batch had for `key`, the last batch first.
  void visit_parts(PartitionKey key, const std::function<void(std::string_view)>& visit) const;

 private:
  /// A part of a partition. It is followed by the `Extent` of the previous part, so memory holds
  /// one entry per key, however many parts there are.
  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };

  std::size_t row_bytes_;
  std::size_t memory_limit_bytes_;
  std::mutex mutex_;
  std::map<PartitionKey, Extent> last_extents_;
  std::uint64_t size_ = 0;
  std::string head_;  ///< The first batches. `file_` has the others.
  std::optional<history::RandomAccessFile> file_;
};

template <typename Row>
class SpilledRows : public SpillStore {
  static_assert(std::is_trivially_copyable_v<Row>);
  static_assert(sizeof(Row) % sizeof(Word) == 0 && sizeof(Row) <= max_row_words * sizeof(Word));

 public:
  /// Buffers the rows of one thread. They are readable after `flush_rows`.
  class Writer {
   public:
    explicit Writer(SpilledRows& store) : store_(store) {}

    void add_row(PartitionKey key, const Row& row) {
      batch_[key].append(reinterpret_cast<const char*>(&row), sizeof(row));
      if (++row_count_ * sizeof(row) >= max_batch_bytes) flush_rows();
    }

    void flush_rows() {
      store_.append_batch(batch_);
      batch_.clear();
      row_count_ = 0;
    }

   private:
    static constexpr std::size_t max_batch_bytes = 1 << 20;

    SpilledRows& store_;
    Batch batch_;
    std::size_t row_count_ = 0;
  };

  explicit SpilledRows(std::size_t memory_limit_bytes = default_memory_limit_bytes)
      : SpillStore(sizeof(Row), memory_limit_bytes) {}

  /// Visits the result of `read_rows` backwards, with only one part of it in memory.
  template <typename Visitor>
  void visit_rows_in_reverse(PartitionKey key, Visitor&& visit) const {
    visit_parts(key, [&](std::string_view part) {
      for (Row row{}; !part.empty(); part.remove_suffix(sizeof(Row))) {
        std::memcpy(&row, &part[part.size() - sizeof(Row)], sizeof(Row));
        visit(row);
      }
    });
  }

  /// The rows of one writer keep their order.
  std::vector<Row> read_rows(PartitionKey key) const {
    std::vector<Row> rows;
    visit_rows_in_reverse(key, [&](const Row& row) { rows.push_back(row); });
    std::ranges::reverse(rows);
    return rows;
  }
};

}  // namespace skylease::checker
