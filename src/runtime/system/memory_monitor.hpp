#pragma once

#include <sys/types.h>

#include <cstdint>
#include <future>
#include <map>
#include <vector>

namespace skylease::runtime {

/// Tracks the peak of the summed proportional set size (PSS) of a set of processes.
///
/// Reading PSS walks a process's page tables under its memory-map lock, which stalls the process.
/// Anonymous pages are private after exec, so their PSS equals a counter that the kernel keeps
/// anyway. Only the small file-backed part needs the walk, which is done once per process.
class MemoryMonitor {
 public:
  /// Samples `pids` on another thread, unless the previous sample is still running.
  void start_sample(std::vector<pid_t> pids);
  /// Waits for the running sample.
  double get_peak_mib();
  /// As `get_peak_mib`, and begins a new peak.
  double take_peak_mib();

 private:
  void take_sample(const std::vector<pid_t>& pids);

  std::map<pid_t, std::uint64_t> file_backed_kib_;
  std::uint64_t peak_kib_ = 0;
  std::future<void> sample_;
};

}  // namespace skylease::runtime
