#pragma once

#include <sys/types.h>

#include <optional>

#include "usage/usage_store.hpp"

namespace skylease::runtime {

/// One thread's connection to the machine's service records. The file is created at its first use,
/// so a cluster without customers has none. A removed or damaged file is replaced by an empty one.
class StoreHandle {
 public:
  explicit StoreHandle(std::filesystem::path path) : path_(std::move(path)) {}

  bool has_file() const;
  /// Throws DatabaseError.
  void use_store(const std::function<void(usage::UsageStore&)>& use);
  /// Drawn at each opening, so that no restored file repeats a sequence number.
  std::uint64_t get_origin() const { return origin_; }

 private:
  void set_file_aside();

  std::filesystem::path path_;
  std::optional<usage::UsageStore> store_;
  ino_t inode_ = 0;
  std::uint64_t origin_ = 0;
};

}  // namespace skylease::runtime
