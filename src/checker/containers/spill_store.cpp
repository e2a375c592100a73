#include "checker/containers/spill_store.hpp"

#include <array>
#include <bit>
#include <utility>

#include "core/errors.hpp"
#include "history/record_codec.hpp"

namespace skylease::checker {
namespace {

using history::consume_difference;
using history::write_difference;
using Word = SpillStore::Word;
using RowWords = std::array<Word, SpillStore::max_row_words>;

/// Each row becomes a mask of the words that differ from the previous row, and their differences.
void encode_rows(std::string_view rows, std::size_t row_bytes, std::string& output) {
  RowWords previous{};
  RowWords current{};
  std::array<char, (SpillStore::max_row_words + 1) * history::max_difference_bytes> encoded;
  for (; !rows.empty(); rows.remove_prefix(row_bytes)) {
    std::memcpy(current.data(), rows.data(), row_bytes);
    std::uint32_t mask = 0;
    for (std::size_t index = 0; index < row_bytes / sizeof(Word); ++index) {
      mask |= std::uint32_t{current[index] != previous[index]} << index;
    }
    char* end = write_difference(mask, encoded.data());
    for (; mask != 0; mask &= mask - 1) {
      const int index = std::countr_zero(mask);
      end = write_difference(static_cast<std::int32_t>(current[index] - previous[index]), end);
    }
    output.append(encoded.data(), end - encoded.data());
    previous = current;
  }
}

void decode_rows(std::string_view input, std::size_t row_bytes, std::string& rows) {
  RowWords current{};
  while (!input.empty()) {
    for (std::uint32_t mask = consume_difference(input); mask != 0; mask &= mask - 1) {
      current[std::countr_zero(mask)] += consume_difference(input);
    }
    rows.append(reinterpret_cast<const char*>(current.data()), row_bytes);
  }
}

}  // namespace

std::vector<PartitionKey> SpillStore::list_keys(PartitionKey first, PartitionKey end) const {
  std::vector<PartitionKey> keys;
  std::transform(last_extents_.lower_bound(first), last_extents_.lower_bound(end),
                 std::back_inserter(keys), [](const auto& entry) { return entry.first; });
  return keys;
}

void SpillStore::append_batch(const Batch& batch) {
  std::string bytes;
  std::vector<std::pair<PartitionKey, Extent>> parts;
  for (const auto& [key, rows] : batch) {
    const std::size_t offset = bytes.size();
    encode_rows(rows, row_bytes_, bytes);
    parts.emplace_back(key, Extent{offset, bytes.size() - offset});
    bytes.append(sizeof(Extent), '\0');
  }

  std::unique_lock lock(mutex_);
  const std::uint64_t start = std::exchange(size_, size_ + bytes.size());
  for (const auto& [key, part] : parts) {
    const Extent previous = std::exchange(last_extents_[key], {start + part.offset, part.size});
    std::memcpy(&bytes[part.offset + part.size], &previous, sizeof(Extent));
  }
  if (size_ <= memory_limit_bytes_) {
    head_ += bytes;
    return;
  }
  const history::RandomAccessFile& file = file_ ? *file_ : file_.emplace();
  lock.unlock();
  file.write_at(start - head_.size(), bytes);
}

void SpillStore::visit_parts(PartitionKey key,
                             const std::function<void(std::string_view)>& visit) const {
  const auto last = last_extents_.find(key);
  if (last == last_extents_.end()) return;
  std::string part;
  std::string rows;
  for (Extent extent = last->second; extent.size > 0; rows.clear()) {
    part.resize(extent.size + sizeof(Extent));
    const std::size_t read_size = file_ && extent.offset >= head_.size()
                                      ? file_->read_at(extent.offset - head_.size(), part)
                                      : head_.copy(part.data(), part.size(), extent.offset);
    SKYLEASE_ASSERT(read_size == part.size());
    decode_rows({part.data(), extent.size}, row_bytes_, rows);
    visit(rows);
    std::memcpy(&extent, &part[extent.size], sizeof(Extent));
  }
}

}  // namespace skylease::checker
