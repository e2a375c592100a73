// Rows grouped by a key, on disk once they outgrow a memory limit. Whatever the checker keeps per
// history row goes here, so that its memory does not depend on the length of the run.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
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

/// Byte strings by key. Appends are thread-safe, and so are reads after the last append.
class SpillStore {
 public:
  using Batch = boost::unordered_flat_map<PartitionKey, std::string>;
  static constexpr std::size_t default_memory_limit_bytes = 4 << 20;

  explicit SpillStore(std::size_t memory_limit_bytes = default_memory_limit_bytes)
      : memory_limit_bytes_(memory_limit_bytes) {}

  /// Returns the keys in [first, end) that have rows, ascending.
  std::vector<PartitionKey> list_keys(PartitionKey first, PartitionKey end) const;

 protected:
  void append_batch(const Batch& batch);
  std::size_t get_size(PartitionKey key) const;
  /// `bytes` has the size of the partition.
  void read_bytes(PartitionKey key, std::span<char> bytes) const;

 private:
  /// A part of a partition. It is followed by the `Extent` of the previous part, so memory holds
  /// one entry per key, however many parts there are.
  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };
  struct Partition {
    Extent last;
    std::size_t size = 0;
  };

  std::size_t memory_limit_bytes_;
  std::mutex mutex_;
  std::map<PartitionKey, Partition> partitions_;
  std::uint64_t size_ = 0;
  std::string head_;  ///< The first batches. `file_` has the others.
  std::optional<history::RandomAccessFile> file_;
};

template <typename Row>
class SpilledRows : public SpillStore {
  static_assert(std::is_trivially_copyable_v<Row>);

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

  using SpillStore::SpillStore;

  /// The rows of one writer keep their order.
  std::vector<Row> read_rows(PartitionKey key) const {
    std::vector<Row> rows(get_size(key) / sizeof(Row));
    read_bytes(key, {reinterpret_cast<char*>(rows.data()), rows.size() * sizeof(Row)});
    return rows;
  }
};

}  // namespace skylease::checker
