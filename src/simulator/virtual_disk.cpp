#include "simulator/virtual_disk.hpp"

#include "storage/backup_files.hpp"

namespace skylease::simulator {

void VirtualDisk::set_image(DiskImage image) {
  std::erase_if(image, [](const auto& file) { return storage::is_backup_file(file.first); });
  std::erase_if(image_, [](const auto& file) { return !storage::is_backup_file(file.first); });
  image_.merge(image);
}

void VirtualDisk::submit_write(DiskWrite write, Time now, Duration sync_duration) {
  Time sync_start = now;
  if (!pending_writes_.empty()) {
    const PendingWrite& last = pending_writes_.back();
    sync_start = last.sync_start >= now ? last.sync_start : std::max(now, last.sync_end);
  }
  pending_writes_.push_back({std::move(write), sync_start, sync_start + sync_duration});
}

VirtualDisk::WriteResult VirtualDisk::complete_write(bool disk_full) {
  DiskWrite write = std::move(pending_writes_.front().write);
  pending_writes_.pop_front();
  const WriteResult result{write.id, !disk_full || write.operation == DiskWrite::Operation::remove};
  if (result.succeeded) {
    apply_write(std::move(write));
  } else {
    apply_partial_write(write, false);
  }
  return result;
}

void VirtualDisk::discard_unsynced_writes(Time now) {
  for (PendingWrite& pending : pending_writes_) {
    enum class Outcome { lost, torn, complete };
    const auto outcome = static_cast<Outcome>(random_.draw_index(3));
    if (pending.sync_start > now || outcome == Outcome::lost) {
      break;
    }
    if (outcome == Outcome::torn) {
      // A file system can persist the new file size before the data.
      apply_partial_write(pending.write, random_.draw_bernoulli(0.5));
      break;
    }
    apply_write(std::move(pending.write));
  }
  pending_writes_.clear();
}

void VirtualDisk::apply_write(DiskWrite write) {
  switch (write.operation) {
    case DiskWrite::Operation::append:
      image_[write.file_name] += write.data;
      break;
    case DiskWrite::Operation::replace:
      image_[write.file_name] = std::move(write.data);
      break;
    case DiskWrite::Operation::remove:
      image_.erase(write.file_name);
      break;
  }
}

void VirtualDisk::apply_partial_write(const DiskWrite& write, bool pads_with_zeros) {
  if (write.operation != DiskWrite::Operation::append || write.data.empty()) {
    return;
  }
  const std::size_t written_bytes = random_.draw_index(write.data.size());
  std::string& file = image_[write.file_name];
  file.append(write.data, 0, written_bytes);
  if (pads_with_zeros) {
    file.append(write.data.size() - written_bytes, '\0');
  }
}

}  // namespace skylease::simulator
