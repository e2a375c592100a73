#include "checker/spill_store.hpp"

#include <cstring>

#include "core/errors.hpp"

namespace skylease::checker {

std::vector<PartitionKey> SpillStore::list_keys(PartitionKey first, PartitionKey end) const {
  std::vector<PartitionKey> keys;
  std::transform(partitions_.lower_bound(first), partitions_.lower_bound(end),
                 std::back_inserter(keys), [](const auto& entry) { return entry.first; });
  return keys;
}

void SpillStore::append_batch(const Batch& batch) {
  std::string bytes;
  for (const auto& [key, part] : batch) bytes.append(part).append(sizeof(Extent), '\0');

  std::unique_lock lock(mutex_);
  const std::uint64_t start = size_;
  for (const auto& [key, part] : batch) {
    Partition& partition = partitions_[key];
    std::memcpy(&bytes[size_ - start + part.size()], &partition.last, sizeof(Extent));
    partition.last = {size_, part.size()};
    partition.size += part.size();
    size_ += part.size() + sizeof(Extent);
  }
  if (size_ <= memory_limit_bytes_) {
    head_ += bytes;
    return;
  }
  const history::RandomAccessFile& file = file_ ? *file_ : file_.emplace();
  lock.unlock();
  file.write_at(start - head_.size(), bytes);
}

std::size_t SpillStore::get_size(PartitionKey key) const {
  const auto partition = partitions_.find(key);
  return partition == partitions_.end() ? 0 : partition->second.size;
}

void SpillStore::read_bytes(PartitionKey key, std::span<char> bytes) const {
  if (bytes.empty()) return;
  std::string part;
  for (Extent extent = partitions_.at(key).last; !bytes.empty();) {
    part.resize(extent.size + sizeof(Extent));
    const std::size_t read_size = file_ && extent.offset >= head_.size()
                                      ? file_->read_at(extent.offset - head_.size(), part)
                                      : head_.copy(part.data(), part.size(), extent.offset);
    SKYLEASE_ASSERT(read_size == part.size() && extent.size <= bytes.size());
    const std::span<char> target = bytes.last(extent.size);
    part.copy(target.data(), target.size());
    std::memcpy(&extent, &part[target.size()], sizeof(Extent));
    bytes = bytes.first(bytes.size() - target.size());
  }
}

}  // namespace skylease::checker
